package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.DIVISION_BY_ZERO;
import static dev.carpool.core.ErrorCode.INVALID_ARGUMENT_FOR_LOGARITHM;
import static dev.carpool.core.ErrorCode.INVALID_ARGUMENT_FOR_POWER_FUNCTION;
import static dev.carpool.core.ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.CarpoolException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's numeric arithmetic, including the scale of each result. */
public final class Numerics {
    private static final int MIN_SIGNIFICANT_DIGITS = 16;
    private static final int MAX_DISPLAY_SCALE = 1000;
    private static final int MAX_SCALE = 16383;
    private static final int MAX_INTEGER_DIGITS = 131072;

    /** PostgreSQL stores base-10000 digits, and its result scales depend on that. */
    private static final int GROUP_DIGITS = 4;

    private static final int GUARD_DIGITS = 30;
    /** PostgreSQL's value, whose last digit decides the scale of some results. */
    private static final double LOG10_E = 0.434294481903252;

    private static final double MAX_EXP_ARGUMENT = 6000;

    private Numerics() {}

    /** Checks the limits of the numeric format, and returns the value with a non-negative scale. */
    public static BigDecimal normalize(BigDecimal value) {
        if ((long) value.precision() - value.scale() > MAX_INTEGER_DIGITS || value.scale() > MAX_SCALE) {
            throw createOverflowError();
        }
        return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
    }

    private static CarpoolException createOverflowError() {
        return fail(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    }

    public static CarpoolException createDivisionByZeroError() {
        return fail(DIVISION_BY_ZERO, "division by zero");
    }

    public static BigDecimal checkDivisor(BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw createDivisionByZeroError();
        }
        return divisor;
    }

    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        return dividend.divide(checkDivisor(divisor), getQuotientScale(dividend, divisor), RoundingMode.HALF_UP);
    }

    private static int getQuotientScale(BigDecimal dividend, BigDecimal divisor) {
        int weight = getWeight(dividend) - getWeight(divisor);
        if (getFirstGroup(dividend) <= getFirstGroup(divisor)) {
            weight--;
        }
        return chooseScale(weight * GROUP_DIGITS, Math.max(dividend.scale(), divisor.scale()));
    }

    private static int chooseScale(int decimalWeight, int inputScale) {
        return Math.clamp(Math.max(MIN_SIGNIFICANT_DIGITS - decimalWeight, inputScale), 0, MAX_DISPLAY_SCALE);
    }

    private static int getExponent(BigDecimal value) {
        return value.signum() == 0 ? 0 : value.precision() - value.scale() - 1;
    }

    private static int getWeight(BigDecimal value) {
        return Math.floorDiv(getExponent(value), GROUP_DIGITS);
    }

    private static int getFirstGroup(BigDecimal value) {
        return value.abs().scaleByPowerOfTen(-getWeight(value) * GROUP_DIGITS).intValue();
    }

    public static BigDecimal remainder(BigDecimal dividend, BigDecimal divisor) {
        return dividend.subtract(
                dividend.divide(checkDivisor(divisor), 0, RoundingMode.DOWN).multiply(divisor));
    }

    /** Rounds to {@code scale} digits, which may be negative. */
    public static BigDecimal round(BigDecimal value, long scale, RoundingMode mode) {
        return normalize(value.setScale(Math.clamp(scale, -MAX_INTEGER_DIGITS - 1, MAX_SCALE), mode));
    }

    /** Applies the modifiers of {@code numeric(precision, scale)}. */
    public static BigDecimal fit(BigDecimal value, int precision, int scale) {
        BigDecimal rounded = round(value, scale, RoundingMode.HALF_UP);
        if (rounded.signum() != 0 && getExponent(rounded) >= precision - scale) {
            throw fail(
                    NUMERIC_VALUE_OUT_OF_RANGE,
                    "numeric field overflow: %s does not fit numeric(%d,%d)",
                    value,
                    precision,
                    scale);
        }
        return rounded;
    }

    public static BigDecimal trimScale(BigDecimal value) {
        return normalize(value.stripTrailingZeros());
    }

    /** Returns the sample or population variance, or its square root, from exact sums; null for too few rows. */
    public static @Nullable BigDecimal computeVariance(
            long count, BigDecimal sum, BigDecimal squareSum, boolean isSample, boolean isRoot) {
        if (count <= (isSample ? 1 : 0)) {
            return null;
        }
        BigDecimal rowCount = BigDecimal.valueOf(count);
        BigDecimal numerator = rowCount.multiply(squareSum).subtract(sum.multiply(sum));
        if (numerator.signum() <= 0) {
            return BigDecimal.ZERO;
        }
        BigDecimal variance = divide(numerator, rowCount.multiply(BigDecimal.valueOf(isSample ? count - 1 : count)));
        return isRoot ? computeRoot(variance, variance.scale()) : variance;
    }

    public static BigDecimal sqrt(BigDecimal value) {
        if (value.signum() < 0) {
            throw fail(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
        }
        return computeRoot(value, chooseScale((getWeight(value) + 1) * GROUP_DIGITS / 2 - 1, value.scale()));
    }

    private static BigDecimal computeRoot(BigDecimal value, int scale) {
        BigInteger root =
                value.scaleByPowerOfTen(2 * (scale + 1)).toBigInteger().sqrt();
        return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal exp(BigDecimal value) {
        int weight = (int) Math.clamp(value.doubleValue() * LOG10_E, -2000, 2000);
        return computeExp(value, chooseScale(weight, value.scale()));
    }

    private static BigDecimal computeExp(BigDecimal value, int scale) {
        double estimate = value.doubleValue();
        if (estimate >= MAX_EXP_ARGUMENT) {
            throw createOverflowError();
        }
        if (estimate <= -MAX_EXP_ARGUMENT) {
            return BigDecimal.valueOf(0, scale);
        }
        MathContext context = new MathContext(scale + GUARD_DIGITS + (int) Math.max(0, estimate * LOG10_E));
        int halvings = Math.max(0, Math.getExponent(estimate) + 8);
        BigDecimal reduced = value.divide(BigDecimal.TWO.pow(halvings), context);
        BigDecimal sum = BigDecimal.ONE;
        BigDecimal term = BigDecimal.ONE;
        for (int index = 1; term.signum() != 0 && getExponent(term) > -context.getPrecision(); index++) {
            term = term.multiply(reduced).divide(BigDecimal.valueOf(index), context);
            sum = sum.add(term, context);
        }
        for (int index = 0; index < halvings; index++) {
            sum = sum.multiply(sum, context);
        }
        return sum.setScale(scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal ln(BigDecimal value) {
        int scale = chooseScale(estimateLnWeight(value), value.scale());
        return computeLn(value, scale + GUARD_DIGITS).setScale(scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal log(BigDecimal base, BigDecimal value) {
        int baseWeight = estimateLnWeight(base);
        int weight = estimateLnWeight(value) - baseWeight;
        int scale = chooseScale(weight, Math.max(base.scale(), value.scale()));
        int digits = scale + GUARD_DIGITS + Math.min(MAX_DISPLAY_SCALE, 2 * Math.abs(baseWeight));
        return computeLn(value, digits).divide(checkDivisor(computeLn(base, digits)), scale, RoundingMode.HALF_UP);
    }

    /** Rejects the arguments outside the domain of the logarithm. */
    public static void checkLogarithmArgument(double sign) {
        if (sign <= 0) {
            throw fail(
                    INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of %s",
                    sign == 0 ? "zero" : "a negative number");
        }
    }

    private static int estimateLnWeight(BigDecimal value) {
        checkLogarithmArgument(value.signum());
        BigDecimal distance = value.subtract(BigDecimal.ONE);
        if (distance.abs().compareTo(BigDecimal.valueOf(1, 1)) <= 0) {
            return getExponent(distance);
        }
        return (int) Math.log10(Math.abs(estimateLn(value)));
    }

    private static double estimateLn(BigDecimal value) {
        int exponent = getExponent(value);
        return Math.log(value.scaleByPowerOfTen(-exponent).doubleValue()) + exponent / LOG10_E;
    }

    /** Reduces the argument by square roots, and sums the series of {@code 2 artanh((x - 1) / (x + 1))}. */
    private static BigDecimal computeLn(BigDecimal value, int digits) {
        MathContext context = new MathContext(digits + 10);
        int rootCount = Math.max(0, Math.getExponent(estimateLn(value)) + 3);
        BigDecimal reduced = value;
        for (int index = 0; index < rootCount; index++) {
            reduced = reduced.sqrt(context);
        }
        BigDecimal power = reduced.subtract(BigDecimal.ONE).divide(reduced.add(BigDecimal.ONE), context);
        BigDecimal square = power.multiply(power, context);
        BigDecimal sum = power;
        for (int index = 3; power.signum() != 0 && getExponent(power) > -context.getPrecision(); index += 2) {
            power = power.multiply(square, context);
            sum = sum.add(power.divide(BigDecimal.valueOf(index), context), context);
        }
        return sum.multiply(BigDecimal.TWO.pow(rootCount + 1));
    }

    /** Rejects the arguments outside the domain of the power function. */
    public static void checkPowerArguments(double baseSign, double exponentSign, boolean isIntegerExponent) {
        if (baseSign == 0 && exponentSign < 0) {
            throw fail(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
        }
        if (baseSign < 0 && !isIntegerExponent) {
            throw fail(
                    INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                    "a negative number raised to a non-integer power yields a complex result");
        }
    }

    public static BigDecimal power(BigDecimal base, BigDecimal exponent) {
        boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
        checkPowerArguments(base.signum(), exponent.signum(), isInteger);
        boolean isSmallInteger = isInteger && exponent.toBigInteger().bitLength() < Integer.SIZE;
        int integerScale = chooseScale(0, base.scale());
        if (base.signum() == 0) {
            return BigDecimal.valueOf(exponent.signum() == 0 ? 1 : 0)
                    .setScale(isSmallInteger ? integerScale : MIN_SIGNIFICANT_DIGITS, RoundingMode.UNNECESSARY);
        }
        double weight = estimateLn(base.abs()) * exponent.doubleValue() * LOG10_E;
        if (weight > MAX_INTEGER_DIGITS) {
            throw createOverflowError();
        }
        if (isSmallInteger && Math.abs(exponent.longValue()) < 999_999_999) {
            MathContext context = new MathContext(integerScale + GUARD_DIGITS + (int) Math.max(0, weight));
            BigDecimal result =
                    weight < -MAX_DISPLAY_SCALE - 2 ? BigDecimal.ZERO : base.pow(exponent.intValue(), context);
            return result.setScale(integerScale, RoundingMode.HALF_UP);
        }
        // PostgreSQL estimates the weight from a logarithm of about 8 significant digits.
        int estimateScale = Math.max(0, 8 - estimateLnWeight(base.abs()));
        BigDecimal roughLn =
                computeLn(base.abs(), estimateScale + GUARD_DIGITS).setScale(estimateScale, RoundingMode.HALF_UP);
        double roughWeight = roughLn.multiply(exponent)
                        .setScale(estimateScale, RoundingMode.HALF_UP)
                        .doubleValue()
                * LOG10_E;
        int decimalWeight = (int) Math.clamp(roughWeight, -3000, 3000);
        int scale =
                isSmallInteger ? integerScale : chooseScale(decimalWeight, Math.max(base.scale(), exponent.scale()));
        int digits = scale + GUARD_DIGITS + Math.max(0, decimalWeight) + Math.clamp(getExponent(exponent), 0, 1000);
        BigDecimal result = computeExp(computeLn(base.abs(), digits).multiply(exponent), scale);
        return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? result.negate() : result;
    }

    /** Returns text that is equal for equal values and whose byte order is the numeric order. */
    public static String toSortKey(BigDecimal value) {
        if (value.signum() == 0) {
            return "1";
        }
        String digits = value.stripTrailingZeros().unscaledValue().abs().toString();
        int exponentBias = 500_000;
        if (value.signum() > 0) {
            return "2" + (exponentBias + getExponent(value)) + digits;
        }
        StringBuilder key = new StringBuilder("0").append(exponentBias - getExponent(value));
        digits.chars().forEach(digit -> key.append((char) ('9' - digit + '0')));
        return key.append('~').toString();
    }
}
