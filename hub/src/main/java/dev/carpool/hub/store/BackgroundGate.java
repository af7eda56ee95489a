package dev.carpool.hub.store;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Holds back the copying of columns that no query awaits, so that it leaves the CPU to queries. It is thread-safe. */
final class BackgroundGate {
    /** A longer burst is a sustained load, which the columns would relieve. */
    private static final Duration MAX_BURST_DELAY = Duration.ofSeconds(60);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final StoreClock clock;

    /** Decoding a range holds a worker for about 0.1 s, so it gets only half of the cores. */
    private final Semaphore permits =
            new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2), true);

    private volatile OptionalLong burstStartNanos = OptionalLong.empty();

    BackgroundGate(StoreClock clock) {
        this.clock = clock;
    }

    void setBurstRunning(boolean isRunning) {
        burstStartNanos = isRunning ? OptionalLong.of(burstStartNanos.orElse(clock.getNanos())) : OptionalLong.empty();
    }

    /** Returns false during the first minute of a burst. */
    boolean isOpen() {
        return burstStartNanos.stream().allMatch(nanos -> clock.hasElapsed(nanos, MAX_BURST_DELAY));
    }

    /** Blocks until the gate is open, or the caller no longer has to wait. */
    void awaitOpen(BooleanSupplier isExempt) {
        while (!isExempt.getAsBoolean() && !isOpen()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Runs some work once the gate is open and a permit is free, or once a query awaits it. */
    <T> T call(BooleanSupplier isAwaited, Supplier<T> work) {
        for (awaitOpen(isAwaited); !isAwaited.getAsBoolean(); awaitOpen(isAwaited)) {
            permits.acquireUninterruptibly();
            try {
                if (isOpen()) {
                    return work.get();
                }
            } finally {
                permits.release();
            }
        }
        return work.get();
    }
}
