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
    private final Consumer<Database.ConnectionFunction<StoreState>> writer;

    /** {@code writer} runs a transaction under the store's lock, after the pending commits. */
    ColumnFiller(StoreTables tables, Consumer<Database.ConnectionFunction<StoreState>> writer) {
        this.tables = tables;
        this.writer = writer;
    }

    /** A column that becomes readable for the first time is so from the latest commit on. */
    public void setStatus(String table, String column, Status status) {
        if (tables.getState().columnStates().getState(table, column).status() == status) {
            return;
        }
        writer.accept(_ -> {
            StoreState state =
                    status == Status.MISSING ? revokeValues(tables.getState(), table, column) : tables.getState();
            long firstVersion = state.columnStates().getState(table, column).firstVersion();
            if (status == Status.FILLED || status == Status.DEFAULTED) {
                firstVersion = Math.min(firstVersion, state.progress().commitVersion());
            }
            return state.withColumnStates(
                    state.columnStates().withState(new State(table, column, status, firstVersion)));
        });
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
            StagingTable staging = new StagingTable(
                    connection,
                    Stream.concat(table.getKeyColumns().stream(), columns.stream())
                            .toList());
            for (List<@Nullable String> row : rows) {
                staging.append(row);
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
        try (Statement statement = connection.createStatement()) {
            long rowCount = statement.executeLargeUpdate("UPDATE %s t SET %s %s AND %s IS DISTINCT FROM %s"
                    .formatted(
                            tables.getTable(schema.name()).getLiveSql(),
                            ZeroSigns.getAssignmentSql(column, valueSql),
                            rowsSql,
                            column.type().toIdentitySql(ZeroSigns.getValueSql("t.", column)),
                            column.type().toIdentitySql(valueSql)));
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
