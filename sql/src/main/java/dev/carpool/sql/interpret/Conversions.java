package dev.carpool.sql.interpret;

import static dev.carpool.sql.interpret.UnsupportedSqlException.require;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.Interval;
import java.time.DateTimeException;
import java.util.List;
import java.util.regex.Pattern;

/** Plans DuckDB's explicit casts, and those implicit ones that change no value. */
final class Conversions {
    private static final Pattern INTEGER = Pattern.compile("-?\\d{1,19}");
    private static final Pattern DECIMAL = Pattern.compile("-?\\d{1,38}(\\.\\d{1,38})?");
    private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
    private static final Pattern TIMESTAMP = Pattern.compile(DATE + " \\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})?");
    private static final Pattern BOOLEAN = Pattern.compile("true|false");

    private Conversions() {}

    static Scalar createCast(Scalar value, SqlType target) {
        SqlType source = value.type();
        if (value.form() instanceof Scalar.Constant(Object constant, boolean _)
                && (constant == null || source.equals(SqlType.TEXT) || source.equals(target))) {
            return Scalar.createConstant(
                    constant instanceof String text ? parseLiteral(text, target) : constant, target, true);
        }
        if (source.equals(target)) {
            return value;
        }
        Object known = value.findConstant();
        if (target.equals(SqlType.TEXT) && known != null) {
            return Scalar.createConstant(DuckDbValues.formatValue(known, source), target, true);
        }
        if (target.equals(SqlType.TEXT)) {
            return value.map("cast", target, input -> DuckDbValues.formatValue(input, source));
        }
        if (ScalarFunctions.returnsStoredText(value, target)) {
            return value.map("cast", target, text -> DuckDbValues.parseValue((String) text, target))
                    .markFailingIf(true);
        }
        if (source.isExactNumber() && target.isExactNumber()) {
            boolean isAggregate = value.form() instanceof Scalar.Reference reference && reference.isAggregate();
            if (known != null && isWidening(source, target)) {
                return Scalar.createConstant(DuckDbValues.convertNumber(known, target), target, true);
            }
            return value.map("cast", target, number -> DuckDbValues.convertNumber(number, target))
                    .markFailingIf(!isAggregate && !isWidening(source, target));
        }
        if (source.equals(SqlType.DATE) && target.equals(SqlType.TIMESTAMP)) {
            return value.map("cast", target, day -> (Long) day * Interval.MICROS_PER_DAY);
        }
        require(source.equals(SqlType.TIMESTAMP) && target.equals(SqlType.DATE), "a cast to " + target.kind());
        return value.map("cast", target, micros -> Math.floorDiv((Long) micros, Interval.MICROS_PER_DAY));
    }

    private static boolean isWidening(SqlType source, SqlType target) {
        boolean canCarry = target.scale() < source.scale() || (target.isInteger() && !source.isInteger());
        return target.getIntegerDigits() >= source.getIntegerDigits() + (canCarry ? 1 : 0);
    }

    private static Object parseLiteral(String text, SqlType type) {
        if (type.equals(SqlType.TEXT)) {
            return text;
        }
        Pattern pattern = switch (type.kind()) {
            case BOOLEAN -> BOOLEAN;
            case NUMERIC -> DECIMAL;
            case DATE -> DATE;
            case TIMESTAMP -> TIMESTAMP;
            default -> INTEGER;
        };
        require(pattern.matcher(text).matches(), "the form of a literal");
        try {
            return DuckDbValues.parseValue(text, type);
        } catch (CarpoolException | DateTimeException _) {
            throw new UnsupportedSqlException("an invalid literal");
        }
    }

    /** Returns the operands with untyped constants converted, if all then have the same representation and scale. */
    static List<Scalar> unifyOperands(List<Scalar> operands) {
        SqlType type = findCommonType(operands);
        return operands.stream()
                .map(operand -> operand.isUntyped() ? adoptType(operand, type) : operand)
                .toList();
    }

    /** Returns the widest type among the typed operands. */
    static SqlType findCommonType(List<Scalar> operands) {
        return operands.stream()
                .filter(operand -> !operand.isUntyped())
                .map(Scalar::type)
                .reduce((left, right) -> {
                    require(
                            (left.kind() == right.kind() && left.scale() == right.scale())
                                    || (left.isInteger() && right.isInteger()),
                            "an implicit cast");
                    return left.getIntegerDigits() >= right.getIntegerDigits() ? left : right;
                })
                .orElseThrow(() -> new UnsupportedSqlException("only untyped operands"));
    }

    private static Scalar adoptType(Scalar constant, SqlType type) {
        if (!(constant.findConstant() instanceof Long number)) {
            return Scalar.createConstant(null, type, true);
        }
        require(
                type.isInteger()
                        ? DuckDbValues.fitsInteger(number, type)
                        : DuckDbValues.isDecimal(type)
                                && type.getIntegerDigits() >= constant.type().getIntegerDigits(),
                "an integer literal that widens a type");
        return Scalar.createConstant(DuckDbValues.convertNumber(number, type), type, true);
    }
}
