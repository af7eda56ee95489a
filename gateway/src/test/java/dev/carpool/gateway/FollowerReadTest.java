package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower learns of a commit shortly after the leader has acknowledged it, so each test asks it many times. */
class FollowerReadTest {
    private static final int ROUND_COUNT = 60;

    private static TestingCoordinators cluster;
    private static int leader;
    private static int follower;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 3, Map.of());
        leader = cluster.getLeaderIndex(0);
        follower = (leader + 1) % 3;
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void listsViewThatLeaderCommitted() {
        for (int round = 0; round < ROUND_COUNT; round++) {
            String name = "view_" + round;
            String body = "{\"sql\": \"CREATE VIEW %s AS SELECT 1 AS n\"}".formatted(name);
            assertThat(cluster.send(leader, "ann", "POST", "/v1/views", body).status())
                    .isEqualTo(200);

            assertThat(cluster.send(follower, "ann", "GET", "/v1/tables", "")
                            .body()
                            .findValuesAsText("name"))
                    .contains(name);
        }
    }

    @Test
    void returnsOutcomeThatLeaderReturned() {
        for (int round = 0; round < ROUND_COUNT; round++) {
            String queryId = cluster.submitQuery(leader, Map.of("sql", "SELECT 1"));
            cluster.awaitQuery(leader, queryId);

            assertThat(cluster.send(follower, "ann", "GET", "/v1/queries/" + queryId, "")
                            .body()
                            .get("state")
                            .asText())
                    .isEqualTo("succeeded");
        }
    }

    @Test
    void findsKeyThatLeaderAcknowledgedAlthoughCompilationFails() {
        for (int round = 0; round < ROUND_COUNT; round++) {
            String key = "key-" + round;
            cluster.submitQuery(leader, Map.of("sql", "SELECT 1", "idempotency_key", key));

            assertThat(cluster.post(follower, "ann", Map.of("sql", "SELEC 1", "idempotency_key", key))
                            .status())
                    .isEqualTo(409);
        }
    }

    @Test
    void describesViewThatLeaderCommitted() throws SQLException {
        try (Connection writer = cluster.connect(leader, "");
                Connection reader = cluster.connect(follower, "prepareThreshold=0")) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                writer.createStatement()
                        .execute("DROP VIEW IF EXISTS latest; CREATE VIEW latest AS SELECT 1 AS c" + round);

                assertThat(reader.prepareStatement("TABLE latest").getMetaData().getColumnName(1))
                        .isEqualTo("c" + round);
            }
        }
    }
}
