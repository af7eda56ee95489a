package dev.carpool.storage.segment;

import dev.carpool.storage.columnar.RowOrder;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Stores a column as the most common value in each context, and the exceptions. A row's context is its value of a parent
 * column, as a product is for its price, or else the same for all rows.
 */
final class Prediction {
    private static final int CONTEXT_MASK = 0xffff;

    private final long[] values;
    private final int[] contexts;
    private final long[] predictions;
    private final long[] exceptionBits;
    private int exceptionCount;

    /** The context of each row, numbered from 0. */
    static final class Contexts {
        private final int[] indexes;
        private final int count;

        private Contexts(int[] indexes, int count) {
            this.indexes = indexes;
            this.count = count;
        }

        static Contexts createConstant(int rowCount) {
            return new Contexts(new int[rowCount], 1);
        }

        /** Parent values with the same low bits share a context, which only makes predictions worse. */
        static Contexts of(long[] parentValues) {
            int[] ranks = new int[CONTEXT_MASK + 1];
            for (long value : parentValues) {
                ranks[(int) value & CONTEXT_MASK] = 1;
            }
            int count = 0;
            for (int slot = 0; slot < ranks.length; slot++) {
                int isUsed = ranks[slot];
                ranks[slot] = count;
                count += isUsed;
            }
            int[] indexes = new int[parentValues.length];
            for (int row = 0; row < indexes.length; row++) {
                indexes[row] = ranks[(int) parentValues[row] & CONTEXT_MASK];
            }
            return new Contexts(indexes, count);
        }
    }

    /** Chooses each context's value by the majority vote of Boyer and Moore. */
    Prediction(long[] values, Contexts rowContexts) {
        this.values = values;
        contexts = rowContexts.indexes;
        predictions = new long[rowContexts.count];
        int[] votes = new int[predictions.length];
        for (int row = 0; row < values.length; row++) {
            int context = contexts[row];
            predictions[context] = votes[context] == 0 ? values[row] : predictions[context];
            votes[context] += predictions[context] == values[row] ? 1 : -1;
        }
        exceptionBits = new long[Math.ceilDiv(values.length, Long.SIZE)];
        for (int row = 0; row < values.length; row++) {
            long difference = values[row] ^ predictions[contexts[row]];
            long isException = (difference | -difference) >>> 63;
            exceptionBits[row >>> 6] |= isException << row;
            exceptionCount += (int) isException;
        }
    }

    int getStoredValueCount() {
        return predictions.length + exceptionCount;
    }

    void write(DataOutputStream output) throws IOException {
        IntegerCodec.write(output, predictions);
        IntegerCodec.writeBits(output, exceptionBits);
        IntegerCodec.write(
                output,
                BitSet.valueOf(exceptionBits).stream()
                        .mapToLong(row -> values[row])
                        .toArray());
    }

    static long[] read(ByteBuffer input, Contexts rowContexts) {
        long[] values = RowOrder.selectValues(IntegerCodec.read(input, rowContexts.count), rowContexts.indexes);
        long[] exceptionBits = IntegerCodec.readBits(input, values.length);
        long[] exceptions = IntegerCodec.read(
                input, Arrays.stream(exceptionBits).mapToInt(Long::bitCount).sum());
        int next = 0;
        for (int word = 0; word < exceptionBits.length; word++) {
            for (long bits = exceptionBits[word]; bits != 0; bits &= bits - 1) {
                values[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = exceptions[next++];
            }
        }
        return values;
    }
}
