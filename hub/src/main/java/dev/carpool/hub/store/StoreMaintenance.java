package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.hub.store.AggregateRegistry.Entry;
import dev.carpool.hub.store.Partition.Revision;
import dev.carpool.hub.store.StoredAggregate.Pin;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.ColumnBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the store bounded: merges patches, forgets old revisions, evicts aggregates, and reclaims their space. */
final class StoreMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(StoreMaintenance.class);
    private static final int MAX_SEGMENTS = 6;
    private static final int MERGE_SIZE_RATIO = 4;
    private static final int MAX_REVISIONS = 32;
    private static final long REVISION_TIMEOUT_NANOS = Duration.ofMinutes(2).toNanos();
    private static final int PARTITION_OVERHEAD_BYTES = 1024;
    private static final int TABLE_OVERHEAD_BYTES = 16 << 10;

    private final StoreContext store;
    private final AggregateRegistry registry;
    private volatile long heldBytes;
    private volatile double usedShare;

    /** {@code unspillableBytes} is the part of {@code heldBytes} that must stay on the heap. */
    private record Usage(Entry entry, long heldBytes, long unspillableBytes, double savedBytes) {}

    StoreMaintenance(StoreContext store, AggregateRegistry registry) {
        this.store = store;
        this.registry = registry;
    }

    /** Returns the estimated size of the store after the last pass. */
    long getHeldBytes() {
        return heldBytes;
    }

    /** Returns how much was in use after the last pass of the nearer of the two limits that cause evictions. */
    double getUsedShare() {
        return usedShare;
    }

    /** Runs one pass, and blocks until it ends. Reads continue meanwhile. */
    synchronized void run() {
        IntRanges connectedSites = store.gateway.getConnectedSites();
        connectedSites.stream().forEach(siteId -> store.getTimeline(siteId).trimHistory());
        List<Entry> entries = new ArrayList<>();
        for (Entry entry : registry.getEntries()) {
            if (!registry.dropIfEmpty(entry)) {
                entry.aggregate.discardLostRevisions();
                expireRevisions(entry.aggregate, connectedSites);
                mergePatches(entry.aggregate);
                entry.aggregate.offerRevisions(connectedSites);
                removeGarbage(entry.aggregate);
                entry.aggregate.table.streamBlocks().forEach(StoredBlock::dropOldChunk);
                entry.rollups.dropObsolete();
                entry.corrections.dropIdle();
                entries.add(entry);
            }
        }
        evict(entries, connectedSites);
    }

    /** Decodes standby copies, one chunk at a time, while most workers are idle. A failover then finds them ready. */
    void decodeCopies() {
        for (Entry entry : registry.getEntries()) {
            for (StoredBlock block : entry.aggregate
                    .table
                    .streamBlocks()
                    .filter(block -> !block.isDecoded() && !block.hasFailed())
                    .toList()) {
                if (2 * store.workers.getIdleCount() <= store.settings.workerCount()) {
                    return;
                }
                StoreWorkers.await(block.startDecoding(store.workers));
            }
        }
    }

    /** Keeps the newest revision, those awaited or read lately, and all of an unreachable site, which sends no diff. */
    private static void expireRevisions(StoredAggregate aggregate, IntRanges connectedSites) {
        Set<Long> awaitedVersions = aggregate.getAwaitedVersions();
        aggregate.visitPartitions((partition, newest) -> {
            if (partition.revisions.size() > 1 && connectedSites.contains(partition.siteId)) {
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
        Map<Partition, Pin> pins = new LinkedHashMap<>();
        aggregate.visitPartitions((partition, newest) -> {
            if (newest.segments().size() > MAX_SEGMENTS) {
                pins.put(partition, aggregate.pin(findMergeInputs(newest.segments())));
            }
        });
        if (pins.isEmpty()) {
            return;
        }
        try {
            long rowCount = pins.values().stream()
                    .mapToLong(pin -> Segment.countRows(pin.segments))
                    .sum();
            store.workers.call(rowCount / 16, () -> {
                pins.forEach((partition, pin) -> mergeSegments(aggregate, partition, pin.segments));
                return true;
            });
        } catch (CarpoolException e) {
            LOG.warn("Cannot merge patches: keys={}", aggregate.definition.keys(), e);
        } finally {
            pins.values().forEach(Pin::close);
        }
    }

    private void mergeSegments(StoredAggregate aggregate, Partition partition, List<Segment> inputs) {
        Segment output = Segment.create(
                store.sequence.incrementAndGet(),
                partition.siteId,
                inputs.stream().map(Segment::dates).reduce(IntRanges.EMPTY, IntRanges::union),
                inputs.getFirst().isBase(),
                0);
        List<ColumnBatch> cells =
                CellMerges.mergeSegments(store, aggregate.table, inputs, IntRanges.ALL, !output.isBase());
        aggregate.replaceSegments(partition, inputs, aggregate.table.addBatches(output, cells));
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

    private static void removeGarbage(StoredAggregate aggregate) {
        aggregate.table.removeSegments(Segment.getIds(aggregate.takeGarbage()));
    }

    /** Each table is charged an equal share of the dictionaries that it has in common with others. */
    private Usage measure(Entry entry, Map<ValueDictionary, Long> tableCounts) {
        List<Long> transferBytes = new ArrayList<>();
        entry.aggregate.visitPartitions((partition, _) -> transferBytes.add(partition.transferBytes));
        long overheadBytes = TABLE_OVERHEAD_BYTES
                + (long) transferBytes.size() * PARTITION_OVERHEAD_BYTES
                + streamDictionaries(entry)
                        .mapToLong(dictionary -> dictionary.getByteCount() / tableCounts.getOrDefault(dictionary, 1L))
                        .sum();
        List<StoredBlock> blocks =
                streamTables(entry).flatMap(CellTable::streamBlocks).toList();
        return new Usage(
                entry,
                overheadBytes
                        + blocks.stream().mapToLong(StoredBlock::getByteCount).sum(),
                overheadBytes
                        + blocks.stream()
                                .mapToLong(StoredBlock::getUnspillableBytes)
                                .sum(),
                registry.getUseCount(entry)
                        * transferBytes.stream().mapToLong(value -> value).sum());
    }

    /**
     * Evicts by bytes saved per byte held, until the cells fit the budget and the memory limit. The cells of unreachable
     * sites stay, since they cannot be fetched again.
     */
    private void evict(List<Entry> entries, IntRanges connectedSites) {
        Map<ValueDictionary, Long> tableCounts = entries.stream()
                .flatMap(StoreMaintenance::streamDictionaries)
                .collect(Collectors.groupingBy(dictionary -> dictionary, Collectors.counting()));
        store.memory.setDictionaryBytes(tableCounts.keySet().stream()
                .mapToLong(ValueDictionary::getByteCount)
                .sum());
        boolean canSpill = trySpill();
        List<Usage> usages = entries.stream()
                .map(entry -> measure(entry, tableCounts))
                .sorted(Comparator.comparingDouble(usage -> usage.savedBytes() / usage.heldBytes()))
                .toList();
        long totalBytes = usages.stream().mapToLong(Usage::heldBytes).sum();
        long unspillableBytes =
                usages.stream().mapToLong(Usage::unspillableBytes).sum();
        for (Usage usage : usages) {
            Entry entry = usage.entry();
            boolean isFull = totalBytes > store.settings.budgetBytes()
                    || unspillableBytes > store.memory.getUnspillableLimit()
                    || (!canSpill && store.memory.isOverLimit());
            if (isFull && registry.evict(entry, connectedSites)) {
                totalBytes -= usage.heldBytes();
                unspillableBytes -= usage.unspillableBytes();
                if (!registry.dropIfEmpty(entry)) {
                    entry.dropDerivedTables();
                    removeGarbage(entry.aggregate);
                    Usage remaining = measure(entry, tableCounts);
                    totalBytes += remaining.heldBytes();
                    unspillableBytes += remaining.unspillableBytes();
                }
            }
        }
        heldBytes = totalBytes;
        usedShare = Math.max(
                (double) totalBytes / Math.max(1, store.settings.budgetBytes()),
                (double) unspillableBytes / Math.max(1, store.memory.getUnspillableLimit()));
    }

    private boolean trySpill() {
        try {
            store.memory.enforceLimit();
            return true;
        } catch (CarpoolException e) {
            LOG.warn("Cannot spill cells, and evicts them instead: {}", e.getMessage());
            return false;
        }
    }

    private static Stream<CellTable> streamTables(Entry entry) {
        return Stream.concat(Stream.of(entry.aggregate.table), entry.rollups.getTables().stream());
    }

    private static Stream<ValueDictionary> streamDictionaries(Entry entry) {
        return streamTables(entry).flatMap(table -> table.layout.getDictionaries().stream());
    }
}
