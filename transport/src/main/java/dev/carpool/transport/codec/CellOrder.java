package dev.carpool.transport.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** Puts cells in the order that compresses best. */
public final class CellOrder {
    /** The rank of each row's value, from 1, or 0 for NULL; and the greatest rank. */
    @SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
    private record Ranks(int[] ranks, int distinctCount) {}

    private CellOrder() {}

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

    /** Sorts a batch by its first {@code keyCount} columns, in the order of {@link #chooseKeyOrder}, with NULLs first. */
    public static ColumnBatch sortCells(ColumnBatch cells, int keyCount, IntPredicate isDate) {
        List<Ranks> keys = new ArrayList<>();
        List<Long> distinctCounts = new ArrayList<>();
        for (ColumnVector key : cells.columns().subList(0, keyCount)) {
            keys.add(rankValues(IntegerColumn.from(key)));
            distinctCounts.add((long) keys.getLast().distinctCount());
        }
        int[] rows = new int[cells.rowCount()];
        Arrays.setAll(rows, row -> row);
        for (int key : chooseKeyOrder(distinctCounts, isDate).reversed()) {
            rows = sortRows(rows, keys.get(key));
        }
        List<ColumnVector> columns = new ArrayList<>();
        for (ColumnVector column : cells.columns()) {
            columns.add(column.selectRows(rows));
        }
        return new ColumnBatch(cells.rowCount(), columns);
    }

    private static Ranks rankValues(IntegerColumn column) {
        long[] distinct = column.values.clone();
        Arrays.sort(distinct);
        int count = 0;
        for (long value : distinct) {
            if (count == 0 || value != distinct[count - 1]) {
                distinct[count++] = value;
            }
        }
        int[] ranks = new int[distinct.length];
        for (int row = 0; row < ranks.length; row++) {
            ranks[row] = column.nulls.get(row) ? 0 : 1 + Arrays.binarySearch(distinct, 0, count, column.values[row]);
        }
        return new Ranks(ranks, count);
    }

    /** A stable counting sort. */
    private static int[] sortRows(int[] rows, Ranks key) {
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
