package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assigns versions, and holds the commits that are not yet applied to the tables. It is thread-safe. */
final class CommitQueue {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitQueue.class);

    private final HybridClock clock;
    private final Supplier<OptionalLong> completeAtNanos;
    private final int idempotencyKeyCount;
    private final CommitGaps gaps;
    private final CommitTimeline timeline;
    private final LinkedHashMap<UUID, IdempotencyKey> versionsByKey = new LinkedHashMap<>();

    private List<Commit> pending = new ArrayList<>();
    private volatile long pendingBytes;
    private @Nullable String sourcePosition;
    private long lastCommitVersion;

    /** Pending commits, and the external source's position after the last of them. */
    record Batch(List<Commit> commits, @Nullable String sourcePosition) {}

    /** {@code completeAtNanos} gives an instant before which every commit of the source has entered the queue. */
    CommitQueue(StoreOptions options, Supplier<OptionalLong> completeAtNanos) {
        this.clock = new HybridClock(options.clock(), options.maxClockSkew());
        this.completeAtNanos = completeAtNanos;
        this.timeline =
                new CommitTimeline(options.logDirectory().resolveSibling("commit-times.bin"), clock::getWallVersion);
        this.gaps = new CommitGaps(options.logDirectory().resolveSibling("commit-gaps.json"));
        this.idempotencyKeyCount = options.idempotencyKeyCount();
    }

    /** Starts from recovered tables. */
    synchronized void reset(StoreState state, long closedBound, Map<UUID, IdempotencyKey> idempotencyKeys) {
        long recoveredVersion = state.progress().commitVersion();
        lastCommitVersion = recoveredVersion;
        gaps.reset(recoveredVersion);
        sourcePosition = state.progress().sourcePosition();
        pending = new ArrayList<>();
        pendingBytes = 0;
        versionsByKey.clear();
        versionsByKey.putAll(idempotencyKeys);
        clock.advanceTo(Math.max(recoveredVersion, closedBound));
    }

    /** Logs and enqueues a transaction, unless its key is known. Returns its version in both cases. */
    synchronized long addTransaction(Transaction transaction, @Nullable UUID keyDigest, CommitLog log) {
        IdempotencyKey known = versionsByKey.get(keyDigest);
        if (known != null) {
            if (known.changesDigest() != null && !known.changesDigest().equals(transaction.changesDigest())) {
                throw new CarpoolException(
                        ErrorCode.UNIQUE_VIOLATION,
                        "idempotency_key \"%s\" belongs to commit_version=%d, which has other changes; nothing was applied"
                                .formatted(transaction.idempotencyKey(), known.version()));
            }
            return known.version();
        }
        clock.checkPlausible("min_version", transaction.minVersion());
        markTime();
        long version = clock.issueVersion(Math.max(clock.getWallVersion(), transaction.minVersion() + 1));
        Commit commit =
                new Commit(version, lastCommitVersion, keyDigest, transaction.changesDigest(), transaction.changes());
        gaps.prepareCommit(version);
        log.append(commit);
        recordVersion(version);
        enqueue(commit);
        if (keyDigest != null) {
            versionsByKey.put(keyDigest, new IdempotencyKey(version, transaction.changesDigest()));
            while (versionsByKey.size() > idempotencyKeyCount) {
                versionsByKey.pollFirstEntry();
            }
        }
        return version;
    }

    /** Enqueues a transaction of the external source. One without changes only advances the position. */
    synchronized void addReplicated(ReplicatedCommit commit, List<Change> changes) {
        if (!changes.isEmpty()) {
            long previousVersion = lastCommitVersion;
            enqueue(new Commit(issueReplicatedVersion(commit), previousVersion, changes));
        }
        sourcePosition = commit.sourcePosition();
    }

    /** The source has already committed, so an implausible time or minVersion cannot be refused. It is ignored. */
    synchronized long issueReplicatedVersion(ReplicatedCommit commit) {
        long lowestVersion = clock.isPlausible(commit.commitMicros()) ? commit.commitMicros() : clock.getWallVersion();
        if (clock.isPlausible(commit.minVersion())) {
            lowestVersion = Math.max(lowestVersion, commit.minVersion() + 1);
        } else {
            LOGGER.error("Ignoring min_version={}, which exceeds site.max_clock_skew_s", commit.minVersion());
        }
        markTime();
        long version = clock.issueVersion(lowestVersion);
        gaps.prepareCommit(version);
        recordVersion(version);
        return version;
    }

    /** Returns the first version of a new incarnation. */
    synchronized long issueStartVersion(long sourceMicros) {
        return clock.issueVersion(
                sourceMicros > 0 && clock.isPlausible(sourceMicros) ? sourceMicros : clock.getWallVersion());
    }

    /** Makes every later commit's version greater than {@code version}. */
    synchronized void closeVersion(long version) {
        clock.checkPlausible("version", version);
        clock.advanceTo(version);
    }

    /** Like {@link #closeVersion}, but ignores an implausible version. */
    synchronized void advanceClock(long version) {
        if (clock.isPlausible(version)) {
            clock.advanceTo(version);
        }
    }

    synchronized long getCompleteAtNanos(long version) {
        markTime();
        OptionalLong nanos = version >= lastCommitVersion ? completeAtNanos.get() : OptionalLong.empty();
        return nanos.orElseGet(() -> timeline.getCompleteAtNanos(version));
    }

    /** Returns whether a commit version that another node has seen cannot be part of this history. */
    synchronized boolean isLostVersion(long version) {
        return gaps.contains(version);
    }

    long getWallVersion() {
        return clock.getWallVersion();
    }

    long getPendingBytes() {
        return pendingBytes;
    }

    synchronized Batch takeBatch() {
        Batch batch = new Batch(pending, sourcePosition);
        pending = new ArrayList<>();
        pendingBytes = 0;
        return batch;
    }

    /** Returns a batch that could not be applied to the head of the queue. */
    synchronized void restoreBatch(Batch batch) {
        List<Commit> newerCommits = takeBatch().commits();
        batch.commits().forEach(this::enqueue);
        newerCommits.forEach(this::enqueue);
    }

    private void markTime() {
        completeAtNanos.get().ifPresent(nanos -> timeline.addMark(lastCommitVersion, nanos));
    }

    private void recordVersion(long version) {
        lastCommitVersion = version;
        gaps.addCommit(version);
    }

    private void enqueue(Commit commit) {
        pending.add(commit);
        pendingBytes = pendingBytes + 128 + Change.estimateBytes(commit.changes());
    }
}
