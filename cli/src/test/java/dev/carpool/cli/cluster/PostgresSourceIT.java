package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator and an analyst see of a store's own database, whose schema file is its dump. */
class PostgresSourceIT {
    private static final int STORE_COUNT = 3;
    private static final String SCHEMA = """
            CREATE SCHEMA pos; CREATE TYPE pos.kind AS ENUM ('sale', 'refund'); CREATE DOMAIN pos.price AS numeric(8,2);
            CREATE TABLE pos.sales (kind pos.kind, id bigint GENERATED ALWAYS AS IDENTITY, day date, amount pos.price DEFAULT 0,
                PRIMARY KEY (kind, id)) PARTITION BY LIST (kind);
            CREATE TABLE pos.refunds PARTITION OF pos.sales FOR VALUES IN ('refund');
            CREATE TABLE pos.others PARTITION OF pos.sales FOR VALUES IN ('sale');
            CREATE TABLE pos.log (kinds pos.kind[], tags text[], body jsonb, image bytea); ALTER TABLE pos.log REPLICA IDENTITY FULL;
            CREATE TABLE pos.coupons (id serial PRIMARY KEY);
            CREATE UNLOGGED TABLE pos.scratch (id int, twice int GENERATED ALWAYS AS (2 * id) STORED);
            CREATE VIEW pos.entries AS TABLE pos.log;
            CREATE RULE twice AS ON DELETE TO pos.entries DO INSTEAD (DELETE FROM pos.log; DELETE FROM pos.log);
            CREATE PROCEDURE pos.clear() BEGIN ATOMIC DELETE FROM pos.log; DELETE FROM pos.log; END""";
    private static final String INSERTS = """
            INSERT INTO pos.sales (kind, day, amount) VALUES ('sale', '2024-01-01', 2.5), ('refund', '2024-01-02', -1);
            INSERT INTO pos.log VALUES ('{refund,NULL}', '{"a b",""}', '{"b": 1.0, "a": ["x\\ty"]}', '\\x00ff')""";

    @Test
    void followsDumpedSchemaAndReportsStall(@TempDir Path directory) throws Exception {
        try (TestingPostgres server = TestingPostgres.start("wal_level=logical", "max_slot_wal_keep_size=10GB");
                Connection store = server.connect();
                TestingCluster testing = new TestingCluster(directory)) {
            String url = "postgresql://%s@127.0.0.1:%d/postgres".formatted(TestingPostgres.USER, server.getPort());
            Path schemaFile = directory.resolve("dump.sql");
            Database.execute(store, SCHEMA);
            assertThat(new ProcessBuilder(
                                    server.getBinaryDirectory()
                                            .resolve("pg_dump")
                                            .toString(),
                                    "--schema-only",
                                    url)
                            .redirectOutput(schemaFile.toFile())
                            .start()
                            .waitFor())
                    .isZero();
            Database.execute(store, "DROP TABLE pos.coupons; " + INSERTS);
            List<String> messages = new ArrayList<>();
            LocalCluster cluster = new LocalCluster(testing.clusterDirectory.resolve(""), messages::add);
            cluster.configure(new LocalClusterOptions(
                    schemaFile, null, 1, 1, null, Map.of("source.1", url, "snapshot.interval_ms", "200")));
            LocalSlots slots = new LocalSlots(
                    testing.clusterDirectory, cluster.readClusterFile().nodes(), messages::add);
            slots.recordNewSlots();
            cluster.start();
            assertThat(messages).anyMatch(message -> message.contains("table \"scratch\" is unlogged"));

            try (Connection carpool = testing.connect()) {
                Database.execute(store, INSERTS + "; UPDATE pos.log SET kinds = '{sale}'; DROP TABLE pos.refunds");
                requireCurrentVersion(carpool);
                for (String sql : List.of(
                        "SELECT kind, sum(amount) FROM pos.sales GROUP BY 1",
                        "SELECT kinds, tags, body, image FROM pos.log")) {
                    assertThat(Database.query(carpool, sql, row -> Database.getTexts(row, 1)))
                            .isEqualTo(Database.query(store, sql, row -> Database.getTexts(row, 1)));
                }

                declareAbsentTable(testing, carpool);

                Database.execute(store, "UPDATE pos.sales SET day = 'infinity'");
                requireCurrentVersion(carpool);
                Database.execute(carpool, "SET statement_timeout = '5s'");
                assertThatThrownBy(() -> TestingCluster.queryLong(carpool, "SELECT count(*) FROM sales"))
                        .hasMessageContainingAll("Sources are stalled: site_ids=[1]", "column \"day\"")
                        .hasMessageNotContaining("infinity");
            }
            JsonNode site = testing.send(cluster.readClusterFile().getNode("coordinator-1"), "/v1/status", null)
                    .at("/sites/1");
            assertThat(site.path("stall_cause").asText()).contains("column \"day\"");
            assertThat(site.path("absent_tables")).map(JsonNode::asText).containsExactly("coupons");

            assertThat(Files.getPosixFilePermissions(testing.clusterDirectory.resolve("logs")))
                    .isEqualTo(PosixFilePermissions.fromString("rwx------"));

            cluster.stop();
            assertThat(messages.getLast()).contains("pg_drop_replication_slot('carpool_site_1')");
            slots.dropNewSlots();
            assertThat(TestingCluster.queryLong(store, "SELECT count(*) FROM pg_replication_slots"))
                    .isZero();
        }
    }

    private static void declareAbsentTable(TestingCluster testing, Connection carpool) throws Exception {
        String sql = "SELECT count(*) FROM coupons";
        List<String> lines = new ArrayList<>();
        ClusterAbsences absences = new ClusterAbsences(testing.clusterDirectory, lines::add);
        assertThat(absences.declareAbsences(null, false)).isFalse();
        assertThat(lines).contains("site 1 lacks coupons");
        assertThatThrownBy(() -> TestingCluster.queryLong(carpool, sql))
                .hasMessageContainingAll("site 1", "coupons", "absent_tables.1");

        absences.declareAbsences(null, true);

        assertThat(TestingCluster.queryLong(carpool, sql)).isZero();
        assertThat(testing.clusterDirectory.readSpec().settings()).containsEntry("absent_tables.1", "coupons");
        assertThat(NodeFile.read(testing.clusterDirectory.getNodeFile("site-1"))
                        .settings()
                        .values())
                .containsEntry("absent_tables.1", "coupons");
    }

    /** The stores write each number in turn, so the numbers of an exact snapshot have no gap. */
    @Test
    void snapshotsStayOrderedWhileAllStoresCreatePartitions(@TempDir Path directory) throws Exception {
        String schemaSql = "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id)";
        String gapSql = "SELECT coalesce(max(id) + 1, 0) - count(*) FROM events";
        try (TestingPostgres server = TestingPostgres.start("wal_level=logical", "max_slot_wal_keep_size=10GB");
                Connection admin = server.connect();
                TestingCluster testing = new TestingCluster(directory);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Map<String, String> settings = new HashMap<>();
            for (int siteId = 1; siteId <= STORE_COUNT; siteId++) {
                Database.execute(admin, "CREATE DATABASE store_" + siteId);
                executeAtStore(server, siteId, schemaSql);
                settings.put(
                        "source." + siteId,
                        "postgresql://%s@127.0.0.1:%d/store_%d"
                                .formatted(TestingPostgres.USER, server.getPort(), siteId));
            }
            LocalCluster cluster = new LocalCluster(testing.clusterDirectory.resolve(""), _ -> {});
            cluster.configure(new LocalClusterOptions(
                    Files.writeString(directory.resolve("schema.sql"), schemaSql), null, 1, 1, null, settings));
            cluster.start();

            try (Connection carpool = testing.connect()) {
                assertThat(TestingCluster.queryLong(carpool, gapSql)).isZero();
                Future<?> writer = executor.submit(() -> {
                    for (int id = 0; id < 600; id++) {
                        int firstId = id - id % 60;
                        executeAtStore(server, id % STORE_COUNT + 1, """
                                CREATE TABLE IF NOT EXISTS events_%1$d PARTITION OF events FOR VALUES FROM (%1$d) TO (%2$d);
                                INSERT INTO events VALUES (%3$d); SELECT pg_sleep(0.01)""".formatted(firstId, firstId + 60, id));
                    }
                    return null;
                });
                while (!writer.isDone()) {
                    requireCurrentVersion(carpool);
                    assertThat(TestingCluster.queryLong(carpool, gapSql)).isZero();
                }
                writer.get();
                requireCurrentVersion(carpool);
                assertThat(TestingCluster.queryLong(carpool, "SELECT count(*) FROM events"))
                        .isEqualTo(600);
            }
        }
    }

    private static void executeAtStore(TestingPostgres server, int siteId, String sql) throws SQLException {
        try (Connection store = server.connect("store_" + siteId)) {
            Database.execute(store, sql);
        }
    }

    private static void requireCurrentVersion(Connection carpool) throws SQLException {
        Database.execute(
                carpool, "SET carpool.min_version = " + ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    }
}
