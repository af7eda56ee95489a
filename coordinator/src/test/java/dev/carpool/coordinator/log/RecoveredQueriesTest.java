package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.SiteExclusion;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveredQueriesTest {
    private static final long SUBMISSION_TIME_MS = 1_800_000_000_000L;
    private static final long TIMEOUT_MS = 300_000;
    private static final Duration DOWNTIME = Duration.ofSeconds(5);

    @Test
    void downtimeCountsTowardsTheTimeout() {
        assertThat(computeUsedTimeout(Duration.ZERO)).isEqualTo(DOWNTIME);
    }

    @Test
    void clockOffsetDoesNotCountTowardsTheTimeout() {
        assertThat(computeUsedTimeout(Duration.ofMinutes(-5))).isEqualTo(DOWNTIME);
    }

    /** The wall clock has {@code clockOffset} at the submission, and is correct after the restart. */
    private static Duration computeUsedTimeout(Duration clockOffset) {
        long submittedAtMs = SUBMISSION_TIME_MS + clockOffset.toMillis();
        QueryContext context = new QueryContext(submittedAtMs * 1000, "UTC", List.of());
        Submission submission = new Submission(
                        "ana",
                        "key",
                        "SELECT 1",
                        ExplainMode.NONE,
                        context,
                        0,
                        0,
                        SiteExclusion.NONE,
                        TIMEOUT_MS,
                        submittedAtMs)
                .withTiming(new Submission.Timing(0, -clockOffset.toMillis()));
        return RecoveredQueries.getUsedTimeout(submission, SUBMISSION_TIME_MS + DOWNTIME.toMillis());
    }
}
