package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Tells whether a leader reads sites through this hub. If none does, the sites need another hub. It is thread-safe. */
final class HubUseTracker {
    /** Longer than an election, so that a change of the leader makes no site dial. */
    private static final Duration USE_TIMEOUT = Duration.ofSeconds(8);

    private final LongSupplier nanoClock;
    private volatile long usedAtNanos;

    HubUseTracker(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        usedAtNanos = nanoClock.getAsLong();
    }

    void recordAssignment(IntRanges sitesOfOtherHubs, IntRanges allSites) {
        if (!sitesOfOtherHubs.containsAll(allSites)) {
            usedAtNanos = nanoClock.getAsLong();
        }
    }

    boolean isUsed() {
        return nanoClock.getAsLong() - usedAtNanos < USE_TIMEOUT.toNanos();
    }
}
