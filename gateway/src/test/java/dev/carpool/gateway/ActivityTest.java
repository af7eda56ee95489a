package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class ActivityTest {
    private static TestingCoordinators cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new TestingCoordinators(directory, 3, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void stopHolding() {
        cluster.scheduler.isHolding = false;
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void historyKeepsCommentsAndTheApplicationName(String mode) throws Exception {
        try (Connection ann = connect(0, "ann", "ApplicationName=" + mode + "&preferQueryMode=" + mode);
                Connection operator = connect(1, "operator", "")) {
            execute(ann, "/* dashboard:42 */ SELECT id FROM items WHERE id IN (1, 2) -- panel:7");
            execute(ann, "-- first\nSELECT 1; /* second */ SELECT /* inner */ 2");
            execute(ann, "/* saved */ CREATE TEMP TABLE copied AS SELECT id FROM items");
            assertThat(queryRows(
                            operator,
                            "SELECT comment, normalized_sql, sql FROM carpool.queries WHERE application_name = '%s' AND finished_at > now() - interval '1 hour' ORDER BY query_id"
                                    .formatted(mode)))
                    .satisfiesExactly(
                            row -> assertThat(row)
                                    .isEqualTo(
                                            "dashboard:42 panel:7|select id from items where id in(?)|/* dashboard:42 */ SELECT id FROM items WHERE id IN (1, 2) -- panel:7"),
                            row -> assertThat(row).isEqualTo("first|select ?|-- first\nSELECT 1"),
                            row -> assertThat(row).isEqualTo("second|select ?|/* second */ SELECT /* inner */ 2"),
                            row -> assertThat(row).startsWith("saved|"));
        }
    }

    @Test
    void preparedStatementKeepsItsCommentAndSeesNewRows() throws Exception {
        try (Connection ann = connect(0, "ann", "prepareThreshold=1");
                PreparedStatement query = ann.prepareStatement("/* prepared */ SELECT name FROM items WHERE id = ?");
                PreparedStatement count = ann.prepareStatement(
                        "SELECT count(*), max(parameters) FROM carpool.queries WHERE comment = ?")) {
            count.setString(1, "prepared");
            for (int id = 1; id <= 3; id++) {
                query.setInt(1, id);
                query.execute();
                assertThat(TestingCoordinators.readRows(count.executeQuery()))
                        .containsExactly("%d|'%d'".formatted(id, id));
            }
        }
    }

    @Test
    void historyTableHasThePrivilegesOfTheHistory() throws Exception {
        String sql = "SELECT user_name, role_name FROM carpool.queries WHERE comment = 'private' ORDER BY query_id";
        try (Connection ann = connect(0, "ann", "");
                Connection bob = connect(1, "bob", "");
                Connection operator = connect(2, "operator", "")) {
            execute(operator, "CREATE ROLE viewer ROLE bob");
            execute(ann, "/* private */ SELECT 1");
            execute(bob, "/* private */ SELECT 1; SET ROLE viewer; /* private */ SELECT 1");
            assertThat(queryRows(bob, sql)).containsExactly("bob|viewer");
            execute(bob, "RESET ROLE");
            assertThat(queryRows(bob, sql)).containsExactly("bob|bob", "bob|viewer");
            assertThat(queryRows(ann, sql)).containsExactly("ann|ann");
            assertThat(queryRows(operator, sql)).containsExactly("ann|ann", "bob|bob", "bob|viewer");
            execute(operator, "SET ROLE ann");
            assertThat(queryRows(operator, sql)).isEmpty();

            execute(operator, "RESET ROLE; CREATE USER leaver PASSWORD 'leaver'");
            try (Connection leaver = connect(0, "leaver", "")) {
                execute(leaver, "/* left */ SELECT 1");
            }
            execute(operator, "DROP ROLE leaver");
            execute(operator, "CREATE USER leaver PASSWORD 'leaver'");
            try (Connection successor = connect(0, "leaver", "")) {
                assertThat(queryRows(successor, "SELECT count(*) FROM carpool.queries"))
                        .containsExactly("0");
            }
        }
    }

    @Test
    void costsAreRankedOverHttp() {
        for (String name : List.of("rare", "frequent", "frequent")) {
            cluster.awaitQuery(0, cluster.submitQuery(0, Map.of("sql", "SELECT 1", "application_name", name)));
        }
        JsonNode ranking = cluster.send(0, "ann", "GET", "/v1/costs?by=application_name&order=query_count", "")
                .body();
        assertThat(ranking.valueStream().map(totals -> totals.path("key").asText() + " " + totals.path("query_count")))
                .containsSubsequence("frequent 2", "rare 1");
        assertThat(cluster.send(0, "bob", "GET", "/v1/costs", "").body().findValuesAsText("key"))
                .isSubsetOf("bob");
        assertThat(cluster.send(0, "ann", "GET", "/v1/costs?by=sql", "").getErrorCode())
                .isEqualTo("22023");

        String queryId = cluster.submitQuery(
                0,
                Map.of(
                        "sql",
                        "SELECT count(*) FROM carpool.queries a JOIN carpool.queries b USING (application_name) WHERE application_name = 'frequent'"));
        assertThat(cluster.awaitQuery(0, queryId).body().at("/rows/0/0").asText())
                .isEqualTo("4");
    }

    /** The statement with pg_terminate_backend is that of Superset's Stop button. */
    @ParameterizedTest
    @CsvSource({"pg_terminate_backend,1,57P01", "pg_terminate_backend,0,57P01", "pg_catalog.pg_cancel_backend,2,57014"})
    void userStopsItsStatementFromAnyCoordinator(String function, int index, String expectedSqlState) throws Exception {
        String sql = "SELECT count(*) FROM items -- " + function + index;
        try (Connection running = connect(0, "ann", "");
                Connection ann = connect(index, "ann", "");
                Connection bob = connect(index, "bob", "")) {
            String pid = queryRows(running, "SELECT pg_backend_pid()").getFirst();
            String historySql = "SELECT state, finished_at IS NULL FROM carpool.queries WHERE sql = '" + sql + "'";
            cluster.scheduler.heldExecutions.clear();
            cluster.scheduler.isHolding = true;
            // On two cores the common pool has one worker, which the query log's commit needs.
            CompletableFuture<String> sqlState =
                    CompletableFuture.supplyAsync(() -> getSqlState(running, sql), Thread::startVirtualThread);
            TestingCoordinators.waitUntil("the query runs", () -> !cluster.scheduler.heldExecutions.isEmpty());

            assertThat(queryRows(
                            ann,
                            "SELECT usename, state, query, query_start >= backend_start FROM pg_stat_activity WHERE pid = "
                                    + pid))
                    .containsExactly("ann|active|" + sql + "|t");
            assertThat(queryRows(ann, historySql)).containsExactly("running|t");
            assertThat(queryRows(bob, "SELECT * FROM pg_stat_activity WHERE pid = " + pid))
                    .isEmpty();
            assertThat(getSqlState(bob, "SELECT %s(%s)".formatted(function, pid)))
                    .isEqualTo("42501");

            assertThat(queryRows(ann, "SELECT %s(pid) FROM pg_stat_activity WHERE pid='%s'".formatted(function, pid)))
                    .containsExactly("t");

            assertThat(sqlState.get(60, TimeUnit.SECONDS)).isEqualTo(expectedSqlState);
            assertThat(running.isValid(60)).isEqualTo(expectedSqlState.equals("57014"));
            assertThat(queryRows(ann, historySql)).containsExactly("cancelled|f");
        }
    }

    @Test
    void operatorEndsAnIdleTransaction() throws Exception {
        try (Connection idle = connect(0, "bob", "ApplicationName=forgotten");
                Connection operator = connect(1, "operator", "")) {
            execute(idle, "BEGIN; CREATE VIEW uncommitted AS SELECT 1");
            assertThat(
                            queryRows(
                                    operator,
                                    "SELECT state, pg_terminate_backend(pid) AS ended, xact_start IS NOT NULL FROM pg_stat_activity WHERE application_name = 'forgotten'"))
                    .containsExactly("idle in transaction|t|t");
            assertThat(getSqlState(idle, "COMMIT")).matches("57P01|08006");
            assertThat(getSqlState(operator, "TABLE uncommitted")).isEqualTo("42P01");
            assertThat(queryRows(operator, "SELECT pg_cancel_backend(0), pg_terminate_backend(NULL)"))
                    .containsExactly("f|null");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity                   | 0A000
            SELECT 1 FROM pg_stat_activity WHERE pg_terminate_backend(pid) > 0           | 0A000
            SELECT *, pg_terminate_backend(pid) FROM pg_stat_activity                    | 0A000
            SELECT pg_terminate_backend(1) + 1                                           | 0A000
            SELECT pg_cancel_backend(1) FROM pg_class UNION ALL SELECT pg_backend_pid()  | 0A000
            SELECT pg_terminate_backend('x')                                             | 22P02
            SELECT * FROM carpool.queries, items                                         | 0A000
            CREATE VIEW costs AS SELECT * FROM carpool.queries                           | 0A000
            SELECT * FROM queries, pg_class                                              | 42P01
            SELECT missing FROM carpool.sites                                            | 42703
            CREATE SCHEMA carpool                                                        | 42939
            """)
    void badStatementIsRefused(String sql, String expectedSqlState) throws Exception {
        try (Connection ann = connect(0, "ann", "")) {
            assertThat(getSqlState(ann, sql)).isEqualTo(expectedSqlState);
        }
    }

    @Test
    void coordinatorNamesItsPeers() {
        assertThat(cluster.send(0, "ann", "GET", "/v1/peers", "").body().findValues("http_port"))
                .map(JsonNode::asInt)
                .containsExactly(
                        cluster.getConfig(1).httpPort(), cluster.getConfig(2).httpPort());
    }

    private static Connection connect(int index, String name, String options) throws SQLException {
        return TestingSessions.connect(cluster, index, name, name, options);
    }
}
