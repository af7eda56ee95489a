package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One hub's slow link adds at most 10% to the median wait of a burst. It runs on virtual time. */
class CongestedHubTest {
    private static final int QUERY_COUNT = 30;
    private static final Duration LINK_DELAY = Duration.ofMillis(500);
    private static final double MAX_WAIT_RATIO = 1.1;

    @Test
    void congestionThatPrecedesABurstDoesNotDelayIt() {
        assertThat(measureWaitRatio(hub -> hub.linkDelay = LINK_DELAY, Duration.ofSeconds(3)))
                .isLessThanOrEqualTo(MAX_WAIT_RATIO);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 15, 100})
    void slowLinkThatOnlyTheBurstWouldCongestDoesNotDelayIt(int secondsBeforeBurst) {
        assertThat(measureWaitRatio(hub -> hub.hasSlowLink = true, Duration.ofSeconds(secondsBeforeBurst)))
                .isLessThanOrEqualTo(MAX_WAIT_RATIO);
    }

    @Test
    @ExpectedToFail(value = "congested_hub_delays_burst", withExceptions = AssertionError.class)
    void congestionThatStartsWithABurstDoesNotDelayIt() {
        assertThat(measureWaitRatio(hub -> hub.linkDelay = LINK_DELAY, Duration.ZERO))
                .isLessThanOrEqualTo(MAX_WAIT_RATIO);
    }

    /** Every hub holds the burst's columns, so also sending its reads to the standbys would cost nothing on the site links. */
    @Test
    @ExpectedToFail(value = "congested_hub_delays_burst", withExceptions = AssertionError.class)
    void congestionThatStartsWithAWarmBurstDoesNotDelayIt() {
        long waitNanos =
                measureMedianWaitNanos(createWarmSimulation(), hub -> hub.linkDelay = LINK_DELAY, Duration.ZERO);

        assertThat((double) waitNanos / measureMedianWaitNanos(createWarmSimulation(), _ -> {}, Duration.ZERO))
                .isLessThanOrEqualTo(MAX_WAIT_RATIO);
    }

    @Test
    void delayThatStartsWithABurstAddsAtMostThreeSeconds() {
        assertThat(measureMedianWaitNanos(hub -> hub.linkDelay = LINK_DELAY, Duration.ZERO)
                        - measureMedianWaitNanos(_ -> {}, Duration.ZERO))
                .isLessThanOrEqualTo(Duration.ofSeconds(3).toNanos());
    }

    private static double measureWaitRatio(Consumer<TestingHubs.Hub> fault, Duration timeBeforeBurst) {
        return (double) measureMedianWaitNanos(fault, timeBeforeBurst)
                / measureMedianWaitNanos(_ -> {}, timeBeforeBurst);
    }

    private static TestingSimulation createWarmSimulation() {
        TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());
        simulation.holdColumns("a");
        return simulation;
    }

    private static long measureMedianWaitNanos(Consumer<TestingHubs.Hub> fault, Duration timeBeforeBurst) {
        return measureMedianWaitNanos(new TestingSimulation(1, 3, Map.of()), fault, timeBeforeBurst);
    }

    private static long measureMedianWaitNanos(
            TestingSimulation simulation, Consumer<TestingHubs.Hub> fault, Duration timeBeforeBurst) {
        simulation.hubs.transferTime = Duration.ofSeconds(1);
        fault.accept(simulation.hubs.hubs.get("hub-1"));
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
