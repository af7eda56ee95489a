package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.ChangedCodes;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.RowRanges;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.segment.RowIndex;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the summaries of a view from other versions of the reference tables to a request's. If a product has changed its
 * category, its rows are subtracted under the old category and added under the new one. It is thread-safe.
 */
final class ReferenceCorrection {
    /** A correction aggregates its rows twice, and more slowly than a sequential scan. */
    private static final int COST_PER_ROW = 6;

    private final ScanSource source;
    private final View view;
    private final ComputeCaches caches;
    private final AggregationPlan plan;
    private final ReferenceVersions earlier;
    private final List<ChangedCodes> changes = new ArrayList<>();

    /** For each of the changes, a superset that all views share, so that a block is searched once for each version. */
    private final List<ChangedCodes> supersets = new ArrayList<>();

    /** The arguments of the distinct counts. All rows with an affected value must be counted again. */
    private final List<Expression> countedValues;

    private final boolean isSupported;
    private volatile @Nullable AggregationPlan earlierPlan;

    private record ChangesKey(Object sourceId, Lookup lookup, ReferenceVersions earlier, ReferenceVersions later) {}

    private record CandidatesKey(Object blockId, ChangedCodes superset) {}

    /** Views with the same changed lookups share their affected rows. */
    private record AffectedRowsId(
            Object blockId,
            List<ChangedCodes> changes,
            @Nullable String clusterName) {}

    ReferenceCorrection(
            ScanSource source, View view, AggregationPlan plan, ReferenceVersions earlier, ReferenceVersions later) {
        this.source = source;
        this.view = view;
        this.plan = plan;
        this.earlier = earlier;
        caches = source.context().caches();
        countedValues = view.definition.measures().stream()
                .filter(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                .flatMap(measure -> measure.arguments().stream())
                .distinct()
                .toList();
        isSupported = earlier.incarnation() == later.incarnation()
                && countedValues.size() <= 1
                && countedValues.stream()
                        .allMatch(value -> value instanceof Column
                                && value.type().isInteger()
                                && !value.equals(AggregateRows.SITE))
                && findChanges(later);
    }

    /**
     * Returns the signed aggregate rows that correct a summary. It returns null if the split must be scanned again, which is also
     * the case once its corrections have cost as much as that.
     */
    ViewReader.@Nullable SignedAggregateRows findSignedAggregateRows(Summary summary, Split split) {
        if (!isSupported || !(split.block().get() instanceof CachedBlock block)) {
            return null;
        }
        String clusterName = countedValues.isEmpty() ? null : ((Column) countedValues.getFirst()).name();
        if (clusterName != null && !block.getValueRanges(clusterName).isClustered()) {
            return null;
        }
        IntRanges dates = summary.key().dates();
        CachedBlock affected = getAffectedRows(block, clusterName);
        int rowCount = affected.getDateRuns().countRows(dates);
        if (rowCount == 0) {
            return new ViewReader.SignedAggregateRows(List.of(), true);
        }
        if (COST_PER_ROW * summary.correctedRowCount().addAndGet(rowCount)
                > block.getDateRuns().countRows(dates)) {
            return null;
        }
        ComputeMetrics.CORRECTED_ROWS.increment(rowCount);
        try {
            AggregationPlan subtracted = earlierPlan != null ? earlierPlan : source.plan(view.definition, earlier);
            earlierPlan = subtracted;
            ColumnBlock removed = subtracted.aggregateBlock(affected, dates).finishBlock(-1);
            ColumnBlock added = plan.aggregateBlock(affected, dates).finishBlock(1);
            return new ViewReader.SignedAggregateRows(
                    Stream.of(removed, added)
                            .filter(aggregateRows -> aggregateRows.getRowCount() > 0)
                            .toList(),
                    keepsExtremes(summary.aggregateRows(), removed));
        } catch (UnsupportedAggregationException e) {
            return null;
        }
    }

    private boolean keepsExtremes(ColumnBlock aggregateRows, ColumnBlock removed) {
        AggregateDefinition definition = view.definition;
        int[] extremeColumns = IntStream.range(0, definition.measures().size())
                .filter(index -> Set.of(Measure.Kind.MIN, Measure.Kind.MAX)
                        .contains(definition.measures().get(index).kind()))
                .map(index -> definition.keys().size() + 1 + index)
                .toArray();
        if (extremeColumns.length == 0 || removed.getRowCount() == 0) {
            return true;
        }
        ColumnBatch allAggregateRows = aggregateRows.toBatch();
        ColumnBatch removedAggregateRows = removed.toBatch();
        int[] matches = new RowIndex(
                        AggregateRows.getTypes(definition)
                                .subList(0, definition.keys().size()),
                        allAggregateRows)
                .findRows(removedAggregateRows);
        return Arrays.stream(extremeColumns)
                .allMatch(column -> IntStream.range(0, matches.length).allMatch(row -> {
                    String extreme =
                            ColumnBatches.getText(removedAggregateRows.columns().get(column), row);
                    return extreme == null
                            || !extreme.equals(ColumnBatches.getText(
                                    allAggregateRows.columns().get(column), matches[row]));
                }));
    }

    private boolean findChanges(ReferenceVersions later) {
        ComputeContext context = source.context();
        try {
            for (Lookup lookup : plan.getRollup()
                    .streamExpressions()
                    .flatMap(ReferenceCorrection::streamOutermostLookups)
                    .distinct()
                    .toList()) {
                ChangesKey key = new ChangesKey(
                        source.getId(),
                        lookup,
                        ReferenceVersions.of(Stream.of(lookup), earlier),
                        ReferenceVersions.of(Stream.of(lookup), later));
                if (!key.earlier().equals(key.later())) {
                    ChangedCodes codes = ComputeCaches.getOrCompute(
                            caches.temporary,
                            key,
                            ChangedCodes.class,
                            () -> context.aggregator()
                                    .findChangedCodes(
                                            lookup,
                                            plan.getLayout(),
                                            earlier,
                                            Objects.requireNonNull(context.references())));
                    changes.add(codes);
                    supersets.add((ChangedCodes) Objects.requireNonNull(caches.summaries
                            .asMap()
                            .merge(codes.getForm(), codes, (known, _) -> ((ChangedCodes) known).include(codes))));
                }
            }
            return true;
        } catch (UnsupportedAggregationException e) {
            return false;
        }
    }

    private CachedBlock getAffectedRows(CachedBlock block, @Nullable String clusterName) {
        AffectedRowsId id = new AffectedRowsId(block.id, changes, clusterName);
        return CachedBlock.gatherRows(
                id,
                List.of(block),
                ComputeCaches.getOrCompute(
                        caches.temporary,
                        id,
                        RowRanges.class,
                        () -> RowRanges.select(block, findChangedRows(block), clusterName)));
    }

    private int[] findChangedRows(CachedBlock block) {
        int[] rows = {};
        for (int index = 0; index < changes.size(); index++) {
            ChangedCodes superset = supersets.get(index);
            int[] found = ComputeCaches.getOrCompute(
                            caches.temporary,
                            new CandidatesKey(block.id, superset),
                            ChangedCodes.Rows.class,
                            () -> superset.findRows(block))
                    .selectRows(changes.get(index));
            rows = rows.length == 0
                    ? found
                    : IntStream.concat(Arrays.stream(rows), Arrays.stream(found))
                            .sorted()
                            .toArray();
        }
        return rows;
    }

    private static Stream<Lookup> streamOutermostLookups(Expression expression) {
        return expression instanceof Lookup lookup
                ? Stream.of(lookup)
                : expression.getChildren().stream().flatMap(ReferenceCorrection::streamOutermostLookups);
    }
}
