package dev.carpool.hub.store;

import dev.carpool.engine.compute.WorkerPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the consumers of a shared transfer, and cancels it when the last one leaves. A consumer that joins after that
 * finds it cancelled, and starts another. It is thread-safe.
 */
public final class TransferConsumers {
    public final CompletableFuture<Boolean> abandoned = new CompletableFuture<>();

    private final AtomicInteger consumerCount = new AtomicInteger();

    public void addConsumer() {
        consumerCount.incrementAndGet();
    }

    public void removeConsumer() {
        if (consumerCount.decrementAndGet() == 0) {
            abandoned.complete(true);
        }
    }

    /** Waits for a request to the site. Throws CancellationException if the last consumer leaves first. */
    public <T> T awaitRequest(CompletableFuture<T> request) {
        var _ = abandoned.thenRun(() -> request.cancel(false));
        return WorkerPool.await(request);
    }
}
