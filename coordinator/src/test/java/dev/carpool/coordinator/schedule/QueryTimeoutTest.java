package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryTimeoutTest {
    @Test
    void errorNamesTheRequestedTimeout() {
        TestingSimulation simulation = new TestingSimulation(1, 1, Map.of());
        simulation.hubs.crashHub("hub-1");
        Submission submission = simulation.submit("SELECT 1", Sites.ALL);

        simulation.runFor(TestingSimulation.REQUESTED_TIMEOUT);

        assertThat(submission.getError())
                .hasMessageContaining("timeout_ms=" + TestingSimulation.REQUESTED_TIMEOUT.toMillis());
    }
}
