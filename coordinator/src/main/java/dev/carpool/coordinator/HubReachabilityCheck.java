package dev.carpool.coordinator;

import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.CommitMark;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers the leadership if the leader reaches no hub while another coordinator does. The leader would otherwise keep
 * its majority, and acknowledge queries that it cannot run. The probes also carry {@link CommitMark}s.
 *
 * <p>It counts ticks instead of reading a clock, and compares this node with its peers, so that neither a pause of this
 * process nor slow hubs cause an election.
 */
public final class HubReachabilityCheck implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HubReachabilityCheck.class);
    private static final RpcMethod<Empty, Reachability> GET_REACHABILITY =
            new RpcMethod<>(MethodId.GET_HUB_REACHABILITY, Empty.class, Reachability.class, Priority.CONTROL);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final int HUBS_PER_PROBE = 3;
    /** After this many ticks without a reply, the leader probes every hub, and asks its peers to do so. */
    private static final int SUSPICION_TICK_COUNT = 3;
    /** These ticks span more than the reconnection backoff, so a hub that has just started causes no election. */
    private static final int CONFIRMATION_TICK_COUNT = 7;

    private final QueryLog log;
    private final CoordinatorPeers peers;
    private final HubProbe hubs;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("hub-reachability").factory());
    private volatile Silence silence = new Silence();

    record Reachability(boolean isAnyHubReachable) {}

    /** The time since a hub last replied. Only the timer's thread uses the counts. */
    private static final class Silence {
        /** The peer that has most recently reported a reachable hub during this time. */
        volatile @Nullable String successor;

        int tickCount;
        int ticksWithSuccessor;
    }

    public HubReachabilityCheck(QueryLog log, CoordinatorPeers peers, HubProbe hubs) {
        this.log = log;
        this.peers = peers;
        this.hubs = hubs;
        peers.getHandlers()
                .registerAsync(
                        GET_REACHABILITY,
                        (_, _) -> probeHubs(CommitMark.NONE, Integer.MAX_VALUE).thenApply(Reachability::new));
        var _ = timer.scheduleWithFixedDelay(this::runTick, 0, TICK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void runTick() {
        try {
            if (!log.hasCaughtUp()) {
                for (CompletableFuture<CommitMark> reply : hubs.exchangeMark(CommitMark.NONE, HUBS_PER_PROBE)) {
                    var _ = reply.thenAccept(log::addCommitMark);
                }
            }
            if (log.findLeaderTerm().isPresent()) {
                checkHubs(silence);
            } else {
                silence = new Silence();
            }
        } catch (RuntimeException e) {
            LOG.warn("Cannot check the reachability of the hubs; retrying in {}", TICK_INTERVAL, e);
        }
    }

    private void checkHubs(Silence current) {
        String successor = current.successor;
        if (successor != null && ++current.ticksWithSuccessor >= CONFIRMATION_TICK_COUNT) {
            LOG.warn("This leader reaches no hub, and transfers the leadership to {}, which does", successor);
            silence = new Silence();
            var _ = log.transferLeadership(successor);
            return;
        }
        boolean isSuspicious = ++current.tickCount > SUSPICION_TICK_COUNT;
        var _ = probeHubs(log.getCommitMark(), isSuspicious ? Integer.MAX_VALUE : HUBS_PER_PROBE)
                .thenAccept(isReachable -> {
                    if (isReachable) {
                        silence = new Silence();
                    }
                });
        if (isSuspicious) {
            peers.getPeerNames().forEach(name -> askPeer(name, current));
        }
    }

    private void askPeer(String peerName, Silence current) {
        var _ = peers.call(peerName, GET_REACHABILITY, Empty.INSTANCE, HubProbe.TIMEOUT)
                .thenAccept(reply -> {
                    if (reply.isAnyHubReachable()) {
                        current.successor = peerName;
                    }
                });
    }

    /** Completes with true at the first reply, which may be an error, and with false once every call has failed. */
    private CompletableFuture<Boolean> probeHubs(CommitMark mark, int maxHubCount) {
        CompletableFuture<Boolean> isReachable = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> replies = hubs.exchangeMark(mark, maxHubCount).stream()
                .map(reply -> reply.handle((_, error) ->
                        (error == null || CarpoolException.from(error).getCode() != ErrorCode.CONNECTION_FAILURE)
                                && isReachable.complete(true)))
                .toList();
        var _ = CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> isReachable.complete(false));
        return isReachable;
    }
}
