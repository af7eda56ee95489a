package dev.carpool.hub.link;

import dev.carpool.core.CpuStarvation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/** Measures the timeouts after which a site or another hub counts as unreachable. Freshness never depends on it. */
final class TimeoutClock {
    private final LongSupplier nanoSource;

    /** {@code nanoSource} must not run faster than {@link System#nanoTime}. */
    TimeoutClock(LongSupplier nanoSource) {
        this.nanoSource = nanoSource;
    }

    long getNanos() {
        return nanoSource.getAsLong();
    }

    /** Returns {@code future}, which fails with a TimeoutException after {@code timeout}. */
    <T> CompletableFuture<T> addTimeout(CompletableFuture<T> future, Duration timeout) {
        enforceDeadline(future, getNanos() + timeout.toNanos(), timeout, 0);
        return future;
    }

    /** Like {@link #addTimeout}, but the timeout starts again if it ends while the process is short of CPU time. */
    <T> CompletableFuture<T> addExtensibleTimeout(CompletableFuture<T> future, Duration timeout) {
        enforceDeadline(future, getNanos() + timeout.toNanos(), timeout, CpuStarvation.MAX_FACTOR - 1);
        return future;
    }

    private void enforceDeadline(CompletableFuture<?> future, long deadlineNanos, Duration period, int extensionCount) {
        long remainingNanos = deadlineNanos - getNanos();
        if (remainingNanos <= 0 && extensionCount > 0 && CpuStarvation.getFactor() > 1) {
            enforceDeadline(future, getNanos() + period.toNanos(), period, extensionCount - 1);
        } else if (remainingNanos <= 0) {
            future.completeExceptionally(new TimeoutException());
        } else if (!future.isDone()) {
            CompletableFuture.delayedExecutor(remainingNanos, TimeUnit.NANOSECONDS, Thread::startVirtualThread)
                    .execute(() -> enforceDeadline(future, deadlineNanos, period, extensionCount));
        }
    }
}
