package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.Source;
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
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Computes the {@link GroupedValues} of a fragment whose only reader counts the distinct values of one key. */
final class GroupedValueScan {
    /** A task passes its values on after a site once they no longer fit a core's cache. */
    private static final long MAX_SHARED_BYTES = 2 << 20;

    private final RequestTasks tasks;
    private final long maxBytes;
    private final List<SiteScan> sites = new ArrayList<>();

    private record SiteScan(AggregationPlan plan, ScanSource source, SiteBlocks blocks) {}

    private GroupedValueScan(RequestTasks tasks, long maxBytes) {
        this.tasks = tasks;
        this.maxBytes = maxBytes;
    }

    /**
     * Returns chunks, in which groups and values may repeat. It returns null if the key has few values, so that aggregate
     * rows are cheaper. Throws {@link UnsupportedAggregationException} if only DuckDB can compute the fragment.
     *
     * @param maxBytes the size at which a task passes its values on
     */
    static @Nullable List<byte[]> findChunks(
            ComputeContext context,
            Request request,
            int valueIndex,
            RequestTasks tasks,
            TaskSizes sizes,
            long maxBytes) {
        GroupedValueScan scan = new GroupedValueScan(tasks, Math.min(maxBytes, sizes.maxFlushBytes()));
        if (!tasks.runStageFirst(List.of(request), _ -> scan.planSites(context, request, valueIndex))
                .getFirst()) {
            return null;
        }
        long rowCount =
                scan.sites.stream().mapToLong(site -> site.blocks().countRows()).sum();
        int sitesPerTask = Math.clamp(
                scan.sites.size() * sizes.minTaskRows() / Math.max(1, rowCount), 1, Math.max(1, scan.sites.size()));
        return tasks
                .runStage(
                        scan.sites.stream()
                                .gather(Gatherers.windowFixed(sitesPerTask))
                                .toList(),
                        rowCount / 8,
                        scan::scanSites)
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private boolean planSites(ComputeContext context, Request request, int valueIndex) {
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
            AggregationPlan plan = context.aggregator().planGroupedValues(rowPlan, valueIndex);
            entry.getValue().forEach(blocks -> sites.add(new SiteScan(plan, entry.getKey(), blocks)));
        }
        return true;
    }

    private List<byte[]> scanSites(List<SiteScan> group) {
        List<byte[]> chunks = new ArrayList<>();
        Map<AggregationPlan, Aggregation> aggregations = new LinkedHashMap<>();
        for (SiteScan site : group) {
            for (Split split : Objects.requireNonNull(site.source().findPatchedSplits(site.blocks()))) {
                tasks.throwIfStopped();
                Block block = split.block().get();
                ComputeMetrics.SCANNED_ROWS.increment(block.getDateRuns().countRows(split.dates()));
                aggregations
                        .computeIfAbsent(site.plan(), AggregationPlan::startGroupedValues)
                        .add(block, split.dates());
                flushValues(aggregations, maxBytes, chunks);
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
