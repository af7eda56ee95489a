package dev.carpool.coordinator.log;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.RecoveryGate.PeerPosition;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.protocol.CommitMark;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's Ratis server. It appends entries through whichever node leads. */
final class RaftNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
    private static final RaftGroupId GROUP_ID =
            RaftGroupId.valueOf(UUID.nameUUIDFromBytes("carpool-query-log".getBytes(StandardCharsets.UTF_8)));
    private static final RpcMethod<ForwardedEntry, LogIndex> APPEND =
            new RpcMethod<>(MethodId.RAFT_FORWARD, ForwardedEntry.class, LogIndex.class, Priority.DELTA);
    private static final RpcMethod<Empty, LogIndex> READ_INDEX =
            new RpcMethod<>(MethodId.RAFT_READ_INDEX, Empty.class, LogIndex.class, Priority.CONTROL);
    private static final RpcMethod<StoredSnapshot, LogRollbackDetector.Report> GET_POSITION = new RpcMethod<>(
            MethodId.RAFT_GET_POSITION, StoredSnapshot.class, LogRollbackDetector.Report.class, Priority.CONTROL);
    private static final Duration CANDIDACY_SUSPENSION = Duration.ofSeconds(5);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration TERM_CHECK_TIMEOUT = Duration.ofSeconds(1);
    private static final StoredSnapshot NO_SNAPSHOT = new StoredSnapshot(0, 0, RaftLog.INVALID_LOG_INDEX);
    private static final Instant CLOCK_EPOCH = Instant.parse("2026-01-01T00:00:00Z");
    /** Above the average rate of queries that any cluster sustains. */
    private static final long QUERY_IDS_PER_MILLISECOND = 10;

    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong nextCallId = new AtomicLong();
    private final NodeConfig config;
    private final LiveTopology topology;
    private final RatisStateMachine stateMachine;
    private final LongSupplier entryClock;
    private final CoordinatorPeers peers;
    private final RecoveryGate gate;
    private final RaftTransport transport;
    private final StoredLog stored;
    private final LogRollbackDetector rollbackDetector;
    private final boolean isNew;
    private final long restartMinQueryId = computeMinQueryId(Instant.now());
    private volatile @Nullable Running running;
    private volatile boolean isDiskOutdated;
    private volatile boolean hasCaughtUp;
    private volatile Consumer<Attachment> attachmentListener = _ -> {};
    private boolean isClosed;

    /** An entry that a follower asks the leader to append. */
    @SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
    record ForwardedEntry(byte[] bytes, List<Attachment> attachments) {}

    /** The index at which an entry committed. */
    record LogIndex(long index) {}

    /** A starting node's current term, and the last entry of its snapshot. */
    record StoredSnapshot(long currentTerm, long term, long index) {}

    private record Running(RaftServer.Division division, ElectionTimer electionTimer, StallDetector stallDetector) {}

    /** Reads the stored log and reports it to the peers. The node takes no part in the group before {@link #start}. */
    RaftNode(
            NodeConfig config,
            LiveTopology topology,
            RatisStateMachine stateMachine,
            ProgressMarker marker,
            boolean isRestored,
            LongSupplier entryClock)
            throws IOException {
        this.config = config;
        this.topology = topology;
        this.stateMachine = stateMachine;
        this.entryClock = entryClock;
        // Binding the port first keeps a second process of this node from changing the files.
        peers = new CoordinatorPeers(config, topology, NodeAddress::raftPort);
        try {
            stored = StoredLog.recover(
                    getDirectory(config).resolve(GROUP_ID.getUuid().toString()), marker.readAppliedIndex());
            if (stored.damage() != null && peers.getPeerNames().isEmpty()) {
                throw new CarpoolException(
                        ErrorCode.DATA_CORRUPTED,
                        "%s, and no other coordinator has a copy. Restore the node from a backup, or delete %s to give up its queries and views"
                                .formatted(stored.damage(), getDirectory(config)));
            }
            isNew = stored.lastEntry().getIndex() < 0 && stored.damage() == null && !marker.exists() && !isRestored;
            isDiskOutdated = isRestored
                    || stored.lastEntry().getIndex() < 0
                    || marker.isAheadOf(stored.lastEntry().getIndex());
        } catch (IOException | RuntimeException e) {
            peers.close();
            throw e;
        }
        if (isDiskOutdated && !isNew) {
            LOG.warn(
                    "{}. This node does not vote or answer until it has caught up",
                    Objects.requireNonNullElse(stored.damage(), "The query log on disk is empty or old"));
        }
        gate = new RecoveryGate(peers::getPeerNames);
        transport = new RaftTransport(peers, gate, new InetSocketAddress(config.listenHost(), 0));
        rollbackDetector =
                new LogRollbackDetector(peers::getPeerNames, gate, getPosition(), isNew, isRestored, System::nanoTime);
        peers.getHandlers()
                .register(
                        GET_POSITION,
                        (request, _) -> new LogRollbackDetector.Report(
                                getPosition(),
                                hasCaughtUp,
                                rollbackDetector.isLossAccepted() && !hasCaughtUp,
                                getOwnMinQueryId(),
                                contradictsSnapshot(request),
                                isRestored && !hasCaughtUp,
                                stored.lastEntry().getTerm()));
    }

    /** Loads the log and joins the group, with the recovery gate closed. */
    synchronized void start() throws IOException {
        if (isClosed) {
            return;
        }
        // A sole voter would elect itself, although the cluster has grown since this log was copied.
        if (stored.damage() != null
                || rollbackDetector.isSnapshotContradicted()
                || (stored.voterSets().equals(List.of(Set.of(config.name()))) && rollbackDetector.isAnyPeerAhead())) {
            StoredLog.moveAside(getDirectory(config));
            isDiskOutdated = true;
        }
        // Nodes that were restored from different times go on without the newest copy, whose terms they must not use
        // again.
        long clockTerm = isNew || rollbackDetector.isAnyPeerRunning()
                ? 0
                : CLOCK_EPOCH.until(Instant.now()).toSeconds();
        stateMachine.setMinTerm(Math.max(clockTerm, rollbackDetector.getMinTerm()));
        RaftProperties properties = RatisProperties.createProperties(config, getDirectory(config));
        RaftServer server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(config.name()))
                .setGroup(RaftGroup.valueOf(GROUP_ID, toRaftPeers(topology.get().coordinators())))
                .setParameters(transport.install(properties))
                .setProperties(properties)
                .setStateMachineRegistry(_ -> {
                    RatisProperties.setCandidacyDelay(properties);
                    return stateMachine;
                })
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        try {
            RaftServer.Division division = server.getDivision(GROUP_ID);
            server.start();
            StallDetector stallDetector = new StallDetector(CpuStarvation::getScaledNanos);
            running = new Running(division, new ElectionTimer(division, peers, transport), stallDetector);
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
        transport.registerHandlers(server, stateMachine, this::isStalled);
        peers.getHandlers().registerAsync(APPEND, (request, _) -> {
            request.attachments().forEach(attachmentListener);
            return appendLocally(request.bytes());
        });
        peers.getHandlers().registerAsync(READ_INDEX, (_, _) -> readIndexLocally());
    }

    /** Returns whether this node knows no leader, and has no connection to a majority of the coordinators. */
    boolean isIsolated() {
        return findLeader().isEmpty()
                && 2 * peers.getDisconnectedNames().size()
                        > peers.getPeerNames().size();
    }

    /** Asks the peers for their positions, if the node still needs them, and returns why it must not start yet. */
    Optional<String> pollPeerReports() {
        if (running == null || !gate.hasEnoughPositions()) {
            for (String peerName : peers.getPeerNames()) {
                var _ = peers.call(
                                peerName,
                                GET_POSITION,
                                new StoredSnapshot(
                                        stored.currentTerm(),
                                        stored.snapshot().getTerm(),
                                        stored.snapshot().getIndex()),
                                Duration.ofSeconds(1))
                        .whenComplete((report, error) -> {
                            if (report != null) {
                                rollbackDetector.addReport(peerName, report);
                                gate.addPosition(peerName, report.position());
                            } else if (CarpoolException.from(error).getCode() == ErrorCode.INSUFFICIENT_PRIVILEGE) {
                                rollbackDetector.addRefusal();
                            }
                        });
            }
        }
        return rollbackDetector.findWaitReason();
    }

    /**
     * Moves the group to a term above a lost log's. Ratis has no call for this, so it gets a heartbeat of that term from a
     * leader that does not exist, and holds an election when no second one follows.
     */
    void advanceTermBeyond(CommitMark lostMark) throws IOException {
        getServer()
                .appendEntries(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(RaftRpcRequestProto.newBuilder()
                                .setRequestorId(ByteString.copyFromUtf8("lost-log"))
                                .setReplyId(ByteString.copyFromUtf8(config.name()))
                                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(GROUP_ID.toByteString())))
                        .setLeaderTerm(lostMark.term() + LogRollbackDetector.TERM_INCREMENT)
                        .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                        .build());
    }

    void setAttachmentListener(Consumer<Attachment> listener) {
        attachmentListener = listener;
    }

    LogRollbackDetector getRollbackDetector() {
        return rollbackDetector;
    }

    /**
     * Returns a lower bound of new query ids. Any restart may be a restore of the whole cluster, after which only the clock
     * tells which ids have been used.
     */
    long getMinQueryId() {
        return running == null
                ? restartMinQueryId
                : Math.max(getOwnMinQueryId(), rollbackDetector.getPeersMinQueryId());
    }

    boolean isDiskOutdated() {
        return isDiskOutdated;
    }

    /** Lets this node vote by Raft's ordinary rules. */
    void openGate() {
        gate.open();
        Objects.requireNonNull(running).electionTimer().start();
        isDiskOutdated = false;
        hasCaughtUp = true;
    }

    /** Call it several times a second. It may block while the disk does. */
    void observeProgress() {
        Running current = running;
        if (current != null && isAlive()) {
            RaftLog log = current.division().getRaftLog();
            current.stallDetector()
                    .observeProgress(log.getNextIndex() - 1, Math.max(log.getFlushIndex(), log.getSnapshotIndex()));
        }
    }

    boolean isStalled() {
        Running current = running;
        return current != null && current.stallDetector().isStalled();
    }

    /** Returns false once the server has stopped. */
    boolean isAlive() {
        return findDivision().map(division -> division.getInfo().isAlive()).orElse(true);
    }

    Optional<String> findLeader() {
        return findDivision()
                .map(RaftServer.Division::getInfo)
                .filter(DivisionInfo::isAlive)
                .map(DivisionInfo::getLeaderId)
                .map(RaftPeerId::toString);
    }

    /** Returns the term if this node leads and has applied all entries of earlier terms. */
    OptionalLong findLeaderTerm() {
        DivisionInfo info = findDivision().map(RaftServer.Division::getInfo).orElse(null);
        if (info == null) {
            return OptionalLong.empty();
        }
        long term = info.getCurrentTerm();
        return info.isAlive() && info.isLeaderReady() && info.getCurrentTerm() == term
                ? OptionalLong.of(term)
                : OptionalLong.empty();
    }

    Set<String> getVoters() {
        return getVoterSets().stream().flatMap(Set::stream).collect(Collectors.toSet());
    }

    CompletableFuture<?> setVoters(List<NodeAddress> voters) {
        try {
            return getServer()
                    .setConfigurationAsync(new SetConfigurationRequest(
                            clientId,
                            RaftPeerId.valueOf(config.name()),
                            GROUP_ID,
                            nextCallId.incrementAndGet(),
                            toRaftPeers(voters)))
                    .thenAccept(RaftNode::checkReply);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    CompletableFuture<?> transferLeadership(String peerName) {
        transport.suspendCandidacy(CANDIDACY_SUSPENSION);
        // Ratis steps down when the request names no new leader.
        return requestTransfer(RaftPeerId.valueOf(peerName)).exceptionallyCompose(_ -> requestTransfer(null));
    }

    CommitIndexStore.Marks getCommitMarks() {
        TermIndex applied = stateMachine.getLastAppliedTermIndex();
        TermIndex changed = stateMachine.getLastChange();
        return new CommitIndexStore.Marks(
                new CommitMark(applied.getTerm(), applied.getIndex()),
                new CommitMark(changed.getTerm(), changed.getIndex()));
    }

    /** Sends an entry to the given leader. After a failure, the entry may or may not commit. */
    CompletableFuture<LogIndex> append(String leaderName, byte[] entry, List<Attachment> attachments) {
        return leaderName.equals(config.name())
                ? appendLocally(entry)
                : peers.call(leaderName, APPEND, new ForwardedEntry(entry, attachments), CALL_TIMEOUT);
    }

    /** Returns an index at or after every entry that was committed before the call. It writes nothing. */
    CompletableFuture<LogIndex> readIndex(String leaderName) {
        return leaderName.equals(config.name())
                ? readIndexLocally()
                : peers.call(leaderName, READ_INDEX, Empty.INSTANCE, CALL_TIMEOUT);
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        try (peers) {
            Running current = running;
            if (current != null) {
                current.electionTimer().close();
                transport.refuseRequests();
                getServer().close();
            }
        }
    }

    private Optional<RaftServer.Division> findDivision() {
        return Optional.ofNullable(running).map(Running::division);
    }

    private RaftServer getServer() throws IOException {
        return findDivision()
                .orElseThrow(() -> new IOException("The query log has not started"))
                .getRaftServer();
    }

    /** Raft truncates a follower's conflicting entries, but takes its snapshot for a prefix of the leader's log. */
    private boolean contradictsSnapshot(StoredSnapshot snapshot) {
        RaftServer.Division division = findDivision().orElse(null);
        if (division == null || snapshot.index() < 0 || findLeaderTerm().orElse(-1) < snapshot.currentTerm()) {
            return false;
        }
        TermIndex entry = division.getRaftLog().getTermIndex(snapshot.index());
        return entry == null
                ? getLastEntry(division).getIndex() < snapshot.index()
                : entry.getTerm() != snapshot.term();
    }

    private long getOwnMinQueryId() {
        return isNew && !rollbackDetector.isLossAccepted() ? 1 : restartMinQueryId;
    }

    private static long computeMinQueryId(Instant now) {
        return Math.max(1, CLOCK_EPOCH.until(now).toMillis() * QUERY_IDS_PER_MILLISECOND);
    }

    private static Path getDirectory(NodeConfig config) {
        return config.dataDirectory().resolve("query-log");
    }

    private CompletableFuture<Void> requestTransfer(@Nullable RaftPeerId successor) {
        try {
            return getServer()
                    .transferLeadershipAsync(new TransferLeadershipRequest(
                            clientId,
                            RaftPeerId.valueOf(config.name()),
                            GROUP_ID,
                            nextCallId.incrementAndGet(),
                            successor,
                            TRANSFER_TIMEOUT.toMillis()))
                    .thenAccept(RaftNode::checkReply);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<LogIndex> appendLocally(byte[] entry) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(RaftPeerId.valueOf(config.name()))
                .setGroupId(GROUP_ID)
                .setCallId(nextCallId.incrementAndGet())
                .setMessage(Message.valueOf(ByteString.copyFrom(LogFormat.addTime(entry, entryClock.getAsLong()))))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            return getServer().submitClientRequestAsync(request).handle((reply, error) -> {
                if (error != null) {
                    throw new CarpoolException(
                            ErrorCode.CANNOT_CONNECT_NOW, "Cannot append to the query log: " + error, error);
                }
                checkReply(reply);
                transport.triggerHeartbeats();
                return new LogIndex(reply.getLogIndex());
            });
        } catch (IOException e) {
            return CompletableFuture.failedFuture(
                    new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The query log is not running: " + e, e));
        }
    }

    /**
     * Raft's ReadIndex: a later leader would have raised the term of a majority. Only nodes that have caught up count,
     * since one with an old disk may have forgotten its term.
     */
    private CompletableFuture<LogIndex> readIndexLocally() {
        OptionalLong term = findLeaderTerm();
        if (term.isEmpty()) {
            return CompletableFuture.failedFuture(createLeadershipError());
        }
        LogIndex index = new LogIndex(findDivision().orElseThrow().getRaftLog().getLastCommittedIndex());
        MajorityVote vote = new MajorityVote(getVoterSets());
        for (String voter : vote.getPendingVoters()) {
            if (voter.equals(config.name())) {
                vote.addVote(voter, hasCaughtUp && findLeaderTerm().equals(term));
            } else {
                var _ = peers.call(voter, GET_POSITION, NO_SNAPSHOT, TERM_CHECK_TIMEOUT)
                        .whenComplete((report, _) -> vote.addVote(
                                voter,
                                report != null
                                        && report.hasCaughtUp()
                                        && report.position().currentTerm() <= term.getAsLong()));
            }
        }
        return vote.getResult().thenApply(isConfirmed -> {
            if (!isConfirmed) {
                throw createLeadershipError();
            }
            return index;
        });
    }

    private static CarpoolException createLeadershipError() {
        return new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "No majority confirms that this coordinator leads");
    }

    private static void checkReply(RaftClientReply reply) {
        if (!reply.isSuccess()) {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, String.valueOf(reply.getException()));
        }
    }

    private static List<RaftPeer> toRaftPeers(List<NodeAddress> nodes) {
        return nodes.stream()
                .map(node -> RaftPeer.newBuilder()
                        .setId(node.name())
                        .setAddress(node.host() + ":" + node.raftPort())
                        .build())
                .toList();
    }

    private List<Set<String>> getVoterSets() {
        RaftConfiguration configuration =
                findDivision().map(RaftServer.Division::getRaftConf).orElse(null);
        if (configuration == null) {
            return stored.voterSets();
        }
        return Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
                .filter(voters -> !voters.isEmpty())
                .map(voters ->
                        voters.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet()))
                .toList();
    }

    /** Returns the end of the log, or of the snapshot if that has replaced the whole log. */
    static TermIndex getLastEntry(RaftServer.Division division) {
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        return lastEntry != null ? lastEntry : division.getStateMachine().getLastAppliedTermIndex();
    }

    private PeerPosition getPosition() {
        Optional<RaftServer.Division> started = findDivision();
        TermIndex lastEntry = started.map(RaftNode::getLastEntry).orElse(stored.lastEntry());
        return new PeerPosition(
                started.map(division -> division.getInfo().getCurrentTerm()).orElse(stored.currentTerm()),
                lastEntry.getTerm(),
                lastEntry.getIndex(),
                isDiskOutdated,
                getVoterSets());
    }
}
