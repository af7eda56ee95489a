package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A table with only a timestamp, in a cluster that was created without hidden dates. */
class HiddenDateIT {
    private static final String SQL =
            "SELECT sum(amount) FROM sales WHERE site_id < 3 AND sold_at >= '2026-03-02 12:00'";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    @Timeout(180)
    void getsItsHiddenDateOnceNoSiteIsOffline() throws Exception {
        try (TestingCluster chain = new TestingCluster(directory)) {
            configureWithoutHiddenDates(chain);
            ClusterFile nodes = chain.cluster.readClusterFile();
            ClusterFile.Node coordinator = nodes.getNode("coordinator-1");
            chain.cluster.startNodes(Stream.of("coordinator-1", "hub-1", "site-0", "site-1", "site-2")
                    .map(nodes::getNode)
                    .toList());
            assertThat(runQuery(chain, SQL)).hasToString("[[\"24\"]]");

            chain.cluster.stopNode(chain.cluster.readClusterFile().getNode("site-2"));
            chain.cluster.startNode("site-3");
            assertThat(runQuery(chain, "SELECT sum(amount) FROM sales WHERE site_id = 3"))
                    .hasToString("[[\"15\"]]");
            assertThat(runQuery(chain, SQL)).hasToString("[[\"24\"]]");
            assertThat(runQuery(chain, "EXPLAIN " + SQL).toString()).contains("dates: all");

            chain.cluster.startNode("site-2");
            while (chain.send(coordinator, "/v1/catalog", null).path("version").asLong() == 0) {
                Thread.sleep(100);
            }
            assertThat(runQuery(chain, SQL)).hasToString("[[\"24\"]]");
            assertThat(runQuery(chain, "EXPLAIN " + SQL).toString())
                    .contains("2026-03-03")
                    .doesNotContain("dates: all");
            new ClusterSchema(chain.clusterDirectory, _ -> {})
                    .setSchema(directory.resolve("schema.sql"), Map.of(), false, false);
            assertThat(chain.send(coordinator, "/v1/catalog", null)
                            .path("version")
                            .asLong())
                    .isEqualTo(1);
        }
    }

    private void configureWithoutHiddenDates(TestingCluster chain) throws IOException {
        Path schemaFile = Files.writeString(
                directory.resolve("schema.sql"),
                "CREATE TABLE sales (site_id integer, sold_at timestamptz, amount bigint, PRIMARY KEY (site_id, sold_at));");
        for (int siteId = 1; siteId <= 3; siteId++) {
            Files.writeString(
                    Files.createDirectories(directory.resolve("data/site_" + siteId))
                            .resolve("sales.csv"),
                    """
                    site_id,sold_at,amount
                    %1$d,2026-03-01 13:00Z,1
                    %1$d,2026-03-02 11:00Z,2
                    %1$d,2026-03-02 13:00Z,4
                    %1$d,2026-03-03 11:00Z,8
                    """.formatted(siteId));
        }
        chain.cluster.configure(new LocalClusterOptions(schemaFile, directory.resolve("data"), 1, 1, null, Map.of()));
        chain.clusterDirectory.updateNodeFiles(
                "catalog",
                chain.clusterDirectory.findWrittenCatalog().orElseThrow().withoutDateKeys());
    }

    private static JsonNode runQuery(TestingCluster chain, String sql) throws IOException, InterruptedException {
        ClusterFile.Node coordinator = chain.cluster.readClusterFile().getNode("coordinator-1");
        String queryId = chain.send(coordinator, "/v1/queries", Map.of("sql", sql))
                .path("query_id")
                .asText();
        return chain.send(coordinator, "/v1/queries/" + queryId + "?wait_ms=60000", null)
                .path("rows");
    }
}
