package dev.carpool.coordinator.log;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.transport.PeriodicTasks;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election as soon as a majority has not heard from the leader for the longest election timeout. Ratis sleeps
 * for a whole timeout between its own checks, so it takes up to twice as long.
 *
 * <p>Such an election skips Ratis's pre-vote, and the poll of the peers takes its place. Silence is counted in ticks,
 * so a pause of this process does not count. While this node or the leader is short of CPU time, the timeout is longer, and this
 * class also holds back the election timer of Ratis, which is fixed.
 */
final class ElectionTimer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ElectionTimer.class);
    private static final RpcMethod<Empty, PeerState> GET_STATE =
            new RpcMethod<>(MethodId.RAFT_GET_SILENCE, Empty.class, PeerState.class, Priority.CONTROL);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(50);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    private final RaftServer.Division division;
    private final CoordinatorPeers peers;
    private final long timeoutTickCount;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("election-timer").factory());
    private final RaftTransport transport;
    private long messageCount;
    private long silentTickCount;
    private String leaderName = "";
    private volatile boolean hasTimedOut;

    /** A node's view of the leader, and the end of its log. */
    record PeerState(boolean hasTimedOut, boolean isFollower, long currentTerm, long lastTerm, long lastIndex) {
        TermIndex getLastEntry() {
            return TermIndex.valueOf(lastTerm, lastIndex);
        }
    }

    ElectionTimer(RaftServer.Division division, CoordinatorPeers peers, RaftTransport transport) {
        this.division = division;
        this.peers = peers;
        this.transport = transport;
        timeoutTickCount = division.properties().maxRpcTimeoutMs() / TICK_INTERVAL.toMillis();
    }

    /** Call it once the node has caught up, and may be a candidate. */
    synchronized void start() {
        if (timer.isShutdown()) {
            return;
        }
        peers.getHandlers().register(GET_STATE, (_, _) -> getState());
        PeriodicTasks.scheduleTask(timer, this::runTick, 0, TICK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public synchronized void close() {
        timer.shutdownNow();
    }

    private void runTick() {
        long previousCount = messageCount;
        messageCount = transport.getLeaderMessageCount();
        DivisionInfo info = division.getInfo();
        long tickCount = messageCount != previousCount || info.isLeader() ? 0 : silentTickCount + 1;
        silentTickCount = tickCount;
        RaftPeerId leader = info.getLeaderId();
        leaderName = leader == null ? leaderName : leader.toString();
        int timeoutFactor = peers.getTimeoutFactor(leaderName);
        hasTimedOut = tickCount >= timeoutTickCount * timeoutFactor;
        transport.setWaitingForSlowLeader(timeoutFactor > 1 && !hasTimedOut);
        try {
            if (hasTimedOut && info.isFollower() && leader != null) {
                PeerState own = getState();
                if (hasMajority(own, leader) && transport.getLeaderMessageCount() == messageCount) {
                    silentTickCount = 0;
                    startElection(leader, own.getLastEntry());
                }
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("Cannot start an election; Ratis's own timer remains", e);
        }
    }

    private boolean hasMajority(PeerState own, RaftPeerId leader) {
        List<CompletableFuture<Boolean>> votes = division.getRaftConf().getCurrentPeers().stream()
                .map(peer -> peer.getId().toString())
                .map(name -> name.equals(leader.toString())
                        ? CompletableFuture.completedFuture(false)
                        : requestSupport(name, own))
                .toList();
        return votes.stream().filter(CompletableFuture::join).count() > votes.size() / 2;
    }

    /** Of two followers with equal logs, only the first by name starts, so that they do not split the vote. */
    private CompletableFuture<Boolean> requestSupport(String name, PeerState own) {
        int nameOrder = division.getId().toString().compareTo(name);
        if (nameOrder == 0) {
            return CompletableFuture.completedFuture(true);
        }
        return peers.call(name, GET_STATE, Empty.INSTANCE, POLL_TIMEOUT)
                .thenApply(peer -> {
                    int logOrder = own.getLastEntry().compareTo(peer.getLastEntry());
                    return peer.hasTimedOut()
                            && peer.currentTerm() == own.currentTerm()
                            && (logOrder > 0 || (logOrder == 0 && (nameOrder < 0 || !peer.isFollower())));
                })
                .exceptionally(_ -> false);
    }

    /** Ratis has no call for this, so it gets the request with which the leader would transfer its leadership. */
    private void startElection(RaftPeerId leader, TermIndex lastEntry) throws IOException {
        LOG.info("Starting an election: a majority has not heard from leader={}", leader);
        division.getRaftServer()
                .startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                        .setServerRequest(RaftRpcRequestProto.newBuilder()
                                .setRequestorId(leader.toByteString())
                                .setReplyId(division.getId().toByteString())
                                .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                        .setId(division.getMemberId()
                                                .getGroupId()
                                                .toByteString())))
                        .setLeaderLastEntry(lastEntry.toProto())
                        .build());
    }

    private PeerState getState() {
        DivisionInfo info = division.getInfo();
        TermIndex lastEntry = RaftNode.getLastEntry(division);
        return new PeerState(
                hasTimedOut, info.isFollower(), info.getCurrentTerm(), lastEntry.getTerm(), lastEntry.getIndex());
    }
}
