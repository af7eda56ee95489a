package dev.carpool.sql.interpret;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds a column for each window function. The rows keep their order. */
record WindowOperator(Operator input, List<Call> calls) implements Operator {
    /** Which rows of its partition count towards the value of a row. */
    enum Frame {
        /** Those up to the row itself. With {@code count(*)} this is {@code row_number}. */
        THROUGH_ROW,
        /** Those up to its last peer. */
        THROUGH_PEERS,
        /** Those up to its first peer. With {@code count(*)} this is {@code rank}. */
        THROUGH_FIRST_PEER,
        /** The first of each group of peers, up to its own. With {@code count(*)} this is {@code dense_rank}. */
        FIRST_PEERS
    }

    /** A window function, as an aggregate over a frame. */
    record Call(AggregateFunction function, List<Scalar> partitionBy, List<SortOperator.Key> orderBy, Frame frame) {}

    @Override
    public Rows execute(Execution execution) {
        Rows rows = input.execute(execution);
        return rows.appendColumns(calls.stream()
                .map(call -> new LazyColumn(() -> evaluateCall(call, rows, execution)))
                .toList());
    }

    private static @Nullable Object[] evaluateCall(Call call, Rows rows, Execution execution) {
        int rowCount = rows.rowCount();
        execution.reserveValues((call.partitionBy.size() + 1L) * rowCount);
        int[] partitions = Grouping.groupRows(rowCount, Scalar.evaluateAll(call.partitionBy, rows, execution))
                .groups();
        Comparator<Integer> comparator = Comparator.<Integer>comparingInt(row -> partitions[row])
                .thenComparing(SortOperator.createComparator(call.orderBy, rows, execution));
        int[] order = SortOperator.findFirstRows(rowCount, rowCount, comparator);
        AggregateFunction function = call.function;
        @Nullable
        Object[] values = function.argument().evaluate(rows, execution).getValues();
        @Nullable Object[] results = new Object[rowCount];
        Object result = null;
        for (int start = 0, end; start < rowCount; start = end) {
            if (start == 0 || partitions[order[start]] != partitions[order[start - 1]]) {
                result = function.getInitialResult();
            }
            result = function.addValue(result, values[order[start]]);
            Object firstResult = result;
            for (end = start + 1;
                    end < rowCount
                            && call.frame != Frame.THROUGH_ROW
                            && comparator.compare(order[start], order[end]) == 0;
                    end++) {
                result = call.frame == Frame.FIRST_PEERS ? result : function.addValue(result, values[order[end]]);
            }
            for (int index = start; index < end; index++) {
                results[order[index]] = call.frame == Frame.THROUGH_FIRST_PEER ? firstResult : result;
            }
        }
        return results;
    }
}
