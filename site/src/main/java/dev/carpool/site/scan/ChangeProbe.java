package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An additive definition that also groups by the date, and by everything that another definition's MIN, MAX and distinct
 * counts read. Its signed rows between two versions show exactly which values each group has lost and gained.
 */
final class ChangeProbe {
    final AggregateDefinition definition;

    private final AggregateDefinition target;
    private final @Nullable Column date;

    /** A change of one of otherKeys also yields signed rows. */
    ChangeProbe(AggregateDefinition target, @Nullable Column date, List<Expression> otherKeys) {
        this.target = target;
        this.date = date;
        Stream<Expression> operands = target.measures().stream()
                .filter(measure -> !measure.isAdditive())
                .flatMap(Measure::streamExpressions);
        definition = new AggregateDefinition(
                target.source(),
                target.predicate(),
                Stream.of(target.keys().stream(), Stream.<Expression>ofNullable(date), operands, otherKeys.stream())
                        .flatMap(keys -> keys)
                        .toList(),
                target.measures().stream().filter(Measure::isAdditive).toList());
    }

    /** Returns the dates of signed rows; all dates for those of an undated table. */
    IntRanges getDates(ColumnBatch signedRows) {
        return date == null
                ? IntRanges.ALL
                : AggregateRowBatches.getDates(signedRows, definition.keys().indexOf(date));
    }

    /**
     * Converts signed rows to rows of the target, which must have no distinct count. Their keys may repeat.
     *
     * @param sign 1 to give the extremes the values that were added, and -1 for those that were removed
     */
    ColumnBatch toTargetRows(ColumnBatch signedRows, int sign) {
        int keyCount = definition.keys().size();
        ColumnVector.Longs rowCounts = (ColumnVector.Longs) signedRows.columns().get(keyCount);
        List<ColumnVector> columns = new ArrayList<>();
        target.keys().forEach(key -> columns.add(getKey(signedRows, key)));
        columns.add(rowCounts);
        for (Measure measure : target.measures()) {
            List<ColumnVector> conditions = measure.filter().stream()
                    .filter(_ -> !measure.isAdditive())
                    .map(conjunct -> getKey(signedRows, conjunct))
                    .toList();
            columns.add(
                    measure.isAdditive()
                            ? signedRows
                                    .columns()
                                    .get(keyCount + 1 + definition.measures().indexOf(measure))
                            : retainValues(
                                    getKey(signedRows, measure.arguments().getFirst()),
                                    row -> Long.signum(rowCounts.get(row)) == sign
                                            && conditions.stream()
                                                    .allMatch(flags -> ((ColumnVector.Longs) flags).get(row) != 0)));
        }
        return new ColumnBatch(signedRows.rowCount(), columns);
    }

    ColumnVector getKey(ColumnBatch signedRows, Expression key) {
        return signedRows.columns().get(definition.keys().indexOf(key));
    }

    /** Replaces the values of the other rows by NULL. */
    private static ColumnVector retainValues(ColumnVector vector, IntPredicate isRetained) {
        if (vector instanceof ColumnVector.Texts texts) {
            List<@Nullable String> values = new ArrayList<>();
            IntStream.range(0, texts.size()).forEach(row -> values.add(isRetained.test(row) ? texts.get(row) : null));
            return new ColumnVector.Texts(values);
        }
        long[] values = new long[vector.size()];
        BitSet nulls = new BitSet();
        for (int row = 0; row < values.length; row++) {
            nulls.set(row, vector.isNull(row) || !isRetained.test(row));
            values[row] = nulls.get(row) ? 0 : ((ColumnVector.Longs) vector).get(row);
        }
        return new ColumnVector.Longs(values, nulls);
    }
}
