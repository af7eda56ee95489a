package dev.carpool.sql.function;

import static dev.carpool.core.expression.QuotientPart.DIGIT_COUNT;
import static dev.carpool.core.expression.QuotientPart.KEY_SCALE;
import static dev.carpool.core.expression.QuotientPart.LONG_SCALE;
import static dev.carpool.core.expression.QuotientPart.SHORT_SCALE;

import dev.carpool.core.expression.QuotientPart;
import dev.carpool.sql.value.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines each {@link QuotientPart}, and restores the aggregates of regular quotients from those of their parts. */
final class QuotientFunctions {
    private static final BigInteger BASE = BigInteger.TEN.pow(DIGIT_COUNT);

    private QuotientFunctions() {}

    static void register(FunctionRegistry registry) {
        registry.define(
                        QuotientPart.FUNCTION_NAME + "(numeric, numeric, int4) int8",
                        call -> findPart(
                                call.getNumeric(0), call.getNumeric(1), QuotientPart.fromIndex(call.getInt(2))))
                .neverFails();
        registry.define("$sum_quotients(numeric, numeric, numeric, bool) numeric", QuotientFunctions::computeSum)
                .neverFails();
        registry.define("$extreme_quotient(int8, int8, int4, int4, bool) numeric", QuotientFunctions::findExtreme)
                .acceptsNulls()
                .neverFails();
    }

    private static @Nullable Long findPart(BigDecimal dividend, BigDecimal divisor, QuotientPart part) {
        BigDecimal maxDivisor = BigDecimal.valueOf(
                QuotientPart.getMaxDivisor(dividend.scale(), divisor.scale()),
                Math.max(dividend.scale(), divisor.scale()));
        BigDecimal quotient = (divisor.signum() == 0 || divisor.abs().compareTo(maxDivisor) > 0)
                ? BigDecimal.ZERO
                : Numerics.divide(dividend, divisor);
        int scale = quotient.scale();
        if (scale != SHORT_SCALE && scale != LONG_SCALE) {
            return part == QuotientPart.SCALE ? Long.valueOf(0) : null;
        }
        BigInteger digits =
                quotient.setScale(LONG_SCALE, RoundingMode.UNNECESSARY).unscaledValue();
        return switch (part) {
            case SCALE -> Long.valueOf(scale);
            case HIGH_DIGITS -> digits.divide(BASE).divide(BASE).longValueExact();
            case MIDDLE_DIGITS -> digits.divide(BASE).remainder(BASE).longValueExact();
            case LOW_DIGITS -> digits.remainder(BASE).longValueExact();
            case SHORT_KEY, LONG_KEY ->
                (scale == SHORT_SCALE) == (part == QuotientPart.SHORT_KEY)
                        ? Long.valueOf(dividend.divide(divisor, KEY_SCALE, RoundingMode.DOWN)
                                .unscaledValue()
                                .longValueExact())
                        : null;
        };
    }

    /** The arguments are the sums of the high, middle and low digits, and whether a quotient has the long scale. */
    private static BigDecimal computeSum(Arguments call) {
        return call.getNumeric(0)
                .movePointRight(2 * DIGIT_COUNT)
                .add(call.getNumeric(1).movePointRight(DIGIT_COUNT))
                .add(call.getNumeric(2))
                .movePointLeft(LONG_SCALE)
                .setScale(call.getBoolean(3) ? LONG_SCALE : SHORT_SCALE, RoundingMode.UNNECESSARY);
    }

    /** The arguments are the extreme short and long keys, the scales of the operands, and whether the extreme is a maximum. */
    private static @Nullable BigDecimal findExtreme(Arguments call) {
        Comparator<BigDecimal> order = Comparator.<BigDecimal>naturalOrder().thenComparingInt(BigDecimal::scale);
        return Stream.of(0, 1)
                .filter(index -> !call.isNull(index))
                .map(index -> decodeKey(
                        call.getLong(index), call.getInt(2), call.getInt(3), index == 0 ? SHORT_SCALE : LONG_SCALE))
                .max(call.getBoolean(4) ? order : order.reversed())
                .orElse(null);
    }

    /**
     * The ratio of the operands is the last convergent of the key's continued fraction whose denominator is a regular divisor,
     * by Legendre's theorem. The dividend is taken at its own scale, if that is the lesser one.
     */
    private static BigDecimal decodeKey(long key, int dividendScale, int divisorScale, int scale) {
        int shift = Math.max(0, divisorScale - dividendScale);
        long maxDivisor = QuotientPart.getMaxDivisor(dividendScale, divisorScale);
        long[] fraction = {Math.abs(key), Math.powExact(10L, KEY_SCALE + shift)};
        long[] previous = {0, 1};
        long[] convergent = {1, 0};
        while (fraction[1] != 0) {
            long term = fraction[0] / fraction[1];
            long[] next = {term * convergent[0] + previous[0], term * convergent[1] + previous[1]};
            if (next[1] > maxDivisor) {
                break;
            }
            previous = convergent;
            convergent = next;
            fraction = new long[] {fraction[1], fraction[0] % fraction[1]};
        }
        return BigDecimal.valueOf(Long.signum(key) * convergent[0], -shift)
                .divide(BigDecimal.valueOf(convergent[1]), scale, RoundingMode.HALF_UP);
    }
}
