package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartTimeoutTest {
    private static final Duration TIMEOUT = Duration.ofHours(1);
    private static final Duration DOWNTIME = Duration.ofSeconds(3);

    @Test
    void timeoutCountsFromTheSubmissionAfterARestartByTheSlowestClock(@TempDir Path directory)
            throws IOException, InterruptedException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            cluster.scheduler.isHolding = true;
            cluster.submitQuery(0, Map.of("sql", "SELECT 1", "timeout_ms", TIMEOUT.toMillis()));
            TestingCoordinators.waitUntil("the query runs", () -> cluster.scheduler.heldExecutions.size() == 1);
            cluster.stopNode(0);
            Thread.sleep(DOWNTIME);

            cluster.startNode(0);

            TestingCoordinators.waitUntil("the query runs again", () -> cluster.scheduler.heldExecutions.size() == 2);
            assertThat(cluster.scheduler.lastHeldTimeout).isBetween(TIMEOUT.dividedBy(2), TIMEOUT.minus(DOWNTIME));

            // The hubs show that what looked like downtime was an offset of the restarted node's clock.
            cluster.scheduler.clockLead = TIMEOUT;
            cluster.scheduler
                    .heldExecutions
                    .getLast()
                    .completeExceptionally(new CarpoolException(ErrorCode.QUERY_CANCELED, "Query timed out"));

            TestingCoordinators.waitUntil(
                    "the query gets its remaining time", () -> cluster.scheduler.heldExecutions.size() == 3);
        }
    }
}
