package dev.carpool.sql.function;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import java.util.List;

/**
 * Decides which calls DuckDB may evaluate natively. It evaluates an expression for a whole vector without an interrupt or a
 * memory limit, so calls whose cost is the product of two lengths that a statement chooses go to Java.
 */
final class TextGrowth {
    private static final int MAX_NATIVE_FACTOR = 100;

    /** The assumed length of a column's value. */
    private static final int COLUMN_LENGTH = 10;

    private TextGrowth() {}

    /** Returns whether the statement makes none of the {@code operands} much longer than a stored value. */
    static boolean areBounded(List<Expression> operands) {
        return operands.stream().allMatch(operand -> estimateFactor(operand) <= MAX_NATIVE_FACTOR);
    }

    static boolean isReplacementBounded(List<Expression> arguments) {
        return areBounded(arguments) && estimateReplacementFactor(arguments) <= MAX_NATIVE_FACTOR;
    }

    /** Returns the length of the value in multiples of a column's value. */
    private static double estimateFactor(Expression value) {
        if (Literals.findValue(value) instanceof String text) {
            return (double) text.length() / COLUMN_LENGTH;
        }
        if (!(value instanceof Call call)) {
            return 1;
        }
        List<Expression> arguments = call.arguments();
        return switch (call.name()) {
            case "replace" -> estimateReplacementFactor(arguments);
            case "repeat" -> estimateFactor(arguments.getFirst()) * getCount(arguments.get(1));
            case "lpad", "rpad" -> getCount(arguments.get(1)) / COLUMN_LENGTH;
            case "format", "regexp_replace", "array_to_string" -> Double.POSITIVE_INFINITY;
            default ->
                arguments.stream().mapToDouble(TextGrowth::estimateFactor).sum();
        };
    }

    private static double estimateReplacementFactor(List<Expression> arguments) {
        int needleLength = Literals.findValue(arguments.get(1)) instanceof String needle ? needle.length() : 1;
        return estimateFactor(arguments.getFirst())
                * Math.max(1, estimateFactor(arguments.get(2)) * COLUMN_LENGTH / Math.max(1, needleLength));
    }

    private static double getCount(Expression count) {
        return Literals.findValue(count) instanceof Long value ? Math.max(0, value) : Double.POSITIVE_INFINITY;
    }
}
