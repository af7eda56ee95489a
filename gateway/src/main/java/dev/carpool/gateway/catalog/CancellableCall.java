package dev.carpool.gateway.catalog;

import dev.carpool.core.CarpoolException;
import dev.carpool.storage.CancellationScope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Runs a task on another thread, in a {@link CancellationScope} that its waiting caller can cancel. */
final class CancellableCall {
    private static final long POLL_INTERVAL_MS = 100;

    private CancellableCall() {}

    /** Returns the task's result. If interruptionCheck throws meanwhile, the task is cancelled, queued or running. */
    static <T> T await(Executor executor, Runnable interruptionCheck, Supplier<T> task) {
        AtomicBoolean isCancelled = new AtomicBoolean();
        CompletableFuture<T> result =
                CompletableFuture.supplyAsync(() -> CancellationScope.call(isCancelled::get, task), executor);
        try {
            while (true) {
                try {
                    return result.get(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    interruptionCheck.run();
                }
            }
        } catch (ExecutionException | InterruptedException e) {
            throw CarpoolException.from(e);
        } finally {
            isCancelled.set(result.cancel(false));
        }
    }
}
