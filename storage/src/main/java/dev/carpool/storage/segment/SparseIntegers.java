package dev.carpool.storage.segment;

import dev.carpool.storage.columnar.RunBitmap;
import java.io.DataOutputStream;
import java.io.IOException;

/** Integers at some indexes: a bitmap of the indexes, and then the integers. It is not thread-safe. */
record SparseIntegers(RankedBitmap indexes, PackedIntegers values) {
    static SparseIntegers open(PageReader page, int offset) {
        RankedBitmap indexes = new RankedBitmap(page, offset);
        return new SparseIntegers(indexes, new PackedIntegers(page, indexes.endOffset));
    }

    /** Writes the values whose bits are set. */
    static void write(DataOutputStream output, long[] words, long[] values) throws IOException {
        RankedBitmap.write(output, words);
        PackedIntegers.write(output, new RunBitmap(words).selectRunValues(values));
    }

    /** Returns the integer at the last index up to the given one. */
    long readFloorValue(int index) {
        return values.readValue(indexes.countBitsBefore(index) - (indexes.isSet(index) ? 0 : 1));
    }

    /**
     * Overwrites those of count values that have an integer here.
     *
     * @param start the index of the first value, a multiple of 64
     * @param scratch has room for count integers
     */
    void overwriteValues(int start, int count, long[] output, long[] scratch) {
        int first = indexes.countBitsBefore(start);
        int last = start + count - 1;
        values.readRange(first, indexes.countBitsBefore(last) + (indexes.isSet(last) ? 1 : 0) - first, scratch);
        int next = 0;
        for (int offset = 0; offset < count; offset += Long.SIZE) {
            long bits = indexes.readWord((start + offset) >>> 6) & (-1L >>> Math.max(0, offset + Long.SIZE - count));
            for (; bits != 0; bits &= bits - 1) {
                output[offset + Long.numberOfTrailingZeros(bits)] = scratch[next++];
            }
        }
    }
}
