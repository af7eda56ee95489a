package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.engine.aggregate.DateExpressions;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.FragmentEvaluator.AggregateRowInput;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.site.segment.Partition;
import dev.carpool.site.segment.PeriodAggregates;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs scans in the engine. A pass divides their dates into slices whose decoded columns fit the engine's cache, and
 * runs all scans on one slice before the next, so it decodes each column once. It is thread-safe.
 */
final class SegmentEvaluator {
    private static final Counter SCANNED_ROWS = Metrics.counter("carpool.site.scan.rows");

    /** A row of a slice may take this much of the memory pool. */
    private static final int POOL_BYTES_PER_ROW = 96;

    private final FragmentEvaluator evaluator;
    private final int workerCount;
    private final long sliceRowCount;
    private final long maxResultBytes;

    /** The changes of a table as signed rows of a base aggregate. */
    private final Cache<ChangesKey, Segment> aggregatedChanges;

    private record ChangesKey(long changesId, AggregateDefinition aggregate) {}

    /** A scan of a pass. Its callbacks run on the thread of the pass, and the handler also gets an error of the output. */
    record Target(SegmentScan scan, Consumer<PartialResult> output, Consumer<RuntimeException> errorHandler) {}

    /** A request, and the conversion of its rows to those of its scan. */
    private record Step(Request request, UnaryOperator<ColumnBatch> conversion) {}

    /** {@code maxResultBytes} limits the results that one pass holds. */
    SegmentEvaluator(FragmentEvaluator evaluator, MemoryPool memory, int workerCount, long maxResultBytes) {
        this.evaluator = evaluator;
        this.workerCount = workerCount;
        this.maxResultBytes = maxResultBytes;
        sliceRowCount = memory.getCapacityBytes() / POOL_BYTES_PER_ROW;
        aggregatedChanges = memory.createCache(
                1,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).executor(Runnable::run),
                (_, segment) -> segment.getBytes().byteSize());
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
        return evaluator
                .findDifference(
                        definition,
                        scan.dates(),
                        fromVersion,
                        snapshot,
                        scan.input().lookups())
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
                evaluator.evaluate(planRows(scan, rows).request(), scan.input().isCancelled()),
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
            Segment aggregateRows = findAggregateRows(scan, partition);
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

    /** Reads the base aggregate on the dates where it is usable, and the rows on the others. */
    private List<Step> planSteps(SegmentScan scan, IntRanges dates) {
        BaseAggregateMatch match = scan.input().match();
        if (match == null) {
            return List.of(planRows(scan, dates));
        }
        SegmentedTable table = scan.input().table();
        IntRanges rowDates = match.aggregate().isAdditive() ? IntRanges.EMPTY : getChangedDates(scan);
        List<Segment> segments = new ArrayList<>();
        for (Partition partition : table.getPartitions()) {
            if (partition.getDates().intersects(dates)) {
                Segment aggregateRows = findAggregateRows(scan, partition);
                if (aggregateRows != null) {
                    segments.add(aggregateRows);
                } else {
                    rowDates = rowDates.union(scan.input().mergesAcrossDates() ? partition.getDates() : dates);
                }
            }
        }
        List<Step> steps = new ArrayList<>();
        if (!rowDates.containsAll(dates)) {
            steps.add(planAggregateRows(scan, match, segments, dates.subtract(rowDates)));
        }
        if (rowDates.intersects(dates)) {
            steps.add(planRows(scan, rowDates.intersect(dates)));
        }
        return steps;
    }

    /** Returns the periods that can replace their dates' aggregate rows. Only sums and counts can add changes to them. */
    private List<PeriodAggregates> selectPeriods(SegmentScan scan, BaseAggregateMatch match) {
        if (!match.canSumDates(scan.input().relations().catalog())) {
            return List.of();
        }
        IntRanges patchedDates = match.definition().isAdditive() ? IntRanges.EMPTY : getChangedDates(scan);
        Map<IntRanges, PeriodAggregates> candidates = scan.input().table().getPeriods().stream()
                .filter(period -> period.aggregates().containsKey(match.index())
                        && scan.dates().containsAll(period.rowDates())
                        && !patchedDates.intersects(period.dates()))
                .collect(Collectors.toMap(PeriodAggregates::rowDates, period -> period));
        try {
            return DateExpressions.of(
                            match.rewritten(),
                            scan.input().relations().findDateColumn().orElseThrow())
                    .retainUniform(List.copyOf(candidates.keySet()), evaluator.getAggregator(), scan.getLookups())
                    .stream()
                    .map(candidates::get)
                    .toList();
        } catch (UnsupportedAggregationException e) {
            return List.of();
        }
    }

    private Step planAggregateRows(
            SegmentScan scan, BaseAggregateMatch match, List<Segment> segments, IntRanges dates) {
        Segment changes = findChanges(scan)
                .filter(_ -> match.aggregate().isAdditive())
                .map(rows -> aggregateChanges(scan, match.aggregate(), rows))
                .orElse(null);
        SiteRows aggregateRows = new SiteRows(segments, changes, dates);
        countRows(aggregateRows);
        return new Step(
                new Request(
                        match.rewritten(),
                        List.of(),
                        match.aggregate(),
                        List.of(new AggregateRowInput(scan.input().relations().siteId(), aggregateRows)),
                        scan.getLookups()),
                match::restoreColumns);
    }

    private static Optional<Segment> findChanges(SegmentScan scan) {
        SegmentedTable table = scan.input().table();
        return table.getReplica().findChanges(table.getSchema(), scan.version());
    }

    private static IntRanges getChangedDates(SegmentScan scan) {
        return SegmentedTable.getRowDates(findChanges(scan).stream().toList());
    }

    private Step planRows(SegmentScan scan, IntRanges dates) {
        return planRows(scan, scan.input().table().readRows(dates, scan.version()));
    }

    /** The other tables are read whole. */
    private Step planRows(SegmentScan scan, SiteRows datedRows) {
        Map<String, SiteRows> rows = new HashMap<>();
        scan.input()
                .tables()
                .forEach((name, table) -> rows.put(
                        name,
                        table.equals(scan.input().table())
                                ? datedRows
                                : table.readRows(IntRanges.ALL, scan.version())));
        rows.values().forEach(SegmentEvaluator::countRows);
        AggregateDefinition definition = scan.input().relations().definition();
        return new Step(
                new Request(
                        definition,
                        List.of(new RowInput(scan.input().relations().siteId(), rows)),
                        definition,
                        List.of(),
                        scan.getLookups()),
                UnaryOperator.identity());
    }

    private Segment aggregateChanges(SegmentScan scan, AggregateDefinition aggregate, Segment changes) {
        return aggregatedChanges.get(new ChangesKey(changes.getId(), aggregate), _ -> {
            int dateIndex = aggregate
                    .keys()
                    .indexOf(scan.input().relations().findDateColumn().orElseThrow());
            return Segment.of(
                    AggregateRows.getColumns(aggregate),
                    AggregateRows.getKeyColumn(aggregate, dateIndex).name(),
                    evaluator.aggregateChanges(
                            aggregate, scan.input().relations().siteId(), changes, IntRanges.ALL, null));
        });
    }

    private static @Nullable Segment findAggregateRows(SegmentScan scan, Partition partition) {
        BaseAggregateMatch match = scan.input().match();
        return match == null ? null : partition.aggregates().get(match.index());
    }

    private static void countRows(SiteRows rows) {
        SCANNED_ROWS.increment((double) SegmentedTable.countRows(rows.segments(), rows.dates()));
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
                SegmentScan scan = target.scan();
                BaseAggregateMatch match = scan.input().match();
                runUnlessEnded(() -> {
                    List<PeriodAggregates> periods = match == null ? List.of() : selectPeriods(scan, match);
                    if (match != null && !periods.isEmpty()) {
                        IntRanges dates = periods.stream()
                                .map(PeriodAggregates::dates)
                                .reduce(IntRanges.EMPTY, IntRanges::union)
                                .intersect(remainingDates);
                        remainingDates = remainingDates.subtract(dates);
                        List<Segment> segments = periods.stream()
                                .map(period -> period.aggregates().get(match.index()))
                                .toList();
                        startStep(planAggregateRows(scan, match, segments, dates), remainingDates.isEmpty());
                    }
                });
            }

            void startDates(IntRanges slice) {
                IntRanges dates = remainingDates.intersect(slice);
                remainingDates = remainingDates.subtract(slice);
                List<Step> steps = new ArrayList<>();
                runUnlessEnded(() -> steps.addAll(dates.isEmpty() ? List.of() : planSteps(target.scan(), dates)));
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
                        Thread::startVirtualThread);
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
