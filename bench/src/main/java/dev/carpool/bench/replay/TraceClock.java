package dev.carpool.bench.replay;

import java.time.Duration;

/** The time within a trace, which runs speed times as fast as real time. */
final class TraceClock {
    private final long startNanos = System.nanoTime();
    private final long startedAtMs = System.currentTimeMillis();
    private final double speed;

    TraceClock(double speed) {
        this.speed = speed;
    }

    long getTraceTimeMs() {
        return (long) ((System.nanoTime() - startNanos) / 1e6 * speed);
    }

    long toUnixTimeMs(long traceTimeMs) {
        return startedAtMs + (long) (traceTimeMs / speed);
    }

    /** The real time until traceTimeMs, which is negative once that has passed. */
    Duration getDelay(double traceTimeMs) {
        return Duration.ofNanos((long) (traceTimeMs / speed * 1e6) - (System.nanoTime() - startNanos));
    }
}
