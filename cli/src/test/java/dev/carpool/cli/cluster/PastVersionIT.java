package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A query with an as_of_version repeats the answer of that version, or fails with 72000. */
@Timeout(300)
class PastVersionIT extends RestoreTestBase {
    private static final String BY_NAME =
            "SELECT string_agg(name || ':' || total, ',' ORDER BY name) FROM (SELECT name, sum(amount * factor) AS total"
                    + " FROM sales JOIN products ON product_id = sale_id % 3 CROSS JOIN factors GROUP BY 1) t";

    @Test
    void everyAnswerIsRepeatedAfterLaterChangesAndRestarts() throws Exception {
        Random random = new Random(1);
        Map<Long, String> answers = new LinkedHashMap<>();
        try (Connection connection = testing.connect()) {
            execute(connection, "CREATE TABLE factors (factor int)");
            for (int round = 0; round < 12; round++) {
                commit("site-0", "products", "upsert", Map.of("product_id", round % 3, "name", "p" + round));
                commit("site-1", "sales", "delete", Map.of("site_id", 1, "sale_id", 2 + random.nextInt(6)));
                long version = commit(
                        "site-1",
                        "sales",
                        "upsert",
                        Map.of("site_id", 1, "sale_id", 1 + random.nextInt(7), "amount", random.nextInt(1000)));
                execute(
                        connection,
                        "TRUNCATE factors; INSERT INTO factors VALUES (%d); SET carpool.min_version = %d"
                                .formatted(round + 1, version));
                String answer = queryText(connection, BY_NAME);
                answers.put(getSnapshotVersion(connection), answer);
            }
        }
        for (String name : List.of("site-1", "hub-1", COORDINATOR)) {
            testing.cluster.stopNode(getNode(name));
            startNode(name);
        }

        assertThat(answers).hasSize(12);
        try (Connection connection = testing.connect();
                PreparedStatement statement = connection.prepareStatement(BY_NAME)) {
            execute(connection, "SET carpool.max_staleness = '1ms'");
            for (Map.Entry<Long, String> answer : answers.entrySet()) {
                execute(connection, "SET carpool.as_of_version = " + answer.getKey());
                ResultSet rows = statement.executeQuery();
                rows.next();
                assertThat(rows.getString(1)).isEqualTo(answer.getValue());
                assertThat(getSnapshotVersion(connection)).isEqualTo(answer.getKey());
                assertThat(queryText(connection, "SELECT now() = snapshot_time()"))
                        .isEqualTo("t");
            }
        }

        long version = answers.keySet().iterator().next();
        Map<String, Object> request = Map.of("sql", BY_NAME, "as_of_version", version, "idempotency_key", "key");
        String queryId = testing.send(getNode(COORDINATOR), "/v1/queries", request)
                .get("query_id")
                .asText();
        JsonNode answer = testing.send(getNode(COORDINATOR), "/v1/queries/" + queryId + "?wait_ms=60000", null);
        assertThat(answer.at("/rows/0/0").textValue()).isEqualTo(answers.get(version));
        assertThat(answer.get("snapshot_version").asLong()).isEqualTo(version);
        assertThat(testing.send(getNode(COORDINATOR), "/v1/queries", request)
                        .get("query_id")
                        .asText())
                .isEqualTo(queryId);
        assertThatThrownBy(() -> testing.send(
                        getNode(COORDINATOR),
                        "/v1/queries",
                        Map.of("sql", BY_NAME, "as_of_version", version + 1, "idempotency_key", "key")))
                .hasMessageContaining("23505");
    }

    @Test
    void versionIsRefusedWhereItsAnswerCouldDiffer() throws Exception {
        long version;
        try (Connection connection = testing.connect()) {
            execute(
                    connection,
                    "CREATE VIEW kept AS SELECT 1; CREATE VIEW replaced AS SELECT 1; CREATE TABLE swapped AS SELECT 1; CREATE TABLE spare AS SELECT 2; CREATE TABLE changed AS SELECT 1");
            assertThat(queryText(connection, "SELECT sum(amount) FROM sales, changed"))
                    .isEqualTo("1");
            version = getSnapshotVersion(connection);
            execute(
                    connection,
                    "DROP VIEW kept; CREATE VIEW kept AS SELECT 1; CREATE OR REPLACE VIEW replaced AS SELECT 2; CREATE VIEW added AS SELECT 1;"
                            + " DROP TABLE swapped; ALTER TABLE spare RENAME TO swapped; CREATE TABLE later AS SELECT 1");
            Path schemaFile = directory.resolve("schema.sql");
            Files.writeString(
                    schemaFile, Files.readString(schemaFile).replace("amount bigint", "amount numeric(22,2)"));
            new ClusterSchema(testing.clusterDirectory, _ -> {}).setSchema(schemaFile, Map.of(), false, true);

            execute(connection, "SET carpool.as_of_version = " + version);
            for (String sql : List.of("TABLE kept", "TABLE added", "TABLE changed", "SELECT max(sale_id) FROM sales")) {
                assertThat(queryText(connection, sql)).as(sql).isEqualTo("1");
            }
            for (String sql : List.of(
                    "TABLE replaced",
                    "TABLE swapped",
                    "TABLE later",
                    "SELECT sum(amount) FROM sales",
                    "TRUNCATE changed; TABLE changed",
                    "SET carpool.as_of_version = 1; SELECT 1",
                    "SET carpool.as_of_version = %d; SELECT 1".formatted(version + 3_600_000_000L))) {
                assertRefused(connection, sql);
            }
        }

        backUpNode(COORDINATOR);
        testing.querySum();
        testing.cluster.stopNode(getNode(COORDINATOR));
        restoreNode(COORDINATOR);
        startAndAcceptLoss();
        try (Connection connection = testing.connect()) {
            assertRefused(connection, "SET carpool.as_of_version = %d; TABLE kept".formatted(version));
        }
    }

    @Test
    void grantedViewRevealsNothingThroughAPastVersionOrASchemaChange() throws Exception {
        try (Connection owner = testing.connect()) {
            execute(
                    owner,
                    "CREATE USER ana PASSWORD 'secret'; CREATE TABLE readers AS SELECT 'ana' AS name;"
                            + " CREATE VIEW own_sales AS SELECT sale_id FROM sales WHERE current_user IN (TABLE readers);"
                            + " CREATE VIEW all_sales AS SELECT sale_id FROM sales WHERE amount > 0; GRANT SELECT ON own_sales, all_sales TO ana");
            try (Connection ana =
                    DriverManager.getConnection(owner.getMetaData().getURL(), "ana", "secret")) {
                assertThat(queryText(ana, "TABLE own_sales")).isEqualTo("1");
                execute(ana, "SET carpool.as_of_version = " + getSnapshotVersion(ana));
                execute(owner, "TRUNCATE readers");

                assertRefused(ana, "TABLE own_sales");
                assertRefused(ana, "TABLE all_sales");
                execute(ana, "RESET carpool.as_of_version");
                assertThat(queryText(ana, "SELECT current_user || sale_id FROM all_sales"))
                        .isEqualTo("ana1");

                Path schemaFile = directory.resolve("schema.sql");
                Files.writeString(schemaFile, Files.readString(schemaFile).replace("amount bigint,", ""));
                new ClusterSchema(testing.clusterDirectory, _ -> {}).setSchema(schemaFile, Map.of(), false, true);
                assertThatThrownBy(() -> execute(ana, "TABLE all_sales"))
                        .hasMessageContaining("no longer")
                        .hasMessageNotContaining("amount");
                assertThatThrownBy(() -> execute(owner, "TABLE all_sales")).hasMessageContaining("amount");
            }
        }
    }

    private long commit(String siteName, String table, String operation, Map<String, Object> row) throws Exception {
        return testing.send(
                        getNode(siteName),
                        "/v1/transactions",
                        Map.of(
                                "idempotency_key",
                                UUID.randomUUID().toString(),
                                "changes",
                                List.of(Map.of("table", table, "operation", operation, "row", row))))
                .get("commit_version")
                .asLong();
    }

    private static void assertRefused(Connection connection, String sql) {
        assertThatThrownBy(() -> execute(connection, sql))
                .as(sql)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("72000"));
    }

    private static long getSnapshotVersion(Connection connection) throws SQLException {
        return TestingCluster.queryLong(connection, "SHOW carpool.snapshot_version");
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        connection.createStatement().execute(sql);
    }

    private static @Nullable String queryText(Connection connection, String sql) throws SQLException {
        try (ResultSet rows = connection.createStatement().executeQuery(sql)) {
            rows.next();
            return rows.getString(1);
        }
    }
}
