package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One hub's slow link adds at most 10% to the median wait of a burst. It runs on virtual time. */
class CongestedHubTest {
    private static final int QUERY_COUNT = 30;
    private static final Duration LINK_DELAY = Duration.ofMillis(500);
    private static final double MAX_WAIT_RATIO = 1.1;

    @Test
    void congestionThatPrecedesABurstDoesNotDelayIt() {
        assertThat(measureWaitRatio(Duration.ofSeconds(3))).isLessThanOrEqualTo(MAX_WAIT_RATIO);
    }

    @Test
    @ExpectedToFail(value = "congested_hub_delays_burst", withExceptions = AssertionError.class)
    void congestionThatStartsWithABurstDoesNotDelayIt() {
        assertThat(measureWaitRatio(Duration.ZERO)).isLessThanOrEqualTo(MAX_WAIT_RATIO);
    }

    private static double measureWaitRatio(Duration timeBeforeBurst) {
        return (double) measureMedianWaitNanos(LINK_DELAY, timeBeforeBurst)
                / measureMedianWaitNanos(Duration.ZERO, timeBeforeBurst);
    }

    private static long measureMedianWaitNanos(Duration linkDelay, Duration timeBeforeBurst) {
        TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());
        simulation.hubs.transferTime = Duration.ofSeconds(1);
        simulation.hubs.hubs.get("hub-1").linkDelay = linkDelay;
        simulation.runFor(timeBeforeBurst);
        long startNanos = simulation.loop.getNanos();
        IntStream.range(0, QUERY_COUNT).forEach(index -> simulation.submit("SELECT " + index, Sites.ALL));
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(simulation.submissions)
                .allSatisfy(submission -> assertThat(submission.outcome).isCompleted());
        return simulation.submissions.stream()
                .mapToLong(submission -> submission.completedAtNanos - startNanos)
                .sorted()
                .toArray()[QUERY_COUNT / 2];
    }
}
