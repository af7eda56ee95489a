package dev.carpool.transport.codec;

/**
 * Codes a positive number relative to a pivot, its expected size. Decisions find the octave above or below the pivot
 * and a part of that octave, and the remainder is uniform. Numbers of all sizes therefore teach one distribution.
 */
final class MagnitudeModel {
    private static final int PIVOT_CLASS_COUNT = 8;
    private static final int MAX_PIVOT_LOG = 60;
    private static final int MAX_STEP = 5;
    private static final int ABOVE = 0;
    private static final int BELOW = MAX_STEP + 1;
    private static final int SPLIT = 2 * BELOW;
    private static final int SPLITS_PER_OCTAVE = 4;
    private static final int TREE_SIZE = SPLIT + SPLITS_PER_OCTAVE * SPLIT;
    private static final float SHARED_VARIANCE = 0.4f;
    private static final float HINT_VARIANCE = 0.1f;
    private static final float UPPER_HALF_BIAS = -0.3f;

    /** The prior log odds of one more octave, by the number of octaves so far. Outliers tend to be far. */
    private static final float[] STEP_BIASES = {0, -0.5f, -0.8f, -0.5f, 0, 1};

    private final RangeCoder coder;
    private final DecisionModel decisions;
    private final int sharedRowCount;
    private int sharedRow;
    private int hintRow;

    MagnitudeModel(RangeCoder coder, int hintCount, int branchCount) {
        this.coder = coder;
        this.sharedRowCount = branchCount * PIVOT_CLASS_COUNT;
        this.decisions =
                new DecisionModel(coder, (sharedRowCount + 2 * hintCount) * TREE_SIZE, SHARED_VARIANCE, HINT_VARIANCE);
    }

    /** {@code magnitude} is from 1 to Long.MAX_VALUE, and {@code expectedLog} estimates its logarithm. */
    long codeMagnitude(long magnitude, float expectedLog, int branch, int hint) {
        long pivot = expectedLog < 1
                ? 2
                : (long) (Logarithms.exp2(expectedLog < MAX_PIVOT_LOG ? expectedLog : MAX_PIVOT_LOG) + 0.7f);
        int pivotClass = pivot > 2
                ? (int) Math.min(pivot + 1, PIVOT_CLASS_COUNT - 1)
                : Math.max(0, Math.min(3, (int) (expectedLog * 3.2f)));
        sharedRow = (branch * PIVOT_CLASS_COUNT + pivotClass) * TREE_SIZE;
        hintRow = (sharedRowCount + 2 * hint + (pivot > 2 ? 1 : 0)) * TREE_SIZE;
        long low;
        long high;
        int octave;
        if (codeBit(magnitude >= pivot, 0, ABOVE)) {
            int step = 1;
            for (low = pivot; low <= Long.MAX_VALUE / 2; low *= 2, step = Math.min(step + 1, MAX_STEP)) {
                if (!codeBit(magnitude >= 2 * low, STEP_BIASES[step], ABOVE + step)) {
                    break;
                }
            }
            high = low <= Long.MAX_VALUE / 2 ? 2 * low - 1 : Long.MAX_VALUE;
            octave = ABOVE + step;
        } else {
            int step = 1;
            for (high = pivot - 1; high > 1; high /= 2, step = Math.min(step + 1, MAX_STEP)) {
                if (!codeBit(magnitude <= high / 2, 0, BELOW + step)) {
                    break;
                }
            }
            low = high / 2 + 1;
            octave = BELOW + step;
        }
        int splits = SPLIT + SPLITS_PER_OCTAVE * octave;
        for (int node = 1; low < high && node < SPLITS_PER_OCTAVE; ) {
            long middle = low + (high - low) / 2;
            boolean isUpper = codeBit(magnitude > middle, UPPER_HALF_BIAS, splits + node);
            low = isUpper ? middle + 1 : low;
            high = isUpper ? high : middle;
            node = 2 * node + (isUpper ? 1 : 0);
        }
        return low == high ? low : low + coder.codeUniform(magnitude - low, high - low);
    }

    private boolean codeBit(boolean bit, float bias, int node) {
        return decisions.codeBit(bit, bias, sharedRow + node, hintRow + node);
    }
}
