package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.IntRanges;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The hubs hold column a, and lack column b. */
class WarmWindowTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final TestingSimulation simulation = new TestingSimulation(1, 3, Map.of("window.min_gap_ms", "100"));

    @BeforeEach
    void holdColumn() {
        simulation.holdColumns("a");
    }

    @Test
    void plansAHeldQueryWithoutGatheringWhileTheColdPlannerIsBusy() {
        simulation.coldPlanningTime = Duration.ofSeconds(5);
        Submission cold = submit("SELECT 1", "b");
        simulation.runFor(SECOND);
        Submission warm = submit("SELECT 2", "a");
        simulation.runFor(Duration.ofMillis(2));

        assertThat(simulation.scheduler.getWindows(warm.query.queryId())).hasSize(1);
        simulation.runFor(SECOND);
        assertThat(warm.outcome).isCompleted();
        assertThat(cold.outcome).isNotDone();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(cold.outcome).isCompleted();
    }

    @Test
    void plansOnlySmallWindowsOnTheEventLoop() {
        submit("SELECT 0", "a");
        simulation.runFor(SECOND);
        Submission lone = submit("SELECT 1", "a");
        simulation.runFor(SECOND);
        List<Submission> batch = IntStream.range(2, 202)
                .mapToObj(index -> submit("SELECT " + index, "a"))
                .toList();
        simulation.runFor(SECOND);

        // The simulated executor takes 1 ms, and the event loop no time.
        assertThat(simulation.scheduler.getWindows(lone.query.queryId()))
                .singleElement()
                .returns(0.0, PlacedWindow.Summary::planningMs);
        assertThat(simulation.scheduler.getWindows(batch.getLast().query.queryId()))
                .singleElement()
                .returns(1.0, PlacedWindow.Summary::planningMs);
        assertThat(batch).allMatch(query -> query.outcome.isDone());
    }

    @Test
    void dispatchesABurstsHeldQueriesInBatchesAndTheOthersInOneWindow() {
        for (int index = 0; index < 2000; index++) {
            submit("SELECT " + index, index % 2 == 0 ? "a" : "b");
            simulation.runFor(Duration.ofNanos(200_000));
        }
        simulation.runFor(Duration.ofMillis(25));
        List<PlacedWindow.Summary> warmWindows = simulation.scheduler.getWindows(0);

        assertThat(warmWindows).hasSizeLessThan(150).allMatch(window -> window.transferCount() == 0);
        assertThat(warmWindows.stream()
                        .mapToInt(PlacedWindow.Summary::queryCount)
                        .sum())
                .isEqualTo(1000);
        simulation.runFor(SECOND);
        assertThat(simulation.scheduler.getWindows(0))
                .hasSize(warmWindows.size() + 1)
                .last()
                .returns(1000, PlacedWindow.Summary::queryCount);
    }

    @Test
    void plansAQueryThatNeedsATransferWhileIdenticalOnesKeepArriving() {
        simulation.hubs.transferTime = Duration.ZERO;
        Submission first = submit("SELECT 1", "b");
        for (int index = 0; index < 6000; index++) {
            submit("SELECT 1", "b");
            simulation.runFor(Duration.ofNanos(250_000));
        }

        assertThat(first.outcome).isCompleted();
    }

    @Test
    void sendsEachHubOneRequestForAHeldQuery() {
        Submission query = submit("SELECT 1", "a");
        simulation.runFor(SECOND);

        assertThat(query.outcome).isCompleted();
        assertThat(simulation.hubs.windowCallCounts).isEqualTo(Map.of("run_tasks", 3));
        assertThat(simulation.hubs.hubs.values()).allMatch(hub -> hub.windows.isEmpty());
    }

    @Test
    void sendsTheQueriesOfOneShardOnlyToItsHub() {
        simulation.changeMembership(IntRanges.range(2, TestingHubs.SITE_COUNT + 1), Set.of());
        simulation.hubs.transferTime = Duration.ofSeconds(5);
        IntStream.range(0, 40).forEach(index -> submit("SELECT " + index, "a"));
        simulation.runFor(SECOND);

        assertThat(simulation.hubs.runCount).isEqualTo(40);
        assertThat(simulation.hubs.hubs.values())
                .filteredOn(hub -> !hub.windows.isEmpty())
                .hasSize(1);
    }

    @Test
    void evaluatesAFilterAgainOnlyAfterItsColumnHasChanged() {
        simulation.hubs.filterPeriodMicros = Long.MAX_VALUE;
        runFilteredQueries();
        assertThat(simulation.submissions)
                .extracting(query -> query.outcome.resultNow().snapshotVersion())
                .doesNotHaveDuplicates();
        assertThat(simulation.hubs.resolutionCount).isEqualTo(1);

        simulation.hubs.filterPeriodMicros = 1;
        runFilteredQueries();
        assertThat(simulation.hubs.resolutionCount).isGreaterThan(5);
    }

    private void runFilteredQueries() {
        for (int index = 0; index < 5; index++) {
            simulation.submit("SELECT 1", Sites.FILTERED);
            simulation.runFor(Duration.ofSeconds(19));
        }
    }

    private Submission submit(String residualSql, String key) {
        return simulation.submit(TestingSimulation.createQuery(residualSql, Sites.ALL, key), ExplainMode.NONE, 0);
    }
}
