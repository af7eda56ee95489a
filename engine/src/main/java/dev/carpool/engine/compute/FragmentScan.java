package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a fragment from one kind of blocks, in two steps: each split becomes the summary of a view, unless one is
 * cached, and the summaries are rolled up. It is thread-safe.
 */
final class FragmentScan {
    /** The cost of finding and starting to read a summary, in scanned rows. */
    private static final int SPLIT_COST = 2000;

    /** The cost of a row with hashed keys, including its share of merging and encoding the many aggregate rows. */
    private static final int HASHED_ROW_COST = 24;

    /** The same where only a part of the rows is hashed, or none is but each becomes an aggregate row. */
    private static final int PARTLY_HASHED_ROW_COST = 2;

    private static final double MAX_PREFERRED_AGGREGATE_ROWS_PER_ROW = 0.05;

    final AggregateDefinition fragment;

    /** Null unless each row is an aggregate row of its own, so that merging aggregate rows would gain nothing. */
    final @Nullable ProjectedChunks projection;

    private final ScanSource source;
    private final ComputeCaches caches;
    private final AggregationPlan directPlan;
    private final @Nullable AggregationPlan changesPlan;
    private final List<Measure> distinctCounts;

    /** Null to scan without views. */
    private final @Nullable FragmentViews fragmentViews;

    /** The shared views from the time of the first scan. */
    private volatile List<View> scannedViews = List.of();

    private final Map<View, ViewScan> viewScans = new ConcurrentHashMap<>();

    private record ViewScan(ViewReader reader, AggregationPlan rollupPlan) {}

    /** Throws {@link UnsupportedAggregationException} if only DuckDB can compute the fragment. */
    FragmentScan(ScanSource source, AggregateDefinition fragment, List<SiteBlocks> sites) {
        this.source = source;
        this.fragment = fragment;
        caches = source.context().caches();
        boolean hasUniqueKeys = source.hasUniqueKeys(fragment);
        directPlan = source.plan(fragment, source.context().references());
        projection = hasUniqueKeys ? new ProjectedChunks(source, directPlan) : null;
        changesPlan = (fragment.isAdditive() && !hasUniqueKeys) ? source.findChangesPlan(fragment) : null;
        distinctCounts = fragment.measures().stream()
                .filter(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                .toList();
        // Whether the distinct counts of a shared aggregate add up follows from its definition, which the direct plan
        // has used.
        boolean usesViews = caches.isRetaining
                && !hasUniqueKeys
                && (distinctCounts.isEmpty() || !(source instanceof ScanSource.SharedAggregateRows));
        fragmentViews = usesViews ? new FragmentViews(source, fragment, sites) : null;
    }

    /** Returns the plan that adds up the results of {@link #scanSite}. */
    AggregationPlan planMerge() {
        return source.context()
                .aggregator()
                .plan(Rollup.fromOwnAggregateRows(fragment), directPlan.getUndatedOutputLayout(), null);
    }

    /** Records that {@link #scanSite} will read some sites. Returns the estimated cost of each, in rows. It loads nothing. */
    long[] announceReads(List<SiteBlocks> sites) {
        List<View> views = fragmentViews == null
                ? List.of()
                : insertOwnView(fragmentViews.ownView, fragmentViews.findSharedViews());
        int rowCost = estimateRowCost();
        return sites.stream()
                .mapToLong(site -> rowCost
                        * (SPLIT_COST
                                + site.getBaseSplits().stream()
                                        .mapToLong(split -> SPLIT_COST + announceRead(split, views))
                                        .sum()))
                .toArray();
    }

    /** Adds one site to the output. Returns false, without adding anything, if only DuckDB can compute its aggregate rows. */
    boolean scanSite(SiteBlocks site, PartialAggregateRows output) {
        List<Split> splits = changesPlan != null ? site.getBaseSplits() : source.findPatchedSplits(site);
        if (splits == null) {
            return false;
        }
        if (fragmentViews == null) {
            splits.forEach(split -> scanDirectly(split, output));
        } else if (distinctCounts.stream()
                .allMatch(measure -> Split.isAnyColumnLocal(splits, measure.arguments(), source.date(), false))) {
            if (scannedViews.isEmpty()) {
                scannedViews = fragmentViews.findSharedViews();
            }
            scanSplits(splits, fragmentViews.ownView, scannedViews, output);
        } else {
            scanSplits(splits, fragmentViews.getViewByCountedValues(), List.of(), output);
        }
        if (changesPlan != null) {
            output.addChanges(changesPlan, site.changes, site.dates);
        }
        output.finishSite();
        return true;
    }

    private int estimateRowCost() {
        if (!directPlan.hashesKeys()) {
            return 1;
        }
        // The test of an inner join with a reference table rarely rejects a row.
        boolean isFiltered = new ViewDefinitions(source.date())
                .selectVariable(fragment.predicate()).stream()
                        .anyMatch(conjunct -> !(conjunct instanceof Call call
                                && call.name().equals("is_not_null")
                                && call.arguments().getFirst() instanceof Lookup));
        return (isFiltered || projection != null || source instanceof GroupedRows)
                ? PARTLY_HASHED_ROW_COST
                : HASHED_ROW_COST;
    }

    /** A small shared view is preferred to the fragment's own, since its corrections are shared too. */
    private static List<View> insertOwnView(View own, List<View> shared) {
        Map<Boolean, List<View>> byIsSmall = shared.stream()
                .collect(Collectors.partitioningBy(
                        view -> view.getAggregateRowsPerRow() < MAX_PREFERRED_AGGREGATE_ROWS_PER_ROW));
        return Stream.of(
                        byIsSmall.getOrDefault(true, List.of()), List.of(own), byIsSmall.getOrDefault(false, List.of()))
                .flatMap(List::stream)
                .toList();
    }

    private int announceRead(Split split, List<View> views) {
        Summary summary = null;
        for (int index = 0; summary == null && index < views.size(); index++) {
            summary = views.get(index).findSummary(caches, split);
        }
        int sourceRowCount = split.block().get().getDateRuns().countRows(split.dates());
        int readRowCount = summary == null
                ? sourceRowCount
                : summary.aggregateRows().getDateRuns().countRows(split.dates());
        View proposal = fragmentViews == null ? null : fragmentViews.proposal;
        if (proposal != null && (summary == null || readRowCount >= SPLIT_COST)) {
            getMissCosts(split).addRead(split, proposal, sourceRowCount, readRowCount);
        }
        return readRowCount;
    }

    private void scanSplits(List<Split> splits, View own, List<View> shared, PartialAggregateRows output) {
        List<View> views = insertOwnView(own, shared);
        for (Split split : splits) {
            View view = own;
            List<ColumnBlock> aggregateRows = List.of();
            for (int index = 0; aggregateRows.isEmpty() && index < views.size(); index++) {
                view = views.get(index);
                aggregateRows = findAggregateRows(view, split);
            }
            if (aggregateRows.isEmpty()
                    && !shared.isEmpty()
                    && !(split.blockId() instanceof CachedBlock.SegmentBlockId)) {
                // A patched date was not known when the read was queued.
                announceRead(split, List.of());
            }
            boolean isCheap =
                    !aggregateRows.isEmpty() && aggregateRows.getFirst().getRowCount() < SPLIT_COST;
            View due = (shared.isEmpty() || isCheap)
                    ? null
                    : getMissCosts(split)
                            .takeDueView(
                                    split,
                                    shared.stream()
                                            .filter(other -> other.findSummary(caches, split) == null)
                                            .toList());
            if (due != null && buildSharedView(due, split, output)) {
                continue;
            }
            if (!aggregateRows.isEmpty()) {
                addAggregateRows(view, aggregateRows, split, output);
            } else if (own.isCompact() || !distinctCounts.isEmpty()) {
                addAggregateRows(
                        own,
                        List.of(getViewScan(own).reader().computeAggregateRows(split, own.getDates(split))),
                        split,
                        output);
            } else {
                scanDirectly(split, output);
            }
        }
    }

    /** Another fragment's sum may overflow, which must not send this one to DuckDB. */
    private boolean buildSharedView(View view, Split split, PartialAggregateRows output) {
        ColumnBlock aggregateRows;
        try {
            aggregateRows = getViewScan(view)
                    .reader()
                    .computeAggregateRows(split, view.getSharedKey(split).dates());
        } catch (UnsupportedAggregationException e) {
            return false;
        }
        addAggregateRows(view, List.of(aggregateRows), split, output);
        return true;
    }

    /** A summary that cannot be corrected for the reference tables is built again. */
    private List<ColumnBlock> findAggregateRows(View view, Split split) {
        Summary summary = view.findSummary(caches, split);
        return summary == null
                ? List.of()
                : getViewScan(view)
                        .reader()
                        .readAggregateRows(
                                summary, split, getViewScan(view).rollupPlan().getRollup());
    }

    private MissCosts getMissCosts(Split split) {
        return ComputeCaches.getOrCompute(
                caches.summaries, new MissCosts.Key(split.blockId()), MissCosts.class, MissCosts::new);
    }

    private void addAggregateRows(
            View view, List<ColumnBlock> aggregateRows, Split split, PartialAggregateRows output) {
        for (ColumnBlock block : aggregateRows) {
            ComputeMetrics.SUMMARY_AGGREGATE_ROWS.increment(block.getRowCount());
        }
        output.addBlocks(getViewScan(view).rollupPlan(), aggregateRows, split.dates());
    }

    private void scanDirectly(Split split, PartialAggregateRows output) {
        Block block = split.block().get();
        ComputeMetrics.SCANNED_ROWS.increment(block.getDateRuns().countRows(split.dates()));
        output.addBlocks(directPlan, List.of(block), split.dates());
    }

    private ViewScan getViewScan(View view) {
        return viewScans.computeIfAbsent(view, _ -> {
            Rollup rollup = Objects.requireNonNull(fragmentViews)
                    .findRollup(view)
                    .orElseThrow(() -> new UnsupportedAggregationException("A view does not determine its fragment"));
            ViewReader reader = new ViewReader(source, view);
            return new ViewScan(
                    reader,
                    source.context()
                            .aggregator()
                            .plan(rollup, reader.getLayout(), source.context().references()));
        });
    }
}
