package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.InstanceOfAssertFactories.list;

import dev.carpool.coordinator.cluster.ClusterStatus;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.ResultPage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's wrong clock or stalled disk affects no other, on virtual time. */
class NodeFaultTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration DAY = Duration.ofDays(1);
    private static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);

    private TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());

    @Test
    void versionsIgnoreACommitFarAheadAndTheStatusNamesItsSite() {
        simulation.hubs.siteClockOffsets.put(2, DAY);
        reportFutureCommits(IntRanges.of(2), DAY);

        runQuery();
        Submission submission = runQuery();

        assertThat(getVersionOffsetMicros(submission)).isLessThan(MINUTE_MICROS);
        assertThat(submission.outcome.resultNow().stalenessMs()).isGreaterThan(60_000);
        assertThat(submission.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.of(2));
        assertThat(simulation.scheduler.getStatus().get("sites"))
                .asInstanceOf(list(ClusterStatus.SiteStatus.class))
                .filteredOn(site -> site.stallCause() != null)
                .extracting(ClusterStatus.SiteStatus::siteId)
                .containsExactly(2);
    }

    @Test
    void versionsFollowACommitThatMostSitesAgreeWith() {
        reportFutureCommits(IntRanges.range(1, TestingHubs.SITE_COUNT + 1), DAY);

        assertThat(getVersionOffsetMicros(runQuery())).isGreaterThan(TimeUnit.HOURS.toMicros(23));
    }

    @Test
    void versionsFollowACommitThatIsAheadOfOnlyOneHub() {
        simulation.hubs.hubs.get("hub-1").clockOffset = DAY.negated();
        reportFutureCommits(IntRanges.of(2), Duration.ofMinutes(5));

        assertThat(getVersionOffsetMicros(runQuery())).isBetween(4 * MINUTE_MICROS, 6 * MINUTE_MICROS);
    }

    @Test
    void versionsIgnoreALeaderFarAheadOfAllHubs() {
        simulation.loop.setClockOffset(DAY);

        assertThat(Math.abs(getVersionOffsetMicros(runQuery()))).isLessThan(MINUTE_MICROS);
    }

    @Test
    void versionsReturnAfterTheCorrectionOfALeaderAndAHubFarAhead() {
        long earlierVersion = runQuery().outcome.resultNow().snapshotVersion();
        simulation.loop.setClockOffset(DAY);
        simulation.hubs.hubs.get("hub-1").clockOffset = DAY;
        simulation.runFor(Duration.ofSeconds(15));
        simulation.loop.setClockOffset(Duration.ZERO);
        simulation.hubs.hubs.get("hub-1").clockOffset = Duration.ZERO;
        simulation.runFor(SECOND);

        assertThat(runQuery().outcome.resultNow().snapshotVersion())
                .isStrictlyBetween(earlierVersion, simulation.loop.getTrueEpochMicros());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answerWithoutSitesIgnoresALeaderThatStartsFarAhead(boolean doesHubShareClock) {
        simulation = new TestingSimulation(1, 1, Map.of());
        simulation.hubs.sitesWithReportedClock = IntRanges.range(0, TestingHubs.SITE_COUNT + 1);
        simulation.loop.setClockOffset(DAY);
        simulation.hubs.hubs.values().forEach(hub -> hub.clockOffset = doesHubShareClock ? DAY : Duration.ZERO);
        simulation.replaceLeader();
        simulation.runFor(SECOND);

        Submission submission = simulation.submit("SELECT 1", Sites.NONE);
        simulation.runFor(SECOND);

        assertThat(Math.abs(getVersionOffsetMicros(submission))).isLessThan(MINUTE_MICROS);
    }

    @Test
    void versionsIgnoreAClockFarAheadThatASiteSharesWithOneHub() {
        simulation.hubs.hubs.get("hub-1").clockOffset = DAY;
        simulation.hubs.siteClockOffsets.put(2, DAY);
        simulation.hubs.sitesWithReportedClock = IntRanges.of(2);
        simulation.runFor(SECOND);

        Submission submission = simulation.submit("SELECT 1", Sites.NONE);
        simulation.runFor(SECOND);

        assertThat(getVersionOffsetMicros(submission)).isLessThan(MINUTE_MICROS);
    }

    @Test
    void versionsIgnoreAClockFarAheadThatASiteSharesWithAllHubs() {
        simulation.hubs.hubs.values().forEach(hub -> hub.clockOffset = DAY);
        simulation.hubs.siteClockOffsets.put(2, DAY);
        simulation.hubs.sitesWithReportedClock = IntRanges.of(2);
        simulation.runFor(SECOND);

        Submission submission = simulation.submit("SELECT 1", Sites.NONE);
        simulation.runFor(SECOND);

        assertThat(getVersionOffsetMicros(submission)).isLessThan(MINUTE_MICROS);
    }

    @Test
    void versionsReturnAfterACommitFarAheadThatOneHubAgreedWith() {
        simulation.hubs.hubs.get("hub-1").clockOffset = DAY;
        simulation.runFor(SECOND);
        reportFutureCommits(IntRanges.of(2), DAY);
        simulation.hubs.hubs.get("hub-1").clockOffset = Duration.ZERO;
        simulation.runFor(SECOND);

        assertThat(getVersionOffsetMicros(runQuery())).isLessThan(MINUTE_MICROS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void versionsIgnoreAJumpThatTheLeaderSharesWithAHubAndASite(int hubCount) {
        simulation = new TestingSimulation(1, hubCount, Map.of());
        simulation.hubs.sitesWithReportedClock = IntRanges.range(0, TestingHubs.SITE_COUNT + 1);
        runQuery();
        simulation.loop.setClockOffset(DAY);
        simulation.hubs.hubs.get("hub-1").clockOffset = DAY;
        simulation.hubs.siteClockOffsets.put(2, DAY);
        simulation.runFor(SECOND);

        assertThat(Math.abs(getVersionOffsetMicros(runQuery()))).isLessThan(MINUTE_MICROS);
    }

    @Test
    void versionsFollowAJumpOfAllClocks() {
        simulation.hubs.sitesWithReportedClock = IntRanges.range(0, TestingHubs.SITE_COUNT + 1);
        runQuery();
        simulation.loop.setClockOffset(DAY);
        simulation.hubs.hubs.values().forEach(hub -> hub.clockOffset = DAY);
        simulation.hubs.sitesWithReportedClock.stream()
                .forEach(siteId -> simulation.hubs.siteClockOffsets.put(siteId, DAY));
        simulation.runFor(SECOND);

        assertThat(getVersionOffsetMicros(runQuery())).isGreaterThan(TimeUnit.HOURS.toMicros(23));
    }

    @Test
    void versionsDoNotFollowALeaderAndHubsFarBehind() {
        reportFutureCommits(IntRanges.of(2), Duration.ZERO);
        long earlierVersion = runQuery().outcome.resultNow().snapshotVersion();
        simulation.loop.setClockOffset(DAY.negated());
        simulation.hubs.hubs.values().forEach(hub -> hub.clockOffset = DAY.negated());
        simulation.runFor(SECOND);

        assertThat(runQuery().outcome.resultNow().snapshotVersion()).isGreaterThan(earlierVersion);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void queriesLeaveAHubWhoseDiskHasStalled(int hubCount) {
        simulation = new TestingSimulation(1, hubCount, Map.of());
        simulation.hubs.transferTime = SECOND;
        IntStream.range(0, 20).forEach(index -> simulation.submit("SELECT " + index, Sites.ALL));
        simulation.runFor(SECOND.dividedBy(2));
        simulation.hubs.hubs.get("hub-1").isDiskStalled = true;

        runQuery();

        assertThat(simulation.submissions).allSatisfy(submission -> {
            assertThat(submission.outcome).isCompleted();
            assertThat(simulation.getAnswer(submission).hubs()).doesNotContain("hub-1");
        });
        simulation.hubs.hubs.get("hub-1").isDiskStalled = false;
        simulation.runFor(SECOND);
        assertThat(simulation.scheduler.getStatus().get("hubs"))
                .asInstanceOf(list(ClusterStatus.HubStatus.class))
                .allMatch(ClusterStatus.HubStatus::live);
    }

    @Test
    void timeoutNamesTheHubsIfAllDisksHaveStalled() {
        simulation.hubs.hubs.values().forEach(hub -> hub.isDiskStalled = true);
        Submission submission = runQuery();

        simulation.runFor(TestingSimulation.TIMEOUT);

        assertThat(submission.getError()).hasMessageContaining("Disks have stalled: hubs=[hub-1, hub-2]");
    }

    @Test
    void noResultIsReusedAfterASitesRecovery() {
        Submission before = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(SECOND);
        simulation.hubs.recoveryCount++;
        simulation.runFor(SECOND);

        Submission after = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(SECOND);

        assertThat(after.outcome.resultNow().snapshotVersion())
                .isGreaterThan(before.outcome.resultNow().snapshotVersion());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void versionsIncludeTheCommitsOfAnUnreadSiteWhoseClockIsAhead(boolean isOffline) {
        int unreadSiteId = TestingHubs.SITE_COUNT;
        simulation.hubs.siteClockOffsets.put(unreadSiteId, Duration.ofMinutes(3));
        simulation.hubs.sitesWithReportedClock = IntRanges.of(unreadSiteId);
        simulation.runFor(SECOND);
        simulation.hubs.setSiteOffline(unreadSiteId, isOffline);

        for (int index = 0; index < 30; index++) {
            Submission submission = simulation.submit("SELECT " + index, Sites.NONE);
            simulation.runFor(SECOND.multipliedBy(7));

            QueryOutcome outcome = submission.outcome.resultNow();
            long omittedNanos = submission.completedAtNanos
                    - simulation.hubs.getFirstOmittedCommitNanos(unreadSiteId, outcome.snapshotVersion());
            // A report is older than the hubs know by its time in transit.
            assertThat(outcome.stalenessMs()).isBetween(TimeUnit.NANOSECONDS.toMillis(omittedNanos) - 100, 15_000L);
        }
    }

    @Test
    void versionsIgnoreAReportedClockFarAhead() {
        simulation.hubs.siteClockOffsets.put(2, DAY);
        simulation.hubs.sitesWithReportedClock = IntRanges.of(2);
        simulation.runFor(SECOND);

        assertThat(getVersionOffsetMicros(runQuery())).isLessThan(MINUTE_MICROS);
    }

    /** No message tells this run from one in which the site is idle. */
    @Test
    void clockJumpOfAnOfflineSiteAffectsOnlyTheQueriesThatReadIt() {
        Submission first = simulation.submit("SELECT 1", Sites.FILTERED);
        simulation.runFor(SECOND);
        long version = first.outcome.resultNow().snapshotVersion();
        int unreadSiteId = simulation.hubs.selectSites(version).contains(1) ? 2 : 1;
        simulation.hubs.siteClockOffsets.put(unreadSiteId, Duration.ofMinutes(3));
        simulation.hubs.setSiteOffline(unreadSiteId, true);

        Submission second = simulation.submit("SELECT 2", Sites.FILTERED);
        simulation.runFor(SECOND);

        assertThat(simulation.getAnswer(second).sitesByInput().getFirst())
                .isNotEmpty()
                .doesNotContain(unreadSiteId);
        long omittedNanos = second.completedAtNanos - simulation.hubs.getFirstOmittedCommitNanos(unreadSiteId, version);
        assertThat(Duration.ofNanos(omittedNanos)
                        .minusMillis(second.outcome.resultNow().stalenessMs()))
                .isLessThanOrEqualTo(Duration.ofMinutes(3));

        simulation.hubs.setSiteOffline(unreadSiteId, false);
        Submission third = runQuery();
        QueryOutcome outcome = third.outcome.resultNow();
        assertThat(outcome.stalenessMs())
                .isGreaterThanOrEqualTo(TimeUnit.NANOSECONDS.toMillis(third.completedAtNanos
                        - simulation.hubs.getFirstOmittedCommitNanos(unreadSiteId, outcome.snapshotVersion())));
    }

    @Test
    void stalenessCoversAnUnreadSiteIfTheLeaderIsBehindWithinTheSkewLimit() {
        verifyStalenessOfUnreadSite(Duration.ofMinutes(-3));
    }

    @Test
    void stalenessCoversAnUnreadSiteIfTheLeaderIsFarBehind() {
        verifyStalenessOfUnreadSite(Duration.ofMinutes(-30));
    }

    @Test
    void hubsDoNotTakeTheResultOfALeaderFarBehindForAnOldOne() {
        runQuery();
        simulation.loop.setClockOffset(Duration.ofDays(-1));
        simulation.runFor(SECOND);
        long startSecond = simulation.loop.getTrueEpochMicros() / 1_000_000;

        Submission submission = simulation.submit("SELECT 2", Sites.NONE);
        simulation.runFor(SECOND);

        assertThat(new ResultPage.Key(submission.outcome.resultNow().result().resultId(), 0).parseEpochSecond())
                .isCloseTo(startSecond, within(1L));
    }

    private void verifyStalenessOfUnreadSite(Duration leaderClockOffset) {
        int unreadSiteId = TestingHubs.SITE_COUNT;
        simulation.hubs.sitesWithReportedClock = IntRanges.range(0, TestingHubs.SITE_COUNT + 1);
        runQuery();
        simulation.loop.setClockOffset(leaderClockOffset);
        simulation.hubs.setSiteOffline(unreadSiteId, true);
        simulation.runFor(Duration.ofSeconds(15));

        Submission submission = simulation.submit("SELECT 1", Sites.NONE);
        simulation.runFor(SECOND);

        QueryOutcome outcome = submission.outcome.resultNow();
        long omittedNanos = submission.completedAtNanos
                - simulation.hubs.getFirstOmittedCommitNanos(unreadSiteId, outcome.snapshotVersion());
        // The tolerance of 100 ms is for a clock report's time in transit.
        assertThat(outcome.stalenessMs()).isGreaterThanOrEqualTo(TimeUnit.NANOSECONDS.toMillis(omittedNanos) - 100);
    }

    private void reportFutureCommits(IntRanges sites, Duration offset) {
        long version = simulation.loop.getTrueEpochMicros() + TimeUnit.MICROSECONDS.convert(offset);
        simulation.hubs.futureCommitVersions =
                sites.stream().boxed().collect(Collectors.toMap(siteId -> siteId, _ -> version));
        simulation.runFor(SECOND);
    }

    private Submission runQuery() {
        Submission submission = simulation.submit("SELECT last", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(20));
        return submission;
    }

    private long getVersionOffsetMicros(Submission submission) {
        return submission.outcome.resultNow().snapshotVersion() - simulation.loop.getTrueEpochMicros();
    }
}
