package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.query.SiteExclusion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The simulation checks that each answer has exactly the sites that its outcome does not exclude. */
class SiteExclusionTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final String SQL = "SELECT " + SiteExclusion.TOKEN;

    private final TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());

    @Test
    void answersFreshlyWithoutAnOfflineSiteAndSharesNoResultWithAQueryThatWaits() {
        submit(SiteExclusion.NONE);
        simulation.runFor(SECOND);
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(90));

        Submission excluding = submit(SiteExclusion.UNAVAILABLE);
        Submission waiting = submit(SiteExclusion.NONE);
        simulation.runFor(SECOND);

        QueryOutcome outcome = excluding.outcome.resultNow();
        assertThat(outcome.excludedSites()).isEqualTo(IntRanges.of(4));
        assertThat(outcome.stalenessMs()).isLessThan(15_000);
        assertThat(simulation.getAnswer(excluding).residualSql()).isEqualTo("SELECT '{4}'");
        assertThat(waiting.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.of(4));
        assertThat(simulation.getAnswer(waiting).residualSql()).isEqualTo("SELECT '{}'");
    }

    @Test
    void excludesASiteThatTheHubsStillReportAsConnected() {
        simulation.hubs.hubs.values().forEach(hub -> hub.idleSites = IntRanges.of(4));
        simulation.hubs.setSiteOffline(4, true);

        Submission query = submit(SiteExclusion.UNAVAILABLE);
        simulation.runFor(SECOND);

        assertThat(query.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.of(4));
    }

    @Test
    void partialStallConcernsOnlyTheQueriesThatFailAtItsSite() {
        simulation.hubs.setSourceHealth(4, SourceHealth.NORMAL.withPartialStall("sales is locked"));
        simulation.runFor(Duration.ofSeconds(30));
        Submission otherTableQuery = submit(SiteExclusion.UNAVAILABLE);
        simulation.runFor(SECOND);
        assertThat(otherTableQuery.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.EMPTY);

        simulation.hubs.hubs.values().forEach(hub -> hub.idleSites = IntRanges.of(4));
        simulation.hubs.setSiteOffline(4, true);
        simulation.exclusion = SiteExclusion.NONE;
        simulation.runFor(Duration.ofSeconds(30));
        long minVersion = otherTableQuery.outcome.resultNow().snapshotVersion() + 20_000_000;
        Submission blockedQuery =
                simulation.submit(TestingSimulation.createQuery(SQL, Sites.ALL, "a"), ExplainMode.NONE, minVersion);
        simulation.runFor(TestingSimulation.TIMEOUT.plus(SECOND));

        assertThat(blockedQuery.getError().getCode()).isEqualTo(ErrorCode.CONNECTION_FAILURE);
        assertThat(blockedQuery.getError()).hasMessageEndingWith("(site 4: sales is locked)");
    }

    @Test
    void waitsForTheReferenceSite() {
        simulation.hubs.setSiteOffline(0, true);
        simulation.exclusion = SiteExclusion.UNAVAILABLE;
        Submission query = simulation.submit(SQL, Sites.FILTERED);
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(query.outcome).isNotDone();

        simulation.hubs.setSiteOffline(0, false);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(query.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.EMPTY);
    }

    @Test
    void newLeaderReportsTheSitesThatAnInheritedRunHasLeftOut() {
        simulation.runFor(Duration.ofSeconds(10));
        simulation.hubs.transferTime = Duration.ofSeconds(10);
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(SECOND);
        Submission query = submit(SiteExclusion.UNAVAILABLE);
        simulation.runFor(SECOND);
        simulation.hubs.setSiteOffline(4, false);
        simulation.replaceLeader();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(query.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.of(4));
        assertThat(simulation.hubs.runCount).isEqualTo(1);
    }

    @Test
    void waitsBrieflyForSitesThatReconnectToRestartedHubs() {
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(10));
        List<String> hubNames = List.copyOf(simulation.hubs.hubs.keySet());
        hubNames.forEach(simulation.hubs::crashHub);
        simulation.runFor(Duration.ofSeconds(30));
        List.of(2, 3).forEach(siteId -> simulation.hubs.setSiteOffline(siteId, true));
        Submission query = submit(SiteExclusion.UNAVAILABLE);

        hubNames.forEach(simulation.hubs::recoverHub);
        simulation.runFor(Duration.ofSeconds(3));
        simulation.hubs.setSiteOffline(2, false);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(query.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.of(3, 4));
    }

    @Test
    void newLeaderWaitsForSitesThatStillConnectToRestartedHubs() {
        simulation.runFor(Duration.ofSeconds(10));
        List<String> hubNames = List.copyOf(simulation.hubs.hubs.keySet());
        hubNames.forEach(simulation.hubs::crashHub);
        List.of(2, 3, 4).forEach(siteId -> simulation.hubs.setSiteOffline(siteId, true));
        hubNames.forEach(simulation.hubs::recoverHub);
        simulation.replaceLeader();
        Submission query = submit(SiteExclusion.UNAVAILABLE);

        simulation.runFor(Duration.ofSeconds(4));
        simulation.hubs.setSiteOffline(2, false);
        simulation.runFor(Duration.ofSeconds(2));
        simulation.hubs.setSiteOffline(3, false);
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(query.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.of(4));
    }

    @Test
    void waitsForSitesThatReconnectAfterASchemaChange() {
        simulation.runFor(Duration.ofSeconds(10));
        simulation.changeMembership(IntRanges.EMPTY, Set.of());
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofSeconds(2));
        Submission query = submit(SiteExclusion.UNAVAILABLE);
        simulation.runFor(SECOND);
        simulation.hubs.setSiteOffline(4, false);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(query.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.EMPTY);
    }

    @Test
    void excludesNoSiteThatIsDisconnectedOnlyForAMoment() {
        simulation.runFor(Duration.ofSeconds(10));
        simulation.hubs.setSiteOffline(4, true);
        simulation.runFor(Duration.ofMillis(400));
        Submission query = submit(SiteExclusion.UNAVAILABLE);
        simulation.runFor(Duration.ofMillis(100));

        simulation.hubs.setSiteOffline(4, false);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(query.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.EMPTY);
    }

    @Test
    void excludesNoSiteThatHasClosedOneConnectionAndAnswersAProbeLate() {
        simulation.runFor(Duration.ofSeconds(10));
        simulation.hubs.probeDelay = Duration.ofSeconds(3);
        simulation.hubs.hubs.get("hub-1").closedSites = IntRanges.of(4);
        List<Submission> queries = new ArrayList<>();
        for (int step = 0; step < 100; step++) {
            queries.add(submit(SiteExclusion.UNAVAILABLE));
            simulation.runFor(Duration.ofMillis(50));
        }
        simulation.runFor(SECOND);

        assertThat(queries)
                .allSatisfy(query ->
                        assertThat(query.outcome.resultNow().excludedSites()).isEqualTo(IntRanges.EMPTY));
    }

    private Submission submit(SiteExclusion exclusion) {
        simulation.exclusion = exclusion;
        return simulation.submit(SQL, Sites.ALL);
    }
}
