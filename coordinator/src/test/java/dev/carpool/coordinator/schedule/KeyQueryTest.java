package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.fairness.Cost;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.Reduction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class KeyQueryTest {
    @ParameterizedTest
    @ValueSource(strings = {"full", "window", "none"})
    void appliesKeysOnlyAtTheirOwnVersion(String sharing) {
        TestingSimulation simulation = createSimulation(sharing);
        Random random = simulation.random;
        simulation.hubs.lossProbability = 0.01;
        for (int step = 0; step < 120; step++) {
            simulation.submit(createQuery("SELECT " + random.nextInt(3), "SELECT keys"), ExplainMode.NONE, 0);
            // Slow transfers let the version move between the rounds, and make some snapshots too old.
            simulation.hubs.transferTime = Duration.ofMillis(random.nextInt(8) == 0 ? 30_000 : 200);
            if (step % 15 == 7) {
                simulation.hubs.crashHub("hub-2");
            } else if (step % 15 == 10) {
                simulation.hubs.recoverHub("hub-2");
            }
            simulation.hubs.setSiteOffline(3, step % 40 > 30);
            simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
        }
        simulation.hubs.lossProbability = 0;
        simulation.hubs.transferTime = Duration.ofMillis(200);
        simulation.hubs.setSiteOffline(3, false);
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(simulation.submissions)
                .allSatisfy(submission -> assertThat(findKey(simulation, submission))
                        .isIn(null, Long.toString(submission.outcome.resultNow().snapshotVersion())));
        assertThat(simulation.submissions)
                .filteredOn(submission -> findKey(simulation, submission) != null)
                .hasSizeGreaterThan(100);
        assertThat(simulation.hubs.hubs.values())
                .allSatisfy(hub -> assertThat(hub.windows).isEmpty());
    }

    @Test
    void runsTheWholeQueryAfterItsKeyQueryFails() {
        TestingSimulation simulation = createSimulation("full");

        Submission submission =
                simulation.submit(createQuery("SELECT 1", TestingHubs.FAILING_SQL), ExplainMode.NONE, 0);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(submission.outcome).isCompleted();
        assertThat(findKey(simulation, submission)).isNull();
    }

    @Test
    void keepsTheVersionOfTheKeysWhileItCountsALargeResult() {
        TestingSimulation simulation =
                new TestingSimulation(1, 3, Map.of("planner.min_reduction_bytes", "-1", "result.max_mib", "0"));
        simulation.hubs.transferTime = Duration.ofSeconds(7);
        CompiledQuery query = createQuery("SELECT 1", "SELECT keys");

        Submission submission = simulation.submit(
                new CompiledQuery(
                        query.fragments(),
                        query.residualSql(),
                        Map.of(),
                        query.columns(),
                        true,
                        query.reductions(),
                        null),
                ExplainMode.NONE,
                0);
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(findKey(simulation, submission))
                .isEqualTo(Long.toString(submission.outcome.resultNow().snapshotVersion()));
    }

    @Test
    void runsTheWholeQueryAfterADataErrorOnItsRestrictedRows() {
        TestingSimulation simulation = createSimulation("full");

        Submission submission = simulation.submit(
                createQuery(TestingHubs.FAILING_IF_RESTRICTED_SQL, "SELECT keys"), ExplainMode.NONE, 0);
        Submission failing =
                simulation.submit(createQuery(TestingHubs.FAILING_SQL, "SELECT keys"), ExplainMode.NONE, 0);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(submission.outcome).isCompleted();
        assertThat(findKey(simulation, submission)).isNull();
        assertThat(failing.getError()).hasMessageContaining("division by zero");
    }

    @Test
    void includesTheSitesOfTheKeyQueryInTheStaleness() {
        TestingSimulation simulation = createSimulation("full");
        int keyOnlySiteId = IntRanges.range(1, TestingHubs.SITE_COUNT + 1)
                .subtract(simulation.hubs.selectSites(simulation.loop.getEpochMicros()))
                .getStart(0);
        simulation.hubs.siteClockOffsets.put(keyOnlySiteId, Duration.ofSeconds(5));

        Submission submission = simulation.submit(createQuery("SELECT 1", "SELECT keys"), ExplainMode.NONE, 0);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(simulation.getAnswer(submission).sitesByInput().getFirst()).doesNotContain(keyOnlySiteId);
        assertThat(submission.outcome.resultNow().stalenessMs()).isGreaterThanOrEqualTo(5000);
    }

    @Test
    void answersDuringAnOutageAlthoughItsKeysHaveChanged() {
        checkAnswerDuringOutage(_ -> {});
    }

    @Test
    void answersDuringAnOutageUnderANewLeader() {
        checkAnswerDuringOutage(TestingSimulation::replaceLeader);
    }

    @Test
    @ExpectedToFail(value = "key_query_fails_during_outage", withExceptions = AssertionError.class)
    void answersDuringAnOutageUnderANewLeaderAfterItsLastOutcomeHasExpired() {
        checkAnswerDuringOutage(simulation -> {
            simulation.replaceLeader();
            simulation.runFor(Duration.ofHours(1));
        });
    }

    private static void checkAnswerDuringOutage(Consumer<TestingSimulation> onOutage) {
        TestingSimulation simulation = createSimulation("full");
        Submission first = simulation.submit(createQuery("SELECT 1", "SELECT keys"), ExplainMode.NONE, 0);
        simulation.runFor(Duration.ofSeconds(30));
        simulation.hubs.retainedKeys = findKey(simulation, first);
        simulation.submit("SELECT 2", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(1));
        IntRanges.range(1, TestingHubs.SITE_COUNT + 1).stream()
                .forEach(siteId -> simulation.hubs.setSiteOffline(siteId, true));
        onOutage.accept(simulation);
        simulation.runFor(Duration.ofSeconds(30));

        Submission repeated = simulation.submit(createQuery("SELECT 1", "SELECT keys"), ExplainMode.NONE, 0);
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(repeated.outcome).isCompleted();
        assertThat(repeated.outcome.resultNow().snapshotVersion())
                .isEqualTo(first.outcome.resultNow().snapshotVersion());
    }

    @Test
    void inheritedRunKeepsTheCostOfItsKeyQuery() {
        TestingSimulation simulation = createSimulation("full");
        simulation.hubs.transferTime = Duration.ofSeconds(4);
        simulation.hubs.fragmentCostPerHeartbeat = new Cost(1000, 0, 0);
        Submission submission = simulation.submit(createQuery("SELECT 1", "SELECT keys"), ExplainMode.NONE, 0);
        simulation.runFor(Duration.ofSeconds(3));
        long keyQueryMicros = submission.query.meter().getUsage().cost().hubCpuMicros();
        simulation.runFor(Duration.ofSeconds(3));

        WindowScheduler deposed = simulation.scheduler;
        simulation.replaceLeader();
        deposed.close();
        // A new leader has a new meter.
        submission.query.meter().cost().set(Cost.ZERO);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(submission.outcome).isCompleted();
        assertThat(keyQueryMicros).isPositive();
        assertThat(submission.query.meter().getUsage().cost().hubCpuMicros())
                .isBetween(keyQueryMicros, 2 * keyQueryMicros);
    }

    @Test
    void explainsTheKeyQuery() {
        TestingSimulation simulation = createSimulation("full");

        Submission planned = simulation.submit(createQuery("SELECT 1", "SELECT keys"), ExplainMode.PLAN, 0);
        Submission analyzed = simulation.submit(createQuery("SELECT 1", "SELECT keys"), ExplainMode.ANALYZE, 0);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(simulation.getAnswer(planned).residualSql())
                .contains("Key query: restricts a")
                .doesNotContain("key_count");
        assertThat(simulation.getAnswer(analyzed).residualSql())
                .contains("Key query: restricts a", "key_count=1", "WHERE in(a");
    }

    private static TestingSimulation createSimulation(String sharing) {
        return new TestingSimulation(1, 3, Map.of("sharing", sharing, "planner.min_reduction_bytes", "-1"));
    }

    private static CompiledQuery createQuery(String sql, String keySql) {
        CompiledQuery query = TestingSimulation.createQuery(sql, Sites.FILTERED, "a");
        Reduction reduction = new Reduction(
                new Reduction.SemiJoin(false, false),
                List.of(0),
                new Column("a", SqlType.BIGINT),
                false,
                TestingSimulation.createQuery(keySql, Sites.ALL, "b"));
        return query.withFragments(query.fragments(), List.of(reduction));
    }

    private static String findKey(TestingSimulation simulation, Submission submission) {
        return simulation.hubs.literalsByResultId.get(
                submission.outcome.resultNow().result().resultId());
    }
}
