package dev.carpool.core.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A small table whose rows travel with each query that reads it.
 *
 * @param rows values of exactly the columns' types, in PostgreSQL's text format
 */
public record InlineTable(List<ResultColumn> columns, List<List<@Nullable String>> rows) {
    /** Returns the characters of a row's values, plus one for each value. */
    public static long getLength(List<@Nullable String> row) {
        return row.stream()
                .mapToLong(value -> 1 + (value == null ? 0 : value.length()))
                .sum();
    }
}
