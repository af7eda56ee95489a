package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.SiteExclusion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random queries under random faults. {@code -Dsimulation.seed=N} replays one seed, and {@code -Dsimulation.count=N}
 * runs that many.
 */
class SchedulerSimulationTest {
    private static final int STEP_COUNT = 150;

    static LongStream streamSeeds() {
        Long seed = Long.getLong("simulation.seed");
        return seed != null ? LongStream.of(seed) : LongStream.range(0, Long.getLong("simulation.count", 27));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("streamSeeds")
    void endsEveryQueryWithItsOwnAnswerAndReleasesEveryWindow(long seed) {
        TestingSimulation simulation = runSimulation(seed);

        for (Submission submission : simulation.submissions) {
            assertThat(submission.outcome).isDone();
            if (submission.outcome.isCancelled()) {
                assertThat(submission.query.queryId() % 7).isZero();
            } else if (submission.query.compiled().residualSql().equals(TestingHubs.FAILING_SQL)) {
                assertThat(submission.getError().getCode()).isEqualTo(ErrorCode.DIVISION_BY_ZERO);
            } else {
                assertThat(submission.outcome).isCompleted();
            }
        }
        assertThat(simulation.hubs.hubs.values())
                .allSatisfy(hub -> assertThat(hub.windows).isEmpty());
        assertThat(simulation.scheduler.getBlockedQueryCount()).isZero();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {173, 414, 464, 540})
    void answersAQueryAfterThreeUnrelatedCrashes(long seed) {
        endsEveryQueryWithItsOwnAnswerAndReleasesEveryWindow(seed);
    }

    @Test
    void replaysFromTheSeed() {
        assertThat(describeRun(runSimulation(3))).isEqualTo(describeRun(runSimulation(3)));
    }

    private static List<String> describeRun(TestingSimulation simulation) {
        return simulation.submissions.stream()
                .map(submission -> submission.completedAtNanos + " "
                        + submission.outcome.exceptionally(_ -> null).join())
                .toList();
    }

    private static TestingSimulation runSimulation(long seed) {
        String sharing = List.of("full", "window", "none").get((int) (seed % 3));
        TestingSimulation simulation = new TestingSimulation(
                seed,
                2 + (int) (seed / 3 % 3),
                Map.of("sharing", sharing, "scheduler.max_running_queries", seed % 2 == 0 ? "4096" : "20"));
        if (seed % 6 == 3) {
            simulation.holdColumns("a", "b");
        }
        Random random = simulation.random;
        simulation.hubs.lossProbability = random.nextInt(3) * 0.01;
        simulation.hubs.siteClockOffsets.put(2, Duration.ofSeconds(random.nextInt(-2, 3) * 90L));
        for (int step = 0; step < STEP_COUNT; step++) {
            for (int count = random.nextInt(20) == 0 ? 60 : random.nextInt(3); count > 0; count--) {
                submitRandomQuery(simulation);
            }
            if (random.nextInt(5) == 0) {
                injectFault(simulation);
            }
            if (random.nextInt(25) == 0) {
                simulation.changeMembership(
                        IntRanges.of(random.nextInt(1, 2 * TestingHubs.SITE_COUNT)),
                        Set.of("hub-" + random.nextInt(1, 7)));
            }
            simulation.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 30 : 1500)));
        }
        simulation.hubs.lossProbability = 0;
        simulation.runFor(Duration.ofMinutes(2));
        return simulation;
    }

    private static void submitRandomQuery(TestingSimulation simulation) {
        Random random = simulation.random;
        String sql = random.nextInt(15) == 0 ? TestingHubs.FAILING_SQL : "SELECT " + random.nextInt(12);
        CompiledQuery compiled = TestingSimulation.createQuery(
                sql,
                List.of(Sites.values()).get(random.nextInt(3)),
                List.of("a", "b", "c").get(random.nextInt(3)));
        ExplainMode mode = random.nextInt(20) == 0 && !sql.equals(TestingHubs.FAILING_SQL)
                ? List.of(ExplainMode.values()).get(random.nextInt(3))
                : ExplainMode.NONE;
        simulation.exclusion = simulation.submissions.size() % 5 == 0 ? SiteExclusion.UNAVAILABLE : SiteExclusion.NONE;
        Submission submission =
                simulation.submit(compiled, mode, random.nextInt(8) == 0 ? simulation.loop.getTrueEpochMicros() : 0);
        if (submission.query.queryId() % 7 == 0) {
            simulation.loop.schedule(Duration.ofMillis(random.nextInt(80)), () -> submission.outcome.cancel(false));
        }
    }

    private static void injectFault(TestingSimulation simulation) {
        Random random = simulation.random;
        TestingHubs hubs = simulation.hubs;
        String hub = "hub-" + random.nextInt(1, hubs.hubs.size() + 1);
        int siteId = random.nextInt(TestingHubs.SITE_COUNT + 1);
        switch (random.nextInt(5)) {
            case 0 -> hubs.crashHub(hub);
            case 1 -> hubs.pauseHub(hub);
            case 2 -> hubs.setSiteOffline(siteId, true);
            case 3 -> simulation.replaceLeader();
            default -> simulation.loop.setClockOffset(Duration.ofSeconds(random.nextInt(-200, 200)));
        }
        simulation.loop.schedule(Duration.ofMillis(random.nextInt(8000)), () -> {
            hubs.recoverHub(hub);
            hubs.setSiteOffline(siteId, false);
        });
    }
}
