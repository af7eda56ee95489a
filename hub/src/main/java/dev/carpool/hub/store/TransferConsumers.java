package dev.carpool.hub.store;

import dev.carpool.hub.compute.WorkerPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the consumers of a shared transfer, and cancels it when the last one leaves. A consumer that joins after that
 * finds it cancelled, and starts another. It is thread-safe.
 */
final class TransferConsumers {
    final CompletableFuture<Boolean> abandoned = new CompletableFuture<>();

    private final AtomicInteger consumerCount = new AtomicInteger();

    void addConsumer() {
        consumerCount.incrementAndGet();
    }

    void removeConsumer() {
        if (consumerCount.decrementAndGet() == 0) {
            abandoned.complete(true);
        }
    }

    /** Waits for a request to the site. Throws CancellationException if the last consumer leaves first. */
    <T> T awaitRequest(CompletableFuture<T> request) {
        var _ = abandoned.thenRun(() -> request.cancel(false));
        return WorkerPool.await(request);
    }
}
