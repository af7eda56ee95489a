package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.IntRanges;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PastVersionClockTest {
    private final TestingSimulation simulation = new TestingSimulation(1, 3, Map.of());

    @Test
    void refusesAVersionThatOnlyTheAdmittingCoordinatorsClockHasPassed() {
        Submission submission = runPastQuery(simulation.loop.getEpochMicros() + TimeUnit.MINUTES.toMicros(49));

        assertThat(submission.outcome).isCompletedExceptionally();
        assertThat(submission.getError()).hasMessageContaining("is in the future");
    }

    @Test
    void versionFromAFastSiteClockAgesAndOutlivesItsLeader() {
        simulation.hubs.siteClockOffsets.put(3, Duration.ofMinutes(5));
        simulation.hubs.sitesWithReportedClock = IntRanges.of(3);
        Submission first = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(Duration.ofSeconds(65));
        long version = first.outcome.resultNow().snapshotVersion();

        assertThat(runPastQuery(version).outcome.resultNow().stalenessMs()).isBetween(60_000L, 70_000L);

        simulation.replaceLeader();
        assertThat(runPastQuery(version).outcome.resultNow().stalenessMs()).isBetween(60_000L, 80_000L);
    }

    /** The leader has seen neither the site's clock nor the version. */
    @Test
    void versionAheadOfTheKnownClocksHasTheAgeOfTheFirstOmittedCommit() {
        simulation.hubs.siteClockOffsets.put(3, Duration.ofMinutes(5));
        long version = simulation.loop.getEpochMicros() + TimeUnit.MINUTES.toMicros(3);

        assertThat(runPastQuery(version).outcome.resultNow().stalenessMs()).isBetween(120_000L, 130_000L);
    }

    @Test
    void ageCoversASiteThatTheQueryDoesNotRead() {
        simulation.hubs.siteClockOffsets.put(3, Duration.ofMinutes(5));
        long version = simulation.loop.getEpochMicros() + TimeUnit.MINUTES.toMicros(3);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(runPastQuery(version, Sites.NONE).outcome.resultNow().stalenessMs())
                .isGreaterThanOrEqualTo(121_000L);
    }

    @Test
    void firstQueryOfALeaderCoversAnUnreadSite() {
        simulation.hubs.siteClockOffsets.put(3, Duration.ofMinutes(5));
        long version = simulation.loop.getEpochMicros() + TimeUnit.MINUTES.toMicros(3);
        simulation.replaceLeader();

        assertThat(runPastQuery(version, Sites.NONE).outcome.resultNow().stalenessMs())
                .isGreaterThanOrEqualTo(120_000L);
    }

    @Test
    void leaderKeepsALeadThatTheHubsForget() {
        simulation.hubs.siteClockOffsets.put(3, Duration.ofMinutes(5));
        long version = simulation.loop.getEpochMicros() + TimeUnit.MINUTES.toMicros(3);
        simulation.runFor(Duration.ofSeconds(1));
        simulation.hubs.siteClockOffsets.clear();

        assertThat(runPastQuery(version, Sites.NONE).outcome.resultNow().stalenessMs())
                .isBetween(120_000L, 130_000L);

        simulation.runFor(Duration.ofMinutes(6));
        assertThat(runPastQuery(simulation.loop.getEpochMicros(), Sites.NONE)
                        .outcome
                        .resultNow()
                        .stalenessMs())
                .isLessThan(5000);
    }

    @Test
    void versionWhoseClocksNoNodeHasSeenIsOlderByTheMaximumSkew() {
        long version = simulation.loop.getEpochMicros();
        simulation.hubs.unobservedVersion = version + 1;
        simulation.replaceLeader();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(runPastQuery(version, Sites.NONE).outcome.resultNow().stalenessMs())
                .isBetween(600_000L, 610_000L);
        assertThat(runPastQuery(version + 1, Sites.NONE).outcome.resultNow().stalenessMs())
                .isLessThan(10_000);
    }

    @Test
    void restartedHubMayHaveMissedAClockThatWasSetBack() {
        long version = simulation.loop.getEpochMicros();
        simulation.hubs.hubs.keySet().forEach(simulation.hubs::crashHub);
        simulation.runFor(Duration.ofSeconds(5));
        simulation.hubs.unobservedVersion = version + 1;
        simulation.hubs.hubs.keySet().forEach(simulation.hubs::recoverHub);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(runPastQuery(version, Sites.NONE).outcome.resultNow().stalenessMs())
                .isGreaterThan(600_000);
    }

    private Submission runPastQuery(long version) {
        return runPastQuery(version, Sites.ALL);
    }

    private Submission runPastQuery(long version, Sites sites) {
        simulation.isPast = true;
        Submission submission =
                simulation.submit(TestingSimulation.createQuery("SELECT 2", sites, "a"), ExplainMode.NONE, 0, version);
        simulation.runFor(Duration.ofSeconds(5));
        return submission;
    }
}
