package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sorts rows by columns that repeat their values. */
public final class RowOrder {
    private RowOrder() {}

    /** Returns rows in the ascending order of {@code keys[row]}. The sort is stable. */
    public static int[] sortRows(int[] rows, long[] keys) {
        long[] indexes = selectValues(keys, rows);
        if (isSorted(indexes, 0, indexes.length)) {
            return rows;
        }
        ValueBounds bounds = ValueBounds.compute(indexes);
        if (!bounds.hasNulls() && Long.compareUnsigned(bounds.maximum() - bounds.minimum(), 2L * rows.length) < 0) {
            for (int index = 0; index < indexes.length; index++) {
                indexes[index] -= bounds.minimum();
            }
            return sortByRank(rows, indexes, (int) (bounds.maximum() - bounds.minimum()) + 1);
        }
        long[] distinctKeys = LongIndex.replaceWithIndexes(indexes);
        long[] sortedKeys = distinctKeys.clone();
        Arrays.sort(sortedKeys);
        int[] ranks = Arrays.stream(distinctKeys)
                .mapToInt(key -> Arrays.binarySearch(sortedKeys, key))
                .toArray();
        Arrays.setAll(indexes, index -> ranks[(int) indexes[index]]);
        return sortByRank(rows, indexes, ranks.length);
    }

    /** Returns all rows in the stable order of their keys, or null if they are in that order already. */
    static int @Nullable [] findSortedRows(long[] keys) {
        return isSorted(keys, 0, keys.length)
                ? null
                : sortRows(IntStream.range(0, keys.length).toArray(), keys);
    }

    private static int[] sortByRank(int[] rows, long[] ranks, int rankCount) {
        int[] positions = new int[rankCount + 1];
        for (long rank : ranks) {
            positions[(int) rank + 1]++;
        }
        for (int rank = 1; rank < positions.length; rank++) {
            positions[rank] += positions[rank - 1];
        }
        int[] sorted = new int[rows.length];
        for (int position = 0; position < rows.length; position++) {
            sorted[positions[(int) ranks[position]]++] = rows[position];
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
