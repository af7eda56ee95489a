package dev.carpool.coordinator.log;

import java.time.Duration;

/** The timeouts of the queries that a starting coordinator finds in the log. */
final class RecoveredQueries {
    /** Only the wall clock spans a restart, and it may be wrong, so every query keeps the time for an ordinary answer. */
    static final Duration MIN_REMAINING_TIME = Duration.ofSeconds(8);

    private RecoveredQueries() {}

    /** Returns the part of a query's timeout that passed before this process saw the query. */
    static Duration getUsedTimeout(Submission submission, long nowMs) {
        long maxUsedMs = Math.max(0, submission.timeoutMs() - MIN_REMAINING_TIME.toMillis());
        return Duration.ofMillis(Math.clamp(
                nowMs - submission.submittedAtMs() - submission.resolveTiming().clockOffsetMs(), 0, maxUsedMs));
    }
}
