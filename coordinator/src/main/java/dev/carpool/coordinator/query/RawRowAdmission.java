package dev.carpool.coordinator.query;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Admits a query for raw rows against its user's quota, which the leader counts for all coordinators. */
final class RawRowAdmission {
    private static final RpcMethod<Request, Reply> RESERVE =
            new RpcMethod<>(MethodId.RESERVE_RAW_ROW_QUERY, Request.class, Reply.class, Priority.DELTA);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final long RETRY_AFTER_SECONDS = 10;
    private static final long LEADER_POLL_INTERVAL_MS = 50;

    private final String nodeName;
    private final QueryLog log;
    private final QueryRunner runner;
    private final CoordinatorPeers peers;

    record Request(String userName) {}

    record Reply(boolean isAdmitted) {}

    RawRowAdmission(String nodeName, QueryLog log, QueryRunner runner, CoordinatorPeers peers) {
        this.nodeName = nodeName;
        this.log = log;
        this.runner = runner;
        this.peers = peers;
        peers.getHandlers().registerAsync(RESERVE, (request, _) -> reserveLocally(request));
    }

    /** Blocks, and throws {@link OverloadException} past the quota. Without a leader to ask, only the general admission applies. */
    void admitQuery(String userName) {
        Request request = new Request(userName);
        String leader = log.findLeader().orElse(nodeName);
        CompletableFuture<Reply> reply =
                leader.equals(nodeName) ? reserveLocally(request) : peers.call(leader, RESERVE, request, TIMEOUT);
        if (!awaitAdmission(reply, () -> log.findLeader().equals(Optional.of(leader)))) {
            Metrics.counter("carpool.queries.refused").increment();
            throw new OverloadException(
                    "User %s has too many unfinished queries that return many rows".formatted(userName),
                    RETRY_AFTER_SECONDS);
        }
    }

    /** A paused leader never replies, so the wait ends when this node stops following it. */
    static boolean awaitAdmission(CompletableFuture<Reply> reply, BooleanSupplier isLeaderCurrent) {
        Optional<Boolean> isAdmitted;
        do {
            isAdmitted = reply.handle((value, error) -> Optional.of(error != null || value.isAdmitted()))
                    .completeOnTimeout(Optional.empty(), LEADER_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)
                    .join();
        } while (isAdmitted.isEmpty() && isLeaderCurrent.getAsBoolean());
        return isAdmitted.orElse(true);
    }

    private CompletableFuture<Reply> reserveLocally(Request request) {
        return runner.findScheduler()
                .map(scheduler -> scheduler.reserveRawRowQuery(request.userName()))
                .orElse(CompletableFuture.completedFuture(true))
                .thenApply(Reply::new);
    }
}
