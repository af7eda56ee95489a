package dev.carpool.gateway;

import static dev.carpool.gateway.CoordinatorFailureTest.runQueries;
import static dev.carpool.gateway.TestingCoordinators.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.core.ErrorCode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HistoryReplayTest {
    @Test
    void restartRepeatsNoOutcomeAndSkipsNoneOfALeaderWithASlowClock(@TempDir Path directory) throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            runQueries(cluster, 0, 3);
            cluster.stopNode(0);
            long byteCount = countHistoryBytes(cluster);
            cluster.startNode(0);
            cluster.awaitHealthy(0);
            long repeatedByteCount = countHistoryBytes(cluster) - byteCount;
            cluster.scheduler.isHolding = true;
            String queryId = cluster.submitQuery(0, Map.of("sql", "SELECT 1"));
            waitUntil("the query runs", () -> !cluster.scheduler.heldExecutions.isEmpty());
            long slowClockMs = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
            QueryLog log = cluster.getServices(0).log();

            log.commit(new Command.Finish(
                    Long.parseLong(queryId),
                    log.findLeaderTerm().orElseThrow(),
                    log.getTable().findMembership().orElseThrow().version(),
                    new Outcome.Failed(slowClockMs, ErrorCode.QUERY_CANCELED, "timeout", null, null)));

            assertThat(cluster.send(0, "ann", "GET", "/v1/history?state=failed", "")
                            .body()
                            .findValuesAsText("query_id"))
                    .containsExactly(queryId);
            assertThat(repeatedByteCount).isZero();
        }
    }

    private static long countHistoryBytes(TestingCoordinators cluster) {
        File history = cluster.getConfig(0).dataDirectory().resolve("history").toFile();
        return Stream.of(history.listFiles()).mapToLong(File::length).sum();
    }
}
