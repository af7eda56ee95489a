package dev.carpool.core.expression;

import java.util.List;

/**
 * The integers from which PostgreSQL's sum, minimum and maximum of a quotient of two exact numbers can be restored. A call
 * of {@link #FUNCTION_NAME} has the dividend, the divisor and a part's {@link #getIndex index} as its arguments, and never fails.
 *
 * <p>A quotient is <i>regular</i> if its scale is {@link #SHORT_SCALE} or {@link #LONG_SCALE}, which means roughly that it is 0 or from
 * 0.0001 to 10,000, and its divisor is neither 0 nor beyond {@link #getMaxDivisor}. Each part is NULL if an operand is.
 */
public enum QuotientPart {
    /** The scale of a regular quotient, and 0 for another. */
    SCALE,

    /** A regular quotient's digits up to the second fractional one, with its sign. It is NULL for another. */
    HIGH_DIGITS,

    /** Likewise, the next {@link #DIGIT_COUNT} digits. */
    MIDDLE_DIGITS,

    /** Likewise, the last digits at {@link #LONG_SCALE}. */
    LOW_DIGITS,

    /** The digits of a regular quotient with SHORT_SCALE, truncated at {@link #KEY_SCALE}. It is NULL for another. */
    SHORT_KEY,

    /** The same for LONG_SCALE. */
    LONG_KEY;

    public static final String FUNCTION_NAME = "$quotient_part";
    public static final int SHORT_SCALE = 16;
    public static final int LONG_SCALE = 20;
    public static final int KEY_SCALE = 14;
    public static final int DIGIT_COUNT = 9;

    private static final int MAX_OPERAND_SCALE = 6;
    private static final int MAX_SCALE_DIFFERENCE = 4;

    @SuppressWarnings("EnumOrdinal") // Stored definitions contain it, so the order of the constants must stay.
    public int getIndex() {
        return ordinal();
    }

    public static QuotientPart fromIndex(long index) {
        return List.of(values()).get(Math.toIntExact(index));
    }

    /** Returns whether operands with these scales have parts. */
    public static boolean acceptsScales(int dividendScale, int divisorScale) {
        return Math.max(dividendScale, divisorScale) <= MAX_OPERAND_SCALE
                && divisorScale - dividendScale <= MAX_SCALE_DIFFERENCE;
    }

    /**
     * Returns the greatest absolute divisor of a regular quotient, as an integer at the greater of the two scales. Two
     * such quotients differ by two units of a key or more, so a key determines its quotient.
     */
    public static long getMaxDivisor(int dividendScale, int divisorScale) {
        return (long) Math.sqrt((double) Math.powExact(10L, KEY_SCALE + Math.max(0, divisorScale - dividendScale)) / 2);
    }
}
