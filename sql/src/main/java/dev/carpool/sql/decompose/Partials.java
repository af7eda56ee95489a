package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Predicates;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Arithmetic on weights and partial aggregates, at full precision. */
final class Partials {
    /** The weight of an original row. */
    static final Literal ONE = new Literal("1", SqlType.BIGINT);

    /** Bounds the length of the lists that expand a weight. */
    private static final int EXPANSION_BATCH_SIZE = 2048;

    private Partials() {}

    static Measure map(Measure measure, UnaryOperator<Expression> mapper) {
        return new Measure(
                measure.kind(),
                measure.arguments().stream().map(mapper).toList(),
                Predicates.splitConjuncts(measure.filter().stream().map(mapper).toList()));
    }

    /** Returns the value of a measure over {@code weight} equal rows. */
    static Expression evaluate(Measure measure, Expression weight) {
        Expression value = switch (measure.kind()) {
            case SUM -> multiply(measure.arguments().getFirst(), weight, measure.getType());
            case COUNT -> weight;
            case MIN, MAX -> measure.arguments().getFirst();
            case COUNT_DISTINCT -> throw new IllegalArgumentException("Only a site computes the measure " + measure);
        };
        return guard(measure.filter(), value);
    }

    /** Returns value where all conjuncts are true, and else NULL. The conjuncts that can fail are evaluated last. */
    static Expression guard(List<Expression> conjuncts, Expression value) {
        List<Expression> safe = new ArrayList<>(conjuncts);
        Expression failing = ExpressionFactory.and(Predicates.extract(safe, Expressions::canFail));
        return CaseBranch.createGuard(ExpressionFactory.and(safe), CaseBranch.createGuard(failing, value));
    }

    /** Multiplies exact numbers. The type is bigint, or has 38 digits and at least the sum of their scales. */
    static Expression multiply(Expression left, Expression right, SqlType type) {
        if (left.equals(ONE) || right.equals(ONE)) {
            return cast(left.equals(ONE) ? right : left, type);
        }
        if (type.equals(SqlType.BIGINT)) {
            return createCall("({0} * {1})", type, left, right);
        }
        SqlType productType = widen(left.type().scale() + right.type().scale());
        return cast(
                createCall(
                        "({0} * {1})",
                        productType,
                        cast(left, widen(left.type().scale())),
                        cast(right, widen(right.type().scale()))),
                type);
    }

    /** Adds two values of one type, reading NULL as 0. */
    static Expression add(Expression left, Expression right) {
        return createCall("(coalesce({0}, 0) + coalesce({1}, 0))", left.type(), left, right);
    }

    static Expression cast(Expression value, SqlType type) {
        return value.type().equals(type) ? value : createCall("CAST({0} AS " + type.getDuckDbType() + ")", type, value);
    }

    /** Returns the relation of rows with each row repeated as often as its weight says. */
    static Relation expand(PartialRows rows, ColumnAllocator allocator) {
        if (rows.weight().equals(ONE)) {
            return rows.relation();
        }
        Column remaining = allocator.createColumn(SqlType.BIGINT);
        // DuckDB computes the length of a range in 128 bits, which costs more than the rest of the expansion.
        Relation batches = addUnnest(
                rows.relation(),
                remaining,
                "CASE WHEN {0} BETWEEN 1 AND %d THEN [CAST({0} AS BIGINT)] ELSE range({0}, 0, -%<d) END"
                        .formatted(EXPANSION_BATCH_SIZE),
                rows.weight());
        return addUnnest(
                batches,
                allocator.createColumn(SqlType.BIGINT),
                "repeat([CAST(0 AS BIGINT)], least({0}, " + EXPANSION_BATCH_SIZE + "))",
                remaining);
    }

    /** A Window renders its template in a select list of its own, where a Project would be merged with others. */
    private static Relation addUnnest(Relation input, Column output, String listTemplate, Expression argument) {
        return new Window(input, List.of(new WindowCall(output, "unnest(" + listTemplate + ")", List.of(argument))));
    }

    /** Returns a call that only the residual evaluates, and that no rewrite interprets. */
    static Expression createCall(String template, SqlType type, Expression... arguments) {
        return new Call("$residual", template, List.of(arguments), type, false);
    }

    private static SqlType widen(int scale) {
        return SqlType.numeric(SqlType.MAX_PRECISION, scale);
    }
}
