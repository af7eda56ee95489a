package dev.carpool.hub.compute;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.ChangedCodes;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.RowRanges;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the summaries of a view from other versions of the reference tables to a request's. If a product has changed its
 * category, its rows are subtracted under the old category and added under the new one. It is thread-safe.
 */
final class ReferenceCorrection {
    /** A correction aggregates its rows twice, and more slowly than a sequential scan. */
    private static final int COST_PER_ROW = 4;

    private final ComputeCaches caches;
    private final AggregationPlan plan;
    private final List<ChangedCodes> changes = new ArrayList<>();

    /** The arguments of the distinct counts. All rows with an affected value must be counted again. */
    private final List<Expression> countedValues;

    /** Null if no summary can be corrected. */
    private final @Nullable AggregationPlan earlierPlan;

    private record ChangesKey(Object sourceId, Lookup lookup, ReferenceVersions earlier, ReferenceVersions later) {}

    /** Views with the same changed lookups share their affected rows. */
    private record AffectedRowsId(
            Object blockId,
            Set<ChangedCodes> changes,
            @Nullable String clusterName) {}

    ReferenceCorrection(
            ScanSource source, View view, AggregationPlan plan, ReferenceVersions earlier, ReferenceVersions later) {
        this.plan = plan;
        caches = source.context().caches();
        countedValues = view.definition.measures().stream()
                .filter(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                .flatMap(measure -> measure.arguments().stream())
                .distinct()
                .toList();
        boolean isSupported = earlier.incarnation() == later.incarnation()
                && countedValues.size() <= 1
                && countedValues.stream()
                        .allMatch(
                                value -> value instanceof Column && value.type().isInteger())
                && findChanges(source, earlier, later);
        earlierPlan = isSupported ? source.plan(view.definition, earlier) : null;
    }

    /**
     * Returns the summary's cells and the signed cells that correct them. It returns no block if the split must be scanned
     * again, which is also the case once its corrections have cost as much as that.
     */
    List<ColumnBlock> correctCells(Summary summary, Split split) {
        if (earlierPlan == null || !(split.block().get() instanceof CachedBlock block)) {
            return List.of();
        }
        String clusterName = countedValues.isEmpty() ? null : ((Column) countedValues.getFirst()).name();
        if (clusterName != null && !block.getValueRanges(clusterName).isClustered()) {
            return List.of();
        }
        CachedBlock affected = getAffectedRows(block, clusterName);
        int rowCount = affected.getDateRuns().countRows(split.dates());
        if (rowCount == 0) {
            return List.of(summary.cells());
        }
        if (COST_PER_ROW * summary.correctedRowCount().addAndGet(rowCount)
                > block.getDateRuns().countRows(summary.dates())) {
            return List.of();
        }
        ComputeMetrics.CORRECTED_ROWS.increment(rowCount);
        try {
            Stream<ColumnBlock> signedCells = Stream.of(
                    earlierPlan.aggregateBlock(affected, split.dates()).finishBlock(-1),
                    plan.aggregateBlock(affected, split.dates()).finishBlock(1));
            return Stream.concat(Stream.of(summary.cells()), signedCells.filter(cells -> cells.getRowCount() > 0))
                    .toList();
        } catch (UnsupportedAggregationException e) {
            return List.of();
        }
    }

    private boolean findChanges(ScanSource source, ReferenceVersions earlier, ReferenceVersions later) {
        ComputeContext context = source.context();
        try {
            for (Lookup lookup : plan.getRollup()
                    .streamExpressions()
                    .flatMap(ReferenceCorrection::streamOutermostLookups)
                    .distinct()
                    .toList()) {
                ChangesKey key = new ChangesKey(
                        source.getId(), lookup, earlier.selectVersions(lookup), later.selectVersions(lookup));
                if (!key.earlier().equals(key.later())) {
                    changes.add(ComputeCaches.getOrCompute(
                            caches.temporary,
                            key,
                            ChangedCodes.class,
                            () -> context.aggregator()
                                    .findChangedCodes(
                                            lookup,
                                            plan.getLayout(),
                                            earlier,
                                            Objects.requireNonNull(context.references()))));
                }
            }
            return true;
        } catch (UnsupportedAggregationException e) {
            return false;
        }
    }

    private static Stream<Lookup> streamOutermostLookups(Expression expression) {
        return expression instanceof Lookup lookup
                ? Stream.of(lookup)
                : expression.getChildren().stream().flatMap(ReferenceCorrection::streamOutermostLookups);
    }

    private CachedBlock getAffectedRows(CachedBlock block, @Nullable String clusterName) {
        AffectedRowsId id = new AffectedRowsId(block.id, Set.copyOf(changes), clusterName);
        return CachedBlock.gatherRows(
                id, List.of(block), ComputeCaches.getOrCompute(caches.temporary, id, RowRanges.class, () -> {
                    BitSet rows = new BitSet();
                    changes.forEach(change -> change.markRows(block, rows));
                    return RowRanges.select(block, rows, clusterName);
                }));
    }
}
