package dev.carpool.hub.link;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Runs at the real rate during an injected fault and stops otherwise, so that a slow machine causes no timeout. */
final class TestingTimeoutClock extends TimeoutClock implements AutoCloseable {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final AtomicLong nanos = new AtomicLong();
    private final Map<CompletableFuture<?>, Long> deadlineNanosByFuture = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    TestingTimeoutClock(BooleanSupplier hasFault) {
        var _ = timer.scheduleAtFixedRate(
                () -> advanceTime(hasFault.getAsBoolean() ? TICK_NANOS : 0), 0, TICK_NANOS, TimeUnit.NANOSECONDS);
    }

    @Override
    long getNanos() {
        return nanos.get();
    }

    @Override
    <T> CompletableFuture<T> callWithTimeout(Function<Duration, CompletableFuture<T>> call, Duration timeout) {
        return addTimeout(call.apply(Duration.ofMinutes(1)), timeout);
    }

    @Override
    <T> CompletableFuture<T> addTimeout(CompletableFuture<T> future, Duration timeout) {
        deadlineNanosByFuture.put(future, getNanos() + timeout.toNanos());
        return future;
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void advanceTime(long elapsedNanos) {
        long nowNanos = nanos.addAndGet(elapsedNanos);
        deadlineNanosByFuture.keySet().removeIf(CompletableFuture::isDone);
        deadlineNanosByFuture.forEach((future, deadlineNanos) -> {
            if (nowNanos >= deadlineNanos) {
                future.completeExceptionally(new TimeoutException());
            }
        });
    }
}
