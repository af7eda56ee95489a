package dev.carpool.gateway.session;

import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.schedule.Waits;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the age of an answer when its session receives it, on the session's monotonic clock. The leader's figure holds when the
 * query completes, and a new leader can only estimate it for a snapshot that a transaction has pinned.
 */
final class AnswerAge {
    /** The bound includes the time of the admission, so a smaller difference from the leader's figure is no evidence of a delay. */
    private static final long TOLERANCE_MS = 1000;

    private AnswerAge() {}

    /** elapsedNanos counts from before the submission. pinnedAgeMs is the present age of the transaction's snapshot. */
    static long computeMillis(Outcome.Succeeded success, long elapsedNanos, OptionalLong pinnedAgeMs) {
        long reportedMs = success.answer().stalenessMs();
        Waits waits = success.waits();
        long boundMs = pinnedAgeMs.orElse(
                reportedMs + TimeUnit.NANOSECONDS.toMillis(elapsedNanos) - (waits == null ? 0 : waits.sumMillis()));
        return boundMs - reportedMs > TOLERANCE_MS ? boundMs : reportedMs;
    }
}
