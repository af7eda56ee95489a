package dev.carpool.transport.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** Puts aggregate rows in the order that compresses best. */
public final class AggregateRowOrder {
    private static final int MAX_DIGIT_BITS = 11;

    /** The rank of each row's value, from 1, or 0 for NULL; and the greatest rank. */
    @SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
    private record Ranks(int[] ranks, int distinctCount) {}

    private AggregateRowOrder() {}

    /**
     * Returns the indexes of the keys from the most significant. The key with the most values is first, unless it is a
     * date, so that the history of one product or customer is a run of rows from which the codec learns its prices.
     */
    public static List<Integer> chooseKeyOrder(List<Long> distinctCounts, IntPredicate isDate) {
        List<Integer> order = new ArrayList<>();
        for (int key = 0; key < distinctCounts.size(); key++) {
            order.add(key);
        }
        order.sort(Comparator.<Integer, Long>comparing(distinctCounts::get).reversed());
        if (order.size() > 1 && isDate.test(order.getFirst())) {
            Collections.swap(order, 0, 1);
        }
        return order;
    }

    /** Returns the rows of a batch sorted by its first {@code keyCount} columns in the order of {@link #chooseKeyOrder}, NULLs first. */
    public static int[] sortRows(ColumnBatch aggregateRows, int keyCount, IntPredicate isDate) {
        List<Ranks> keys = new ArrayList<>();
        List<Long> distinctCounts = new ArrayList<>();
        for (ColumnVector key : aggregateRows.columns().subList(0, keyCount)) {
            keys.add(rankValues(IntegerColumn.from(key)));
            distinctCounts.add((long) keys.getLast().distinctCount());
        }
        int[] rows = new int[aggregateRows.rowCount()];
        Arrays.setAll(rows, row -> row);
        for (int key : chooseKeyOrder(distinctCounts, isDate).reversed()) {
            rows = sortByRank(rows, keys.get(key));
        }
        return rows;
    }

    /** Sorts the rows by the digits of their offsets from the minimum, and numbers the distinct values in that order. */
    private static Ranks rankValues(IntegerColumn column) {
        long[] values = column.values;
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        int[] rows = new int[values.length];
        for (int row = 0; row < rows.length; row++) {
            minimum = Math.min(minimum, values[row]);
            maximum = Math.max(maximum, values[row]);
            rows[row] = row;
        }
        int digitBits = Math.clamp(Integer.SIZE - Integer.numberOfLeadingZeros(rows.length), 4, MAX_DIGIT_BITS);
        int mask = (1 << digitBits) - 1;
        int[] ranks = new int[rows.length];
        for (int shift = 0; shift < Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum); shift += digitBits) {
            for (int row = 0; row < rows.length; row++) {
                ranks[row] = (int) ((values[row] - minimum) >>> shift) & mask;
            }
            rows = sortByRank(rows, new Ranks(ranks, mask));
        }
        int count = 0;
        for (int index = 0; index < rows.length; index++) {
            count += index == 0 || values[rows[index]] != values[rows[index - 1]] ? 1 : 0;
            ranks[rows[index]] = count;
        }
        column.nulls.stream().forEach(row -> ranks[row] = 0);
        return new Ranks(ranks, count);
    }

    /** A stable counting sort. */
    private static int[] sortByRank(int[] rows, Ranks key) {
        int[] starts = new int[key.distinctCount() + 2];
        for (int rank : key.ranks()) {
            starts[rank + 1]++;
        }
        for (int rank = 1; rank < starts.length; rank++) {
            starts[rank] += starts[rank - 1];
        }
        int[] sorted = new int[rows.length];
        for (int row : rows) {
            sorted[starts[key.ranks()[row]]++] = row;
        }
        return sorted;
    }
}
