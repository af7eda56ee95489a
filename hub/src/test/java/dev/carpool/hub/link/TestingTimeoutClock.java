package dev.carpool.hub.link;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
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
    private final Queue<Deadline> deadlines = new ConcurrentLinkedQueue<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    private record Deadline(CompletableFuture<?> future, long nanos) {}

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
        deadlines.add(new Deadline(future, getNanos() + timeout.toNanos()));
        return future;
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void advanceTime(long elapsedNanos) {
        long nowNanos = nanos.addAndGet(elapsedNanos);
        deadlines.removeIf(deadline -> deadline.future.isDone());
        deadlines.forEach(deadline -> {
            if (nowNanos >= deadline.nanos) {
                deadline.future.completeExceptionally(new TimeoutException());
            }
        });
    }
}
