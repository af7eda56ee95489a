package dev.carpool.storage.version;

import dev.carpool.core.catalog.TableSchema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One validated change to a table.
 *
 * @param values one for each column, in the canonical text of {@code ValueParser}. A delete has only its key columns
 *     set, and a truncation has no values.
 * @param unchanged the values of an upsert that the source did not send; null if it sent all
 */
public record Change(
        String table,
        Operation operation,
        List<@Nullable String> values,
        @Nullable Unchanged unchanged) {
    private static final int OBJECT_OVERHEAD_BYTES = 48;

    /**
     * Columns that keep the values of the row that an update replaced. If the update changed the key, the delete of that
     * row must be in the same batch.
     *
     * @param previousRow a value for each column, of which only the key is read
     */
    public record Unchanged(List<Integer> columnIndexes, List<@Nullable String> previousRow) {}

    public Change(String table, Operation operation, List<@Nullable String> values) {
        this(table, operation, values, null);
    }

    /** What a change does. */
    public enum Operation {
        /** Replaces the row with the same primary key, or appends the row if there is none. */
        UPSERT,
        /** In a table without a primary key, it has all values and removes one identical row. */
        DELETE,
        TRUNCATE,
        /** Removes the rows that satisfy the change's only value, a DuckDB condition on the table's columns. */
        DELETE_WHERE
    }

    /** Returns the values of a row's primary key. */
    public static List<@Nullable String> getKey(TableSchema schema, List<@Nullable String> row) {
        List<@Nullable String> key = new ArrayList<>();
        for (String column : schema.primaryKey()) {
            key.add(row.get(schema.columns().indexOf(schema.getColumn(column))));
        }
        return key;
    }

    /** Returns the approximate heap size of the changes. */
    public static long estimateBytes(List<Change> changes) {
        long bytes = 0;
        for (Change change : changes) {
            bytes += OBJECT_OVERHEAD_BYTES;
            if (change.unchanged != null) {
                // The store reads these values, or the references of longer ones.
                bytes += (long) LargeValues.MAX_INLINE_BYTES
                        * change.unchanged.columnIndexes().size();
            }
            for (String value : change.values) {
                bytes += value == null ? Long.BYTES : OBJECT_OVERHEAD_BYTES + value.length();
            }
        }
        return bytes;
    }
}
