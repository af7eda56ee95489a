package dev.carpool.engine.selection;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.engine.aggregate.DateGroups;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.Periods;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.table.SiteSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The reads for which a node lacked some columns. They count as demand period by period, as the columns arrive, so that
 * their aggregates exist before the reads recur. It is thread-safe.
 */
public final class DeferredReads {
    private static final int MAX_READ_COUNT = 10_000;
    private static final long MAX_DEFINITION_BYTES = 32 << 20;
    private static final Duration TIMEOUT = Duration.ofMinutes(20);

    private final BlockingQueue<Deferred> reads = new LinkedBlockingQueue<>(MAX_READ_COUNT);
    private final AtomicLong definitionBytes = new AtomicLong();

    /** {@code inputs} fixes no site, so it keeps no segment. {@code chargedBytes} is 0 once the read is removed. */
    private record Deferred(
            Inputs inputs,
            AggregateDefinition fragment,
            double weight,
            ColumnsKey columns,
            AtomicReference<IntRanges> missingDates,
            long addedNanos,
            AtomicLong chargedBytes) {
        IntRanges getMissingDates() {
            return Objects.requireNonNull(missingDates.get());
        }
    }

    private record ColumnsKey(String table, Set<String> names, IntRanges siteIds) {}

    /** Removes the oldest reads beyond {@link #MAX_READ_COUNT} or {@link #MAX_DEFINITION_BYTES}. */
    public void addRead(Inputs inputs, AggregateDefinition fragment, ReadPlan.Region region, double weight) {
        Set<String> columnNames =
                fragment.getReadColumns().getOrDefault(inputs.table().table(), Set.of());
        long byteCount = HeapSize.estimateBytes(fragment);
        Deferred read = new Deferred(
                inputs,
                fragment,
                weight,
                new ColumnsKey(inputs.table().table(), columnNames, region.siteIds()),
                new AtomicReference<>(region.dates()),
                System.nanoTime(),
                new AtomicLong(byteCount));
        definitionBytes.addAndGet(byteCount);
        while (!reads.offer(read)) {
            removeOldest();
        }
        while (definitionBytes.get() > MAX_DEFINITION_BYTES && !reads.isEmpty()) {
            removeOldest();
        }
    }

    private void removeOldest() {
        Deferred oldest = reads.poll();
        if (oldest != null) {
            releaseBytes(oldest);
        }
    }

    /** It is idempotent, since two threads can remove the same read. */
    private void releaseBytes(Deferred read) {
        definitionBytes.addAndGet(-read.chargedBytes().getAndSet(0));
    }

    /** Removes and returns the parts of the reads whose columns are held at a version. It also removes the old reads. */
    public List<ObservedRead> takeReadable(long version) {
        List<ObservedRead> readable = new ArrayList<>();
        Map<ColumnsKey, IntRanges> heldDates = new HashMap<>();
        for (Iterator<Deferred> iterator = reads.iterator(); iterator.hasNext(); ) {
            Deferred read = iterator.next();
            boolean isCurrent = System.nanoTime() - read.addedNanos() <= TIMEOUT.toNanos()
                    && read.fragment().isCurrent(read.inputs().table().context().catalog());
            IntRanges dates = isCurrent
                    ? takeDates(read, heldDates.computeIfAbsent(read.columns(), _ -> findHeldDates(read, version)))
                    : IntRanges.EMPTY;
            if (!isCurrent || read.getMissingDates().isEmpty()) {
                iterator.remove();
                releaseBytes(read);
            }
            if (!dates.isEmpty()) {
                Inputs inputs = read.inputs().moveTo(version);
                Shape shape = Shape.of(read.fragment(), inputs.table().date());
                if (!shape.hasTimestampBound()) {
                    readable.add(new ObservedRead(
                                    inputs,
                                    read.fragment(),
                                    shape,
                                    new DateGroups(read.inputs().table(), read.fragment()),
                                    List.of(new ReadPlan.Region(read.columns().siteIds(), dates)),
                                    0)
                            .withWeight(read.weight()));
                }
            }
        }
        return readable;
    }

    /** Before the last dates arrive, it takes only whole periods, since a part of one would ask for an aggregate by day. */
    private static IntRanges takeDates(Deferred read, IntRanges heldDates) {
        IntRanges takenDates = heldDates.containsAll(read.getMissingDates())
                ? heldDates
                : Periods.selectWhole(heldDates, Periods.MONTH);
        return Objects.requireNonNull(read.missingDates().getAndUpdate(dates -> dates.subtract(takenDates)))
                .intersect(takenDates);
    }

    /** Returns the dates on which all sites of a read have its columns. */
    private static IntRanges findHeldDates(Deferred read, long version) {
        ColumnsKey columns = read.columns();
        return columns.siteIds().stream()
                .mapToObj(siteId -> {
                    SiteSnapshot site = read.inputs().replicas().findSite(siteId, version);
                    return site == null
                            ? IntRanges.EMPTY
                            : site.getTable(columns.table()).getReadableDates(columns.names(), site.version());
                })
                .reduce(IntRanges.ALL, IntRanges::intersect);
    }
}
