package dev.carpool.hub.link;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * A source of time that always runs, and equals the real clock on a machine with a free core. While no fault is injected,
 * it omits the intervals in which its own busy thread was descheduled, so that an overloaded machine causes no timeout.
 */
final class TestingTimeoutClock implements AutoCloseable {
    /** A longer interval between two readings of the real clock means that the thread was descheduled. */
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final AtomicLong nanos = new AtomicLong();
    private final Thread thread;

    TestingTimeoutClock(BooleanSupplier hasFault) {
        thread = Thread.ofPlatform().daemon().start(() -> advanceTime(hasFault));
    }

    long getNanos() {
        return nanos.get();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void advanceTime(BooleanSupplier hasFault) {
        long previousNanos = System.nanoTime();
        while (!Thread.currentThread().isInterrupted()) {
            long stepNanos = System.nanoTime() - previousNanos;
            previousNanos += stepNanos;
            if (stepNanos <= MAX_STEP_NANOS || hasFault.getAsBoolean()) {
                nanos.addAndGet(stepNanos);
            }
        }
    }
}
