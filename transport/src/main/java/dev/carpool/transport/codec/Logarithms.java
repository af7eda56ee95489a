package dev.carpool.transport.codec;

/** Fast, reproducible approximations of base 2 logarithms and powers. */
public final class Logarithms {
    private static final int MANTISSA_BITS = 23;
    private static final int EXPONENT_BIAS = 127;

    private static final double[] LOG_FACTORIALS = new double[256];

    static {
        for (int value = 2; value < LOG_FACTORIALS.length; value++) {
            LOG_FACTORIALS[value] = LOG_FACTORIALS[value - 1] + Math.log(value) / Math.log(2);
        }
    }

    private Logarithms() {}

    /** Returns the logarithm of a factorial, by Stirling's formula for a large value. Only estimates may use it. */
    public static double log2Factorial(int value) {
        return value < LOG_FACTORIALS.length
                ? LOG_FACTORIALS[value]
                : ((value + 0.5) * Math.log(value) - value + 0.5 * Math.log(2 * Math.PI)) / Math.log(2);
    }

    /** Returns the logarithm of a positive value, within 0.09. It is exact for powers of two. */
    public static float log2(float value) {
        return (Float.floatToRawIntBits(value) - (EXPONENT_BIAS << MANTISSA_BITS)) * (1f / (1 << MANTISSA_BITS));
    }

    /** Returns the logarithm of a value's magnitude, and 0 for 0. */
    public static float log2Magnitude(long value) {
        return value == 0 ? 0 : log2(Math.abs((float) value));
    }

    /** The inverse of {@link #log2}, for an exponent from -126 to 127. */
    static float exp2(float exponent) {
        return Float.intBitsToFloat((int) (exponent * (1 << MANTISSA_BITS)) + (EXPONENT_BIAS << MANTISSA_BITS));
    }

    /** Returns the bits of {@code count} binary decisions of which {@code trueCount} are true. */
    static double getEntropyBits(int trueCount, int count) {
        return getInformation(count) - getInformation(trueCount) - getInformation(count - trueCount);
    }

    private static double getInformation(int count) {
        return count <= 1 ? 0 : count * Math.log(count) / Math.log(2);
    }
}
