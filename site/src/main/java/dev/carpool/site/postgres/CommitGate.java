package dev.carpool.site.postgres;

import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.ReplicatedCommit;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Passes a transaction of the stream to the store only after one read of the catalog has shown that transaction and
 * no relevant DDL. The stream has a commit as soon as it is in the WAL, but PostgreSQL shows it only once its synchronous
 * standbys have it, and the stream has no DDL at all.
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
    private SourceCatalog catalog;
    private long queuedBytes;
    private long appliedLsn;

    /** The gate's access to the database. */
    interface Source {
        SourceCatalog readCatalog() throws SQLException, IOException;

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
            SourcePosition.Encoder positions) {
        this.store = store;
        this.heartbeats = heartbeats;
        this.source = source;
        this.catalog = catalog;
        this.positions = positions;
    }

    /** Returns the end of the last commit that the store has received in this session, or 0. */
    long getAppliedLsn() {
        return appliedLsn;
    }

    boolean isVisible(int xid) {
        return catalog.snapshot().isVisible(xid);
    }

    /** Queues a transaction. The catalog is read at a heartbeat, and when the queue is full. */
    void addTransaction(Boundary boundary, List<Change> changes)
            throws SQLException, IOException, InterruptedException {
        queue.add(new Entry(boundary, changes, COMMIT_OVERHEAD_BYTES + Change.estimateBytes(changes)));
        queuedBytes += queue.getLast().byteCount;
        releaseVisiblePrefix();
        if (boundary.heartbeatNanos.isPresent()) {
            // The store equals what PostgreSQL shows if all changes that remain queued are invisible there too.
            verifyUntil(() -> isVisible(boundary) && queue.stream().allMatch(this::hasNoVisibleChanges));
            heartbeats.receive(boundary.heartbeatNanos.getAsLong());
        }
        verifyUntil(() -> queuedBytes < TransactionBuffer.MAX_BATCH_BYTES);
    }

    /** Applies a large transaction, or several as one, as soon as that is allowed. */
    void applyBatches(Boundary boundary, Stream<List<Change>> batches)
            throws SQLException, IOException, InterruptedException {
        awaitVisibility(boundary);
        store.applyReplicated(toReplicatedCommit(boundary), batches);
        appliedLsn = boundary.commit.endLsn();
        boundary.heartbeatNanos.ifPresent(heartbeats::receive);
    }

    /** Returns once the store has all earlier transactions, and the unchanged catalog has been read after these. */
    void awaitVisibility(Boundary boundary) throws SQLException, IOException, InterruptedException {
        verifyUntil(() -> queue.isEmpty() && isVisible(boundary));
    }

    /** Reports why the transactions cannot be applied yet. The store receives all earlier ones. */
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
            releaseVisiblePrefix();
        }
    }

    private void releaseVisiblePrefix() {
        while (!queue.isEmpty() && isVisible(queue.getFirst().boundary)) {
            Entry entry = queue.removeFirst();
            queuedBytes -= entry.byteCount;
            store.addReplicated(toReplicatedCommit(entry.boundary), entry.changes);
            appliedLsn = entry.boundary.commit.endLsn();
        }
    }

    private boolean hasNoVisibleChanges(Entry entry) {
        return entry.changes.isEmpty() || !isVisible(entry.boundary);
    }

    private boolean isVisible(Boundary boundary) {
        return boundary.xids.stream().allMatch(this::isVisible);
    }

    private ReplicatedCommit toReplicatedCommit(Boundary boundary) {
        PgOutput.Commit commit = boundary.commit;
        return new ReplicatedCommit(
                boundary.lastWriteMicros,
                boundary.minVersion,
                positions.encode(commit.endLsn(), commit.commitMicros(), catalog));
    }
}
