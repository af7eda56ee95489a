package dev.carpool.hub.aggregate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.hub.store.HeldVersions;
import dev.carpool.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates that a hub holds or is fetching of one incarnation of a site. It is thread-safe. Its monitor guards all
 * partitions, and nothing that runs under it blocks or takes another lock of the store.
 */
public final class SiteAggregates {
    /** The most revisions of a partition. The older ones serve queries that read an unreachable site. */
    private static final int MAX_REVISIONS = 4;

    @GuardedBy("this")
    private final Map<AggregateDefinition, List<Partition>> partitionsByDefinition = new HashMap<>();

    private final AtomicInteger updateCount = new AtomicInteger();

    /**
     * One definition's aggregate rows on some dates. With the date as a key, a definition's partitions are disjoint and serve any
     * of their dates. Otherwise a partition is read whole.
     */
    private static final class Partition {
        private final IntRanges dates;
        private final IntRanges servedDates;
        private final NavigableMap<Long, AggregateRevision> revisions = new TreeMap<>();

        /** The running updates by version. They overlap, so that a slow site serves several in a round trip. */
        private final NavigableMap<Long, AggregateUpdate> updates = new TreeMap<>();

        private final PinnedRevisions pinned = new PinnedRevisions();

        private long readNanos;

        Partition(IntRanges dates, IntRanges servedDates, long readNanos) {
            this.dates = dates;
            this.servedDates = servedDates;
            this.readNanos = readNanos;
        }

        RefreshStrategy findStrategy(Router router) {
            RefreshStrategy strategy = router.findStrategy(dates, revisions);
            return strategy.isRemote()
                    ? router.findPinnedStrategy(dates, pinned).orElse(strategy)
                    : strategy;
        }

        boolean needsSite(Router router) {
            return findStrategy(router).isRemote();
        }

        Stream<AggregateRevision> streamRevisions() {
            return Stream.concat(revisions.values().stream(), pinned.getRevisions().stream());
        }

        boolean isEmpty() {
            return revisions.isEmpty() && updates.isEmpty();
        }
    }

    /** The aggregate rows that a read needs: at least missingDates, and no date outside readDates unless the date is a key. */
    public record AggregateRowRequest(
            AggregateDefinition definition, boolean hasDateKey, IntRanges missingDates, IntRanges readDates) {}

    /** A partition's newest revision, its pinned ones, and when it was last read. */
    public record LastRead(AggregateRevision revision, List<AggregateRevision> pinnedRevisions, long readNanos) {
        /** Returns each segment once, though revisions share them. */
        public Stream<Segment> streamSegments() {
            return Stream.concat(Stream.of(revision), pinnedRevisions.stream())
                    .flatMap(AggregateRevision::streamSegments)
                    .distinct();
        }
    }

    /** Chooses the {@link RefreshStrategy} of a partition. */
    public interface Router {
        RefreshStrategy findStrategy(IntRanges dates, NavigableMap<Long, AggregateRevision> revisions);

        default Optional<RefreshStrategy> findPinnedStrategy(IntRanges dates, PinnedRevisions pinned) {
            return Optional.empty();
        }
    }

    public int getUpdateCount() {
        return updateCount.get();
    }

    /**
     * Returns an update for each partition of a request, which is complete already if the aggregate rows are held. A partition
     * that is missing is created for sharedRequest, which contains the request, so that one transfer serves a window.
     */
    public synchronized List<AggregateUpdate> openUpdates(
            AggregateRowRequest request,
            Supplier<AggregateRowRequest> sharedRequest,
            long version,
            Router router,
            long nowNanos) {
        List<Partition> selected = new ArrayList<>(findPartitions(request, router));
        if (!subtractDates(request.missingDates(), selected).isEmpty()) {
            AggregateRowRequest shared = sharedRequest.get();
            IntRanges dates = subtractDates(shared.missingDates(), findPartitions(shared, router));
            selected.add(new Partition(dates, shared.readDates(), nowNanos));
            getPartitions(request.definition()).add(selected.getLast());
        }
        List<AggregateUpdate> updates = new ArrayList<>();
        for (Partition partition : selected) {
            partition.readNanos = nowNanos;
            RefreshStrategy strategy = partition.findStrategy(router);
            AggregateUpdate update = new AggregateUpdate(partition.dates, partition.servedDates, version, strategy);
            if (partition.revisions.isEmpty() && !partition.updates.isEmpty()) {
                // A partition is fetched once, and other versions follow from that revision.
                update = partition.updates.firstEntry().getValue();
            } else if (!(strategy instanceof RefreshStrategy.UpToDate)) {
                update = Objects.requireNonNullElse(partition.updates.putIfAbsent(version, update), update);
            }
            updates.add(update);
        }
        return updates;
    }

    /** Ends an update, and keeps its revision if it has one. */
    synchronized void finishUpdate(
            AggregateDefinition definition, AggregateUpdate update, @Nullable AggregateRevision revision) {
        List<Partition> partitions = getPartitions(definition);
        for (Partition partition : partitions) {
            if (partition.updates.remove(update.version, update) && revision != null) {
                putRevision(partition, revision);
            }
        }
        partitions.removeIf(Partition::isEmpty);
        partitionsByDefinition.remove(definition, List.<Partition>of());
    }

    /** Adds a revision from the disk or another hub, unless partitions with the date as a key have some of its dates. */
    public synchronized void importRevision(AggregateRevision revision, long nowNanos) {
        if (revision.description.pin() != null) {
            pinRevision(revision, false);
            return;
        }
        IntRanges dates = revision.getDates();
        List<Partition> partitions = getPartitions(revision.getDefinition());
        boolean hasDateKey = revision.base.getDateName() != null;
        if (partitions.stream()
                .noneMatch(other -> hasDateKey ? other.dates.intersects(dates) : other.dates.equals(dates))) {
            partitions.add(new Partition(dates, revision.description.servedDates(), nowNanos));
        }
        partitions.stream()
                .filter(partition ->
                        partition.dates.equals(dates) && partition.revisions.ceilingKey(revision.getVersion()) == null)
                .forEach(partition -> {
                    partition.readNanos = nowNanos;
                    putRevision(partition, revision);
                });
    }

    /** Keeps a revision that has a pin, unless its partition was removed. */
    synchronized void pinRevision(AggregateRevision revision, boolean isTransient) {
        for (Partition partition : partitionsByDefinition.getOrDefault(revision.getDefinition(), List.of())) {
            if (partition.dates.equals(revision.getDates())
                    && !partition.revisions.isEmpty()
                    && partition.pinned.addRevision(revision, isTransient)
                    && !isTransient) {
                updateCount.incrementAndGet();
            }
        }
    }

    /** Releases the revisions that were pinned for outages, unless a held version still needs them. */
    public synchronized void releaseUnheldVersions(HeldVersions held) {
        partitionsByDefinition.values().stream()
                .flatMap(List::stream)
                .forEach(partition -> partition.pinned.releaseUnheldVersions(held));
    }

    /** Returns whether a request needs nothing from the site. */
    public synchronized boolean isReadableOffline(AggregateRowRequest request, Router router) {
        List<Partition> partitions = findPartitions(request, router);
        return subtractDates(request.missingDates(), partitions).isEmpty()
                && partitions.stream().noneMatch(partition -> partition.needsSite(router));
    }

    synchronized List<Long> getVersions(AggregateDefinition definition) {
        return partitionsByDefinition.getOrDefault(definition, List.of()).stream()
                .flatMap(Partition::streamRevisions)
                .map(AggregateRevision::getVersion)
                .toList();
    }

    /** Returns the definitions and dates that the held aggregate rows serve, as slices without sites. */
    public synchronized List<Slice> getSlices() {
        List<Slice> slices = new ArrayList<>();
        partitionsByDefinition.forEach((definition, partitions) -> {
            List<Partition> held = partitions.stream()
                    .filter(partition -> !partition.revisions.isEmpty())
                    .toList();
            Stream<IntRanges> dates = held.stream().map(partition -> partition.servedDates);
            boolean hasDateKey = !held.isEmpty()
                    && held.getFirst().revisions.lastEntry().getValue().base.getDateName() != null;
            (hasDateKey ? dates.reduce(IntRanges::union).stream() : dates)
                    .forEach(served -> slices.add(new Slice(definition, IntRanges.EMPTY, served)));
        });
        return slices;
    }

    public synchronized List<AggregateRevision> getAllRevisions() {
        return partitionsByDefinition.values().stream()
                .flatMap(List::stream)
                .flatMap(Partition::streamRevisions)
                .toList();
    }

    /** Returns what the disk and the standby hold: each partition's newest revision, and after those the pinned ones. */
    public synchronized List<AggregateRevision> getDurableRevisions() {
        return Stream.concat(
                        getUsages().stream().map(LastRead::revision),
                        partitionsByDefinition.values().stream()
                                .flatMap(List::stream)
                                .filter(partition -> !partition.revisions.isEmpty())
                                .flatMap(partition -> partition.pinned.streamDurableRevisions(
                                        partition.revisions.lastEntry().getValue())))
                .toList();
    }

    public synchronized List<LastRead> getUsages() {
        return partitionsByDefinition.values().stream()
                .flatMap(List::stream)
                .filter(partition -> !partition.revisions.isEmpty())
                .map(partition -> new LastRead(
                        partition.revisions.lastEntry().getValue(),
                        List.copyOf(partition.pinned.getRevisions()),
                        partition.readNanos))
                .toList();
    }

    /** Removes all revisions of each partition that has a matching one. */
    public synchronized void removeRevisions(Predicate<AggregateRevision> isRemoved) {
        for (List<Partition> partitions : partitionsByDefinition.values()) {
            for (Partition partition : partitions) {
                if (partition.streamRevisions().anyMatch(isRemoved)) {
                    partition.pinned.clear();
                    partition.revisions.clear();
                    updateCount.incrementAndGet();
                }
            }
            partitions.removeIf(Partition::isEmpty);
        }
        partitionsByDefinition.values().removeIf(List::isEmpty);
    }

    @GuardedBy("this")
    private List<Partition> getPartitions(AggregateDefinition definition) {
        return partitionsByDefinition.computeIfAbsent(
                AggregateRevision.internDefinition(definition), _ -> new ArrayList<>());
    }

    /** Of overlapping partitions, one that needs nothing from the site is preferred, since the site may be unreachable. */
    @GuardedBy("this")
    private List<Partition> findPartitions(AggregateRowRequest request, Router router) {
        Stream<Partition> partitions = partitionsByDefinition.getOrDefault(request.definition(), List.of()).stream();
        return request.hasDateKey()
                ? partitions
                        .filter(partition -> partition.dates.intersects(request.missingDates()))
                        .toList()
                : partitions
                        .filter(partition -> partition.dates.containsAll(request.missingDates())
                                && request.readDates().containsAll(partition.dates))
                        .min(Comparator.comparing((Partition partition) -> partition.needsSite(router))
                                .thenComparingLong(partition -> partition.dates.getSize()))
                        .stream()
                        .toList();
    }

    private void putRevision(Partition partition, AggregateRevision revision) {
        if (partition.revisions.size() >= MAX_REVISIONS) {
            // A change log starts at the second revision, so the first is the only additive one that it cannot restore.
            long firstVersion = partition.revisions.firstKey();
            partition
                    .revisions
                    .tailMap(firstVersion, !revision.getDefinition().isAdditive())
                    .pollFirstEntry();
        }
        partition.revisions.put(revision.getVersion(), revision);
        updateCount.incrementAndGet();
    }

    private static IntRanges subtractDates(IntRanges dates, List<Partition> partitions) {
        return partitions.stream().map(partition -> partition.dates).reduce(dates, IntRanges::subtract);
    }
}
