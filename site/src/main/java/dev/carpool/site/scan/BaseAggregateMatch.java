package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.site.segment.Coarsenings;
import dev.carpool.site.segment.PeriodAggregates;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A base aggregate that covers a definition.
 *
 * @param aggregate the base aggregate. If its sums suffice, it is reduced to those, which are its first measures.
 * @param rewritten the definition over the aggregate's keys
 */
record BaseAggregateMatch(
        int index, AggregateDefinition aggregate, AggregateDefinition definition, AggregateDefinition rewritten) {
    /** It compares its keys by identity. */
    private static final LoadingCache<AggregateDefinition, AggregateDefinition> SUMS_BY_AGGREGATE =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(BaseAggregateMatch::selectSums);

    /** Returns the smallest match. A stored extreme serves only if the rows of the changed dates can be read apart. */
    static Optional<BaseAggregateMatch> find(SegmentedTable table, AggregateDefinition definition, Catalog catalog) {
        if (table.getBaseAggregates().isEmpty() || !(definition.source() instanceof Source.Table)) {
            return Optional.empty();
        }
        AggregateDefinition rewritten = Coarsenings.rewrite(definition);
        boolean readsExtremes = !definition.isAdditive() && SegmentInputs.alwaysMergesAcrossDates(definition, catalog);
        return IntStream.range(0, table.getBaseAggregates().size())
                .boxed()
                .sorted(Comparator.comparingDouble(table::getSizeRatio))
                .flatMap(index -> {
                    AggregateDefinition stored = table.getBaseAggregates().get(index);
                    return Stream.concat(
                                    Stream.of(SUMS_BY_AGGREGATE.get(stored)),
                                    Stream.of(stored).filter(_ -> readsExtremes))
                            .filter(aggregate -> Rollup.fromAggregateRows(aggregate, rewritten, catalog)
                                    .isPresent())
                            .map(aggregate -> new BaseAggregateMatch(index, aggregate, definition, rewritten));
                })
                .findFirst();
    }

    /** Returns whether the definition may be able to read aggregate rows that are summed over several dates. */
    boolean canSumDates(Catalog catalog) {
        return definition
                        .source()
                        .findDateColumn(catalog)
                        .filter(definition.keys()::contains)
                        .isEmpty()
                && rewritten
                        .streamExpressions()
                        .flatMap(Expression::streamNodes)
                        .filter(PeriodAggregates::omitsKey)
                        .noneMatch(aggregate.keys()::contains);
    }

    /** Converts aggregate rows of the rewritten definition, whose columns may be in another order. */
    ColumnBatch restoreColumns(ColumnBatch rows) {
        int keyCount = rewritten.keys().size();
        List<ColumnVector> columns = new ArrayList<>();
        definition
                .keys()
                .forEach(key -> columns.add(rows.columns().get(rewritten.keys().indexOf(Coarsenings.rewrite(key)))));
        columns.add(rows.columns().get(keyCount));
        for (Measure measure : definition.measures()) {
            columns.add(rows.columns().get(keyCount + 1 + rewritten.measures().indexOf(Coarsenings.rewrite(measure))));
        }
        return new ColumnBatch(rows.rowCount(), columns);
    }

    private static AggregateDefinition selectSums(AggregateDefinition stored) {
        return new AggregateDefinition(
                stored.source(),
                stored.predicate(),
                stored.keys(),
                stored.measures().stream().filter(Measure::isAdditive).toList());
    }
}
