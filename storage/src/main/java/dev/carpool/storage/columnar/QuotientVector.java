package dev.carpool.storage.columnar;

import static dev.carpool.core.expression.QuotientPart.LONG_SCALE;
import static dev.carpool.core.expression.QuotientPart.SHORT_SCALE;

import dev.carpool.core.expression.QuotientPart;
import java.util.Arrays;

/** Computes each {@link QuotientPart} in 64-bit integers. A thread keeps its last vector, so that the parts share their divisions. */
final class QuotientVector {
    private static final ThreadLocal<QuotientVector> LAST_VECTOR = ThreadLocal.withInitial(QuotientVector::new);

    /** PostgreSQL chooses a quotient's scale by the first groups of four digits. */
    private static final int GROUP_DIGITS = 4;

    private static final long GROUP_BASE = 10_000;
    private static final long BASE = 1_000_000_000;
    private static final long HIGH_FACTOR = 100;
    private static final long KEY_FACTOR = 1_000_000_000_000L;

    /** No regular quotient reaches it. */
    private static final long MAX_QUOTIENT = 2 * GROUP_BASE;

    private final long[] dividends = new long[ScanCursor.VECTOR_SIZE];
    private final long[] divisors = new long[ScanCursor.VECTOR_SIZE];
    private final long[][] parts = new long[QuotientPart.values().length][ScanCursor.VECTOR_SIZE];
    private int count;
    private int dividendScale;
    private int divisorScale;
    private boolean hasDigits;
    private boolean areAllRegular;

    private QuotientVector() {}

    /** Replaces the first count dividends by a part of their quotients. Returns whether one may be NULL. */
    static boolean computePart(RowFunction.Quotient function, long[] dividends, long[] divisors, int count) {
        QuotientVector vector = LAST_VECTOR.get();
        if (vector.dividendScale != function.dividendScale()
                || vector.divisorScale != function.divisorScale()
                || !Arrays.equals(vector.dividends, 0, vector.count, dividends, 0, count)
                || !Arrays.equals(vector.divisors, 0, vector.count, divisors, 0, count)) {
            vector.dividendScale = function.dividendScale();
            vector.divisorScale = function.divisorScale();
            vector.count = count;
            System.arraycopy(dividends, 0, vector.dividends, 0, count);
            System.arraycopy(divisors, 0, vector.divisors, 0, count);
            vector.computeScales();
            vector.hasDigits = false;
        }
        if (function.part() != QuotientPart.SCALE && !vector.hasDigits) {
            vector.computeDigits();
            vector.hasDigits = true;
        }
        System.arraycopy(vector.getPart(function.part()), 0, dividends, 0, count);
        return !vector.areAllRegular
                || function.part() == QuotientPart.SHORT_KEY
                || function.part() == QuotientPart.LONG_KEY;
    }

    /** Returns a bound on the absolute values of a part. */
    static double getMagnitude(QuotientPart part) {
        return switch (part) {
            case SCALE -> LONG_SCALE;
            case HIGH_DIGITS -> (double) (MAX_QUOTIENT * HIGH_FACTOR);
            case MIDDLE_DIGITS, LOW_DIGITS -> (double) BASE;
            case SHORT_KEY, LONG_KEY -> (double) (MAX_QUOTIENT * HIGH_FACTOR * KEY_FACTOR);
        };
    }

    private long[] getPart(QuotientPart part) {
        return parts[part.getIndex()];
    }

    private void computeScales() {
        int scale = Math.max(dividendScale, divisorScale);
        int fractionalGroupCount = Math.ceilDiv(scale, GROUP_DIGITS);
        long dividendFactor = Math.powExact(10L, fractionalGroupCount * GROUP_DIGITS - dividendScale);
        long divisorFactor = Math.powExact(10L, fractionalGroupCount * GROUP_DIGITS - divisorScale);
        long maxScaledDivisor = QuotientPart.getMaxDivisor(dividendScale, divisorScale);
        long maxDivisor = maxScaledDivisor / Math.powExact(10L, scale - divisorScale);
        long maxDividend = MAX_QUOTIENT * maxScaledDivisor / Math.powExact(10L, scale - dividendScale);
        long[] scales = getPart(QuotientPart.SCALE);
        for (int row = 0; row < count; row++) {
            long dividend = Math.abs(dividends[row]);
            long divisor = Math.abs(divisors[row]);
            if (dividend == PackedColumn.NULL || divisor == PackedColumn.NULL) {
                scales[row] = PackedColumn.NULL;
            } else if (divisor == 0 || divisor > maxDivisor || dividend > maxDividend) {
                scales[row] = 0;
            } else {
                // Zero has the weight of 1, and the first group 0.
                long dividendRank =
                        dividend == 0 ? fractionalGroupCount * GROUP_BASE : getRank(dividend * dividendFactor);
                long difference = dividendRank - getRank(divisor * divisorFactor);
                scales[row] = (difference > GROUP_BASE || difference <= -GROUP_BASE)
                        ? 0
                        : Flags.select(-difference >>> 63, SHORT_SCALE, LONG_SCALE);
            }
        }
        long signs = 0;
        for (int row = 0; row < count; row++) {
            signs |= scales[row] | (scales[row] - 1);
        }
        areAllRegular = signs >= 0;
    }

    /** Returns GROUP_BASE times the number of a positive integer's later groups, plus its first group. */
    private static long getRank(long value) {
        long group = value;
        long rank = 0;
        for (; group >= GROUP_BASE; group /= GROUP_BASE) {
            rank += GROUP_BASE;
        }
        return rank + group;
    }

    private void computeDigits() {
        int scale = Math.max(dividendScale, divisorScale);
        long dividendFactor = Math.powExact(10L, scale - dividendScale) * HIGH_FACTOR;
        long divisorFactor = Math.powExact(10L, scale - divisorScale);
        long[] scales = getPart(QuotientPart.SCALE);
        long[] highDigits = getPart(QuotientPart.HIGH_DIGITS);
        long[] middleDigits = getPart(QuotientPart.MIDDLE_DIGITS);
        long[] lowDigits = getPart(QuotientPart.LOW_DIGITS);
        long[] shortKeys = getPart(QuotientPart.SHORT_KEY);
        long[] longKeys = getPart(QuotientPart.LONG_KEY);
        for (int row = 0; row < count; row++) {
            if (scales[row] <= 0) {
                highDigits[row] = middleDigits[row] = lowDigits[row] = PackedColumn.NULL;
                shortKeys[row] = longKeys[row] = PackedColumn.NULL;
                continue;
            }
            long sign = ((dividends[row] ^ divisors[row]) >> 63) | 1;
            long divisor = Math.abs(divisors[row]) * divisorFactor;
            long remainder = Math.abs(dividends[row]) * dividendFactor;
            long high = remainder / divisor;
            remainder = (remainder - high * divisor) * BASE;
            long middle = remainder / divisor;
            remainder = (remainder - middle * divisor) * BASE;
            long low = remainder / divisor;
            long key = sign * (high * KEY_FACTOR + (middle * BASE + low) / (BASE * BASE / KEY_FACTOR));
            long isShort = Flags.isNonZero(scales[row] - LONG_SCALE);
            shortKeys[row] = Flags.select(isShort, key, PackedColumn.NULL);
            longKeys[row] = Flags.select(isShort, PackedColumn.NULL, key);
            low = Flags.select(
                    isShort,
                    (low + GROUP_BASE / 2) / GROUP_BASE * GROUP_BASE,
                    low + ((divisor - 1 - 2 * (remainder - low * divisor)) >>> 63));
            // No quotient is so close below a multiple of 0.01 that the carry reaches the high digits.
            long carry = low == BASE ? 1 : 0;
            highDigits[row] = sign * high;
            middleDigits[row] = sign * (middle + carry);
            lowDigits[row] = sign * (low - carry * BASE);
        }
    }
}
