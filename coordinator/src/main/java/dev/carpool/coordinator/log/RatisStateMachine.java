package dev.carpool.coordinator.log;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.BufferedInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link QueryTable} to Ratis: applies committed entries, and writes and loads snapshots. */
final class RatisStateMachine extends BaseStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(RatisStateMachine.class);

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final AtomicBoolean isWritingSnapshot = new AtomicBoolean();
    private final AtomicBoolean hasLogFailed = new AtomicBoolean();
    private final QueryTable table;
    private final Listener listener;
    private final long snapshotEntryCount;

    /** Receives changes on the thread that applies entries. */
    interface Listener {
        void onQueryChanged(QueryRecord query);

        void onSnapshotRestored();

        void onIndexApplied(long index);
    }

    RatisStateMachine(QueryTable table, Listener listener, long snapshotEntryCount) {
        this.table = table;
        this.listener = listener;
        this.snapshotEntryCount = snapshotEntryCount;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        reinitialize();
    }

    @Override
    public void pause() {
        if (getLifeCycleState() == LifeCycle.State.RUNNING) {
            getLifeCycle().transition(LifeCycle.State.PAUSING);
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        try (InputStream input = entry.getStateMachineLogEntry().getLogData().newInput()) {
            for (Command command : LogFormat.decodeEntry(input)) {
                table.apply(command, entry.getTerm()).ifPresent(listener::onQueryChanged);
            }
        } catch (IOException e) {
            // Throwing stops the Raft server. Skipping the entry would make this replica diverge.
            throw new UncheckedIOException("Cannot decode the query log entry at index " + entry.getIndex(), e);
        }
        notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        super.notifyTermIndexUpdated(term, index);
        listener.onIndexApplied(index);
    }

    /** Ratis keeps leading after a failed write, although it can commit nothing more. Closing lets another node lead. */
    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        if (hasLogFailed.compareAndSet(false, true)) {
            LOG.error("Cannot write the query log; this node leaves the Raft group until it is restarted", cause);
            Thread.ofPlatform()
                    .daemon()
                    .name("query-log-shutdown")
                    .start(() -> IOUtils.cleanup(LOG, getServer().join()));
        }
    }

    /**
     * Starts a snapshot in the background if one is due, so that entries are applied meanwhile. Returns the index of
     * the last complete snapshot; Ratis calls again until that index is recent, and purges the log up to it.
     */
    @Override
    public long takeSnapshot() {
        SingleFileSnapshotInfo latest = storage.getLatestSnapshot();
        long latestIndex = latest == null ? RaftLog.INVALID_LOG_INDEX : latest.getIndex();
        TermIndex applied = getLastAppliedTermIndex();
        if (applied.getIndex() - latestIndex < snapshotEntryCount) {
            return latestIndex <= applied.getIndex() ? latestIndex : RaftLog.INVALID_LOG_INDEX;
        }
        if (isWritingSnapshot.compareAndSet(false, true)) {
            QueryTable.Snapshot snapshot = table.createSnapshot();
            Thread.ofPlatform().daemon().name("query-log-snapshot").start(() -> writeSnapshot(snapshot, applied));
        }
        return RaftLog.INVALID_LOG_INDEX;
    }

    private void writeSnapshot(QueryTable.Snapshot snapshot, TermIndex position) {
        File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
        try {
            AtomicFileOutputStream output = new AtomicFileOutputStream(file);
            try {
                LogFormat.writeSnapshot(snapshot, output);
            } catch (IOException e) {
                output.abort();
                throw e;
            }
            output.close();
            MD5Hash digest = MD5FileUtil.computeAndSaveMd5ForFile(file);
            storage.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), position));
        } catch (IOException e) {
            LOG.error("Cannot write the query log snapshot {}", file, e);
        } finally {
            isWritingSnapshot.set(false);
        }
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot == null) {
            return;
        }
        Path path = snapshot.getFile().getPath();
        if (snapshot.hasMd5()
                && !MD5FileUtil.computeMd5ForFile(path.toFile())
                        .equals(snapshot.getFile().getFileDigest())) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Snapshot %s does not match its digest. Delete the data directory to recover from the other coordinators"
                            .formatted(path));
        }
        try (InputStream input = new BufferedInputStream(Files.newInputStream(path))) {
            table.restoreSnapshot(LogFormat.readSnapshot(input));
        }
        setLastAppliedTermIndex(snapshot.getTermIndex());
        listener.onSnapshotRestored();
        listener.onIndexApplied(snapshot.getIndex());
    }
}
