package dev.carpool.storage.segment;

import dev.carpool.storage.columnar.PackedColumn;

/** A sequence of integers in a page, among them {@link PackedColumn#NULL}, of which any part can be read. It is not thread-safe. */
interface StoredIntegers {
    /** Reading ascending indexes is fastest. */
    long readValue(int index);

    /** Writes count integers to the start of output. {@code start} is a multiple of 64. */
    default void readRange(int start, int count, long[] output) {
        for (int index = 0; index < count; index++) {
            output[index] = readValue(start + index);
        }
    }

    /** Returns the first index from start on, or else end, whose integer is at least key. The integers in between ascend. */
    default int findLowerBound(int start, int end, long key) {
        int low = start;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (readValue(middle) >= key) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
