package dev.carpool.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.coordinator.schedule.Waits;
import dev.carpool.core.IntRanges;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnswerAgeTest {
    /** The leader took 30 s, and then found the snapshot 5 s old. */
    private static final Outcome.Succeeded SUCCESS = new Outcome.Succeeded(
            1,
            List.of(),
            new QueryOutcome(1, 5000, IntRanges.EMPTY, IntRanges.EMPTY, new ResultHandle("r", List.of(), 0, 1, 0), 0),
            null,
            new Waits(1000, 1000, 1000, 1000, 25_000, 1000, null));

    @ParameterizedTest
    @CsvSource({"30200, , 5000", "100000, , 75000", "30200, 80000, 80000", "100000, 2000, 5000"})
    void ageCoversTheDeliveryOrThePinnedSnapshot(long elapsedMs, Long pinnedAgeMs, long expectedMs) {
        assertThat(AnswerAge.computeMillis(
                        SUCCESS,
                        TimeUnit.MILLISECONDS.toNanos(elapsedMs),
                        pinnedAgeMs == null ? OptionalLong.empty() : OptionalLong.of(pinnedAgeMs)))
                .isEqualTo(expectedMs);
    }
}
