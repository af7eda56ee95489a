package dev.carpool.storage.version;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.TableWriter.VersionedChange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's durable content in DuckDB: the versioned tables, the idempotency keys and the {@link StoreState}. Each
 * method that writes is one transaction. The caller serializes these methods; the others are thread-safe.
 */
final class StoreTables {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreTables.class);

    private final Database database;
    private final Map<String, VersionedTable> tables = new LinkedHashMap<>();
    private final Map<String, TableWriter> writers = new HashMap<>();
    private final Map<String, AtomicLong> changeCounts = new ConcurrentHashMap<>();
    private volatile StoreState state;

    StoreTables(Database database, StoreOptions options, boolean isReplica) {
        this.database = database;
        for (TableSchema schema : options.getTables()) {
            VersionedTable table = new VersionedTable(schema);
            tables.put(schema.name(), table);
            writers.put(schema.name(), new TableWriter(table));
        }
        database.execute("""
                BEGIN;
                CREATE SCHEMA IF NOT EXISTS live;
                CREATE SCHEMA IF NOT EXISTS history;
                CREATE SCHEMA IF NOT EXISTS store;
                CREATE TABLE IF NOT EXISTS store.state AS SELECT CAST(NULL AS VARCHAR) AS json;
                CREATE TABLE IF NOT EXISTS store.idempotency_keys (digest UUID, version BIGINT);
                ALTER TABLE store.idempotency_keys ADD COLUMN IF NOT EXISTS changes_digest UUID;
                COMMIT""");
        StoreState.Identity identity = new StoreState.Identity(options.siteId(), isReplica, digestSchema(options));
        state = database.query("SELECT json FROM store.state WHERE json IS NOT NULL", row -> row.getString(1)).stream()
                .findFirst()
                .map(json -> parseState(json, identity))
                .orElseGet(() -> StoreState.createUnloaded(identity));
    }

    StoreState getState() {
        return state;
    }

    Collection<VersionedTable> getTables() {
        return tables.values();
    }

    VersionedTable getTable(String name) {
        VersionedTable table = tables.get(name);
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

    /** Returns the latest keys, oldest first. */
    Map<UUID, IdempotencyKey> readIdempotencyKeys(int maxCount) {
        Map<UUID, IdempotencyKey> keys = new LinkedHashMap<>();
        database.query(
                        "SELECT digest, version, changes_digest FROM store.idempotency_keys ORDER BY version DESC LIMIT "
                                + maxCount,
                        row -> Map.entry(row.getObject(1, UUID.class), new IdempotencyKey(row.getLong(2), (UUID)
                                row.getObject(3))))
                .reversed()
                .forEach(entry -> keys.put(entry.getKey(), entry.getValue()));
        return keys;
    }

    /** Applies batches of commits, in order. Consecutive batches may hold parts of one commit. */
    void apply(Iterator<List<Commit>> batches, @Nullable String sourcePosition, long closedBound) {
        write(connection -> {
            long commitVersion = state.progress().commitVersion();
            Map<String, Long> lastChangeVersions =
                    new TreeMap<>(state.progress().lastChangeVersions());
            while (batches.hasNext()) {
                List<Commit> commits = batches.next();
                applyChanges(connection, commits, lastChangeVersions);
                insertIdempotencyKeys(connection, commits);
                commitVersion =
                        commits.isEmpty() ? commitVersion : commits.getLast().version();
            }
            return state.withProgress(
                    new StoreState.Progress(commitVersion, lastChangeVersions, sourcePosition), closedBound);
        });
    }

    /** Replaces all rows and idempotency keys. A crash leaves the previous content. */
    void replace(TableLoader loader, StoreState newState) {
        loader.checkInputs();
        write(connection -> {
            Database.execute(connection, "DELETE FROM store.idempotency_keys");
            for (VersionedTable table : tables.values()) {
                table.createEmpty(connection);
                loader.load(connection, table);
            }
            return newState;
        });
        writers.values().forEach(TableWriter::reset);
        try {
            database.execute("CHECKPOINT");
            database.releaseCachedMemory();
        } catch (CarpoolException e) {
            LOGGER.warn("The tables are loaded, but compacting them failed", e);
        }
    }

    void saveState(StoreState newState) {
        write(connection -> newState);
    }

    /** Returns the last version, at most {@code maxVersion}, that removed a row which is still in the history; or 0. */
    long findLastRemovalVersion(long maxVersion) {
        return tables.values().stream()
                .mapToLong(table -> database.queryLong("SELECT max(%s) FROM %s WHERE %1$s <= %d"
                        .formatted(VersionedTable.REMOVED, table.getHistorySql(), maxVersion)))
                .max()
                .orElse(0);
    }

    /** Deletes the rows that no version from {@code oldestVersion} contains, and all but the latest keys. */
    void purge(long oldestVersion, int idempotencyKeyCount) {
        write(connection -> {
            for (VersionedTable table : tables.values()) {
                Database.execute(
                        connection,
                        "DELETE FROM %s WHERE %s <= %d"
                                .formatted(table.getHistorySql(), VersionedTable.REMOVED, oldestVersion));
            }
            Database.execute(connection, """
                    DELETE FROM store.idempotency_keys
                    WHERE version <= (SELECT version FROM store.idempotency_keys ORDER BY version DESC LIMIT 1 OFFSET %d)""".formatted(idempotencyKeyCount));
            return state.withOldestVersion(oldestVersion);
        });
    }

    private void applyChanges(DuckDBConnection connection, List<Commit> commits, Map<String, Long> lastChangeVersions)
            throws SQLException {
        Map<String, List<VersionedChange>> changesByTable = new TreeMap<>();
        for (Commit commit : commits) {
            for (Change change : commit.changes()) {
                changesByTable
                        .computeIfAbsent(change.table(), name -> new ArrayList<>())
                        .add(new VersionedChange(commit.version(), change));
            }
        }
        for (Map.Entry<String, List<VersionedChange>> entry : changesByTable.entrySet()) {
            Objects.requireNonNull(writers.get(entry.getKey())).apply(connection, entry.getValue());
            lastChangeVersions.put(entry.getKey(), entry.getValue().getLast().version());
            changeCounts
                    .computeIfAbsent(entry.getKey(), name -> new AtomicLong())
                    .addAndGet(entry.getValue().size());
        }
    }

    private static void insertIdempotencyKeys(DuckDBConnection connection, List<Commit> commits) throws SQLException {
        if (commits.stream().allMatch(commit -> commit.keyDigest() == null)) {
            return;
        }
        try (DuckDBAppender appender = connection.createAppender("store", "idempotency_keys")) {
            for (Commit commit : commits) {
                if (commit.keyDigest() != null) {
                    appender.beginRow()
                            .append(commit.keyDigest())
                            .append(commit.version())
                            .append(commit.changesDigest())
                            .endRow();
                }
            }
            // The appender's close method does not report errors.
            appender.flush();
        }
    }

    /** Runs a transaction that also saves the state that {@code body} returns. */
    private void write(Database.ConnectionFunction<StoreState> body) {
        try {
            state = database.callInTransaction(connection -> {
                StoreState newState = body.apply(connection);
                Database.execute(connection, "UPDATE store.state SET json = " + SqlText.quoteLiteral(toJson(newState)));
                return newState;
            });
        } catch (RuntimeException e) {
            writers.values().forEach(TableWriter::reset);
            throw e;
        }
    }

    private static StoreState parseState(String json, StoreState.Identity expectedIdentity) {
        try {
            JsonNode tree = Json.MAPPER.readTree(json);
            int formatVersion = tree.path("format_version").asInt();
            if (formatVersion != StoreState.FORMAT_VERSION) {
                throw new CarpoolException(
                        ErrorCode.DATA_CORRUPTED,
                        "The site's store has format %d, but this release reads format %d"
                                .formatted(formatVersion, StoreState.FORMAT_VERSION));
            }
            StoreState state = Json.MAPPER.treeToValue(tree, StoreState.class);
            if (!state.identity().equals(expectedIdentity)) {
                throw new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR,
                        "The data directory was created for another site id, source or schema: stored=%s, configured=%s"
                                .formatted(state.identity(), expectedIdentity));
            }
            return state;
        } catch (JsonProcessingException e) {
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "The site's store has invalid metadata: " + json, e);
        }
    }

    private static String digestSchema(StoreOptions options) {
        List<List<Object>> description = options.getTables().stream()
                .sorted(Comparator.comparing(TableSchema::name))
                .map(table -> List.<Object>of(
                        table.name(),
                        table.primaryKey(),
                        String.valueOf(table.siteColumn()),
                        table.columns().stream()
                                .map(column -> List.of(
                                        column.name(),
                                        column.type().getPostgresName(),
                                        column.type().getDuckDbType(),
                                        column.isNullable()))
                                .toList()))
                .toList();
        return UUID.nameUUIDFromBytes(toJson(description).getBytes(UTF_8)).toString();
    }

    private static String toJson(Object value) {
        return Json.MAPPER.valueToTree(value).toString();
    }
}
