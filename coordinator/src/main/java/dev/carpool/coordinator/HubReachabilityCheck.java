package dev.carpool.coordinator;

import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.membership.MembershipService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.protocol.CommitMark;
import dev.carpool.transport.EventLoops;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes every hub, and transfers the leadership to a coordinator that reaches more of them. The leader would otherwise
 * keep its majority, and acknowledge queries that it cannot run. The probes also carry {@link CommitMark}s, and return
 * what a hub knows beyond the log.
 *
 * <p>It counts ticks instead of reading a clock, and compares this node with its peers, so that neither a pause of this
 * process nor slow hubs cause an election.
 */
public final class HubReachabilityCheck implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HubReachabilityCheck.class);
    private static final RpcMethod<Empty, Reachability> GET_REACHABILITY =
            new RpcMethod<>(MethodId.GET_HUB_REACHABILITY, Empty.class, Reachability.class, Priority.CONTROL);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    /** A reply of a hub or a peer counts for this many ticks. */
    private static final int REPLY_TICK_COUNT = 3;
    /** These ticks span more than the reconnection backoff, so a hub that has just started causes no election. */
    private static final int CONFIRMATION_TICK_COUNT = 7;
    /** A leader that still reaches some hubs answers most queries, so it waits longer. */
    private static final int PARTIAL_CONFIRMATION_TICK_COUNT = 50;

    private final QueryLog log;
    private final MembershipService membership;
    private final CoordinatorPeers peers;
    private final HubProbe hubs;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("hub-reachability").factory());
    private final Map<String, Long> replyTicksByHub = new ConcurrentHashMap<>();
    private final Map<String, PeerReport> reportsByPeer = new ConcurrentHashMap<>();
    private final AtomicLong tick = new AtomicLong();
    private int ticksWithSuccessor;

    record Reachability(long hubCount) {}

    private record PeerReport(String peerName, long hubCount, long tick) {}

    public HubReachabilityCheck(QueryLog log, MembershipService membership, CoordinatorPeers peers, HubProbe hubs) {
        this.log = log;
        this.membership = membership;
        this.peers = peers;
        this.hubs = hubs;
        peers.getHandlers()
                .register(
                        GET_REACHABILITY,
                        (_, _) -> new Reachability(log.findUnavailableReason().isEmpty() ? countReachableHubs() : 0));
        var _ = timer.scheduleWithFixedDelay(this::runTick, 0, TICK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void runTick() {
        try {
            tick.incrementAndGet();
            boolean isLeader = log.findLeaderTerm().isPresent();
            int hubCount = probeHubs(isLeader ? log.getCommitMarks() : CommitIndexStore.Marks.NONE);
            long reachableCount = countReachableHubs();
            if (isLeader && reachableCount < hubCount) {
                findSuccessor(reachableCount)
                        .ifPresentOrElse(name -> confirmSuccessor(name, reachableCount), () -> ticksWithSuccessor = 0);
            } else {
                ticksWithSuccessor = 0;
            }
        } catch (RuntimeException e) {
            LOG.warn("Cannot check the reachability of the hubs; retrying in {}", TICK_INTERVAL, e);
        }
    }

    /** Returns the number of hubs. An error other than a connection failure also shows that a hub is reachable. */
    private int probeHubs(CommitIndexStore.Marks mark) {
        Map<String, CompletableFuture<CommitIndexStore.Reply>> replies =
                hubs.exchangeMark(membership.createHubRequest(mark));
        replies.forEach((name, call) -> {
            var _ = call.whenCompleteAsync(
                    (reply, error) -> {
                        ErrorCode code = error == null
                                ? null
                                : CarpoolException.from(error).getCode();
                        if (code != ErrorCode.CONNECTION_FAILURE) {
                            replyTicksByHub.put(name, tick.get());
                        }
                        if (code == ErrorCode.INSUFFICIENT_PRIVILEGE) {
                            log.addRefusal();
                        }
                        if (reply != null) {
                            // The topology comes first, because it names the peers for which the log waits.
                            membership.addHubReply(name, reply);
                            log.addCommitMark(name, replies.size(), reply.marks(), reply.isRestored());
                        }
                    },
                    EventLoops.VIRTUAL_THREADS);
        });
        return replies.size();
    }

    private long countReachableHubs() {
        return replyTicksByHub.values().stream().filter(this::isRecent).count();
    }

    private boolean isRecent(long replyTick) {
        return tick.get() - replyTick <= (long) REPLY_TICK_COUNT * CpuStarvation.getFactor();
    }

    /** Asks the peers again, and returns the one that recently reached most hubs, if it reached more than this node. */
    private Optional<String> findSuccessor(long reachableCount) {
        for (String name : peers.getPeerNames()) {
            var _ = peers.call(name, GET_REACHABILITY, Empty.INSTANCE, HubProbe.TIMEOUT)
                    .thenAccept(reply -> reportsByPeer.put(name, new PeerReport(name, reply.hubCount(), tick.get())));
        }
        return reportsByPeer.values().stream()
                .filter(report -> isRecent(report.tick()) && report.hubCount() > reachableCount)
                .max(Comparator.comparingLong(PeerReport::hubCount))
                .map(PeerReport::peerName);
    }

    private void confirmSuccessor(String successor, long reachableCount) {
        if (++ticksWithSuccessor
                >= (reachableCount == 0 ? CONFIRMATION_TICK_COUNT : PARTIAL_CONFIRMATION_TICK_COUNT)
                        * CpuStarvation.getFactor()) {
            LOG.warn(
                    "This leader reaches {} hubs, and transfers the leadership to {}, which reaches more",
                    reachableCount,
                    successor);
            ticksWithSuccessor = 0;
            var _ = log.transferLeadership(successor);
        }
    }
}
