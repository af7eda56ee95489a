package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SchemaDrops;
import dev.carpool.storage.Database;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Imports, alters, recovers and replaces the tables of a {@link VersionedStore}. It is thread-safe. */
public final class StoreLifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreLifecycle.class);

    /**
     * How long a schema change waits for the open readers.
     * A reader's SQL names every column, and so fails once one is dropped. Scans end within this time, since their hubs
     * disconnect at a schema change. Background work may take longer, and is repeated if it fails.
     */
    private static final Duration READER_TIMEOUT = Duration.ofSeconds(5);

    private final Database database;
    private final StoreOptions options;
    private final boolean isEmbedded;
    private final TableLoader loader;
    private final StoreTables tables;
    private final StoreMarker marker;
    private final CommitQueue queue;
    private final CommitLog log;
    private final StoreWriter writer;
    private final ReaderRegistry readers;
    private final AddedTables addedTables;
    private final RestoreGuard restoreGuard;
    private final HistoryVerifier verifier;
    private final DiskFaults diskFaults;
    private final StoreHealth health;
    private final Runnable incarnationListener;

    StoreLifecycle(
            Database database,
            StoreOptions options,
            boolean isEmbedded,
            TableLoader loader,
            StoreTables tables,
            StoreMarker marker,
            CommitQueue queue,
            CommitLog log,
            StoreWriter writer,
            ReaderRegistry readers,
            AddedTables addedTables,
            RestoreGuard restoreGuard,
            HistoryVerifier verifier,
            DiskFaults diskFaults,
            StoreHealth health,
            Runnable incarnationListener) {
        this.database = database;
        this.options = options;
        this.isEmbedded = isEmbedded;
        this.loader = loader;
        this.tables = tables;
        this.marker = marker;
        this.queue = queue;
        this.log = log;
        this.writer = writer;
        this.readers = readers;
        this.addedTables = addedTables;
        this.restoreGuard = restoreGuard;
        this.verifier = verifier;
        this.diskFaults = diskFaults;
        this.health = health;
        this.incarnationListener = incarnationListener;
    }

    /** Verifies an embedded store at its start, and imports its tables if the site has never had any. */
    void openEmbedded() {
        verifier.verifyFirstImport(marker.getMark().incarnation());
        if (!writer.hasUnreplayedCommits()) {
            if (needsImport()) {
                restoreGuard.confirmState();
                writer.startProvisionalImport(loader, options.catalog().getSnapshot());
            }
            if (listUnconfirmedDrops(options.catalog().getSnapshot()).isEmpty()) {
                prepareTables(options.catalog().getSnapshot());
            }
        }
        if (!options.hasHubs()) {
            verifier.confirmImport();
        }
        restoreGuard.renewStamps(!writer.isFenced());
        if (writer.isFenced() || restoreGuard.isRestored()) {
            health.findUnavailableReason().ifPresent(LOGGER::error);
        }
    }

    /** Alters the tables if {@code catalog} is newer than theirs. The source must add no change meanwhile. */
    public synchronized void changeCatalog(CatalogSnapshot catalog) {
        if (catalog.version() > tables.getCatalog().version()) {
            if (writer.hasUnreplayedCommits()) {
                health.checkAvailable();
            }
            checkNoDrops(catalog);
            prepareTables(catalog);
        }
    }

    /** Throws if a restored store would lose values. Its restore may be meant to undo the drop, which an intact hub would repeat. */
    public void checkNoDrops(CatalogSnapshot catalog) {
        List<String> drops = listUnconfirmedDrops(catalog);
        if (!drops.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "This site was restored, and keeps %s until its restore is confirmed or accepted"
                            .formatted(String.join(", ", drops)));
        }
    }

    private List<String> listUnconfirmedDrops(CatalogSnapshot catalog) {
        return restoreGuard.isRestored()
                        && tables.getState().isLoaded()
                        && catalog.version() > tables.getCatalog().version()
                ? SchemaDrops.listDrops(options.withCatalog(tables.getCatalog()).getTables(), catalog)
                : List.of();
    }

    private CatalogSnapshot getNewestCatalog() {
        CatalogSnapshot configured = options.catalog().getSnapshot();
        return configured.version() > tables.getCatalog().version() ? configured : tables.getCatalog();
    }

    /** Returns a public description of each added table whose file the embedded source has refused. */
    public List<String> findImportFailures() {
        return addedTables.findFailures();
    }

    /** Returns the id of the restore that awaits a confirmation, or 0. */
    public long getRestoreId() {
        return restoreGuard.getRestoreId();
    }

    /** Lets the store serve its history if restoreId, which an operator has confirmed, is its present restore. A fence remains. */
    public synchronized void confirmRestore(long restoreId) {
        if (restoreId != 0 && restoreId == getRestoreId() && !writer.isFenced()) {
            // A hub that is down may hold commits that the backup lacks, and would take later ones for their
            // continuation.
            writer.renumberIncarnation();
            restoreGuard.confirmState();
            prepareTables(getNewestCatalog());
            incarnationListener.run();
        }
    }

    /** Calls {@link #recover(TableLoader, TableLoader)} with the store's own loader for added tables. */
    public void recover(@Nullable TableLoader replacementLoader) {
        recover(replacementLoader, loader);
    }

    /**
     * Recovers a fenced, restored, provisional or corrupt embedded store as a new incarnation.
     *
     * @param replacementLoader supplies all rows; null to keep the store's own
     * @param additionLoader supplies the added tables that a store which keeps its rows has not imported
     */
    public synchronized void recover(@Nullable TableLoader replacementLoader, TableLoader additionLoader) {
        CatalogSnapshot catalog = getNewestCatalog();
        // The lock keeps a hub from confirming a provisional store, and so admitting commits, after the check.
        writer.runLocked(() -> {
            checkRecoverable(replacementLoader);
            if (replacementLoader != null) {
                replacementLoader.checkInputs();
                replacementLoader.checkTables(options.withCatalog(catalog).getTables());
            }
            writer.suspend("An operator has begun a recovery, which has not finished.");
        });
        readers.awaitNoReaders();
        if (replacementLoader == null) {
            writer.runLocked(() -> addedTables.recoverTables(additionLoader));
        }
        writer.startIncarnation(replacementLoader, catalog, 0, null);
        restoreGuard.confirmState();
        diskFaults.clearCorruption();
        prepareTables(catalog);
        incarnationListener.run();
    }

    private void checkRecoverable(@Nullable TableLoader loader) {
        boolean isFenced =
                writer.isFenced() || verifier.isProvisional() || diskFaults.isCorrupt() || restoreGuard.isRestored();
        if (!isEmbedded || !isFenced || (loader == null && !tables.getState().isLoaded())) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "Recovery needs a fenced site with the embedded source, and mode=accept needs data: isFenced=%b, isEmbedded=%b, hasData=%b"
                            .formatted(isFenced, isEmbedded, tables.getState().isLoaded()));
        }
    }

    /** Replaces a fenced replica's rows with a copy that the source took at {@code copyMicros}, on its own clock. */
    public void replaceWithCopy(TableLoader loader, long copyMicros, String sourcePosition) {
        readers.awaitNoReaders();
        writer.startIncarnation(loader, tables.getCatalog(), copyMicros, sourcePosition);
        diskFaults.clearCorruption();
        incarnationListener.run();
    }

    private boolean needsImport() {
        StoreState state = tables.getState();
        return !state.isLoaded()
                && state.fenceReason() == null
                && marker.getMark().incarnation() == 0;
    }

    /** The files may have columns that the site's node.json lacked, and that a migration would fill with defaults. */
    private void repeatFirstImport(CatalogSnapshot catalog) {
        RepeatedImport repeated = new RepeatedImport(loader, database, tables.getTables());
        try {
            writer.startProvisionalImport(repeated, catalog);
        } catch (CarpoolException e) {
            if (!repeated.hasOtherFiles()) {
                throw e;
            }
            LOGGER.warn(
                    "Keeping the import under catalog_version={}: {}",
                    tables.getCatalog().version(),
                    e.getMessage());
        }
    }

    /** Alters the tables if {@code catalog} is newer than theirs, and imports the added ones. */
    void prepareTables(CatalogSnapshot catalog) {
        if (catalog.version() > tables.getCatalog().version() && verifier.isFirstImport()) {
            repeatFirstImport(catalog);
        }
        if (catalog.version() > tables.getCatalog().version()) {
            if (isEmbedded) {
                verifier.verifyAddedTables(options.withCatalog(catalog).getTables());
            }
            if (!tables.areColumnsCurrent(catalog)) {
                readers.awaitNoReaders(READER_TIMEOUT);
            }
            long startNanos = System.nanoTime();
            writer.changeCatalog(catalog);
            LOGGER.info(
                    "Altered the tables in elapsed_ms={}",
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        }
        if (isEmbedded && !writer.isFenced() && !restoreGuard.isRestored()) {
            writer.runLocked(() -> addedTables.importTables(loader, this::recordImport));
        }
    }

    /** Logs an empty commit, so that the marker and the hubs recognize a backup from before an added table's import. */
    private void recordImport() {
        if (!verifier.isProvisional()) {
            writer.makeDurable(queue.addTransaction(new Transaction(null, 0, List.of()), null, log)
                    .version());
        }
    }
}
