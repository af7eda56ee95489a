package dev.carpool.sql.interpret;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnVector;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A column that is computed at its first use. Like DuckDB, the interpreter therefore evaluates no unused column. A
 * column from {@link #decode} is thread-safe, and keeps its join index for all queries that read it.
 */
public final class LazyColumn {
    private final Supplier<@Nullable Object[]> computation;
    private volatile @Nullable Object @Nullable [] values;
    private volatile @Nullable JoinIndex index;

    LazyColumn(Supplier<@Nullable Object[]> computation) {
        this.computation = computation;
    }

    /** Returns the concatenation of vectors, which hold values of type. */
    public static LazyColumn decode(SqlType type, List<ColumnVector> vectors) {
        return new LazyColumn(() -> {
            @Nullable
            Object[] values =
                    new Object[vectors.stream().mapToInt(ColumnVector::size).sum()];
            int index = 0;
            for (ColumnVector vector : vectors) {
                for (int row = 0; row < vector.size(); row++) {
                    values[index++] = vector.isNull(row) ? null : DuckDbValues.decodeValue(vector, row, type);
                }
            }
            return values;
        });
    }

    @Nullable
    Object[] getValues() {
        @Nullable Object[] result = values;
        if (result == null) {
            result = computation.get();
            values = result;
        }
        return result;
    }

    JoinIndex getIndex() {
        JoinIndex result = index;
        if (result == null) {
            result = new JoinIndex(getValues());
            index = result;
        }
        return result;
    }
}
