package dev.carpool.storage.version;

import dev.carpool.core.MergeIntervals;
import dev.carpool.storage.version.TableWriter.VersionedChange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Collects commits, and writes them to the tables within the caller's transaction. */
final class CommitBatch {
    private static final long MAX_BYTES = 16 << 20;

    private final DuckDBConnection connection;
    private final ChangeWriter writer;
    private final PartCommitter partCommitter;
    private final boolean isReplica;
    private final Map<String, Long> lastChangeVersions;
    private final Map<String, List<VersionedChange>> changesByTable = new TreeMap<>();
    private final List<Commit> commits = new ArrayList<>();
    private MergeIntervals merges = MergeIntervals.EMPTY;
    private long commitVersion;
    private long byteCount;

    /** Adds commits to a batch, in order. */
    interface Producer {
        void fillBatch(CommitBatch batch) throws SQLException;
    }

    interface PartCommitter {
        void commitPart() throws SQLException;
    }

    interface ChangeWriter {
        void writeChanges(String table, List<VersionedChange> changes) throws SQLException;
    }

    CommitBatch(DuckDBConnection connection, StoreState state, PartCommitter partCommitter, ChangeWriter writer) {
        this.partCommitter = partCommitter;
        this.connection = connection;
        this.writer = writer;
        this.isReplica = state.identity().isReplica();
        this.lastChangeVersions = new TreeMap<>(state.progress().lastChangeVersions());
        this.commitVersion = state.progress().commitVersion();
    }

    void addCommit(Commit commit) throws SQLException {
        commits.add(commit);
        commitVersion = commit.version();
        for (Change change : commit.changes()) {
            addChange(commit.version(), change);
        }
    }

    void addChange(long version, Change change) throws SQLException {
        changesByTable
                .computeIfAbsent(change.table(), _ -> new ArrayList<>())
                .add(new VersionedChange(version, change));
        lastChangeVersions.put(change.table(), version);
        byteCount += Change.estimateBytes(List.of(change));
        // Only an external source knows which of its changes must be written together; see Change.Unchanged.
        if (byteCount >= MAX_BYTES && !isReplica) {
            flush();
        }
    }

    void addMerges(MergeIntervals added) {
        merges = merges.union(added);
    }

    MergeIntervals getMerges() {
        return merges;
    }

    /** Writes what was added so far, and releases its memory. */
    void flush() throws SQLException {
        for (Map.Entry<String, List<VersionedChange>> entry : changesByTable.entrySet()) {
            writer.writeChanges(entry.getKey(), entry.getValue());
        }
        IdempotencyKeys.insertKeys(connection, commits);
        changesByTable.clear();
        commits.clear();
        byteCount = 0;
    }

    /**
     * Commits the flushed rows to DuckDB, which holds memory for each statement until then. No reader sees them before the
     * store's progress has their version.
     */
    void commitPart() throws SQLException {
        partCommitter.commitPart();
    }

    /** Flushes, and returns the progress of the tables. */
    StoreState.Progress finish(@Nullable String sourcePosition) throws SQLException {
        flush();
        return new StoreState.Progress(commitVersion, lastChangeVersions, sourcePosition);
    }
}
