package dev.carpool.coordinator.log;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.RaftTransport.Payload;
import dev.carpool.coordinator.log.RecoveryGate.PeerPosition;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.ClusterSettings;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.protocol.CommitMark;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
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
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's Ratis server. It appends entries through whichever node leads. */
final class RaftNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
    private static final RaftGroupId GROUP_ID =
            RaftGroupId.valueOf(UUID.nameUUIDFromBytes("carpool-query-log".getBytes(StandardCharsets.UTF_8)));
    private static final RpcMethod<Payload, LogIndex> APPEND =
            new RpcMethod<>(MethodId.RAFT_FORWARD, Payload.class, LogIndex.class, Priority.DELTA);
    private static final RpcMethod<Empty, PeerPosition> GET_POSITION =
            new RpcMethod<>(MethodId.RAFT_GET_POSITION, Empty.class, PeerPosition.class, Priority.CONTROL);
    private static final Duration CANDIDACY_SUSPENSION = Duration.ofSeconds(5);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong nextCallId = new AtomicLong();
    private final CoordinatorPeers peers;
    private final RecoveryGate gate;
    private final RaftTransport transport;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ElectionTimer electionTimer;
    private volatile boolean isDiskOutdated;

    /** The index at which an entry committed. */
    record LogIndex(long index) {}

    RaftNode(NodeConfig config, LiveTopology topology, StateMachine stateMachine, long snapshotEntryCount)
            throws IOException {
        peers = new CoordinatorPeers(config, topology, NodeAddress::raftPort);
        gate = new RecoveryGate(peers::getPeerNames);
        transport = new RaftTransport(peers, gate, new InetSocketAddress(config.listenHost(), 0));
        RaftProperties properties = createProperties(config, snapshotEntryCount);
        List<RaftPeer> members = toRaftPeers(topology.get().coordinators());
        try {
            server = RaftServer.newBuilder()
                    .setServerId(RaftPeerId.valueOf(config.name()))
                    .setGroup(RaftGroup.valueOf(GROUP_ID, members))
                    .setParameters(transport.install(properties))
                    .setProperties(properties)
                    .setStateMachine(stateMachine)
                    .setOption(RaftStorage.StartupOption.RECOVER)
                    .build();
            division = server.getDivision(GROUP_ID);
            electionTimer = new ElectionTimer(division, peers, transport);
        } catch (IOException | RuntimeException e) {
            peers.close();
            throw e;
        }
    }

    /** Loads the log and joins the group, with the recovery gate closed. */
    void start(ProgressMarker marker) throws IOException {
        server.start();
        isDiskOutdated = marker.isAheadOf(getPosition().lastEntryIndex());
        if (isDiskOutdated) {
            LOG.warn("The query log on disk is empty or old. This node does not vote or answer until it has caught up");
        }
        transport.registerHandlers(server);
        peers.getHandlers().register(GET_POSITION, (request, call) -> getPosition());
        peers.getHandlers().registerAsync(APPEND, (request, call) -> appendLocally(request.bytes()));
    }

    /** Asks the peers for their positions, if the recovery gate still needs them. */
    void pollPeerPositions() {
        if (gate.hasEnoughPositions()) {
            return;
        }
        for (String peerName : peers.getPeerNames()) {
            var _ = peers.call(peerName, GET_POSITION, Empty.INSTANCE, Duration.ofSeconds(1))
                    .thenAccept(position -> gate.addPosition(peerName, position));
        }
    }

    boolean isDiskOutdated() {
        return isDiskOutdated;
    }

    /** Lets this node vote without its peers' positions, for a candidate that has the entries known to the hubs. */
    void trustDisk() {
        gate.trustDisk();
    }

    /** Lets this node vote by Raft's ordinary rules. */
    void openGate() {
        gate.open();
        electionTimer.start();
        isDiskOutdated = false;
    }

    boolean isAlive() {
        return division.getInfo().isAlive();
    }

    Optional<String> findLeader() {
        DivisionInfo info = division.getInfo();
        return Optional.ofNullable(info.getLeaderId())
                .filter(_ -> info.isAlive())
                .map(RaftPeerId::toString);
    }

    /** Returns the term if this node leads and has applied all entries of earlier terms. */
    OptionalLong findLeaderTerm() {
        DivisionInfo info = division.getInfo();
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
            return server.setConfigurationAsync(new SetConfigurationRequest(
                            clientId, server.getId(), GROUP_ID, nextCallId.incrementAndGet(), toRaftPeers(voters)))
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

    CommitMark getCommitMark() {
        TermIndex applied = division.getStateMachine().getLastAppliedTermIndex();
        return new CommitMark(applied.getTerm(), applied.getIndex());
    }

    void addCommitMark(CommitMark mark) {
        gate.addCommittedEntry(TermIndex.valueOf(mark.term(), mark.index()));
    }

    /** Sends an entry to the given leader. After a failure, the entry may or may not commit. */
    CompletableFuture<LogIndex> append(String leaderName, byte[] entry) {
        return leaderName.equals(server.getId().toString())
                ? appendLocally(entry)
                : peers.call(leaderName, APPEND, new Payload(entry), CALL_TIMEOUT);
    }

    @Override
    public void close() throws IOException {
        try (peers) {
            electionTimer.close();
            transport.refuseRequests();
            server.close();
        }
    }

    private CompletableFuture<Void> requestTransfer(@Nullable RaftPeerId successor) {
        try {
            return server.transferLeadershipAsync(new TransferLeadershipRequest(
                            clientId,
                            server.getId(),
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
                .setServerId(server.getId())
                .setGroupId(GROUP_ID)
                .setCallId(nextCallId.incrementAndGet())
                .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            return server.submitClientRequestAsync(request).thenApply(reply -> {
                checkReply(reply);
                transport.triggerHeartbeats();
                return new LogIndex(reply.getLogIndex());
            });
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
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
        RaftConfiguration configuration = division.getRaftConf();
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
        TermIndex lastEntry = getLastEntry(division);
        return new PeerPosition(
                division.getInfo().getCurrentTerm(),
                lastEntry.getTerm(),
                lastEntry.getIndex(),
                isDiskOutdated,
                getVoterSets());
    }

    private static RaftProperties createProperties(NodeConfig config, long snapshotEntryCount) {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(config.dataDirectory().resolve("query-log").toFile()));
        long timeoutMs =
                config.settings().get(ClusterSettings.RAFT_ELECTION_TIMEOUT).toMillis();
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(timeoutMs));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(timeoutMs * 3 / 2));
        // By default a deposed leader starts no election for 10 s, and a pause of 60 s closes the server for good.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toDuration(timeoutMs * 3));
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
        // Metadata entries cost a second fsync per commit. A restarted node learns the commit index from the leader.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, snapshotEntryCount / 10);
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("2MB"));
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotEntryCount);
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        return properties;
    }

    private static TimeDuration toDuration(long milliseconds) {
        return TimeDuration.valueOf(milliseconds, TimeUnit.MILLISECONDS);
    }
}
