package dev.carpool.storage.columnar;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The pairs of rows of two blocks whose keys are equal and not NULL, in the order of the left rows. */
final class HashJoin {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final double MAX_COMBINED_KEY = 0x1p62;

    int[] leftRows;
    int[] rightRows;
    private int pairCount;

    /** Throws {@link UnsupportedAggregationException} if there are more than maxPairCount pairs. */
    HashJoin(Block left, Block right, List<Column> leftKeys, List<Column> rightKeys, long maxPairCount) {
        List<PackedColumn> leftColumns = new ArrayList<>();
        List<PackedColumn> rightColumns = new ArrayList<>();
        for (int index = 0; index < leftKeys.size(); index++) {
            SqlType type = leftKeys.get(index).type();
            ValueDictionary dictionary = ValueDictionary.isOrderedInteger(type) ? null : new ValueDictionary(type);
            leftColumns.add(left.getColumn(new ColumnForm(leftKeys.get(index).name(), null, dictionary)));
            rightColumns.add(right.getColumn(new ColumnForm(rightKeys.get(index).name(), null, dictionary)));
        }
        long[] probeKeys = new long[left.getRowCount()];
        long[] buildKeys = new long[right.getRowCount()];
        double keyCount = 1;
        for (int index = 0; index < leftKeys.size(); index++) {
            keyCount = appendDigit(leftColumns.get(index), probeKeys, rightColumns.get(index), buildKeys, keyCount);
        }
        leftRows = new int[probeKeys.length];
        rightRows = new int[probeKeys.length];
        findPairs(probeKeys, buildKeys, maxPairCount);
        leftRows = Arrays.copyOf(leftRows, pairCount);
        rightRows = Arrays.copyOf(rightRows, pairCount);
    }

    /**
     * Appends one column to the combined keys, which are below keyCount, and returns their new bound. A key is negative
     * once a column is NULL, or outside the range of the other block's column.
     */
    private static double appendDigit(
            PackedColumn left, long[] leftKeys, PackedColumn right, long[] rightKeys, double keyCount) {
        long minimum = Math.max(Math.max(left.minimum, right.minimum), PackedColumn.NULL + 1);
        long maximum = Math.min(left.maximum, right.maximum);
        long span = maximum - minimum;
        long nullCode = left.dictionary == null ? -1 : left.dictionary.getNullCode();
        LongIndex numbers = maximum >= minimum && (span < 0 || keyCount * ((double) span + 1) >= MAX_COMBINED_KEY)
                ? new LongIndex()
                : null;
        LongIndex pairs = new LongIndex();
        LongIndex prefixes = new LongIndex();
        long[] values = ScanCursor.borrowVector();
        for (int side = 0; side < 2; side++) {
            long[] keys = side == 0 ? leftKeys : rightKeys;
            for (int start = 0; start < keys.length; start += values.length) {
                int count = Math.min(values.length, keys.length - start);
                (side == 0 ? left : right).readRange(start, count, values);
                if (nullCode >= 0) {
                    PackedColumn.replace(values, count, nullCode, PackedColumn.NULL);
                }
                if (numbers == null) {
                    appendValues(values, count, minimum, maximum, keys, start);
                }
                // Keys that would overflow are numbered instead.
                for (int index = 0; numbers != null && index < count; index++) {
                    long key = keys[start + index];
                    keys[start + index] = (key < 0 || values[index] == PackedColumn.NULL)
                            ? -1
                            : pairs.add(LongIndex.toPairKey(prefixes.add(key), numbers.add(values[index])));
                }
            }
        }
        ScanCursor.returnVector(values);
        return numbers != null ? pairs.getSize() : maximum < minimum ? 1 : keyCount * ((double) span + 1);
    }

    private static void appendValues(long[] values, int count, long minimum, long maximum, long[] keys, int start) {
        long radix = maximum - minimum + 1;
        for (int index = 0; index < count; index++) {
            long key = keys[start + index];
            long isOutside = Flags.isLess(values[index], minimum) | Flags.isLess(maximum, values[index]);
            keys[start + index] = (key * radix + values[index] - minimum) | -isOutside | (key >> 63);
        }
    }

    private void findPairs(long[] probeKeys, long[] buildKeys, long maxPairCount) {
        // Each slot has its last row plus 1, and each row the previous one of its slot.
        int[] lastRows = new int[Integer.highestOneBit(buildKeys.length + 1) << 2];
        int[] previousRows = new int[buildKeys.length];
        int shift = Long.numberOfLeadingZeros(lastRows.length - 1);
        for (int row = 0; row < buildKeys.length; row++) {
            if (buildKeys[row] >= 0) {
                int slot = (int) ((buildKeys[row] * HASH_MULTIPLIER) >>> shift);
                previousRows[row] = lastRows[slot];
                lastRows[slot] = row + 1;
            }
        }
        // Loading all first candidates beforehand overlaps their cache misses.
        int[] candidates = new int[probeKeys.length];
        for (int row = 0; row < probeKeys.length; row++) {
            candidates[row] = lastRows[(int) ((probeKeys[row] * HASH_MULTIPLIER) >>> shift)];
        }
        for (int row = 0; row < probeKeys.length; row++) {
            for (int other = candidates[row] - 1; other >= 0; other = previousRows[other] - 1) {
                if (buildKeys[other] == probeKeys[row]) {
                    addPair(row, other, maxPairCount);
                }
            }
        }
    }

    private void addPair(int leftRow, int rightRow, long maxPairCount) {
        if (pairCount == leftRows.length) {
            if (pairCount >= maxPairCount) {
                throw new UnsupportedAggregationException("A join has too many rows: rowCount=" + pairCount);
            }
            leftRows = Arrays.copyOf(leftRows, (int) Math.min(2L * pairCount, maxPairCount));
            rightRows = Arrays.copyOf(rightRows, leftRows.length);
        }
        leftRows[pairCount] = leftRow;
        rightRows[pairCount++] = rightRow;
    }
}
