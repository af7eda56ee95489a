package dev.carpool.hub.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes a fragment from one kind of blocks, in two steps: each split becomes the summary of a view, unless that is
 * cached, and the summaries are rolled up. It is thread-safe.
 */
final class FragmentScan {
    /** The cost of finding and starting to read a summary, in scanned rows. */
    private static final int SPLIT_COST = 2000;

    final AggregateDefinition fragment;

    private final ScanSource source;
    private final AggregationPlan directPlan;
    private final @Nullable AggregationPlan changesPlan;
    private final List<Measure> distinctCounts;

    /** By whether the distinct counts of dates and blocks add up. */
    private final Map<Boolean, ViewScan> ownViews = new ConcurrentHashMap<>();

    /** {@code isLinear} tells whether the roll-up of a sum of signed cells is the sum of their roll-ups. */
    private record ViewScan(ViewReader reader, AggregationPlan rollupPlan, boolean isLinear) {}

    /** Throws {@link UnsupportedAggregationException} if only DuckDB can compute the fragment. */
    FragmentScan(ScanSource source, AggregateDefinition fragment) {
        this.source = source;
        this.fragment = fragment;
        directPlan = source.plan(fragment, source.context().references());
        changesPlan = fragment.isAdditive() ? source.findChangesPlan(fragment) : null;
        distinctCounts = fragment.measures().stream()
                .filter(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                .toList();
    }

    SiteBlocks listBlocks(int siteId, SiteRows rows) {
        return new SiteBlocks(source.context().caches(), siteId, rows, source.date() != null);
    }

    /** Returns the plan that adds up the results of {@link #scanSite}. */
    AggregationPlan planMerge() {
        return source.context()
                .aggregator()
                .plan(Rollup.fromOwnCells(fragment), directPlan.getUndatedOutputLayout(), null);
    }

    /** Estimates the rows and cells that {@link #scanSite} would read. It loads nothing. */
    long estimateCost(SiteBlocks site) {
        long cost = SPLIT_COST;
        for (Split split : site.getBaseSplits()) {
            Summary summary = usesViews() ? getOwnView(true).reader().findSummary(split) : null;
            cost += SPLIT_COST
                    + (summary != null ? summary.cells() : split.block().get())
                            .getDateRuns()
                            .countRows(split.dates());
        }
        return cost;
    }

    /** Adds one site to the output. Returns false, without adding anything, if only DuckDB can compute its cells. */
    boolean scanSite(SiteBlocks site, PartialCells output) {
        List<Split> splits = changesPlan != null ? site.getBaseSplits() : source.findPatchedSplits(site);
        if (splits == null) {
            return false;
        }
        if (usesViews()) {
            boolean addsDistinctCounts = distinctCounts.stream()
                    .allMatch(measure -> Split.isAnyColumnLocal(splits, measure.arguments(), source.date()));
            splits.forEach(split -> scanSplit(getOwnView(addsDistinctCounts), split, output));
        } else {
            splits.forEach(split -> scanDirectly(split, output));
        }
        if (changesPlan != null) {
            site.changes.forEach(block -> output.add(changesPlan, block, site.dates));
        }
        output.finishSite();
        return true;
    }

    private void scanSplit(ViewScan view, Split split, PartialCells output) {
        List<ColumnBlock> cells = view.reader().findCells(split, view.isLinear());
        if (cells.isEmpty() && distinctCounts.isEmpty() && !view.reader().view.isCompact()) {
            scanDirectly(split, output);
            return;
        }
        for (ColumnBlock block : cells.isEmpty() ? List.of(view.reader().computeCells(split)) : cells) {
            ComputeMetrics.SUMMARY_CELLS.increment(block.getRowCount());
            output.add(view.rollupPlan(), block, split.dates());
        }
    }

    private void scanDirectly(Split split, PartialCells output) {
        Block block = split.block().get();
        ComputeMetrics.SCANNED_ROWS.increment(block.getDateRuns().countRows(split.dates()));
        output.add(directPlan, block, split.dates());
    }

    /** Whether the distinct counts of a cover add up follows from its definition, which the direct plan has used. */
    private boolean usesViews() {
        return source.context().caches().isRetaining
                && (distinctCounts.isEmpty() || !(source instanceof ScanSource.CoverCells));
    }

    private ViewScan getOwnView(boolean addsDistinctCounts) {
        return ownViews.computeIfAbsent(
                addsDistinctCounts,
                _ -> createViewScan(source.getView(
                        new ViewDefinitions(source.date()).defineOwnView(fragment, addsDistinctCounts))));
    }

    private ViewScan createViewScan(View view) {
        ComputeContext context = source.context();
        Rollup rollup = Rollup.fromCells(view.definition, fragment, context.catalog())
                .orElseThrow(() -> new UnsupportedAggregationException("A view does not determine its fragment"));
        ViewReader reader = new ViewReader(source, view);
        boolean isLinear = rollup.terms().stream().allMatch(term -> switch (term.kind()) {
            case SUM, COUNT -> true;
            case COUNT_DISTINCT -> term.partial() != null;
            case MIN, MAX -> false;
        });
        return new ViewScan(
                reader, context.aggregator().plan(rollup, reader.getLayout(), context.references()), isLinear);
    }
}
