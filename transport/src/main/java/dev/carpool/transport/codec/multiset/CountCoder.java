package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.RangeCoder;
import java.util.Arrays;

/** Codes how many of some interchangeable rows take one side of a decision, which costs nothing for their order. */
final class CountCoder {
    private static final int PRECISION_BITS = 24;
    private static final int MAX_RADIUS = 4096;
    private static final int MIN_RADIUS = 4;
    private static final int ONE = 1 << RangeCoder.PROBABILITY_BITS;

    private final RangeCoder coder;
    private double[] cumulativeWeights = new double[4 * MIN_RADIUS];

    CountCoder(RangeCoder coder) {
        this.coder = coder;
    }

    /** Codes the successes among independent trials. {@code probability} is strictly between 0 and 1. */
    int codeBinomial(int count, int trialCount, float probability) {
        if (trialCount == 1) {
            return codeBit(count == 1, probability) ? 1 : 0;
        }
        if (trialCount == 2) {
            float rest = 1 - probability;
            return codePair(count, probability * probability, 2 * probability * rest, rest * rest);
        }
        return codeCount(count, trialCount, 0, trialCount, probability, probability, 1.0 - probability, 0);
    }

    /** Codes how many of the draws without replacement from two sets come from the left one. */
    int codeHypergeometric(int count, int drawCount, int leftSize, int rightSize) {
        int minimum = Math.max(0, drawCount - rightSize);
        int maximum = Math.min(drawCount, leftSize);
        if (drawCount == 2 && minimum < maximum) {
            return codePair(count, leftSize * (leftSize - 1f), 2f * leftSize * rightSize, rightSize * (rightSize - 1f));
        }
        return minimum == maximum
                ? minimum
                : codeCount(
                        count,
                        drawCount,
                        minimum,
                        maximum,
                        (float) leftSize / (leftSize + rightSize),
                        leftSize,
                        rightSize - drawCount + 1,
                        1);
    }

    /** Codes a count of two trials, which is the most common case, from the weights of 2, 1 and 0. */
    private int codePair(int count, float bothWeight, float oneWeight, float noneWeight) {
        float sameWeight = bothWeight + noneWeight;
        if (codeBit(count == 1, oneWeight / (oneWeight + sameWeight))) {
            return 1;
        }
        return codeBit(count == 2, bothWeight / sameWeight) ? 2 : 0;
    }

    private boolean codeBit(boolean bit, float probability) {
        return coder.codeBit(bit, 1 + (int) (probability * (ONE - 2)));
    }

    /**
     * In both distributions, P(k + 1) / P(k) is (n - k) / (k + 1) * (left - k * step) / (right + k * step). Counts
     * further than five standard deviations from the mean share an escape symbol.
     */
    private int codeCount(
            int count, int total, int minimum, int maximum, float share, double left, double right, int step) {
        int first = minimum;
        int last = maximum;
        if (maximum - minimum > MIN_RADIUS) {
            int mean = Math.clamp((int) (total * share + 0.5f), minimum, maximum);
            int radius = Math.min(MAX_RADIUS, MIN_RADIUS + (int) (5 * Math.sqrt(total * share * (1 - share))));
            first = Math.max(minimum, mean - radius);
            last = Math.min(maximum, mean + radius);
            if (cumulativeWeights.length < last - first + 2) {
                cumulativeWeights = new double[4 * radius];
            }
        }
        double[] cumulative = cumulativeWeights;
        int symbolCount = last - first + 1;
        double weight = 1;
        double sum = 1;
        cumulative[1] = 1;
        for (int value = first; value < last; value++) {
            weight *= (total - value) * (left - value * step) / ((value + 1) * (right + value * step));
            sum += weight;
            cumulative[value - first + 2] = sum;
            if (sum > 1e200) {
                // Draws that nearly exhaust the sets have a far smaller variance. Lower counts keep the least interval.
                Arrays.fill(cumulative, 0, value - first + 2, 0);
                weight = 1;
                sum = 1;
                cumulative[value - first + 2] = 1;
            }
        }
        int symbol = codeSymbol(count < first || count > last ? symbolCount : count - first, symbolCount, sum);
        return symbol < symbolCount
                ? first + symbol
                : minimum + coder.codeIndex(count - minimum, maximum - minimum + 1);
    }

    /** Every symbol, and the escape after the last, gets one unit of the range besides its share. */
    private int codeSymbol(int actual, int symbolCount, double sum) {
        double[] cumulative = cumulativeWeights;
        long unit = (coder.getRange() >>> PRECISION_BITS) + 1;
        double scale = (double) (coder.getRange() - (symbolCount + 2) * unit) / sum;
        int symbol = actual;
        if (coder.isDecoder()) {
            long position = coder.getPosition();
            symbol = 0;
            for (int next = 1; next <= symbolCount; next++) {
                symbol += (int) (((long) (cumulative[next] * scale) + next * unit - position - 1) >>> 63);
            }
        }
        long start = (long) (cumulative[symbol] * scale);
        coder.selectInterval(
                start + symbol * unit, (long) (cumulative[Math.min(symbol + 1, symbolCount)] * scale) - start + unit);
        return symbol;
    }
}
