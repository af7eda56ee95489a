package dev.carpool.site.postgres;

import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.ReplicatedCommit;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Passes a transaction of the stream to the store only after one read of the catalog has shown that transaction and
 * no relevant DDL. The stream has a commit as soon as it is in the WAL, but PostgreSQL shows it only once its synchronous
 * standbys have it, and the stream has no DDL at all. DDL that may have been undone before that read causes a
 * {@link PartitionMerge}.
 */
final class CommitGate {
    static final String STANDBY_WAIT_REASON = "a commit waits for a synchronous standby";

    private static final int COMMIT_OVERHEAD_BYTES = 256;
    private static final long MAX_POLL_INTERVAL_MS = 512;

    private final VersionedStore store;
    private final Heartbeats heartbeats;
    private final Source source;
    private final SourcePosition.Encoder positions;
    private final Deque<Entry> queue = new ArrayDeque<>();
    private final PartitionMerge merge;
    /** The declared names of the tables that the session leaves out. */
    private final Set<String> suspendedNames;

    private SourceCatalog catalog;

    /** The last commit that the store or the open merge has received. */
    private PgOutput.Commit lastCommit;

    /** The time of the last commit that the store has received. */
    private long appliedMicros;

    /** See {@link SourcePosition#durableXid}. */
    private long durableXid;

    /** The last verified heartbeat. It takes effect once no merge is open. */
    private OptionalLong heartbeatNanos = OptionalLong.empty();

    private long queuedBytes;
    private long appliedLsn;
    private long previousAppliedLsn;

    /** The gate's access to the database. */
    interface Source {
        SourceCatalog readCatalog() throws SQLException, IOException;

        /** See {@link PartitionProbe#pollInvalidation}. */
        Optional<PartitionProbe.Invalidation> pollInvalidation() throws SQLException;

        /** Called for each batch of a large transaction, during which nobody reads the stream. */
        void keepStreamAlive();

        /** Called repeatedly while the stream cannot advance. */
        void handleStall(String reason) throws SQLException, IOException;
    }

    /**
     * The end of one or more consecutive transactions that the store commits as one.
     *
     * @param xids those of their ids that were not known to be visible
     * @param lastWriteMicros the commit time of the last one that is no heartbeat. As their version, it keeps merged
     *     transactions below the version whose closing requested the heartbeat.
     * @param heartbeatNanos the time of the last heartbeat among them
     */
    record Boundary(
            List<Integer> xids,
            PgOutput.Commit commit,
            long lastWriteMicros,
            long minVersion,
            OptionalLong heartbeatNanos) {}

    private record Entry(Boundary boundary, List<Change> changes, long byteCount) {}

    CommitGate(
            VersionedStore store,
            Heartbeats heartbeats,
            Source source,
            SourceCatalog catalog,
            SourcePosition start,
            SourcePosition.Encoder positions,
            PartitionMerge merge,
            Set<String> suspendedNames) {
        this.suspendedNames = suspendedNames;
        this.store = store;
        this.heartbeats = heartbeats;
        this.source = source;
        this.catalog = catalog;
        this.positions = positions;
        this.merge = merge;
        this.lastCommit = new PgOutput.Commit(start.lsn(), start.commitMicros());
        this.appliedMicros = start.commitMicros();
        this.durableXid = start.durableXid();
    }

    /** Returns the end of the last commit that the store has received in this session, or 0. */
    long getAppliedLsn() {
        return appliedLsn;
    }

    /**
     * Returns a position that the slot may confirm once the store is flushed, or 0. It precedes the last commit, which the next
     * stream must repeat to prove its history. The slot keeps the changes of a suspended table.
     */
    long getConfirmableLsn() {
        return suspendedNames.isEmpty() ? previousAppliedLsn : 0;
    }

    boolean isVisible(int xid) {
        return catalog.snapshot().isVisible(xid);
    }

    /** Notes that the stream has the commit of a transaction. */
    void observeCommit(int xid) {
        durableXid = Math.max(durableXid, catalog.snapshot().getFullXid(xid));
    }

    /** Opens a merge if a partition may have come and gone. It must follow each read of the catalog. */
    private void pollPartitions() throws SQLException, IOException {
        Optional<PartitionProbe.Invalidation> invalidation = source.pollInvalidation();
        if (invalidation.isPresent()) {
            // The merge ends in the state that this read shows. Later DDL cannot prolong it, and belongs to the next
            // poll.
            catalog = source.readCatalog().requireSameAs(catalog);
            merge.extendTo(invalidation.get().micros(), catalog.readLsn());
            heartbeats.requestHeartbeat();
        }
    }

    /** Queues a transaction. The catalog is read at a heartbeat, and when the queue is full. */
    void addTransaction(Boundary boundary, List<Change> changes)
            throws SQLException, IOException, InterruptedException {
        queue.add(new Entry(boundary, changes, COMMIT_OVERHEAD_BYTES + Change.estimateBytes(changes)));
        queuedBytes += queue.getLast().byteCount;
        releaseVisiblePrefix();
        endCompleteMerge(boundary);
        if (boundary.heartbeatNanos.isPresent()) {
            // The store equals what PostgreSQL shows if all changes that remain queued are invisible there too.
            verifyUntil(() -> isVisible(boundary) && queue.stream().allMatch(this::hasNoVisibleChanges));
            endCompleteMerge(boundary);
            confirmHeartbeat(boundary.heartbeatNanos);
        }
        verifyUntil(() -> queuedBytes < TransactionBuffer.MAX_BATCH_BYTES);
    }

    /** Applies a large transaction, or several as one, as soon as that is allowed. */
    void applyBatches(Boundary boundary, boolean isMerge, Stream<List<Change>> batches)
            throws SQLException, IOException, InterruptedException {
        awaitVisibility(boundary);
        lastCommit = boundary.commit;
        if (merge.isOpen()) {
            merge.addBoundary(boundary);
            if (merge.canEndAt(boundary.commit)) {
                applyMerge(batches);
            } else {
                batches.forEach(merge::addChanges);
            }
        } else {
            store.getApplier()
                    .applyReplicated(
                            toReplicatedCommit(boundary),
                            isMerge ? OptionalLong.of(appliedMicros) : OptionalLong.empty(),
                            addKeepalives(batches));
            markApplied();
        }
        confirmHeartbeat(boundary.heartbeatNanos);
    }

    /** Returns once no earlier transaction is queued, and the unchanged catalog has been read after these. */
    void awaitVisibility(Boundary boundary) throws SQLException, IOException, InterruptedException {
        verifyUntil(() -> queue.isEmpty() && isVisible(boundary));
    }

    /** Reports why the transactions cannot be applied yet. It first releases the earlier ones. */
    void reportStall(Boundary boundary, String reason) throws SQLException, IOException, InterruptedException {
        awaitVisibility(boundary);
        source.handleStall(reason);
    }

    private void verifyUntil(BooleanSupplier condition) throws SQLException, IOException, InterruptedException {
        for (long delayMs = 0; !condition.getAsBoolean(); delayMs = Math.clamp(2 * delayMs, 1, MAX_POLL_INTERVAL_MS)) {
            if (delayMs == MAX_POLL_INTERVAL_MS) {
                source.handleStall(STANDBY_WAIT_REASON);
            }
            Thread.sleep(delayMs);
            catalog = source.readCatalog().requireSameAs(catalog);
            pollPartitions();
            releaseVisiblePrefix();
        }
    }

    private void releaseVisiblePrefix() {
        while (!queue.isEmpty() && isVisible(queue.getFirst().boundary)) {
            Entry entry = queue.removeFirst();
            queuedBytes -= entry.byteCount;
            lastCommit = entry.boundary.commit;
            if (merge.isOpen()) {
                merge.addBoundary(entry.boundary);
                merge.addChanges(entry.changes);
            } else {
                store.getApplier().addReplicated(toReplicatedCommit(entry.boundary), entry.changes);
                markApplied();
            }
        }
    }

    /** Applies the open merge if the stream, which is at {@code boundary}, has passed its end. */
    private void endCompleteMerge(Boundary boundary) throws IOException {
        if (merge.canEndAt(boundary.commit) && queue.stream().allMatch(this::hasNoVisibleChanges)) {
            applyMerge(Stream.empty());
        }
    }

    private void applyMerge(Stream<List<Change>> lastBatches) throws IOException {
        try (Stream<List<Change>> batches = merge.drainBatches()) {
            store.getApplier()
                    .applyReplicated(
                            merge.takeCommit(encodePosition()),
                            OptionalLong.of(appliedMicros),
                            addKeepalives(Stream.concat(batches, lastBatches)));
        }
        markApplied();
        heartbeatNanos.ifPresent(heartbeats::receive);
    }

    private Stream<List<Change>> addKeepalives(Stream<List<Change>> batches) {
        return batches.peek(_ -> source.keepStreamAlive());
    }

    private void markApplied() {
        if (appliedLsn == 0) {
            // A session's first commit has its repair, and the changes of the tables that were suspended.
            store.getApplier().resumeTables(suspendedNames);
        }
        if (lastCommit.endLsn() > appliedLsn) {
            previousAppliedLsn = appliedLsn;
        }
        appliedLsn = lastCommit.endLsn();
        appliedMicros = lastCommit.commitMicros();
    }

    private void confirmHeartbeat(OptionalLong nanos) {
        heartbeatNanos = nanos.isPresent() ? nanos : heartbeatNanos;
        if (!merge.isOpen()) {
            heartbeatNanos.ifPresent(heartbeats::receive);
        }
    }

    private boolean hasNoVisibleChanges(Entry entry) {
        return entry.changes.isEmpty() || !isVisible(entry.boundary);
    }

    private boolean isVisible(Boundary boundary) {
        return boundary.xids.stream().allMatch(this::isVisible);
    }

    private ReplicatedCommit toReplicatedCommit(Boundary boundary) {
        return new ReplicatedCommit(boundary.lastWriteMicros, boundary.minVersion, encodePosition());
    }

    private String encodePosition() {
        return positions.encodeCommit(lastCommit, durableXid, catalog);
    }
}
