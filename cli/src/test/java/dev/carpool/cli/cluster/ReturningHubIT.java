package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The primary hub of an offline site returns, and gets the reference tables without their history. */
class ReturningHubIT {
    private static final int PRODUCT_COUNT = 5000;
    private static final int REWRITE_COUNT = 15;
    private static final String JOIN = "SELECT p.name FROM sales s JOIN products p ON p.product_id = s.sale_id";

    @TempDir
    Path directory;

    private TestingCluster chain;

    @Test
    @Timeout(180)
    void joinOnTheOfflineSiteHasTheReferenceRowsOfItsLastVersion() throws Exception {
        try (TestingCluster started = new TestingCluster(directory)) {
            chain = started;
            chain.writeSite(1, 1);
            chain.start(1, 2, Map.of("transfer.max_mib", "1", "retention.materialization", "always"));
            ClusterFile nodes = chain.cluster.readClusterFile();
            String expectedName =
                    runQuery(JOIN, rewriteProducts(0)).at("/rows/0/0").asText();
            assertThat(expectedName).hasSize(36);
            for (String hub : List.of("hub-1", "hub-2")) {
                while (!hasColumns(nodes.getNode(hub))) {
                    Thread.sleep(100);
                }
            }
            String primary = chain.getMembership().membership().topology().shards().stream()
                    .filter(shard -> shard.sites().contains(1))
                    .findFirst()
                    .orElseThrow()
                    .replicas()
                    .getFirst();
            chain.cluster.stopNode(nodes.getNode("site-1"));
            chain.cluster.stopNode(nodes.getNode(primary));
            long version = 0;
            for (int seed = 1; seed <= REWRITE_COUNT; seed++) {
                version = rewriteProducts(seed);
                runQuery("SELECT max(name) FROM products", version);
            }

            chain.cluster.startNode(primary);
            runQuery("SELECT min(name) FROM products", version);

            JsonNode answer = runQuery(JOIN + " WHERE s.sale_id > 0", 0);
            assertThat(answer.path("rows").toString()).isEqualTo("[[\"%s\"]]".formatted(expectedName));
        }
    }

    private static boolean hasColumns(ClusterFile.Node hub) {
        String[] names = hub.dataDirectory().resolve("retained/site-1").toFile().list();
        return names != null && Stream.of(names).anyMatch(name -> name.endsWith(".segments"));
    }

    /** Gives every product a random name, and returns the commit's version. */
    private long rewriteProducts(int seed) throws IOException, InterruptedException {
        Random random = new Random(seed);
        List<?> changes = IntStream.range(0, PRODUCT_COUNT)
                .mapToObj(id -> Map.of("product_id", id, "name", new UUID(random.nextLong(), random.nextLong())))
                .map(row -> Map.of("table", "products", "operation", "upsert", "row", row))
                .toList();
        return send("site-0", "/v1/transactions", Map.of("changes", changes))
                .path("commit_version")
                .asLong();
    }

    private JsonNode runQuery(String sql, long minVersion) throws IOException, InterruptedException {
        JsonNode submission = send(
                "coordinator-1", "/v1/queries", Map.of("sql", sql, "min_version", minVersion, "timeout_ms", 50_000));
        JsonNode answer = send(
                "coordinator-1",
                "/v1/queries/%s?wait_ms=60000"
                        .formatted(submission.path("query_id").asText()),
                null);
        assertThat(answer.path("state").asText()).as(answer.toString()).isEqualTo("succeeded");
        return answer;
    }

    private JsonNode send(String nodeName, String path, Object body) throws IOException, InterruptedException {
        return chain.send(chain.cluster.readClusterFile().getNode(nodeName), path, body);
    }
}
