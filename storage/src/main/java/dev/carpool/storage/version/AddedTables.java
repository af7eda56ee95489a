package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.ColumnStates.State;
import dev.carpool.core.catalog.ColumnStates.Status;
import dev.carpool.core.catalog.TableSchema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Imports the tables that schema changes have added to an embedded store. A table whose file is refused can be neither
 * read nor written, and does not affect the others.
 */
final class AddedTables {
    private static final Logger LOGGER = LoggerFactory.getLogger(AddedTables.class);
    private static final String ORIGINAL_NAME = "$import";

    private final StoreTables tables;

    AddedTables(StoreTables tables) {
        this.tables = tables;
    }

    private static boolean isImported(StoreState state, String table) {
        return state.columnStates().getState(table, ColumnStates.ROWS).status() == Status.FILLED;
    }

    /** Returns a public description of each table whose file was refused. */
    List<String> findFailures() {
        return findFailedTables().map(this::describeFailure).toList();
    }

    /** Throws CANNOT_CONNECT_NOW if a change names a table whose file was refused. */
    void checkImported(List<Change> changes) {
        findFailedTables().forEach(state -> {
            if (changes.stream().anyMatch(change -> change.table().equals(state.table()))) {
                throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, describeFailure(state));
            }
        });
    }

    /**
     * Tries every table that is not imported yet. The caller serializes it with the other writes.
     *
     * @param importRecorder runs before each import becomes durable
     */
    void importTables(TableLoader loader, Runnable importRecorder) {
        for (VersionedTable table : findPendingTables()) {
            try {
                importTable(table, loader, importRecorder);
            } catch (CarpoolException e) {
                LOGGER.error("Table {} is unavailable: {}", table.getSchema().declaredName(), e.getMessage());
                tables.saveState(createState(table.getSchema(), Status.MISSING));
            }
        }
    }

    /** Like {@link #importTables}, for a recovery, which fails if a file is refused. */
    void recoverTables(TableLoader loader) {
        List<VersionedTable> pending = findPendingTables();
        loader.checkTables(pending.stream().map(VersionedTable::getSchema).toList());
        pending.forEach(table -> importTable(table, loader, () -> {}));
    }

    private List<VersionedTable> findPendingTables() {
        return tables.getTables().stream()
                .filter(table ->
                        !isImported(tables.getState(), table.getSchema().name()))
                .toList();
    }

    /**
     * A site that had followed each change would have read the file with the table's first columns. That does not hold
     * for a file that was refused, or that has a later column.
     */
    private void importTable(VersionedTable table, TableLoader loader, Runnable importRecorder) {
        TableSchema schema = table.getSchema();
        VersionedTable original = new VersionedTable(createOriginalSchema(schema));
        boolean isOriginalLoaded = !original.getSchema().columns().equals(schema.columns())
                && findFailedTables().noneMatch(state -> state.table().equals(schema.name()))
                && tryLoad(original, schema, loader);
        tables.write(connection -> {
            if (isOriginalLoaded) {
                table.drop(connection);
                new TableMigration(connection, tables.getState()).alterTable(original.getSchema(), schema);
            } else {
                original.drop(connection);
                loader.loadAddedTable(connection, table, List.of());
            }
            importRecorder.run();
            return createState(schema, Status.FILLED);
        });
    }

    private boolean tryLoad(VersionedTable table, TableSchema currentSchema, TableLoader loader) {
        List<ColumnSchema> laterColumns = currentSchema.columns().stream()
                .filter(column -> table.getSchema()
                        .findDeclaredColumn(column.declaredName())
                        .isEmpty())
                .toList();
        try {
            tables.write(connection -> {
                table.createEmpty(connection);
                loader.loadAddedTable(connection, table, laterColumns);
                return tables.getState();
            });
            return true;
        } catch (CarpoolException e) {
            LOGGER.info("Reading the file with the table's current columns instead of its first: {}", e.getMessage());
            return false;
        }
    }

    private Stream<State> findFailedTables() {
        return tables.getState().columnStates().getStates(Status.MISSING).stream()
                .filter(state -> state.column().equals(ColumnStates.ROWS));
    }

    private String describeFailure(State state) {
        return "The file of table %s cannot be imported; the site's log has the cause. Correct the file, and restart the site"
                .formatted(state.describe(tables.getCatalog()));
    }

    private StoreState createState(TableSchema table, Status status) {
        StoreState state = tables.getState();
        long firstVersion = status == Status.FILLED ? 0 : ColumnStates.NO_VERSION;
        return state.withColumnStates(
                state.columnStates().withState(new State(table.name(), ColumnStates.ROWS, status, firstVersion)));
    }

    private static TableSchema createOriginalSchema(TableSchema table) {
        Map<String, ColumnSchema> columns = new LinkedHashMap<>();
        Stream.concat(table.droppedColumns().stream(), table.columns().stream())
                .filter(column -> column.addedVersion() == 0)
                .forEach(column -> columns.putIfAbsent(column.declaredName(), column));
        UnaryOperator<String> getOriginalName =
                name -> Objects.requireNonNull(columns.get(table.getColumn(name).declaredName()))
                        .name();
        return new TableSchema(
                ORIGINAL_NAME,
                List.copyOf(columns.values()),
                table.primaryKey().stream().map(getOriginalName).toList(),
                table.siteColumn() == null ? null : getOriginalName.apply(table.siteColumn()),
                table.declaredName(),
                List.of(),
                table.namespace(),
                table.addedVersion(),
                null);
    }
}
