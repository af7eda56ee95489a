package dev.carpool.gateway.catalog;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster's queries, sites and sessions, as one user may see and signal them. */
public interface ClusterActivity {
    /** A cluster without any of them. */
    ClusterActivity NONE = new ClusterActivity() {
        @Override
        public List<Partition> readTable(String tableName) {
            return List.of();
        }

        @Override
        public boolean signalSession(int processId, boolean terminates) {
            return false;
        }
    };

    /**
     * Some rows of a table.
     *
     * @param conditionSql holds for all of them, so that DuckDB skips them under a contradicting filter
     * @param batches each passes its rows to its argument, and fits in memory
     */
    record Partition(String conditionSql, List<Consumer<Consumer<Row>>> batches) {}

    /** A row of a table. */
    @FunctionalInterface
    interface Row {
        /** Returns a text that DuckDB casts to the column's type. */
        @Nullable
        String getValue(String columnName);
    }

    /** Returns the current rows of one of {@link ActivityTables#NAMES}. */
    List<Partition> readTable(String tableName);

    /** Cancels a session's statement, or ends the session. Returns whether it exists. */
    boolean signalSession(int processId, boolean terminates);
}
