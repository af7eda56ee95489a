package dev.carpool.storage.columnar;

import java.util.Arrays;

/** Numbers distinct tuples of 64-bit integers from 0, in the order of their first insertion. It is not thread-safe. */
final class TupleIndex {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final int width;
    private final boolean isAppending;

    /** Each slot holds the high half of a hash and an index plus 1, or 0 if it is empty. The hash's high bits select the slot. */
    private long[] slots = new long[16];

    private long[] tuples = {};
    private int size;

    /**
     * A tuple has one prefix, and one integer from each of vectorCount vectors.
     *
     * @param isAppending whether to take each run of equal tuples for a new tuple, without hashing it
     */
    TupleIndex(int vectorCount, boolean isAppending) {
        this.isAppending = isAppending;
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
        return Long.BYTES * ((long) slots.length + tuples.length);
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
        if (isAppending) {
            for (int run = 0; run < runCount; run++) {
                runs[run] = append(prefix, vectors, (int) runs[run]);
            }
        } else {
            addRows(prefix, vectors, runs, runCount);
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

    /** Replaces rows by the indexes of their tuples. Loading all first slots beforehand overlaps their cache misses. */
    private void addRows(long prefix, long[][] vectors, long[] rows, int count) {
        long[] hashes = ScanCursor.borrowVector();
        long[] firstEntries = ScanCursor.borrowVector();
        Arrays.fill(hashes, 0, count, mix(prefix));
        for (long[] vector : vectors) {
            for (int index = 0; index < count; index++) {
                hashes[index] = mix(hashes[index] + vector[(int) rows[index]]);
            }
        }
        int shift = Long.numberOfLeadingZeros(slots.length - 1);
        for (int index = 0; index < count; index++) {
            firstEntries[index] = slots[(int) (hashes[index] >>> shift)];
        }
        for (int index = 0; index < count; index++) {
            int row = (int) rows[index];
            rows[index] = isMatch(firstEntries[index], hashes[index], prefix, vectors, row)
                    ? (int) firstEntries[index] - 1
                    : add(hashes[index], prefix, vectors, row);
        }
        ScanCursor.returnVector(firstEntries);
        ScanCursor.returnVector(hashes);
    }

    private int add(long hash, long prefix, long[][] vectors, int row) {
        int mask = slots.length - 1;
        int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            if (isMatch(slots[slot], hash, prefix, vectors, row)) {
                return (int) slots[slot] - 1;
            }
        }
        slots[slot] = (hash >>> Integer.SIZE << Integer.SIZE) | (size + 1);
        return append(prefix, vectors, row);
    }

    private int append(long prefix, long[][] vectors, int row) {
        tuples[size * width] = prefix;
        for (int index = 0; index < vectors.length; index++) {
            tuples[size * width + 1 + index] = vectors[index][row];
        }
        return size++;
    }

    private boolean isMatch(long entry, long hash, long prefix, long[][] vectors, int row) {
        if ((entry ^ hash) >>> Integer.SIZE != 0 || entry == 0) {
            return false;
        }
        int position = ((int) entry - 1) * width;
        long difference = tuples[position] ^ prefix;
        for (int index = 0; index < vectors.length; index++) {
            difference |= tuples[position + 1 + index] ^ vectors[index][row];
        }
        return difference == 0;
    }

    private static long mix(long value) {
        long product = value * HASH_MULTIPLIER;
        return (product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER;
    }

    /** Makes room for a number of tuples. The entries keep their order, so growing writes the new slots sequentially. */
    private void reserve(int capacity) {
        if (capacity * width > tuples.length) {
            tuples = Arrays.copyOf(tuples, Math.max(capacity, 2 * size) * width);
        }
        if (!isAppending && 2 * capacity > slots.length) {
            long[] oldSlots = slots;
            slots = new long[Integer.highestOneBit(capacity) << 2];
            int mask = slots.length - 1;
            int entryCount = 0;
            for (long entry : oldSlots) {
                oldSlots[entryCount] = entry;
                entryCount += (int) Flags.isNonZero(entry);
            }
            for (int index = 0; index < entryCount; index++) {
                int slot = (int) (oldSlots[index] >>> Long.numberOfLeadingZeros(mask));
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = oldSlots[index];
            }
        }
    }
}
