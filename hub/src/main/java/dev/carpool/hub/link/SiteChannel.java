package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.PendingRequest.Response;
import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.protocol.SiteReply;
import dev.carpool.transport.protocol.SiteRequest;
import dev.carpool.transport.rpc.RpcConnection;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The requests to one site. It batches them, and repeats the unfinished ones if the site reconnects in time. */
final class SiteChannel {
    static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(3);

    private static final Executor LINGER =
            CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

    private final int siteId;
    private final MemoryPool memory;
    private final TimeoutClock clock;
    private final Set<PendingRequest> unsentRequests = new LinkedHashSet<>();
    private volatile @Nullable SiteSession session;
    private long disconnectedAtNanos;
    private boolean isFlushScheduled;

    SiteChannel(int siteId, MemoryPool memory, TimeoutClock clock) {
        this.memory = memory;
        this.clock = clock;
        this.siteId = siteId;
        disconnectedAtNanos = clock.getNanos();
    }

    /**
     * Returns whether the site has a connection, and responds on it. Every read and heartbeat calls it, so it takes no lock: the
     * virtual threads that block on one resume singly, each behind all the runnable work of a burst.
     */
    boolean isConnected() {
        SiteSession current = session;
        return current != null && !current.isUnresponsive();
    }

    /** Returns whether the site has sent nothing for some seconds, and has not yet answered a probe. */
    boolean isSilent() {
        SiteSession current = session;
        return current != null && current.isProbing();
    }

    /** Cancelling the returned future withdraws the request. */
    CompletableFuture<Response> submit(PendingRequest pending) {
        synchronized (this) {
            if (hasTimedOut() || (session != null && session.isUnresponsive())) {
                return CompletableFuture.failedFuture(createUnreachableError());
            }
            if (unsentRequests.size() + (session == null ? 0 : session.getPendingCount())
                    >= LinkProtocol.MAX_PENDING_REQUESTS) {
                return CompletableFuture.failedFuture(new CarpoolException(
                        ErrorCode.INSUFFICIENT_RESOURCES,
                        "site_id=%d has %d pending requests".formatted(siteId, LinkProtocol.MAX_PENDING_REQUESTS)));
            }
            enqueueRequest(pending);
        }
        var _ = pending.getResponse().whenComplete((_, _) -> {
            if (pending.getResponse().isCancelled()) {
                withdrawRequest(pending);
            }
        });
        return pending.getResponse();
    }

    /** Replaces any earlier connection. */
    synchronized void attachConnection(RpcConnection connection, long incarnation) {
        if (session != null) {
            RpcConnection replaced = session.getConnection();
            detachConnection(replaced);
            replaced.close();
        }
        session = new SiteSession(this, connection, incarnation, memory, clock, this::enqueueRequest);
        flushRequests();
    }

    synchronized void detachConnection(RpcConnection connection) {
        if (session != null && session.getConnection() == connection) {
            unsentRequests.removeIf(pending -> pending.getRequest() instanceof SiteRequest.Cancel);
            unsentRequests.addAll(session.drainRequests());
            // A site that was unresponsive has had its time to reconnect.
            disconnectedAtNanos = clock.getNanos() - (session.isUnresponsive() ? RECONNECT_TIMEOUT.toNanos() : 0);
            session = null;
        }
    }

    synchronized void handleReplies(RpcConnection connection, List<SiteReply> replies) {
        if (session != null && session.getConnection() == connection) {
            session.handleReplies(replies);
        }
    }

    synchronized void checkTimeouts() {
        if (session != null) {
            session.probeIfSilent();
            session.resumeDownloads();
            if (session.isUnresponsive()) {
                // Their queries can then fall back on an older version.
                session.drainDeltas().forEach(pending -> pending.fail(createUnreachableError()));
            }
        } else if (hasTimedOut()) {
            failUnsentRequests();
        }
    }

    synchronized void close() {
        if (session != null) {
            detachConnection(session.getConnection());
        }
        disconnectedAtNanos -= RECONNECT_TIMEOUT.toNanos();
        failUnsentRequests();
    }

    private synchronized void enqueueRequest(PendingRequest pending) {
        unsentRequests.add(pending);
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            LINGER.execute(this::flushRequests);
        }
    }

    private synchronized void flushRequests() {
        isFlushScheduled = false;
        if (session != null && !unsentRequests.isEmpty()) {
            List<PendingRequest> requests = List.copyOf(unsentRequests);
            unsentRequests.clear();
            session.sendRequests(requests);
        }
    }

    private synchronized void withdrawRequest(PendingRequest pending) {
        if (!unsentRequests.remove(pending) && session != null && session.removeRequest(pending)) {
            enqueueRequest(new PendingRequest(new SiteRequest.Cancel(pending.getRequestId()), _ -> true));
        }
    }

    private void failUnsentRequests() {
        unsentRequests.forEach(pending -> pending.fail(createUnreachableError()));
        unsentRequests.clear();
    }

    private boolean hasTimedOut() {
        return session == null && clock.getNanos() - disconnectedAtNanos >= RECONNECT_TIMEOUT.toNanos();
    }

    private CarpoolException createUnreachableError() {
        return new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Site is unreachable: site_id=" + siteId);
    }
}
