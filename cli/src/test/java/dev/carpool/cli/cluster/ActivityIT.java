package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The system tables and the sites' metrics, on a cluster that loses a site. */
@Timeout(600)
class ActivityIT {
    @Test
    void tablesAndMetricsNameALostSiteAndTheWaitForIt(@TempDir Path directory) throws Exception {
        try (TestingCluster testing = new TestingCluster(directory)) {
            testing.start(1, 1, 1, 2);
            new ClusterUsers(testing.clusterDirectory)
                    .setUser(new Account("north", "analyst", 0, Map.of(), List.of(1), null));
            try (Connection operator = testing.connect();
                    Statement waiting = operator.createStatement()) {
                Database.execute(operator, "/* cold */ SELECT sum(amount) FROM sales");
                assertThat(
                                queryRows(
                                        operator,
                                        "SELECT bytes > 0, transfer_ms > 0, site_wait_ms, queue_ms + planning_ms + transfer_ms + execution_ms <= wait_ms FROM carpool.queries WHERE comment = 'cold'"))
                        .containsExactly("t|t|0|t");
                assertThat(
                                queryRows(
                                        operator,
                                        "SELECT site_id, state, hubs, unavailable_since FROM carpool.sites WHERE site_id > 0 ORDER BY 1"))
                        .containsExactly("1|connected|{hub-1}|null", "2|connected|{hub-1}|null");
                Database.execute(operator, "SET ROLE north");
                assertThat(queryRows(operator, "SELECT max(site_id) FROM carpool.sites"))
                        .containsExactly("1");
                Database.execute(operator, "RESET ROLE");

                ProcessHandle site = ProcessHandle.of(Objects.requireNonNull(testing.cluster
                                .readClusterFile()
                                .getNode("site-2")
                                .pid()))
                        .orElseThrow();
                Processes.stop(List.of(site));
                while (queryRows(
                                operator,
                                "SELECT 1 FROM carpool.sites WHERE state = 'disconnected' AND unavailable_since IS NOT NULL")
                        .isEmpty()) {
                    Thread.sleep(100);
                }
                waiting.setQueryTimeout(3);
                assertThatThrownBy(() -> waiting.execute("/* cancelled */ SELECT sum(sale_id * amount) FROM sales"))
                        .hasMessageContaining("user request");
                assertThat(
                                queryRows(
                                        operator,
                                        "SELECT state, awaited_sites, site_wait_ms > 0, bytes IS NOT NULL FROM carpool.queries WHERE comment = 'cancelled' AND 2 = ANY(awaited_sites)"))
                        .containsExactly("cancelled|{2}|t|t");
            }
            assertThat(readMetrics(testing.cluster.readClusterFile()))
                    .containsPattern("carpool_site_lag_seconds\\{site=\"1\"} \\d")
                    .contains("carpool_site_unavailable_seconds{site=\"1\"} 0.0")
                    .containsPattern("carpool_site_unavailable_seconds\\{site=\"2\"} [1-9]");
        }
    }

    private static List<String> queryRows(Connection connection, String sql) throws SQLException {
        return Database.query(connection, sql, row -> String.join("|", Database.getTexts(row, 1)));
    }

    private static String readMetrics(ClusterFile cluster) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                            HttpRequest.newBuilder(URI.create(
                                            cluster.getNode("coordinator-1").httpUrl() + "/metrics"))
                                    .header("Authorization", "Bearer " + cluster.token())
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }
}
