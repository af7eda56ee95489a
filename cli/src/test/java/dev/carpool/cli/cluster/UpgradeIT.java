package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the directories of killed clusters of earlier releases, which create-upgrade-fixture.sh has written. */
class UpgradeIT {
    private static final List<String> NODE_NAMES = List.of("coordinator-1", "hub-1", "site-0", "site-1", "site-2");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"720d456", "0ee5987"})
    void opensWholeAndChangesItsSchemaBeforeTheLastSiteIsUpgraded(String release) throws Exception {
        ClusterDirectory files = extractCluster(release);
        try (TestingCluster chain = new TestingCluster(directory)) {
            ClusterFile nodes = chain.cluster.readClusterFile();
            ClusterFile.Node coordinator = nodes.getNode("coordinator-1");
            chain.cluster.startNodes(
                    NODE_NAMES.subList(0, 4).stream().map(nodes::getNode).toList());

            JsonNode oldAnswer = chain.send(coordinator, "/v1/queries/1", null);
            assertThat(oldAnswer.path("rows")).hasToString("[[\"3.50\"]]");
            assertThatIOException()
                    .isThrownBy(() -> chain.send(
                            coordinator,
                            "/v1/queries",
                            Map.of("sql", "SELECT sum(amount) FROM sales", "idempotency_key", "query-1")))
                    .withMessageContainingAll("status=409", "belongs to query 1,");
            Map<String, Object> row = Map.of(
                    "site_id", 1, "sale_id", 1, "day", "2024-12-01", "product_id", 1, "amount", "1.25", "note", "n1");
            JsonNode retry = chain.send(
                    nodes.getNode("site-1"),
                    "/v1/transactions",
                    Map.of(
                            "idempotency_key",
                            "sale-1",
                            "changes",
                            List.of(Map.of("table", "sales", "operation", "upsert", "row", row))));
            assertThat(retry.path("commit_version").asLong())
                    .isBetween(2L, oldAnswer.path("snapshot_version").asLong());

            String schemaSql = Files.readString(files.resolve("schema.sql"))
                    .replace("numeric(10,2)", "numeric(12,3)")
                    .replace("note text", "points int DEFAULT 3");
            new ClusterSchema(files, _ -> {})
                    .setSchema(Files.writeString(directory.resolve("new.sql"), schemaSql), Map.of(), false, true);
            chain.cluster.start();

            String sql =
                    "SELECT name, count(*), sum(amount), sum(points) FROM sales JOIN products USING (product_id) GROUP BY 1";
            assertThat(chain.send(coordinator, "/v1/queries", Map.of("sql", sql))
                            .path("query_id")
                            .asText())
                    .isEqualTo("6");
            assertThat(chain.send(coordinator, "/v1/queries/6?wait_ms=60000", null)
                            .path("rows"))
                    .hasToString("[[\"milk\",\"4\",\"7.000\",\"12\"]]");
        }
    }

    /** The archive has no secrets, so this issues certificates and users, and keeps the rest of each node.json. */
    private ClusterDirectory extractCluster(String release) throws Exception {
        ClusterDirectory files = new ClusterDirectory(Files.createDirectory(directory.resolve("a cluster")));
        Path archive = directory.resolve("cluster.tar.gz");
        try (InputStream input = UpgradeIT.class.getResourceAsStream("cluster-" + release + ".tar.gz")) {
            Files.copy(input, archive);
        }
        assertThat(new ProcessBuilder(
                                "tar",
                                "-xzmf",
                                archive.toString(),
                                "-C",
                                files.resolve("").toString())
                        .start()
                        .waitFor())
                .isZero();
        Map<Path, ObjectNode> oldConfigs = new HashMap<>();
        for (String name : NODE_NAMES) {
            oldConfigs.put(files.getNodeFile(name), JsonFiles.read(files.getNodeFile(name), ObjectNode.class));
        }
        files.write(ClusterSpec.read(files.getSpecFile()));
        for (Map.Entry<Path, ObjectNode> old : oldConfigs.entrySet()) {
            JsonFiles.write(
                    old.getKey(),
                    old.getValue()
                            .set(
                                    "users",
                                    JsonFiles.read(old.getKey(), ObjectNode.class)
                                            .get("users")));
        }
        return files;
    }
}
