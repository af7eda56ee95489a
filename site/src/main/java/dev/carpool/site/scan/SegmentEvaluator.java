package dev.carpool.site.scan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.engine.aggregate.CoveringRows;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.site.scan.StepPlanner.Step;
import dev.carpool.site.segment.Partition;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs scans in the engine. A pass divides their dates into slices whose decoded columns fit the engine's cache, and
 * runs all scans on one slice before the next, so it decodes each column once. It is thread-safe.
 */
final class SegmentEvaluator {
    /** A row of a slice may take this much of the memory pool. */
    private static final int POOL_BYTES_PER_ROW = 96;

    private final FragmentEvaluator evaluator;
    private final StepPlanner planner;
    private final int workerCount;
    private final Executor stepExecutor;
    private final long sliceRowCount;
    private final long maxResultBytes;

    /** A scan of a pass. Its callbacks run on the thread of the pass, and the handler also gets an error of the output. */
    record Target(SegmentScan scan, Consumer<PartialResult> output, Consumer<RuntimeException> errorHandler) {}

    /** {@code maxResultBytes} limits the results that one pass holds. */
    SegmentEvaluator(FragmentEvaluator evaluator, MemoryPool memory, int workerCount, long maxResultBytes) {
        this.evaluator = evaluator;
        this.workerCount = workerCount;
        this.maxResultBytes = maxResultBytes;
        // With workerCount=1, the steps of a pass do not overlap, so a further thread would only add context switches.
        stepExecutor = workerCount == 1 ? Runnable::run : Thread::startVirtualThread;
        sliceRowCount = memory.getCapacityBytes() / POOL_BYTES_PER_ROW;
        planner = new StepPlanner(evaluator, memory);
    }

    PartialResult createResult(ScanInputs inputs) {
        return new PartialResult(inputs, maxResultBytes);
    }

    /**
     * Returns the signed rows of an additive definition over the scan's table, from another version to the scan's.
     * Returns nothing if only two scans can find them.
     */
    Optional<ColumnBatch> findSignedRows(
            SegmentScan scan, AggregateDefinition definition, long fromVersion, boolean haveLookupsChanged) {
        SegmentedTable table = scan.input().table();
        ScanInputs inputs = scan.input().relations().withDefinition(definition);
        SiteSnapshot snapshot = new SiteSnapshot(
                inputs.siteId(),
                inputs.reader().getIncarnation(),
                scan.version(),
                MergeIntervals.EMPTY,
                Map.of(table.getSchema().name(), table.getReplica()));
        BaseAggregateMatch match =
                haveLookupsChanged && definition.equals(scan.input().relations().definition())
                        ? scan.input().match()
                        : null;
        return evaluator
                .findDifference(
                        match == null ? definition : match.rewritten(),
                        scan.dates(),
                        fromVersion,
                        snapshot,
                        scan.input().lookups(),
                        match == null
                                ? null
                                : new CoveringRows(match.aggregate(), () -> planner.listAggregateRows(scan, match)))
                .map(batches -> match == null
                        ? batches
                        : batches.stream().map(match::restoreColumns).toList())
                // DuckDB can aggregate the changed rows where the columnar engine cannot.
                .or(() -> Optional.of(table)
                        .filter(_ -> !haveLookupsChanged)
                        .map(_ -> evaluator.aggregateChanges(
                                definition,
                                inputs.siteId(),
                                table.getReplica().getDifference(table.getSchema(), fromVersion, scan.version()),
                                scan.dates(),
                                scan.getLookups())))
                .map(batches -> {
                    PartialResult result = createResult(inputs);
                    batches.forEach(result::addRows);
                    return result.mergeRows();
                });
    }

    /** Evaluates a scan on some of the rows of its dated table. */
    ColumnBatch evaluateRows(SegmentScan scan, SiteRows rows) {
        PartialResult result = createResult(scan.input().relations());
        result.addChunks(
                evaluator.evaluate(
                        StepPlanner.planRows(scan, rows).request(), scan.input().isCancelled()),
                UnaryOperator.identity());
        return result.mergeRows();
    }

    /** Runs one scan, and throws its error. */
    PartialResult runScan(SegmentScan scan) {
        List<PartialResult> results = new ArrayList<>();
        List<RuntimeException> errors = new ArrayList<>();
        runPass(List.of(new Target(scan, results::add, errors::add)), () -> {});
        if (!errors.isEmpty()) {
            throw errors.getFirst();
        }
        return results.getFirst();
    }

    /**
     * Runs scans that mostly read the same input, on all workers, the latest dates first.
     *
     * @param pause runs between the steps, and may block while more urgent work needs the core
     */
    void runPass(List<Target> targets, Runnable pause) {
        Pass pass = new Pass(pause);
        List<Pass.Progress> sliced = new ArrayList<>();
        for (Target target : targets) {
            Pass.Progress progress = pass.new Progress(target);
            if (target.scan().input().mergesAcrossDates() && !progress.remainingDates.isEmpty()) {
                progress.startPeriods();
                sliced.add(progress);
            } else {
                progress.startDates(IntRanges.ALL);
            }
        }
        if (!sliced.isEmpty()) {
            for (IntRanges slice : listSlices(sliced.getFirst().target.scan())) {
                sliced.stream()
                        .filter(progress -> progress.remainingDates.intersects(slice))
                        .forEach(progress -> progress.startDates(slice));
            }
        }
        pass.awaitSteps(0);
    }

    /** Divides all dates, the latest first. */
    private List<IntRanges> listSlices(SegmentScan scan) {
        List<IntRanges> slices = new ArrayList<>();
        int end = Integer.MAX_VALUE;
        long rowCount = 0;
        for (Partition partition : scan.input().table().getPartitions().reversed()) {
            Segment aggregateRows = StepPlanner.findAggregateRows(scan, partition);
            long partitionRowCount = aggregateRows == null ? partition.getRowCount() : aggregateRows.getRowCount();
            if (rowCount > 0 && rowCount + partitionRowCount > sliceRowCount) {
                int start = partition.getDates().getEnd(0);
                slices.add(IntRanges.range(start, end));
                end = start;
                rowCount = 0;
            }
            rowCount += partitionRowCount;
        }
        slices.add(IntRanges.range(Integer.MIN_VALUE, end));
        return slices;
    }

    /** The running steps of one pass, which are at most as many as the workers. */
    private final class Pass {
        private final Runnable pause;
        private final Deque<Runnable> completions = new ArrayDeque<>();
        private long heldBytes;

        Pass(Runnable pause) {
            this.pause = pause;
        }

        void awaitSteps(int maxRunningCount) {
            while (completions.size() > maxRunningCount) {
                completions.removeFirst().run();
            }
        }

        /** The state of one target. */
        final class Progress {
            final Target target;
            IntRanges remainingDates;

            /** Null once the target has ended. */
            private @Nullable PartialResult result;

            Progress(Target target) {
                this.target = target;
                remainingDates = target.scan().dates();
                result = createResult(target.scan().input().relations());
            }

            void startPeriods() {
                runUnlessEnded(() -> planner.planPeriods(target.scan()).ifPresent(step -> {
                    remainingDates = remainingDates.subtract(step.dates());
                    startStep(step, remainingDates.isEmpty());
                }));
            }

            void startDates(IntRanges slice) {
                IntRanges dates = remainingDates.intersect(slice);
                remainingDates = remainingDates.subtract(slice);
                List<Step> steps = new ArrayList<>();
                runUnlessEnded(
                        () -> steps.addAll(dates.isEmpty() ? List.of() : planner.planDates(target.scan(), dates)));
                for (int index = 0; index < steps.size(); index++) {
                    startStep(steps.get(index), remainingDates.isEmpty() && index == steps.size() - 1);
                }
                if (steps.isEmpty()) {
                    runUnlessEnded(() -> target.output().accept(takeResult()));
                }
            }

            private void startStep(Step step, boolean isLast) {
                awaitSteps(workerCount - 1);
                pause.run();
                if (result == null) {
                    return;
                }
                CompletableFuture<List<byte[]>> chunks = CompletableFuture.supplyAsync(
                        () -> evaluator.evaluate(
                                step.request(), target.scan().input().isCancelled()),
                        stepExecutor);
                completions.add(() -> {
                    // A step reads the caller's snapshots, so it ends before the pass does, even after an error.
                    chunks.exceptionally(_ -> List.of()).join();
                    runUnlessEnded(() -> addChunks(WorkerPool.await(chunks), step, isLast));
                });
            }

            private void addChunks(List<byte[]> chunks, Step step, boolean isLast) {
                PartialResult rows = Objects.requireNonNull(result);
                heldBytes -= rows.getHeldBytes();
                rows.addChunks(chunks, step.conversion());
                heldBytes += rows.getHeldBytes();
                if (isLast) {
                    target.output().accept(takeResult());
                } else if (heldBytes > maxResultBytes) {
                    throw new CarpoolException(
                            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                            "The results of a pass exceed max_bytes=" + maxResultBytes);
                }
            }

            private PartialResult takeResult() {
                PartialResult taken = Objects.requireNonNull(result);
                heldBytes -= taken.getHeldBytes();
                result = null;
                return taken;
            }

            private void runUnlessEnded(Runnable action) {
                try {
                    if (result != null) {
                        action.run();
                    }
                } catch (RuntimeException e) {
                    if (result != null) {
                        takeResult();
                    }
                    target.errorHandler().accept(e);
                }
            }
        }
    }
}
