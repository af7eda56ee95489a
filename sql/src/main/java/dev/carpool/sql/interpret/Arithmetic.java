package dev.carpool.sql.interpret;

import static dev.carpool.sql.interpret.UnsupportedSqlException.require;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.Values;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;

/** Plans DuckDB's arithmetic on integers, decimals and dates, with its result types and overflow checks. */
final class Arithmetic {
    /** DuckDB keeps a result in 64 bits if both operands are. */
    private static final int MAX_NARROW_PRECISION = 18;

    /** The nesting limit keeps a date that is shifted by such offsets far inside the range of a timestamp. */
    private static final int MAX_DAY_OFFSET = 100_000;

    private Arithmetic() {}

    /** The operator is one of {@code + - * // %}. */
    static Scalar createBinary(String operator, Scalar left, Scalar right) {
        if (left.type().equals(SqlType.DATE)) {
            return createDateOperation(operator, left, right);
        }
        if (DuckDbValues.isDecimal(left.type()) && DuckDbValues.isDecimal(right.type())) {
            return createDecimalOperation(operator, left, right);
        }
        List<Scalar> operands = Conversions.unifyOperands(List.of(left, right));
        SqlType type = Conversions.findCommonType(operands);
        require(type.isInteger(), "arithmetic on " + type.kind());
        boolean isDivision = operator.equals("//") || operator.equals("%");
        require(!isDivision || (right.findConstant() instanceof Long divisor && divisor > 0), "a variable divisor");
        LongBinaryOperator function = switch (operator) {
            case "+" -> Math::addExact;
            case "-" -> Math::subtractExact;
            case "*" -> Math::multiplyExact;
            case "//" -> (dividend, divisor) -> dividend / divisor;
            default -> (dividend, divisor) -> dividend % divisor;
        };
        return operands.getFirst()
                .combine(operator, operands.getLast(), type, (first, second) -> {
                    try {
                        return DuckDbValues.convertNumber(function.applyAsLong((Long) first, (Long) second), type);
                    } catch (ArithmeticException _) {
                        throw Values.createRangeError(type);
                    }
                })
                .markFailingIf(!isDivision);
    }

    static Scalar createNegation(Scalar operand) {
        require(!operand.isUntyped(), "a negative untyped literal");
        return DuckDbValues.isDecimal(operand.type())
                ? operand.map("negate", operand.type(), number -> ((BigDecimal) number).negate())
                : createBinary("-", Scalar.createConstant(0L, SqlType.INTEGER, false), operand);
    }

    private static Scalar createDateOperation(String operator, Scalar date, Scalar other) {
        if (operator.equals("-") && other.type().equals(SqlType.DATE)) {
            return date.combine(operator, other, SqlType.BIGINT, (end, start) -> (Long) end - (Long) start);
        }
        require(
                (operator.equals("+") || operator.equals("-"))
                        && other.type().equals(SqlType.INTEGER)
                        && other.findConstant() instanceof Long dayCount
                        && Math.abs(dayCount) <= MAX_DAY_OFFSET,
                "arithmetic on a date");
        long sign = operator.equals("+") ? 1 : -1;
        return date.combine(operator, other, SqlType.DATE, (day, offset) -> (Long) day + sign * (Long) offset);
    }

    private static Scalar createDecimalOperation(String operator, Scalar left, Scalar right) {
        BinaryOperator<BigDecimal> function = switch (operator) {
            case "+" -> BigDecimal::add;
            case "-" -> BigDecimal::subtract;
            case "*" -> BigDecimal::multiply;
            default -> throw new UnsupportedSqlException("a division of decimals");
        };
        boolean isProduct = operator.equals("*");
        int scale = left.type().scale() + (isProduct ? right.type().scale() : 0);
        require(isProduct ? scale < MAX_NARROW_PRECISION : scale == right.type().scale(), "the scales of decimals");
        int operandPrecision = Math.max(left.type().precision(), right.type().precision());
        int exactPrecision = isProduct ? left.type().precision() + right.type().precision() : operandPrecision + 1;
        int maxPrecision = operandPrecision <= MAX_NARROW_PRECISION ? MAX_NARROW_PRECISION : SqlType.MAX_PRECISION;
        SqlType type = SqlType.numeric(Math.min(exactPrecision, maxPrecision), scale);
        return left.combine(
                        operator,
                        right,
                        type,
                        (first, second) -> DuckDbValues.convertNumber(
                                function.apply((BigDecimal) first, (BigDecimal) second), type))
                .markFailingIf(exactPrecision > maxPrecision && maxPrecision == MAX_NARROW_PRECISION);
    }
}
