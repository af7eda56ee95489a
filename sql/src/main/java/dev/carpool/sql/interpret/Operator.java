package dev.carpool.sql.interpret;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A planned relational operator. It keeps no state, so any number of runs can share it. */
interface Operator {
    Rows execute(Execution execution);

    static Operator createProjection(Operator input, List<Scalar> items) {
        return execution -> {
            Rows rows = input.execute(execution);
            return new Rows(rows.rowCount(), Scalar.evaluateAll(items, rows, execution));
        };
    }

    static Operator createFilter(Operator input, Scalar predicate) {
        return execution -> {
            Rows rows = input.execute(execution);
            return execution.selectRows(rows, findMatchingRows(rows, predicate, execution));
        };
    }

    static int[] findMatchingRows(Rows rows, Scalar predicate, Execution execution) {
        @Nullable Object[] flags = predicate.evaluate(rows, execution).getValues();
        return IntStream.range(0, flags.length)
                .filter(row -> Boolean.TRUE.equals(flags[row]))
                .toArray();
    }

    static Operator createUnionAll(List<Operator> inputs) {
        return execution -> concatenateRows(
                inputs.stream().map(input -> input.execute(execution)).toList(), execution);
    }

    static Rows concatenateRows(List<Rows> parts, Execution execution) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        int rowCount = parts.stream().mapToInt(Rows::rowCount).sum();
        execution.reserveValues(rowCount);
        return new Rows(
                rowCount,
                IntStream.range(0, parts.getFirst().columns().size())
                        .mapToObj(index -> new LazyColumn(() -> {
                            execution.reserveValues(rowCount);
                            @Nullable Object[] values = new Object[rowCount];
                            int offset = 0;
                            for (Rows part : parts) {
                                System.arraycopy(
                                        part.columns().get(index).getValues(), 0, values, offset, part.rowCount());
                                offset += part.rowCount();
                            }
                            return values;
                        }))
                        .toList());
    }
}
