package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.ColumnStates.State;
import dev.carpool.core.catalog.ColumnStates.Status;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the values of pending columns in place, without a commit, so hubs keep the table's other columns. That is sound
 * only while no hub holds the old values. So if a column that has been readable turns out to differ, or disappears, the
 * same transaction starts a new incarnation.
 */
public final class ColumnFiller {
    private final StoreTables tables;
    private final CommitQueue queue;
    private final Consumer<Database.ConnectionFunction<StoreState>> writer;

    /** {@code writer} runs a transaction under the store's lock, after the pending commits. */
    ColumnFiller(StoreTables tables, CommitQueue queue, Consumer<Database.ConnectionFunction<StoreState>> writer) {
        this.tables = tables;
        this.queue = queue;
        this.writer = writer;
    }

    /** Changes only the status. A column without a first version needs {@link #markReadable} to become readable. */
    public void setStatus(String table, String column, Status status) {
        if (tables.getState().columnStates().getState(table, column).status() == status) {
            return;
        }
        writer.accept(_ -> {
            StoreState state = status.isRefused() ? revokeValues(tables.getState(), table, column) : tables.getState();
            long firstVersion = state.columnStates().getState(table, column).firstVersion();
            return state.withColumnStates(
                    state.columnStates().withState(new State(table, column, status, firstVersion)));
        });
    }

    /**
     * Makes a column readable from the latest commit on. If that is too old or was closed, it adds an empty one first.
     *
     * @param sourceMicros a time at which the source had these values, and which the stream has passed
     */
    public void markReadable(String table, String column, Status status, long sourceMicros) {
        long commitVersion = tables.getState().progress().commitVersion();
        if (commitVersion < sourceMicros || commitVersion <= tables.getState().closedBound()) {
            queue.addEmptyCommit(sourceMicros);
        }
        writer.accept(_ -> {
            StoreState state = tables.getState();
            return state.withColumnStates(state.columnStates()
                    .withState(new State(table, column, status, state.progress().commitVersion())));
        });
    }

    /** Returns whether a commit after {@code version} has replaced or deleted a row, which no backfill sees. */
    public boolean hasRemovedRows(String table, long version) {
        return tables.hasRemovedRows(tables.getTable(table), version);
    }

    /** Tracks one backfill at a time, until {@link #stopTracking}. */
    public InheritedKeys trackInheritedKeys(TableSchema table, List<ColumnSchema> columns) {
        InheritedKeys keys = new InheritedKeys(
                table, columns.stream().map(table.columns()::indexOf).toList());
        tables.setChangeObserver(keys::observe);
        return keys;
    }

    public void stopTracking() {
        tables.setChangeObserver(_ -> {});
    }

    /** Gives every current row one value, in canonical text. */
    public void fillConstant(TableSchema schema, ColumnSchema column, @Nullable String value) {
        String valueSql = "CAST(%s AS %s)"
                .formatted(
                        value == null ? "NULL" : SqlText.quoteLiteral(value),
                        column.type().getDuckDbType());
        writer.accept(
                connection -> updateColumn(connection, tables.getState(), schema, column, valueSql, "WHERE true"));
    }

    /**
     * Fills the rows that no commit after maxVersion has written.
     *
     * @param rows the canonical text of the primary key, then of the columns
     */
    public void fillRows(
            TableSchema schema, List<ColumnSchema> columns, List<List<@Nullable String>> rows, long maxVersion) {
        VersionedTable table = tables.getTable(schema.name());
        writer.accept(connection -> {
            List<ColumnSchema> stagedColumns = Stream.concat(table.getKeyColumns().stream(), columns.stream())
                    .toList();
            StagingTable staging = new StagingTable(connection, stagedColumns);
            for (List<@Nullable String> row : rows) {
                staging.append(table.storeLargeValues(stagedColumns, row));
            }
            String joinSql = "FROM %s s WHERE %s AND t.%s <= %d"
                    .formatted(staging.finish(), table.getKeyJoinSql("t", "s"), VersionedTable.ADDED, maxVersion);
            StoreState state = tables.getState();
            for (ColumnSchema column : columns) {
                state = updateColumn(connection, state, schema, column, "s." + quoteIdentifier(column.name()), joinSql);
            }
            staging.drop();
            return state;
        });
    }

    private StoreState updateColumn(
            Connection connection,
            StoreState state,
            TableSchema schema,
            ColumnSchema column,
            String valueSql,
            String rowsSql)
            throws SQLException {
        VersionedTable table = tables.getTable(schema.name());
        try (Statement statement = connection.createStatement()) {
            long rowCount = statement.executeLargeUpdate("UPDATE %s t SET %s %s AND %s IS DISTINCT FROM %s"
                    .formatted(
                            table.getLiveSql(),
                            ZeroSigns.getAssignmentSql(column, valueSql),
                            rowsSql,
                            table.getIdentitySql(column, ZeroSigns.getValueSql("t.", column)),
                            table.getIdentitySql(column, valueSql)));
            return rowCount == 0 ? state : revokeValues(state, schema.name(), column.name());
        }
    }

    private static StoreState revokeValues(StoreState state, String table, String column) {
        if (state.columnStates().getState(table, column).firstVersion() == ColumnStates.NO_VERSION) {
            return state;
        }
        return state.withNextIncarnation()
                .withColumnStates(state.columnStates()
                        .withState(new State(table, column, Status.PENDING, ColumnStates.NO_VERSION)));
    }
}
