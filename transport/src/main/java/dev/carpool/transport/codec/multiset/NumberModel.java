package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.DecisionModel;
import dev.carpool.transport.codec.Logarithms;
import dev.carpool.transport.codec.RangeCoder;

/** Codes magnitudes by their bit length, relative to an expected length, and then by their leading bits. */
public final class NumberModel {
    static final int CONTEXT_COUNT = 16;

    private static final int MAX_STEP = 7;
    private static final int MODELLED_BITS = 2;

    /** For each length: the decisions to go beyond it upwards and downwards, and the tree of its leading bits. */
    private static final int DECISION_COUNT = 2 + (1 << MODELLED_BITS);

    private static final int RELATIVE_SIZE = (2 * MAX_STEP + 1) * DECISION_COUNT;
    private static final int LENGTH_COUNT = 16;
    private static final int ABSOLUTE_SIZE = LENGTH_COUNT * DECISION_COUNT;
    private static final int FRACTION_COUNT = 4;

    private final RangeCoder coder;
    private final DecisionModel decisions;
    private final float[] biases = new float[CONTEXT_COUNT];
    private final int[] useCounts = new int[CONTEXT_COUNT];
    private int context;
    private int pivot;
    private int fraction;

    public NumberModel(RangeCoder coder) {
        this.coder = coder;
        decisions = new DecisionModel(
                coder,
                (FRACTION_COUNT + CONTEXT_COUNT) * RELATIVE_SIZE + (1 + CONTEXT_COUNT) * ABSOLUTE_SIZE,
                0.5f,
                0.25f);
    }

    /** Codes an unsigned value other than 0, whose logarithm is expected to differ from {@code sizeLog} by a constant. */
    public long codeMagnitude(long value, float sizeLog, int valueContext) {
        int quarters = Math.clamp(
                (int) (FRACTION_COUNT * (sizeLog + biases[valueContext] + 0.5f)),
                FRACTION_COUNT,
                FRACTION_COUNT * Long.SIZE - 1);
        context = valueContext;
        pivot = quarters / FRACTION_COUNT;
        fraction = quarters % FRACTION_COUNT;
        int actual = RangeCoder.getLength(value) - 1;
        int exponent = useCounts[context] == 0 ? coder.codeIndex(actual, Long.SIZE) : codeExponent(actual);
        long result = 1;
        int remaining = exponent;
        for (; remaining > 0 && result < 1 << MODELLED_BITS; remaining--) {
            result = 2 * result + (codeBit((value >>> (remaining - 1) & 1) != 0, exponent, 2 + (int) result) ? 1 : 0);
        }
        if (remaining > 0) {
            long mask = (1L << remaining) - 1;
            result = result << remaining | coder.codeUniform(value & mask, mask);
        }
        useCounts[context] = Math.min(useCounts[context] + 1, 1024);
        biases[context] += (Logarithms.log2Magnitude(result) - sizeLog - biases[context]) / useCounts[context];
        return result;
    }

    private int codeExponent(int actual) {
        boolean isHigh = codeBit(actual >= pivot, pivot, 2);
        int exponent = isHigh ? pivot : pivot - 1;
        int limit = isHigh ? Long.SIZE - 1 : 0;
        while (exponent != limit && codeBit(actual != exponent, exponent, isHigh ? 1 : 0)) {
            exponent += isHigh ? 1 : -1;
        }
        return exponent;
    }

    private boolean codeBit(boolean bit, int exponent, int node) {
        int relative = (Math.max(-MAX_STEP, Math.min(MAX_STEP, exponent - pivot)) + MAX_STEP) * DECISION_COUNT + node;
        int absolute =
                (FRACTION_COUNT + CONTEXT_COUNT) * RELATIVE_SIZE + exponent % LENGTH_COUNT * DECISION_COUNT + node;
        return decisions.codeBit(
                bit,
                0,
                fraction * RELATIVE_SIZE + relative,
                (FRACTION_COUNT + context) * RELATIVE_SIZE + relative,
                absolute,
                (1 + context) * ABSOLUTE_SIZE + absolute);
    }
}
