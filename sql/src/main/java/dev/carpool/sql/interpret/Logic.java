package dev.carpool.sql.interpret;

import static dev.carpool.sql.interpret.UnsupportedSqlException.require;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.rewrite.Predicates;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans comparisons, three-valued logic and conditional expressions. */
final class Logic {
    static final String NOT_DISTINCT = "is_not_distinct_from";

    private Logic() {}

    /** The operator is one of {@code = <> < <= > >=}. */
    static Scalar createComparison(String operator, Scalar left, Scalar right) {
        List<Scalar> operands = Conversions.unifyOperands(List.of(left, right));
        boolean acceptsLess = operator.contains("<");
        boolean acceptsEqual = operator.contains("=");
        boolean acceptsGreater = operator.contains(">");
        return operands.getFirst().combine(operator, operands.getLast(), SqlType.BOOLEAN, (first, second) -> {
            int order = DuckDbValues.compareValues(first, second);
            return order < 0 ? acceptsLess : order == 0 ? acceptsEqual : acceptsGreater;
        });
    }

    static Scalar createNotDistinct(Scalar left, Scalar right) {
        return Scalar.createOperation(
                NOT_DISTINCT,
                SqlType.BOOLEAN,
                Conversions.unifyOperands(List.of(left, right)),
                readers -> row -> Objects.equals(readers[0].read(row), readers[1].read(row)));
    }

    /** Plans {@code IS NULL} if expected is null, and else {@code IS TRUE} or {@code IS FALSE}. */
    static Scalar createIsTest(Scalar value, @Nullable Boolean expected) {
        return Scalar.createOperation(
                "is",
                SqlType.BOOLEAN,
                List.of(expected == null ? value : requireBoolean(value)),
                readers -> row -> Objects.equals(readers[0].read(row), expected));
    }

    static Scalar createNot(Scalar value) {
        return requireBoolean(value).map("not", SqlType.BOOLEAN, flag -> !(Boolean) flag);
    }

    /** {@code operands} has the value, and then the list. */
    static Scalar createIn(List<Scalar> operands) {
        List<Scalar> unified = Conversions.unifyOperands(operands);
        Set<Object> constants = new HashSet<>();
        for (Scalar candidate : unified.subList(1, unified.size())) {
            require(candidate.findConstant() != null, "a variable or NULL in a list");
            constants.add(candidate.findConstant());
        }
        return unified.getFirst().map("in", SqlType.BOOLEAN, constants::contains);
    }

    /** The name is {@code and} or {@code or}. */
    static Scalar createJunction(String name, List<Scalar> operands) {
        // Whether DuckDB skips an operand depends on the context.
        require(operands.stream().map(Logic::requireBoolean).noneMatch(Scalar::canFail), "an operand that can fail");
        Boolean absorbing = name.equals("or");
        return Scalar.createOperation(name, SqlType.BOOLEAN, operands, readers -> row -> {
            boolean hasNull = false;
            for (RowReader reader : readers) {
                Object value = reader.read(row);
                if (absorbing.equals(value)) {
                    return absorbing;
                }
                hasNull |= value == null;
            }
            return hasNull ? null : !absorbing;
        });
    }

    /** {@code results} has one for each condition, and then that of ELSE. */
    static Scalar createCase(List<Scalar> conditions, List<Scalar> results) {
        conditions.forEach(Logic::requireBoolean);
        int count = conditions.size();
        return Scalar.createOperation(
                "case",
                Conversions.findCommonType(results),
                Predicates.concat(conditions, Conversions.unifyOperands(results)),
                readers -> row -> {
                    int index = 0;
                    while (index < count && !Boolean.TRUE.equals(readers[index].read(row))) {
                        index++;
                    }
                    return readers[count + index].read(row);
                });
    }

    static Scalar createCoalesce(List<Scalar> operands) {
        return Scalar.createOperation(
                "coalesce",
                Conversions.findCommonType(operands),
                Conversions.unifyOperands(operands),
                readers -> row -> {
                    Object value = null;
                    for (int index = 0; value == null && index < readers.length; index++) {
                        value = readers[index].read(row);
                    }
                    return value;
                });
    }

    /** The name is {@code greatest} or {@code least}. */
    static Scalar createExtreme(String name, List<Scalar> operands) {
        int sign = name.equals("greatest") ? 1 : -1;
        return Scalar.createOperation(
                name, Conversions.findCommonType(operands), Conversions.unifyOperands(operands), readers -> row -> {
                    Object extreme = null;
                    for (RowReader reader : readers) {
                        Object value = reader.read(row);
                        if (value != null
                                && (extreme == null || sign * DuckDbValues.compareValues(value, extreme) > 0)) {
                            extreme = value;
                        }
                    }
                    return extreme;
                });
    }

    static Scalar requireBoolean(Scalar value) {
        require(value.type().equals(SqlType.BOOLEAN), "a condition that is not boolean");
        return value;
    }
}
