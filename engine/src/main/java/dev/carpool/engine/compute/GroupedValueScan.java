package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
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
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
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
    private final List<SiteScan> sites = new ArrayList<>();

    /** {@code rowPlan} yields the fragment's aggregate rows. */
    private record SiteScan(AggregationPlan rowPlan, ScanSource source, SiteBlocks blocks) {}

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
     */
    @Nullable
    List<byte[]> findChunks(boolean isSoleInput) {
        if (!tasks.runStageFirst(List.of(request), _ -> planSites()).getFirst() || sites.isEmpty()) {
            return null;
        }
        long rowCount =
                sites.stream().mapToLong(site -> site.blocks().countRows()).sum();
        try {
            long cost = context.aggregator()
                            .planValueSets(sites.getFirst().rowPlan(), valueIndex)
                            .hasVariableKeys()
                    ? rowCount
                    : rowCount / ROWS_PER_RUN;
            List<ValueSets> parts = tasks.runStage(divideSites(cost), cost / 8, this::collectCodes).stream()
                    .flatMap(List::stream)
                    .toList();
            return parts.isEmpty()
                    ? List.of()
                    : tasks.runStageFirst(List.of(parts), _ -> encodeSets(parts, isSoleInput));
        } catch (UnsupportedAggregationException e) {
            LOG.debug("A distinct count hashes its values: {}", e.getMessage());
            tasks.restart();
        }
        return tasks.runStage(divideSites(rowCount * ROWS_PER_RUN), rowCount / 8, this::hashValues).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<List<SiteScan>> divideSites(long cost) {
        int taskCount = sizes.countTasks(cost, sites.size(), tasks.getIdleWorkerCount());
        return sites.stream()
                .gather(Gatherers.windowFixed(Math.ceilDiv(sites.size(), taskCount)))
                .toList();
    }

    private List<ValueSets> collectCodes(List<SiteScan> group) {
        Map<AggregationPlan, Aggregation> aggregations = new LinkedHashMap<>();
        for (SiteScan site : group) {
            Aggregation aggregation = aggregations.computeIfAbsent(
                    site.rowPlan(),
                    plan -> context.aggregator().planValueSets(plan, valueIndex).startValueSets());
            listSplits(site).forEach(split -> addSplit(aggregation, split));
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

    private static List<Split> listSplits(SiteScan site) {
        return Objects.requireNonNull(site.source().findPatchedSplits(site.blocks()));
    }

    private void addSplit(Aggregation aggregation, Split split) {
        tasks.throwIfStopped();
        Block block = split.block().get();
        ComputeMetrics.SCANNED_ROWS.increment(block.getDateRuns().countRows(split.dates()));
        aggregation.add(block, split.dates());
    }

    private boolean planSites() {
        Map<ScanSource, List<SiteBlocks>> sitesBySource = new LinkedHashMap<>();
        if (!request.aggregateRows().isEmpty()) {
            ScanSource source = new ScanSource.SharedAggregateRows(context, request.sharedAggregate());
            sitesBySource.put(
                    source,
                    request.aggregateRows().stream()
                            .map(input -> source.listBlocks(input.siteId(), input.aggregateRows()))
                            .toList());
        }
        if (!request.rows().isEmpty()) {
            if (!(request.fragment().source() instanceof Source.Table table)) {
                return false;
            }
            ScanSource source = new ScanSource.StoredRows(context, table);
            sitesBySource.put(
                    source,
                    request.rows().stream()
                            .map(input -> source.listBlocks(input.siteId(), input.getRows(table.name())))
                            .toList());
        }
        for (Map.Entry<ScanSource, List<SiteBlocks>> entry : sitesBySource.entrySet()) {
            AggregationPlan rowPlan = entry.getKey().plan(request.fragment(), context.references());
            if (!rowPlan.hashesKey(valueIndex)) {
                return false;
            }
            entry.getValue().forEach(blocks -> sites.add(new SiteScan(rowPlan, entry.getKey(), blocks)));
        }
        return true;
    }

    private List<byte[]> hashValues(List<SiteScan> group) {
        List<byte[]> chunks = new ArrayList<>();
        Map<AggregationPlan, Aggregation> aggregations = new LinkedHashMap<>();
        for (SiteScan site : group) {
            for (Split split : listSplits(site)) {
                addSplit(
                        aggregations.computeIfAbsent(
                                site.rowPlan(),
                                plan -> context.aggregator()
                                        .planGroupedValues(plan, valueIndex)
                                        .startGroupedValues()),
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
