package dev.carpool.coordinator.access;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.core.config.ChangeId;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Lets the coordinators commit views and saved tables in turn. Of concurrent commands the log applies only one, so the leader's own
 * would otherwise always win. No commit relies on the lock for its correctness, so it proceeds if the leader does not reply.
 */
public final class CommitLock {
    private static final RpcMethod<Acquire, Grant> ACQUIRE =
            new RpcMethod<>(MethodId.ACQUIRE_COMMIT_LOCK, Acquire.class, Grant.class, Priority.CONTROL);
    private static final RpcMethod<Release, Empty> RELEASE =
            new RpcMethod<>(MethodId.RELEASE_COMMIT_LOCK, Release.class, Empty.class, Priority.CONTROL);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final String nodeName;
    private final QueryLog log;
    private final CoordinatorPeers peers;

    /** Each coordinator has one request at the leader, so its failure costs the others at most one lease. */
    private final FifoLock localLock = new FifoLock();

    private final FifoLock clusterLock = new FifoLock();
    private final AtomicLong releasedViewVersion = new AtomicLong();

    record Acquire(long requestId, long leaseMs) {}

    /** {@code viewVersion} includes the commit of the previous holder. */
    record Grant(long viewVersion) {}

    record Release(long requestId, long viewVersion) {}

    public CommitLock(String nodeName, QueryLog log, CoordinatorPeers peers) {
        this.nodeName = nodeName;
        this.log = log;
        this.peers = peers;
        peers.getHandlers()
                .registerAsync(ACQUIRE, (request, _) -> acquireLocally(request))
                .register(RELEASE, (request, _) -> releaseLocally(request));
    }

    /** Runs an action once this replica has the previous holder's commit. While it waits, checkCancellation may throw. */
    <T> T callWithLock(Duration lease, Runnable checkCancellation, Supplier<T> action) {
        long requestId = ChangeId.createNonce();
        try {
            var _ = awaitGrant(
                    localLock.acquireLock(requestId, CALL_TIMEOUT.plus(lease)), () -> true, checkCancellation);
            return callWithClusterLock(new Acquire(requestId, lease.toMillis()), checkCancellation, action);
        } finally {
            localLock.releaseLock(requestId);
        }
    }

    private <T> T callWithClusterLock(Acquire request, Runnable checkCancellation, Supplier<T> action) {
        String leader = log.findLeader().orElse(nodeName);
        boolean isLocal = leader.equals(nodeName);
        try {
            Optional<Grant> grant = awaitGrant(
                    isLocal ? acquireLocally(request) : peers.call(leader, ACQUIRE, request, CALL_TIMEOUT),
                    () -> log.findLeader().equals(Optional.of(leader)),
                    checkCancellation);
            if (grant.map(Grant::viewVersion).orElse(0L) > getViewVersion()) {
                log.awaitCommittedEntries();
            }
            return action.get();
        } finally {
            Release release = new Release(request.requestId, getViewVersion());
            if (isLocal) {
                var _ = releaseLocally(release);
            } else {
                var _ = peers.call(leader, RELEASE, release, CALL_TIMEOUT);
            }
        }
    }

    private static <T> Optional<T> awaitGrant(
            CompletableFuture<T> grant, BooleanSupplier isExpected, Runnable checkCancellation) {
        while (!grant.handle((_, _) -> true)
                .completeOnTimeout(false, POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
                .join()) {
            checkCancellation.run();
            if (!isExpected.getAsBoolean()) {
                return Optional.empty();
            }
        }
        return grant.handle((value, _) -> Optional.ofNullable(value)).join();
    }

    private CompletableFuture<Grant> acquireLocally(Acquire request) {
        return clusterLock
                .acquireLock(request.requestId, Duration.ofMillis(request.leaseMs))
                .thenApply(_ -> new Grant(releasedViewVersion.get()));
    }

    private Empty releaseLocally(Release request) {
        releasedViewVersion.accumulateAndGet(request.viewVersion, Math::max);
        clusterLock.releaseLock(request.requestId);
        return Empty.INSTANCE;
    }

    private long getViewVersion() {
        return log.getTable().getViews().version();
    }
}
