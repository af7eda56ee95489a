package dev.carpool.core.aggregate;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A partial aggregate. The row count is part of every aggregate row, and is not a measure.
 *
 * @param arguments one expression; none for COUNT; one or more for COUNT_DISTINCT
 * @param filter conjuncts that select the rows, as in a FILTER clause
 */
public record Measure(Kind kind, List<Expression> arguments, List<Expression> filter) {
    /** The aggregate functions that sites compute. */
    public enum Kind {
        /** The sum of an exact number; 0, never NULL, over no values. A COUNT decides whether the result is NULL. */
        SUM,
        /** The number of rows that pass the filter. {@code count(x)} has the filter {@code x IS NOT NULL}. */
        COUNT,
        MIN,
        MAX,
        /**
         * The number of distinct argument tuples without a null, counted within each site and added across sites.
         */
        COUNT_DISTINCT
    }

    public Measure {
        arguments = List.copyOf(arguments);
        filter = sortFilter(filter);
    }

    /** The conjuncts that can fail stay in their order, after the others, since each may guard the next. */
    private static List<Expression> sortFilter(List<Expression> conjuncts) {
        if (conjuncts.stream().filter(Expressions::canFail).count() < 2) {
            return Expressions.toCanonicalList(conjuncts);
        }
        List<Expression> safe = conjuncts.stream()
                .filter(conjunct -> !Expressions.canFail(conjunct))
                .toList();
        return Stream.concat(Expressions.toCanonicalList(safe).stream(), conjuncts.stream())
                .distinct()
                .toList();
    }

    public static Measure of(Kind kind, Expression argument) {
        return new Measure(kind, List.of(argument), List.of());
    }

    public SqlType getType() {
        return switch (kind) {
            case SUM ->
                SqlType.numeric(
                        SqlType.MAX_PRECISION, arguments.getFirst().type().scale());
            case COUNT, COUNT_DISTINCT -> SqlType.BIGINT;
            case MIN, MAX -> arguments.getFirst().type();
        };
    }

    /** Returns whether signed aggregate rows maintain this measure under inserts and deletes. */
    public boolean isAdditive() {
        return kind == Kind.SUM || kind == Kind.COUNT;
    }

    public Stream<Expression> streamExpressions() {
        return Stream.concat(arguments.stream(), filter.stream());
    }

    /** Equal in every JVM, unlike an enum's, because the planner chooses a query's merge hub by it. */
    @Override
    public int hashCode() {
        return Objects.hash(kind.name(), arguments, filter);
    }
}
