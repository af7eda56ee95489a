package dev.carpool.sql.interpret;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tables and the remaining budget of one run. The budget bounds both its heap and its time. */
final class Execution {
    private final Map<String, Rows> tables;
    private long remainingValueCount;

    /** Ends a run whose intermediate results are too large for the interpreter. */
    static final class BudgetExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;

        BudgetExceededException() {
            super(null, null, false, false);
        }
    }

    Execution(Map<String, Rows> tables, long maxValueCount) {
        this.tables = tables;
        remainingValueCount = maxValueCount;
    }

    Rows getTable(String name) {
        return Objects.requireNonNull(tables.get(name), name);
    }

    /** Call this before allocating {@code valueCount} values. */
    void reserveValues(long valueCount) {
        remainingValueCount -= valueCount;
        if (remainingValueCount < 0) {
            throw new BudgetExceededException();
        }
    }

    /** Returns a column whose value in each of {@code rowCount} rows is computed by the reader from {@code binder}. */
    LazyColumn createColumn(int rowCount, Supplier<RowReader> binder) {
        return new LazyColumn(() -> {
            reserveValues(rowCount);
            RowReader reader = binder.get();
            @Nullable Object[] values = new Object[rowCount];
            for (int row = 0; row < rowCount; row++) {
                values[row] = reader.read(row);
            }
            return values;
        });
    }

    /** Returns the values of the given rows of column, in their order. The row index -1 selects NULL. */
    LazyColumn selectRows(LazyColumn column, int[] rowIndexes) {
        return createColumn(rowIndexes.length, () -> {
            @Nullable Object[] values = column.getValues();
            return row -> rowIndexes[row] < 0 ? null : values[rowIndexes[row]];
        });
    }

    Rows selectRows(Rows rows, int[] rowIndexes) {
        List<LazyColumn> columns = new ArrayList<>(rows.columns().size());
        rows.columns().forEach(column -> columns.add(selectRows(column, rowIndexes)));
        return new Rows(rowIndexes.length, columns);
    }
}
