package dev.carpool.storage.version;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's durable content in DuckDB: the versioned tables, the idempotency keys and the {@link StoreState}. Each
 * method that writes is atomic. The caller serializes these methods; the others are thread-safe.
 */
final class StoreTables {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreTables.class);

    /** Finding the unused files of large values scans their columns. */
    private static final long FILE_DELETION_INTERVAL_MICROS = TimeUnit.HOURS.toMicros(1);

    private final Database database;
    private final StoreOptions options;
    private final ExpiredKeys expiredKeys;
    /** Null for the embedded source, which refuses the rows that its tables cannot hold. */
    private final @Nullable LargeValues largeValues;

    private final Map<String, AtomicLong> changeCounts = new ConcurrentHashMap<>();
    private volatile StoreState state;
    private volatile Layout layout;
    private @Nullable CatalogSnapshot savedCatalog;
    private boolean hasStreamExceededMemory;
    private long nextFileDeletionVersion;
    /** Whether a failure or a crash may have left rows of a version above the last commit. */
    private boolean mayHavePartialCommit;

    private volatile Consumer<Change> changeObserver = _ -> {};

    /** The site's tables under one catalog. */
    private record Layout(
            CatalogSnapshot catalog, Map<String, VersionedTable> tables, Map<String, TableWriter> writers) {}

    StoreTables(Database database, StoreOptions options, boolean isReplica) {
        this.database = database;
        this.options = options;
        database.execute("""
                BEGIN;
                CREATE SCHEMA IF NOT EXISTS live;
                CREATE SCHEMA IF NOT EXISTS history;
                CREATE SCHEMA IF NOT EXISTS store;
                CREATE TABLE IF NOT EXISTS store.state AS SELECT CAST(NULL AS VARCHAR) AS json;
                CREATE TABLE IF NOT EXISTS store.idempotency_keys (digest UUID, version BIGINT);
                ALTER TABLE store.idempotency_keys ADD COLUMN IF NOT EXISTS changes_digest UUID;
                ALTER TABLE store.idempotency_keys ADD COLUMN IF NOT EXISTS request_digest UUID;
                %s
                COMMIT""".formatted(ExpiredKeys.CREATE_SQL));
        expiredKeys = new ExpiredKeys(database);
        largeValues =
                isReplica ? new LargeValues(database, options.logDirectory().resolveSibling("large-values")) : null;
        state = StoreState.createUnloaded(new StoreState.Identity(options.siteId(), isReplica));
        layout = createLayout(options, options.catalog().getSnapshot());
        int storedFormatVersion =
                database.query("SELECT json FROM store.state WHERE json IS NOT NULL", row -> row.getString(1)).stream()
                        .findFirst()
                        .map(this::restoreState)
                        .orElse(StoreState.FORMAT_VERSION);
        if (state.isLoaded()) {
            database.runInTransaction(connection -> {
                for (VersionedTable table : getTables()) {
                    table.addSignColumns(connection);
                }
            });
            mayHavePartialCommit = isReplica;
            if (storedFormatVersion <= EmptyRowGroupRepair.LAST_FORMAT_VERSION) {
                saveState(EmptyRowGroupRepair.repairStore(database, state, getTables()));
            }
        }
    }

    CatalogSnapshot getCatalog() {
        return layout.catalog;
    }

    /** See {@link ReusedNames#exportTables}. No commit may be pending. */
    Optional<String> exportReusedTables(CatalogSnapshot next) {
        return state.identity().isReplica()
                ? Optional.empty()
                : ReusedNames.exportTables(
                        database,
                        options.withCatalog(next),
                        getTables().stream()
                                // A recovery forgets which tables had commits.
                                .filter(table ->
                                        state.hasCommits(table.getSchema().name())
                                                || state.incarnation().isAuthoritative())
                                .filter(this::hasRows)
                                .toList());
    }

    /** Alters the tables. No commit may be pending, and no reader open. */
    void changeCatalog(CatalogSnapshot next) {
        Layout nextLayout = createLayout(options, next);
        if (state.isLoaded()) {
            List<TableSchema> oldTables = options.withCatalog(getCatalog()).getTables();
            List<TableSchema> newTables = options.withCatalog(next).getTables();
            write(next, connection -> new TableMigration(connection, state).migrate(oldTables, newTables, next));
        }
        layout = nextLayout;
        compactFiles();
    }

    /** Returns whether the disk is full or failing, as opposed to corrupt. */
    boolean hasDiskFailure() {
        return database.findStorageFailure()
                .filter(error -> error.getCode() == ErrorCode.DISK_FULL || error.getCode() == ErrorCode.IO_ERROR)
                .isPresent();
    }

    /** Call it after rows were added to a table without a commit. */
    void recordLoadedRows(String table) {
        Objects.requireNonNull(layout.writers.get(table)).reset();
        changeCounts.computeIfAbsent(table, _ -> new AtomicLong()).incrementAndGet();
        compactFiles();
    }

    /** The observer sees each change before it is applied. */
    void setChangeObserver(Consumer<Change> observer) {
        changeObserver = observer;
    }

    /** See {@link LargeValues#setDamageListener}. */
    void setDamageListener(Consumer<String> listener) {
        if (largeValues != null) {
            largeValues.setDamageListener(listener);
        }
    }

    boolean hasLargeValues(TableSchema table, ColumnSchema column) {
        return largeValues != null && largeValues.hasReferences(table, column);
    }

    ExpiredKeys getExpiredKeys() {
        return expiredKeys;
    }

    StoreState getState() {
        return state;
    }

    Collection<VersionedTable> getTables() {
        return layout.tables.values();
    }

    VersionedTable getTable(String name) {
        VersionedTable table = layout.tables.get(name);
        if (table == null) {
            throw new CarpoolException(
                    ErrorCode.UNDEFINED_TABLE,
                    "relation \"%s\" does not exist at site %d"
                            .formatted(name, state.identity().siteId()));
        }
        return table;
    }

    /** Returns how many changes were applied to a table since the store was opened. */
    long getChangeCount(String table) {
        return changeCounts.computeIfAbsent(table, name -> new AtomicLong()).get();
    }

    /** Returns whether {@code catalog} has every column of the tables. */
    boolean areColumnsCurrent(CatalogSnapshot catalog) {
        return getTables().stream()
                .map(VersionedTable::getSchema)
                .allMatch(table ->
                        table.columns().stream().allMatch(column -> catalog.isCurrent(table.name(), column.name())));
    }

    boolean hasRows(VersionedTable table) {
        return !database.query("SELECT 1 FROM %s LIMIT 1".formatted(table.getLiveSql()), _ -> true)
                .isEmpty();
    }

    /** Returns whether a commit after {@code version} has replaced or deleted a row. */
    boolean hasRemovedRows(VersionedTable table, long version) {
        String sql = "SELECT 1 FROM %s WHERE %s > %d LIMIT 1"
                .formatted(table.getHistorySql(), VersionedTable.REMOVED, version);
        return !database.query(sql, _ -> true).isEmpty();
    }

    List<TableSchema> findEmptyTables() {
        return getTables().stream()
                .filter(table -> !state.hasCommits(table.getSchema().name()) && !hasRows(table))
                .map(VersionedTable::getSchema)
                .toList();
    }

    long countHistoryRows() {
        return getTables().stream()
                .mapToLong(table -> database.queryLong("SELECT count(*) FROM " + table.getHistorySql()))
                .sum();
    }

    /** Applies the commits of a producer, which runs again with more memory if the table's rows need it. */
    void apply(@Nullable String sourcePosition, long closedBound, CommitBatch.Producer producer) {
        try {
            applyOnce(sourcePosition, closedBound, producer, false);
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.OUT_OF_MEMORY) {
                throw e;
            }
            applyOnce(sourcePosition, closedBound, producer, true);
        }
    }

    /** Like {@link #apply}, for a producer that cannot run again. The caller's next attempt gets more memory. */
    void applyStream(@Nullable String sourcePosition, long closedBound, CommitBatch.Producer producer) {
        boolean usesSpareMemory = hasStreamExceededMemory;
        hasStreamExceededMemory = false;
        try {
            applyOnce(sourcePosition, closedBound, producer, usesSpareMemory);
        } catch (CarpoolException e) {
            hasStreamExceededMemory = e.getCode() == ErrorCode.OUT_OF_MEMORY;
            throw e;
        }
    }

    private void applyOnce(
            @Nullable String sourcePosition, long closedBound, CommitBatch.Producer producer, boolean usesSpareMemory) {
        Runnable action = () -> write(connection -> applyCommits(connection, sourcePosition, closedBound, producer));
        if (usesSpareMemory) {
            LOGGER.warn("Exceeding site.memory_limit_mib={} to apply commits; raise it", database.getMemoryLimitMib());
            // A replica shares its machine with the store's database, and a new copy needs less memory than a
            // transaction.
            database.runWithSpareMemory(
                    state.identity().isReplica() ? 2 * database.getMemoryLimitMib() : Long.MAX_VALUE, action);
        } else {
            action.run();
        }
    }

    /**
     * Replaces all tables with those of {@code catalog}. A crash leaves the previous content. It keeps the idempotency
     * keys, and adds those of {@code unappliedCommits}.
     */
    void replace(TableLoader loader, CatalogSnapshot catalog, StoreState newState, List<Commit> unappliedCommits) {
        loader.checkInputs();
        if (largeValues != null) {
            // A replica is fenced until its copy is complete, and a file may be damaged.
            largeValues.deleteUnusedFiles(List.of());
        }
        Layout nextLayout = createLayout(options, catalog);
        write(catalog, connection -> {
            IdempotencyKeys.insertKeys(connection, unappliedCommits);
            for (VersionedTable table : layout.tables.values()) {
                if (!nextLayout.tables.containsKey(table.getSchema().name())) {
                    table.drop(connection);
                }
            }
            for (VersionedTable table : nextLayout.tables.values()) {
                table.createEmpty(connection);
                loader.load(connection, table);
            }
            return newState.withColumnStates(ColumnStates.EMPTY);
        });
        layout = nextLayout;
        compactFiles();
    }

    private void compactFiles() {
        try {
            database.execute("CHECKPOINT");
            database.releaseCachedMemory();
        } catch (CarpoolException e) {
            LOGGER.warn("The tables are written, but compacting them failed", e);
        }
    }

    void saveState(StoreState newState) {
        write(connection -> newState);
    }

    /** Returns the last version, at most {@code maxVersion}, that removed a row which is still in the history; or 0. */
    long findLastRemovalVersion(long maxVersion) {
        return layout.tables.values().stream()
                .mapToLong(table -> database.queryLong("SELECT max(%s) FROM %s WHERE %1$s <= %d"
                        .formatted(VersionedTable.REMOVED, table.getHistorySql(), maxVersion)))
                .max()
                .orElse(0);
    }

    /** Deletes the rows that no version from {@code oldestVersion} contains, and the expired keys. */
    void purge(long oldestVersion, long wallVersion) {
        write(connection -> {
            for (VersionedTable table : layout.tables.values()) {
                Database.execute(
                        connection,
                        "DELETE FROM %s WHERE %s <= %d"
                                .formatted(table.getHistorySql(), VersionedTable.REMOVED, oldestVersion));
            }
            IdempotencyKeys.purgeKeys(connection, wallVersion, options.idempotencyKeyCount(), expiredKeys);
            return state.withOldestVersion(oldestVersion);
        });
        if (largeValues != null && wallVersion >= nextFileDeletionVersion) {
            nextFileDeletionVersion = wallVersion + FILE_DELETION_INTERVAL_MICROS;
            largeValues.deleteUnusedFiles(getTables());
        }
    }

    private StoreState applyCommits(
            DuckDBConnection connection,
            @Nullable String sourcePosition,
            long closedBound,
            CommitBatch.Producer producer)
            throws SQLException {
        CommitBatch batch = new CommitBatch(connection, state, () -> commitPart(connection), (table, changes) -> {
            changes.forEach(entry -> changeObserver.accept(entry.change()));
            Objects.requireNonNull(layout.writers.get(table)).apply(connection, changes);
            changeCounts.computeIfAbsent(table, _ -> new AtomicLong()).addAndGet(changes.size());
        });
        producer.fillBatch(batch);
        return state.withProgress(batch.finish(sourcePosition), closedBound).addMerges(batch.getMerges());
    }

    private void commitPart(DuckDBConnection connection) throws SQLException {
        Objects.requireNonNull(largeValues).prepareCommit(connection);
        mayHavePartialCommit = true;
        connection.commit();
    }

    /** It precedes any other write, so no version that has such rows is ever closed. */
    private void undoPartialCommit() {
        if (mayHavePartialCommit && state.fenceReason() == null) {
            database.runInTransaction(connection -> {
                for (VersionedTable table : getTables()) {
                    table.undoChangesAfter(connection, state.progress().commitVersion());
                }
            });
            mayHavePartialCommit = false;
        }
    }

    /** Runs a transaction that also saves the state that {@code body} returns. */
    void write(Database.ConnectionFunction<StoreState> body) {
        write(getCatalog(), body);
    }

    private void write(CatalogSnapshot catalog, Database.ConnectionFunction<StoreState> body) {
        try {
            undoPartialCommit();
            state = database.callInTransaction(connection -> {
                StoreState newState = body.apply(connection);
                if (largeValues != null) {
                    largeValues.prepareCommit(connection);
                }
                if (!catalog.equals(savedCatalog)) {
                    StoredCatalog.save(connection, catalog);
                }
                Database.execute(connection, "UPDATE store.state SET json = " + SqlText.quoteLiteral(toJson(newState)));
                return newState;
            });
            savedCatalog = catalog;
            // A fenced replica replaces all its rows before it serves again.
            mayHavePartialCommit = false;
            if (largeValues != null) {
                largeValues.confirmCommit();
            }
        } catch (RuntimeException e) {
            layout.writers.values().forEach(TableWriter::reset);
            throw e;
        }
    }

    private Layout createLayout(StoreOptions options, CatalogSnapshot catalog) {
        Layout created = new Layout(catalog, new LinkedHashMap<>(), new HashMap<>());
        for (TableSchema schema : options.withCatalog(catalog).getTables()) {
            VersionedTable table = new VersionedTable(schema, largeValues);
            created.tables.put(schema.name(), table);
            created.writers.put(schema.name(), new TableWriter(table));
        }
        return created;
    }

    /** Returns the format of {@code json}. The store's next transaction writes the current format. */
    private int restoreState(String json) {
        try {
            ObjectNode fields = Json.MAPPER.readValue(json, ObjectNode.class);
            int formatVersion = fields.path("format_version").asInt();
            if (formatVersion < 1 || formatVersion > StoreState.FORMAT_VERSION) {
                throw new CarpoolException(
                        ErrorCode.DATA_CORRUPTED,
                        "The site's store has format %d, but this release reads formats 1 to %d"
                                .formatted(formatVersion, StoreState.FORMAT_VERSION));
            }
            String format1Digest = fields.at("/identity/schema_digest").asText();
            fields.withObjectProperty("identity").remove("schema_digest");
            fields.put("format_version", StoreState.FORMAT_VERSION)
                    .putIfAbsent("column_states", Json.MAPPER.valueToTree(ColumnStates.EMPTY));
            StoreState stored = Json.MAPPER.treeToValue(fields, StoreState.class);
            if (!stored.identity().equals(state.identity())) {
                throw new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR,
                        "The data directory was created for another site id or source: stored=%s, configured=%s"
                                .formatted(stored.identity(), state.identity()));
            }
            state = stored;
            if (stored.isLoaded()) {
                layout = createLayout(
                        options,
                        formatVersion == 1
                                ? StoredCatalog.readFormat1(database, options, format1Digest)
                                : StoredCatalog.read(database, getCatalog()));
            }
            return formatVersion;
        } catch (JsonProcessingException e) {
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "The site's store has invalid metadata: " + json, e);
        }
    }

    private static String toJson(Object value) {
        return Json.MAPPER.valueToTree(value).toString();
    }
}
