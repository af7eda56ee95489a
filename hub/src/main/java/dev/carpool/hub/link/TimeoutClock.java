package dev.carpool.hub.link;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Measures the timeouts after which a site or another hub counts as unreachable. Freshness never depends on it. */
class TimeoutClock {
    long getNanos() {
        return System.nanoTime();
    }

    /** Starts {@code call}, which enforces the timeout that it is given. */
    <T> CompletableFuture<T> callWithTimeout(Function<Duration, CompletableFuture<T>> call, Duration timeout) {
        return call.apply(timeout);
    }

    /** Returns {@code future}, which fails with a TimeoutException after {@code timeout}. */
    <T> CompletableFuture<T> addTimeout(CompletableFuture<T> future, Duration timeout) {
        return future.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
}
