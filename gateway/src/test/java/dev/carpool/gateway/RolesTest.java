package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What PostgreSQL has no counterpart of. The operator is connected to coordinator 0, and the other roles to coordinator 1. */
@Timeout(300)
class RolesTest {
    private static TestingCoordinators cluster;
    private static Connection operator;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new TestingCoordinators(directory, 3, Map.of());
        operator = TestingSessions.connect(cluster, 0, "operator", "operator", "");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        operator.close();
        cluster.close();
    }

    @Test
    void revocationReachesSessionsPreparedStatementsCursorsAndStoredResults() throws Exception {
        execute(operator, "CREATE ROLE readers; GRANT SELECT ON items TO readers");
        try (Connection reader = createLogin("reader", "IN ROLE readers");
                PreparedStatement prepared = reader.prepareStatement("SELECT count(*) FROM items WHERE id > ?")) {
            prepared.setInt(1, 0);
            for (int count = 0; count < 7; count++) {
                prepared.executeQuery().close();
            }
            execute(reader, "DECLARE held CURSOR WITH HOLD FOR SELECT id FROM items ORDER BY id");
            assertThat(queryRows(reader, "FETCH 1 FROM held")).containsExactly("1");
            String token = TestingSessions.signIn(cluster, 2, "reader", "reader");
            String path = submitQuery(token, Map.of("sql", "SELECT name FROM items"));
            assertThat(cluster.send(2, token, "GET", path, "").status()).isEqualTo(200);

            execute(operator, "REVOKE readers FROM reader");

            assertThat(cluster.send(2, token, "GET", path, "").getErrorCode()).isEqualTo("42501");
            assertThat(getSqlState(reader, "FETCH 1 FROM held")).isEqualTo("42501");
            assertThat(getSqlState(prepared::executeQuery)).isEqualTo("42P01");
            assertThat(cluster.post(2, token, Map.of("sql", "SELECT name FROM items"))
                            .getErrorCode())
                    .isEqualTo("42P01");

            execute(operator, "GRANT readers TO reader");
            prepared.executeQuery().close();
        }
    }

    @Test
    void revocationOfOneViewLeavesOtherResultsReadable() throws Exception {
        createLogin("supplier", "").close();
        String token = TestingSessions.signIn(cluster, 2, "supplier", "supplier");
        try (Connection owner = connect("ann")) {
            execute(
                    owner,
                    "CREATE VIEW kept AS SELECT 1 AS n FROM items; CREATE VIEW lost AS SELECT 2 AS n FROM items; GRANT SELECT ON kept, lost TO supplier");
            String keptPath = submitQuery(token, Map.of("sql", "TABLE kept"));
            String lostPath = submitQuery(token, Map.of("sql", "TABLE lost"));

            execute(owner, "REVOKE SELECT ON lost FROM supplier");

            assertThat(cluster.send(2, token, "GET", keptPath, "").status()).isEqualTo(200);
            assertThat(cluster.send(2, token, "GET", lostPath, "").getErrorCode())
                    .isEqualTo("42501");
        }
    }

    @Test
    void grantedViewEndsWithItsOwnersRights() throws Exception {
        createLogin("viewer", "").close();
        String token = TestingSessions.signIn(cluster, 2, "viewer", "viewer");
        try (Connection owner = createLogin("author", "")) {
            execute(operator, "GRANT SELECT ON items TO author");
            execute(owner, "CREATE VIEW authored AS SELECT id FROM items; GRANT SELECT ON authored TO viewer");
        }
        String path = submitQuery(token, Map.of("sql", "TABLE authored"));

        execute(operator, "REVOKE SELECT ON items FROM author");

        assertThat(cluster.send(2, token, "GET", path, "").getErrorCode()).isEqualTo("42501");
        assertThat(cluster.post(2, token, Map.of("sql", "TABLE authored")).getErrorCode())
                .isEqualTo("42P01");
    }

    @Test
    void grantedViewLeaksNothingThroughErrorsPlansOrTheCatalog() throws Exception {
        try (Connection outsider = createLogin("outsider", "");
                Connection owner = connect("ann")) {
            execute(owner, """
                    CREATE VIEW inner_items AS SELECT id, name FROM items;
                    CREATE VIEW some_items AS SELECT id, name FROM inner_items WHERE id IN (SELECT id FROM items WHERE price < 3.77);
                    GRANT SELECT ON some_items TO outsider""");

            assertThat(queryRows(outsider, "SELECT id FROM some_items WHERE 1 / (id - 200) = 0 ORDER BY id"))
                    .containsExactly("1", "2", "3");
            assertThat(queryRows(
                            outsider,
                            "SELECT count(*) FROM some_items WHERE CASE WHEN id > 3 THEN name::int ELSE 1 END = 1"))
                    .containsExactly("3");
            assertThat(getSqlState(outsider, "SELECT * FROM some_items, inner_items"))
                    .isEqualTo("42P01");
            assertThat(getSqlState(outsider, "SELECT * FROM some_items, items")).isEqualTo("42P01");
            assertThat(queryRows(outsider, "EXPLAIN ANALYZE TABLE some_items"))
                    .singleElement()
                    .asString()
                    .contains("hidden");
            assertThat(queryRows(outsider, "SELECT pg_get_viewdef('some_items')")
                            .toString())
                    .doesNotContain("3.77");
            assertThat(queryRows(outsider, "SELECT relname FROM pg_class WHERE relname LIKE '%items'"))
                    .containsExactly("some_items");
        }
    }

    @Test
    void ownerOfAnInnerViewGetsNoRightsOfTheOuterViewsOwner() throws Exception {
        try (Connection other = createLogin("contributor", "");
                Connection owner = connect("ann")) {
            execute(other, "CREATE VIEW contributed AS SELECT 'none'::text AS name");
            execute(owner, "CREATE VIEW wrapper AS TABLE contributed; GRANT SELECT ON wrapper TO contributor");
            assertThat(queryRows(other, "TABLE wrapper")).containsExactly("none");

            execute(operator, "GRANT SELECT ON items TO contributor");
            execute(other, "CREATE OR REPLACE VIEW contributed AS SELECT name FROM items");
            execute(operator, "REVOKE SELECT ON items FROM contributor");
            assertThat(getSqlState(other, "TABLE wrapper")).isEqualTo("42P01");

            execute(operator, "ALTER VIEW contributed OWNER TO ann");
            assertThat(getSqlState(other, "TABLE wrapper")).isEqualTo("42P01");
        }
    }

    @Test
    void grantedViewCanReadAViewOfItsReader() throws Exception {
        try (Connection middle = createLogin("middle", "");
                Connection owner = connect("ann")) {
            execute(owner, "CREATE VIEW first_item AS SELECT min(id) FROM items; GRANT SELECT ON first_item TO middle");
            execute(middle, "CREATE VIEW returned AS TABLE first_item; GRANT SELECT ON returned TO ann");
            assertThat(queryRows(owner, "TABLE returned")).containsExactly("1");
        }
    }

    @Test
    void changeOfOwnerEndsTheGrantsOfAView() throws Exception {
        try (Connection reader = createLogin("grantee", "");
                Connection owner = connect("ann")) {
            execute(owner, "CREATE VIEW moved AS SELECT count(*) FROM items; GRANT SELECT ON moved TO grantee");
            execute(operator, "ALTER VIEW moved OWNER TO bob; ALTER VIEW moved OWNER TO ann");
            assertThat(getSqlState(reader, "TABLE moved")).isEqualTo("42P01");

            execute(operator, "ALTER VIEW moved OWNER TO bob; GRANT SELECT ON moved TO grantee");
            assertThat(queryRows(reader, "TABLE moved")).containsExactly("250");
        }
    }

    @Test
    void httpQueryRunsInTheRoleThatItNames() throws Exception {
        createLogin("bi", "NOINHERIT").close();
        execute(
                operator,
                "CREATE ROLE manager ROLE bi; CREATE ROLE clerk ROLE bi; GRANT SELECT ON items TO manager, clerk");
        String token = TestingSessions.signIn(cluster, 2, "bi", "bi");
        String sql = "SELECT DISTINCT current_user, session_user FROM items";
        assertThat(cluster.post(2, token, Map.of("sql", sql)).getErrorCode()).isEqualTo("42P01");
        assertThat(cluster.post(2, token, Map.of("sql", sql, "role", "ann")).getErrorCode())
                .isEqualTo("42501");

        String managerPath = submitQuery(token, Map.of("sql", sql, "role", "manager", "idempotency_key", "key"));
        String clerkPath = submitQuery(token, Map.of("sql", sql, "role", "clerk"));
        assertThat(cluster.post(2, token, Map.of("sql", sql, "role", "clerk", "idempotency_key", "key"))
                        .status())
                .isEqualTo(409);
        execute(operator, "REVOKE clerk FROM bi");

        assertThat(cluster.send(2, token, "GET", managerPath, "").body().get("rows"))
                .hasToString("[[\"manager\",\"bi\"]]");
        assertThat(cluster.send(2, token, "GET", clerkPath, "").getErrorCode()).isEqualTo("42501");
    }

    @Test
    void sessionLosesARoleThatItHasSet() throws Exception {
        execute(operator, "CREATE ROLE borrowed; GRANT SELECT ON items TO borrowed");
        try (Connection session = createLogin("borrower", "NOINHERIT IN ROLE borrowed")) {
            execute(session, "SET ROLE borrowed; SELECT count(*) FROM items");
            execute(operator, "REVOKE borrowed FROM borrower");
            assertThat(getSqlState(session, "SELECT count(*) FROM items")).isEqualTo("42501");
            assertThat(getSqlState(session, "RESET ROLE; SELECT 1")).isEqualTo("00000");
        }
    }

    @Test
    void memberOfAnOperatorIsNoOperator() throws Exception {
        try (Connection member = createLogin("deputy", "IN ROLE operator")) {
            assertThat(getSqlState(member, "SET ROLE operator; CREATE ROLE escalated"))
                    .isEqualTo("42501");
        }
        assertThat(getSqlState(operator, "GRANT till TO deputy")).isEqualTo("42704");
    }

    @Test
    void memberWithFewerSitesCannotGrantTheRolesViews() throws Exception {
        execute(operator, "CREATE ROLE wide; GRANT SELECT ON items TO wide");
        try (Connection narrow = createLogin("narrow", "SITES (1) IN ROLE wide")) {
            execute(narrow, "SET ROLE wide; CREATE VIEW escape AS TABLE items");
            assertThat(getSqlState(narrow, "GRANT SELECT ON escape TO narrow")).isEqualTo("42501");
        }
    }

    @Test
    void noLoginEndsSessionsAndALaterRoleOfTheNameGetsNothing() throws Exception {
        try (Connection session = createLogin("leaver", "")) {
            String token = TestingSessions.signIn(cluster, 2, "leaver", "leaver");
            String path = submitQuery(token, Map.of("sql", "SELECT 1"));

            execute(operator, "ALTER ROLE leaver NOLOGIN");

            assertThat(getSqlState(session, "SELECT 1")).matches("57P01|08006");
            assertThat(cluster.send(2, token, "GET", path, "").status()).isEqualTo(401);
            assertThat(getSqlState(() -> connect("leaver"))).isEqualTo("28P01");
            execute(operator, "DROP ROLE leaver");
            createLogin("leaver", "").close();
            assertThat(cluster.send(2, token, "GET", path, "").status()).isEqualTo(401);
            assertThat(cluster.send(2, TestingSessions.signIn(cluster, 2, "leaver", "leaver"), "GET", path, "")
                            .status())
                    .isEqualTo(404);
        }
    }

    @Test
    void passwordIsInNoAuditEvent() throws Exception {
        execute(operator, "CREATE USER audited /* was 'hunter1' */ PASSWORD 'hunter2'");
        assertThat(TestingSessions.signIn(cluster, 1, "audited", "hunter3")).isEqualTo("401");
        TestingCoordinators.waitUntil(
                "the event is listed", () -> readAuditLog().contains("CREATE USER audited PASSWORD"));
        assertThat(readAuditLog()).doesNotContain("hunter");
    }

    @Test
    void definedUsersRightsChangeOnlyWithItsDefinition() {
        assertThat(getSqlState(operator, "REVOKE SELECT ON items FROM bob")).isEqualTo("0LP01");
        assertThat(getSqlState(operator, "ALTER ROLE bob SITES (1)")).isEqualTo("0A000");
        assertThat(getSqlState(operator, "DROP ROLE bob")).isEqualTo("0A000");
        assertThat(getSqlState(operator, "CREATE ROLE till")).isEqualTo("42710");
        assertThat(getSqlState(operator, "CREATE ROLE root SUPERUSER")).isEqualTo("0A000");
    }

    @Test
    void grantsSurviveALeaderChangeAndARestart() throws Exception {
        createLogin("durable", "").close();
        assertThat(cluster.send(
                                0,
                                "operator",
                                "POST",
                                "/v1/views",
                                "{\"sql\": \"GRANT SELECT (id) ON items TO durable\"}")
                        .status())
                .isEqualTo(200);
        int leaderIndex = cluster.getLeaderIndex(0);
        operator.close();
        try (Connection session = TestingSessions.connect(cluster, (leaderIndex + 1) % 3, "durable", "durable", "")) {
            cluster.stopNode(leaderIndex);
            TestingCoordinators.waitUntil(
                    "a leader is elected",
                    () -> getSqlState(session, "SELECT 1").equals("00000"));
            assertThat(queryRows(session, "SELECT * FROM items WHERE id = 7")).containsExactly("7");
        } finally {
            cluster.startNode(leaderIndex);
            cluster.awaitHealthy(leaderIndex);
            operator = TestingSessions.connect(cluster, 0, "operator", "operator", "");
        }
        try (Connection session = TestingSessions.connect(cluster, leaderIndex, "durable", "durable", "")) {
            assertThat(queryRows(session, "SELECT * FROM items WHERE id = 7")).containsExactly("7");
        }
    }

    private static String readAuditLog() {
        return cluster.send(0, "operator", "GET", "/v1/audit?limit=1000", "")
                .body()
                .toString();
    }

    /** Returns the path of a query that has succeeded. */
    private static String submitQuery(String token, Map<String, ?> body) {
        TestingCoordinators.Response response = cluster.post(2, token, body);
        assertThat(response.status()).as("%s", response).isEqualTo(202);
        String path = "/v1/queries/" + response.body().get("query_id").asText();
        assertThat(cluster.send(2, token, "GET", path + "?wait_ms=60000", "")
                        .body()
                        .path("state")
                        .asText())
                .isEqualTo("succeeded");
        return path;
    }

    private static Connection createLogin(String name, String options) throws SQLException {
        execute(operator, "CREATE USER %s PASSWORD '%1$s' %s".formatted(name, options));
        return connect(name);
    }

    private static Connection connect(String name) throws SQLException {
        return TestingSessions.connect(cluster, 1, name, name, "");
    }
}
