package dev.carpool.coordinator.log;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.ClusterStateSettings;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.core.config.RestoreDetector;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.protocol.CommitMark;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicated log of submissions and outcomes, as one coordinator sees it. */
public final class QueryLog implements AutoCloseable {
    /** Part of every message that asks for the confirmation of a restore. */
    public static final String RESTORE_ADVICE =
            "Run carpool cluster confirm-restore --directory DIR, for a deployment with --topology FILE";

    public static final String RESTORED_REPLICA_REASON =
            "This coordinator was restored, and is catching up with the query log";

    private static final Duration MIN_APPEND_TIMEOUT = Duration.ofSeconds(8);
    private static final int ELECTION_TIMEOUTS_PER_APPEND = 13;
    private static final Duration MIN_LEASE_DURATION = Duration.ofSeconds(30);
    private static final Logger LOG = LoggerFactory.getLogger(QueryLog.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** After this long without a leader and a majority, submissions fail, so that their clients try another coordinator. */
    private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(1);

    private final QueryTable table = new QueryTable();
    private final Map<Long, Watch> watchesByQueryId = new ConcurrentHashMap<>();
    private final NavigableMap<Long, CompletableFuture<Boolean>> waitersByIndex = new TreeMap<>();
    private final Map<Object, CompletableFuture<Long>> pendingSubmissions = new ConcurrentHashMap<>();
    private final Semaphore entrySignal = new Semaphore(0);
    /** The time after which an append reports an unknown outcome. It spans several elections. */
    private final Duration appendTimeout;

    private final AtomicBoolean isCheckingMark = new AtomicBoolean();
    private final LiveTopology topology;
    private final String nodeName;
    private final OutcomeListener outcomeListener;
    private final CommitMark recordedMark;
    private final ProgressMarker marker;
    private final RestoreDetector restoreDetector;
    private final LogClock clock;
    private final RaftNode raft;
    private final CommandBatcher batcher;
    private final CommandBatcher readBatcher;
    private final ReplicaLease lease;
    private final Thread recoveryThread =
            Thread.ofPlatform().daemon().name("query-log-monitor").unstarted(this::runMonitor);
    private volatile @Nullable String waitReason = "Reading the query log";
    private volatile @Nullable String startFailure;
    private final CompletableFuture<Boolean> catchUpCompletion = new CompletableFuture<>();

    /** Set while this replica is known to be restored or lost, until it has caught up. */
    private volatile boolean isRestored;

    private volatile boolean hasIsolationTimedOut;

    private long appliedIndex = -1;

    /**
     * The local state of an active query.
     *
     * @param appliedAtNanos when this process learned of the query. Timeouts count from it, so clock skew cannot shorten
     *     them while the node runs.
     * @param isRecovered whether this process found the query in the log at its start
     * @param completion completes on the thread that applies entries, once the query is no longer active
     */
    public record Watch(
            QueryRecord.Active query, long appliedAtNanos, boolean isRecovered, CompletableFuture<Boolean> completion) {
        /** Returns the part of the timeout that has passed. {@code nowMs} counts only for a recovered query. */
        public Duration getAge(long nowMs) {
            Duration localAge = Duration.ofNanos(System.nanoTime() - appliedAtNanos);
            return isRecovered
                    ? localAge.plus(RecoveredQueries.getUsedTimeout(query.submission(), nowMs - localAge.toMillis()))
                    : localAge.plusMillis(query.submission().resolveTiming().admissionMs());
        }

        /** Returns whether the query stopped being active within the timeout. */
        public boolean awaitCompletion(Duration timeout) {
            try {
                return completion.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException | ExecutionException e) {
                return false;
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The coordinator is stopping", e);
            }
        }
    }

    /** Records outcomes outside the log. */
    public interface OutcomeListener {
        /** Runs on the thread that applies entries, and must not block. */
        void recordOutcome(QueryRecord.Active query, Outcome outcome);

        /** Makes the recorded outcomes durable. After a snapshot, a restart no longer repeats them, so it throws CarpoolException if it cannot. */
        void synchronizeOutcomes();

        /** Returns the last saved mark. A restart does not repeat the outcomes up to it. */
        default CommitMark readRecordedMark() {
            return CommitMark.NONE;
        }

        /** Makes the recorded outcomes durable, and then saves the mark of the last entry that had been applied. It blocks. */
        default void saveRecordedMark(CommitMark mark) {}

        /** This node skips entries, so that only the other coordinators have recorded their outcomes. */
        default void recordGap() {}
    }

    private QueryLog(NodeConfig config, LiveTopology topology, OutcomeListener outcomeListener) throws IOException {
        long snapshotEntryCount = config.settings().get(QueryLogSettings.RAFT_SNAPSHOT_ENTRIES);
        appendTimeout = Collections.max(List.of(
                MIN_APPEND_TIMEOUT,
                config.settings()
                        .get(QueryLogSettings.RAFT_ELECTION_TIMEOUT)
                        .multipliedBy(ELECTION_TIMEOUTS_PER_APPEND)));
        nodeName = config.name();
        this.topology = topology;
        this.outcomeListener = outcomeListener;
        clock = new LogClock(
                InstantSource.system(),
                System::nanoTime,
                config.settings().get(ClusterStateSettings.QUERY_MAX_CLOCK_SKEW));
        recordedMark = outcomeListener.readRecordedMark();
        marker = new ProgressMarker(config.bootstrapMarker());
        restoreDetector = new RestoreDetector(config.bootstrapMarker());
        isRestored = restoreDetector.isRestored();
        raft = new RaftNode(
                config,
                topology,
                new RatisStateMachine(table, new ApplyListener(), snapshotEntryCount),
                marker,
                isRestored,
                clock::getEpochMicros);
        restoreDetector.renewStamp();
        batcher = new CommandBatcher(raft, "query-log-batcher", table::getActiveCount, raft::append);
        readBatcher =
                new CommandBatcher(raft, "query-log-reader", () -> 0, (leaderName, _, _) -> raft.readIndex(leaderName));
        lease = new ReplicaLease(
                Collections.max(List.of(MIN_LEASE_DURATION, appendTimeout.multipliedBy(2))),
                System::nanoTime,
                () -> findLeader().isPresent(),
                this::startBarrier);
    }

    /** Opens the log in the node's data directory and starts catching up with the other coordinators. */
    public static QueryLog start(NodeConfig config, LiveTopology topology, OutcomeListener outcomeListener) {
        try {
            QueryLog log = new QueryLog(config, topology, outcomeListener);
            log.recoveryThread.start();
            return log;
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.IO_ERROR, "Cannot open the query log in %s: %s".formatted(config.dataDirectory(), e), e);
        }
    }

    /** Returns this node's replica. It lags the leader's, except directly after an {@link #append}. */
    public QueryTable getTable() {
        return table;
    }

    public LogClock getClock() {
        return clock;
    }

    /**
     * Completes once the command is durable on a majority and this node has applied it. After CANNOT_CONNECT_NOW the
     * command may still commit.
     */
    public CompletableFuture<?> append(Command command) {
        return append(command, null);
    }

    /** Like {@link #append(Command)}. If another coordinator leads, its listener first gets the attachment. */
    public CompletableFuture<?> append(Command command, @Nullable Attachment attachment) {
        Optional<String> refusal = command instanceof Command.Submit || command instanceof Command.ChangeViews
                ? findRestoreReason()
                : Optional.empty();
        if (refusal.isPresent()) {
            return CompletableFuture.failedFuture(new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, refusal.get()));
        }
        return submitCommand(batcher, command, attachment);
    }

    /** The listener must not block. */
    public void setAttachmentListener(Consumer<Attachment> listener) {
        raft.setAttachmentListener(listener);
    }

    /**
     * Blocks until this node has applied every entry that was committed before the call, or throws CANNOT_CONNECT_NOW. A
     * node that has caught up appends nothing for it.
     */
    public void awaitCommittedEntries() {
        CarpoolException.joinOrThrow(startBarrier());
    }

    /** Throws CANNOT_CONNECT_NOW if this replica may lack a revocation from over {@link #MIN_LEASE_DURATION} ago. It may block. */
    public void checkLease() {
        lease.checkValid();
    }

    private CompletableFuture<?> startBarrier() {
        return submitCommand(hasCaughtUp() ? readBatcher : batcher, new Command.Barrier(), null);
    }

    private CompletableFuture<?> submitCommand(
            CommandBatcher target, Command command, @Nullable Attachment attachment) {
        CompletableFuture<Long> index = target.append(command, attachment);
        if (command instanceof Command.Submit) {
            Object key = new Object();
            pendingSubmissions.put(key, index);
            var _ = index.whenComplete((_, _) -> pendingSubmissions.remove(key));
        }
        return index.thenCompose(this::awaitApplied)
                .orTimeout(appendTimeout.toNanos() * CpuStarvation.getFactor(), TimeUnit.NANOSECONDS)
                .exceptionally(error -> {
                    index.cancel(false);
                    if (error instanceof TimeoutException) {
                        throw new CarpoolException(
                                ErrorCode.CANNOT_CONNECT_NOW,
                                Objects.requireNonNullElse(
                                        waitReason,
                                        "No majority of the coordinators confirmed the request within %d ms"
                                                .formatted(appendTimeout.toMillis())));
                    }
                    throw CarpoolException.from(error);
                });
    }

    /** Blocks until {@link #append} has completed, and throws its error. */
    public void commit(Command command) {
        CarpoolException.joinOrThrow(append(command));
    }

    /** Returns the watch of a query that is active in this replica. */
    public Optional<Watch> findWatch(long queryId) {
        // The table's monitor keeps the query from finishing before its watch exists.
        synchronized (table) {
            return table.findQuery(queryId)
                    .filter(QueryRecord.Active.class::isInstance)
                    .map(query -> getOrCreateWatch((QueryRecord.Active) query));
        }
    }

    /** Waits until an entry has been applied since the previous call. Only one thread may call it. */
    public void awaitEntry(Duration timeout) throws InterruptedException {
        if (entrySignal.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
            entrySignal.drainPermits();
        }
    }

    /** Returns the coordinators that vote. During a change, they are those of the old and the new configuration. */
    public Set<String> getVoters() {
        return raft.getVoters();
    }

    /** Makes a peer the leader, or else steps down. This node starts no election until the others have had theirs. */
    public CompletableFuture<?> transferLeadership(String peerName) {
        return raft.transferLeadership(peerName);
    }

    /** Returns the term of the last entry that this node has applied. */
    public long getAppliedTerm() {
        return getCommitMarks().lastEntry().term();
    }

    /** Returns the last entries that this node has applied. */
    public CommitIndexStore.Marks getCommitMarks() {
        return raft.getCommitMarks();
    }

    /** Records an entry that a hub knows to be committed. Until it has caught up, this node elects no log without it. It may block. */
    public void addCommitMark(String hubName, int hubCount, CommitIndexStore.Marks marks, boolean isHubRestored) {
        raft.getRollbackDetector().addMark(hubName, hubCount, marks, isHubRestored);
        CommitMark mark = marks.lastEntry();
        if (findLeaderTerm().isPresent()
                && mark.compareTo(getCommitMarks().lastEntry()) > 0
                && isCheckingMark.compareAndSet(false, true)) {
            try {
                supersedeLostEntries(mark);
            } finally {
                isCheckingMark.set(false);
            }
        }
    }

    /** Records that a hub does not know this coordinator, which must therefore not found a log. */
    public void addRefusal() {
        raft.getRollbackDetector().addRefusal();
    }

    /** Returns whether this node has not joined the Raft group yet. */
    public boolean isAwaitingReports() {
        return waitReason != null;
    }

    /** Returns whether the log does not start before {@link #acceptLoss}, since every replica lacks entries that a hub has seen. */
    public boolean isLost() {
        return isAwaitingReports() && raft.getRollbackDetector().needsAcceptance();
    }

    /** Gives up any entries that no coordinator has, and then behaves like {@link #awaitCatchUp}. */
    public void acceptLoss() {
        if (isLost()) {
            raft.getRollbackDetector().acceptLoss();
        }
        awaitCatchUp();
    }

    /** Waits until this node has logged a restore that it has detected, and has every acknowledged entry. It throws CANNOT_CONNECT_NOW. */
    public void awaitCatchUp() {
        commit(new Command.Barrier());
        if (!catchUpCompletion
                .copy()
                .completeOnTimeout(false, appendTimeout.toMillis() * CpuStarvation.getFactor(), TimeUnit.MILLISECONDS)
                .join()) {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "Catching up with the query log");
        }
    }

    /** Returns why this node serves nothing, if that is a restore which neither peers nor an operator have confirmed. */
    public Optional<String> findRestoreReason() {
        if (isRestored || isLost()) {
            return Optional.of(Objects.requireNonNullElse(waitReason, RESTORED_REPLICA_REASON));
        }
        // A replica that replays old entries passes through the suspensions that have ended.
        return Optional.ofNullable(hasCaughtUp() ? table.getRestoreState().suspensionCause() : null)
                .map(cause -> "The cluster serves nothing until its restore is confirmed: %s. %s"
                        .formatted(cause, raft.getRollbackDetector().getAdvice()));
    }

    /** Throws CANNOT_CONNECT_NOW with {@link #findRestoreReason}, if there is one. */
    public void checkNotRestored() {
        findRestoreReason().ifPresent(reason -> {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason);
        });
    }

    /** Returns the {@link Command.Submit#minQueryId} of this node's submissions. */
    public long getMinQueryId() {
        return raft.getMinQueryId();
    }

    /** Changes the Raft configuration. Only the leader can, and a new voter must be running. */
    public CompletableFuture<?> setVoters(List<NodeAddress> voters) {
        return raft.setVoters(voters);
    }

    public Optional<String> findLeader() {
        return raft.findLeader();
    }

    /** Returns CANNOT_CONNECT_NOW if this node has reached neither a leader nor a majority for {@link #ISOLATION_TIMEOUT}. */
    public Optional<CarpoolException> findIsolationError() {
        return hasIsolationTimedOut && raft.isIsolated()
                ? Optional.of(new CarpoolException(
                        ErrorCode.CANNOT_CONNECT_NOW, "No majority of the coordinators is reachable from this one"))
                : Optional.empty();
    }

    /** Returns the term if this node leads and has applied all entries of earlier terms. */
    public OptionalLong findLeaderTerm() {
        return raft.findLeaderTerm();
    }

    /** Returns whether this node has applied everything that was acknowledged before it started. */
    public boolean hasCaughtUp() {
        return catchUpCompletion.isDone();
    }

    /** Returns the error after which this replica takes no part in the group until it is started again. */
    public Optional<String> findFailure() {
        return raft.isAlive() || isRemoved()
                ? Optional.ofNullable(startFailure)
                : Optional.of("The query log has stopped after an error; see this node's log");
    }

    public Optional<String> findUnavailableReason() {
        if (isRemoved()) {
            return Optional.of("This coordinator has been removed from the cluster");
        }
        Optional<String> reason =
                findFailure().or(() -> Optional.ofNullable(waitReason)).or(this::findRestoreReason);
        if (reason.isPresent()) {
            return reason;
        }
        if (raft.isStalled()) {
            return Optional.of("The disk has stalled: the query log has completed no write for %d s"
                    .formatted(StallDetector.TIMEOUT.toSeconds()));
        }
        if (!hasCaughtUp()) {
            return Optional.of(
                    raft.isDiskOutdated()
                            ? "The query log on disk is empty or old; waiting for the other coordinators"
                            : "Catching up with the query log");
        }
        return findLeader().isEmpty() ? Optional.of("No leader is known") : Optional.empty();
    }

    @Override
    public void close() {
        batcher.close();
        readBatcher.close();
        try (marker) {
            raft.close();
        } catch (IOException e) {
            LOG.warn("Cannot close the query log", e);
        }
        if (hasCaughtUp()) {
            outcomeListener.saveRecordedMark(getCommitMarks().lastEntry());
        }
        restoreDetector.renewStamp();
        // An earlier interrupt could close a file that Ratis is loading.
        recoveryThread.interrupt();
    }

    /** Ratis closes a leader that has committed its own removal. If a later topology lists it, it must start again. */
    private boolean isRemoved() {
        return table.findMembership()
                        .filter(membership ->
                                membership.version() >= topology.getVersioned().version()
                                        || !topology.isCoordinator(nodeName))
                        .filter(membership -> Topology.getNames(membership.leavingCoordinators())
                                .contains(nodeName))
                        .isPresent()
                && !raft.getVoters().contains(nodeName);
    }

    /**
     * A log that still lacks a committed entry after a barrier was restored while the hubs that knew the entry were away.
     * Those hubs refuse its marks and its leaders until its term is the higher one.
     */
    private void supersedeLostEntries(CommitMark mark) {
        try {
            commit(new Command.Barrier());
            if (mark.compareTo(getCommitMarks().lastEntry()) > 0) {
                LOG.error("A hub has seen {}, which the query log has lost. The log continues in a later term", mark);
                raft.advanceTermBeyond(mark);
            }
        } catch (CarpoolException | IOException e) {
            LOG.debug("Cannot compare the query log with {}", mark, e);
        }
    }

    private void runMonitor() {
        try {
            for (Optional<String> reason = raft.pollPeerReports();
                    reason.isPresent();
                    reason = raft.pollPeerReports()) {
                if (!reason.get().equals(waitReason)) {
                    LOG.info("{}", reason.get());
                }
                waitReason = reason.get();
                Thread.sleep(POLL_INTERVAL);
            }
            Optional<Command.ReportRestore> restore = raft.getRollbackDetector().findUnconfirmedRestore();
            if (restore.isPresent()) {
                LOG.warn("No intact node confirms the query log. {}", RESTORE_ADVICE);
                // The stamp keeps this fact through a crash until the log has it.
                restoreDetector.markRestored();
                isRestored = true;
            }
            raft.start();
            waitReason = null;
            catchUp(restore.isPresent() ? restore.get() : new Command.Barrier());
            long connectedAtNanos = System.nanoTime();
            while (true) {
                raft.observeProgress();
                lease.renewIfDue();
                connectedAtNanos = raft.isIsolated() ? connectedAtNanos : System.nanoTime();
                hasIsolationTimedOut =
                        System.nanoTime() - connectedAtNanos > ISOLATION_TIMEOUT.toNanos() * CpuStarvation.getFactor();
                findIsolationError()
                        .ifPresent(error ->
                                pendingSubmissions.values().forEach(index -> index.completeExceptionally(error)));
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (InterruptedException e) {
            LOG.debug("Stopped monitoring the query log");
        } catch (IOException | RuntimeException e) {
            if (raft.isAlive()) {
                LOG.error("Cannot start the query log", e);
                startFailure = "Cannot start the query log: " + e;
            }
        }
    }

    private void catchUp(Command firstCommand) throws IOException, InterruptedException {
        CompletableFuture<?> barrier = append(firstCommand);
        while (!barrier.isDone() || barrier.isCompletedExceptionally()) {
            if (barrier.isCompletedExceptionally()) {
                barrier = append(firstCommand);
            }
            var _ = raft.pollPeerReports();
            raft.observeProgress();
            Thread.sleep(POLL_INTERVAL);
        }
        marker.startRecording(0);
        // A node that crashes repeatedly would otherwise record the same outcomes at each start.
        outcomeListener.saveRecordedMark(getCommitMarks().lastEntry());
        if (isRestored) {
            restoreDetector.confirmState();
        }
        raft.openGate();
        catchUpCompletion.complete(true);
        isRestored = false;
    }

    private CompletableFuture<Boolean> awaitApplied(long index) {
        synchronized (waitersByIndex) {
            return index <= appliedIndex
                    ? CompletableFuture.completedFuture(true)
                    : waitersByIndex.computeIfAbsent(index, _ -> new CompletableFuture<>());
        }
    }

    private Watch getOrCreateWatch(QueryRecord.Active query) {
        return watchesByQueryId.computeIfAbsent(
                query.queryId(), _ -> new Watch(query, System.nanoTime(), !hasCaughtUp(), new CompletableFuture<>()));
    }

    private void completeWatch(long queryId) {
        Watch watch = watchesByQueryId.remove(queryId);
        if (watch != null) {
            watch.completion().complete(true);
        }
    }

    private final class ApplyListener implements RatisStateMachine.Listener {
        @Override
        public void onQueryChanged(QueryRecord query) {
            switch (query) {
                case QueryRecord.Active active -> getOrCreateWatch(active);
                case QueryRecord.Finished finished -> {
                    Optional.ofNullable(watchesByQueryId.get(query.queryId()))
                            .filter(_ -> hasCaughtUp()
                                    || getCommitMarks().lastEntry().compareTo(recordedMark) >= 0)
                            .ifPresent(watch -> outcomeListener.recordOutcome(watch.query(), finished.outcome()));
                    completeWatch(query.queryId());
                }
            }
        }

        @Override
        public void beforeSnapshotInstallation() {
            outcomeListener.recordGap();
        }

        /** The time of a replayed entry is not the present. */
        @Override
        public void onEntryTime(long epochMicros) {
            if (hasCaughtUp() && findLeaderTerm().isEmpty()) {
                clock.setClusterMicros(epochMicros);
            }
        }

        @Override
        public void onSnapshotRestored() {
            table.getActiveQueriesAfter(0).forEach(this::onQueryChanged);
            for (long queryId : watchesByQueryId.keySet()) {
                if (findWatch(queryId).isEmpty()) {
                    completeWatch(queryId);
                }
            }
        }

        @Override
        public void beforeSnapshot() {
            outcomeListener.synchronizeOutcomes();
        }

        @Override
        public void onSnapshotCorrupt() {
            var _ = append(new Command.Barrier());
        }

        @Override
        public void onIndexApplied(long index) {
            marker.recordIndex(index);
            entrySignal.release();
            List<CompletableFuture<Boolean>> waiters;
            synchronized (waitersByIndex) {
                appliedIndex = index;
                Collection<CompletableFuture<Boolean>> ready =
                        waitersByIndex.headMap(index, true).values();
                waiters = List.copyOf(ready);
                ready.clear();
            }
            waiters.forEach(waiter -> waiter.complete(true));
        }
    }
}
