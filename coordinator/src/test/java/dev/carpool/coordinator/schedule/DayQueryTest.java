package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.IntRanges;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.TimestampBounds;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DayQueryTest {
    private final TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());

    @Test
    void appliesDaysOnlyAtTheirOwnVersion() {
        Random random = simulation.random;
        simulation.hubs.lossProbability = 0.01;
        for (int step = 0; step < 120; step++) {
            simulation.submit(createQuery("SELECT " + random.nextInt(3), TestingHubs.DAYS_SQL), ExplainMode.NONE, 0);
            // Slow transfers let the version move between the rounds, and make some snapshots too old.
            simulation.hubs.transferTime = Duration.ofMillis(random.nextInt(8) == 0 ? 30_000 : 200);
            if (step % 15 == 7) {
                simulation.hubs.crashHub("hub-2");
            } else if (step % 15 == 10) {
                simulation.hubs.recoverHub("hub-2");
            } else if (step % 50 == 49) {
                simulation.replaceLeader();
            }
            simulation.hubs.setSiteOffline(3, step % 40 > 30);
            simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
        }
        simulation.hubs.lossProbability = 0;
        simulation.hubs.transferTime = Duration.ofMillis(200);
        simulation.hubs.setSiteOffline(3, false);
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(simulation.submissions)
                .allSatisfy(submission ->
                        assertThat(getDates(submission)).isIn(IntRanges.ALL, getExpectedDates(submission)))
                .filteredOn(submission -> !getDates(submission).equals(IntRanges.ALL))
                .hasSizeGreaterThan(100);
    }

    @ParameterizedTest
    @CsvSource({"full, 1", "window, 0", "none, 0"})
    void runsOneDayQueryForEachVersion(String sharing, int expectedCount) {
        TestingSimulation cluster = new TestingSimulation(1, 3, Map.of("sharing", sharing));
        for (int index = 0; index < 5; index++) {
            cluster.submit(createQuery("SELECT " + index, TestingHubs.DAYS_SQL), ExplainMode.NONE, 0);
            cluster.runFor(Duration.ofMillis(600));
        }

        assertThat(cluster.submissions).allMatch(submission -> submission.outcome.isDone());
        assertThat(cluster.hubs.answers.values())
                .filteredOn(answer -> answer.residualSql().equals(TestingHubs.DAYS_SQL))
                .hasSize(expectedCount);
    }

    @Test
    void dayQueryOvertakesItsBurst() {
        simulation.holdColumns("a", "b");
        simulation.hubs.transferTime = Duration.ofSeconds(5);
        for (int index = 0; index < 1000; index++) {
            simulation.submit("SELECT " + index, Sites.ALL);
        }
        for (int index = 0; index < 100; index++) {
            simulation.submit(createQuery("SELECT -" + index, TestingHubs.DAYS_SQL), ExplainMode.NONE, 0);
        }
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(simulation.hubs.hubs.values().stream().flatMap(hub -> hub.windows.values().stream()))
                .filteredOn(window -> window.runs.values().stream()
                        .anyMatch(run -> run.request().residualSql().equals(TestingHubs.DAYS_SQL)))
                .singleElement()
                .matches(window -> !window.request.isBurst());
    }

    @Test
    void readsAllDatesAfterItsDayQueryFails() {
        Submission submission =
                simulation.submit(createQuery("SELECT 1", TestingHubs.FAILING_SQL), ExplainMode.NONE, 0);
        Submission failing =
                simulation.submit(createQuery(TestingHubs.FAILING_SQL, TestingHubs.DAYS_SQL), ExplainMode.NONE, 0);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(getDates(submission)).isEqualTo(IntRanges.ALL);
        assertThat(failing.getError()).hasMessageContaining("division by zero");
    }

    @Test
    void explainsTheDayQuery() {
        Submission planned = simulation.submit(createQuery("SELECT 1", TestingHubs.DAYS_SQL), ExplainMode.PLAN, 0);
        Submission analyzed = simulation.submit(createQuery("SELECT 1", TestingHubs.DAYS_SQL), ExplainMode.ANALYZE, 0);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(simulation.getAnswer(planned).residualSql())
                .contains("Day query: selects the dates of fragment 0")
                .doesNotContain("Fragment 1");
        assertThat(simulation.getAnswer(analyzed).residualSql()).contains("Day query", "Fragment 1");
    }

    /** Its bounds pass some rows of day 1, and all rows of day 2. */
    private static CompiledQuery createQuery(String sql, String daySql) {
        return TestingSimulation.createQuery(sql, Sites.ALL, "a")
                .withTimestampBounds(List.of(new TimestampBounds(
                        0,
                        List.of(),
                        IntRanges.of(2),
                        IntRanges.of(1, 2),
                        TestingSimulation.createQuery(daySql, Sites.ALL, "b"))));
    }

    private IntRanges getDates(Submission submission) {
        return simulation.hubs.datesByResultId.get(
                submission.outcome.resultNow().result().resultId());
    }

    private static IntRanges getExpectedDates(Submission submission) {
        int date = TestingHubs.getDateOfFirstDay(submission.outcome.resultNow().snapshotVersion());
        return IntRanges.of(date, date + 1);
    }
}
