package dev.carpool.sql.decompose;

import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces an aggregate of integer arithmetic, which can overflow, by that of the same arithmetic on numerics and a count of
 * the rows that overflow. Both are measures, so no operand is a key. The residual raises the error if the count is positive.
 */
final class IntegerAggregates {
    private static final Set<String> AGGREGATE_NAMES = Set.of("sum", "count", "min", "max");

    /** Each operation's test repeats its operands. */
    private static final int MAX_NODE_COUNT = 64;

    /** The digits of a bigint times an integer. A sum of wider values could overflow on rows that the residual excludes. */
    private static final int MAX_ADDEND_PRECISION = 29;

    /** For each operation, the condition that a row evaluates it and that it overflows. */
    private final List<Expression> overflows = new ArrayList<>();

    private IntegerAggregates() {}

    /** Returns the value of a call over the outputs of others, which it adds to calls. Returns null if the call must stay. */
    static @Nullable Expression findResult(AggregateCall call, ColumnAllocator allocator, List<AggregateCall> calls) {
        List<Expression> filter = CallClassifier.getConjuncts(call);
        if (!AGGREGATE_NAMES.contains(call.name())
                || call.isDistinct()
                || call.arguments().size() != 1
                || filter.stream().anyMatch(Expressions::canFail)) {
            return null;
        }
        Expression argument = call.arguments().getFirst();
        if (!argument.type().isExactNumber()
                || !Expressions.canFail(argument)
                || argument.streamNodes().count() > MAX_NODE_COUNT) {
            return null;
        }
        IntegerAggregates rewrite = new IntegerAggregates();
        Expression wide = rewrite.widen(argument, List.of());
        if (wide == null
                || !wide.type().isExactNumber()
                || Expressions.canFail(wide)
                || (call.name().equals("sum") && wide.type().precision() > MAX_ADDEND_PRECISION)) {
            return null;
        }
        Column value = allocator.createColumn(
                switch (call.name()) {
                    case "sum" ->
                        SqlType.numeric(SqlType.MAX_PRECISION, wide.type().scale());
                    case "count" -> SqlType.BIGINT;
                    default -> wide.type();
                });
        Column overflowCount = allocator.createColumn(SqlType.BIGINT);
        Expression overflow =
                ExpressionFactory.and(Predicates.concat(filter, List.of(ExpressionFactory.or(rewrite.overflows))));
        calls.add(new AggregateCall(value, call.name(), List.of(wide), false, call.filter(), List.of()));
        calls.add(new AggregateCall(overflowCount, "count", List.of(), false, overflow, List.of()));
        SqlType type = call.output().type();
        return new Call(
                "$checked",
                "CAST(CASE WHEN {0} > 0 THEN error('22003: integer out of range') ELSE {1} END AS %s)"
                        .formatted(type.getDuckDbType()),
                List.of(overflowCount, value),
                type,
                true);
    }

    /**
     * Returns an expression with the same value unless the original overflows, or null if that can fail in another way.
     *
     * @param conjuncts select the rows that evaluate the expression
     */
    private @Nullable Expression widen(Expression expression, List<Expression> conjuncts) {
        if (!Expressions.canFail(expression)) {
            return expression;
        }
        if (!(expression instanceof Call call)) {
            return null;
        }
        if (call.name().equals("case")) {
            return widenCase(call.arguments(), conjuncts);
        }
        List<Expression> operands = new ArrayList<>();
        for (Expression argument : call.arguments()) {
            Expression operand = argument.type().isExactNumber() ? widen(argument, conjuncts) : null;
            if (operand == null) {
                return null;
            }
            operands.add(Casts.convert(operand, Types.NUMERIC));
        }
        if (Comparisons.isComparison(call.name())) {
            return compare(call.name(), operands.getFirst(), operands.getLast());
        }
        if (!call.type().isExactNumber() || (call.canFail() && !call.type().isInteger())) {
            return null;
        }
        Expression wide = switch (call.name()) {
            case "+", "-", "*", "abs" -> ExpressionFactory.call(call.name(), operands.toArray(Expression[]::new));
            case "negate" -> ExpressionFactory.call("-", operands.getFirst());
            case "cast" ->
                Casts.removeWidening(call).equals(call)
                        ? null
                        : call.type().scale() == operands.getFirst().type().scale()
                                ? operands.getFirst()
                                : ExpressionFactory.cast(
                                        operands.getFirst(),
                                        Types.ofDigits(
                                                operands.getFirst().type().getIntegerDigits(),
                                                call.type().scale()));
            default -> null;
        };
        if (wide == null || !wide.type().isExactNumber() || Expressions.canFail(wide)) {
            return null;
        }
        if (call.canFail()) {
            overflows.add(ExpressionFactory.and(
                    Predicates.concat(conjuncts, List.of(createOverflowTest(wide, call.type())))));
        }
        return wide;
    }

    private @Nullable Expression widenCase(List<Expression> arguments, List<Expression> conjuncts) {
        Expression first = widen(arguments.getFirst(), conjuncts);
        if (first == null || arguments.size() == 1) {
            return first;
        }
        Expression result = widen(arguments.get(1), Predicates.concat(conjuncts, List.of(first)));
        Expression otherwise = widenCase(
                arguments.subList(2, arguments.size()),
                Predicates.concat(conjuncts, List.of(ExpressionFactory.not(Predicates.isTrue(first)))));
        return (result == null || otherwise == null)
                ? null
                : ExpressionFactory.caseWhen(List.of(first, result, otherwise));
    }

    private static Expression createOverflowTest(Expression wide, SqlType type) {
        if (type.equals(SqlType.BIGINT)) {
            return new Call(
                    "$exceeds_bigint",
                    "(TRY_CAST({0} AS BIGINT) IS NULL AND {0} IS NOT NULL)",
                    List.of(wide),
                    SqlType.BOOLEAN,
                    false);
        }
        long maximum = type.equals(SqlType.INTEGER) ? Integer.MAX_VALUE : Short.MAX_VALUE;
        return ExpressionFactory.or(
                List.of(compare("<", wide, literal(-maximum - 1)), compare(">", wide, literal(maximum))));
    }
}
