package dev.carpool.bench.replay;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.OptionalLong;

/** The time within a trace, which runs speed times as fast as real time unless it is paused. It is thread-safe. */
final class TraceClock {
    /** The shortest delay of a future time during a pause, so that a thread which waits for it does not spin. */
    private static final Duration PAUSED_DELAY = Duration.ofMillis(200);

    private final long startNanos = System.nanoTime();
    private final long startedAtMs = System.currentTimeMillis();
    private final double speed;

    @GuardedBy("this")
    private long endedPauseNanos;

    @GuardedBy("this")
    private OptionalLong pauseStartNanos = OptionalLong.empty();

    TraceClock(double speed) {
        this.speed = speed;
    }

    long getTraceTimeMs() {
        return (long) (getRunningNanos() / 1e6 * speed);
    }

    /** Returns when traceTimeMs is due. Each pause that has ended postpones all times. */
    synchronized long toUnixTimeMs(long traceTimeMs) {
        return startedAtMs + endedPauseNanos / 1_000_000 + (long) (traceTimeMs / speed);
    }

    /** The real time until traceTimeMs without a further pause, which is negative once that has passed. */
    synchronized Duration getDelay(double traceTimeMs) {
        long nanos = (long) (traceTimeMs / speed * 1e6) - getRunningNanos();
        return Duration.ofNanos(
                nanos > 0 && pauseStartNanos.isPresent() ? Math.max(nanos, PAUSED_DELAY.toNanos()) : nanos);
    }

    synchronized void pause() {
        pauseStartNanos = OptionalLong.of(System.nanoTime());
    }

    synchronized void resume() {
        endedPauseNanos += System.nanoTime() - pauseStartNanos.orElseThrow();
        pauseStartNanos = OptionalLong.empty();
    }

    private synchronized long getRunningNanos() {
        return pauseStartNanos.orElse(System.nanoTime()) - startNanos - endedPauseNanos;
    }
}
