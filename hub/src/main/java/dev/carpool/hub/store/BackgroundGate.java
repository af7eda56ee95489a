package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Holds back the copying of columns that no query awaits, so that it leaves the CPU to queries. It is thread-safe. */
final class BackgroundGate {
    /** A longer burst or saturation is a sustained load, whose bytes the columns would save. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(60);

    /** A shorter interruption does not end a saturation. */
    private static final Duration MIN_SATURATION_GAP = Duration.ofSeconds(10);

    /** The hub is saturated if all but one of this many samples found no idle worker. Heartbeats supply five a second. */
    private static final int SAMPLE_COUNT = 5;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final StoreClock clock;

    /** Decoding a range holds a worker for about 0.1 s, so it gets only half of the cores. */
    private final int permitCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    private final Semaphore permits = new Semaphore(permitCount, true);

    /** A bit for each sample, which is set if no worker was idle. The latest is the lowest. */
    @GuardedBy("this")
    private int busySamples;

    @GuardedBy("this")
    private OptionalLong lastSaturatedNanos = OptionalLong.empty();

    private volatile long saturationStartNanos;
    private volatile boolean isSaturated;
    private volatile OptionalLong burstStartNanos = OptionalLong.empty();

    BackgroundGate(StoreClock clock) {
        this.clock = clock;
    }

    void setBurstRunning(boolean isRunning) {
        burstStartNanos = isRunning ? OptionalLong.of(burstStartNanos.orElse(clock.getNanos())) : OptionalLong.empty();
    }

    synchronized void recordWorkerSample(boolean areAllBusy) {
        busySamples = (busySamples << 1 | (areAllBusy ? 1 : 0)) & ((1 << SAMPLE_COUNT) - 1);
        boolean isSaturatedNow = Integer.bitCount(busySamples) >= SAMPLE_COUNT - 1;
        if (isSaturatedNow) {
            if (lastSaturatedNanos.stream().allMatch(nanos -> clock.hasElapsed(nanos, MIN_SATURATION_GAP))) {
                saturationStartNanos = clock.getNanos();
            }
            lastSaturatedNanos = OptionalLong.of(clock.getNanos());
        }
        isSaturated = isSaturatedNow;
    }

    boolean isSaturated() {
        return isSaturated;
    }

    /** Returns false during the first minute of a burst or of a saturation. */
    boolean isOpen() {
        return burstStartNanos.stream().allMatch(nanos -> clock.hasElapsed(nanos, MAX_DELAY))
                && (!isSaturated || clock.hasElapsed(saturationStartNanos, MAX_DELAY));
    }

    /** Blocks until the gate is open, or the caller no longer has to wait. */
    void awaitOpen(BooleanSupplier isExempt) {
        while (!isExempt.getAsBoolean() && !isOpen()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Runs some work once the gate is open and a permit is free, or once a query awaits it. A saturated hub runs one at a time. */
    <T> T call(BooleanSupplier isAwaited, Supplier<T> work) {
        for (awaitOpen(isAwaited); !isAwaited.getAsBoolean(); awaitOpen(isAwaited)) {
            int requiredCount = isSaturated ? permitCount : 1;
            if (tryAcquirePermits(requiredCount)) {
                try {
                    if (isOpen()) {
                        return work.get();
                    }
                } finally {
                    permits.release(requiredCount);
                }
            }
        }
        return work.get();
    }

    private boolean tryAcquirePermits(int count) {
        try {
            return permits.tryAcquire(count, POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while waiting for permit_count=" + count, e);
        }
    }
}
