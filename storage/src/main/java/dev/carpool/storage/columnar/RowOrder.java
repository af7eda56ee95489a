package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.Arrays;

/** Sorts rows by columns that repeat their values. */
public final class RowOrder {
    private RowOrder() {}

    /** Returns rows in the ascending order of {@code keys[row]}. The sort is stable. */
    public static int[] sortRows(int[] rows, long[] keys) {
        long[] indexes = selectValues(keys, rows);
        if (isSorted(indexes, 0, indexes.length)) {
            return rows;
        }
        long[] distinctKeys = LongIndex.replaceWithIndexes(indexes);
        long[] sortedKeys = distinctKeys.clone();
        Arrays.sort(sortedKeys);
        int[] ranks = Arrays.stream(distinctKeys)
                .mapToInt(key -> Arrays.binarySearch(sortedKeys, key))
                .toArray();
        int[] positions = new int[ranks.length + 1];
        for (long index : indexes) {
            positions[ranks[(int) index] + 1]++;
        }
        for (int rank = 1; rank < positions.length; rank++) {
            positions[rank] += positions[rank - 1];
        }
        int[] sorted = new int[rows.length];
        for (int position = 0; position < rows.length; position++) {
            sorted[positions[ranks[(int) indexes[position]]]++] = rows[position];
        }
        return sorted;
    }

    public static long[] selectValues(long[] values, int[] rows) {
        long[] selected = new long[rows.length];
        for (int index = 0; index < rows.length; index++) {
            selected[index] = values[rows[index]];
        }
        return selected;
    }

    static boolean isSorted(long[] values, int start, int end) {
        for (int index = start + 1; index < end; index++) {
            if (values[index] < values[index - 1]) {
                return false;
            }
        }
        return true;
    }
}
