package dev.carpool.engine.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a definition from one kind of blocks. It is thread-safe. */
public final class FragmentScan {
    /** The cost of starting to read a block, in scanned rows. */
    private static final int SPLIT_COST = 2000;

    /** The cost of a row with hashed keys, including its share of merging and encoding the many aggregate rows. */
    private static final int HASHED_ROW_COST = 24;

    /** The same where only a part of the rows is hashed, or none is but each becomes an aggregate row. */
    private static final int PARTLY_HASHED_ROW_COST = 2;

    final AggregationPlan directPlan;

    /** Null unless each row is an aggregate row of its own, so that merging aggregate rows would gain nothing. */
    final @Nullable ProjectedChunks projection;

    private final AggregateDefinition fragment;
    private final ScanSource source;
    private final @Nullable AggregationPlan changesPlan;
    private final List<Measure> distinctCounts;

    /** Adds up the distinct counts of blocks. */
    private final @Nullable AggregationPlan mergePlan;

    /** Throws {@link UnsupportedAggregationException} if only DuckDB can compute the fragment. */
    public FragmentScan(ScanSource source, AggregateDefinition fragment) {
        this.source = source;
        this.fragment = fragment;
        boolean hasUniqueKeys = source.hasUniqueKeys(fragment);
        directPlan = source.plan(fragment, source.context().references());
        projection = hasUniqueKeys ? new ProjectedChunks(source, directPlan) : null;
        changesPlan = (fragment.isAdditive() && !hasUniqueKeys) ? findChangesPlan() : null;
        distinctCounts = fragment.measures().stream().filter(Shape::isDistinct).toList();
        // Whether the distinct counts of a shared aggregate add up follows from its definition, which the direct plan
        // has used.
        mergePlan = (distinctCounts.isEmpty() || source instanceof ScanSource.SharedAggregateRows)
                ? null
                : planMerge(source.context(), directPlan);
    }

    public @Nullable ProjectedChunks getProjection() {
        return projection;
    }

    public AggregationPlan getDirectPlan() {
        return directPlan;
    }

    /** Returns the plan that adds up the aggregate rows of another. */
    public static AggregationPlan planMerge(ComputeContext context, AggregationPlan plan) {
        return context.aggregator()
                .plan(Rollup.fromOwnAggregateRows(plan.getRollup().target()), plan.getUndatedOutputLayout(), null);
    }

    /** Returns a scan of each site. It loads nothing. */
    public List<Scan> createScans(List<SiteBlocks> sites) {
        long rowCost = estimateRowCost();
        return sites.stream()
                .<Scan>map(site -> new Scan.OfSite(
                        this, site, rowCost * (site.countRows() + SPLIT_COST * (site.bases.size() + 1L))))
                .toList();
    }

    /** Adds one site to the output. Returns false, without adding anything, if only DuckDB can compute its aggregate rows. */
    public boolean scanSite(SiteBlocks site, PartialAggregateRows output) {
        return scanSite(site, changesPlan, output);
    }

    /** Like {@link #scanSite(SiteBlocks, PartialAggregateRows)}, but adds no signed aggregate rows. */
    public boolean scanPatchedSite(SiteBlocks site, PartialAggregateRows output) {
        return scanSite(site, null, output);
    }

    private boolean scanSite(SiteBlocks site, @Nullable AggregationPlan signedPlan, PartialAggregateRows output) {
        List<Split> splits = signedPlan != null ? site.getBaseSplits() : source.findPatchedSplits(site);
        if (splits == null) {
            return false;
        }
        AggregationPlan blockMerge = (mergePlan != null
                        && distinctCounts.stream()
                                .allMatch(measure ->
                                        Split.isAnyColumnLocal(splits, measure.arguments(), source.date(), false)))
                ? mergePlan
                : null;
        for (Split split : splits) {
            Block block = split.block().get();
            ComputeMetrics.SCANNED_ROWS.increment(block.getDateRuns().countRows(split.dates()));
            if (blockMerge == null) {
                output.addBlock(directPlan, block, split.dates(), false);
            } else {
                directPlan
                        .aggregateBlock(block, split.dates())
                        .finishUndatedBlocks()
                        .forEach(rows -> output.addBlock(blockMerge, rows, IntRanges.ALL, false));
            }
        }
        if (signedPlan != null) {
            site.changes.forEach(changes -> output.addBlock(signedPlan, changes, site.dates, true));
        }
        output.finishSite();
        return true;
    }

    /** The changes of a shared aggregate have the columns of its rows. */
    private @Nullable AggregationPlan findChangesPlan() {
        return source instanceof ScanSource.SharedAggregateRows ? directPlan : source.findChangesPlan(fragment);
    }

    private int estimateRowCost() {
        if (!directPlan.hashesKeys()) {
            return 1;
        }
        return (Shape.isFiltered(fragment, source.date()) || projection != null || source instanceof GroupedRows)
                ? PARTLY_HASHED_ROW_COST
                : HASHED_ROW_COST;
    }
}
