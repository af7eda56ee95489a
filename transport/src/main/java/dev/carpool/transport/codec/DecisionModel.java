package dev.carpool.transport.codec;

/**
 * Codes binary decisions by logistic regression: the log odds are the sum of a few weights, one for each context. Each
 * weight has a variance and is updated as in a Kalman filter, so a rare context starts from what the common ones have
 * learned. Java's floating-point arithmetic is reproducible, so the decoder computes the same probabilities.
 */
public final class DecisionModel {
    private static final float MAX_LOGIT = 11;
    private static final int TABLE_SIZE = 1024;
    private static final int ONE = 1 << RangeCoder.PROBABILITY_BITS;
    private static final int[] PROBABILITIES = new int[TABLE_SIZE];

    /** A decision that was nearly certain has too little to teach to repay an update. */
    private static final float MIN_ERROR = 1f / 1024;

    /** Keeps the weights adapting to data that drifts. */
    private static final float VARIANCE_GROWTH = 1e-5f;

    static {
        for (int index = 0; index < TABLE_SIZE; index++) {
            double probability = 1 / (1 + StrictMath.exp((1 - (2.0 * index + 1) / TABLE_SIZE) * MAX_LOGIT));
            PROBABILITIES[index] = Math.clamp(Math.round(probability * ONE), 1, ONE - 1);
        }
    }

    private final RangeCoder coder;
    private final float firstVariance;
    private final float otherVariance;

    /** Pairs of a weight and its variance minus the initial variance, so that a new array needs no initialization. */
    private final float[] weights;

    /** A weight is always either the first of a decision or one of the others, whose initial variances differ. */
    public DecisionModel(RangeCoder coder, int weightCount, float firstVariance, float otherVariance) {
        this.coder = coder;
        this.firstVariance = firstVariance;
        this.otherVariance = otherVariance;
        this.weights = new float[2 * weightCount];
    }

    /** Codes a bit with two weights. {@code bias} is the log odds before any learning. */
    public boolean codeBit(boolean bit, float bias, int first, int second) {
        float[] table = weights;
        int probability = getProbability(bias + table[2 * first] + table[2 * second]);
        boolean result = coder.codeBit(bit, probability);
        float error = ((result ? ONE : 0) - probability) * (1f / ONE);
        if (Math.abs(error) > MIN_ERROR) {
            float curvature = Math.abs(error) - error * error;
            float variance0 = table[2 * first + 1] + firstVariance;
            float variance1 = table[2 * second + 1] + otherVariance;
            float gain = 1 / (1 + curvature * (variance0 + variance1));
            updateWeight(table, first, variance0, error * gain, curvature * gain);
            updateWeight(table, second, variance1, error * gain, curvature * gain);
        }
        return result;
    }

    /** Codes a bit with four weights. */
    public boolean codeBit(boolean bit, float bias, int first, int second, int third, int fourth) {
        float[] table = weights;
        int probability =
                getProbability((bias + table[2 * first] + table[2 * second]) + (table[2 * third] + table[2 * fourth]));
        boolean result = coder.codeBit(bit, probability);
        float error = ((result ? ONE : 0) - probability) * (1f / ONE);
        if (Math.abs(error) > MIN_ERROR) {
            float curvature = Math.abs(error) - error * error;
            float variance0 = table[2 * first + 1] + firstVariance;
            float variance1 = table[2 * second + 1] + otherVariance;
            float variance2 = table[2 * third + 1] + otherVariance;
            float variance3 = table[2 * fourth + 1] + otherVariance;
            float gain = 1 / (1 + curvature * ((variance0 + variance1) + (variance2 + variance3)));
            updateWeight(table, first, variance0, error * gain, curvature * gain);
            updateWeight(table, second, variance1, error * gain, curvature * gain);
            updateWeight(table, third, variance2, error * gain, curvature * gain);
            updateWeight(table, fourth, variance3, error * gain, curvature * gain);
        }
        return result;
    }

    private static int getProbability(float logit) {
        int index = (int) (logit * (TABLE_SIZE / (2 * MAX_LOGIT)) + TABLE_SIZE / 2f);
        return PROBABILITIES[Math.max(0, Math.min(TABLE_SIZE - 1, index))];
    }

    private static void updateWeight(float[] table, int index, float variance, float step, float information) {
        table[2 * index] += variance * step;
        table[2 * index + 1] += (VARIANCE_GROWTH - variance * variance) * information;
    }
}
