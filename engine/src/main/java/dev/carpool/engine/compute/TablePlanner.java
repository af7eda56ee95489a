package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.aggregate.AggregateFormat;
import dev.carpool.engine.aggregate.DateGroups;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.MaterializedAggregate;
import dev.carpool.engine.aggregate.Periods;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.aggregate.Revision;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ComputeMetrics;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.scan.SiteBlocks;
import dev.carpool.engine.selection.AggregateSelector;
import dev.carpool.engine.selection.MaterializedAggregates;
import dev.carpool.engine.selection.ObservedRead;
import dev.carpool.engine.selection.SelectionLimits;
import dev.carpool.storage.columnar.ValueRanges;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans one request's read of a table from its kept result, from materialized aggregates, and from rows. */
final class TablePlanner implements ScanPlan.Planner, AutoCloseable {
    /** Plans are created ahead of all queued reads, so a dearer catch-up of a kept result waits for its read's turn. */
    private static final long MAX_IMMEDIATE_CATCH_UP_ROWS = 2_000_000;

    private final MaterializedAggregates aggregates;
    private final AggregateSelector selector;
    private final SelectionLimits limits;
    private final TaskSizes sizes;
    private final Inputs inputs;
    private final ScanSource.StoredRows table;
    private final AggregateDefinition fragment;
    private final Map<Integer, SiteRows> rowsBySite;

    /** A burst is mostly dashboards, so its results are maintained before they recur. */
    private final boolean isInBurst = !WorkerPool.getPriority().isInteractive();

    private final RequestTasks tasks;
    private volatile long plannedCost;
    private volatile long generation;
    private volatile boolean hasDeferredCatchUp;
    private volatile @Nullable ObservedRead observed;

    /**
     * Where the rows of the read come from.
     *
     * @param sites the blocks that no aggregate of the plan replaces
     * @param onlyRegion null unless one region has the whole read
     */
    record Sources(
            ReadPlan plan,
            List<SiteBlocks> sites,
            long cost,
            ReadPlan.@Nullable Region onlyRegion,
            Shape shape,
            DateGroups dateGroups,
            List<ReadPlan.Region> regions) {}

    /** The inputs have a snapshot of each site that has rows. */
    TablePlanner(
            MaterializedAggregates aggregates,
            AggregateSelector selector,
            SelectionLimits limits,
            TaskSizes sizes,
            Inputs inputs,
            AggregateDefinition fragment,
            Map<Integer, SiteRows> rowsBySite,
            RequestTasks tasks) {
        this.aggregates = aggregates;
        this.selector = selector;
        this.limits = limits;
        this.sizes = sizes;
        this.inputs = inputs;
        this.table = inputs.table();
        this.fragment = fragment;
        this.rowsBySite = rowsBySite;
        this.tasks = tasks;
    }

    /** Returns the context in which to compute the fragment from aggregates. */
    ComputeContext getContext() {
        return table.context();
    }

    @Override
    public ScanPlan createPlan() {
        return createPlan(MAX_IMMEDIATE_CATCH_UP_ROWS);
    }

    /** A kept result whose catch-up would cost more than maxCatchUpCost is tried again by {@link #revisePlan}. */
    private ScanPlan createPlan(long maxCatchUpCost) {
        generation = aggregates.getGeneration();
        Sources sources = findSources();
        long cost = sources.cost();
        ResultRecorder recorder = null;
        if (sources.onlyRegion() != null && cost > limits.minResultRows()) {
            MaterializedAggregates.ResultKey key = new MaterializedAggregates.ResultKey(fragment, sources.onlyRegion());
            MaterializedAggregate result = aggregates.findResult(key);
            Revision revision =
                    result == null ? null : result.findRevision(inputs, () -> Math.min(cost, maxCatchUpCost));
            hasDeferredCatchUp = result != null && revision == null && cost > maxCatchUpCost;
            if (result != null && revision != null && !revision.dates().isEmpty()) {
                ComputeMetrics.RESULT_READS.increment();
                selector.results.addResult(result, cost, true);
                ReadPlan.AggregateRead read = new ReadPlan.AggregateRead(
                        result, result.getSiteIds(), revision.pieces(), Revision.countRows(revision.pieces()));
                return new ScanPlan(
                        new ReadPlan(List.of(read), List.of()).createScans(table, fragment, List.of(), Long.MAX_VALUE),
                        null);
            }
            recorder = new ResultRecorder(key, inputs, cost, recorded -> {
                aggregates.putResult(key, recorded);
                if (isInBurst || result != null) {
                    selector.results.addResult(recorded, cost, result != null);
                }
            });
        }
        ScanPlan scans = new ScanPlan(
                sources.plan()
                        .createScans(
                                table,
                                recorder == null ? fragment : recorder.format.getDefinition(),
                                sources.sites(),
                                sizes.minTaskRows()),
                recorder);
        recordRead(sources);
        return scans;
    }

    /** Divides the read among the materialized aggregates and the rows. */
    Sources findSources() {
        table.verifyLookups(fragment);
        List<SiteBlocks> sites = new ArrayList<>();
        List<ReadPlan.Region> regions = groupSites(sites);
        ReadPlan.Region onlyRegion = (regions.size() == 1 && sites.isEmpty()) ? regions.getFirst() : null;
        Shape shape = Shape.of(fragment, table.date());
        DateGroups dateGroups = new DateGroups(table, fragment);
        ReadPlan plan = ReadPlan.create(
                inputs, aggregates.getAggregates(table.table()), fragment, shape, dateGroups::selectPeriods, regions);
        List<SiteBlocks> remaining = plan.listRemainingBlocks(table, this::getRows);
        long cost =
                plan.reads().stream().mapToLong(ReadPlan.AggregateRead::getCost).sum()
                        + remaining.stream().mapToLong(SiteBlocks::countRows).sum();
        sites.addAll(remaining);
        return new Sources(plan, sites, cost, onlyRegion, shape, dateGroups, regions);
    }

    /** Credits the aggregates of a read that will run, and counts it as demand for others. */
    void recordRead(Sources sources) {
        sources.plan().reads().forEach(ReadPlan.AggregateRead::recordSavings);
        plannedCost = sources.cost();
        if (observed == null
                && sources.cost() >= limits.minObservedRows()
                && !sources.shape().hasTimestampBound()) {
            ObservedRead read = new ObservedRead(
                    inputs, fragment, sources.shape(), sources.dateGroups(), sources.regions(), sources.cost());
            observed = read;
            selector.startWaiting(read);
        }
    }

    @Override
    public ScanPlan revisePlan(ScanPlan plan) {
        Optional.ofNullable(observed).ifPresent(selector::finishWaiting);
        return (generation == aggregates.getGeneration() && !hasDeferredCatchUp) ? plan : createPlan(Long.MAX_VALUE);
    }

    /** Records the read as demand, with the CPU time that its tasks have taken. */
    @Override
    public void close() {
        ObservedRead read = observed;
        if (read != null) {
            selector.finishWaiting(read);
            selector.addPastRead(read.withMeasuredCost(tasks.getWorkerNanos(), plannedCost)
                    .withWeight(selector.recurrences.weighRead(fragment)));
        }
    }

    /** Returns the sites with equal dates as one region, except for those whose distinct counts do not add up over dates. */
    private List<ReadPlan.Region> groupSites(List<SiteBlocks> otherSites) {
        Column counted = (table.date() == null || fragment.keys().contains(table.date()))
                ? null
                : AggregateFormat.findCountedColumn(fragment.measures());
        Map<IntRanges, IntStream.Builder> sitesByDates = new LinkedHashMap<>();
        rowsBySite.forEach((siteId, rows) -> {
            SiteBlocks blocks = counted == null ? null : table.listBlocks(siteId, rows);
            if (counted != null && blocks != null && !isLocalToDates(blocks, counted)) {
                otherSites.add(blocks);
            } else if (!rows.dates().isEmpty()) {
                sitesByDates
                        .computeIfAbsent(
                                table.date() == null ? Periods.UNDATED : rows.dates(), _ -> IntStream.builder())
                        .add(siteId);
            }
        });
        List<ReadPlan.Region> regions = sitesByDates.entrySet().stream()
                .map(entry ->
                        new ReadPlan.Region(IntRanges.from(entry.getValue().build()), entry.getKey()))
                .toList();
        return regions.size() > 1 ? separateCommonDates(regions) : regions;
    }

    /**
     * Returns a region of all sites on their common dates, and those of the other dates that have rows. While columns
     * arrive, the sites' dates differ, and only a region of all sites can read an aggregate that sums them.
     */
    private List<ReadPlan.Region> separateCommonDates(List<ReadPlan.Region> regions) {
        ReadPlan.Region common = new ReadPlan.Region(
                IntRanges.unionAll(
                        regions.stream().map(ReadPlan.Region::siteIds).toList()),
                regions.stream().map(ReadPlan.Region::dates).reduce(IntRanges.ALL, IntRanges::intersect));
        Stream<ReadPlan.Region> others = regions.stream()
                .map(region ->
                        new ReadPlan.Region(region.siteIds(), region.dates().subtract(common.dates())))
                .filter(region -> !new ReadPlan(List.of(), List.of(region))
                        .listRemainingBlocks(table, this::getRows)
                        .isEmpty());
        return Stream.concat(Stream.of(common).filter(_ -> !common.dates().isEmpty()), others)
                .toList();
    }

    private SiteRows getRows(int siteId) {
        return Objects.requireNonNull(rowsBySite.get(siteId));
    }

    /** Returns true only if no value of a column occurs on two dates. It also counts the values of removed rows. */
    private static boolean isLocalToDates(SiteBlocks site, Column column) {
        IntRanges changedDates = site.getChanges().stream()
                .map(block -> Periods.getDates(block.getDateRuns()))
                .reduce(IntRanges.EMPTY, IntRanges::union)
                .intersect(site.getDates());
        IntRanges otherDates = site.getDates().subtract(changedDates);
        List<ValueRanges.Range> ranges = new ArrayList<>();
        site.getBases().forEach(block -> block.getValueRanges(column.name()).collectRanges(otherDates, ranges));
        changedDates.stream().forEach(date -> {
            List<ValueRanges.Range> dateRanges = new ArrayList<>();
            Stream.concat(site.getBases().stream(), site.getChanges().stream())
                    .filter(block -> block.getDateRuns().findRun(date) >= 0)
                    .forEach(
                            block -> block.getValueRanges(column.name()).collectRanges(IntRanges.of(date), dateRanges));
            dateRanges.stream()
                    .reduce((first, second) -> new ValueRanges.Range(
                            Math.min(first.minimum(), second.minimum()), Math.max(first.maximum(), second.maximum())))
                    .ifPresent(ranges::add);
        });
        return ValueRanges.areDisjoint(ranges);
    }
}
