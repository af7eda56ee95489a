package dev.carpool.coordinator.log;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.function.CheckedFunction;

/**
 * Carries Ratis's messages over Carpool's RPC. Unlike Ratis's own transports, it checks that a peer is a coordinator,
 * and lets the {@link RecoveryGate} filter votes in both directions.
 */
final class RaftTransport implements RaftServerRpc, ServerFactory {
    private static final RpcMethod<Payload, Payload> REQUEST_VOTE = defineMethod(MethodId.RAFT_REQUEST_VOTE);
    private static final RpcMethod<Payload, Payload> APPEND_ENTRIES = defineMethod(MethodId.RAFT_APPEND_ENTRIES);
    private static final RpcMethod<Payload, Payload> INSTALL_SNAPSHOT = defineMethod(MethodId.RAFT_INSTALL_SNAPSHOT);
    private static final RpcMethod<Payload, Payload> START_ELECTION = defineMethod(MethodId.RAFT_START_ELECTION);
    private static final RpcMethod<Empty, Empty> PING =
            new RpcMethod<>(MethodId.RAFT_PING, Empty.class, Empty.class, Priority.CONTROL);
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PING_INTERVAL = Duration.ofMillis(200);

    private final CoordinatorPeers peers;
    private final RecoveryGate gate;
    private final InetSocketAddress address;
    private final Map<String, LogAppender> appendersByFollower = new ConcurrentHashMap<>();
    private final AtomicLong leaderMessageCount = new AtomicLong();
    private volatile BooleanSupplier isStalled = () -> false;
    private volatile BooleanSupplier isSnapshotIntact = () -> true;
    private final Map<String, Long> repliedAtNanosByPeer = new ConcurrentHashMap<>();
    private volatile boolean isRefusing;
    private volatile boolean isWaitingForSlowLeader;
    private long installedSnapshotIndex = RaftLog.INVALID_LOG_INDEX;
    private volatile long candidacyResumesAtNanos = System.nanoTime();

    /** A serialized protobuf message or log entry. */
    @SuppressWarnings("ArrayRecordComponent") // The RPC layer sends byte[] components without encoding them.
    record Payload(byte[] bytes) {}

    /** The entry point that Ratis instantiates by class name. */
    public static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.get(name(), RaftTransport.class);
        }
    }

    RaftTransport(CoordinatorPeers peers, RecoveryGate gate, InetSocketAddress address) {
        this.peers = peers;
        this.gate = gate;
        this.address = address;
    }

    /** Makes a server that is built with these properties, and the returned parameters, use this transport. */
    Parameters install(RaftProperties properties) {
        RaftConfigKeys.Rpc.setType(properties, getRpcType());
        Parameters parameters = new Parameters();
        parameters.put(getRpcType().name(), this, RaftTransport.class);
        return parameters;
    }

    /** Starts passing the peers' messages to a running server. */
    void registerHandlers(RaftServer server, RatisStateMachine stateMachine, BooleanSupplier isLogStalled) {
        isStalled = isLogStalled;
        isSnapshotIntact = stateMachine::verifySnapshot;
        peers.getHandlers().register(PING, (request, call) -> {
            leaderMessageCount.incrementAndGet();
            return Empty.INSTANCE;
        });
        register(REQUEST_VOTE, bytes -> {
            RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(bytes);
            checkVote(request);
            // Ratis ignores the vote of a node whose last entry shows an empty log. The gate has made that vote safe,
            // and the only intact node needs it to be elected.
            // Ratis also tells a candidate outside its configuration to shut down, which would stop a joining node.
            RequestVoteReplyProto reply = server.requestVote(request);
            if (!request.getPreVote()) {
                stateMachine.synchronizeVote();
            }
            return reply.toBuilder().clearLastEntry().clearShouldShutdown().build();
        });
        register(APPEND_ENTRIES, bytes -> {
            AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(bytes);
            checkLeader(request.getLeaderTerm());
            return server.appendEntries(limitLeaderCommit(request));
        });
        register(START_ELECTION, bytes -> server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(bytes)));
        register(INSTALL_SNAPSHOT, bytes -> {
            InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(bytes);
            checkLeader(request.getLeaderTerm());
            return receiveSnapshotChunk(request, server, stateMachine);
        });
    }

    /** Refuses a chunk until the previous snapshot is loaded, since Ratis forgets a reload that is requested during another. */
    private synchronized InstallSnapshotReplyProto receiveSnapshotChunk(
            InstallSnapshotRequestProto request, RaftServer server, RatisStateMachine stateMachine) throws IOException {
        if (!stateMachine.hasLoadedIndex(installedSnapshotIndex)) {
            // Ratis retries at once.
            LockSupport.parkNanos(PING_INTERVAL.toNanos());
            throw new IOException("This node is still loading the snapshot at index " + installedSnapshotIndex);
        }
        if (request.getSnapshotChunk().getRequestIndex() == 0) {
            stateMachine.deleteIncompleteSnapshots();
        }
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        if (request.getSnapshotChunk().getDone()) {
            if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
                installedSnapshotIndex =
                        request.getSnapshotChunk().getTermIndex().getIndex();
            }
            stateMachine.synchronizeSnapshots();
        }
        return reply;
    }

    /** Returns the number of heartbeats, appends and pings that this node has received. */
    long getLeaderMessageCount() {
        return leaderMessageCount.get();
    }

    /** Tells the followers the commit index now, instead of at the next periodic heartbeat. */
    void triggerHeartbeats() {
        appendersByFollower.values().forEach(LogAppender::triggerHeartbeat);
    }

    /** Drops this node's vote requests for a time. After a step-down it would otherwise win the next election. */
    void suspendCandidacy(Duration duration) {
        candidacyResumesAtNanos = System.nanoTime() + duration.toNanos();
    }

    /** While it is set, this node asks for no pre-vote, with which Ratis's own timer starts an election. */
    void setWaitingForSlowLeader(boolean isWaiting) {
        isWaitingForSlowLeader = isWaiting;
    }

    /**
     * Counts a follower as responsive until its extended timeout, since Ratis would end the term after the fixed one. It runs within
     * Ratis's check, which a timer could not precede reliably after a period without CPU time.
     */
    private void excuseSlowFollower(LogAppender appender, DivisionProperties timeouts) {
        FollowerInfo follower = appender.getFollower();
        if (follower.getLastRpcResponseTime().elapsedTimeMs() <= timeouts.minRpcTimeoutMs() / 2) {
            return;
        }
        String name = follower.getId().toString();
        Long repliedAtNanos = repliedAtNanosByPeer.get(name);
        long timeoutFactor = peers.getTimeoutFactor(name);
        if (repliedAtNanos != null
                && timeoutFactor > 1
                && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - repliedAtNanos)
                        < timeoutFactor * timeouts.maxRpcTimeoutMs()) {
            follower.updateLastRpcResponseTime();
            appender.triggerHeartbeat();
        }
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (request.getPreVote() && isWaitingForSlowLeader) {
            throw new IOException("This node waits for a leader that is short of CPU time");
        }
        if (System.nanoTime() - candidacyResumesAtNanos < 0) {
            throw new IOException("This node has stepped down and is not a candidate");
        }
        checkVote(request);
        return RequestVoteReplyProto.parseFrom(send(REQUEST_VOTE, request.getServerRequest(), request, VOTE_TIMEOUT));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return AppendEntriesReplyProto.parseFrom(
                send(APPEND_ENTRIES, request.getServerRequest(), request, REPLICATION_TIMEOUT));
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        if (request.getSnapshotChunk().getRequestIndex() == 0 && !isSnapshotIntact.getAsBoolean()) {
            // Ratis retries at once.
            LockSupport.parkNanos(PING_INTERVAL.toNanos());
            throw new IOException("The latest snapshot is corrupt, and is being replaced");
        }
        return InstallSnapshotReplyProto.parseFrom(
                send(INSTALL_SNAPSHOT, request.getServerRequest(), request, REPLICATION_TIMEOUT));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                send(START_ELECTION, request.getServerRequest(), request, VOTE_TIMEOUT));
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        LogAppender appender = LogAppender.newLogAppenderDefault(server, state, follower);
        appendersByFollower.put(follower.getId().toString(), appender);
        return ObservedLogAppender.wrap(appender, () -> excuseSlowFollower(appender, server.properties()));
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return address;
    }

    // CoordinatorPeers owns the connections and reconnects by itself, so these four methods have nothing to do.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> raftPeers) {}

    @Override
    public void handleException(RaftPeerId serverId, Exception exception, boolean reconnect) {}

    @Override
    public void close() {}

    /** Precedes the server's close, during which Ratis would log a stack trace for each request. */
    void refuseRequests() {
        isRefusing = true;
    }

    private static RpcMethod<Payload, Payload> defineMethod(MethodId id) {
        return new RpcMethod<>(id, Payload.class, Payload.class, Priority.DELTA);
    }

    private void register(
            RpcMethod<Payload, Payload> method, CheckedFunction<byte[], MessageLite, IOException> handler) {
        peers.getHandlers().register(method, (request, call) -> {
            if (isRefusing) {
                throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The coordinator is stopping");
            }
            try {
                return new Payload(handler.apply(request.bytes()).toByteArray());
            } catch (IOException e) {
                throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, e.toString(), e);
            }
        });
    }

    /**
     * Limits leaderCommit to the last entry of a request without previousLog. Ratis 3.3.0 takes the previous index of
     * such a request as 0 instead of -1, so a follower would commit one entry that it has not matched with the leader's
     * log, and could never truncate it.
     */
    private static AppendEntriesRequestProto limitLeaderCommit(AppendEntriesRequestProto request) {
        if (request.hasPreviousLog()) {
            return request;
        }
        long lastIndex = request.getEntriesCount() == 0
                ? RaftLog.INVALID_LOG_INDEX
                : request.getEntriesList().getLast().getIndex();
        return request.toBuilder()
                .setLeaderCommit(Math.min(request.getLeaderCommit(), lastIndex))
                .build();
    }

    private void checkVote(RequestVoteRequestProto request) throws IOException {
        TermIndex lastEntry = request.hasCandidateLastEntry()
                ? TermIndex.valueOf(request.getCandidateLastEntry())
                : TermIndex.INITIAL_VALUE;
        if (!gate.allowsVote(request.getPreVote(), request.getCandidateTerm(), lastEntry)) {
            throw new IOException("A recovering node cannot vote for candidateTerm=%d, candidateLastEntry=%s"
                    .formatted(request.getCandidateTerm(), lastEntry));
        }
    }

    private void checkLeader(long leaderTerm) throws IOException {
        if (!gate.allowsLeader(leaderTerm)) {
            throw new IOException("A recovering node cannot yet follow leaderTerm=" + leaderTerm);
        }
        leaderMessageCount.incrementAndGet();
    }

    private byte[] send(
            RpcMethod<Payload, Payload> method, RaftRpcRequestProto header, MessageLite message, Duration timeout)
            throws IOException {
        if (isStalled.getAsBoolean()) {
            // Ratis commits only what the leader has written, but its heartbeats would keep the others from an
            // election.
            LockSupport.parkNanos(PING_INTERVAL.toNanos());
            throw new IOException("This node's disk has stalled");
        }
        String peerName = header.getReplyId().toStringUtf8();
        CompletableFuture<Payload> reply = callPeer(peerName, method, new Payload(message.toByteArray()), timeout);
        while (true) {
            try {
                return reply.get(PING_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                        .bytes();
            } catch (TimeoutException e) {
                pingFollower(peerName);
            } catch (ExecutionException e) {
                throw new IOException(CarpoolException.from(e).getMessage());
            } catch (InterruptedException e) {
                reply.cancel(false);
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while calling " + peerName);
            }
        }
    }

    /** No heartbeat is sent during an append, so without this a slow fsync at the followers would depose the leader. */
    private void pingFollower(String peerName) {
        LogAppender appender = appendersByFollower.get(peerName);
        if (appender != null) {
            var _ = callPeer(peerName, PING, Empty.INSTANCE, VOTE_TIMEOUT)
                    .thenRun(appender.getFollower()::updateLastRpcResponseTime);
        }
    }

    private <Q, R> CompletableFuture<R> callPeer(String peerName, RpcMethod<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> reply = peers.call(peerName, method, request, timeout);
        var _ = reply.thenRun(() -> repliedAtNanosByPeer.put(peerName, System.nanoTime()));
        return reply;
    }
}
