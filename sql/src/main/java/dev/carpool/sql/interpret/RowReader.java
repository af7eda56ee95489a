package dev.carpool.sql.interpret;

import org.jspecify.annotations.Nullable;

/** Reads or computes a value by its row index. {@link DuckDbValues} lists the Java types. */
interface RowReader {
    @Nullable
    Object read(int row);
}
