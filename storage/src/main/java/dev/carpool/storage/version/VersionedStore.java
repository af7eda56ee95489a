package dev.carpool.storage.version;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.StoreState.Incarnation;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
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
    private static final long MAX_PENDING_BYTES = 8 << 20;

    /** How far the persisted bound runs ahead of the closed version, so that frequent closes share one fsync. */
    private static final long CLOSED_BOUND_LEAD_MICROS = 1_000_000;

    /**
     * A reader's SQL names every column, and so fails once one is dropped. Scans end within this time, since their hubs
     * disconnect at a schema change. Background work may take longer, and is repeated if it fails.
     */
    private static final Duration READER_TIMEOUT = Duration.ofSeconds(5);

    private static final String RECOVERY_HINT = " To recover, restart the site on an up-to-date data directory, or POST"
            + " /v1/recovery as an operator with {\"mode\": \"import\"} to load its import directory again, or with"
            + " {\"mode\": \"accept\"} to continue from the data that it has.";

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
    private final AtomicLong durableVersion = new AtomicLong();
    private final AtomicLong highestSeenIncarnation = new AtomicLong();

    /** Serializes the writes to {@link #tables}. */
    private final ReentrantLock writeLock = new ReentrantLock();

    private volatile @Nullable String fenceReason;
    private long purgedCommitVersion;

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
        this.fenceReason = Optional.ofNullable(tables.getState().fenceReason())
                .or(() -> marker.getMark().findLostCommits(tables.getState()))
                .orElse(tables.getState().isLoaded() ? null : "The tables are not loaded yet.");
        resetFromTables();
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
        flushIfFull();
        String key = transaction.idempotencyKey();
        UUID keyDigest = key == null ? null : UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
        // As a reader, the commit cannot straddle a change of incarnation.
        try (StoreReader reader = openReader(Long.MAX_VALUE)) {
            long version = queue.addTransaction(transaction, keyDigest, log);
            if (version > durableVersion.get()) {
                log.sync(version);
            }
            marker.advanceTo(reader.getIncarnation(), version, 0);
            durableVersion.accumulateAndGet(version, Math::max);
            return version;
        }
    }

    /** Adds a transaction of the external source. It is durable once {@link #getSourcePosition} has passed it. */
    public void addReplicated(ReplicatedCommit commit, List<Change> changes) {
        checkAvailable();
        queue.addReplicated(commit, changes);
        flushIfFull();
    }

    /** Applies a transaction of the external source that is too large for memory. */
    public void applyReplicated(ReplicatedCommit commit, Stream<List<Change>> batches) {
        checkAvailable();
        runLocked(() -> {
            flush();
            long version = queue.issueReplicatedVersion(commit);
            tables.apply(
                    batches.map(changes -> List.of(new Commit(version, 0, changes)))
                            .iterator(),
                    commit.sourcePosition(),
                    tables.getState().closedBound());
            queue.addReplicated(commit, List.of());
            publishProgress();
        });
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
                queue.closeVersion(version);
                runLocked(() -> {
                    long bound = tables.getState().closedBound();
                    // A replica's versions follow the source's commit times, which a leading bound would displace.
                    applyPending(version <= bound ? bound : version + (source == null ? CLOSED_BOUND_LEAD_MICROS : 0));
                });
                readers.raiseClosedVersion(version);
            }
            return new ClosedVersion(reader.getIncarnation(), durableVersion.get(), queue.getCompleteAtNanos(version));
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
            if (!tables.getTables().stream()
                    .map(VersionedTable::getSchema)
                    .allMatch(table -> table.columns().stream()
                            .allMatch(column -> catalog.isCurrent(table.name(), column.name())))) {
                readers.awaitNoReaders(READER_TIMEOUT);
            }
            long startNanos = System.nanoTime();
            runLocked(() -> {
                flush();
                tables.changeCatalog(catalog, addedTableLoader);
            });
            LOGGER.info(
                    "Altered the tables in elapsed_ms={}",
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        }
    }

    public ColumnStates getColumnStates() {
        return tables.getState().columnStates();
    }

    /** Throws if a table or column, given by table name, has been dropped or widened. */
    public void checkCurrent(Map<String, ? extends Collection<String>> columnsByTable) {
        CatalogSnapshot catalog = getCatalog();
        columnsByTable.forEach((table, columns) -> {
            List<String> outdated = columns.stream()
                    .filter(column -> !catalog.isCurrent(table, column))
                    .toList();
            if (!catalog.isCurrent(table) || !outdated.isEmpty()) {
                throw new CarpoolException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "catalog_version=%d lacks table \"%s\" or its columns %s"
                                .formatted(catalog.version(), table, outdated));
            }
        });
    }

    /** Throws unless the site can serve some columns from a version on. */
    public void checkReadable(Map<String, ? extends Collection<String>> columnsByTable, long version) {
        checkCurrent(columnsByTable);
        getColumnStates().checkReadable(getCatalog(), options.siteId(), columnsByTable, version);
    }

    public ColumnFiller createColumnFiller() {
        return new ColumnFiller(tables, transaction -> {
            long incarnation = getIncarnation();
            runLocked(() -> {
                checkAvailable();
                flush();
                tables.write(transaction);
            });
            if (getIncarnation() != incarnation) {
                LOGGER.info("A column that was served has other values now: incarnation={}", getIncarnation());
                incarnationListeners.forEach(Runnable::run);
                publishMark();
            }
        });
    }

    /** Returns a number that grows whenever the site's history is replaced; 0 while it has none. */
    public long getIncarnation() {
        return tables.getState().incarnation().number();
    }

    /** Returns the durable high-water mark: the highest commit version, or IMPORT_VERSION before the first commit. */
    public long getLatestCommitVersion() {
        return durableVersion.get();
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
        return tables.getState().getLastChangeVersion(table) > IMPORT_VERSION;
    }

    /** Returns the tables that have neither imported rows nor commits, or none while unavailable. */
    public List<TableSchema> findEmptyTables() {
        return findUnavailableReason().isPresent()
                ? List.of()
                : tables.getTables().stream()
                        .filter(table -> !hasCommits(table.getSchema().name())
                                && database.query("SELECT 1 FROM %s LIMIT 1".formatted(table.getLiveSql()), _ -> true)
                                        .isEmpty())
                        .map(VersionedTable::getSchema)
                        .toList();
    }

    /** Returns why the store serves no reads or writes, and how to recover. */
    public Optional<String> findUnavailableReason() {
        return Optional.ofNullable(fenceReason)
                .map(reason -> "Site %d is unavailable: %s%s"
                        .formatted(options.siteId(), reason, source == null ? RECOVERY_HINT : ""))
                .or(log::findFailure);
    }

    /** Returns the error after which the commit log accepts no commit until the store is opened again. */
    public Optional<String> findLogFailure() {
        return log.findFailure();
    }

    /** Fences the store if it lacks a commit that another node has seen, in the given incarnation. */
    public void verifyHighWaterMark(long seenIncarnation, long seenCommitVersion) {
        highestSeenIncarnation.accumulateAndGet(seenIncarnation, Math::max);
        Incarnation own = tables.getState().incarnation();
        boolean hasLostCommits = seenIncarnation == own.number()
                ? queue.isLostVersion(seenCommitVersion)
                : seenIncarnation > own.number() || !own.isAuthoritative();
        if (seenCommitVersion > IMPORT_VERSION && hasLostCommits) {
            fence("The cluster has seen commit_version=%d of incarnation=%d, which this store (incarnation=%d) lacks."
                    .formatted(seenCommitVersion, seenIncarnation, own.number()));
        }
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
        if (fenceReason == null) {
            fenceReason = reason;
            findUnavailableReason().ifPresent(LOGGER::error);
            runLocked(() -> {
                if (fenceReason != null) {
                    tables.saveState(tables.getState().withFenceReason(reason));
                }
            });
        }
    }

    /** Registers a callback for after a new incarnation has started. */
    public void addIncarnationListener(Runnable listener) {
        incarnationListeners.add(listener);
    }

    /** Recovers a fenced embedded store as a new incarnation: with the loader's rows, or if null with its own. */
    public synchronized void recover(@Nullable TableLoader loader) {
        if (source != null
                || fenceReason == null
                || (loader == null && !tables.getState().isLoaded())) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "Recovery needs a fenced site with the embedded source, and mode=accept needs data: isFenced=%b, isEmbedded=%b, hasData=%b"
                            .formatted(
                                    fenceReason != null,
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
        runLocked(() -> applyPending(tables.getState().closedBound()));
    }

    /** Deletes the history and the idempotency keys that are past their retention. */
    public void purgeHistory() {
        if (findUnavailableReason().isPresent()) {
            return;
        }
        runLocked(() -> {
            long expiredVersion = queue.getWallVersion() - TimeUnit.MICROSECONDS.convert(options.historyRetention());
            long removalVersion = tables.findLastRemovalVersion(expiredVersion);
            long commitVersion = tables.getState().progress().commitVersion();
            if (removalVersion > 0 || commitVersion > purgedCommitVersion) {
                tables.purge(readers.raiseOldestVersion(removalVersion), options.idempotencyKeyCount());
                purgedCommitVersion = commitVersion;
            }
        });
    }

    /** Returns how many replaced and deleted rows the store keeps for older versions; 0 while it is unavailable. */
    public long countHistoryRows() {
        return findUnavailableReason().isPresent()
                ? 0
                : tables.getTables().stream()
                        .mapToLong(table -> database.queryLong("SELECT count(*) FROM " + table.getHistorySql()))
                        .sum();
    }

    /** Closes the store's own files. Pending commits stay in the log. The caller closes the database. */
    @Override
    public void close() {
        try (log;
                marker) {
            fenceReason = "The site is stopping.";
        } catch (IOException e) {
            throw DurableFiles.translate(e, options.logDirectory());
        }
    }

    private void startIncarnation(
            @Nullable TableLoader loader, boolean isAuthoritative, long version, @Nullable String sourcePosition) {
        runLocked(() -> {
            long previous =
                    Math.max(getIncarnation(), Math.max(marker.getMark().incarnation(), highestSeenIncarnation.get()));
            Incarnation incarnation = new Incarnation(Math.max(queue.getWallVersion(), previous + 1), isAuthoritative);
            StoreState state = tables.getState().withIncarnation(incarnation, version, sourcePosition);
            if (loader == null) {
                tables.saveState(state);
            } else {
                tables.replace(loader, state);
            }
            log.discardThrough(version);
            resetFromTables();
            publishMark();
            fenceReason = null;
            LOGGER.info("Started incarnation={} at version={}", incarnation.number(), version);
        });
        incarnationListeners.forEach(Runnable::run);
    }

    private void resetFromTables() {
        StoreState state = tables.getState();
        long closedBound = Math.max(state.closedBound(), marker.getMark().closedBound());
        queue.reset(state, closedBound, tables.readIdempotencyKeys(options.idempotencyKeyCount()));
        readers.raiseOldestVersion(state.oldestVersion());
        readers.raiseClosedVersion(state.closedBound());
        durableVersion.set(state.progress().commitVersion());
        if (fenceReason == null) {
            publishMark();
        }
    }

    private void flushIfFull() {
        if (queue.getPendingBytes() >= MAX_PENDING_BYTES) {
            runLocked(() -> {
                if (queue.getPendingBytes() >= MAX_PENDING_BYTES) {
                    flush();
                }
            });
        }
    }

    private void applyPending(long closedBound) {
        CommitQueue.Batch batch = queue.takeBatch();
        StoreState state = tables.getState();
        if (batch.commits().isEmpty()
                && closedBound == state.closedBound()
                && Objects.equals(batch.sourcePosition(), state.progress().sourcePosition())) {
            return;
        }
        try {
            Metrics.timer("carpool.site.apply")
                    .record(() ->
                            tables.apply(List.of(batch.commits()).iterator(), batch.sourcePosition(), closedBound));
        } catch (RuntimeException e) {
            queue.restoreBatch(batch);
            throw e;
        }
        publishProgress();
    }

    private void publishProgress() {
        long version = tables.getState().progress().commitVersion();
        if (fenceReason == null) {
            publishMark();
        }
        durableVersion.accumulateAndGet(version, Math::max);
        log.discardThrough(version);
    }

    /** A fenced store leaves the marker alone, since the marker may be the only evidence of the loss. */
    private void publishMark() {
        StoreState state = tables.getState();
        marker.advanceTo(state.incarnation().number(), state.progress().commitVersion(), state.closedBound());
    }

    private void checkAvailable() {
        Optional<String> reason = findUnavailableReason();
        if (reason.isPresent()) {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason.get());
        }
    }

    private void runLocked(Runnable action) {
        writeLock.lock();
        try {
            action.run();
        } finally {
            writeLock.unlock();
        }
    }
}
