package dev.carpool.sql.function;

import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.caseWhen;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;

import dev.carpool.core.expression.Expression;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Numerics whose scale differs between rows but has a known maximum, such as {@code coalesce(amount, 0)}. They are a
 * pair of a fixed-scale value and an integer display scale, so that comparisons, arithmetic and sums stay native.
 */
public final class MixedScale {
    static final String FUNCTION_NAME = "$with_scale";

    private MixedScale() {}

    /** Pairs an exact value with a display scale that drops only zeros. */
    public static Expression of(Expression value, Expression scale) {
        if (Literals.findValue(scale) instanceof Long constant) {
            return cast(value, Types.ofDigits(value.type().getIntegerDigits(), constant.intValue()));
        }
        return call(FUNCTION_NAME, value, scale);
    }

    public static boolean isPair(Expression expression) {
        return expression.isCall(FUNCTION_NAME);
    }

    /** Returns whether {@link #getValue} is an exact number. */
    public static boolean hasExactValue(Expression expression) {
        return expression.type().isExactNumber() || isPair(expression);
    }

    /** Returns the value of a pair, and any other expression itself. */
    public static Expression getValue(Expression expression) {
        return isPair(expression) ? expression.getChildren().getFirst() : expression;
    }

    /** Returns the display scale of a pair or of an exact number. */
    public static Expression getScale(Expression expression) {
        return isPair(expression)
                ? expression.getChildren().getLast()
                : literal(Math.max(0, expression.type().scale()));
    }

    /** Applies a scale-preserving operation to the value. */
    public static Expression mapValue(Expression pair, UnaryOperator<Expression> operation) {
        return of(operation.apply(getValue(pair)), getScale(pair));
    }

    /** Returns a superset of the display scales of a pair, in descending order. */
    static List<Integer> getPossibleScales(Expression pair) {
        int maxScale = getValue(pair).type().scale();
        return IntStream.rangeClosed(0, maxScale)
                .map(index -> maxScale - index)
                .filter(scale -> !hasScale(pair, scale).equals(ExpressionFactory.FALSE))
                .boxed()
                .toList();
    }

    /** Returns a predicate that is true for the rows with the given display scale, and false or NULL otherwise. */
    static Expression hasScale(Expression pair, int scale) {
        return isEqual(getScale(pair), scale);
    }

    private static Expression isEqual(Expression scale, int expected) {
        if (!scale.isCall("case")) {
            return compare("=", scale, literal(expected));
        }
        List<Expression> arguments = new ArrayList<>(scale.getChildren());
        for (int index = 1; index < arguments.size(); index += 2) {
            arguments.set(index, isEqual(arguments.get(index), expected));
        }
        arguments.add(isEqual(arguments.removeLast(), expected));
        boolean isCondition =
                arguments.subList(1, arguments.size()).equals(List.of(ExpressionFactory.TRUE, ExpressionFactory.FALSE));
        return isCondition ? arguments.getFirst() : caseWhen(arguments);
    }
}
