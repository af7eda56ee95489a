package dev.carpool.storage.columnar;

import java.util.Arrays;

/** Numbers distinct tuples of 64-bit integers from 0, in the order of their first insertion. It is not thread-safe. */
final class TupleIndex {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final int width;

    /** Each slot holds an index plus 1, or 0 if it is empty. */
    private int[] slots = new int[16];

    private long[] tuples = {};
    private int size;

    /** A tuple has one prefix, and one integer from each of vectorCount vectors. */
    TupleIndex(int vectorCount) {
        width = vectorCount + 1;
    }

    int size() {
        return size;
    }

    void clear() {
        if (size > 0) {
            Arrays.fill(slots, 0);
            size = 0;
        }
    }

    long getPrefix(int index) {
        return tuples[index * width];
    }

    long getValue(int index, int vectorIndex) {
        return tuples[index * width + 1 + vectorIndex];
    }

    long getByteCount() {
        return (long) Integer.BYTES * slots.length + (long) Long.BYTES * tuples.length;
    }

    /** Writes the index of each row's tuple, and adds the new tuples. A run of equal tuples is hashed once. */
    void addAll(long prefix, long[][] vectors, int count, long[] indexes) {
        // Until the last loop, indexes holds a flag for each row that starts a run.
        Arrays.fill(indexes, 0, count, 0);
        indexes[0] = 1;
        for (long[] vector : vectors) {
            flagChanges(vector, count, indexes);
        }
        long[] runs = ScanCursor.borrowVector();
        int runCount = 0;
        for (int row = 0; row < count; row++) {
            runs[runCount] = row;
            runCount += (int) indexes[row];
        }
        reserve(size + runCount);
        for (int run = 0; run < runCount; run++) {
            runs[run] = add(prefix, vectors, (int) runs[run]);
        }
        int run = -1;
        for (int row = 0; row < count; row++) {
            run += (int) indexes[row];
            indexes[row] = runs[run];
        }
        ScanCursor.returnVector(runs);
    }

    private static void flagChanges(long[] vector, int count, long[] flags) {
        for (int row = 1; row < count; row++) {
            flags[row] |= Flags.isNonZero(vector[row] ^ vector[row - 1]);
        }
    }

    /** Writes the tuple after the last one, where it stays if it is new. */
    private int add(long prefix, long[][] vectors, int row) {
        int position = size * width;
        tuples[position] = prefix;
        for (int index = 0; index < vectors.length; index++) {
            tuples[position + 1 + index] = vectors[index][row];
        }
        int slot = findSlot(position);
        if (slots[slot] == 0) {
            slots[slot] = ++size;
        }
        return slots[slot] - 1;
    }

    private int findSlot(int position) {
        long first = tuples[position];
        long last = tuples[position + width - 1];
        long hash = first * HASH_MULTIPLIER;
        for (int index = 1; index < width - 1; index++) {
            hash = (Long.rotateLeft(hash, 31) + tuples[position + index]) * HASH_MULTIPLIER;
        }
        hash = (Long.rotateLeft(hash, 31) + last) * HASH_MULTIPLIER;
        int mask = slots.length - 1;
        int slot = (int) (((hash ^ (hash >>> 32)) * HASH_MULTIPLIER) >>> 32) & mask;
        for (int entry = slots[slot]; entry != 0; entry = slots[slot]) {
            int other = (entry - 1) * width;
            if (tuples[other + width - 1] == last
                    && tuples[other] == first
                    && (width <= 2 || areInnerValuesEqual(position, other))) {
                break;
            }
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private boolean areInnerValuesEqual(int position, int other) {
        return Arrays.equals(tuples, position + 1, position + width - 1, tuples, other + 1, other + width - 1);
    }

    private void reserve(int capacity) {
        if (capacity * width > tuples.length) {
            tuples = Arrays.copyOf(tuples, Math.max(capacity, 2 * size) * width);
        }
        if (2 * capacity > slots.length) {
            slots = new int[Integer.highestOneBit(capacity) << 3];
            for (int index = 0; index < size; index++) {
                slots[findSlot(index * width)] = index + 1;
            }
        }
    }
}
