package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.IntRanges;
import dev.carpool.core.query.SiteExclusion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OfflineVersionsTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsAQueryOnceAtTheVersionOfTheLongestOutage(boolean hasNewLeader) {
        long version = runQuery("SELECT 1", 0).outcome.resultNow().snapshotVersion();
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(30));
        simulation.hubs.setSiteOffline(5, true);
        simulation.runFor(Duration.ofSeconds(60));
        if (hasNewLeader) {
            simulation.replaceLeader();
            simulation.runFor(SECOND);
        }
        simulation.hubs.runCount = 0;

        QueryOutcome outcome = runQuery("SELECT 2", 0).outcome.resultNow();

        assertThat(outcome.snapshotVersion()).isEqualTo(version);
        assertThat(outcome.laggingSites()).isEqualTo(IntRanges.of(4, 5));
        assertThat(simulation.hubs.runCount).isEqualTo(1);
    }

    @Test
    void runsAQueryWithALaterMinVersionOnlyOnceItsSiteHasReturned() {
        long version = runQuery("SELECT 1", 0).outcome.resultNow().snapshotVersion();
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(90));
        simulation.hubs.runCount = 0;

        Submission query = runQuery("SELECT 2", version + 1);
        simulation.runFor(Duration.ofSeconds(30));
        simulation.hubs.setSiteOffline(4, false);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(query.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.EMPTY);
        assertThat(simulation.hubs.runCount).isEqualTo(1);
    }

    @Test
    void readsARestoredSiteOfflineOnlyAtAVersionAfterItsRestore() {
        int siteId = 4;
        runQuery("SELECT 1", 0);
        simulation.hubs.setSiteOffline(siteId, true);
        simulation.runFor(Duration.ofSeconds(90));
        simulation.confirmRestores(IntRanges.of(5), Duration.ZERO);
        assertThat(runQuery("SELECT 2", 0).outcome.resultNow().laggingSites()).isEqualTo(IntRanges.of(siteId));

        simulation.confirmRestores(IntRanges.of(siteId), Duration.ZERO);
        Submission query = runQuery("SELECT 3", 0);
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(query.outcome).isNotDone();

        simulation.hubs.setSiteOffline(siteId, false);
        simulation.runFor(Duration.ofSeconds(15));
        assertThat(query.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.EMPTY);
        simulation.hubs.setSiteOffline(siteId, true);
        simulation.runFor(Duration.ofSeconds(90));
        assertThat(runQuery("SELECT 4", 0).outcome.resultNow().laggingSites()).isEqualTo(IntRanges.of(siteId));
    }

    @Test
    @ExpectedToFail(value = "returning_hub_mixes_histories_after_clock_error", withExceptions = AssertionError.class)
    void readsNoLostVersionAfterAConfirmationUnderASlowClock() {
        runQuery("SELECT 1", 0);
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(90));

        simulation.confirmRestores(IntRanges.of(4), Duration.ofMinutes(-5));
        Submission query = runQuery("SELECT 2", 0);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(query.outcome).isNotDone();
    }

    @Test
    void fastClockAtTheConfirmationOfARestoreAffectsNoAnswer() {
        simulation.confirmRestores(IntRanges.of(4), Duration.ofHours(2));
        long version = getSnapshotVersion(runQuery("SELECT 1", 0));
        assertThat(version).isLessThanOrEqualTo(simulation.loop.getEpochMicros());

        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(90));

        assertThat(getSnapshotVersion(runQuery("SELECT 2", 0))).isEqualTo(version);
    }

    @Test
    void hubsHoldTheVersionOfAnOutageUntilItExceedsTheSitesHistory() {
        TestingSimulation shortHistory = new TestingSimulation(1, 3, Map.of("site.history_retention_s", "600"));
        Submission query = shortHistory.submit("SELECT 1", Sites.ALL);
        shortHistory.runFor(SECOND);
        shortHistory.hubs.setSiteOffline(4, true);
        shortHistory.runFor(Duration.ofMinutes(9));
        assertThat(shortHistory.hubs.hubs.values())
                .allSatisfy(hub -> assertThat(hub.heldVersions)
                        .containsExactly(query.outcome.resultNow().snapshotVersion()));

        shortHistory.runFor(Duration.ofMinutes(2));
        assertThat(shortHistory.hubs.hubs.values()).allMatch(hub -> hub.heldVersions.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queriesKeepTheirVersionBrieflyWhileASiteIsSilent(boolean goesOffline) {
        simulation.exclusion = SiteExclusion.UNAVAILABLE;
        long version = getSnapshotVersion(runQuery("SELECT 1", 0));
        simulation.hubs.confirmationDelays.put(4, Duration.ofMinutes(5));
        // The next version is announced 10 s after the first, and the hub probes the site 3 s later.
        simulation.runFor(Duration.ofSeconds(12));
        simulation.hubs.silentSites.add(4);
        simulation.runFor(Duration.ofMillis(1500));

        assertThat(getSnapshotVersion(runQuery("SELECT 2", 0))).isEqualTo(version);

        simulation.hubs.setSiteOffline(4, goesOffline);
        simulation.runFor(Duration.ofSeconds(2));
        QueryOutcome outcome = runQuery("SELECT 3", 0).outcome.resultNow();
        assertThat(outcome.snapshotVersion()).isGreaterThan(version);
        assertThat(outcome.excludedSites()).isEqualTo(goesOffline ? IntRanges.of(4) : IntRanges.EMPTY);
    }

    @Test
    void noQueryWaitsLateInABriefOutage() {
        simulation.hubs.confirmationDelays.put(4, Duration.ofMinutes(5));
        long version = getSnapshotVersion(runQuery("SELECT 1", 0));
        simulation.runFor(Duration.ofSeconds(16));
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(16));

        assertThat(getSnapshotVersion(runQuery("SELECT 2", 0))).isEqualTo(version);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderWaitsOutABriefOutageOnlyIfAHubHasRestarted(boolean hasHubRestarted) {
        simulation.runFor(Duration.ofSeconds(5));
        runQuery("SELECT 1", 0);
        simulation.hubs.setSiteOffline(4, true);
        if (hasHubRestarted) {
            simulation.hubs.crashHub("hub-1");
            simulation.hubs.recoverHub("hub-1");
        }
        simulation.runFor(Duration.ofSeconds(3));
        simulation.replaceLeader();
        simulation.runFor(SECOND);

        assertThat(runQuery("SELECT 2", 0).outcome.isDone()).isEqualTo(!hasHubRestarted);
    }

    @Test
    void queryWaitsForASiteToReconnectAfterEachRestartOfTheHubs() {
        runQuery("SELECT 1", 0);
        simulation.hubs.transferTime = Duration.ofSeconds(10);
        Submission query = runQuery("SELECT 2", 0);

        List<String> hubNames = List.copyOf(simulation.hubs.hubs.keySet());
        for (int restart = 0; restart < 2; restart++) {
            hubNames.forEach(simulation.hubs::crashHub);
            simulation.runFor(Duration.ofSeconds(18));
            simulation.hubs.setSiteOffline(4, true);
            simulation.hubs.transferTime = Duration.ZERO;
            hubNames.forEach(simulation.hubs::recoverHub);
            simulation.runFor(Duration.ofSeconds(4));
            simulation.hubs.transferTime = Duration.ofSeconds(10);
            simulation.hubs.setSiteOffline(4, false);
            simulation.runFor(Duration.ofSeconds(8));
        }
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(query.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.EMPTY);
    }

    private static long getSnapshotVersion(Submission query) {
        return query.outcome.resultNow().snapshotVersion();
    }

    private Submission runQuery(String residualSql, long minVersion) {
        Submission query = simulation.submit(
                TestingSimulation.createQuery(residualSql, Sites.ALL, "a"), ExplainMode.NONE, minVersion);
        simulation.runFor(SECOND);
        return query;
    }
}
