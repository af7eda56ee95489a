package dev.carpool.sql.interpret;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * GROUP BY. Its output has the input's columns, which are NULL unless they are keys, and then one for each call.
 *
 * @param groupingSets for each set, the indexes of its input columns
 */
record AggregateOperator(Operator input, List<List<Integer>> groupingSets, List<Call> calls) implements Operator {
    /** What adds an output column. */
    sealed interface Call {}

    /** An aggregate function. */
    record FunctionCall(AggregateFunction function) implements Call {}

    /** The function {@code grouping} of some input columns. */
    record GroupingCall(List<Integer> columnIndexes) implements Call {}

    @Override
    public Rows execute(Execution execution) {
        Rows rows = input.execute(execution);
        return Operator.concatenateRows(
                groupingSets.stream()
                        .map(keys -> aggregateRows(rows, keys, execution))
                        .toList(),
                execution);
    }

    private Rows aggregateRows(Rows rows, List<Integer> keys, Execution execution) {
        execution.reserveValues((keys.size() + 1L) * rows.rowCount());
        Grouping grouping = Grouping.groupRows(
                rows.rowCount(), keys.stream().map(rows.columns()::get).toList());
        int groupCount = grouping.groupCount();
        int[] firstRows = grouping.findFirstRows();
        LazyColumn nulls = execution.createColumn(groupCount, () -> _ -> null);
        List<LazyColumn> columns =
                new ArrayList<>(Collections.nCopies(rows.columns().size(), nulls));
        keys.forEach(key -> columns.set(key, execution.selectRows(rows.columns().get(key), firstRows)));
        for (Call call : calls) {
            columns.add(
                    switch (call) {
                        case FunctionCall(AggregateFunction function) ->
                            new LazyColumn(() -> {
                                execution.reserveValues(rows.rowCount());
                                return function.aggregateGroups(
                                        function.argument()
                                                .evaluate(rows, execution)
                                                .getValues(),
                                        grouping);
                            });
                        case GroupingCall(List<Integer> columnIndexes) -> {
                            Long mask = computeMask(columnIndexes, keys);
                            yield execution.createColumn(groupCount, () -> _ -> mask);
                        }
                    });
        }
        return new Rows(groupCount, columns);
    }

    private static long computeMask(List<Integer> columnIndexes, List<Integer> keys) {
        long mask = 0;
        for (Integer index : columnIndexes) {
            mask = 2 * mask + (keys.contains(index) ? 0 : 1);
        }
        return mask;
    }
}
