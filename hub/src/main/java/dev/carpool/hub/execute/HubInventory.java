package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.protocol.GetInventory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Lists the hub's planning inputs in the background, and reports their changes. It is thread-safe. */
final class HubInventory {
    private static final Duration LISTING_INTERVAL = Duration.ofMillis(300);

    private final Supplier<Map<Integer, Map<String, TableStatistics>>> getStatistics;
    private final Supplier<List<Slice>> getRetained;
    private final Supplier<List<HeldColumns>> getHeldColumns;
    private final LongSupplier nanoClock;
    private final Executor executor;
    private final AtomicBoolean isListing = new AtomicBoolean();
    // A random start keeps the tags of a restarted hub apart from those that a coordinator remembers.
    private volatile Listing latest =
            Listing.createEmpty(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2));
    private volatile long listedAtNanos;
    private long retainedAtNanos;
    private Listing reported = latest;

    private record Listing(
            long tag,
            Map<Integer, Map<String, TableStatistics>> statistics,
            Set<Slice> retained,
            Set<HeldColumns> heldColumns) {
        static Listing createEmpty(long tag) {
            return new Listing(tag, Map.of(), Set.of(), Set.of());
        }
    }

    HubInventory(
            Supplier<Map<Integer, Map<String, TableStatistics>>> getStatistics,
            Supplier<List<Slice>> getRetained,
            Supplier<List<HeldColumns>> getHeldColumns,
            LongSupplier nanoClock,
            Executor executor) {
        this.getStatistics = getStatistics;
        this.getRetained = getRetained;
        this.getHeldColumns = getHeldColumns;
        this.nanoClock = nanoClock;
        this.executor = executor;
        retainedAtNanos = nanoClock.getAsLong();
        listedAtNanos = retainedAtNanos;
    }

    /** Returns a number that changes with the inventory. It starts the next listing if that is due, and does not wait for it. */
    long pollTag() {
        if (nanoClock.getAsLong() - listedAtNanos > LISTING_INTERVAL.toNanos() && !isListing.getAndSet(true)) {
            executor.execute(() -> {
                try {
                    updateListing(false);
                } finally {
                    isListing.set(false);
                }
            });
        }
        return latest.tag;
    }

    synchronized GetInventory.Reply getChanges(GetInventory request) {
        boolean isComplete = request.tag() != reported.tag;
        if (isComplete) {
            updateListing(true);
        }
        Listing previous = isComplete ? Listing.createEmpty(0) : reported;
        Listing current = latest;
        reported = current;
        Map<Integer, Map<String, TableStatistics>> statistics = new HashMap<>(current.statistics);
        statistics.entrySet().removeIf(previous.statistics.entrySet()::contains);
        List<Slice> slices = new ArrayList<>();
        previous.retained.stream()
                .filter(slice -> !current.retained.contains(slice))
                .forEach(slice -> slices.add(new Slice(slice.definition(), IntRanges.EMPTY, slice.dates())));
        current.retained.stream()
                .filter(slice -> !previous.retained.contains(slice))
                .forEach(slices::add);
        return new GetInventory.Reply(
                current.tag,
                statistics,
                new GetInventory.Retained(isComplete, slices),
                isComplete || !current.heldColumns.equals(previous.heldColumns)
                        ? List.copyOf(current.heldColumns)
                        : null);
    }

    /** Lists the retained slices only at their longer interval, unless {@code isForced}. */
    private synchronized void updateListing(boolean isForced) {
        Set<Slice> retained = latest.retained;
        if (isForced || nanoClock.getAsLong() - retainedAtNanos >= GetInventory.RETAINED_INTERVAL.toNanos()) {
            retained = new LinkedHashSet<>(getRetained.get());
            retainedAtNanos = nanoClock.getAsLong();
        }
        Listing listing = new Listing(
                latest.tag, Map.copyOf(getStatistics.get()), retained, new LinkedHashSet<>(getHeldColumns.get()));
        if (!listing.equals(latest)) {
            latest = new Listing(listing.tag + 1, listing.statistics, retained, listing.heldColumns);
        }
        listedAtNanos = nanoClock.getAsLong();
    }
}
