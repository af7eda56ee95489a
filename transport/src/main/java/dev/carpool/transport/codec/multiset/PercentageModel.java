package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.RangeCoder;

/** Codes which whole percentage of a total a value is nearest to, such as a discount of a gross amount. */
final class PercentageModel {
    private static final int PERCENTAGE_BITS = 7;
    private static final int SLOT_BITS = 12;

    private final BitCounters counters;

    /** For each hash of a context value, such as a promotion, its last percentage plus 1. */
    private final byte[] lastPercentages = new byte[1 << SLOT_BITS];

    /** For each percentage, the sums of its values and of their totals. A third is not exactly 33%. */
    private final double[] valueSums = new double[1 << PERCENTAGE_BITS];

    private final double[] totalSums = new double[1 << PERCENTAGE_BITS];

    PercentageModel(RangeCoder coder) {
        counters = new BitCounters(coder, 1 << PERCENTAGE_BITS, 2);
    }

    /** Returns an approximation of {@code value / total}, which the decoder gets too. {@code total} is positive. */
    double codeShare(long value, double total, long contextValue, int context) {
        int slot = (int) ((contextValue * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
        double exact = 100 * (double) value / total;
        int percentage = lastPercentages[slot] - 1;
        // The total is from an earlier chunk, and may have changed a little since.
        if (percentage < 0
                || !counters.codeBit(Math.abs(exact - percentage) < 0.5 + 0.1 * context * percentage, 0, context)) {
            percentage = counters.codeSymbol(Math.clamp(Math.round(exact), 0, 100), PERCENTAGE_BITS, context);
            lastPercentages[slot] = (byte) (percentage + 1);
        }
        return (valueSums[percentage] + percentage) / (totalSums[percentage] + 100);
    }

    void addValue(long value, double total) {
        long percentage = Math.round(100 * (double) value / total);
        if (percentage >= 0 && percentage <= 100) {
            valueSums[(int) percentage] += (double) value;
            totalSums[(int) percentage] += total;
        }
    }
}
