package dev.carpool.storage.version;

import static dev.carpool.storage.version.VersionedStore.IMPORT_VERSION;

import dev.carpool.core.DurableFiles;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.storage.version.StoreState.Incarnation;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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

    /** How far the persisted bound runs ahead of the closed version, so that frequent closes share one fsync. */
    private static final long CLOSED_BOUND_LEAD_MICROS = 1_000_000;

    private static final String RECOVERY_HINT = " To recover, restart the site on an up-to-date data directory, or POST"
            + " /v1/recovery as an operator with {\"mode\": \"import\"} to load its import directory again, or with"
            + " {\"mode\": \"accept\"} to continue from the data that it has.";

    private final StoreOptions options;
    private final StoreTables tables;
    private final CommitQueue queue;
    private final CommitLog log;
    private final StoreMarker marker;
    private final ReaderRegistry readers;
    private final boolean isEmbedded;
    private final AtomicLong durableVersion = new AtomicLong();
    private final AtomicLong highestSeenIncarnation = new AtomicLong();

    /** Serializes the writes to {@link #tables}. */
    private final ReentrantLock writeLock = new ReentrantLock();

    private volatile @Nullable String fenceReason;
    private long purgedCommitVersion;

    StoreWriter(
            StoreOptions options,
            StoreTables tables,
            CommitQueue queue,
            CommitLog log,
            StoreMarker marker,
            ReaderRegistry readers) {
        this.options = options;
        this.tables = tables;
        this.queue = queue;
        this.log = log;
        this.marker = marker;
        this.readers = readers;
        this.isEmbedded = !tables.getState().identity().isReplica();
        this.fenceReason = Optional.ofNullable(tables.getState().fenceReason())
                .or(() -> marker.getMark().findLostCommits(tables.getState()))
                .orElse(tables.getState().isLoaded() ? null : "The tables are not loaded yet.");
        resetFromTables();
    }

    long getDurableVersion() {
        return durableVersion.get();
    }

    /** Waits until a commit of the embedded source is on disk, and records it in the marker. */
    void makeDurable(long incarnation, long version) {
        if (version > durableVersion.get()) {
            log.sync(version);
        }
        marker.advanceTo(incarnation, version, 0);
        durableVersion.accumulateAndGet(version, Math::max);
    }

    void applyReplicated(ReplicatedCommit commit, Stream<List<Change>> batches) {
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

    void closeVersion(long version) {
        queue.closeVersion(version);
        runLocked(() -> {
            long bound = tables.getState().closedBound();
            // A replica's versions follow the source's commit times, which a leading bound would displace.
            applyPending(version <= bound ? bound : version + (isEmbedded ? CLOSED_BOUND_LEAD_MICROS : 0));
        });
        readers.raiseClosedVersion(version);
    }

    void changeCatalog(CatalogSnapshot catalog, TableLoader addedTableLoader) {
        runLocked(() -> {
            flush();
            tables.changeCatalog(catalog, addedTableLoader);
        });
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
            long expiredVersion = queue.getWallVersion() - TimeUnit.MICROSECONDS.convert(options.historyRetention());
            long removalVersion = tables.findLastRemovalVersion(expiredVersion);
            long commitVersion = tables.getState().progress().commitVersion();
            if (removalVersion > 0 || commitVersion > purgedCommitVersion) {
                tables.purge(readers.raiseOldestVersion(removalVersion), options.idempotencyKeyCount());
                purgedCommitVersion = commitVersion;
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
                .or(log::findFailure);
    }

    void verifyHighWaterMark(long seenIncarnation, long seenCommitVersion) {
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

    void startIncarnation(
            @Nullable TableLoader loader, boolean isAuthoritative, long version, @Nullable String sourcePosition) {
        runLocked(() -> {
            long previous = Math.max(
                    tables.getState().incarnation().number(),
                    Math.max(marker.getMark().incarnation(), highestSeenIncarnation.get()));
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
    }

    /** A fenced store leaves the marker alone, since the marker may be the only evidence of the loss. */
    void publishMark() {
        StoreState state = tables.getState();
        marker.advanceTo(state.incarnation().number(), state.progress().commitVersion(), state.closedBound());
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
        queue.reset(state, closedBound, tables.readIdempotencyKeys(options.idempotencyKeyCount()));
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

    void runLocked(Runnable action) {
        writeLock.lock();
        try {
            action.run();
        } finally {
            writeLock.unlock();
        }
    }
}
