package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.core.query.CompiledQuery;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VolatileQueryTest {
    @ParameterizedTest
    @ValueSource(strings = {"full", "window"})
    void runsEachExecutionOfARandomQuery(String sharing) {
        assertThat(countResults(sharing, "SELECT random()")).isEqualTo(3);
    }

    @Test
    void sharesAQueryThatReadsTheSnapshotVersion() {
        assertThat(countResults("full", "SELECT " + CompiledQuery.SNAPSHOT_VERSION_TOKEN))
                .isEqualTo(1);
    }

    /** Submits a query twice in one window, and once more after those have finished. */
    private static long countResults(String sharing, String residualSql) {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of("sharing", sharing));
        simulation.submit(residualSql, Sites.ALL);
        simulation.submit(residualSql, Sites.ALL);
        simulation.runFor(Duration.ofSeconds(1));
        simulation.submit(residualSql, Sites.ALL);
        simulation.runFor(Duration.ofSeconds(1));
        return simulation.submissions.stream()
                .map(submission -> submission.outcome.resultNow().result().resultId())
                .distinct()
                .count();
    }
}
