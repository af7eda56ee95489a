package dev.carpool.sql.function;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import java.util.List;

/** Upper bounds on the absolute values of expressions, which prove that arithmetic cannot overflow. */
final class Magnitudes {
    /** Covers the rounding errors of the estimates. */
    private static final double SAFETY_FACTOR = 1 + 1e-14;

    private Magnitudes() {}

    static boolean fits(double magnitude, SqlType type) {
        double limit = getLimit(type);
        return (type.kind() == Kind.NUMERIC ? magnitude : magnitude + 0.5) * SAFETY_FACTOR < limit;
    }

    static double estimate(Expression expression) {
        if (Literals.findValue(expression) instanceof Number number) {
            return Math.abs(number.doubleValue());
        }
        double limit = getLimit(expression.type());
        if (!(expression instanceof Call call)) {
            return limit;
        }
        List<Expression> arguments = call.arguments();
        double bound = switch (call.name()) {
            case "cast", "abs", "floor", "ceil" -> estimate(arguments.getFirst()) + 1;
            case "+", "-", "negate" ->
                arguments.stream().mapToDouble(Magnitudes::estimate).sum();
            case "*" -> estimate(arguments.getFirst()) * estimate(arguments.getLast());
            case "%" -> estimate(arguments.getLast());
            case "/" ->
                Literals.findValue(arguments.getLast()) instanceof Number divisor
                        ? estimate(arguments.getFirst()) / Math.abs(divisor.doubleValue())
                        : limit;
            case "coalesce" ->
                arguments.stream().mapToDouble(Magnitudes::estimate).max().orElseThrow();
            default -> limit;
        };
        return bound < limit ? bound : limit;
    }

    private static double getLimit(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> 1;
            case SMALLINT -> 0x1p15;
            case INTEGER -> 0x1p31;
            case BIGINT -> 0x1p63;
            default -> type.isExactNumber() ? Math.pow(10, type.getIntegerDigits()) : Double.POSITIVE_INFINITY;
        };
    }
}
