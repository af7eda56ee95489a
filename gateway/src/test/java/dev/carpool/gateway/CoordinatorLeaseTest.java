package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.waitUntil;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CoordinatorLeaseTest {
    @Test
    void nodeWithoutALeaderStopsServingResultsAndSessions(@TempDir Path directory) throws IOException, SQLException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of());
                Connection ann = cluster.connect(0, "")) {
            String queryId = CoordinatorFailureTest.runQueries(cluster, 0, 1).getFirst();
            execute(ann, "BEGIN; DECLARE report CURSOR FOR SELECT id FROM items; FETCH 1 FROM report");

            cluster.stopNode(1);
            cluster.stopNode(2);
            waitUntil(
                    "the result is refused",
                    () -> cluster.awaitQuery(0, queryId).status() == 503);

            assertThat(getSqlState(ann, "FETCH 1 FROM report")).isEqualTo("57P03");
            assertThat(getSqlState(() -> cluster.connect(0, "").close())).isEqualTo("57P03");
            assertThat(cluster.send(0, "ann", "POST", "/v1/sessions", "{\"token\": \"ann\"}")
                            .status())
                    .isEqualTo(503);
            assertThat(cluster.send(0, "ann", "GET", "/v1/history", "").status())
                    .isEqualTo(503);
            assertThat(cluster.send(0, "ann", "GET", "/v1/status", "").status()).isEqualTo(200);

            cluster.startNode(1);
            cluster.awaitHealthy(0);
            waitUntil(
                    "the result is served", () -> cluster.awaitQuery(0, queryId).status() == 200);
        }
    }
}
