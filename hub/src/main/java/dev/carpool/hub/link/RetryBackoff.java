package dev.carpool.hub.link;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Runs a periodic task, and doubles the delay before its next run with each failure. Calls must not overlap. */
final class RetryBackoff {
    private static final Duration MIN_DELAY = Duration.ofSeconds(2);
    private static final Duration MAX_DELAY = Duration.ofMinutes(5);

    private final LongSupplier clock;
    private long delayNanos;
    private long finishedNanos;

    RetryBackoff(LongSupplier clock) {
        this.clock = clock;
    }

    /** The task returns whether it has succeeded. */
    void runIfDue(BooleanSupplier task) {
        if (delayNanos == 0 || clock.getAsLong() - finishedNanos >= delayNanos) {
            delayNanos = task.getAsBoolean() ? 0 : Math.clamp(2 * delayNanos, MIN_DELAY.toNanos(), MAX_DELAY.toNanos());
            finishedNanos = clock.getAsLong();
        }
    }
}
