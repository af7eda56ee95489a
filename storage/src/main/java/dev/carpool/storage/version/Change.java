package dev.carpool.storage.version;

import dev.carpool.core.catalog.TableSchema;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One validated change to a table.
 *
 * @param values one for each column, in the canonical text of {@code ValueParser}. A delete has only its key columns
 *     set, and a truncation has no values.
 */
public record Change(String table, Operation operation, List<@Nullable String> values) {
    private static final int OBJECT_OVERHEAD_BYTES = 48;

    /** What a change does. */
    public enum Operation {
        /** Replaces the row with the same primary key, or appends the row if there is none. */
        UPSERT,
        DELETE,
        TRUNCATE
    }

    /** Returns whether this change replaces or removes the row that has the key of {@code rowValues}. */
    public boolean affectsRow(TableSchema schema, List<@Nullable String> rowValues) {
        if (!table.equals(schema.name())) {
            return false;
        }
        for (int index = 0; operation != Operation.TRUNCATE && index < values.size(); index++) {
            if (!Objects.equals(values.get(index), rowValues.get(index))
                    && schema.primaryKey().contains(schema.columns().get(index).name())) {
                return false;
            }
        }
        return true;
    }

    /** Returns the row that this change leaves. */
    public Optional<List<@Nullable String>> findRow() {
        return operation == Operation.UPSERT ? Optional.of(values) : Optional.empty();
    }

    /** Returns the approximate heap size of the changes. */
    public static long estimateBytes(List<Change> changes) {
        long bytes = 0;
        for (Change change : changes) {
            bytes += OBJECT_OVERHEAD_BYTES;
            for (String value : change.values) {
                bytes += value == null ? 0 : OBJECT_OVERHEAD_BYTES + value.length();
            }
        }
        return bytes;
    }
}
