package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.list;

import dev.carpool.coordinator.cluster.ClusterStatus;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.ResultColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenarios on virtual time, so the bounds on waits do not depend on the machine. */
class WindowSchedulerTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());

    @Test
    void dispatchesALoneQueryWithinMilliseconds() {
        simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(Duration.ofMillis(5));

        assertThat(simulation.scheduler.getWindows(0)).hasSize(1);
    }

    @Test
    void warmUpCompletesItsQueries() {
        assertThat(SchedulerWarmUp.runQueries(TestingSimulation.CATALOG, SchedulerOptions.from(Settings.EMPTY)))
                .isEqualTo(100);
    }

    @Test
    void avoidsAHubThatOnlyTheOtherHubsCannotReach() {
        simulation.runFor(SECOND);
        simulation.hubs.hubs.forEach((name, hub) ->
                hub.unreachableHubs = name.equals("hub-1") ? List.of("hub-2", "hub-3") : List.of("hub-1"));
        Submission submission = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(SECOND);

        assertThat(submission.outcome).isCompleted();
        assertThat(simulation.getAnswer(submission).hubs()).containsExactlyInAnyOrder("hub-2", "hub-3");

        simulation.hubs.hubs.values().forEach(hub -> hub.unreachableHubs = List.of());
        simulation.runFor(SECOND);

        assertThat(simulation.scheduler.getStatus().get("hubs"))
                .asInstanceOf(list(ClusterStatus.HubStatus.class))
                .allMatch(ClusterStatus.HubStatus::live);
    }

    @Test
    void avoidsASlowHubUntilItHasRecovered() {
        simulation.runFor(SECOND);
        simulation.hubs.hubs.get("hub-1").linkDelay = Duration.ofMillis(300);
        simulation.runFor(Duration.ofSeconds(2));
        Submission submission = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(Duration.ofMillis(250));

        assertThat(submission.outcome).isCompleted();
        assertThat(getLiveHubs()).containsExactly("hub-2", "hub-3");

        simulation.hubs.hubs.get("hub-1").linkDelay = Duration.ZERO;
        simulation.runFor(Duration.ofSeconds(12));

        assertThat(getLiveHubs()).containsExactly("hub-1", "hub-2", "hub-3");
    }

    @Test
    void tellsAHubThatItsSitesHaveMovedButNotBecauseOfANewLeader() {
        TestingHubs.Hub hub = simulation.hubs.hubs.get("hub-1");
        simulation.replaceLeader();
        for (int step = 0; step < 20; step++) {
            simulation.runFor(Duration.ofMillis(50));
            assertThat(hub.lastHeartbeat.control().sitesOfOtherHubs().intersects(IntRanges.of(3, 6)))
                    .isFalse();
        }

        delayLink(simulation, "hub-1", Duration.ofSeconds(3));

        assertThat(hub.lastHeartbeat.control().sitesOfOtherHubs().containsAll(IntRanges.of(3, 6)))
                .isTrue();
    }

    @Test
    void usesAReturningHubOnlyAfterTheBurst() {
        simulation.runFor(SECOND);
        simulation.hubs.crashHub("hub-1");
        simulation.hubs.transferTime = Duration.ofSeconds(5);
        IntStream.range(0, 100).forEach(index -> simulation.submit("SELECT " + index, Sites.ALL));
        simulation.runFor(SECOND);
        simulation.hubs.recoverHub("hub-1");
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(getLiveHubs()).containsExactly("hub-2", "hub-3");
        assertThat(((List<?>) simulation.scheduler.getStatus().get("hubs"))
                        .stream().map(hub -> ((ClusterStatus.HubStatus) hub).excluded()))
                .containsExactly(true, false, false);

        simulation.runFor(Duration.ofSeconds(4));
        assertThat(getLiveHubs()).hasSize(3);
    }

    @Test
    void usesEveryHubInABurstAfterAllHaveRestarted() {
        simulation.runFor(SECOND);
        List<String> names = List.of("hub-1", "hub-2", "hub-3");
        names.forEach(simulation.hubs::crashHub);
        simulation.hubs.transferTime = Duration.ofSeconds(30);
        IntStream.range(0, 100).forEach(index -> simulation.submit("SELECT " + index, Sites.ALL));

        for (String name : names) {
            simulation.runFor(SECOND);
            simulation.hubs.recoverHub(name);
        }
        simulation.runFor(SECOND);

        assertThat(getLiveHubs()).isEqualTo(names);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAHubThatIsOnlyBusy(boolean isDelayMeasured) {
        simulation.hubs.hubs.get("hub-1").linkDelay = Duration.ofMillis(300);
        simulation.hubs.hubs.get("hub-1").isBusy = isDelayMeasured;
        simulation.hubs.hubs.get("hub-1").isCpuSaturated = !isDelayMeasured;
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(getLiveHubs()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void keepsASlowHubWhileTheOtherHubOfItsSitesIsExcluded(int hubCount) {
        TestingSimulation simulation = new TestingSimulation(1, hubCount, Map.of());
        delayLink(simulation, "hub-1", Duration.ofSeconds(2));
        simulation.runFor(Duration.ofSeconds(2));
        delayLink(simulation, "hub-2", Duration.ofSeconds(3));

        assertThat(getLiveHubs(simulation)).contains("hub-2").doesNotContain("hub-1");
    }

    @Test
    void keepsASlowHubUntilNoWindowHasReplacedTheOtherHubOfItsSites() {
        simulation.hubs.transferTime = Duration.ofSeconds(30);
        simulation.submit("SELECT 1", Sites.ALL);
        delayLink(simulation, "hub-1", Duration.ofSeconds(2));
        simulation.runFor(Duration.ofSeconds(12));
        delayLink(simulation, "hub-2", Duration.ofSeconds(5));
        assertThat(getLiveHubs()).hasSize(3);

        delayLink(simulation, "hub-2", Duration.ofSeconds(20));
        assertThat(getLiveHubs()).containsExactly("hub-1", "hub-3");
    }

    @Test
    void closesARunningWindowAtAReplacedHubOnly() {
        simulation.hubs.transferTime = Duration.ofSeconds(30);
        Submission submission = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(SECOND);
        assertThat(simulation.hubs.hubs.get("hub-1").windows).hasSize(1);

        delayLink(simulation, "hub-1", Duration.ofSeconds(4));

        assertThat(simulation.hubs.hubs.get("hub-1").windows).isEmpty();
        simulation.runFor(Duration.ofSeconds(31));
        assertThat(submission.outcome).isCompleted();
        assertThat(simulation.scheduler.getWindows(0)).hasSize(1);
    }

    private static void delayLink(TestingSimulation simulation, String hub, Duration duration) {
        simulation.hubs.hubs.get(hub).linkDelay = Duration.ofMillis(300);
        simulation.runFor(duration);
        simulation.hubs.hubs.get(hub).linkDelay = Duration.ZERO;
    }

    @Test
    void usesASlowHubAgainWhenAnotherFails() {
        simulation.hubs.hubs.get("hub-1").linkDelay = Duration.ofMillis(300);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(getLiveHubs()).containsExactly("hub-2", "hub-3");

        simulation.hubs.crashHub("hub-2");
        simulation.runFor(SECOND);

        assertThat(getLiveHubs()).containsExactly("hub-1", "hub-3");
    }

    @Test
    void keepsAHubThatIsBusyAfterOnePause() {
        TestingHubs.Hub hub = simulation.hubs.hubs.get("hub-1");
        simulation.runFor(SECOND);
        simulation.hubs.pauseHub("hub-1");
        simulation.runFor(Duration.ofMillis(600));
        simulation.hubs.recoverHub("hub-1");
        simulation.runFor(Duration.ofMillis(300));

        hub.isBusy = true;
        hub.linkDelay = Duration.ofMillis(200);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(getLiveHubs()).hasSize(3);
    }

    @Test
    void keepsEveryHubWhenMostAreSlowOrOnePausesOnce() {
        simulation.runFor(SECOND);
        simulation.hubs.pauseHub("hub-1");
        simulation.runFor(Duration.ofMillis(1500));
        simulation.hubs.recoverHub("hub-1");
        simulation.runFor(SECOND);
        assertThat(getLiveHubs()).hasSize(3);

        simulation.hubs.hubs.get("hub-1").linkDelay = Duration.ofMillis(300);
        simulation.hubs.hubs.get("hub-2").linkDelay = Duration.ofMillis(200);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(getLiveHubs()).hasSize(3);
    }

    private List<String> getLiveHubs() {
        return getLiveHubs(simulation);
    }

    private static List<String> getLiveHubs(TestingSimulation simulation) {
        return ((List<?>) simulation.scheduler.getStatus().get("hubs"))
                .stream()
                        .map(ClusterStatus.HubStatus.class::cast)
                        .filter(ClusterStatus.HubStatus::live)
                        .map(ClusterStatus.HubStatus::name)
                        .toList();
    }

    @Test
    void startsTheQueriesOfEachUserInTurnUnderARunningLimit() {
        simulation.scheduler.setRunningLimit(2);
        List<Submission> heavy = IntStream.range(0, 40)
                .mapToObj(index -> simulation.submit("SELECT " + index, Sites.ALL))
                .toList();
        simulation.userName = "light";
        Submission light = simulation.submit("SELECT -1", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(heavy)
                .allSatisfy(submission -> assertThat(submission.outcome).isCompleted());
        assertThat(light.outcome).isCompleted();
        assertThat(light.completedAtNanos).isLessThan(heavy.get(4).completedAtNanos);
    }

    @Test
    void refusesAnOversizedTransferAndRunsTheRestOfItsWindow() {
        TestingSimulation limited = new TestingSimulation(1, 3, Map.of("query.max_site_transfer_mib", "0"));
        Submission oversized = limited.submit("SELECT 1", Sites.ALL);
        Submission other = limited.submit("SELECT 2", Sites.NONE);
        limited.runFor(SECOND);

        assertThat(oversized.getError().getCode()).isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED);
        assertThat(other.outcome).isCompleted();
        assertThat(limited.scheduler.getWindows(0))
                .allSatisfy(window -> assertThat(window.sharedAggregateCount()).isZero());
    }

    @Test
    void runsAFewLargeResultsOfOneUserAtATime() {
        TestingSimulation limited = new TestingSimulation(1, 3, Map.of("result.max_mib", "0"));
        List<Submission> submissions = IntStream.range(0, 2 * RawRowQuota.MAX_QUERIES_PER_USER)
                .mapToObj(index -> TestingSimulation.createQuery("SELECT " + index, Sites.ALL, "a"))
                .map(query -> new CompiledQuery(
                        query.fragments(), query.residualSql(), Map.of(), query.columns(), true, List.of(), null))
                .map(query -> limited.submit(query, ExplainMode.NONE, 0))
                .toList();
        limited.runFor(SECOND.dividedBy(2));
        assertThat(reserveRawRowQuery(limited)).isFalse();
        assertThat(limited.scheduler.getBlockedQueryCount()).isGreaterThan(RawRowQuota.MAX_QUERIES_PER_USER);
        limited.runFor(SECOND.multipliedBy(30));

        assertThat(reserveRawRowQuery(limited)).isTrue();
        // One window counts the rows of all queries.
        assertThat(limited.scheduler.getWindows(0))
                .filteredOn(window -> window.queryCount() > LargeResultSlots.SLOTS_PER_USER)
                .hasSize(1);
        assertThat(submissions)
                .allSatisfy(submission ->
                        assertThat(limited.getAnswer(submission).residualSql()).startsWith("SELECT "));
    }

    @Test
    void countsTheRowsOfALargeResultFirstAndAnswersWithTheOriginalQuery() {
        TestingSimulation limited = new TestingSimulation(1, 3, Map.of("result.max_mib", "0"));
        CompiledQuery query = TestingSimulation.createQuery("SELECT 1", Sites.ALL, "a");
        Submission submission = limited.submit(
                new CompiledQuery(
                        query.fragments(), query.residualSql(), Map.of(), query.columns(), true, List.of(), null),
                ExplainMode.NONE,
                0);
        limited.runFor(SECOND);

        assertThat(limited.scheduler.getWindows(0)).hasSize(2);
        assertThat(limited.getAnswer(submission).residualSql()).isEqualTo("SELECT 1");
    }

    @Test
    void plansRecoveredQueriesWhileABurstStillArrives() {
        simulation.scheduler.expectRecoveredQueries();
        for (int index = 0; index < 600; index++) {
            simulation.submit("SELECT " + index, Sites.ALL);
            simulation.runFor(Duration.ofMillis(1));
        }
        simulation.runFor(SECOND);

        assertThat(simulation.scheduler.getWindows(0))
                .extracting(PlacedWindow.Summary::queryCount)
                .satisfiesExactlyInAnyOrder(
                        count -> assertThat(count).isBetween(140, 160),
                        count -> assertThat(count).isBetween(440, 460));
    }

    @Test
    void answersAQueryWithoutFragmentsWhileABurstIsGathered() {
        simulation.runFor(SECOND);
        IntStream.range(0, 200).forEach(index -> simulation.submit("SELECT " + index, Sites.ALL));
        CompiledQuery compiled =
                new CompiledQuery(List.of(), "SELECT -1", Map.of(), List.of(new ResultColumn("n", SqlType.TEXT)));
        Submission submission = simulation.submit(compiled, ExplainMode.NONE, 0);
        simulation.runFor(Duration.ofMillis(140));

        assertThat(submission.outcome).isCompleted();
        assertThat(simulation.scheduler.getWindows(0)).singleElement().returns(1, PlacedWindow.Summary::queryCount);
    }

    @Test
    void onlyAFewQueriesWithoutFragmentsOvertakeTheirUsersBurst() {
        simulation.hubs.transferTime = Duration.ofSeconds(20);
        IntStream.range(0, 200).forEach(index -> simulation.submit("SELECT " + index, Sites.ALL));
        for (int index = 0; index < 80; index++) {
            simulation.submit(
                    new CompiledQuery(List.of(), "SELECT -" + index, Map.of(), List.of()), ExplainMode.NONE, 0);
            simulation.runFor(Duration.ofMillis(100));
        }

        assertThat(simulation.hubs.hubs.values().stream()
                        .flatMap(hub -> hub.windows.values().stream())
                        .filter(window -> !window.request.isBurst()))
                .hasSize(50)
                .allMatch(window -> window.fragments.isEmpty());
    }

    @Test
    void gathersABurstThatArrivesOneQueryAtATime() {
        simulation.runFor(SECOND);
        for (int index = 0; index < 200; index++) {
            simulation.submit("SELECT " + index, Sites.ALL);
            simulation.runFor(Duration.ofMillis(4));
        }
        simulation.runFor(SECOND);

        assertThat(simulation.scheduler.getWindows(0))
                .anySatisfy(window -> assertThat(window.queryCount()).isGreaterThan(180));
    }

    @Test
    void gathersTheRestOfABurstWhileTheSitesComputeItsFirstWindow() {
        simulation.runFor(SECOND);
        simulation.hubs.transferTime = Duration.ofSeconds(20);
        for (int index = 0; index < 1700; index++) {
            simulation.submit("SELECT " + index, Sites.ALL);
            simulation.runFor(Duration.ofMillis(2));
        }
        simulation.runFor(SECOND);

        assertThat(simulation.scheduler.getWindows(0))
                .extracting(PlacedWindow.Summary::queryCount)
                .filteredOn(count -> count > 100)
                .hasSize(2);
    }

    @Test
    void gathersABurstThatArrivesInBatchesIntoOneWindow() {
        for (int batch = 0; batch < 20; batch++) {
            for (int index = 0; index < 50; index++) {
                simulation.submit("SELECT " + (batch * 50 + index), Sites.FILTERED);
            }
            simulation.runFor(Duration.ofMillis(30));
        }
        simulation.runFor(SECOND);

        assertThat(simulation.scheduler.getWindows(0)).singleElement().satisfies(window -> {
            assertThat(window.queryCount()).isEqualTo(1000);
            assertThat(window.transferCount()).isEqualTo(1);
            WindowDetail detail =
                    simulation.scheduler.findWindowPlan(window.windowId()).orElseThrow();
            assertThat(detail.transfers().getFirst().queryIds()).hasSize(1000);
        });
    }

    @ParameterizedTest
    @CsvSource({"full, 1", "window, 2", "none, 4"})
    void runsIdenticalQueriesOnceAsFarAsTheModeShares(String sharing, int expectedRunCount) {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of("sharing", sharing));
        for (int window = 0; window < 2; window++) {
            simulation.submit("SELECT 1", Sites.ALL);
            simulation.submit("SELECT 1", Sites.ALL);
            simulation.runFor(SECOND);
        }

        assertThat(simulation.hubs.runCount).isEqualTo(expectedRunCount);
        assertThat(simulation.submissions)
                .allSatisfy(query -> assertThat(query.outcome).isCompleted());
    }

    @Test
    void advancesTheVersionAfterTheIntervalOrForAMinVersion() {
        long first = runQuery(0).snapshotVersion();
        assertThat(runQuery(0).snapshotVersion()).isEqualTo(first);
        long second = runQuery(first + 1).snapshotVersion();
        assertThat(second).isGreaterThan(first);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(runQuery(0).snapshotVersion()).isGreaterThan(second);
    }

    @Test
    void returnsToTheClockAfterAVersionInTheFuture() {
        long futureVersion =
                runQuery(simulation.loop.getTrueEpochMicros() + 60_000_000).snapshotVersion();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(runQuery(0).snapshotVersion()).isBetween(futureVersion + 10_000_000, futureVersion + 11_000_000);
        simulation.runFor(Duration.ofMinutes(2));
        assertThat(runQuery(0).snapshotVersion()).isLessThan(simulation.loop.getTrueEpochMicros());
    }

    @Test
    void answersTheQueriesOfAPausedHubWithinThreeSeconds() {
        simulation.hubs.pauseHub("hub-1");
        Submission query = simulation.submit("SELECT 1", Sites.FILTERED);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(query.outcome.resultNow().result().hubs()).containsExactlyInAnyOrder("hub-2", "hub-3");
    }

    @Test
    void storesOneCopyOnlyWhenNoOtherHubIsLive() {
        simulation.hubs.crashHub("hub-1");
        simulation.hubs.crashHub("hub-3");

        assertThat(runQuery(0).result().hubs()).containsExactly("hub-2");
    }

    @Test
    void answersAtTheLastReadableVersionWhileASiteIsOffline() {
        long version = runQuery(0).snapshotVersion();
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(90));
        Submission unaffected = simulation.submit("SELECT 2", Sites.NONE);
        QueryOutcome outcome = runQuery(0);

        assertThat(outcome.snapshotVersion()).isEqualTo(version);
        assertThat(outcome.stalenessMs()).isGreaterThan(90_000);
        assertThat(outcome.laggingSites()).isEqualTo(IntRanges.of(4));
        assertThat(unaffected.outcome.resultNow().snapshotVersion())
                .isEqualTo(simulation.scheduler.getStatus().get("snapshot_version"))
                .isGreaterThanOrEqualTo(version + 90_000_000);
        assertThat(unaffected.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.EMPTY);
    }

    @Test
    void namesOnlyTheOfflineSiteAsLaggingWhileAnotherConnectsToAHub() {
        runQuery(0);
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(90));
        simulation.hubs.connectingSites = IntRanges.of(2);

        assertThat(runQuery(0).laggingSites()).isEqualTo(IntRanges.of(4));
    }

    @Test
    void answersWhileASiteIsOfflineAfterTheRemovalOfAnother() {
        long version = runQuery(0).snapshotVersion();
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(90));
        simulation.changeMembership(IntRanges.of(3), Set.of());

        Submission submission = simulation.submit("SELECT 2", Sites.ALL);
        Submission pinned = simulation.submit(
                TestingSimulation.createQuery("SELECT 2", Sites.ALL, "a"), ExplainMode.NONE, 0, version);
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(submission.outcome).isCompleted();
        assertThat(submission.outcome.resultNow().snapshotVersion()).isEqualTo(version);
        assertThat(submission.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.of(4));
        assertThat(submission.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.of(3));
        assertThat(pinned.getError()).hasMessageContaining("site_ids=[3], which have been removed since");

        simulation.hubs.setSiteOffline(4, false);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(runQuery(0).excludedSites()).isEqualTo(IntRanges.EMPTY);
    }

    @Test
    void waitsForAnOfflineSiteRatherThanLeavingOutOneThatHasReturned() {
        runQuery(0);
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(90));
        simulation.changeMembership(IntRanges.of(3), Set.of());
        simulation.changeMembership(IntRanges.EMPTY, Set.of());

        Submission submission = simulation.submit("SELECT 2", Sites.ALL);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(submission.outcome).isNotDone();

        simulation.hubs.setSiteOffline(4, false);
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(submission.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.EMPTY);
    }

    @Test
    void datesTheOutagesFromTheLossOfTheLastHub() {
        runQuery(0);
        long crashMs = simulation.loop.getEpochMicros() / 1000;
        List.of("hub-1", "hub-2", "hub-3").forEach(simulation.hubs::crashHub);
        simulation.runFor(Duration.ofMinutes(5));

        assertThat(simulation.scheduler.getStatus().get("sites"))
                .asInstanceOf(list(ClusterStatus.SiteStatus.class))
                .isNotEmpty()
                .allSatisfy(site -> assertThat(site.unavailableSinceMs()).isBetween(crashMs, crashMs + 30_000));
    }

    @Test
    void distrustsAnIdleConnectionToASiteThatAnotherHubHasLost() {
        simulation.hubs.hubs.get("hub-2").idleSites = IntRanges.of(4);
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(SECOND);
        assertThat(simulation.scheduler.getStatus().get("sites"))
                .asInstanceOf(list(ClusterStatus.SiteStatus.class))
                .filteredOn(site -> !site.connected())
                .extracting(ClusterStatus.SiteStatus::siteId)
                .containsExactly(4);

        simulation.runFor(Duration.ofSeconds(10));
        assertThat(simulation.hubs.hubs.get("hub-2").idleSites).isEqualTo(IntRanges.EMPTY);
    }

    @Test
    void waitsForAnOfflineSiteAndNamesItAtTheTimeout() {
        simulation.hubs.setSiteOffline(4, true);
        Submission failed = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(TestingSimulation.TIMEOUT);
        Submission resumed = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(33));
        simulation.hubs.setSiteOffline(4, false);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(failed.getError().getCode()).isEqualTo(ErrorCode.CONNECTION_FAILURE);
        assertThat(failed.getError()).hasMessageContaining("site_ids=[4]");
        assertThat(resumed.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.EMPTY);
    }

    @Test
    void waitsForAnOfflineSiteIfTheAlternativeFailsOrAlsoNeedsIt() {
        simulation.hubs.setSiteOffline(4, true);
        simulation.alternative = TestingSimulation.createQuery(TestingHubs.FAILING_SQL, Sites.NONE, "b");
        Submission first = simulation.submit("SELECT 1", Sites.ALL);
        simulation.alternative = TestingSimulation.createQuery("SELECT 2", Sites.ALL, "b");
        Submission second = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(33));
        simulation.hubs.setSiteOffline(4, false);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(List.of(
                        simulation.getAnswer(first).residualSql(),
                        simulation.getAnswer(second).residualSql()))
                .containsOnly("SELECT 1");
    }

    @Test
    void namesTheCauseOfAStalledSourceInTheErrorAndTheStatus() {
        simulation.hubs.setSiteOffline(4, true);
        simulation.hubs.setSourceHealth(
                4, new SourceHealth("sales has no column", List.of("stock"), List.of(), List.of()));
        Submission failed = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(TestingSimulation.TIMEOUT.plus(SECOND));

        assertThat(failed.getError())
                .hasMessageEndingWith("Sources are stalled: site_ids=[4] (site 4: sales has no column)")
                .hasMessageNotContaining("unreachable");
        assertThat(simulation.scheduler.getStatus().get("sites"))
                .asInstanceOf(list(ClusterStatus.SiteStatus.class))
                .filteredOn(site -> site.stallCause() != null)
                .extracting(ClusterStatus.SiteStatus::absentTables)
                .containsExactly(List.of("stock"));
    }

    @Test
    void rerunsAtANewerVersionWhenASiteClockIsAhead() {
        simulation.hubs.siteClockOffsets.put(3, Duration.ofMinutes(5));

        assertThat(runQuery(0).stalenessMs()).isLessThan(1000);
    }

    @Test
    void boundsTheRerunsOfAQueryThatIsAlwaysSlow() {
        simulation.hubs.transferTime = Duration.ofSeconds(70);
        Submission query = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(220));

        assertThat(simulation.hubs.runCount).isEqualTo(3);
        assertThat(query.outcome.resultNow().stalenessMs()).isGreaterThanOrEqualTo(70_000);
    }

    @Test
    void cancelsOneOfTwoIdenticalQueriesWithoutDisturbingTheOther() {
        simulation.hubs.transferTime = Duration.ofSeconds(5);
        Submission cancelled = simulation.submit("SELECT 1", Sites.ALL);
        Submission remaining = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(SECOND);
        cancelled.outcome.cancel(false);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(remaining.outcome).isCompleted();
        assertThat(simulation.hubs.runCount).isEqualTo(1);
    }

    @Test
    void explainsWithoutReadingAndAnalyzesWithActualBytes() {
        CompiledQuery query = TestingSimulation.createQuery("SELECT 1", Sites.ALL, "a");
        Submission plan = simulation.submit(query, ExplainMode.PLAN, 0);
        simulation.runFor(SECOND);
        assertThat(simulation.hubs.runCount).isEqualTo(1);
        Submission analyzed = simulation.submit(query, ExplainMode.ANALYZE, 0);
        Submission other = simulation.submit("SELECT 2", Sites.ALL);
        simulation.runFor(SECOND);

        assertThat(simulation.getAnswer(plan).residualSql())
                .contains("count(*) FROM facts GROUP BY a", "Sites: 1..6", "estimated_bytes=")
                .doesNotContain("actual_bytes");
        assertThat(simulation.getAnswer(analyzed).residualSql())
                .contains("actual_bytes=3", "other queries of the window: " + other.query.queryId());
    }

    @Test
    void explainShowsNothingOfAnotherUsersDefinition() {
        Column key = new Column("a", SqlType.INTEGER);
        Call isCard = new Call(
                "=",
                "({0} = {1})",
                List.of(new Column("b", SqlType.INTEGER), new Literal("41112222", SqlType.INTEGER)),
                SqlType.BOOLEAN,
                false);
        AggregateDefinition definition = new AggregateDefinition(
                new Source.Table("facts"),
                List.of(),
                List.of(key),
                List.of(new Measure(Measure.Kind.COUNT, List.of(), List.of(isCard))));
        Fragment fragment = new Fragment(definition, List.of(), IntRanges.ALL, List.of());
        Submission other = simulation.submit(
                new CompiledQuery(List.of(fragment), "SELECT 1", Map.of(), List.of()), ExplainMode.NONE, 0);
        simulation.userName = "other";
        Submission explained =
                simulation.submit(TestingSimulation.createQuery("SELECT 2", Sites.ALL, "a"), ExplainMode.ANALYZE, 0);
        simulation.runFor(SECOND);

        assertThat(simulation.getAnswer(explained).residualSql())
                .contains("count(*) FROM facts GROUP BY a", "other queries of the window: " + other.query.queryId())
                .doesNotContain("41112222", "FILTER");
    }

    @Test
    void plansWithoutDeterminedKeysAfterASiteContradictsThem() {
        for (String key : List.of("a", "c")) {
            AggregateDefinition definition = new AggregateDefinition(
                    new Source.Table("facts"),
                    List.of(),
                    List.of(new Column(key, SqlType.INTEGER)),
                    List.of(Measure.of(Measure.Kind.COUNT_DISTINCT, new Column("b", SqlType.INTEGER))));
            Fragment fragment = new Fragment(definition, List.of(), IntRanges.ALL, List.of());
            simulation.submit(
                    new CompiledQuery(List.of(fragment), "SELECT 1", Map.of(), List.of()), ExplainMode.NONE, 0);
        }
        simulation.runFor(SECOND);

        assertThat(simulation.hubs.violationCount).isPositive();
        assertThat(simulation.submissions)
                .allSatisfy(query -> assertThat(query.outcome).isCompleted());
    }

    @ParameterizedTest
    @CsvSource({"0, 64", "256, 1000"})
    void countsSimultaneousQueriesForRawRowsUntilTheyAreKnownToBeSmall(String maxResultMib, int expectedCount) {
        TestingSimulation limited = new TestingSimulation(1, 3, Map.of("result.max_mib", maxResultMib));
        limited.hubs.transferTime = Duration.ofSeconds(20);
        for (int index = 0; index < 1000; index++) {
            CompiledQuery query = TestingSimulation.createQuery("SELECT " + index, Sites.ALL, "a");
            var _ = limited.scheduler.reserveRawRowQuery(limited.userName).thenAccept(isAdmitted -> {
                if (isAdmitted) {
                    limited.submit(
                            new CompiledQuery(
                                    query.fragments(),
                                    query.residualSql(),
                                    Map.of(),
                                    query.columns(),
                                    true,
                                    List.of(),
                                    null),
                            ExplainMode.NONE,
                            0);
                }
            });
        }
        limited.runFor(Duration.ofSeconds(3));

        assertThat(limited.submissions).hasSize(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {Integer.MAX_VALUE, 128})
    void answersAnotherUserAtOnceWhileABurstIsGatheredAndFillsTheCapacity(int laterLimit) {
        simulation.hubs.transferTime = Duration.ofSeconds(20);
        for (int index = 0; index < 6000; index++) {
            simulation.submit("SELECT " + index, Sites.ALL);
            simulation.runFor(Duration.ofNanos(900_000));
        }
        simulation.userName = "light";
        simulation.scheduler.setRunningLimit(laterLimit);
        simulation.hubs.transferTime = Duration.ZERO;
        Submission light = simulation.submit("SELECT -1", Sites.ALL);
        simulation.runFor(Duration.ofMillis(5));
        assertThat(simulation.scheduler.getWindows(light.query.queryId()))
                .singleElement()
                .returns(1, PlacedWindow.Summary::queryCount);

        simulation.runFor(SECOND);
        assertThat(light.outcome).isCompleted();
        assertThat(simulation.hubs.hubs.get("hub-1").windows.values())
                .isNotEmpty()
                .allMatch(window -> window.request.isBurst());
    }

    @Test
    void warmQueriesWaitForNoSiteAndAnIdleClusterAnnouncesNothing() {
        simulation.submit("SELECT 1", Sites.FILTERED);
        runQuery(0);
        simulation.hubs.siteWaitCount = 0;
        Set<Long> versions = new HashSet<>();
        for (int index = 0; index < 200; index++) {
            Submission query = simulation.submit("SELECT " + index, index % 2 == 0 ? Sites.ALL : Sites.FILTERED);
            simulation.runFor(Duration.ofMillis(330));
            assertThat(query.outcome.resultNow().stalenessMs()).isLessThan(12_000);
            versions.add(query.outcome.resultNow().snapshotVersion());
        }
        assertThat(versions).hasSize(7);
        assertThat(simulation.hubs.siteWaitCount).isZero();
        // The simulated planner takes 1 ms, so no later window has waited for a filter.
        assertThat(simulation.scheduler.getWindows(0).stream().skip(1)).allMatch(window -> window.planningMs() <= 1);

        simulation.runFor(Duration.ofMinutes(3));
        simulation.hubs.announcementCount = 0;
        simulation.hubs.resolutionCount = 0;
        simulation.runFor(Duration.ofMinutes(3));
        assertThat(simulation.hubs.announcementCount + simulation.hubs.resolutionCount)
                .isZero();
        assertThat(runQuery(0).stalenessMs()).isLessThan(1000);
    }

    @Test
    void announcesEarlierOnlyAfterACommitToTheReferenceTables() {
        simulation.hubs.correctionTime = Duration.ofSeconds(5);
        List<Long> versions = new ArrayList<>(List.of(runQuery(0).snapshotVersion()));
        for (int index = 0; index < 600; index++) {
            Submission query = simulation.submit("SELECT " + index, Sites.ALL);
            simulation.runFor(Duration.ofMillis(250));
            QueryOutcome outcome = query.outcome.resultNow();
            // The first slow announcement is not foreseen.
            assertThat(outcome.stalenessMs()).isLessThan(versions.size() <= 3 ? 15_000 : 12_500);
            if (outcome.snapshotVersion() != versions.getLast()) {
                versions.add(outcome.snapshotVersion());
                if (versions.size() % 3 == 0) {
                    simulation.hubs.referenceCommitVersion = outcome.snapshotVersion() + 1;
                }
            }
        }

        // Two of three versions keep the whole interval of 10 s.
        assertThat(versions).hasSize(16);
    }

    @Test
    void slowSiteDoesNotHoldTheVersionBack() {
        simulation.hubs.confirmationDelays.put(4, Duration.ofMinutes(5));
        for (int index = 0; index < 60; index++) {
            // The first slow announcement is not foreseen.
            assertThat(runQuery(0).stalenessMs()).isLessThan(index < 15 ? 15_000 : 12_300);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesTheWorkOfAFailedHubWithoutANewPlan(boolean isPaused) {
        simulation.hubs.transferTime = Duration.ofSeconds(4);
        IntStream.range(0, 30).forEach(index -> simulation.submit("SELECT " + index, Sites.ALL));
        simulation.runFor(SECOND);
        int mergedCount = simulation
                .hubs
                .hubs
                .get("hub-1")
                .windows
                .values()
                .iterator()
                .next()
                .runs
                .size();
        if (isPaused) {
            simulation.hubs.pauseHub("hub-1");
        } else {
            simulation.hubs.crashHub("hub-1");
        }
        simulation.runFor(Duration.ofSeconds(7));

        assertThat(simulation.submissions)
                .allSatisfy(query -> assertThat(query.outcome).isCompleted());
        assertThat(simulation.scheduler.getWindows(0)).hasSize(1);
        assertThat(simulation.hubs.runCount).isEqualTo(30 + mergedCount);
    }

    /** The query log pins a query and gives it other files, under the same id, if a saved table has changed below its snapshot. */
    @Test
    void newLeaderDoesNotAnswerAPinnedQueryWithItsEarlierRun() {
        simulation.hubs.transferTime = Duration.ofSeconds(20);
        simulation.submit("SELECT 'old files'", Sites.ALL);
        simulation.runFor(SECOND);
        long version = (Long) simulation.scheduler.getStatus().get("snapshot_version");
        simulation.submissions.clear();
        simulation.replaceLeader();

        Submission pinned = simulation.submit(
                TestingSimulation.createQuery("SELECT 'new files'", Sites.ALL, "a"), ExplainMode.NONE, 0, version);
        simulation.runFor(Duration.ofSeconds(45));

        assertThat(simulation.getAnswer(pinned).residualSql()).isEqualTo("SELECT 'new files'");
    }

    @Test
    void newLeaderTakesOverRunningQueries() {
        simulation.hubs.transferTime = Duration.ofSeconds(20);
        IntStream.range(0, 30).forEach(index -> simulation.submit("SELECT " + index % 20, Sites.FILTERED));
        simulation.runFor(SECOND);
        simulation.replaceLeader();
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(simulation.submissions)
                .allSatisfy(query -> assertThat(query.outcome).isCompleted());
        assertThat(simulation.scheduler.getWindows(0)).isEmpty();
        assertThat(simulation.hubs.runCount).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"PLAN, 1", "ANALYZE, 6"})
    void newLeaderAnswersAnExplainWhoseTextWasRunning(ExplainMode mode, int secondsBeforeElection) {
        simulation.hubs.transferTime = Duration.ofSeconds(5);
        Submission query = simulation.submit(TestingSimulation.createQuery("SELECT 1", Sites.ALL, "a"), mode, 0);
        simulation.runFor(Duration.ofSeconds(secondsBeforeElection));
        simulation.replaceLeader();
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(query.outcome).isCompleted();
        assertThat(simulation.getAnswer(query).residualSql()).isNotEqualTo("SELECT 1");
    }

    @ParameterizedTest
    @CsvSource({"true, 5, 1", "false, 6, 2"})
    void addedSiteRestartsAQueryOnlyIfItJoinsItsSnapshot(
            boolean isVersionAnswered, int expectedSiteCount, int expectedWindowCount) {
        simulation.changeMembership(IntRanges.of(6), Set.of("hub-3"));
        if (isVersionAnswered) {
            runQuery(0);
        }
        simulation.hubs.transferTime = Duration.ofSeconds(3);
        Submission running = simulation.submit("SELECT 2", Sites.ALL);
        simulation.runFor(SECOND);
        simulation.changeMembership(IntRanges.EMPTY, Set.of());
        Submission later = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(4));

        assertThat(simulation.getAnswer(running).sitesByInput().getFirst()).hasSize(expectedSiteCount);
        assertThat(simulation.scheduler.getWindows(running.query.queryId())).hasSize(expectedWindowCount);
        assertThat(simulation.getAnswer(later).sitesByInput().getFirst()).hasSize(6);
    }

    @ParameterizedTest
    @CsvSource({"6, false", "25, true"})
    void waitsOutABriefOutageInsteadOfAnsweringFromAStaleVersion(int outageSeconds, boolean isStale) {
        runQuery(0);
        simulation.runFor(Duration.ofMinutes(6));
        simulation.hubs.setSiteOffline(4, true);
        Submission query = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(outageSeconds));
        assertThat(simulation.scheduler.getAwaitedSites(query.query.queryId()))
                .isEqualTo(isStale ? IntRanges.EMPTY : IntRanges.of(4));
        simulation.hubs.setSiteOffline(4, false);
        simulation.runFor(SECOND);

        assertThat(query.outcome.resultNow().stalenessMs() > 60_000).isEqualTo(isStale);
    }

    @ParameterizedTest
    @CsvSource({"3, false", "60, true"})
    void newLeaderWaitsOnlyForTheRestOfABriefOutage(int outageSeconds, boolean isAnsweredAtOnce) {
        runQuery(0);
        simulation.runFor(Duration.ofMinutes(6));
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(outageSeconds));
        simulation.replaceLeader();
        Submission query = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(SECOND);
        assertThat(query.outcome.isDone()).isEqualTo(isAnsweredAtOnce);

        simulation.runFor(Duration.ofSeconds(17));
        assertThat(query.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.of(4));
    }

    @Test
    void waitsForASiteToReconnectAfterTheHubsRestart() {
        long oldVersion = runQuery(0).snapshotVersion();
        List<String> hubs = getLiveHubs();
        hubs.forEach(simulation.hubs::pauseHub);
        simulation.runFor(Duration.ofSeconds(16));
        simulation.hubs.setSiteOffline(4, true);
        hubs.forEach(simulation.hubs::recoverHub);
        Submission query = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(3));
        simulation.hubs.setSiteOffline(4, false);
        simulation.runFor(SECOND);

        assertThat(query.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.EMPTY);
        assertThat(query.outcome.resultNow().snapshotVersion()).isGreaterThan(oldVersion + 15_000_000);
    }

    private static boolean reserveRawRowQuery(TestingSimulation simulation) {
        CompletableFuture<Boolean> isAdmitted = simulation.scheduler.reserveRawRowQuery(simulation.userName);
        simulation.runFor(Duration.ZERO);
        return isAdmitted.resultNow();
    }

    private QueryOutcome runQuery(long minVersion) {
        Submission query = simulation.submit(
                TestingSimulation.createQuery("SELECT 1", Sites.ALL, "a"), ExplainMode.NONE, minVersion);
        simulation.runFor(SECOND);
        return query.outcome.resultNow();
    }
}
