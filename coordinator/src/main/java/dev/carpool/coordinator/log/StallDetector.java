package dev.carpool.coordinator.log;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Detects a log that has entries to write, but makes no progress. A disk that is only slow does make progress. */
final class StallDetector {
    /** Below the timeout of an append, so that another leader can still commit the requests that wait. */
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final LongSupplier nanoClock;
    private long completedIndex;
    private volatile long progressNanos;

    StallDetector(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        progressNanos = nanoClock.getAsLong();
    }

    /** One thread calls this several times a second. If that thread blocks, the log counts as stalled too. */
    void observeProgress(long requestedIndex, long newCompletedIndex) {
        if (newCompletedIndex >= requestedIndex || newCompletedIndex != completedIndex) {
            progressNanos = nanoClock.getAsLong();
        }
        completedIndex = newCompletedIndex;
    }

    boolean isStalled() {
        return nanoClock.getAsLong() - progressNanos > TIMEOUT.toNanos();
    }
}
