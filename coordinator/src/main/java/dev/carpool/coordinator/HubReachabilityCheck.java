package dev.carpool.coordinator;

import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader step down if it reaches no hub while another coordinator does. It would otherwise keep its majority,
 * and acknowledge queries that it cannot run.
 */
public final class HubReachabilityCheck implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HubReachabilityCheck.class);
    private static final RpcMethod<Empty, Reachability> GET_REACHABILITY =
            new RpcMethod<>(79, "get_hub_reachability", Empty.class, Reachability.class, Priority.CONTROL);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    /** These checks span more than the reconnection backoff, so a hub that has just started causes no election. */
    private static final int MAX_FAILED_CHECK_COUNT = 4;

    private final QueryLog log;
    private final CoordinatorPeers peers;
    private final BooleanSupplier isAnyHubReachable;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("hub-reachability").factory());
    private int failedCheckCount;

    record Reachability(boolean isAnyHubReachable) {}

    public HubReachabilityCheck(QueryLog log, CoordinatorPeers peers, BooleanSupplier isAnyHubReachable) {
        this.log = log;
        this.peers = peers;
        this.isAnyHubReachable = isAnyHubReachable;
        peers.getHandlers().register(GET_REACHABILITY, (_, _) -> new Reachability(isAnyHubReachable.getAsBoolean()));
        var _ = timer.scheduleWithFixedDelay(this::runCheck, 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void runCheck() {
        boolean hasFailed = log.findLeaderTerm().isPresent() && !isAnyHubReachable.getAsBoolean() && canPeerReachHub();
        failedCheckCount = hasFailed ? failedCheckCount + 1 : 0;
        if (failedCheckCount == MAX_FAILED_CHECK_COUNT) {
            failedCheckCount = 0;
            LOG.warn("Stepping down: this leader reaches no hub, but another coordinator does");
            var _ = log.stepDown();
        }
    }

    private boolean canPeerReachHub() {
        return peers.getPeerNames().stream()
                .map(name -> peers.call(name, GET_REACHABILITY, Empty.INSTANCE, Duration.ofSeconds(1))
                        .handle((reply, error) -> error == null && reply.isAnyHubReachable()))
                .anyMatch(CompletableFuture::join);
    }
}
