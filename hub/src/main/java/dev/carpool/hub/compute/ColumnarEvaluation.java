package dev.carpool.hub.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.hub.memory.MemoryPool;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates one request in the columnar engine: tasks scan groups of sites, and then their cells are merged. */
final class ColumnarEvaluation {
    /** The engine scans about this many rows in the time that DuckDB takes for one, which is the workers' unit of cost. */
    private static final int ROWS_PER_COST_UNIT = 20;

    private final RequestTasks tasks;
    private final TaskSizes sizes;
    private final MemoryPool memory;
    private final long maxAggregationBytes;
    private final List<SiteScan> sites = new ArrayList<>();
    private final Set<Integer> skippedSiteIds = ConcurrentHashMap.newKeySet();
    private final AtomicLong partialBytes = new AtomicLong();

    private record SiteScan(FragmentScan scan, SiteBlocks blocks, long cost) {}

    /** Either all tasks of a request have partial cells, or all have final chunks. */
    private record TaskResult(List<ColumnBlock> cells, List<byte[]> chunks) {}

    ColumnarEvaluation(RequestTasks tasks, TaskSizes sizes, MemoryPool memory, long maxAggregationBytes) {
        this.tasks = tasks;
        this.sizes = sizes;
        this.memory = memory;
        this.maxAggregationBytes = maxAggregationBytes;
    }

    /** All calls must have the same fragment. */
    void addSites(ScanSource source, AggregateDefinition fragment, List<SiteBlocks> siteBlocks) {
        FragmentScan scan = new FragmentScan(source, fragment, siteBlocks);
        long[] costs = scan.announceReads(siteBlocks);
        for (int index = 0; index < costs.length; index++) {
            sites.add(new SiteScan(scan, siteBlocks.get(index), costs[index]));
        }
    }

    /** Returns the sites that {@link #run} has left to DuckDB. */
    Set<Integer> getSkippedSiteIds() {
        return skippedSiteIds;
    }

    /**
     * Returns one cell for each key, or throws {@link UnsupportedAggregationException}.
     *
     * @param encoder converts a batch of cells to a chunk
     */
    List<byte[]> run(Function<ColumnBatch, byte[]> encoder) {
        if (sites.isEmpty()) {
            return List.of();
        }
        long cost = sites.stream().mapToLong(SiteScan::cost).sum();
        try (MemoryPool.Reservation reservation = memory.reserve(MemoryPool.Purpose.SCAN, 0)) {
            List<List<SiteScan>> groups = groupSites(cost);
            List<TaskResult> results = tasks.runStage(groups, cost / ROWS_PER_COST_UNIT, group -> {
                if (sites.stream().allMatch(site -> site.scan().hasUniqueKeys)) {
                    List<byte[]> chunks = new ArrayList<>();
                    scanSites(group, block -> chunks.add(encoder.apply(block.toBatch())));
                    return new TaskResult(List.of(), chunks);
                }
                List<ColumnBlock> cells = new ArrayList<>();
                scanSites(group, block -> {
                    reserveBytes(block.getByteCount(), reservation);
                    cells.add(block);
                });
                return (groups.size() == 1 && countCells(cells) <= sizes.partitionCells())
                        ? new TaskResult(List.of(), mergeCells(cells, encoder))
                        : new TaskResult(cells, List.of());
            });
            List<ColumnBlock> cells =
                    results.stream().flatMap(result -> result.cells().stream()).toList();
            return cells.isEmpty()
                    ? results.stream()
                            .flatMap(result -> result.chunks().stream())
                            .toList()
                    : tasks.runStageFirst(partitionCells(cells), partition -> mergeCells(partition, encoder)).stream()
                            .flatMap(List::stream)
                            .toList();
        }
    }

    /** Assigns each site, from the most expensive one, to the cheapest group. */
    private List<List<SiteScan>> groupSites(long cost) {
        int groupCount = Math.clamp(
                Math.max(
                        Math.ceilDiv(cost, sizes.maxTaskRows()),
                        cost < 2 * sizes.minTaskRows()
                                ? 1
                                : Math.min(cost / sizes.minTaskRows(), tasks.getIdleWorkerCount())),
                1,
                sites.size());
        if (groupCount == 1) {
            return List.of(sites);
        }
        List<List<SiteScan>> groups = Stream.<List<SiteScan>>generate(ArrayList::new)
                .limit(groupCount)
                .toList();
        long[] costs = new long[groupCount];
        for (SiteScan site : sites.stream()
                .sorted(Comparator.comparingLong(SiteScan::cost).reversed())
                .toList()) {
            int cheapest = IntStream.range(0, groupCount)
                    .reduce((first, second) -> costs[second] < costs[first] ? second : first)
                    .orElseThrow();
            groups.get(cheapest).add(site);
            costs[cheapest] += site.cost();
        }
        return groups;
    }

    private void scanSites(List<SiteScan> group, Consumer<ColumnBlock> output) {
        PartialCells cells = new PartialCells(
                Math.min(sizes.maxFlushBytes(), maxAggregationBytes / 4),
                sizes.maxSharedBytes(),
                tasks::throwIfStopped,
                output);
        for (SiteScan site : group) {
            if (!site.scan().scanSite(site.blocks(), cells)) {
                skippedSiteIds.add(site.blocks().siteId);
            }
        }
        cells.finish();
    }

    /**
     * A worker cannot wait for memory, so a request that outgrows the pool is left to DuckDB, which spills. Partitioning
     * copies the cells, so they count twice.
     */
    private void reserveBytes(long byteCount, MemoryPool.Reservation reservation) {
        long totalBytes = partialBytes.addAndGet(2 * byteCount);
        reservation.resize(totalBytes);
        if (totalBytes > memory.getCapacityBytes() / 2
                || (totalBytes > maxAggregationBytes && memory.getReservedBytes() > memory.getCapacityBytes())) {
            throw new UnsupportedAggregationException(
                    "The partial cells exceed the memory pool: byteCount=" + totalBytes);
        }
    }

    private List<List<ColumnBlock>> partitionCells(List<ColumnBlock> cells) {
        int keyCount = sites.getFirst().scan().fragment.keys().size();
        int partitionCount = (int) Math.ceilDiv(countCells(cells), sizes.partitionCells());
        if (partitionCount == 1 || keyCount == 0) {
            return List.of(cells);
        }
        ColumnBlock largest = Collections.max(cells, Comparator.comparingInt(ColumnBlock::getRowCount));
        int keyIndex = IntStream.range(0, keyCount)
                .boxed()
                .max(Comparator.comparingInt(largest::countSampledValues))
                .orElseThrow();
        List<List<ColumnBlock>> partitioned =
                tasks.runStageFirst(cells, block -> block.partition(keyIndex, partitionCount));
        return IntStream.range(0, partitionCount)
                .mapToObj(index ->
                        partitioned.stream().map(blocks -> blocks.get(index)).toList())
                .toList();
    }

    private List<byte[]> mergeCells(List<ColumnBlock> cells, Function<ColumnBatch, byte[]> encoder) {
        if (cells.size() <= 1) {
            return cells.stream()
                    .filter(block -> block.getRowCount() > 0)
                    .map(block -> encoder.apply(block.toBatch()))
                    .toList();
        }
        Aggregation merge = sites.getFirst().scan().planMerge().start();
        cells.forEach(block -> merge.add(block, IntRanges.ALL));
        return merge.finish().stream().map(encoder).toList();
    }

    private static long countCells(List<ColumnBlock> blocks) {
        return blocks.stream().mapToLong(ColumnBlock::getRowCount).sum();
    }
}
