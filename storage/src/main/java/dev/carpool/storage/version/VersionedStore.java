package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.WriteTracker;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.Database;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's tables at every retained version. It is thread-safe.
 *
 * <p>A commit is acknowledged by the commit log, or by the external source of a replica, and then waits in memory.
 * Pending commits reach DuckDB in one batch when a version closes or the batch is large.
 */
public final class VersionedStore implements AutoCloseable {
    /** The version of imported rows. */
    public static final long IMPORT_VERSION = 1;

    private static final Logger LOGGER = LoggerFactory.getLogger(VersionedStore.class);

    /**
     * A reader's SQL names every column, and so fails once one is dropped. Scans end within this time, since their hubs
     * disconnect at a schema change. Background work may take longer, and is repeated if it fails.
     */
    private static final Duration READER_TIMEOUT = Duration.ofSeconds(5);

    private final Database database;
    private final StoreOptions options;
    private final @Nullable SourceBarrier source;
    private final TableLoader loader;
    private final StoreTables tables;
    private final StoreMarker marker;
    private final CommitQueue queue;
    private final CommitLog log;
    private final StatisticsCache statistics;
    private final ReaderRegistry readers = new ReaderRegistry();
    private final List<Runnable> incarnationListeners = new CopyOnWriteArrayList<>();
    private final StoreWriter writer;
    private final IdempotencyKeys keys;
    private final RetryCheck retryCheck;
    private final LargeRowLimit largeRowLimit;
    private final AddedTables addedTables;
    private final RestoreGuard restoreGuard;
    private final HistoryVerifier verifier;
    private final DiskFaults diskFaults;

    private VersionedStore(
            Database database, StoreOptions options, @Nullable SourceBarrier source, TableLoader loader) {
        this.database = database;
        this.options = options;
        this.source = source;
        this.loader = loader;
        this.tables = new StoreTables(database, options, source != null);
        this.marker = new StoreMarker(options.markerFile(), options.writes());
        this.restoreGuard = new RestoreGuard(options, tables.getState(), marker.getMark());
        this.keys = new IdempotencyKeys(database);
        this.statistics = new StatisticsCache(database, tables);
        this.queue = new CommitQueue(
                options, keys, () -> source == null ? OptionalLong.of(System.nanoTime()) : source.getCompleteAtNanos());
        LogRecovery recovery = LogRecovery.replayLog(options.logDirectory(), tables, options.writes());
        this.log = recovery.log();
        this.writer = new StoreWriter(options, tables, queue, keys, recovery, marker, readers);
        this.retryCheck = new RetryCheck(database, tables);
        this.largeRowLimit = new LargeRowLimit(database, writer::flush);
        this.addedTables = new AddedTables(tables);
        this.verifier = new HistoryVerifier(tables, queue, writer, this::notifyIncarnationListeners);
        this.diskFaults = new DiskFaults(database, options);
    }

    /** Opens the store of the embedded source. {@code loader} fills the store of a site that has never had one. */
    public static VersionedStore open(Database database, StoreOptions options, TableLoader loader) {
        VersionedStore store = new VersionedStore(database, options, null, loader);
        store.verifier.verifyFirstImport(store.marker.getMark().incarnation());
        if (!store.writer.hasUnreplayedCommits()) {
            if (store.needsImport()) {
                store.restoreGuard.confirmState();
                store.writer.startProvisionalImport(loader, options.catalog().getSnapshot());
            }
            store.prepareTables(options.catalog().getSnapshot());
        }
        if (!options.hasHubs()) {
            store.verifier.confirmImport();
        }
        store.restoreGuard.renewStamps(!store.writer.isFenced());
        if (store.writer.isFenced() || store.restoreGuard.isRestored()) {
            store.findUnavailableReason().ifPresent(LOGGER::error);
        }
        return store;
    }

    /** Opens the store of an external source. It is unavailable until {@link #replaceWithCopy} has run once. */
    public static VersionedStore openReplica(Database database, StoreOptions options, SourceBarrier source) {
        VersionedStore store = new VersionedStore(database, options, source, TableLoader.EMPTY);
        store.prepareTables(options.catalog().getSnapshot());
        return store;
    }

    /**
     * Commits a transaction, and returns its version once it is durable. A known key returns its first version if the
     * transaction is a retry, and otherwise fails with UNIQUE_VIOLATION or OBJECT_NOT_IN_PREREQUISITE_STATE.
     */
    public long commit(Transaction transaction) {
        String key = transaction.idempotencyKey();
        UUID keyDigest = key == null ? null : IdempotencyKeys.computeDigest(key);
        return callAsWriter(() -> {
            IdempotencyKey known = Optional.ofNullable(keyDigest)
                    .flatMap(keys::findKey)
                    .orElseGet(() -> {
                        addedTables.checkImported(transaction.changes());
                        return largeRowLimit.commitWithinLimit(
                                tables, transaction.changes(), () -> queue.addTransaction(transaction, keyDigest, log));
                    });
            if (key != null) {
                retryCheck.checkRetry(key, known, transaction);
            }
            writer.makeDurable(known.version());
            return known.version();
        });
    }

    /**
     * Prepares for a {@link #commit}: it throws if the store takes none, and frees the heap of pending commits. Returns
     * the version of the key's transaction if that had the same request, which may not fit the schema any more.
     */
    public Optional<Long> prepareCommit(@Nullable String key, @Nullable UUID requestDigest) {
        return callAsWriter(() -> {
            Optional<Long> version = key == null
                    ? Optional.empty()
                    : keys.findKey(IdempotencyKeys.computeDigest(key))
                            .filter(known -> retryCheck.isSameRequest(key, known, requestDigest))
                            .map(IdempotencyKey::version);
            version.ifPresent(writer::makeDurable);
            return version;
        });
    }

    /**
     * For a transaction that the schema refuses: returns its key's version if an earlier release stored that key, which so
     * has no digest of its request. Throws unless the transaction from {@code lenientParser} is its retry.
     */
    public Optional<Long> findEarlierReleaseCommit(String key, Supplier<Transaction> lenientParser) {
        return callAsWriter(() -> keys.findKey(IdempotencyKeys.computeDigest(key))
                .filter(known -> known.requestDigest() == null)
                .map(known -> {
                    retryCheck.checkRefusedRetry(key, known, lenientParser);
                    return known.version();
                }));
    }

    /** Adds a transaction of the external source. It is durable once {@link #getSourcePosition} has passed it. */
    public void addReplicated(ReplicatedCommit commit, List<Change> changes) {
        checkAvailable();
        queue.addReplicated(commit, changes);
        writer.flushIfFull();
    }

    /**
     * Applies a transaction of the external source that is too large for memory, or a merge of several.
     *
     * @param mergeStartMicros for a merge, a time on the source's clock up to which the store has every state of the source
     */
    public void applyReplicated(ReplicatedCommit commit, OptionalLong mergeStartMicros, Stream<List<Change>> batches) {
        checkAvailable();
        writer.applyReplicated(commit, mergeStartMicros, batches);
    }

    /** Returns the position after the last durable transaction of the external source; empty before the first copy. */
    public Optional<String> getSourcePosition() {
        return Optional.ofNullable(tables.getState().progress().sourcePosition());
    }

    /** Makes a version readable, and durably promises that no later commit gets a version at or below it. */
    public ClosedVersion closeVersion(long version) {
        try (StoreReader reader = openReader(Long.MAX_VALUE)) {
            if (version > readers.getClosedVersion()) {
                if (source != null) {
                    source.awaitCommits();
                }
                try {
                    writer.closeVersion(version);
                } catch (CarpoolException e) {
                    diskFaults.observeError(e);
                    // To a query, a site that cannot write is offline.
                    throw diskFaults
                            .findWriteFailure()
                            .or(() -> writer.findApplyFailure().filter(_ -> e.getCode() != ErrorCode.DATA_CORRUPTED))
                            .map(reason -> new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason, e))
                            .orElse(e);
                }
            }
            return new ClosedVersion(
                    reader.getIncarnation(),
                    writer.getDurableVersion(),
                    queue.getCompleteAtNanos(version),
                    tables.getState().merges());
        }
    }

    /**
     * Pins the incarnation, and the history from a version on.
     *
     * @throws CarpoolException SNAPSHOT_TOO_OLD, or CANNOT_CONNECT_NOW if the store is unavailable
     */
    public StoreReader openReader(long oldestVersion) {
        return readers.register(oldestVersion, () -> {
            checkAvailable();
            return new StoreReader(database, tables, readers, oldestVersion);
        });
    }

    /** Returns the catalog that the tables have, to which every {@link Change} must conform. */
    public CatalogSnapshot getCatalog() {
        return tables.getCatalog();
    }

    /** Alters the tables if {@code catalog} is newer than theirs. The source must add no change meanwhile. */
    public synchronized void changeCatalog(CatalogSnapshot catalog) {
        if (catalog.version() > getCatalog().version()) {
            if (writer.hasUnreplayedCommits()) {
                checkAvailable();
            }
            prepareTables(catalog);
        }
    }

    public ColumnStates getColumnStates() {
        return tables.getState().columnStates();
    }

    /** Throws unless the site can serve some columns from a version on. */
    public void checkReadable(Map<String, ? extends Collection<String>> columnsByTable, long version) {
        getCatalog().checkCurrent(columnsByTable);
        getColumnStates().checkReadable(getCatalog(), options.siteId(), columnsByTable, version);
    }

    public ColumnFiller createColumnFiller() {
        return new ColumnFiller(tables, transaction -> {
            long incarnation = getIncarnation();
            writer.runLocked(() -> {
                checkAvailable();
                flush();
                tables.write(transaction);
            });
            if (getIncarnation() != incarnation) {
                LOGGER.info("A column that was served has other values now: incarnation={}", getIncarnation());
                notifyIncarnationListeners();
                writer.publishMark();
            }
        });
    }

    /** Returns a number that grows whenever the site's history is replaced; 0 while it has none. */
    public long getIncarnation() {
        return tables.getState().incarnation().number();
    }

    /** Returns the durable high-water mark: the highest commit version, or IMPORT_VERSION before the first commit. */
    public long getLatestCommitVersion() {
        return writer.getDurableVersion();
    }

    public long getOldestVersion() {
        return readers.getOldestVersion();
    }

    /** Returns each table's statistics, or none while unavailable. The map is the same instance while unchanged. */
    public Map<String, TableStatistics> getStatistics() {
        if (findUnavailableReason().isPresent()) {
            return Map.of();
        }
        try (StoreReader reader = openReader(Long.MAX_VALUE)) {
            return statistics.getStatistics(reader.getIncarnation());
        }
    }

    /** Returns whether an applied commit of this incarnation has named the table. */
    public boolean hasCommits(String table) {
        return tables.getState().hasCommits(table);
    }

    /** Returns the tables that have neither imported rows nor commits, or none while unavailable. */
    public List<TableSchema> findEmptyTables() {
        return findUnavailableReason().isPresent() ? List.of() : tables.findEmptyTables();
    }

    /** Returns why the store serves no reads or writes, and how to recover. */
    public Optional<String> findUnavailableReason() {
        return writer.findUnavailableReason().or(restoreGuard::findUnavailableReason);
    }

    /** Returns why an available store acknowledges no transaction at present. */
    public Optional<String> findWriteRefusal() {
        return findCommitRefusal().or(writer::findApplyFailure);
    }

    /** Returns a public description of each added table whose file the embedded source has refused. */
    public List<String> findImportFailures() {
        return addedTables.findFailures();
    }

    /** Returns the error after which the store must be opened again, on a writable disk. */
    public Optional<String> findDiskFailure() {
        return diskFaults.findWriteFailure().or(log::findFailure);
    }

    /** Returns the tracker of the writes that show whether the site's disk has stalled. */
    public WriteTracker getWriteTracker() {
        return options.writes();
    }

    public HistoryVerifier getVerifier() {
        return verifier;
    }

    /** Keeps later commits above a version that the cluster has read, which a rolled-back store may have forgotten. */
    public void advanceClock(long version) {
        // A replica's versions follow the commit times of its source, whose stream may be behind.
        if (source == null) {
            queue.advanceClock(version);
        }
    }

    /** Stops all reads and writes, also across restarts, until a new incarnation starts. */
    public void fence(String reason) {
        writer.fence(reason);
    }

    /** Registers a callback for after a new incarnation has started. */
    public void addIncarnationListener(Runnable listener) {
        incarnationListeners.add(listener);
    }

    /** Lets a restored store serve its history, if its restore precedes an operator's confirmation of the cluster's. A fence remains. */
    public synchronized void confirmRestore(Instant confirmationTime) {
        if (restoreGuard.wasRestoredBefore(confirmationTime) && !writer.isFenced()) {
            restoreGuard.confirmState();
            prepareTables(getCatalog());
        }
    }

    /** Like the other method, with the store's own loader for added tables. */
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
        CatalogSnapshot configured = options.catalog().getSnapshot();
        CatalogSnapshot catalog = configured.version() > getCatalog().version() ? configured : getCatalog();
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
        notifyIncarnationListeners();
    }

    private void checkRecoverable(@Nullable TableLoader loader) {
        boolean isFenced =
                writer.isFenced() || verifier.isProvisional() || diskFaults.isCorrupt() || restoreGuard.isRestored();
        if (source != null || !isFenced || (loader == null && !tables.getState().isLoaded())) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "Recovery needs a fenced site with the embedded source, and mode=accept needs data: isFenced=%b, isEmbedded=%b, hasData=%b"
                            .formatted(
                                    isFenced, source == null, tables.getState().isLoaded()));
        }
    }

    /** Replaces a fenced replica's rows with a copy that the source took at {@code copyMicros}, on its own clock. */
    public void replaceWithCopy(TableLoader loader, long copyMicros, String sourcePosition) {
        readers.awaitNoReaders();
        writer.startIncarnation(loader, getCatalog(), copyMicros, sourcePosition);
        diskFaults.clearCorruption();
        notifyIncarnationListeners();
    }

    /** Applies the pending commits to the tables. */
    public void flush() {
        writer.flush();
    }

    /** Deletes the history and the idempotency keys that are past their retention. */
    public void purgeHistory() {
        if (findUnavailableReason().isEmpty()) {
            if (writer.findApplyFailure().isPresent()) {
                flush();
            }
            writer.purgeHistory();
            largeRowLimit.observePurge();
        }
    }

    /** Returns how many replaced and deleted rows the store keeps for older versions; 0 while it is unavailable. */
    public long countHistoryRows() {
        return findUnavailableReason().isPresent() ? 0 : tables.countHistoryRows();
    }

    /** Closes the store's own files. Pending commits stay in the log. The caller closes the database. */
    @Override
    public void close() {
        if (source == null) {
            restoreGuard.renewStamps();
        }
        writer.close();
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
                    getCatalog().version(),
                    e.getMessage());
        }
    }

    /** Alters the tables if {@code catalog} is newer than theirs, and imports the added ones. */
    private void prepareTables(CatalogSnapshot catalog) {
        if (catalog.version() > getCatalog().version() && verifier.isFirstImport()) {
            repeatFirstImport(catalog);
        }
        if (catalog.version() > getCatalog().version()) {
            if (source == null) {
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
        if (source == null && !writer.isFenced() && !restoreGuard.isRestored()) {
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

    private <T> T callAsWriter(Supplier<T> action) {
        if (source != null) {
            throw new IllegalStateException("A replica's store accepts only replicated transactions");
        }
        // As a reader, the commit cannot straddle a change of incarnation.
        try (var _ = openReader(Long.MAX_VALUE)) {
            findCommitRefusal().ifPresent(reason -> {
                throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason);
            });
            try {
                if (writer.findApplyFailure().isPresent()) {
                    flush();
                }
                writer.flushIfFull();
            } catch (CarpoolException e) {
                diskFaults.observeError(e);
                // The error is that of earlier commits, so it must not look like a fault of this one.
                throw new CarpoolException(
                        ErrorCode.CANNOT_CONNECT_NOW, findWriteRefusal().orElse(e.getMessage()), e);
            }
            return action.get();
        } catch (CarpoolException e) {
            diskFaults.observeError(e);
            throw e;
        }
    }

    private Optional<String> findCommitRefusal() {
        return options.writes()
                .findStall()
                .or(() -> diskFaults.isCorrupt()
                        ? Optional.of("Restore this site's data directory: site.duckdb is corrupt."
                                + (source == null ? StoreWriter.RECOVERY_HINT : ""))
                        : Optional.empty());
    }

    private void notifyIncarnationListeners() {
        incarnationListeners.forEach(Runnable::run);
    }

    private void checkAvailable() {
        Optional<String> reason = findUnavailableReason();
        if (reason.isPresent()) {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason.get());
        }
    }
}
