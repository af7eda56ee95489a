package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.scan.Shape;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.RowIndex;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The outermost expressions of a definition that read the date and no other column. */
public record DateExpressions(Source source, @Nullable Column date, List<Expression> expressions) {
    public static DateExpressions of(AggregateDefinition definition, @Nullable Column date) {
        return new DateExpressions(
                definition.source(),
                date,
                definition
                        .streamExpressions()
                        .flatMap(expression -> streamOutermost(expression, date))
                        .distinct()
                        .toList());
    }

    /**
     * Returns those of some disjoint, finite sets of dates on which the expressions are constant.
     *
     * @throws UnsupportedAggregationException if only DuckDB can evaluate them
     */
    public List<IntRanges> retainUniform(
            List<IntRanges> periods, ColumnAggregator aggregator, @Nullable LookupTables references) {
        if (date == null || expressions.isEmpty() || periods.isEmpty()) {
            return periods;
        }
        long[] dates = periods.stream()
                .flatMapToInt(IntRanges::stream)
                .sorted()
                .asLongStream()
                .toArray();
        AggregateDefinition definition = new AggregateDefinition(source, List.of(), expressions, List.of());
        BlockLayout layout = aggregator.createLayout(List.of(date), date.name(), column -> column);
        ColumnBatch values = aggregator
                .plan(Rollup.fromRows(definition, null), layout, references)
                .projectRows(
                        layout.createBlock(0, new ColumnBatch(dates.length, List.of(ColumnVector.Longs.of(dates)))),
                        IntRanges.ALL);
        int[] firstRows = new RowIndex(AggregateRows.getTypes(definition), values).findRows(values);
        IntUnaryOperator findGroup = value -> firstRows[Arrays.binarySearch(dates, value)];
        return periods.stream()
                .filter(period -> {
                    int group = findGroup.applyAsInt(period.getStart(0));
                    return period.stream().map(findGroup).allMatch(other -> other == group);
                })
                .toList();
    }

    private static Stream<Expression> streamOutermost(Expression expression, @Nullable Column date) {
        if (!Shape.readsColumn(expression, date)) {
            return Stream.empty();
        }
        return Expressions.streamColumns(expression).allMatch(column -> column.equals(date))
                ? Stream.of(expression)
                : expression.getChildren().stream().flatMap(child -> streamOutermost(child, date));
    }
}
