package dev.carpool.sql.write;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Conditions;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.TextFormat;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Substitution;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The distinct values of the outer columns that a subquery refers to. They are distinct by identity, not by equality,
 * because a subquery can tell 0 from -0, and 1 month from 30 days.
 *
 * @param table scans one identity for each of outerColumns
 */
record Domain(List<Column> outerColumns, Scan table) {
    /** Returns a value that is equal for two rows only if no query can tell their values apart. */
    static Expression toIdentity(Expression value) {
        return Predicates.hasExactEquality(value.type())
                ? value
                : new Call("$identity", "CAST({0} AS VARCHAR)", List.of(value), SqlType.TEXT, false);
    }

    /** Returns the conjuncts that match two lists of identities, including their NULLs. */
    static List<Expression> matchIdentities(List<? extends Expression> left, List<? extends Expression> right) {
        return IntStream.range(0, left.size())
                .mapToObj(index -> Conditions.createCall(
                        "is_not_distinct_from",
                        "({0} IS NOT DISTINCT FROM {1})",
                        List.of(left.get(index), right.get(index))))
                .toList();
    }

    /** Replaces each outer column with its value, as the identity at the same index of keys gives it. */
    Substitution createSubstitution(List<Column> keys) {
        return Substitution.of(
                outerColumns,
                IntStream.range(0, outerColumns.size())
                        .mapToObj(index -> fromIdentity(
                                keys.get(index), outerColumns.get(index).type()))
                        .toList());
    }

    private static Expression fromIdentity(Column key, SqlType type) {
        return Predicates.hasExactEquality(type)
                ? key
                : new Call("$value", TextFormat.toParsingSql("{0}", type), List.of(key), type, false);
    }
}
