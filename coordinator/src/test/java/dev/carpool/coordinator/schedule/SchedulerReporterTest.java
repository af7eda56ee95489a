package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SchedulerReporterTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());

    @Test
    void cancelledQueryLeavesTheSavingsUnchanged() {
        simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(SECOND);
        List<Long> estimates = getEstimates();
        simulation.hubs.setSiteOffline(2, true);
        Submission waiting = simulation.submit(
                TestingSimulation.createQuery("SELECT 2", Sites.ALL, "b"),
                ExplainMode.NONE,
                simulation.loop.getTrueEpochMicros());
        simulation.runFor(SECOND);

        assertThat(waiting.outcome.cancel(false)).isTrue();
        simulation.runFor(SECOND);

        assertThat(getEstimates()).isEqualTo(estimates).allMatch(byteCount -> byteCount > 0);
    }

    @Test
    void windowListsTheQueriesThatReusedAnAnswer() {
        simulation.holdColumns("a");
        simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(SECOND);
        simulation.submit("SELECT 1", Sites.ALL);
        simulation.submit("SELECT 2", Sites.ALL);
        simulation.runFor(SECOND);

        WindowDetail detail = simulation
                .scheduler
                .findWindowPlan(simulation.scheduler.getWindows(0).getLast().windowId())
                .orElseThrow();

        assertThat(detail.window().queryCount()).isEqualTo(2);
        assertThat(detail.reusedQueryIds()).containsExactly("2");
        assertThat(detail.queries())
                .singleElement()
                .extracting(WindowDetail.Query::queryIds)
                .isEqualTo(List.of("3"));
    }

    private List<Long> getEstimates() {
        SavingsHistory.Sample sample = simulation.scheduler.getSavings().getLast();
        return List.of(sample.estimatedUnsharedBytes(), sample.estimatedSharedBytes());
    }
}
