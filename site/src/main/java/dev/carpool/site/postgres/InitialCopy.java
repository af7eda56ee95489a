package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.site.postgres.SourceCatalog.SourceTable;
import dev.carpool.storage.Database;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.value.ValueParser;
import dev.carpool.storage.version.StagingTable;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.storage.version.VersionedTable;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.ReplicationSlotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the source's tables in the snapshot at which a new replication slot starts. */
final class InitialCopy implements TableLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(InitialCopy.class);
    private static final int FETCH_ROW_COUNT = 1000;
    private static final int LOG_INTERVAL_ROW_COUNT = 1_000_000;

    private final Connection source;
    private final SourceCatalog catalog;
    private final StoreOptions options;
    private final Consumer<String> progress;

    InitialCopy(Connection source, SourceCatalog catalog, StoreOptions options, Consumer<String> progress) {
        this.source = source;
        this.catalog = catalog;
        this.options = options;
        this.progress = progress;
    }

    /** Replaces the slot and the rows of a fenced store. */
    void run(Connection replicationConnection, ReplicationSlot slot, VersionedStore store) throws SQLException {
        slot.dropIfExists(source);
        progress.accept("creating the replication slot, which waits for open transactions");
        ReplicationSlotInfo slotInfo = slot.create(replicationConnection);
        try {
            long copyMicros = importSnapshot(Objects.requireNonNull(slotInfo.getSnapshotName()));
            SourcePosition position =
                    new SourcePosition(slotInfo.getConsistentPoint().asLong(), copyMicros, catalog.getFingerprint());
            store.replaceWithCopy(this, copyMicros, position.toJson());

            source.setAutoCommit(true);
        } catch (SQLException | RuntimeException e) {
            // An unused slot would retain WAL until the source's disk is full.
            try {
                slot.dropIfExists(replicationConnection);
            } catch (SQLException dropError) {
                e.addSuppressed(dropError);
            }
            throw e;
        }
    }

    @Override
    public void load(DuckDBConnection connection, VersionedTable table) throws SQLException {
        Optional<SourceTable> sourceTable =
                catalog.findTable(candidate -> candidate.schema().equals(table.getSchema()));
        if (sourceTable.isEmpty()) {
            LOGGER.info(
                    "PostgreSQL has no table \"{}\", so this site has no rows of it",
                    table.getSchema().name());
            return;
        }
        StagingTable staging = new StagingTable(connection, table.getSchema().columns());
        long rowCount = copyRows(sourceTable.get(), staging);
        progress.accept("sorting the %d rows of %s"
                .formatted(rowCount, sourceTable.get().sqlName()));
        table.insertInitialRows(connection, staging.finish());
        staging.drop();
        LOGGER.info("Copied {} rows of {}", rowCount, sourceTable.get().sqlName());
    }

    /** Returns the source's time. A table that was rewritten after the snapshot looks empty, so the locks come first. */
    private long importSnapshot(String snapshotName) throws SQLException {
        source.setAutoCommit(false);
        Database.execute(
                source,
                "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT "
                        + SqlText.quoteLiteral(snapshotName));
        for (SourceTable table : catalog.tables()) {
            Database.execute(source, "LOCK TABLE %s IN ACCESS SHARE MODE".formatted(table.sqlName()));
        }
        // pg_relation_filenode reads the current catalog, and relfilenode that of the snapshot.
        boolean isRewritten = !Database.query(source, """
                    SELECT 1 FROM pg_class JOIN pg_locks ON relation = pg_class.oid AND pid = pg_backend_pid()
                    WHERE relkind = 'r' AND relfilenode <> 0 AND relfilenode <> pg_relation_filenode(pg_class.oid)""", _ -> true).isEmpty();
        if (isRewritten) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "a table was rewritten while the copy started");
        }
        return Database.query(
                        source,
                        "SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::bigint",
                        row -> row.getLong(1))
                .getFirst();
    }

    private long copyRows(SourceTable table, StagingTable staging) throws SQLException {
        RowParser parser = new RowParser(table.schema(), options.siteId(), ValueParser.LOSSLESS);
        String columns = table.schema().columns().stream()
                .map(column -> SqlText.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", "));
        long rowCount = 0;
        try (Statement statement = source.createStatement()) {
            statement.setFetchSize(FETCH_ROW_COUNT);
            try (ResultSet rows = statement.executeQuery("SELECT " + columns + " FROM " + table.sqlName())) {
                while (rows.next()) {
                    List<@Nullable String> texts = Database.getTexts(rows, 1);
                    try {
                        staging.append(parser.parseRow(texts));
                    } catch (CarpoolException e) {
                        throw ChangeDecoder.redactError(e, table.schema(), texts);
                    }
                    if (++rowCount % FETCH_ROW_COUNT == 0) {
                        String total = table.rowEstimate() >= rowCount ? " of about " + table.rowEstimate() : "";
                        String message = "copied %d%s rows of %s".formatted(rowCount, total, table.sqlName());
                        progress.accept(message);
                        if (rowCount % LOG_INTERVAL_ROW_COUNT == 0) {
                            LOGGER.info(message);
                        }
                    }
                }
            }
        }
        return rowCount;
    }
}
