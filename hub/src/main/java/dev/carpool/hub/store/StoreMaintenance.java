package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.store.AggregateRegistry.Entry;
import dev.carpool.hub.store.Partition.Revision;
import dev.carpool.hub.store.StoredAggregate.Pin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps the store bounded: merges patches, forgets old revisions, evicts aggregates, and reclaims their space. */
final class StoreMaintenance {
    private static final int MAX_SEGMENTS = 6;
    private static final int MERGE_SIZE_RATIO = 4;
    private static final int MAX_REVISIONS = 32;
    private static final long REVISION_TIMEOUT_NANOS = Duration.ofMinutes(2).toNanos();
    private static final int MAX_GARBAGE_SEGMENTS = 100_000;
    private static final int MIN_GARBAGE_ROWS = 100_000;
    private static final int PARTITION_OVERHEAD_BYTES = 1024;
    private static final int TABLE_OVERHEAD_BYTES = 1 << 20;

    private final StoreContext store;
    private final AggregateRegistry registry;
    private final CellCheckpoints checkpoints;
    private volatile long heldBytes;

    private record Usage(Entry entry, long heldBytes, double savedBytes) {}

    StoreMaintenance(StoreContext store, AggregateRegistry registry) {
        this.store = store;
        this.registry = registry;
        this.checkpoints = new CellCheckpoints(store);
    }

    /** Returns the estimated size of the store after the last pass. */
    long getHeldBytes() {
        return heldBytes;
    }

    /** Runs one pass, and blocks until it ends. Reads continue meanwhile. */
    synchronized void run() {
        IntRanges connectedSites = store.gateway.getConnectedSites();
        connectedSites.stream().forEach(siteId -> store.getTimeline(siteId).trimHistory());
        List<Usage> usages = new ArrayList<>();
        for (Entry entry : registry.getEntries()) {
            if (!registry.dropIfEmpty(entry)) {
                entry.aggregate.loader.flush();
                expireRevisions(entry.aggregate, connectedSites);
                mergePatches(entry.aggregate);
                entry.aggregate.offerRevisions(connectedSites);
                removeGarbage(entry.aggregate, false);
                entry.rollups.dropObsolete();
                entry.corrections.dropIdle();
                usages.add(measure(entry));
            }
        }
        evict(usages, connectedSites);
        checkpoints.runIfDue();
    }

    /** Keeps the newest revision, those awaited or read lately, and all of an unreachable site, which sends no diff. */
    private static void expireRevisions(StoredAggregate aggregate, IntRanges connectedSites) {
        Set<Long> awaitedVersions = aggregate.getAwaitedVersions();
        aggregate.visitPartitions((partition, newest) -> {
            if (connectedSites.contains(partition.siteId)) {
                Set<Long> keptVersions = partition.revisions.values().stream()
                        .filter(revision -> System.nanoTime() - revision.usedNanos() < REVISION_TIMEOUT_NANOS)
                        .sorted(Comparator.comparingLong(revision -> newest.usedNanos() - revision.usedNanos()))
                        .limit(MAX_REVISIONS)
                        .map(Revision::version)
                        .collect(Collectors.toSet());
                partition
                        .revisions
                        .headMap(newest.version())
                        .keySet()
                        .removeIf(version -> !keptVersions.contains(version) && !awaitedVersions.contains(version));
            }
        });
    }

    /** Merges the newest segments of each long partition, and an older one only once they approach its size. */
    private void mergePatches(StoredAggregate aggregate) {
        Map<Segment, List<Segment>> merges = new LinkedHashMap<>();
        Map<Long, Partition> partitions = new HashMap<>();
        List<Pin> pins = new ArrayList<>();
        aggregate.visitPartitions((partition, newest) -> {
            List<Segment> segments = newest.segments();
            if (segments.size() > MAX_SEGMENTS) {
                List<Segment> inputs = findMergeInputs(segments);
                IntRanges dates = inputs.stream().map(Segment::dates).reduce(IntRanges.EMPTY, IntRanges::union);
                Segment output = Segment.create(
                        store.sequence.incrementAndGet(),
                        partition.siteId,
                        dates,
                        inputs.getFirst().isBase(),
                        0);
                merges.put(output, inputs);
                partitions.put(output.id(), partition);
                pins.add(aggregate.pin(inputs));
            }
        });
        if (merges.isEmpty()) {
            return;
        }
        try {
            List<Segment> inputs =
                    merges.values().stream().flatMap(List::stream).toList();
            aggregate.awaitLoaded(inputs);
            long rowCount = Segment.countRows(inputs);
            List<Segment> outputs = store.workers.call(rowCount / 16, () -> {
                aggregate.table.insert(CellSql.mergeSegments(aggregate.table, merges), rowCount);
                return aggregate.table.countRows(List.copyOf(merges.keySet()));
            });
            Iterator<List<Segment>> mergeInputs = merges.values().iterator();
            outputs.forEach(output -> aggregate.replaceSegments(
                    Objects.requireNonNull(partitions.get(output.id())), mergeInputs.next(), output));
        } finally {
            pins.forEach(Pin::close);
        }
    }

    private static List<Segment> findMergeInputs(List<Segment> segments) {
        int start = Math.min(segments.size() - 2, MAX_SEGMENTS / 2);
        while (start > 0
                && segments.get(start - 1).rowCount()
                        <= MERGE_SIZE_RATIO * Segment.countRows(segments.subList(start, segments.size()))) {
            start--;
        }
        return List.copyOf(segments.subList(start, segments.size()));
    }

    private void removeGarbage(StoredAggregate aggregate, boolean isUrgent) {
        long storedRowCount = aggregate.getStoredRowCount();
        List<Segment> garbage = aggregate.takeGarbage(segments -> isUrgent
                || segments.size() > MAX_GARBAGE_SEGMENTS
                || Segment.countRows(segments) > Math.max(MIN_GARBAGE_ROWS, storedRowCount / 2));
        if (!garbage.isEmpty()) {
            aggregate.loader.forget(garbage);
            store.workers.run(storedRowCount / 16, () -> aggregate.table.removeSegments(Segment.getIds(garbage)));
        }
    }

    private Usage measure(Entry entry) {
        List<Long> transferBytes = new ArrayList<>();
        entry.aggregate.visitPartitions((partition, _) -> transferBytes.add(partition.transferBytes));
        long bytes = TABLE_OVERHEAD_BYTES
                + (long) transferBytes.size() * PARTITION_OVERHEAD_BYTES
                + entry.aggregate.table.estimateBytes(entry.aggregate.getStoredRowCount())
                + entry.rollups.estimateBytes();
        return new Usage(
                entry,
                bytes,
                registry.getUseCount(entry)
                        * transferBytes.stream().mapToLong(value -> value).sum());
    }

    /** Evicts by bytes saved per byte held. The cells of unreachable sites stay, since they cannot be fetched again. */
    private void evict(List<Usage> usages, IntRanges connectedSites) {
        long totalBytes = usages.stream().mapToLong(Usage::heldBytes).sum();
        usages.sort(Comparator.comparingDouble(usage -> usage.savedBytes() / usage.heldBytes()));
        for (Usage usage : usages) {
            Entry entry = usage.entry();
            if (totalBytes > store.settings.budgetBytes() && registry.evict(entry, connectedSites)) {
                totalBytes -= usage.heldBytes();
                if (!registry.dropIfEmpty(entry)) {
                    entry.dropDerivedTables();
                    removeGarbage(entry.aggregate, true);
                    totalBytes += measure(entry).heldBytes();
                }
            }
        }
        heldBytes = totalBytes;
    }
}
