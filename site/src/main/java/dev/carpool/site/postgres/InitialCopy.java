package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.SortedRuns;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.storage.version.VersionedTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.duckdb.DuckDBConnection;
import org.postgresql.replication.ReplicationSlotInfo;

/** Copies the source's tables in the snapshot at which a new replication slot starts. */
final class InitialCopy implements TableLoader {

    private final Connection source;
    private final SourceCatalog catalog;
    private final VersionedStore store;
    private final StoreOptions options;
    private final Consumer<String> progress;

    /** False also after a lost disk, which the marker survives, and after a lost machine that a hub remembers. */
    private final boolean isFirstCopy;

    InitialCopy(
            Connection source,
            SourceCatalog catalog,
            VersionedStore store,
            StoreOptions options,
            Consumer<String> progress) {
        this.store = store;
        this.source = source;
        this.catalog = catalog;
        this.options = options;
        this.progress = progress;
        this.isFirstCopy = store.getIncarnation() == 0
                && !Files.exists(options.markerFile())
                && !store.getVerifier().hasSeenIncarnation();
    }

    /** Replaces the slot and the rows of a fenced store. */
    void run(Connection replicationConnection, Connection monitor, ReplicationSlot slot, SourceTimeline timeline)
            throws SQLException, InterruptedException {
        slot.checkDatabase(source);
        claimSlot(slot);
        slot.dropIfExists(source);
        progress.accept("creating the replication slot, which waits for open transactions");
        ReplicationSlotInfo slotInfo = slot.create(replicationConnection);
        try {
            long copyMicros = importSnapshot(Objects.requireNonNull(slotInfo.getSnapshotName()));
            awaitVisibility(monitor);
            store.getLifecycle()
                    .replaceWithCopy(
                            this,
                            copyMicros,
                            new SourcePosition.Encoder(timeline, catalog)
                                    .encodeCopy(slotInfo.getConsistentPoint().asLong(), copyMicros, catalog));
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

            return;
        }
        try (SortedRuns runs = new SortedRuns(connection, table, SortedRuns.MAX_ROW_COUNT)) {
            new TableReader(source, options.siteId(), progress).readRows(sourceTable.get(), "true", runs::addRow);
            runs.insertRun();
        }
    }

    /** A slot that exists before a site's first copy may be that of another cluster. A file records the site's own attempts. */
    private void claimSlot(ReplicationSlot slot) throws SQLException {
        Path claimFile =
                options.markerFile().resolveSibling(options.markerFile().getFileName() + ".slot");
        if (!isFirstCopy || Files.exists(claimFile)) {
            return;
        }
        if (slot.findConfirmedLsn(source).isPresent()) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("replication slot %1$s exists, and no hub knows of an earlier copy of this site. If another cluster uses the slot,"
                                    + " choose another name with slot= in the URL; otherwise run SELECT pg_drop_replication_slot('%1$s')")
                            .formatted(slot.name()));
        }
        try {
            DurableFiles.replaceFile(claimFile, new byte[0]);
        } catch (IOException e) {
            throw DurableFiles.translate(e, claimFile);
        }
    }

    /** Returns the source's time. A table that was rewritten after the snapshot looks empty, so the locks come first. */
    private long importSnapshot(String snapshotName) throws SQLException {
        source.setAutoCommit(false);
        Database.execute(
                source,
                "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT "
                        + SqlText.quoteLiteral(snapshotName));
        for (SourceTable table : catalog.tables()) {
            Database.execute(source, "LOCK TABLE %s IN ACCESS SHARE MODE".formatted(table.getQualifiedSqlName()));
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

    /** A slot's snapshot can contain commits that still wait for a synchronous standby. */
    private void awaitVisibility(Connection monitor) throws SQLException, InterruptedException {
        TransactionSnapshot copySnapshot = TransactionSnapshot.read(source);
        while (!TransactionSnapshot.read(monitor).includes(copySnapshot)) {
            progress.accept(CommitGate.STANDBY_WAIT_REASON);
            Thread.sleep(100);
        }
    }
}
