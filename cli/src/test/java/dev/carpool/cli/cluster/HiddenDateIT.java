package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table with only a timestamp, in a cluster that was created without hidden dates. */
class HiddenDateIT {
    private static final String SCHEMA =
            "CREATE TABLE sales (site_id integer, sold_at timestamptz, amount bigint, PRIMARY KEY (site_id, amount));";
    private static final String STORE_SQL = "SELECT sum(amount) FROM sales WHERE site_id = 4";
    private static final String SQL =
            "SELECT sum(amount) FROM sales WHERE site_id < 3 AND sold_at >= '2026-03-02 12:00'";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    @Timeout(180)
    void getsItsHiddenDateOnceNoSiteIsOffline() throws Exception {
        try (TestingCluster chain = new TestingCluster(directory)) {
            configureWithoutHiddenDates(chain, Map.of());
            startNodes(chain, "coordinator-1", "hub-1", "site-0", "site-1", "site-2");
            assertThat(runQuery(chain, SQL)).hasToString("[[\"24\"]]");

            chain.cluster.stopNode(chain.cluster.readClusterFile().getNode("site-2"));
            chain.cluster.startNode("site-3");
            assertThat(runQuery(chain, "SELECT sum(amount) FROM sales WHERE site_id = 3"))
                    .hasToString("[[\"15\"]]");
            assertThat(runQuery(chain, SQL)).hasToString("[[\"24\"]]");
            assertThat(runQuery(chain, "EXPLAIN " + SQL).toString()).contains("dates: all");

            chain.cluster.startNode("site-2");
            awaitConversion(chain);
            assertThat(runQuery(chain, SQL)).hasToString("[[\"24\"]]");
            assertThat(runQuery(chain, "EXPLAIN " + SQL).toString())
                    .contains("2026-03-03")
                    .doesNotContain("dates: all");
            new ClusterSchema(chain.clusterDirectory, _ -> {})
                    .setSchema(directory.resolve("schema.sql"), Map.of(), false, false);
            assertThat(getCatalogVersion(chain)).isEqualTo(1);
        }
    }

    @Test
    @Timeout(180)
    void doesNotWaitForASiteThatIsOfflineForLongerThanTheHistory() throws Exception {
        try (TestingCluster chain = new TestingCluster(directory)) {
            configureWithoutHiddenDates(chain, Map.of("site.history_retention_s", "10"));
            startNodes(chain, "coordinator-1", "hub-1", "site-0", "site-1", "site-2");

            awaitConversion(chain);
            chain.cluster.startNode("site-3");

            assertThat(runQuery(chain, "SELECT sum(amount) FROM sales WHERE sold_at >= '2026-03-02 12:00'"))
                    .hasToString("[[\"36\"]]");
        }
    }

    @Test
    @Timeout(180)
    void keepsTheRetainedDataOfAStalledSite() throws Exception {
        try (TestingPostgres server = startStore("sold_at timestamptz,");
                TestingCluster chain = new TestingCluster(directory)) {
            configureWithoutHiddenDates(chain, server);
            startNodes(chain, "coordinator-1", "hub-1", "site-0", "site-4");
            assertThat(runQuery(chain, STORE_SQL)).hasToString("[[\"16\"]]");

            server.stopImmediately();
            while (!chain.send(getNode(chain, "site-4"), "/v1/source_health", null)
                    .hasNonNull("stall_cause")) {
                Thread.sleep(100);
            }
            startNodes(chain, "site-1", "site-2", "site-3");
            awaitConversionOrLog(chain, "site_ids=[4]");

            assertThat(getCatalogVersion(chain)).isZero();
        }
    }

    @Test
    @Timeout(180)
    void waitsForAStoreThatLacksTheTimestamp() throws Exception {
        try (TestingPostgres server = startStore("");
                TestingCluster chain = new TestingCluster(directory)) {
            configureWithoutHiddenDates(chain, server);
            chain.cluster.start();
            awaitConversionOrLog(chain, "site_ids=[4]");
            assertThat(runQuery(chain, STORE_SQL)).hasToString("[[\"16\"]]");

            try (Connection connection = server.connect()) {
                Database.execute(connection, "ALTER TABLE sales ADD sold_at timestamptz DEFAULT '2026-03-03 10:00Z'");
            }
            awaitConversion(chain);
            assertThat(runQuery(chain, STORE_SQL + " AND sold_at >= '2026-03-02'"))
                    .hasToString("[[\"16\"]]");
        }
    }

    @Test
    @Timeout(180)
    void restoreFromBeforeTheConversionNeedsNoSchemaChange() throws Exception {
        try (TestingCluster chain = new TestingCluster(directory)) {
            configureWithoutHiddenDates(chain, Map.of());
            List<String> centralNames = List.of("coordinator-1", "hub-1");
            startNodes(chain, "coordinator-1", "hub-1", "site-0", "site-1", "site-2");
            assertThat(runQuery(chain, SQL)).hasToString("[[\"24\"]]");
            for (String name : centralNames) {
                chain.cluster.stopNode(getNode(chain, name));
                RestoreTestBase.copyDirectory(chain.clusterDirectory.getNodeDirectory(name), directory.resolve(name));
            }
            chain.cluster.start();
            awaitConversion(chain);
            assertThat(runQuery(chain, SQL)).hasToString("[[\"24\"]]");

            chain.cluster.stop();
            for (String name : centralNames) {
                FileUtils.deleteFully(chain.clusterDirectory.getNodeDirectory(name));
                Files.move(directory.resolve(name), chain.clusterDirectory.getNodeDirectory(name));
            }
            assertThatThrownBy(chain.cluster::start).hasMessageContaining("confirm-restore");
            new ClusterRestore(chain.clusterDirectory, _ -> {}).confirmRestore(null, false);

            assertThat(runQuery(chain, "SELECT sum(amount) FROM sales WHERE sold_at < '2026-03-03'"))
                    .hasToString("[[\"21\"]]");
            assertThat(getCatalogVersion(chain)).isEqualTo(1);
            assertThat(runQuery(chain, SQL)).hasToString("[[\"24\"]]");
        }
    }

    @Test
    @Timeout(180)
    @ExpectedToFail(value = "converted_table_is_not_retained_again", withExceptions = AssertionError.class)
    void servesASiteThatGoesOfflineAfterTheConversion() throws Exception {
        try (TestingCluster chain = new TestingCluster(directory)) {
            configureWithoutHiddenDates(chain, Map.of());
            startNodes(chain, "coordinator-1", "hub-1", "site-0", "site-1", "site-2");
            runQuery(chain, SQL);
            startNodes(chain, "site-3");
            awaitConversion(chain);
            chain.cluster.stopNode(getNode(chain, "site-2"));

            assertThat(runQuery(chain, SQL, 10_000)).hasToString("[[\"24\"]]");
        }
    }

    private static TestingPostgres startStore(String timestampSql) throws SQLException {
        TestingPostgres server = TestingPostgres.start("wal_level=logical", "max_slot_wal_keep_size=10GB");
        try (Connection connection = server.connect()) {
            Database.execute(
                    connection,
                    "CREATE TABLE sales (site_id integer, %s amount bigint, PRIMARY KEY (site_id, amount));"
                                    .formatted(timestampSql)
                            + "INSERT INTO sales (site_id, amount) VALUES (4, 16)");
        }
        return server;
    }

    private static void awaitConversion(TestingCluster chain) throws IOException, InterruptedException {
        while (getCatalogVersion(chain) == 0) {
            Thread.sleep(100);
        }
    }

    private static void awaitConversionOrLog(TestingCluster chain, String reason)
            throws IOException, InterruptedException {
        Path logFile = chain.cluster.getLogFile(getNode(chain, "coordinator-1"));
        while (getCatalogVersion(chain) == 0
                && Files.readAllLines(logFile).stream()
                        .noneMatch(line -> line.contains("hidden dates") && line.contains(reason))) {
            Thread.sleep(100);
        }
    }

    private static long getCatalogVersion(TestingCluster chain) throws IOException, InterruptedException {
        return chain.send(getNode(chain, "coordinator-1"), "/v1/catalog", null)
                .path("version")
                .asLong();
    }

    private static ClusterFile.Node getNode(TestingCluster chain, String name) throws IOException {
        return chain.cluster.readClusterFile().getNode(name);
    }

    private static void startNodes(TestingCluster chain, String... names) throws IOException, InterruptedException {
        chain.cluster.startNodes(
                Stream.of(names).map(chain.cluster.readClusterFile()::getNode).toList());
    }

    private void configureWithoutHiddenDates(TestingCluster chain, TestingPostgres store) throws IOException {
        configureWithoutHiddenDates(
                chain, Map.of("source.4", "postgresql://postgres@127.0.0.1:%d/postgres".formatted(store.getPort())));
    }

    private void configureWithoutHiddenDates(TestingCluster chain, Map<String, String> settings) throws IOException {
        Path schemaFile = Files.writeString(directory.resolve("schema.sql"), SCHEMA);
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
        chain.cluster.configure(new LocalClusterOptions(schemaFile, directory.resolve("data"), 1, 1, null, settings));
        chain.clusterDirectory.updateNodeFiles(
                "catalog",
                chain.clusterDirectory.findWrittenCatalog().orElseThrow().withoutDateKeys());
    }

    private static JsonNode runQuery(TestingCluster chain, String sql) throws IOException, InterruptedException {
        return runQuery(chain, sql, 60_000);
    }

    private static JsonNode runQuery(TestingCluster chain, String sql, int timeoutMs)
            throws IOException, InterruptedException {
        ClusterFile.Node coordinator = chain.cluster.readClusterFile().getNode("coordinator-1");
        String queryId = chain.send(coordinator, "/v1/queries", Map.of("sql", sql, "timeout_ms", timeoutMs))
                .path("query_id")
                .asText();
        return chain.send(coordinator, "/v1/queries/" + queryId + "?wait_ms=60000", null)
                .path("rows");
    }
}
