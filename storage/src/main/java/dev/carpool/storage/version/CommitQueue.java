package dev.carpool.storage.version;

import dev.carpool.core.MonotonicClock;
import dev.carpool.core.WriteTracker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
    private final IdempotencyKeys keys;
    private final WriteTracker writes;
    private final CommitGaps gaps;
    private final CommitTimeline timeline;

    private List<Commit> pending = new ArrayList<>();
    private volatile long pendingBytes;
    private @Nullable String sourcePosition;
    private long lastCommitVersion;

    /** Pending commits, and the external source's position after the last of them. */
    record Batch(List<Commit> commits, @Nullable String sourcePosition) {}

    /** {@code completeAtNanos} gives an instant before which every commit of the source has entered the queue. */
    CommitQueue(StoreOptions options, IdempotencyKeys keys, Supplier<OptionalLong> completeAtNanos) {
        this.clock = new HybridClock(options);
        this.completeAtNanos = completeAtNanos;
        this.timeline = new CommitTimeline(
                options.logDirectory().resolveSibling("commit-times.bin"), MonotonicClock.readBootId());
        this.gaps = new CommitGaps(options.logDirectory().resolveSibling("commit-gaps.json"));
        this.keys = keys;
        this.writes = options.writes();
    }

    /** Starts from recovered tables. */
    synchronized void reset(StoreState state, long closedBound) {
        long recoveredVersion = state.progress().commitVersion();
        lastCommitVersion = recoveredVersion;
        gaps.reset(recoveredVersion);
        sourcePosition = state.progress().sourcePosition();
        pending = new ArrayList<>();
        pendingBytes = 0;
        keys.removePendingKeys(Long.MAX_VALUE);
        keys.rebuildFilter();
        clock.advanceTo(Math.max(recoveredVersion, closedBound));
        applyBarrier(state);
    }

    /** Keeps later commits above the {@link CopyBarrier}. A replica's versions follow its source's commit times instead. */
    synchronized void applyBarrier(StoreState state) {
        if (!state.identity().isReplica()) {
            clock.advanceTo(state.incarnation().barrierVersion());
        }
    }

    /** Logs and enqueues a transaction, unless its key is known. Returns the key's transaction in both cases. */
    synchronized IdempotencyKey addTransaction(Transaction transaction, @Nullable UUID keyDigest, CommitLog log) {
        Optional<IdempotencyKey> known = Optional.ofNullable(keyDigest).flatMap(keys::findKey);
        if (known.isPresent()) {
            return known.get();
        }
        checkMinVersion(transaction.minVersion());
        markTime();
        long version = clock.issueVersion(Math.max(clock.getTime(), transaction.minVersion() + 1));
        IdempotencyKey key = new IdempotencyKey(version, transaction.changesDigest(), transaction.requestDigest());
        Commit commit = new Commit(
                version, lastCommitVersion, keyDigest, key.changesDigest(), key.requestDigest(), transaction.changes());
        try (var _ = writes.beginWrite()) {
            gaps.prepareCommit(version);
            log.append(commit);
        }
        recordVersion(version);
        enqueue(commit);
        if (keyDigest != null) {
            keys.addPendingKey(keyDigest, key);
        }
        return key;
    }

    /** Throws if {@code minVersion} is implausibly far ahead of the site's clock. */
    synchronized void checkMinVersion(long minVersion) {
        clock.checkPlausible("min_version", minVersion);
    }

    /** Enqueues a transaction of the external source. One without changes only advances the position, unless it
     * has a minVersion: its DDL may give rows new values, which are readable from the latest commit on. */
    synchronized void addReplicated(ReplicatedCommit commit, List<Change> changes) {
        if (!changes.isEmpty() || commit.minVersion() > 0) {
            long previousVersion = lastCommitVersion;
            enqueue(new Commit(issueReplicatedVersion(commit), previousVersion, changes));
        }
        sourcePosition = commit.sourcePosition();
    }

    /** Enqueues a commit without changes, at {@code sourceMicros} or else just above the last version. */
    synchronized void addEmptyCommit(long sourceMicros) {
        long previousVersion = lastCommitVersion;
        enqueue(new Commit(issueReplicatedVersion(sourceMicros, 0), previousVersion, List.of()));
    }

    /** The source has already committed, so an implausible time or minVersion cannot be refused. It is ignored. */
    synchronized long issueReplicatedVersion(ReplicatedCommit commit) {
        return issueReplicatedVersion(commit.commitMicros(), commit.minVersion());
    }

    private long issueReplicatedVersion(long commitMicros, long minVersion) {
        long lowestVersion = clock.correctSourceTime(commitMicros);
        if (clock.isPlausible(minVersion)) {
            lowestVersion = Math.max(lowestVersion, minVersion + 1);
        } else {
            LOGGER.error("Ignoring min_version={}, which exceeds site.max_clock_skew_s", minVersion);
        }
        markTime();
        long version = clock.issueVersion(lowestVersion);
        gaps.prepareCommit(version);
        recordVersion(version);
        return version;
    }

    /** Returns the first version of a new incarnation. */
    synchronized long issueStartVersion(long sourceMicros) {
        long version = clock.issueVersion(sourceMicros > 0 ? clock.correctSourceTime(sourceMicros) : clock.getTime());
        gaps.recordGap(version);
        return version;
    }

    /** Makes every later commit's version greater than {@code version}. */
    synchronized void closeVersion(long version) {
        clock.checkPlausible("version", version);
        clock.closeVersion(version);
    }

    /** Takes a hub's clock as the cluster's time, unless it is behind a version that the hub has seen closed. */
    synchronized void observeHubClock(long epochMicros, long closedVersion) {
        clock.setClusterTime(Math.max(epochMicros, closedVersion));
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

    /** Returns whether the commit after {@code commitVersion} is known to have a version of at most {@code version}. */
    synchronized boolean hasCommitBetween(long commitVersion, long version) {
        return gaps.findNextVersion(commitVersion).stream().anyMatch(next -> next <= version);
    }

    /** Makes every later commit's version greater than {@code version}, which this site has issued or closed before. */
    synchronized void restoreClock(long version) {
        clock.advanceTo(version);
    }

    synchronized List<Commit> getPendingCommits() {
        return List.copyOf(pending);
    }

    long getWallVersion() {
        return clock.getWallVersion();
    }

    /** Returns the time by which commits are numbered and history expires. */
    synchronized long getTime() {
        return clock.getTime();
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
