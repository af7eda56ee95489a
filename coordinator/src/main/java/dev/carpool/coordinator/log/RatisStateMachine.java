package dev.carpool.coordinator.log;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import java.io.BufferedInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link QueryTable} to Ratis: applies committed entries, and writes and loads snapshots. */
class RatisStateMachine extends BaseStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(RatisStateMachine.class);

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage() {
        // Ratis passes null after an empty search, and throws if the first snapshot has been written meanwhile.
        @Override
        public @Nullable SingleFileSnapshotInfo updateLatestSnapshot(@Nullable SingleFileSnapshotInfo info) {
            return info == null ? null : super.updateLatestSnapshot(info);
        }
    };
    private final AtomicBoolean isWritingSnapshot = new AtomicBoolean();
    private final AtomicBoolean hasLogFailed = new AtomicBoolean();
    private final QueryTable table;
    private final Listener listener;
    private final long snapshotEntryCount;
    private volatile TermIndex lastChange = TermIndex.INITIAL_VALUE;
    private volatile long minTerm;
    private volatile long corruptSnapshotIndex = RaftLog.INVALID_LOG_INDEX;
    private volatile @Nullable RaftStorageDirectory directory;
    private volatile @Nullable Thread reloadingThread;

    /** Receives changes on the thread that applies entries. */
    interface Listener {
        void onQueryChanged(QueryRecord query);

        /** The leader's snapshot is about to replace entries that this node has not applied. */
        default void beforeSnapshotInstallation() {}

        default void onEntryTime(long epochMicros) {}

        void onSnapshotRestored();

        void onIndexApplied(long index);

        /** Runs on the snapshot's thread. The entries before the snapshot are never applied again. */
        void beforeSnapshot();

        /** Runs on any thread. A replacement is written after the next entry, so one must be appended. */
        void onSnapshotCorrupt();
    }

    RatisStateMachine(QueryTable table, Listener listener, long snapshotEntryCount) {
        this.table = table;
        this.listener = listener;
        this.snapshotEntryCount = snapshotEntryCount;
    }

    /** Returns the last applied entry that was more than a barrier or an expiry, or a later one. */
    TermIndex getLastChange() {
        return lastChange;
    }

    /**
     * Returns whether the table includes an index, and no snapshot is being loaded. Ratis ends a reload after its last callback, so
     * only the stack of its thread shows that.
     */
    boolean hasLoadedIndex(long index) {
        return getLastAppliedTermIndex().getIndex() >= index
                && Stream.ofNullable(reloadingThread)
                        .flatMap(thread -> Arrays.stream(thread.getStackTrace()))
                        .noneMatch(frame -> frame.getClassName().endsWith(".StateMachineUpdater")
                                && frame.getMethodName().equals("reload"));
    }

    /** Makes the server start in this term or a later one. */
    void setMinTerm(long term) {
        minTerm = term;
    }

    /** Returns whether the latest snapshot matches its digest. If not, it is replaced from the table. */
    boolean verifySnapshot() {
        SingleFileSnapshotInfo latest = storage.getLatestSnapshot();
        if (latest == null || StoredLog.matchesDigest(latest.getFile().getPath())) {
            return true;
        }
        LOG.warn(
                "Snapshot {} does not match its digest; writing a new one",
                latest.getFile().getPath());
        corruptSnapshotIndex = latest.getIndex();
        listener.onSnapshotCorrupt();
        return false;
    }

    /** Ratis renames the file with its term and vote into place without synchronizing the directory. */
    void synchronizeVote() throws IOException {
        DurableFiles.syncParentDirectory(
                Objects.requireNonNull(directory).getCurrentDir().toPath().resolve("raft-meta"));
    }

    /** Ratis leaves the files of each failed installation behind. */
    void deleteIncompleteSnapshots() throws IOException {
        FileUtils.deleteFully(Objects.requireNonNull(directory).getTmpDir());
    }

    /** Ratis does not synchronize a snapshot that it has received, although that replaces the log. */
    void synchronizeSnapshots() throws IOException {
        Path snapshotDirectory =
                Objects.requireNonNull(directory).getStateMachineDir().toPath();
        try (Stream<Path> files = Files.list(snapshotDirectory)) {
            for (Path file : Stream.concat(files, Stream.of(snapshotDirectory)).toList()) {
                try (FileChannel channel = FileChannel.open(file)) {
                    channel.force(true);
                } catch (NoSuchFileException e) {
                    LOG.debug("{} has been deleted meanwhile", file, e);
                }
            }
        }
        DurableFiles.syncParentDirectory(snapshotDirectory);
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        directory = raftStorage.getStorageDir();
        // Ratis reads its term after this call.
        if (raftStorage.getMetadataFile().getMetadata().getTerm() < minTerm) {
            raftStorage.getMetadataFile().persist(RaftStorageMetadata.valueOf(minTerm, null));
        }
        storage.init(raftStorage);
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
        if (table.lacksDigests()) {
            Map<QueryTable.UserKey, Set<UUID>> digestsByKey = new HashMap<>();
            StoredLog.readSubmissions(
                    raftStorage.getStorageDir().getCurrentDir().toPath(),
                    getLastAppliedTermIndex().getIndex(),
                    submission -> digestsByKey
                            .computeIfAbsent(
                                    new QueryTable.UserKey(submission.userName(), submission.idempotencyKey()),
                                    _ -> new HashSet<>())
                            .add(Submission.computeDigest(
                                    submission.sql(),
                                    submission.explainMode(),
                                    submission.minVersion(),
                                    submission.exclusion())));
            table.recoverDigests(digestsByKey);
        }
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
        reloadingThread = Thread.currentThread();
        listener.beforeSnapshotInstallation();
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
                if (command instanceof Command.SetTime time) {
                    listener.onEntryTime(time.epochMicros());
                } else if (!(command instanceof Command.Barrier || command instanceof Command.Expire)) {
                    lastChange = TermIndex.valueOf(entry);
                }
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
        if (corruptSnapshotIndex != RaftLog.INVALID_LOG_INDEX && index > corruptSnapshotIndex) {
            corruptSnapshotIndex = RaftLog.INVALID_LOG_INDEX;
            startSnapshot(TermIndex.valueOf(term, index));
        }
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
        startSnapshot(applied);
        return RaftLog.INVALID_LOG_INDEX;
    }

    private void startSnapshot(TermIndex applied) {
        if (isWritingSnapshot.compareAndSet(false, true)) {
            QueryTable.Snapshot snapshot = table.createSnapshot();
            Thread.ofPlatform().daemon().name("query-log-snapshot").start(() -> writeSnapshot(snapshot, applied));
        }
    }

    private void writeSnapshot(QueryTable.Snapshot snapshot, TermIndex position) {
        File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
        try {
            listener.beforeSnapshot();
            AtomicFileOutputStream output = new AtomicFileOutputStream(file);
            MD5Hash digest;
            try {
                DigestOutputStream digested = new DigestOutputStream(output, MD5FileUtil.newMD5());
                LogFormat.writeSnapshot(snapshot, digested);
                digest = MD5Hash.newInstance(digested.getMessageDigest().digest());
                // Ratis may cache the snapshot as soon as it is renamed, and without a digest would send any content.
                MD5FileUtil.saveMD5File(file, digest);
            } catch (IOException e) {
                output.abort();
                throw e;
            }
            output.close();
            // Ratis's cleanup deletes a digest file while it has no snapshot.
            MD5FileUtil.saveMD5File(file, digest);
            synchronizeSnapshots();
            storage.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), position));
        } catch (IOException | CarpoolException e) {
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
        if (!StoredLog.matchesDigest(path)) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED, "Snapshot %s does not match its digest".formatted(path));
        }
        try (InputStream input = new BufferedInputStream(Files.newInputStream(path))) {
            table.restoreSnapshot(LogFormat.readSnapshot(input));
        }
        setLastAppliedTermIndex(snapshot.getTermIndex());
        lastChange = snapshot.getTermIndex();
        listener.onSnapshotRestored();
        listener.onIndexApplied(snapshot.getIndex());
    }
}
