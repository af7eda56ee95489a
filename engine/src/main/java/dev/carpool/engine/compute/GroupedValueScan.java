package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ComputeMetrics;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.SiteBlocks;
import dev.carpool.engine.scan.Split;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.GroupedValues;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.columnar.ValueSets;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the {@link GroupedValues} of a fragment whose only reader counts the distinct values of one key. */
final class GroupedValueScan {
    private static final Logger LOG = LoggerFactory.getLogger(GroupedValueScan.class);

    /** A task passes its values on after a site once they no longer fit a core's cache. */
    private static final long MAX_SHARED_BYTES = 2 << 20;

    /** Without a variable key or filter, a scan reads one code for each run of rows. */
    private static final int ROWS_PER_RUN = 8;

    /** The input of a larger count may be partitioned, which needs its values. */
    private static final int MAX_COUNTED_GROUPS = 100_000;

    private final ComputeContext context;
    private final Request request;
    private final int valueIndex;
    private final RequestTasks tasks;
    private final TaskSizes sizes;
    private final long maxAggregationBytes;
    private final AtomicLong collectedBytes = new AtomicLong();
    private final List<Input> inputs = new ArrayList<>();

    /**
     * Rows that one task reads: those of a site, or of a materialized aggregate.
     *
     * @param rowPlan yields the fragment's aggregate rows
     * @param scannedRows counts the rows
     */
    private record Input(AggregationPlan rowPlan, Supplier<List<Split>> splits, long rowCount, Counter scannedRows) {}

    GroupedValueScan(
            ComputeContext context,
            Request request,
            int valueIndex,
            RequestTasks tasks,
            TaskSizes sizes,
            long maxAggregationBytes) {
        this.context = context;
        this.request = request;
        this.valueIndex = valueIndex;
        this.tasks = tasks;
        this.sizes = sizes;
        this.maxAggregationBytes = maxAggregationBytes;
    }

    /**
     * Returns chunks, in which groups and values may repeat. It returns null if the key has few values, so that aggregate
     * rows are cheaper. Throws {@link UnsupportedAggregationException} if only DuckDB can compute the fragment.
     *
     * @param isSoleInput whether the reader has no other values, so that their counts may replace them
     * @param planner null to read no materialized aggregate
     */
    @Nullable
    List<byte[]> findChunks(boolean isSoleInput, @Nullable TablePlanner planner) {
        if (!tasks.runStageFirst(List.of(request), _ -> planInputs(planner)).getFirst() || inputs.isEmpty()) {
            return null;
        }
        long rowCount = inputs.stream().mapToLong(Input::rowCount).sum();
        try {
            long cost = context.aggregator()
                            .planValueSets(inputs.getLast().rowPlan(), valueIndex)
                            .hasVariableKeys()
                    ? rowCount
                    : rowCount / ROWS_PER_RUN;
            List<ValueSets> parts = tasks.runStage(divideInputs(cost), cost / 8, this::collectCodes).stream()
                    .flatMap(List::stream)
                    .toList();
            return parts.isEmpty()
                    ? List.of()
                    : tasks.runStageFirst(List.of(parts), _ -> encodeSets(parts, isSoleInput));
        } catch (UnsupportedAggregationException e) {
            LOG.debug("A distinct count hashes its values: {}", e.getMessage());
            tasks.restart();
        }
        return tasks.runStage(divideInputs(rowCount * ROWS_PER_RUN), rowCount / 8, this::hashValues).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<List<Input>> divideInputs(long cost) {
        int taskCount = sizes.countTasks(cost, inputs.size(), tasks.getIdleWorkerCount());
        return inputs.stream()
                .gather(Gatherers.windowFixed(Math.ceilDiv(inputs.size(), taskCount)))
                .toList();
    }

    private List<ValueSets> collectCodes(List<Input> group) {
        Map<AggregationPlan, Aggregation> aggregations = new LinkedHashMap<>();
        for (Input input : group) {
            Aggregation aggregation = aggregations.computeIfAbsent(
                    input.rowPlan(),
                    plan -> context.aggregator().planValueSets(plan, valueIndex).startValueSets());
            input.splits().get().forEach(split -> addSplit(aggregation, input, split));
        }
        List<ValueSets> parts =
                aggregations.values().stream().map(Aggregation::finishValueSets).toList();
        long byteCount = collectedBytes.addAndGet(
                parts.stream().mapToLong(ValueSets::getByteCount).sum());
        if (byteCount > maxAggregationBytes) {
            throw new UnsupportedAggregationException(
                    "The sets of codes exceed the memory limit: byteCount=" + byteCount);
        }
        return parts;
    }

    private byte[] encodeSets(List<ValueSets> parts, boolean isSoleInput) {
        List<SqlType> groupTypes = new ArrayList<>(
                request.fragment().keys().stream().map(Expression::type).toList());
        groupTypes.remove(valueIndex);
        ValueSets.Union union = new ValueSets.Union(groupTypes, parts);
        return tasks.accountChunk(
                (isSoleInput && union.getGroupCount() <= MAX_COUNTED_GROUPS)
                        ? GroupedValues.encodeCounts(union.toCounts())
                        : union.toValues().encodeChunk());
    }

    private void addSplit(Aggregation aggregation, Input input, Split split) {
        tasks.throwIfStopped();
        Block block = split.block().get();
        input.scannedRows().increment(block.getDateRuns().countRows(split.dates()));
        aggregation.add(block, split.dates());
    }

    /** Returns false unless all inputs hash the counted key. */
    private boolean planInputs(@Nullable TablePlanner planner) {
        if (!request.aggregateRows().isEmpty()) {
            ScanSource source = new ScanSource.SharedAggregateRows(context, request.sharedAggregate());
            if (!addSites(
                    source,
                    request.aggregateRows().stream()
                            .map(input -> source.listBlocks(input.siteId(), input.aggregateRows()))
                            .toList())) {
                return false;
            }
        }
        if (request.rows().isEmpty()) {
            return true;
        }
        if (!(request.fragment().source() instanceof Source.Table table)) {
            return false;
        }
        ScanSource source = new ScanSource.StoredRows(context, table);
        if (planner == null) {
            return addSites(
                    source,
                    request.rows().stream()
                            .map(input -> source.listBlocks(input.siteId(), input.getRows(table.name())))
                            .toList());
        }
        TablePlanner.Sources sources = planner.findSources();
        if (!sources.plan().reads().stream().allMatch(read -> addAggregate(read, planner.getContext()))
                || !addSites(source, sources.sites())) {
            return false;
        }
        planner.recordRead(sources);
        return true;
    }

    private boolean addSites(ScanSource source, List<SiteBlocks> sites) {
        AggregationPlan rowPlan = source.plan(request.fragment(), context.references());
        if (!rowPlan.hashesKey(valueIndex)) {
            return false;
        }
        for (SiteBlocks site : sites) {
            inputs.add(new Input(
                    rowPlan,
                    () -> Objects.requireNonNull(source.findPatchedSplits(site)),
                    site.countRows(),
                    ComputeMetrics.SCANNED_ROWS));
        }
        return true;
    }

    private boolean addAggregate(ReadPlan.AggregateRead read, ComputeContext aggregateContext) {
        AggregationPlan rowPlan = read.createPlan(aggregateContext, request.fragment());
        if (!rowPlan.hashesKey(valueIndex) || !(rowPlan.getRollup().keys().get(valueIndex) instanceof Column key)) {
            return false;
        }
        inputs.add(new Input(
                rowPlan, () -> read.listPositiveRows(context, key), read.getCost(), ComputeMetrics.MATERIALIZED_ROWS));
        return true;
    }

    private List<byte[]> hashValues(List<Input> group) {
        List<byte[]> chunks = new ArrayList<>();
        Map<AggregationPlan, Aggregation> aggregations = new LinkedHashMap<>();
        for (Input input : group) {
            for (Split split : input.splits().get()) {
                addSplit(
                        aggregations.computeIfAbsent(
                                input.rowPlan(),
                                plan -> context.aggregator()
                                        .planGroupedValues(plan, valueIndex)
                                        .startGroupedValues()),
                        input,
                        split);
                flushValues(aggregations, Math.min(maxAggregationBytes / 4, sizes.maxFlushBytes()), chunks);
            }
            flushValues(aggregations, MAX_SHARED_BYTES, chunks);
        }
        flushValues(aggregations, -1, chunks);
        return chunks;
    }

    private void flushValues(Map<AggregationPlan, Aggregation> aggregations, long maxKeptBytes, List<byte[]> chunks) {
        for (Iterator<Aggregation> iterator = aggregations.values().iterator(); iterator.hasNext(); ) {
            Aggregation aggregation = iterator.next();
            if (aggregation.getByteCount() > maxKeptBytes) {
                chunks.add(tasks.accountChunk(aggregation.finishGroupedValues().encodeChunk()));
                iterator.remove();
            }
        }
    }
}
