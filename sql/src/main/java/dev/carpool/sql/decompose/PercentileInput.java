package dev.carpool.sql.decompose;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A scan of a fragment that only percentiles of one of its keys read.
 *
 * @param groupKeys the keys of the percentiles' groups, over the scan
 * @param value the ordered expression, over the scan
 */
record PercentileInput(Scan scan, List<Expression> groupKeys, Expression value, List<Double> fractions) {
    private static final Set<SqlType.Kind> TIME_KINDS =
            Set.of(SqlType.Kind.DATE, SqlType.Kind.TIMESTAMP, SqlType.Kind.TIMESTAMPTZ);

    /** Matches calls with one value that have constant fractions and no filter. */
    static Optional<PercentileInput> find(PartialRows rows, List<Expression> groupKeys, List<AggregateCall> calls) {
        List<Double> fractions = new ArrayList<>();
        for (AggregateCall call : calls) {
            Expression fraction = call.arguments().getFirst();
            if (call.filter() != null
                    || !fraction.type().equals(SqlType.DOUBLE)
                    || !(fraction instanceof Literal(String text, SqlType _))
                    || text == null) {
                return Optional.empty();
            }
            fractions.add(Double.parseDouble(text));
        }
        return rows.relation() instanceof Scan scan
                        && rows.weight().equals(scan.getOutput().getLast())
                        && fractions.stream().allMatch(fraction -> fraction >= 0 && fraction <= 1)
                ? Optional.of(new PercentileInput(
                        scan,
                        groupKeys.stream().map(rows::getKey).toList(),
                        rows.getKey(calls.getFirst().orderBy().getFirst().value()),
                        fractions))
                : Optional.empty();
    }

    /**
     * Returns the column that orders the values, if the scan's other keys are equal exactly within each group.
     *
     * @param fragmentKeys the scan's columns that are keys of its fragment, with those keys
     */
    Optional<Column> findValueColumn(Map<Column, Expression> fragmentKeys) {
        // A cast of a number to a double keeps the order.
        Expression ordered = Casts.removeWidening(
                value.isCall("cast") && value.type().equals(SqlType.DOUBLE)
                        ? value.getChildren().getFirst()
                        : value);
        return ordered instanceof Column column
                        && fragmentKeys.containsKey(column)
                        && (column.type().isExactNumber()
                                || TIME_KINDS.contains(column.type().kind()))
                        && !Relations.getColumns(groupKeys).contains(column)
                        && DistinctCountPushdown.findGroupColumns(groupKeys, fragmentKeys)
                                        .size()
                                == fragmentKeys.size() - 1
                ? Optional.of(column)
                : Optional.empty();
    }
}
