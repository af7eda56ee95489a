package dev.carpool.storage.columnar;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnVector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A superset of the values of a column of numbers that a roll-up's predicate accepts. */
record Restriction(String name, ValueSet values) {
    /** Returns one restriction for each column that conjuncts compare with literals. */
    static List<Restriction> findAll(List<Expression> conjuncts, BlockLayout layout) {
        Map<String, ValueSet> valuesByName = new LinkedHashMap<>();
        for (Expression conjunct : conjuncts) {
            Column column = PlanCompiler.findOnlyColumn(conjunct);
            ValueSet values =
                    (column == null || layout.isConstant(column.name())) ? null : findValues(conjunct, column);
            if (column != null && values != null) {
                valuesByName.merge(column.name(), values, ValueSet::intersect);
            }
        }
        return valuesByName.entrySet().stream()
                .map(entry -> new Restriction(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns false only if the block has none of the values. */
    boolean mayMatch(Block block) {
        ValueBounds bounds = block.findBounds(name);
        return bounds == null || values.toIntegers(null, bounds).getRangeCount() > 0;
    }

    /** Returns the accepted share of the numbers within bounds. */
    double estimateShare(ValueBounds bounds) {
        return values.toIntegers(null, bounds).countNumbers()
                / ((double) bounds.maximum() - (double) bounds.minimum() + 1);
    }

    private static @Nullable ValueSet findValues(Expression conjunct, Column column) {
        if (!(conjunct instanceof Call call) || call.arguments().size() < 2) {
            return null;
        }
        boolean isReversed = call.arguments().size() == 2
                && !call.name().equals("in")
                && call.arguments().getLast().equals(column);
        List<Expression> arguments = isReversed ? call.arguments().reversed() : call.arguments();
        long[] numbers = arguments.getFirst().equals(column)
                ? FunctionCompiler.findNumbers(arguments.subList(1, arguments.size()), column.type())
                : null;
        if (numbers == null) {
            return null;
        }
        // The bounds of a strict comparison include its literal, which needs no care about overflow.
        return switch (call.name()) {
            case "=", "in" -> ValueSet.of(ColumnVector.Longs.of(numbers));
            case "<", "<=", ">", ">=" ->
                call.name().startsWith("<") != isReversed
                        ? ValueSet.range(Long.MIN_VALUE, numbers[0])
                        : ValueSet.range(numbers[0], Long.MAX_VALUE);
            default -> null;
        };
    }
}
