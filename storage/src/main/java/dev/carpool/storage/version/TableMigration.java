package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.ColumnStates.State;
import dev.carpool.core.catalog.ColumnStates.Status;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.value.DecimalText;
import dev.carpool.storage.value.LegacyLiterals;
import dev.carpool.storage.value.ValueParser;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.duckdb.DuckDBConnection;

/**
 * Alters the store's tables from one catalog to any later one, in the caller's transaction. The rows are the same as if
 * each catalog in between had been applied. What must still be read from the source becomes {@link Status#PENDING}.
 */
final class TableMigration {
    private final DuckDBConnection connection;
    private final StoreState oldState;
    private final boolean isReplica;
    private final List<State> columnStates = new ArrayList<>();
    private final Map<String, Long> lastChangeVersions = new TreeMap<>();

    TableMigration(DuckDBConnection connection, StoreState oldState) {
        this.connection = connection;
        this.oldState = oldState;
        this.isReplica = oldState.identity().isReplica();
    }

    /** Returns the state of the altered store. */
    StoreState migrate(List<TableSchema> oldTables, List<TableSchema> newTables, CatalogSnapshot catalog)
            throws SQLException {
        for (TableSchema old : oldTables) {
            if (newTables.stream().noneMatch(old::isSameTable)) {
                new VersionedTable(old).drop(connection);
            }
        }
        for (TableSchema table : newTables) {
            Optional<TableSchema> old =
                    oldTables.stream().filter(table::isSameTable).findFirst();
            if (old.isPresent()) {
                alterTable(old.get(), table);
            } else {
                new VersionedTable(table).createEmpty(connection);
                if (isReplica || !catalog.isAddedAgain(table)) {
                    columnStates.add(
                            new State(table.name(), ColumnStates.ROWS, Status.PENDING, ColumnStates.NO_VERSION));
                }
            }
        }
        columnStates.removeIf(state -> state.equals(ColumnStates.EMPTY.getState(state.table(), state.column())));
        StoreState.Progress progress = oldState.progress();
        return oldState.withColumnStates(new ColumnStates(columnStates))
                .withProgress(
                        new StoreState.Progress(
                                progress.commitVersion(), lastChangeVersions, progress.sourcePosition()),
                        oldState.closedBound());
    }

    void alterTable(TableSchema old, TableSchema table) throws SQLException {
        for (ColumnSchema column : old.columns()) {
            if (table.columns().stream().noneMatch(column::isSameColumn)) {
                new VersionedTable(old).alterBoth(connection, "DROP COLUMN " + quoteIdentifier(column.name()));
                new VersionedTable(old)
                        .alterBoth(connection, "DROP COLUMN IF EXISTS " + ZeroSigns.getSignColumnSql(column));
            }
        }
        for (ColumnSchema column : table.columns()) {
            Optional<ColumnSchema> oldColumn =
                    old.columns().stream().filter(column::isSameColumn).findFirst();
            List<ColumnSchema> versions = table.getColumnVersions(column);
            State state;
            if (oldColumn.isPresent()) {
                int index = versions.stream()
                        .map(ColumnSchema::name)
                        .toList()
                        .indexOf(oldColumn.get().name());
                state = alterColumn(old, oldColumn.get(), versions.subList(Math.max(0, index), versions.size()));
            } else if (isReplica) {
                state = addColumn(old, column);
            } else {
                state = addColumn(old, versions.getFirst());
                alterColumn(old, versions.getFirst(), versions);
            }
            columnStates.add(new State(table.name(), column.name(), state.status(), state.firstVersion()));
        }
        if (!table.name().equals(old.name())) {
            new VersionedTable(old).alterBoth(connection, "RENAME TO " + quoteIdentifier(table.name()));
        }
        new VersionedTable(table).addSignColumns(connection);
        State rows = oldState.columnStates().getState(old.name(), ColumnStates.ROWS);
        columnStates.add(new State(table.name(), ColumnStates.ROWS, rows.status(), rows.firstVersion()));
        lastChangeVersions.put(table.name(), oldState.getLastChangeVersion(old.name()));
    }

    private State addColumn(TableSchema table, ColumnSchema column) throws SQLException {
        Optional<String> value = Optional.ofNullable(isReplica ? column.defaultValue() : column.initialValue())
                .map(ColumnSchema.DefaultValue::text)
                .map(text -> ValueParser.parse(LegacyLiterals.rewriteDefault(text, column.type()), column.type()));
        new VersionedTable(table)
                .alterBoth(
                        connection,
                        "ADD COLUMN %s DEFAULT %s"
                                .formatted(
                                        VersionedTable.getDefinitionSql(column),
                                        value.map(SqlText::quoteLiteral).orElse("NULL")));
        boolean isFilled = !isReplica && (value.isPresent() || column.isNullable());
        return new State(
                table.name(),
                column.name(),
                isFilled ? Status.FILLED : isReplica ? Status.PENDING : Status.MISSING,
                isFilled ? 0 : ColumnStates.NO_VERSION);
    }

    /** Converts a column to each of {@code versions} in turn, since a widening can add digits that a later one keeps. */
    private State alterColumn(TableSchema table, ColumnSchema old, List<ColumnSchema> versions) throws SQLException {
        ColumnSchema column = versions.getLast();
        String oldSql = quoteIdentifier(old.name());
        String valueSql = oldSql;
        SqlType type = old.type();
        for (ColumnSchema version : versions) {
            valueSql = getConversionSql(valueSql, type, version.type());
            type = version.type();
        }
        if (!valueSql.equals(oldSql)) {
            // Only a new column can have another compression. ALTER TYPE fills it in bulk, unlike UPDATE.
            new VersionedTable(table).alterBoth(connection, "ADD COLUMN " + VersionedTable.getDefinitionSql(column));
            new VersionedTable(table)
                    .alterBoth(
                            connection,
                            "ALTER COLUMN %s TYPE %s USING %s"
                                    .formatted(
                                            quoteIdentifier(column.name()),
                                            column.type().getDuckDbType(),
                                            valueSql));
            new VersionedTable(table).alterBoth(connection, "DROP COLUMN " + oldSql);
        } else if (!old.name().equals(column.name())) {
            new VersionedTable(table)
                    .alterBoth(connection, "RENAME COLUMN %s TO %s".formatted(oldSql, quoteIdentifier(column.name())));
        }
        State state = oldState.columnStates().getState(table.name(), old.name());
        boolean hasOtherDefault = isReplica
                && state.status() == Status.DEFAULTED
                && !Objects.equals(old.defaultValue(), column.defaultValue());
        return hasOtherDefault ? new State(state.table(), state.column(), Status.PENDING, state.firstVersion()) : state;
    }

    private static String getConversionSql(String valueSql, SqlType from, SqlType to) {
        if (from.getDuckDbType().equals(to.getDuckDbType())) {
            return valueSql;
        }
        return to.scale() == SqlType.VARIABLE_SCALE && from.getIntegerDigits() == 0
                ? DecimalText.getFormatSql(valueSql)
                : "CAST(%s AS %s)".formatted(valueSql, to.getDuckDbType());
    }
}
