package dev.carpool.storage.version;

import static dev.carpool.storage.version.VersionedStore.IMPORT_VERSION;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.storage.version.StoreState.Incarnation;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the durable parts of a {@link VersionedStore} consistent: the commit log, the tables and the marker. It moves
 * pending commits into the tables, and fences the store if it has lost any. It is thread-safe.
 */
final class StoreWriter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreWriter.class);
    private static final long MAX_PENDING_BYTES = 8 << 20;
    private static final int BATCHES_PER_DUCKDB_TRANSACTION = 16;

    /** How far the persisted bound runs ahead of the closed version, so that frequent closes share one fsync. */
    private static final long CLOSED_BOUND_LEAD_MICROS = 1_000_000;

    static final String RECOVERY_HINT = " To recover, restart the site on an up-to-date data directory, or POST"
            + " /v1/recovery as an operator with {\"mode\": \"import\"} to load its import directory again, or with"
            + " {\"mode\": \"accept\"} to continue from the data that it has.";

    private final StoreOptions options;
    private final StoreTables tables;
    private final CommitQueue queue;
    private final IdempotencyKeys keys;
    private final CommitLog log;
    private final StoreMarker marker;
    private final ReaderRegistry readers;
    private final boolean isEmbedded;
    private final AtomicLong durableVersion = new AtomicLong();
    private final AtomicLong highestSeenIncarnation = new AtomicLong();

    /** Serializes the writes to {@link #tables}. */
    private final ReentrantLock writeLock = new ReentrantLock();

    private volatile @Nullable String fenceReason;
    private volatile @Nullable String applyFailure;
    /** The commits that the replay at startup has left in the log. */
    private volatile List<Commit> unreplayedCommits;

    private long purgedCommitVersion;

    StoreWriter(
            StoreOptions options,
            StoreTables tables,
            CommitQueue queue,
            IdempotencyKeys keys,
            LogRecovery recovery,
            StoreMarker marker,
            ReaderRegistry readers) {
        this.options = options;
        this.tables = tables;
        this.queue = queue;
        this.keys = keys;
        this.log = recovery.log();
        this.unreplayedCommits = recovery.unappliedCommits();
        this.marker = marker;
        this.readers = readers;
        this.isEmbedded = !tables.getState().identity().isReplica();
        this.fenceReason = Optional.ofNullable(tables.getState().fenceReason())
                .or(() -> Optional.ofNullable(recovery.failure()))
                .or(() -> marker.getMark().findLostCommits(tables.getState()))
                .orElse(tables.getState().isLoaded() ? null : "The tables are not loaded yet.");
        resetFromTables();
    }

    long getDurableVersion() {
        return durableVersion.get();
    }

    /** Waits until a commit of the embedded source is on disk, and records it in the marker. */
    void makeDurable(long version) {
        if (version > durableVersion.get()) {
            log.sync(version);
        }
        marker.advanceTo(tables.getState().incarnation().number(), version, 0);
        durableVersion.accumulateAndGet(version, Math::max);
    }

    void applyReplicated(ReplicatedCommit commit, OptionalLong mergeStartMicros, Stream<List<Change>> batches) {
        runLocked(() -> {
            flush();
            long version = queue.issueReplicatedVersion(commit);
            tables.applyStream(commit.sourcePosition(), tables.getState().closedBound(), batch -> {
                mergeStartMicros.ifPresent(micros -> batch.addMerges(getMergeInterval(micros, version)));
                Iterator<List<Change>> parts = batches.iterator();
                for (int count = 1; parts.hasNext(); count++) {
                    batch.addCommit(new Commit(version, 0, parts.next()));
                    batch.flush();
                    if (count % BATCHES_PER_DUCKDB_TRANSACTION == 0) {
                        batch.commitPart();
                    }
                }
            });
            queue.addReplicated(commit, List.of());
            publishProgress();
        });
    }

    /** Returns the versions that a merged commit makes unreadable. A time above its version is that of a wrong clock. */
    private MergeIntervals getMergeInterval(long startMicros, long version) {
        StoreState state = tables.getState();
        long knownVersion = Math.max(state.progress().commitVersion(), state.closedBound());
        return MergeIntervals.of(startMicros <= version ? Math.max(knownVersion, startMicros) : knownVersion, version);
    }

    void closeVersion(long version) {
        queue.closeVersion(version);
        runLocked(() -> {
            long bound = tables.getState().closedBound();
            // A replica's versions follow the source's commit times, which a leading bound would displace.
            applyPending(version <= bound ? bound : version + (isEmbedded ? CLOSED_BOUND_LEAD_MICROS : 0));
        });
        readers.raiseClosedVersion(version);
    }

    /** Returns whether the log has commits that the tables lack. Those need the tables' present catalog. */
    boolean hasUnreplayedCommits() {
        return !unreplayedCommits.isEmpty();
    }

    void changeCatalog(CatalogSnapshot catalog) {
        runLocked(() -> {
            flush();
            tables.exportReusedTables(catalog).ifPresent(this::addFenceReason);
            tables.changeCatalog(catalog);
        });
    }

    /** Like {@link #fence}, but a store that is already fenced reports both reasons. The caller holds the lock. */
    private void addFenceReason(String reason) {
        fenceReason = fenceReason == null ? reason : fenceReason + " " + reason;
        LOGGER.error(reason);
        tables.saveState(tables.getState().withFenceReason(fenceReason));
    }

    void flush() {
        runLocked(() -> applyPending(tables.getState().closedBound()));
    }

    void flushIfFull() {
        if (queue.getPendingBytes() >= MAX_PENDING_BYTES) {
            runLocked(() -> {
                if (queue.getPendingBytes() >= MAX_PENDING_BYTES) {
                    flush();
                }
            });
        }
    }

    void purgeHistory() {
        runLocked(() -> {
            long expiredVersion = queue.getTime() - TimeUnit.MICROSECONDS.convert(options.historyRetention());
            long removalVersion = tables.findLastRemovalVersion(expiredVersion);
            long commitVersion = tables.getState().progress().commitVersion();
            if (removalVersion > 0 || commitVersion > purgedCommitVersion) {
                tables.purge(readers.raiseOldestVersion(removalVersion), queue.getTime());
                purgedCommitVersion = commitVersion;
            }
            if (keys.isFilterFull()) {
                keys.rebuildFilter();
            }
        });
    }

    boolean isFenced() {
        return fenceReason != null;
    }

    Optional<String> findUnavailableReason() {
        return Optional.ofNullable(fenceReason)
                .map(reason -> "Site %d is unavailable: %s%s"
                        .formatted(options.siteId(), reason, isEmbedded ? RECOVERY_HINT : ""))
                .or(() -> tables.getState().incarnation().isProvisional()
                        ? Optional.of(
                                ("Site %d has a new data directory, and waits for its hubs to confirm that it lacks no commit."
                                                + " If a hub stays down, an operator can accept the directory; see docs/recovery.md.")
                                        .formatted(options.siteId()))
                        : Optional.empty())
                .or(log::findFailure);
    }

    /** Returns why the latest attempt to apply the pending commits failed. */
    Optional<String> findApplyFailure() {
        return Optional.ofNullable(applyFailure);
    }

    /** Makes the next incarnation exceed one that another node has seen. */
    void observeIncarnation(long seenIncarnation) {
        highestSeenIncarnation.accumulateAndGet(seenIncarnation, Math::max);
    }

    /** Like {@link #fence}, but only until a restart. */
    void suspend(String reason) {
        if (fenceReason == null) {
            fenceReason = reason;
        }
    }

    void fence(String reason) {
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

    /** Replaces the rows with an import that nobody has asked for, and that stays provisional until it is confirmed. */
    void startProvisionalImport(TableLoader loader, CatalogSnapshot catalog) {
        runLocked(() -> {
            Incarnation incarnation = new Incarnation(createIncarnationNumber(), false, true, 0, 0, 0);
            tables.replace(
                    loader, catalog, tables.getState().withIncarnation(incarnation, IMPORT_VERSION, null), List.of());
            activateIncarnation();
        });
    }

    /**
     * Starts a history that replaces all earlier ones.
     *
     * @param loader null to keep the rows; otherwise it loads the tables of {@code catalog}
     * @param sourceMicros when the external source took the loader's copy, or 0
     */
    void startIncarnation(
            @Nullable TableLoader loader, CatalogSnapshot catalog, long sourceMicros, @Nullable String sourcePosition) {
        runLocked(() -> {
            if (loader == null) {
                flush();
            }
            // No start after this may replay what the log still holds.
            unreplayedCommits.forEach(commit -> queue.restoreClock(commit.version()));
            // The new history starts above the lost commits, even if the clock is behind.
            queue.advanceClock(marker.getMark().commitVersion());
            long version = queue.issueStartVersion(sourceMicros);
            Incarnation previous = tables.getState().incarnation();
            Incarnation incarnation = new Incarnation(
                    createIncarnationNumber(),
                    true,
                    false,
                    loader == null ? previous.reloadVersion() : version,
                    loader == null ? previous.copyId() : Incarnation.createCopyId(),
                    loader == null ? previous.barrierVersion() : 0);
            StoreState state = tables.getState().withIncarnation(incarnation, version, sourcePosition);
            if (loader == null) {
                tables.saveState(state);
            } else {
                tables.replace(
                        loader,
                        catalog,
                        state,
                        Stream.concat(unreplayedCommits.stream(), queue.getPendingCommits().stream())
                                .toList());
            }
            if (hasUnreplayedCommits()) {
                log.moveSegments(options.logDirectory().resolveSibling("commit-log.before-" + version));
                unreplayedCommits = List.of();
            }
            activateIncarnation();
        });
    }

    /** Keeps the history, under a number above those of every history that a restore may have lost. */
    void renumberIncarnation() {
        runLocked(() -> {
            flush();
            StoreState state = tables.getState();
            tables.saveState(state.withChangedIncarnation(state.incarnation().withNumber(createIncarnationNumber())));
            publishMark();
        });
    }

    private long createIncarnationNumber() {
        long previous = Math.max(
                tables.getState().incarnation().number(),
                Math.max(marker.getMark().incarnation(), highestSeenIncarnation.get()));
        return Math.max(queue.getWallVersion(), previous + 1);
    }

    private void activateIncarnation() {
        StoreState state = tables.getState();
        log.discardThrough(state.progress().commitVersion());
        resetFromTables();
        publishMark();
        fenceReason = null;
        applyFailure = null;
        LOGGER.info(
                "Started incarnation={} at version={}",
                state.incarnation().number(),
                state.progress().commitVersion());
    }

    /** A fenced or provisional store leaves the marker alone, since the marker may be the only evidence of a loss. */
    void publishMark() {
        StoreState state = tables.getState();
        if (!state.incarnation().isProvisional()) {
            marker.advanceTo(state.incarnation().number(), state.progress().commitVersion(), state.closedBound());
        }
    }

    @Override
    public void close() {
        try (log;
                marker) {
            fenceReason = "The site is stopping.";
        } catch (IOException e) {
            throw DurableFiles.translate(e, options.logDirectory());
        }
    }

    private void resetFromTables() {
        StoreState state = tables.getState();
        long closedBound = Math.max(state.closedBound(), marker.getMark().closedBound());
        queue.reset(state, closedBound);
        readers.raiseOldestVersion(state.oldestVersion());
        readers.raiseClosedVersion(state.closedBound());
        durableVersion.set(state.progress().commitVersion());
        if (fenceReason == null) {
            publishMark();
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
                    .record(() -> tables.apply(batch.sourcePosition(), closedBound, target -> {
                        for (Commit commit : batch.commits()) {
                            target.addCommit(commit);
                        }
                    }));
            applyFailure = null;
        } catch (RuntimeException e) {
            if (!batch.commits().isEmpty()) {
                // The error's message may quote a row, and the failure is public.
                String failure = "Site %d cannot apply its latest commits: SQLSTATE %s; its log has the cause"
                        .formatted(
                                options.siteId(),
                                CarpoolException.from(e).getCode().getSqlState());
                if (!failure.equals(applyFailure)) {
                    LOGGER.error(
                            "Cannot apply the commits up to version={}",
                            batch.commits().getLast().version(),
                            e);
                }
                applyFailure = failure;
            }
            queue.restoreBatch(batch);
            throw e;
        }
        publishProgress();
    }

    private void publishProgress() {
        long version = tables.getState().progress().commitVersion();
        keys.removePendingKeys(version);
        if (fenceReason == null) {
            publishMark();
        }
        durableVersion.accumulateAndGet(version, Math::max);
        log.discardThrough(version);
    }

    void runLocked(Runnable action) {
        writeLock.lock();
        try {
            action.run();
        } finally {
            writeLock.unlock();
        }
    }
}
