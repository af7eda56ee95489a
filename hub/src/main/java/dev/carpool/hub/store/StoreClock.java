package dev.carpool.hub.store;

import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongSupplier;

/** The clocks of a hub's store. Values of monotonicClock are comparable under one bootId. */
public record StoreClock(LongSupplier monotonicClock, long bootId, InstantSource wallClock) {
    public long getNanos() {
        return monotonicClock.getAsLong();
    }

    boolean hasElapsed(long startNanos, Duration duration) {
        return getNanos() - startNanos >= duration.toNanos();
    }
}
