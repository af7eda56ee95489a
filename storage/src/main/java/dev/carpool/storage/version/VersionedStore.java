package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.Database;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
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

    private final Database database;
    private final StoreOptions options;
    private final @Nullable SourceBarrier source;
    private final StoreTables tables;
    private final CommitQueue queue;
    private final StatisticsCache statistics;
    private final ReaderRegistry readers = new ReaderRegistry();
    private final List<Runnable> incarnationListeners = new CopyOnWriteArrayList<>();
    private final StoreWriter writer;
    private final LargeRowLimit largeRowLimit;
    private final RestoreGuard restoreGuard;
    private final HistoryVerifier verifier;
    private final CopyBarrier copyBarrier;
    private final DiskFaults diskFaults;
    private final StoreHealth health;
    private final EmbeddedCommitter committer;
    private final ReplicaApplier applier;
    private final StoreLifecycle lifecycle;

    private VersionedStore(
            Database database, StoreOptions options, @Nullable SourceBarrier source, TableLoader loader) {
        this.database = database;
        this.options = options;
        this.source = source;
        this.tables = new StoreTables(database, options, source != null);
        StoreMarker marker = new StoreMarker(options.markerFile(), options.writes());
        this.restoreGuard = new RestoreGuard(options, tables.getState(), marker.getMark());
        IdempotencyKeys keys = new IdempotencyKeys(database);
        this.statistics = new StatisticsCache(database, tables);
        this.queue = new CommitQueue(
                options, keys, () -> source == null ? OptionalLong.of(System.nanoTime()) : source.getCompleteAtNanos());
        LogRecovery recovery = LogRecovery.replayLog(options.logDirectory(), tables, options.writes());
        CommitLog log = recovery.log();
        this.writer = new StoreWriter(options, tables, queue, keys, recovery, marker, readers);
        // The fence needs the write lock, whose holder may be waiting for the thread that has found the damage.
        tables.setDamageListener(reason -> Thread.ofPlatform().daemon().start(() -> fence(reason)));
        this.largeRowLimit = new LargeRowLimit(database, writer::flush);
        AddedTables addedTables = new AddedTables(tables);
        this.verifier = new HistoryVerifier(tables, queue, writer, this::notifyIncarnationListeners);
        this.copyBarrier = new CopyBarrier(tables, queue, writer);
        this.diskFaults = new DiskFaults(database, options);
        this.health = new StoreHealth(options, source == null, writer, log, restoreGuard, diskFaults);
        this.committer = new EmbeddedCommitter(
                database,
                tables,
                queue,
                log,
                writer,
                keys,
                largeRowLimit,
                addedTables,
                diskFaults,
                health,
                this::openReader);
        this.applier = new ReplicaApplier(tables, queue, writer, health);
        this.lifecycle = new StoreLifecycle(
                database,
                options,
                source == null,
                loader,
                tables,
                marker,
                queue,
                log,
                writer,
                readers,
                addedTables,
                restoreGuard,
                verifier,
                diskFaults,
                health,
                this::notifyIncarnationListeners);
    }

    /** Opens the store of the embedded source. {@code loader} fills the store of a site that has never had one. */
    public static VersionedStore open(Database database, StoreOptions options, TableLoader loader) {
        VersionedStore store = new VersionedStore(database, options, null, loader);
        store.lifecycle.openEmbedded();
        return store;
    }

    /** Opens the store of an external source. It is unavailable until {@link StoreLifecycle#replaceWithCopy} has run once. */
    public static VersionedStore openReplica(Database database, StoreOptions options, SourceBarrier source) {
        VersionedStore store = new VersionedStore(database, options, source, TableLoader.EMPTY);
        store.lifecycle.prepareTables(options.catalog().getSnapshot());
        return store;
    }

    /** Returns the committer. Throws IllegalStateException if the store is a replica. */
    public EmbeddedCommitter getCommitter() {
        if (source != null) {
            throw new IllegalStateException("A replica's store accepts only replicated transactions");
        }
        return committer;
    }

    public ReplicaApplier getApplier() {
        return applier;
    }

    public StoreLifecycle getLifecycle() {
        return lifecycle;
    }

    public StoreHealth getHealth() {
        return health;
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
            long commitVersion = writer.getDurableVersion();
            return new ClosedVersion(
                    reader.getIncarnation(),
                    commitVersion,
                    queue.getCompleteAtNanos(version),
                    tables.getState().merges().endTableIntervals(_ -> true, Math.max(version, commitVersion) + 1));
        }
    }

    /**
     * Pins the incarnation, and the history from a version on.
     *
     * @throws CarpoolException SNAPSHOT_TOO_OLD, or CANNOT_CONNECT_NOW if the store is unavailable
     */
    public StoreReader openReader(long oldestVersion) {
        return readers.register(oldestVersion, () -> {
            health.checkAvailable();
            return new StoreReader(database, tables, readers, oldestVersion);
        });
    }

    /** Returns the catalog that the tables have, to which every {@link Change} must conform. */
    public CatalogSnapshot getCatalog() {
        return tables.getCatalog();
    }

    public ColumnStates getColumnStates() {
        return tables.getState().columnStates();
    }

    /** Throws unless the site can serve some columns from a version on. */
    public void checkReadable(Map<String, ? extends Collection<String>> columnsByTable, long version) {
        getCatalog().checkCurrent(columnsByTable);
        getColumnStates().checkReadable(getCatalog(), options.siteId(), columnsByTable, version);
    }

    /** Returns whether a column has had a value that is stored outside its table, and so is expensive to read. */
    public boolean hasLargeValues(TableSchema table, ColumnSchema column) {
        return tables.hasLargeValues(table, column);
    }

    public ColumnFiller createColumnFiller() {
        return new ColumnFiller(tables, queue, transaction -> {
            long incarnation = getIncarnation();
            writer.runLocked(() -> {
                health.checkAvailable();
                writer.flush();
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
        if (health.findUnavailableReason().isPresent()) {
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
        return health.findUnavailableReason().isPresent() ? List.of() : tables.findEmptyTables();
    }

    public CopyBarrier getCopyBarrier() {
        return copyBarrier;
    }

    public HistoryVerifier getVerifier() {
        return verifier;
    }

    /**
     * Keeps later commits above a version that the cluster has read, which a rolled-back store may have forgotten, and not far
     * ahead of a hub's clock.
     */
    public void synchronizeClock(long version, long hubEpochMicros) {
        queue.observeHubClock(hubEpochMicros, version);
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

    /** Applies the pending commits to the tables. */
    public void flush() {
        writer.flush();
    }

    /** Deletes the history and the idempotency keys that are past their retention. */
    public void purgeHistory() {
        if (health.findUnavailableReason().isEmpty()) {
            if (writer.findApplyFailure().isPresent()) {
                writer.flush();
            }
            writer.purgeHistory();
            largeRowLimit.observePurge();
        }
    }

    /** Returns how many replaced and deleted rows the store keeps for older versions; 0 while it is unavailable. */
    public long countHistoryRows() {
        return health.findUnavailableReason().isPresent() ? 0 : tables.countHistoryRows();
    }

    /** Closes the store's own files. Pending commits stay in the log. The caller closes the database. */
    @Override
    public void close() {
        if (source == null) {
            restoreGuard.renewStamps();
        }
        writer.close();
    }

    private void notifyIncarnationListeners() {
        incarnationListeners.forEach(Runnable::run);
    }
}
