package dev.carpool.sql.interpret;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** ORDER BY, LIMIT and OFFSET. Rows with equal keys keep their order. */
record SortOperator(Operator input, List<Key> keys, int limit, int offset) implements Operator {
    /** A heap of the best rows is faster than a sort if it holds at most this fraction of the rows. */
    private static final int MIN_ROWS_PER_HEAP_ENTRY = 8;

    /** An ORDER BY item. */
    record Key(Scalar value, boolean isDescending, boolean isNullsFirst) {}

    @Override
    public Rows execute(Execution execution) {
        Rows rows = input.execute(execution);
        int end = (int) Math.min(rows.rowCount(), (long) limit + offset);
        int[] order = findFirstRows(rows.rowCount(), end, createComparator(keys, rows, execution));
        return execution.selectRows(rows, Arrays.copyOfRange(order, Math.min(offset, end), end));
    }

    /** Returns a comparator of row indexes. */
    static Comparator<Integer> createComparator(List<Key> keys, Rows rows, Execution execution) {
        execution.reserveValues((keys.size() + 1L) * rows.rowCount());
        List<@Nullable Object[]> columns = new ArrayList<>(keys.size());
        keys.forEach(key -> columns.add(key.value.evaluate(rows, execution).getValues()));
        return (leftRow, rightRow) -> {
            for (int index = 0; index < columns.size(); index++) {
                @Nullable Object[] values = columns.get(index);
                int order = compareKeys(values[leftRow], values[rightRow], keys.get(index));
                if (order != 0) {
                    return order;
                }
            }
            return 0;
        };
    }

    private static int compareKeys(@Nullable Object left, @Nullable Object right, Key key) {
        if (left == null || right == null) {
            return Boolean.compare((left == null) != key.isNullsFirst, (right == null) != key.isNullsFirst);
        }
        return key.isDescending ? DuckDbValues.compareValues(right, left) : DuckDbValues.compareValues(left, right);
    }

    /** Returns the indexes of the first {@code count} rows, or of more, in their order. */
    static int[] findFirstRows(int rowCount, int count, Comparator<Integer> comparator) {
        Comparator<Integer> totalOrder = comparator.thenComparing(Comparator.naturalOrder());
        List<Integer> rows = new ArrayList<>();
        if (count > 0 && count <= rowCount / MIN_ROWS_PER_HEAP_ENTRY) {
            PriorityQueue<Integer> heap = new PriorityQueue<>(count + 1, totalOrder.reversed());
            for (int row = 0; row < rowCount; row++) {
                if (heap.size() < count || comparator.compare(row, heap.element()) < 0) {
                    heap.add(row);
                }
                if (heap.size() > count) {
                    heap.remove();
                }
            }
            rows.addAll(heap);
        } else {
            for (int row = 0; row < rowCount; row++) {
                rows.add(row);
            }
        }
        rows.sort(totalOrder);
        return rows.stream().mapToInt(Integer::intValue).toArray();
    }
}
