package dev.carpool.site.postgres;

import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.ReplicatedCommit;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Collects the transactions that precede an invalidation of the {@link PartitionProbe}. A partition may have come and gone
 * among them, and its rows cannot be read any more, so the store must receive them as one merge.
 */
final class PartitionMerge {
    private final TransactionBuffer buffer;
    /** The position that the stream must reach for the merge to end; 0 if none is open. */
    private long endLsn;

    private long endMicros;
    private long minVersion;

    PartitionMerge(TransactionBuffer buffer) {
        this.buffer = buffer;
    }

    /** Opens a merge, or prolongs the open one. */
    void extendTo(long micros, long lsn) {
        endLsn = lsn;
        endMicros = micros;
    }

    boolean isOpen() {
        return endLsn != 0;
    }

    boolean canEndAt(PgOutput.Commit commit) {
        return isOpen() && commit.endLsn() >= endLsn;
    }

    void addBoundary(CommitGate.Boundary boundary) {
        endMicros = Math.max(endMicros, boundary.lastWriteMicros());
        minVersion = Math.max(minVersion, boundary.minVersion());
    }

    void addChanges(List<Change> changes) {
        buffer.add(changes);
    }

    /** See {@link TransactionBuffer#drainBatches}. */
    Stream<List<Change>> drainBatches() throws IOException {
        return buffer.drainBatches();
    }

    /** Ends the merge, and returns its commit. */
    ReplicatedCommit takeCommit(String sourcePosition) {
        ReplicatedCommit commit = new ReplicatedCommit(endMicros, minVersion, sourcePosition);
        endLsn = 0;
        minVersion = 0;
        return commit;
    }
}
