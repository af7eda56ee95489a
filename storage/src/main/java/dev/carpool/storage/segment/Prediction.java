package dev.carpool.storage.segment;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes a column as its most common value, the most common value in each context where that differs, and the rows that
 * have another value. A row's context is the low bits of its value of a parent column, as a product is for its price.
 */
final class Prediction {
    private static final int MAX_CONTEXT_MASK = 0xffff;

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
        commonValue = voteByContext(values, values, 0)[0];
        long[] contexts = parent == null ? values : parent;
        predictions = contextMask == 0 ? new long[] {commonValue} : voteByContext(values, contexts, contextMask);
        contextBits = new long[Math.ceilDiv(predictions.length, Long.SIZE)];
        exceptionBits = new long[Math.ceilDiv(values.length, Long.SIZE)];
        for (int row = 0; row < values.length; row++) {
            int context = (int) contexts[row] & contextMask;
            contextBits[context >>> 6] |= (predictions[context] != commonValue ? 1L : 0L) << context;
            exceptionBits[row >>> 6] |= (values[row] != predictions[context] ? 1L : 0L) << row;
        }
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

    /** Chooses each context's value by the majority vote of Boyer and Moore. */
    private static long[] voteByContext(long[] values, long[] contexts, int contextMask) {
        long[] candidates = new long[contextMask + 1];
        int[] votes = new int[candidates.length];
        for (int row = 0; row < values.length; row++) {
            int context = (int) contexts[row] & contextMask;
            candidates[context] = votes[context] == 0 ? values[row] : candidates[context];
            votes[context] += candidates[context] == values[row] ? 1 : -1;
        }
        return candidates;
    }
}
