package dev.carpool.storage.version;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.Database;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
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
    private final TableLoader addedTableLoader;
    private final StoreTables tables;
    private final StoreMarker marker;
    private final CommitQueue queue;
    private final CommitLog log;
    private final StatisticsCache statistics;
    private final ReaderRegistry readers = new ReaderRegistry();
    private final List<Runnable> incarnationListeners = new CopyOnWriteArrayList<>();
    private final StoreWriter writer;

    private VersionedStore(
            Database database, StoreOptions options, @Nullable SourceBarrier source, TableLoader addedTableLoader) {
        this.addedTableLoader = addedTableLoader;
        this.database = database;
        this.options = options;
        this.source = source;
        this.tables = new StoreTables(database, options, source != null);
        this.marker = new StoreMarker(options.markerFile());
        this.statistics = new StatisticsCache(database, tables);
        this.queue = new CommitQueue(
                options, () -> source == null ? OptionalLong.of(System.nanoTime()) : source.getCompleteAtNanos());
        this.log = LogRecovery.openLog(options.logDirectory(), tables);
        this.writer = new StoreWriter(options, tables, queue, log, marker, readers);
        changeCatalog(options.catalog().getSnapshot());
    }

    /** Opens the store of the embedded source. {@code loader} fills a new store, unless commits would be lost. */
    public static VersionedStore open(Database database, StoreOptions options, TableLoader loader) {
        VersionedStore store = new VersionedStore(database, options, null, loader);
        StoreState state = store.tables.getState();
        StoreMarker.Mark mark = store.marker.getMark();
        // A store from before the marker's incarnation is replaced too, but only if it has no commits of its own.
        boolean isObsolete = !state.isLoaded() || state.incarnation().number() < mark.incarnation();
        if (isObsolete
                && !mark.hasCommits()
                && state.progress().commitVersion() == IMPORT_VERSION
                && state.fenceReason() == null) {
            store.startIncarnation(loader, false, IMPORT_VERSION, null);
        }
        store.findUnavailableReason().ifPresent(LOGGER::error);
        return store;
    }

    /** Opens the store of an external source. It is unavailable until {@link #replaceWithCopy} has run once. */
    public static VersionedStore openReplica(Database database, StoreOptions options, SourceBarrier source) {
        return new VersionedStore(database, options, source, TableLoader.EMPTY);
    }

    /** Commits a transaction, and returns its version once it is durable. A known key returns its first version, or
     * fails with UNIQUE_VIOLATION if its changes differ. */
    public long commit(Transaction transaction) {
        if (source != null) {
            throw new IllegalStateException("A replica's store accepts only replicated transactions");
        }
        writer.flushIfFull();
        String key = transaction.idempotencyKey();
        UUID keyDigest = key == null ? null : UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
        // As a reader, the commit cannot straddle a change of incarnation.
        try (StoreReader reader = openReader(Long.MAX_VALUE)) {
            long version = queue.addTransaction(transaction, keyDigest, log);
            writer.makeDurable(reader.getIncarnation(), version);
            return version;
        }
    }

    /** Adds a transaction of the external source. It is durable once {@link #getSourcePosition} has passed it. */
    public void addReplicated(ReplicatedCommit commit, List<Change> changes) {
        checkAvailable();
        queue.addReplicated(commit, changes);
        writer.flushIfFull();
    }

    /** Applies a transaction of the external source that is too large for memory. */
    public void applyReplicated(ReplicatedCommit commit, Stream<List<Change>> batches) {
        checkAvailable();
        writer.applyReplicated(commit, batches);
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
                writer.closeVersion(version);
            }
            return new ClosedVersion(
                    reader.getIncarnation(), writer.getDurableVersion(), queue.getCompleteAtNanos(version));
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
            if (!tables.areColumnsCurrent(catalog)) {
                readers.awaitNoReaders(READER_TIMEOUT);
            }
            long startNanos = System.nanoTime();
            writer.changeCatalog(catalog, addedTableLoader);
            LOGGER.info(
                    "Altered the tables in elapsed_ms={}",
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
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
                incarnationListeners.forEach(Runnable::run);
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
        return writer.findUnavailableReason();
    }

    /** Returns the error after which the commit log accepts no commit until the store is opened again. */
    public Optional<String> findLogFailure() {
        return log.findFailure();
    }

    /** Fences the store if it lacks a commit that another node has seen, in the given incarnation. */
    public void verifyHighWaterMark(long seenIncarnation, long seenCommitVersion) {
        writer.verifyHighWaterMark(seenIncarnation, seenCommitVersion);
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

    /** Recovers a fenced embedded store as a new incarnation: with the loader's rows, or if null with its own. */
    public synchronized void recover(@Nullable TableLoader loader) {
        if (source != null
                || !writer.isFenced()
                || (loader == null && !tables.getState().isLoaded())) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "Recovery needs a fenced site with the embedded source, and mode=accept needs data: isFenced=%b, isEmbedded=%b, hasData=%b"
                            .formatted(
                                    writer.isFenced(),
                                    source == null,
                                    tables.getState().isLoaded()));
        }
        readers.awaitNoReaders();
        flush();
        startIncarnation(loader, true, queue.issueStartVersion(0), null);
    }

    /** Replaces a fenced replica's rows with a copy that the source took at {@code copyMicros}, on its own clock. */
    public void replaceWithCopy(TableLoader loader, long copyMicros, String sourcePosition) {
        readers.awaitNoReaders();
        startIncarnation(loader, true, queue.issueStartVersion(copyMicros), sourcePosition);
    }

    /** Applies the pending commits to the tables. */
    public void flush() {
        writer.flush();
    }

    /** Deletes the history and the idempotency keys that are past their retention. */
    public void purgeHistory() {
        if (findUnavailableReason().isEmpty()) {
            writer.purgeHistory();
        }
    }

    /** Returns how many replaced and deleted rows the store keeps for older versions; 0 while it is unavailable. */
    public long countHistoryRows() {
        return findUnavailableReason().isPresent() ? 0 : tables.countHistoryRows();
    }

    /** Closes the store's own files. Pending commits stay in the log. The caller closes the database. */
    @Override
    public void close() {
        writer.close();
    }

    private void startIncarnation(
            @Nullable TableLoader loader, boolean isAuthoritative, long version, @Nullable String sourcePosition) {
        writer.startIncarnation(loader, isAuthoritative, version, sourcePosition);
        incarnationListeners.forEach(Runnable::run);
    }

    private void checkAvailable() {
        Optional<String> reason = findUnavailableReason();
        if (reason.isPresent()) {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason.get());
        }
    }
}
