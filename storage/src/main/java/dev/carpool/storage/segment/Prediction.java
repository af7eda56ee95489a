package dev.carpool.storage.segment;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes a column as its most common value, the most common value in each context where that differs, and the rows that
 * have another value. A row's context is the low bits of its value of a parent column, as a product is for its price.
 */
final class Prediction {
    private static final int MAX_CONTEXT_MASK = 0xffff;

    private static final int MAX_SAMPLE_ROWS = 2048;

    private final long[] values;
    private final int contextMask;
    private final long commonValue;
    private final long[] predictions;
    private final long[] contextBits;
    private final long[] exceptionBits;

    /** Without a parent, all rows have one context. */
    Prediction(long[] values, long @Nullable [] parent) {
        this.values = values;
        contextMask = parent == null ? 0 : chooseContextMask(parent);
        commonValue = voteOnSample(values);
        predictions = new long[contextMask + 1];
        Arrays.fill(predictions, commonValue);
        if (parent != null) {
            voteByContext(values, parent, predictions);
        }
        contextBits = findMismatches(predictions, predictions, new long[] {commonValue});
        exceptionBits = findMismatches(values, parent == null ? values : parent, predictions);
    }

    int getStoredValueCount() {
        return 1
                + BitSet.valueOf(contextBits).cardinality()
                + BitSet.valueOf(exceptionBits).cardinality();
    }

    /** Writes what {@link PredictedIntegers} reads. */
    void write(DataOutputStream output) throws IOException {
        output.writeInt(contextMask);
        output.writeLong(commonValue);
        SparseIntegers.write(output, contextBits, predictions);
        SparseIntegers.write(output, exceptionBits, values);
    }

    /** Parent values with the same low bits share a context, which only makes predictions worse. */
    private static int chooseContextMask(long[] parent) {
        long differingBits = 1;
        for (long value : parent) {
            differingBits |= value ^ parent[0];
        }
        return (int) (-1L >>> Long.numberOfLeadingZeros(differingBits)) & MAX_CONTEXT_MASK;
    }

    /** Chooses a value by the majority vote of Boyer and Moore. */
    private static long voteOnSample(long[] values) {
        long candidate = 0;
        int voteCount = 0;
        for (int row = 0; row < values.length; row += 1 + values.length / MAX_SAMPLE_ROWS) {
            candidate = voteCount == 0 ? values[row] : candidate;
            voteCount += candidate == values[row] ? 1 : -1;
        }
        return candidate;
    }

    /** Replaces the candidate of each context that occurs by the same vote. The loop has no branch on the values. */
    private static void voteByContext(long[] values, long[] contexts, long[] candidates) {
        int[] voteCounts = new int[candidates.length];
        for (int row = 0; row < values.length; row++) {
            int context = (int) contexts[row] & (candidates.length - 1);
            long difference = (candidates[context] ^ values[row]) & (-voteCounts[context] >> 31);
            candidates[context] = values[row] ^ difference;
            voteCounts[context] += 1 | (int) ((difference | -difference) >> 63);
        }
    }

    /** Returns a bitmap of the values that differ from their context's prediction. */
    private static long[] findMismatches(long[] values, long[] contexts, long[] predictions) {
        long[] words = new long[Math.ceilDiv(values.length, Long.SIZE)];
        for (int index = 0; index < words.length; index++) {
            long bits = 0;
            for (int row = Math.min(values.length, (index + 1) * Long.SIZE) - 1; row >= index * Long.SIZE; row--) {
                long difference = values[row] ^ predictions[(int) contexts[row] & (predictions.length - 1)];
                bits = bits << 1 | (difference | -difference) >>> 63;
            }
            words[index] = bits;
        }
        return words;
    }
}
