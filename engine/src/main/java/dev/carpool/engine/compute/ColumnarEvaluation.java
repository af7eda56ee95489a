package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.PartialAggregateRows;
import dev.carpool.engine.scan.Scan;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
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
import org.jspecify.annotations.Nullable;

/** Runs the scans of one fragment in the columnar engine: tasks run groups of scans, and then their aggregate rows are merged. */
final class ColumnarEvaluation {
    /** The engine scans about this many rows in the time that DuckDB takes for one, which is the workers' unit of cost. */
    private static final int ROWS_PER_COST_UNIT = 20;

    private final ComputeContext context;
    private final RequestTasks tasks;
    private final TaskSizes sizes;
    private final MemoryPool memory;
    private final long maxAggregationBytes;
    private final Function<ColumnBatch, byte[]> encoder;
    private final Set<Integer> skippedSiteIds = ConcurrentHashMap.newKeySet();
    private final AtomicLong partialBytes = new AtomicLong();
    private volatile boolean hasExceededMemory;

    /** The partial aggregate rows that remain to be merged, and the final chunks. */
    private static final class TaskResult {
        final List<ColumnBlock> aggregateRows = new ArrayList<>();
        final List<ColumnBlock> signedAggregateRows = new ArrayList<>();
        final List<byte[]> chunks = new ArrayList<>();

        List<ColumnBlock> getAllAggregateRows() {
            return AggregateRowMerge.concatenateLists(aggregateRows, signedAggregateRows);
        }

        void clearAggregateRows() {
            aggregateRows.clear();
            signedAggregateRows.clear();
        }
    }

    /** A plan, and its result if the task that made the plan has also run it. */
    private record Attempt(ScanPlan plan, @Nullable TaskResult result) {}

    /** {@code encoder} converts a batch of aggregate rows to a chunk. */
    ColumnarEvaluation(
            ComputeContext context,
            RequestTasks tasks,
            TaskSizes sizes,
            MemoryPool memory,
            long maxAggregationBytes,
            Function<ColumnBatch, byte[]> encoder) {
        this.context = context;
        this.tasks = tasks;
        this.sizes = sizes;
        this.memory = memory;
        this.maxAggregationBytes = maxAggregationBytes;
        this.encoder = encoder;
    }

    /** Returns the sites that {@link #run} has left to DuckDB. */
    Set<Integer> getSkippedSiteIds() {
        return skippedSiteIds;
    }

    /**
     * Returns chunks of aggregate rows, whose keys may repeat, or throws {@link UnsupportedAggregationException}. The
     * scans are planned on a worker, because virtual threads run in the order of their arrival, and the plans of a burst
     * would delay every call that the node receives meanwhile. That worker also runs a cheap plan.
     */
    List<byte[]> run(ScanPlan.Planner planner) {
        try (MemoryPool.Reservation reservation = memory.reserve(MemoryPool.Purpose.SCAN, 0)) {
            Attempt attempt = tasks.runStageFirst(List.of(planner), _ -> {
                        ScanPlan plan = planner.createPlan();
                        return new Attempt(
                                plan, plan.getCost() <= sizes.maxImmediateRows() ? runWhole(plan, reservation) : null);
                    })
                    .getFirst();
            if (attempt.result() == null) {
                attempt = tasks.runStage(
                                List.of(attempt.plan()), attempt.plan().getCost() / ROWS_PER_COST_UNIT, queued -> {
                                    ScanPlan plan = planner.revisePlan(queued);
                                    return new Attempt(
                                            plan, countTasks(plan) == 1 ? runWhole(plan, reservation) : null);
                                })
                        .getFirst();
            }
            ScanPlan plan = attempt.plan();
            TaskResult result = attempt.result() != null ? attempt.result() : runInParallel(plan, reservation);
            if (!result.getAllAggregateRows().isEmpty()) {
                result.chunks.addAll(
                        createMerge(plan).mergeOnWorkers(result.aggregateRows, result.signedAggregateRows));
            }
            return result.chunks;
        }
    }

    /** Returns whether {@link #run} has failed because the partial aggregate rows exceeded the memory pool. */
    boolean hasExceededMemory() {
        return hasExceededMemory;
    }

    /**
     * Like {@link #run} for scans of sites, but encodes the groups of every few blocks at once, so it holds almost none. Blocks are
     * ordered by date, so few keys repeat within a site if the date is one of them.
     */
    List<byte[]> runWithoutMerge(ScanPlan plan) {
        return tasks
                .runStage(plan.scans(), plan.getCost() / ROWS_PER_COST_UNIT, scan -> encodeGroups((Scan.OfSite) scan))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<byte[]> encodeGroups(Scan.OfSite site) {
        List<byte[]> chunks = new ArrayList<>();
        PartialAggregateRows aggregateRows = new PartialAggregateRows(
                Math.min(sizes.maxSharedBytes(), maxAggregationBytes / 4),
                sizes.maxSharedBytes(),
                tasks::throwIfStopped,
                (block, _) -> {
                    tasks.addPartialRows(block.getRowCount());
                    if (block.getRowCount() > 0) {
                        chunks.add(encoder.apply(block.toBatch()));
                    }
                });
        if (!site.scan().scanPatchedSite(site.blocks(), aggregateRows)) {
            throw new UnsupportedAggregationException("The changes of a site cannot be patched in");
        }
        aggregateRows.finish();
        return chunks;
    }

    private TaskResult runWhole(ScanPlan plan, MemoryPool.Reservation reservation) {
        return finishResult(plan, runScans(plan.scans(), reservation));
    }

    private TaskResult runInParallel(ScanPlan plan, MemoryPool.Reservation reservation) {
        TaskResult total = new TaskResult();
        for (TaskResult result : tasks.runStage(
                groupScans(plan), plan.getCost() / ROWS_PER_COST_UNIT, group -> runScans(group, reservation))) {
            total.aggregateRows.addAll(result.aggregateRows);
            total.signedAggregateRows.addAll(result.signedAggregateRows);
            total.chunks.addAll(result.chunks);
        }
        return tasks.runStageFirst(List.of(total), result -> finishResult(plan, result))
                .getFirst();
    }

    private int countTasks(ScanPlan plan) {
        int scanCount = plan.scans().size();
        return Math.max(sizes.countTasks(plan.getCost(), scanCount, tasks.getIdleWorkerCount()), (int)
                Math.min(tasks.getMinTaskCount(), scanCount));
    }

    /** Assigns each scan, from the most expensive one, to the cheapest group. */
    private List<List<Scan>> groupScans(ScanPlan plan) {
        int groupCount = countTasks(plan);
        List<List<Scan>> groups =
                Stream.<List<Scan>>generate(ArrayList::new).limit(groupCount).toList();
        long[] costs = new long[groupCount];
        for (Scan scan : plan.scans().stream()
                .sorted(Comparator.comparingLong(Scan::cost).reversed())
                .toList()) {
            int cheapest = IntStream.range(0, groupCount)
                    .reduce((first, second) -> costs[second] < costs[first] ? second : first)
                    .orElseThrow();
            groups.get(cheapest).add(scan);
            costs[cheapest] += scan.cost();
        }
        return groups;
    }

    private TaskResult runScans(List<Scan> scans, MemoryPool.Reservation reservation) {
        TaskResult result = new TaskResult();
        PartialAggregateRows aggregateRows = new PartialAggregateRows(
                Math.min(sizes.maxFlushBytes(), maxAggregationBytes / 4),
                sizes.maxSharedBytes(),
                tasks::throwIfStopped,
                (block, isSigned) -> {
                    tasks.addPartialRows(block.getRowCount());
                    reserveBytes(block.getByteCount(), reservation);
                    (isSigned ? result.signedAggregateRows : result.aggregateRows).add(block);
                });
        for (Scan scan : scans) {
            if (scan instanceof Scan.OfSite site && site.scan().getProjection() != null) {
                site.scan().getProjection().collectChunks(site.blocks(), tasks, result.chunks);
            } else if (!scan.addRows(aggregateRows) && scan instanceof Scan.OfSite site) {
                skippedSiteIds.add(site.blocks().getSiteId());
            }
        }
        aggregateRows.finish();
        return result;
    }

    /** Turns the output of all scans into the fragment's aggregate rows, and merges them if they are few. */
    private TaskResult finishResult(ScanPlan plan, TaskResult result) {
        ResultRecorder recorder = plan.result();
        ColumnBlock recorded = recorder == null ? null : recorder.recordRows(result.getAllAggregateRows());
        if (recorded != null) {
            result.clearAggregateRows();
            result.aggregateRows.add(recorded);
        }
        AggregationPlan rollup = recorder == null ? null : recorder.rollup;
        for (List<ColumnBlock> blocks : List.of(result.aggregateRows, result.signedAggregateRows)) {
            if (rollup != null) {
                Aggregation aggregation = rollup.start();
                blocks.forEach(block -> aggregation.add(block, IntRanges.ALL));
                blocks.clear();
                blocks.addAll(aggregation.finishUndatedBlocks());
            }
        }
        List<ColumnBlock> allAggregateRows = result.getAllAggregateRows();
        if (!allAggregateRows.isEmpty()
                && (allAggregateRows.size() == 1
                        || AggregateRowMerge.countAggregateRows(allAggregateRows) <= sizes.partitionAggregateRows())) {
            result.chunks.addAll(createMerge(plan).mergeBlocks(allAggregateRows));
            result.clearAggregateRows();
        }
        return result;
    }

    private AggregateRowMerge createMerge(ScanPlan plan) {
        ResultRecorder recorder = plan.result();
        return new AggregateRowMerge(
                context,
                (recorder != null && recorder.rollup != null)
                        ? recorder.rollup
                        : plan.scans().getFirst().plan(),
                tasks,
                sizes.partitionAggregateRows(),
                encoder);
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
            hasExceededMemory = true;
            throw new UnsupportedAggregationException(
                    "The partial cells exceed the memory pool: byteCount=" + totalBytes);
        }
    }
}
