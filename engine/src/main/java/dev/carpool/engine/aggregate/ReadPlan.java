package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Conditions;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.engine.compute.AggregateRowMerge;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.FragmentScan;
import dev.carpool.engine.scan.Scan;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.scan.SiteBlocks;
import dev.carpool.engine.scan.Split;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.ColumnForm;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The sources of a definition over some sites and dates: regions of materialized aggregates, and the remainder, which is
 * read from rows. The regions are disjoint.
 */
public record ReadPlan(List<AggregateRead> reads, List<Region> remainder) {
    /** The cost of skipping another site's row, relative to aggregating a row. */
    private static final double REJECTED_ROW_COST = 0.02;

    /** An aggregate is not read if that costs a greater share of the scan of the rows. */
    private static final double MAX_COST_RATIO = 0.8;

    /** The columnar engine evaluates a disjunction of this many conditions without DuckDB. */
    private static final int MAX_DISJUNCT_COUNT = 16;

    /** Other reads are likely to need the same revision, so even the smallest may spend this many rows on it. */
    private static final long MIN_MOVE_COST = 10_000_000;

    /** All combinations of some sites and some dates. */
    public record Region(IntRanges siteIds, IntRanges dates) {}

    /** The pieces of an aggregate that have the dates of a region, and may have other sites too. */
    public record AggregateRead(
            MaterializedAggregate aggregate, IntRanges siteIds, List<Revision.Piece> pieces, long rowCount) {
        public long getCost() {
            return (long) ((double) rowCount * getSiteCost(siteIds.getSize(), aggregate.siteIds.getSize()));
        }

        public void recordSavings() {
            double siteShare = (double) siteIds.getSize() / (double) aggregate.siteIds.getSize();
            aggregate.recordRead(
                    Math.max(0, (double) rowCount * siteShare / aggregate.getRowsPerSourceRow() - (double) getCost()));
        }

        /** Compiles the computation of a definition from the pieces. */
        public AggregationPlan createPlan(ComputeContext context, AggregateDefinition target) {
            AggregateDefinition definition = aggregate.format.definition;
            return planRollup(
                    context,
                    aggregate.format,
                    target,
                    siteIds.equals(aggregate.siteIds)
                            ? List.of()
                            : List.of(createSiteCondition(
                                    AggregateRows.getKeyColumn(
                                            definition, definition.keys().indexOf(AggregateRows.SITE)),
                                    siteIds.stream().boxed().toList())));
        }

        /** Returns the {@link PositiveRows} of the pieces. {@code key} is one of their columns of numbers. */
        public List<Split> listPositiveRows(ComputeContext context, Column key) {
            return new PositiveRows(context.caches(), aggregate.format, new ColumnForm(key.name(), null, null))
                    .listSplits(pieces);
        }

        private List<Scan> createScans(ComputeContext context, AggregateDefinition target, long maxScanCost) {
            AggregationPlan plan = createPlan(context, target);
            boolean isSigned = pieces.stream().anyMatch(Revision.Piece::isSigned);
            List<List<Revision.Piece>> groups = pieces.stream()
                    .gather(Gatherers.windowFixed(
                            Math.max(1, Math.ceilDiv(pieces.size(), (int) (1 + getCost() / maxScanCost)))))
                    .toList();
            return groups.stream()
                    .<Scan>map(group -> new Scan.OfPieces(plan, group, isSigned, getCost() / groups.size()))
                    .toList();
        }
    }

    /** Returns the dates of the periods of a length that may stand for some dates. */
    public interface PeriodSelector {
        IntRanges selectPeriods(IntRanges dates, int periodLength);
    }

    /** Returns the cost of reading some sites of an aggregate, relative to reading all. */
    public static double getSiteCost(long readSiteCount, long siteCount) {
        return REJECTED_ROW_COST + (1 - REJECTED_ROW_COST) * Math.min(1, (double) readSiteCount / (double) siteCount);
    }

    /** Gives each part of some regions to the cheapest aggregate that has it. */
    public static ReadPlan create(
            Inputs inputs,
            List<MaterializedAggregate> aggregates,
            AggregateDefinition target,
            Shape shape,
            PeriodSelector periods,
            List<Region> regions) {
        IntRanges siteIds = regions.stream().map(Region::siteIds).reduce(IntRanges.EMPTY, IntRanges::union);
        boolean readsSite = readsSite(target);
        record Candidate(MaterializedAggregate aggregate, double costRatio) {}
        List<Candidate> candidates = new ArrayList<>();
        for (MaterializedAggregate aggregate : aggregates) {
            if ((aggregate.hasSiteKey
                            ? siteIds.intersects(aggregate.siteIds)
                            : !readsSite && siteIds.containsAll(aggregate.siteIds))
                    && aggregate.shape.covers(shape)) {
                long readCount = siteIds.intersect(aggregate.siteIds).getSize();
                long siteCount = aggregate.siteIds.getSize();
                candidates.add(new Candidate(
                        aggregate,
                        aggregate.getRowsPerSourceRow()
                                * getSiteCost(readCount, siteCount)
                                * (double) siteCount
                                / (double) readCount));
            }
        }
        candidates.removeIf(candidate -> candidate.costRatio() > MAX_COST_RATIO);
        candidates.sort(Comparator.comparingDouble(Candidate::costRatio));
        ReadPlan plan = new ReadPlan(new ArrayList<>(), new ArrayList<>(regions));
        for (Candidate candidate : candidates) {
            for (Region region : List.copyOf(plan.remainder)) {
                plan.takeRegion(inputs, candidate.aggregate(), target, periods, region);
            }
        }
        return plan;
    }

    public static boolean readsSite(AggregateDefinition definition) {
        return definition.streamExpressions().anyMatch(expression -> Shape.readsColumn(expression, AggregateRows.SITE));
    }

    /** Compiles the computation of a definition from the rows of an aggregate that pass further conjuncts. */
    public static AggregationPlan planRollup(
            ComputeContext context, AggregateFormat format, AggregateDefinition target, List<Expression> conjuncts) {
        Rollup rollup = findRollup(format, target, context.catalog())
                .orElseThrow(() -> new UnsupportedAggregationException("An aggregate does not determine its fragment"));
        return context.aggregator()
                .plan(
                        new Rollup(
                                target,
                                AggregateRowMerge.concatenateLists(rollup.predicate(), conjuncts),
                                rollup.keys(),
                                rollup.weight(),
                                rollup.terms()),
                        format.layout,
                        context.references());
    }

    /** Returns the blocks of the remainder, for the sites that have some. */
    public List<SiteBlocks> listRemainingBlocks(ScanSource table, IntFunction<SiteRows> getRows) {
        List<SiteBlocks> sites = new ArrayList<>();
        for (Region region : remainder) {
            region.siteIds.stream().forEach(siteId -> {
                SiteRows rows = getRows.apply(siteId);
                sites.add(table.listBlocks(siteId, new SiteRows(rows.segments(), rows.changes(), region.dates)));
            });
        }
        sites.removeIf(site -> site.getBases().isEmpty() && site.getChanges().isEmpty());
        return sites;
    }

    /** Returns the scans of the aggregates, divided at about a cost, and of the blocks of some sites. */
    public List<Scan> createScans(
            ScanSource table, AggregateDefinition target, List<SiteBlocks> sites, long maxScanCost) {
        List<Scan> scans = new ArrayList<>();
        reads.forEach(read -> scans.addAll(read.createScans(table.context(), target, maxScanCost)));
        if (!sites.isEmpty()) {
            scans.addAll(new FragmentScan(table, target).createScans(sites));
        }
        return scans;
    }

    private void takeRegion(
            Inputs inputs,
            MaterializedAggregate aggregate,
            AggregateDefinition target,
            PeriodSelector periods,
            Region region) {
        IntRanges siteIds = region.siteIds.intersect(aggregate.siteIds);
        if (siteIds.isEmpty() || (!aggregate.hasSiteKey && !siteIds.equals(aggregate.siteIds))) {
            return;
        }
        int periodLength = aggregate.format.periodLength;
        IntRanges expectedDates = periods.selectPeriods(region.dates.intersect(aggregate.getDates()), periodLength);
        Revision revision = (expectedDates.isEmpty()
                        || findRollup(
                                        aggregate.format,
                                        target,
                                        inputs.table().context().catalog())
                                .isEmpty())
                ? null
                : aggregate.findRevision(inputs, () -> MIN_MOVE_COST + aggregate.estimateSourceRows(expectedDates));
        IntRanges dates = revision == null ? IntRanges.EMPTY : expectedDates.intersect(revision.dates());
        if (revision == null || dates.isEmpty()) {
            return;
        }
        List<Revision.Piece> pieces = Revision.selectDates(revision.pieces(), dates);
        reads.add(new AggregateRead(aggregate, siteIds, pieces, Revision.countRows(pieces)));
        remainder.remove(region);
        Stream.of(
                        new Region(region.siteIds.subtract(siteIds), region.dates),
                        new Region(siteIds, region.dates.subtract(dates)))
                .filter(rest -> !rest.siteIds.isEmpty() && !rest.dates.isEmpty())
                .forEach(remainder::add);
    }

    /**
     * A key whose signed rows cancel would still reach a minimum or a distinct count of the keys, so those need a stored
     * measure. A piece has the rows of several sites, so only a key can supply the site.
     */
    private static Optional<Rollup> findRollup(AggregateFormat format, AggregateDefinition target, Catalog catalog) {
        return Rollup.fromAggregateRows(format.definition, target, catalog)
                .filter(rollup -> rollup.streamExpressions()
                        .noneMatch(expression -> Shape.readsColumn(expression, AggregateRows.SITE)))
                .filter(rollup -> rollup.terms().stream()
                        .allMatch(term -> term.partial() != null
                                || term.kind() == Measure.Kind.SUM
                                || term.kind() == Measure.Kind.COUNT));
    }

    private static Expression createSiteCondition(Column site, List<Integer> siteIds) {
        if (siteIds.size() == 1) {
            return Conditions.createCall(
                    "=",
                    "({0} = {1})",
                    List.of(site, new Literal(siteIds.getFirst().toString(), site.type())));
        }
        return Conditions.combine(
                "or",
                siteIds.stream()
                        .gather(Gatherers.windowFixed(Math.ceilDiv(siteIds.size(), MAX_DISJUNCT_COUNT)))
                        .map(group -> createSiteCondition(site, group))
                        .toList());
    }
}
