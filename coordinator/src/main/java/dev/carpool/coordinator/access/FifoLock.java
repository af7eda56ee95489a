package dev.carpool.coordinator.access;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A lock that is granted in order of request. A holder loses it at the end of its lease. */
final class FifoLock {
    private final SequencedMap<Long, Request> requestsById = new LinkedHashMap<>();

    private record Request(CompletableFuture<Boolean> grant, CompletableFuture<Boolean> release) {}

    /** Completes once requestId holds the lock. */
    CompletableFuture<Boolean> acquireLock(long requestId, Duration lease) {
        Request request = new Request(new CompletableFuture<>(), new CompletableFuture<>());
        var _ = request.grant
                .thenCompose(_ -> request.release.completeOnTimeout(false, lease.toNanos(), TimeUnit.NANOSECONDS))
                .thenRun(() -> releaseLock(requestId));
        synchronized (this) {
            requestsById.put(requestId, request);
        }
        grantFirstRequest();
        return request.grant;
    }

    /** Releases the lock, or withdraws a request that still waits. */
    void releaseLock(long requestId) {
        Request request;
        synchronized (this) {
            request = requestsById.remove(requestId);
        }
        if (request != null) {
            request.release.complete(true);
            request.grant.complete(false);
            grantFirstRequest();
        }
    }

    private void grantFirstRequest() {
        Map.Entry<Long, Request> first;
        synchronized (this) {
            first = requestsById.firstEntry();
        }
        if (first != null) {
            first.getValue().grant.complete(true);
        }
    }
}
