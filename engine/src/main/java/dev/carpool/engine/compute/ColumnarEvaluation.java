package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates one request in the columnar engine: tasks scan groups of sites, and then their aggregate rows are merged. */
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

    /** The partial aggregate rows that remain to be merged, and the final chunks. */
    private static final class TaskResult {
        final List<ColumnBlock> aggregateRows = new ArrayList<>();
        final List<ColumnBlock> signedAggregateRows = new ArrayList<>();
        final List<byte[]> chunks = new ArrayList<>();
    }

    ColumnarEvaluation(RequestTasks tasks, TaskSizes sizes, MemoryPool memory, long maxAggregationBytes) {
        this.tasks = tasks;
        this.sizes = sizes;
        this.memory = memory;
        this.maxAggregationBytes = maxAggregationBytes;
    }

    /**
     * All calls must have the same fragment. The scans are planned on a worker, because virtual threads run in the order of
     * their arrival, and the plans of a burst would delay every call that the hub receives meanwhile.
     */
    void addSites(ScanSource source, AggregateDefinition fragment, Stream<SiteBlocks> siteBlocks) {
        tasks.runStageFirst(List.of(siteBlocks), blocks -> planScans(source, fragment, blocks.toList()))
                .forEach(sites::addAll);
    }

    private static List<SiteScan> planScans(
            ScanSource source, AggregateDefinition fragment, List<SiteBlocks> siteBlocks) {
        FragmentScan scan = new FragmentScan(source, fragment, siteBlocks);
        long[] costs = scan.announceReads(siteBlocks);
        return IntStream.range(0, costs.length)
                .mapToObj(index -> new SiteScan(scan, siteBlocks.get(index), costs[index]))
                .toList();
    }

    /** Returns the sites that {@link #run} has left to DuckDB. */
    Set<Integer> getSkippedSiteIds() {
        return skippedSiteIds;
    }

    /**
     * Returns chunks of aggregate rows, whose keys may repeat, or throws {@link UnsupportedAggregationException}.
     *
     * @param encoder converts a batch of aggregate rows to a chunk
     */
    List<byte[]> run(Function<ColumnBatch, byte[]> encoder) {
        if (sites.isEmpty()) {
            return List.of();
        }
        long cost = sites.stream().mapToLong(SiteScan::cost).sum();
        try (MemoryPool.Reservation reservation = memory.reserve(MemoryPool.Purpose.SCAN, 0)) {
            List<List<SiteScan>> groups = groupSites(cost);
            AggregateRowMerge merge =
                    new AggregateRowMerge(sites.getFirst().scan(), tasks, sizes.partitionAggregateRows(), encoder);
            TaskResult total = new TaskResult();
            for (TaskResult result :
                    tasks.runStage(groups, cost / ROWS_PER_COST_UNIT, group -> scanSites(group, reservation, merge))) {
                total.aggregateRows.addAll(result.aggregateRows);
                total.signedAggregateRows.addAll(result.signedAggregateRows);
                total.chunks.addAll(result.chunks);
            }
            total.chunks.addAll(merge.mergeOnWorkers(total.aggregateRows, total.signedAggregateRows));
            return total.chunks;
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

    /** The only task of a request also merges its aggregate rows, if they are few. */
    private TaskResult scanSites(List<SiteScan> group, MemoryPool.Reservation reservation, AggregateRowMerge merge) {
        TaskResult result = new TaskResult();
        PartialAggregateRows aggregateRows = new PartialAggregateRows(
                Math.min(sizes.maxFlushBytes(), maxAggregationBytes / 4),
                sizes.maxSharedBytes(),
                tasks::throwIfStopped,
                (block, isSigned) -> {
                    reserveBytes(block.getByteCount(), reservation);
                    (isSigned ? result.signedAggregateRows : result.aggregateRows).add(block);
                });
        for (SiteScan site : group) {
            ProjectedChunks projection = site.scan().projection;
            if (projection != null) {
                projection.collectChunks(site.blocks(), tasks, result.chunks);
            } else if (!site.scan().scanSite(site.blocks(), aggregateRows)) {
                skippedSiteIds.add(site.blocks().siteId);
            }
        }
        aggregateRows.finish();
        List<ColumnBlock> allAggregateRows =
                AggregateRowMerge.concatenateLists(result.aggregateRows, result.signedAggregateRows);
        if (group.size() == sites.size()
                && AggregateRowMerge.countAggregateRows(allAggregateRows) <= sizes.partitionAggregateRows()) {
            result.chunks.addAll(merge.mergeBlocks(allAggregateRows));
            result.aggregateRows.clear();
            result.signedAggregateRows.clear();
        }
        return result;
    }

    /**
     * A worker cannot wait for memory, so a request that outgrows the pool is left to DuckDB, which spills. Partitioning
     * copies the aggregate rows, so they count twice.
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
}
