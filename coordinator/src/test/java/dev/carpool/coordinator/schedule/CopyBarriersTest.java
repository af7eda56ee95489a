package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.CopyOrder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots after a site's copy of its source, on virtual time. No hub knows the sites' clocks. */
class CopyBarriersTest {
    private static final int COPIED_SITE_ID = 1;
    private static final int OTHER_SITE_ID = 2;
    private static final Duration FAST_CLOCK = Duration.ofSeconds(30);

    private final TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());
    private final TestingHubs hubs = simulation.hubs;
    private long nextCopyId = 1;

    @ParameterizedTest
    @CsvSource({"2, ALL", "0, FILTERED"})
    void answerHasTheCommitsFromBeforeTheCopy(int fastSiteId, Sites sites) {
        runQuery(sites, 0);
        hubs.siteClockOffsets.put(fastSiteId, FAST_CLOCK);
        long namedVersion = hubs.getSiteClockMicros(fastSiteId);

        copySource(COPIED_SITE_ID);

        assertThat(getVersion(runQuery(sites, 0))).isGreaterThanOrEqualTo(namedVersion);
    }

    /** A write at a third site that names the copied site's commit_version is above the admitted version. */
    @Test
    void versionAboveTheAdmissionHasEarlierCommitsAlsoWithoutTheCopy() {
        runQuery(Sites.ALL, 0);
        hubs.siteClockOffsets.put(OTHER_SITE_ID, FAST_CLOCK);
        long namedVersion = hubs.getSiteClockMicros(OTHER_SITE_ID);
        copySource(0);
        long barrierVersion = hubs.barrierVersions.get(0);

        assertThat(barrierVersion).isLessThan(namedVersion);
        assertThat(runQuery(Sites.ALL, barrierVersion + 1).getError().getCode()).isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);
        assertThat(getVersion(runQuery(Sites.ALL, 0))).isGreaterThanOrEqualTo(namedVersion);
    }

    /** A transaction could read the copy, or a write that names it, at the version of such an answer. */
    @Test
    void answerAboveABarrierThatIsNotLoggedYetHasEarlierCommits() {
        runQuery(Sites.ALL, 0);
        hubs.siteClockOffsets.put(OTHER_SITE_ID, FAST_CLOCK);
        long namedVersion = hubs.getSiteClockMicros(OTHER_SITE_ID);
        simulation.copyLog.appendDelay = Duration.ofSeconds(5);
        hubs.newCopyIds.put(0, nextCopyId);
        simulation.runFor(Duration.ofSeconds(2));

        Submission submission = simulation.submit(
                TestingSimulation.createQuery("SELECT 1", Sites.ALL, "a"),
                ExplainMode.NONE,
                simulation.loop.getTrueEpochMicros());
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(getVersion(submission)).isGreaterThanOrEqualTo(namedVersion);
    }

    @Test
    void retainedDataOfAnUnreachableSiteIsNotCombinedWithALaterCopy() {
        runQuery(Sites.ALL, 0);
        hubs.setSiteOffline(OTHER_SITE_ID, true);
        hubs.siteClockOffsets.put(OTHER_SITE_ID, Duration.ofMinutes(2));
        long namedVersion = hubs.getSiteClockMicros(OTHER_SITE_ID);
        copySource(COPIED_SITE_ID);
        simulation.replaceLeader();

        Submission submission = runQuery(Sites.ALL, 0);
        simulation.runFor(Duration.ofSeconds(90));
        assertThat(submission.outcome).isNotDone();

        hubs.setSiteOffline(OTHER_SITE_ID, false);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(getVersion(submission)).isGreaterThanOrEqualTo(namedVersion);
    }

    @Test
    void siteThatFailsAfterTheBarrierIsServedByALaterLeader() {
        copySource(COPIED_SITE_ID);
        long version = getVersion(runQuery(Sites.ALL, 0));
        hubs.setSiteOffline(OTHER_SITE_ID, true);
        simulation.replaceLeader();
        // A restarted hub reports the same copy again.
        hubs.newCopyIds.put(COPIED_SITE_ID, nextCopyId - 1);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(getVersion(runQuery(Sites.ALL, 0))).isEqualTo(version);
    }

    @Test
    void offlineSiteIsServedAfterTheQueryLogHasLostItsBarrier() {
        copySource(COPIED_SITE_ID);
        long version = getVersion(runQuery(Sites.ALL, 0));
        hubs.setSiteOffline(COPIED_SITE_ID, true);
        loseQueryLog();
        // A hub without a stored order reports the copy that the others have read.
        hubs.hubs.get("hub-1").copyOrder = CopyOrder.INITIAL;
        hubs.newCopyIds.put(COPIED_SITE_ID, nextCopyId - 1);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(getVersion(runQuery(Sites.ALL, 0))).isEqualTo(version);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingSiteStaysUnreadableAfterTheQueryLogIsLost(boolean restartsHubs) {
        runQuery(Sites.ALL, 0);
        hubs.setSiteOffline(OTHER_SITE_ID, true);
        hubs.siteClockOffsets.put(OTHER_SITE_ID, Duration.ofMinutes(2));
        long namedVersion = hubs.getSiteClockMicros(OTHER_SITE_ID);
        copySource(COPIED_SITE_ID);
        if (restartsHubs) {
            List.copyOf(hubs.hubs.keySet()).forEach(hub -> {
                hubs.crashHub(hub);
                hubs.recoverHub(hub);
            });
        }
        loseQueryLog();
        // No answer may pass while the hubs' order is being logged.
        simulation.copyLog.appendDelay = Duration.ofSeconds(40);

        Submission submission = runQuery(Sites.ALL, 0);
        simulation.runFor(Duration.ofSeconds(90));
        assertThat(submission.outcome).isNotDone();

        simulation.copyLog.appendDelay = Duration.ZERO;
        hubs.setSiteOffline(OTHER_SITE_ID, false);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(getVersion(submission)).isGreaterThanOrEqualTo(namedVersion);
    }

    @Test
    void hubThatReturnsAfterTheQueryLogIsLostAddsItsBarriers() {
        copySource(COPIED_SITE_ID);
        hubs.crashHub("hub-1");
        hubs.hubs.get("hub-2").copyOrder = CopyOrder.INITIAL;
        hubs.hubs.get("hub-3").copyOrder = CopyOrder.INITIAL;
        loseQueryLog();
        simulation.runFor(Duration.ofSeconds(10));
        copySource(OTHER_SITE_ID);

        hubs.recoverHub("hub-1");
        simulation.runFor(Duration.ofSeconds(10));

        CopyOrder order = simulation.copyLog.getOrder();
        assertThat(order.sites()).containsKeys(COPIED_SITE_ID, OTHER_SITE_ID);
        assertThat(hubs.hubs.values()).allMatch(hub -> hub.copyOrder.equals(order));
    }

    @Test
    void unreachableSiteIsServedToAQueryThatDoesNotReadTheCopy() {
        long version = getVersion(runQuery(Sites.ALL, 0));
        hubs.setSiteOffline(OTHER_SITE_ID, true);
        copySource(0);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(getVersion(runQuery(Sites.ALL, 0))).isEqualTo(version);
    }

    @Test
    void pinnedVersionBeforeTheBarrierFailsOnlyIfItReadsTheCopy() {
        long version = getVersion(runQuery(Sites.FILTERED, 0));
        copySource(0);

        assertThat(getVersion(runQuery(Sites.ALL, version))).isEqualTo(version);
        assertThat(runQuery(Sites.FILTERED, version).getError().getCode()).isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);
    }

    @Test
    void pinnedVersionThatHasTheCopyCannotReadASiteThatRepliesWithALaterCommit() {
        hubs.setSiteOffline(0, true);
        hubs.siteClockOffsets.put(0, FAST_CLOCK);
        copySource(COPIED_SITE_ID);
        long version = getVersion(runQuery(Sites.ALL, 0));

        hubs.setSiteOffline(0, false);

        assertThat(runQuery(Sites.FILTERED, version).getError().getCode()).isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);
    }

    @Test
    void implausibleCommitFailsOnlyItsSiteUntilItIsGone() {
        hubs.siteClockOffsets.put(0, Duration.ofDays(1));
        hubs.futureCommitVersions = Map.of(0, hubs.getSiteClockMicros(0));
        copySource(COPIED_SITE_ID);

        assertThat(getVersion(runQuery(Sites.ALL, 0))).isLessThanOrEqualTo(simulation.loop.getTrueEpochMicros());
        assertThat(runQuery(Sites.FILTERED, 0).getError().getCode()).isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);

        hubs.siteClockOffsets.clear();
        hubs.futureCommitVersions = Map.of();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(runQuery(Sites.FILTERED, 0).outcome).isCompleted();
    }

    @Test
    void simultaneousCopiesShareOneBarrierAndCauseNoSteadyTraffic() {
        IntStream.rangeClosed(0, TestingHubs.SITE_COUNT).forEach(siteId -> hubs.newCopyIds.put(siteId, 1L));
        simulation.runFor(Duration.ofSeconds(2));
        int probeCount = hubs.probeCount;
        int storeCount = hubs.copyOrderStoreCount;
        simulation.replaceLeader();
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(simulation.copyLog.getOrder().barrierCount()).isOne();
        assertThat(simulation.copyLog.getOrder().getPendingSites(Long.MAX_VALUE))
                .isEqualTo(IntRanges.EMPTY);
        assertThat(hubs.probeCount).isEqualTo(probeCount);
        assertThat(hubs.copyOrderStoreCount).isEqualTo(storeCount);
    }

    @Test
    void queryOutlastsMoreCopiesThanItHasRetries() {
        hubs.transferTime = Duration.ofSeconds(3);
        Submission submission = simulation.submit("SELECT 1", Sites.ALL);
        for (int copyCount = 0; copyCount < 10; copyCount++) {
            copySource(COPIED_SITE_ID);
        }
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(submission.outcome).isCompleted();
    }

    private void loseQueryLog() {
        simulation.scheduler.close();
        simulation.copyLog = new TestingCopyOrderLog(simulation.loop);
        simulation.replaceLeader();
    }

    private void copySource(int siteId) {
        hubs.newCopyIds.put(siteId, nextCopyId++);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(hubs.newCopyIds).isEmpty();
    }

    private Submission runQuery(Sites sites, long pinnedVersion) {
        Submission submission = simulation.submit(
                TestingSimulation.createQuery("SELECT " + simulation.submissions.size(), sites, "a"),
                ExplainMode.NONE,
                0,
                pinnedVersion);
        simulation.runFor(Duration.ofSeconds(2));
        return submission;
    }

    private static long getVersion(Submission submission) {
        return submission.outcome.resultNow().snapshotVersion();
    }
}
