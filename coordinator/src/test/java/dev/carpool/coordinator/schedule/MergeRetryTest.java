package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries whose version lies inside a site's merge. */
class MergeRetryTest {
    private static final long SECOND_MICROS = 1_000_000;

    @Test
    void queryPassesHundredsOfOverlappingMerges() {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());
        long startMicros = simulation.loop.getEpochMicros() - SECOND_MICROS;
        long stepMicros = SECOND_MICROS / 10;
        simulation.hubs.merges = (siteId, _) -> LongStream.range(0, 640)
                .filter(index -> index % TestingHubs.SITE_COUNT + 1 == siteId)
                .mapToObj(index ->
                        MergeIntervals.of(startMicros + index * stepMicros, startMicros + (index + 2) * stepMicros))
                .reduce(MergeIntervals.EMPTY, MergeIntervals::union);

        Submission submission = runQuery(simulation, 0, 0, TestingSimulation.TIMEOUT);

        assertThat(getVersion(submission)).isGreaterThanOrEqualTo(startMicros + 641 * stepMicros);
        assertThat(simulation.hubs.runCount).isGreaterThan(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "10000"})
    void queryIsAnsweredWhileASiteMergesContinuously(String intervalMs) {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of("snapshot.interval_ms", intervalMs));
        simulation.hubs.merges = (siteId, version) -> siteId == 1 ? getPeriodicMerge(version, 1) : MergeIntervals.EMPTY;

        Submission submission = runQuery(simulation, 0, 0, Duration.ofSeconds(2));

        assertThat(getVersion(submission) % SECOND_MICROS).isOne();
    }

    @Test
    void queryWithoutACommonVersionRetriesUntilItsTimeout() {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());
        simulation.hubs.merges = (siteId, version) -> getPeriodicMerge(version, siteId);

        Submission submission = runQuery(simulation, 0, 0, TestingSimulation.REQUESTED_TIMEOUT);

        assertThat(submission.getError()).hasMessageContainingAll("timed out", "has merged");
    }

    @Test
    void pinnedVersionInsideAMergeIsRefused() {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());
        long version = simulation.loop.getEpochMicros();
        simulation.hubs.merges = (_, _) -> MergeIntervals.of(version - 1, version + 1);

        Submission submission = runQuery(simulation, 0, version, Duration.ofSeconds(2));

        assertThat(submission.getError().getCode()).isEqualTo(ErrorCode.SNAPSHOT_TOO_OLD);
    }

    @Test
    void offlineSitesVersionInsideAMergeMovesBelowItUnlessMinVersionForbidsThat() {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());
        long lastVersion = getVersion(runQuery(simulation, 0, 0, Duration.ofSeconds(1)));
        simulation.hubs.setSiteOffline(2, true);
        simulation.hubs.merges =
                (siteId, _) -> siteId == 1 ? MergeIntervals.of(lastVersion - 5, lastVersion + 5) : MergeIntervals.EMPTY;
        simulation.runFor(Duration.ofMinutes(1));

        Submission older = runQuery(simulation, 0, 0, Duration.ofSeconds(2));
        Submission waiting = runQuery(simulation, lastVersion, 0, Duration.ofSeconds(30));

        assertThat(getVersion(older)).isEqualTo(lastVersion - 5);
        assertThat(older.outcome.resultNow().laggingSites()).isEqualTo(IntRanges.of(2));
        assertThat(waiting.outcome).isNotDone();
        simulation.hubs.setSiteOffline(2, false);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(getVersion(waiting)).isGreaterThanOrEqualTo(lastVersion + 5);
    }

    /** Returns the merge around a version, of a site whose merges end {@code offsetMicros} after each full second. */
    private static MergeIntervals getPeriodicMerge(long version, long offsetMicros) {
        long startVersion = version - (version - offsetMicros) % SECOND_MICROS;
        return MergeIntervals.of(startVersion, startVersion + SECOND_MICROS);
    }

    private static Submission runQuery(
            TestingSimulation simulation, long minVersion, long pinnedVersion, Duration duration) {
        Submission submission = simulation.submit(
                TestingSimulation.createQuery("SELECT 1", Sites.ALL, "a"), ExplainMode.NONE, minVersion, pinnedVersion);
        simulation.runFor(duration);
        return submission;
    }

    private static long getVersion(Submission submission) {
        return submission.outcome.resultNow().snapshotVersion();
    }
}
