package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries that harm hubs, on virtual time. */
class PoisonQueryDetectorTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 8})
    void failsAQueryThatEndsItsHubs(int hubCount) {
        TestingSimulation simulation = new TestingSimulation(1, hubCount, Map.of());
        List<Submission> fatal = List.of(
                simulation.submit(TestingHubs.FATAL_SQL, Sites.ALL),
                simulation.submit(TestingHubs.FATAL_SQL, Sites.ALL));

        simulation.runFor(Duration.ofSeconds(30));

        assertThat(fatal).allSatisfy(PoisonQueryDetectorTest::assertIdentified);
        assertThat(simulation.hubs.fatalCrashCount).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"UNKNOWN, 3", "EXTERNAL, 7"})
    void failsAQueryWhoseHubsReportNoFault(ExitCause reportedCause, int expectedCrashCount) {
        TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());
        simulation.hubs.fatalExitCause = reportedCause;
        Submission fatal = simulation.submit(TestingHubs.FATAL_SQL, Sites.ALL);

        simulation.runFor(Duration.ofSeconds(30));

        assertIdentified(fatal);
        assertThat(simulation.hubs.fatalCrashCount).isEqualTo(expectedCrashCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void answersALoneQueryAfterSixKills(int hubCount) {
        assertAnsweredAfterKills(hubCount, 6);
    }

    @Test
    @ExpectedToFail(value = "unrelated_crashes_fail_query", withExceptions = AssertionError.class)
    void answersALoneQueryAfterTwentyKills() {
        assertAnsweredAfterKills(2, 20);
    }

    @Test
    @ExpectedToFail(value = "unrelated_crashes_fail_query", withExceptions = AssertionError.class)
    void answersALoneQueryWhoseMergeHubsStayDown() {
        TestingSimulation simulation = new TestingSimulation(1, 8, Map.of());
        simulation.hubs.transferTime = Duration.ofSeconds(40);
        Submission submission = simulation.submit("SELECT 1", Sites.ALL);
        Set<String> runningHubs = new TreeSet<>(simulation.hubs.hubs.keySet());
        for (int crash = 0; crash < 3; crash++) {
            simulation.runFor(Duration.ofSeconds(20));
            String mergeHub = runningHubs.stream()
                    .filter(hub -> simulation.hubs.hubs.get(hub).windows.values().stream()
                            .anyMatch(window -> !window.runs.isEmpty()))
                    .findFirst()
                    .orElseThrow();
            runningHubs.remove(mergeHub);
            simulation.hubs.crashHub(mergeHub);
        }
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(submission.outcome).isCompleted();
    }

    private static void assertAnsweredAfterKills(int hubCount, int killCount) {
        TestingSimulation simulation = new TestingSimulation(1, hubCount, Map.of());
        simulation.hubs.transferTime = Duration.ofSeconds(20);
        Submission submission = simulation.submit("SELECT 1", Sites.ALL);
        for (int kill = 0; kill < killCount; kill++) {
            simulation.runFor(Duration.ofSeconds(3));
            simulation.hubs.hubs.keySet().forEach(simulation.hubs::crashHub);
            simulation.runFor(SECOND);
            simulation.hubs.hubs.keySet().forEach(simulation.hubs::recoverHub);
        }
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(submission.outcome).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 8})
    void answersTheOtherQueriesOfThoseHubs(int hubCount) {
        TestingSimulation simulation = new TestingSimulation(1, hubCount, Map.of());
        simulation.hubs.transferTime = Duration.ofMillis(500);
        Submission fatal = simulation.submit(TestingHubs.FATAL_SQL, Sites.ALL);
        submitQueries(simulation, 300);
        for (int step = 0; step < 200; step++) {
            simulation.submit("SELECT later" + step, Sites.ALL);
            simulation.runFor(Duration.ofMillis(300));
        }
        simulation.runFor(Duration.ofSeconds(30));

        assertIdentified(fatal);
        assertThat(simulation.hubs.fatalCrashCount).isBetween(3, 6);
        assertThat(simulation.hubs.fatallyEndedHubs).hasSize(2);
        assertThat(simulation.submissions.stream().skip(1))
                .allSatisfy(submission -> assertThat(submission.outcome).isCompleted());
    }

    @Test
    void answersEveryQueryAfterManyUnrelatedCrashes() {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());
        simulation.hubs.transferTime = Duration.ofSeconds(20);
        submitQueries(simulation, 300);
        for (int crash = 0; crash < 6; crash++) {
            simulation.runFor(Duration.ofSeconds(3));
            simulation.hubs.crashHub("hub-" + (1 + crash % 2));
            simulation.runFor(SECOND);
            simulation.hubs.recoverHub("hub-" + (1 + crash % 2));
        }
        simulation.hubs.transferTime = Duration.ofMillis(100);
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(simulation.submissions)
                .allSatisfy(submission -> assertThat(submission.outcome).isCompleted());
    }

    @Test
    @ExpectedToFail(value = "fatal_query_ends_several_hubs", withExceptions = AssertionError.class)
    void fatalScanEndsAtMostTwoHubs() {
        TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());
        Submission fatal = simulation.submit(TestingHubs.FATAL_SCAN_SQL, Sites.ALL);
        simulation.runFor(Duration.ofSeconds(30));

        assertIdentified(fatal);

        assertThat(simulation.hubs.fatallyEndedHubs).hasSizeLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(ExitCause.class)
    void fatalResidualEndsOnlyTwoOfManyHubs(ExitCause reportedCause) {
        TestingSimulation simulation = new TestingSimulation(1, 8, Map.of());
        simulation.hubs.fatalExitCause = reportedCause;
        Submission fatal = simulation.submit(TestingHubs.FATAL_SQL, Sites.ALL);
        simulation.runFor(Duration.ofMinutes(1));

        assertIdentified(fatal);
        assertThat(simulation.hubs.fatallyEndedHubs).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {TestingHubs.FATAL_SQL, TestingHubs.FATAL_SCAN_SQL})
    void repetitionsOfAFatalStatementEndNoHubForAnHour(String sql) {
        TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());
        for (int minute = 0; minute < 10; minute++) {
            simulation.submit(sql, Sites.ALL);
            simulation.runFor(Duration.ofMinutes(1));
        }

        assertThat(simulation.submissions).allSatisfy(PoisonQueryDetectorTest::assertIdentified);
        assertThat(simulation.hubs.fatalCrashCount).isEqualTo(2);
    }

    @Test
    void answersALoneQueryWhileItsHubsRestartInTurn() {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());
        simulation.hubs.transferTime = Duration.ofSeconds(20);
        Submission submission = simulation.submit("SELECT 1", Sites.ALL);
        for (int restart = 0; restart < 4; restart++) {
            simulation.runFor(Duration.ofSeconds(3));
            simulation.hubs.stopHub("hub-" + (1 + restart % 2));
            simulation.runFor(SECOND);
            simulation.hubs.recoverHub("hub-" + (1 + restart % 2));
        }
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(submission.outcome).isCompleted();
    }

    @Test
    void countsNoHubThatWasOnlyPaused() {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());
        simulation.hubs.transferTime = Duration.ofSeconds(20);
        Submission submission = simulation.submit("SELECT 1", Sites.ALL);
        for (int pause = 0; pause < 8; pause++) {
            simulation.runFor(Duration.ofSeconds(3));
            simulation.hubs.pauseHub("hub-" + (1 + pause % 2));
            simulation.runFor(Duration.ofSeconds(4));
            simulation.hubs.recoverHub("hub-" + (1 + pause % 2));
        }
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(submission.outcome).isCompleted();
    }

    @Test
    void forgetsTheUnresolvedFilterOfAnEndedQuery() {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());
        simulation.hubs.filterFailure = Failure.of(ErrorCode.INSUFFICIENT_RESOURCES, "still being evaluated");
        Submission slow = simulation.submit("SELECT 1", Sites.FILTERED);
        simulation.runFor(Duration.ofSeconds(3));
        slow.outcome.cancel(false);
        simulation.runFor(SECOND);
        int resolutionCount = simulation.hubs.resolutionCount;

        simulation.runFor(Duration.ofMinutes(1));

        assertThat(simulation.hubs.announcementCount).isPositive();
        assertThat(simulation.hubs.resolutionCount).isPositive().isEqualTo(resolutionCount);
    }

    private static void submitQueries(TestingSimulation simulation, int queryCount) {
        IntStream.range(0, queryCount).forEach(index -> simulation.submit("SELECT " + index, Sites.ALL));
    }

    private static void assertIdentified(Submission submission) {
        assertThat(submission.outcome).isCompletedExceptionally();
        assertThat(submission.getError().getCode()).isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED);
    }
}
