package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.fairness.Cost;
import dev.carpool.core.fairness.UserLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader applies the costs that hubs report to users' limits and to the order in which queries start. */
class UserCostsTest {
    private static final Cost HEARTBEAT_COST = new Cost(100_000, 100_000, 200);

    private final TestingSimulation simulation =
            new TestingSimulation(1, 3, Map.of("scheduler.max_running_queries", "100"));

    @ParameterizedTest
    @ValueSource(strings = {UserLimits.MAX_QUERY_CPU_MS, UserLimits.MAX_QUERY_BYTES})
    void runningQueryFailsAtItsUsersLimitAndOneThatSharesItsWorkSucceeds(String limitName) {
        simulation.hubs.transferTime = Duration.ofSeconds(20);
        simulation.hubs.fragmentCostPerHeartbeat = HEARTBEAT_COST;
        Submission unlimited = simulation.submit("SELECT 1", Sites.ALL);
        simulation.userName = "limited";
        simulation.limits = UserLimits.parse(Map.of(limitName, "3000"));
        Submission limited = simulation.submit("SELECT 1", Sites.ALL);

        simulation.runFor(Duration.ofSeconds(1));
        assertThat(limited.outcome).isNotDone();
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(limited.getError().getCode()).isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED);
        assertThat(limited.getError()).hasMessageContaining(limitName + "=3000");
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(unlimited.outcome).isCompleted();
    }

    @Test
    @ExpectedToFail(value = "election_loses_query_costs", withExceptions = AssertionError.class)
    void inheritedRunKeepsItsCosts() {
        assertThat(measureHubCpuMicros(true)).isGreaterThan(measureHubCpuMicros(false) / 2);
    }

    @Test
    void floodThatHoldsEverySlotDoesNotDelayAnotherUsersBurst() {
        simulation.hubs.transferTime = Duration.ofMinutes(2);
        simulation.hubs.fragmentCostPerHeartbeat = HEARTBEAT_COST;
        List<Submission> flood = submitBurst("heavy", 300);
        simulation.runFor(Duration.ofSeconds(5));

        simulation.hubs.transferTime = Duration.ofMillis(100);
        List<Submission> burst = submitBurst("light", 60);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(burst).allSatisfy(query -> assertThat(query.outcome).isCompleted());
        assertThat(flood).allSatisfy(query -> assertThat(query.outcome).isNotDone());
    }

    private List<Submission> submitBurst(String userName, int queryCount) {
        simulation.userName = userName;
        return IntStream.range(0, queryCount)
                .mapToObj(index -> simulation.submit("SELECT '%s', %d".formatted(userName, index), Sites.ALL))
                .toList();
    }

    private static long measureHubCpuMicros(boolean replacesLeader) {
        TestingSimulation cluster = new TestingSimulation(1, 3, Map.of());
        cluster.hubs.fragmentCostPerHeartbeat = HEARTBEAT_COST;
        cluster.hubs.transferTime = Duration.ofSeconds(10);
        Submission submission = cluster.submit("SELECT 1", Sites.ALL);
        cluster.runFor(Duration.ofSeconds(2));
        if (replacesLeader) {
            cluster.replaceLeader();
        }
        cluster.runFor(Duration.ofSeconds(15));
        return submission.query.meter().getUsage().cost().hubCpuMicros();
    }
}
