package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.gateway.http.MembershipRoutes;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A grant or a revocation reaches the objects and roles that it names, and no others. */
@Timeout(300)
class RoleBoundariesTest {
    private static TestingCoordinators cluster;
    private static Connection operator;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new TestingCoordinators(directory, 1, Map.of());
        operator = TestingSessions.connect(cluster, 0, "operator", "operator", "");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        operator.close();
        cluster.close();
    }

    @Test
    void revocationClosesOnlyTheCursorsOfRolesThatLoseTheRight() throws Exception {
        try (Connection keeper = createLogin("keeper", "");
                Connection loser = createLogin("loser", "")) {
            execute(keeper, "CREATE TABLE segment AS SELECT 1 AS id; GRANT SELECT ON segment TO PUBLIC");
            execute(operator, "GRANT SELECT ON items TO PUBLIC, keeper");
            for (Connection session : List.of(keeper, loser)) {
                execute(
                        session,
                        "DECLARE saved CURSOR WITH HOLD FOR TABLE segment; DECLARE source CURSOR WITH HOLD FOR TABLE items");
            }

            execute(keeper, "REVOKE SELECT ON segment FROM PUBLIC");
            assertThat(queryRows(keeper, "FETCH 1 FROM saved")).containsExactly("1");
            assertThat(getSqlState(loser, "FETCH 1 FROM saved")).isEqualTo("42501");

            execute(operator, "REVOKE SELECT ON items FROM PUBLIC");
            assertThat(queryRows(keeper, "FETCH 1 FROM source")).hasSize(1);
            assertThat(getSqlState(loser, "FETCH 1 FROM source")).isEqualTo("42501");
        }
    }

    @Test
    void revocationOfOneOfTwoGrantsClosesCursorsIfTheOtherHasFewerSitesOrColumns() throws Exception {
        execute(
                operator,
                "CREATE ROLE one_site SITES (1); CREATE ROLE one_column; GRANT SELECT ON items TO one_site; GRANT SELECT (id) ON items TO one_column");
        for (String roleName : List.of("one_site", "one_column")) {
            try (Connection member = createLogin(roleName + "_member", "IN ROLE " + roleName)) {
                execute(operator, "GRANT SELECT ON items TO %s_member".formatted(roleName));
                execute(member, "DECLARE held CURSOR WITH HOLD FOR TABLE items");

                execute(operator, "REVOKE SELECT ON items FROM %s_member".formatted(roleName));

                assertThat(getSqlState(member, "FETCH 1 FROM held"))
                        .as(roleName)
                        .isEqualTo("42501");
            }
        }
    }

    @Test
    void historySurvivesARevocationWithoutTheTextOfErrors() throws Exception {
        String historySql = "SELECT error_code, error_message FROM carpool.queries WHERE state = 'failed'";
        try (Connection historian = createLogin("historian", "")) {
            execute(operator, "GRANT SELECT ON items TO historian");
            assertThat(getSqlState(historian, "SELECT name::int FROM items WHERE id = 7"))
                    .isEqualTo("22P02");
            String token = TestingSessions.signIn(cluster, 0, "historian", "historian");
            assertThat(readHistory(token)).contains("item 7");

            execute(operator, "REVOKE SELECT ON items FROM historian");

            assertThat(readHistory(token)).contains("22P02").doesNotContain("item 7");
            assertThat(queryRows(historian, historySql)).containsExactly("22P02|<insufficient privilege>");
        }
    }

    @Test
    void nameOfASavedTableAndOfAnAddedTableIsAmbiguous() throws Exception {
        try (Connection owner = createLogin("planner", "");
                Connection reader = createLogin("scheduler", "")) {
            execute(owner, "CREATE TABLE shifts AS SELECT 1 AS id");
            setAddedTable("shifts", "id");

            for (String sql : List.of(
                    "GRANT SELECT ON shifts TO scheduler",
                    "REVOKE SELECT ON shifts FROM scheduler",
                    "ALTER TABLE shifts OWNER TO scheduler",
                    "INSERT INTO shifts VALUES (2)",
                    "DELETE FROM shifts",
                    "TRUNCATE shifts")) {
                assertThat(getSqlState(operator, sql)).as(sql).isEqualTo("42P07");
            }
            assertThat(getSqlState(reader, "TABLE shifts")).isEqualTo("42P01");
            assertThat(queryRows(owner, "TABLE shifts")).containsExactly("1");

            execute(
                    operator,
                    "GRANT SELECT ON ALL TABLES IN SCHEMA public TO scheduler; ALTER TABLE shifts RENAME TO own_shifts");
            assertThat(
                            queryRows(
                                    reader,
                                    "SELECT has_table_privilege('shifts', 'SELECT'), has_table_privilege('own_shifts', 'SELECT')"))
                    .containsExactly("t|t");
        }
    }

    @Test
    void activityShowsNoStatementOfAnotherRoleOfTheSameUser() throws Exception {
        String othersSql = "SELECT query FROM pg_stat_activity WHERE pid <> pg_backend_pid()";
        execute(operator, "CREATE ROLE sales; CREATE ROLE legal");
        try (Connection observer = createLogin("pool", "NOINHERIT IN ROLE sales, legal");
                Connection borrowed = TestingSessions.connect(cluster, 0, "pool", "pool", "preferQueryMode=simple")) {
            execute(observer, "SET ROLE sales");
            execute(borrowed, "SET ROLE legal; SELECT 'lawsuit'; SET ROLE sales; SELECT 'quota'");
            assertThat(queryRows(observer, othersSql)).containsExactly("SELECT 'quota'");

            assertThat(getSqlState(borrowed, "SET ROLE legal; SELECT 'lawsuit' FROM items"))
                    .isEqualTo("42P01");
            assertThat(queryRows(observer, othersSql)).containsExactly("<insufficient privilege>");
        }
    }

    @Test
    void statusOfASiteNamesNoHiddenTableOrColumn() throws Exception {
        cluster.scheduler.siteStatuses = List.of(Map.of(
                "site_id", 0,
                "stall_cause", "column items.price has another type",
                "absent_tables", List.of("items"),
                "undeclared_absences", List.of("items.id", "items.price"),
                "source_warnings", List.of("PostgreSQL lacks items.price", "wal_sender_timeout is low")));
        try (Connection outsider = createLogin("outsider", "");
                Connection clerk = createLogin("clerk", "")) {
            execute(operator, "GRANT SELECT (id) ON items TO clerk");

            assertThat(queryRows(outsider, "SELECT absent_tables FROM carpool.sites"))
                    .containsExactly("{}");
            assertThat(queryRows(clerk, "SELECT absent_tables FROM carpool.sites"))
                    .containsExactly("{items}");
            assertThat(readSites(TestingSessions.signIn(cluster, 0, "outsider", "outsider")))
                    .contains("wal_sender_timeout")
                    .doesNotContain("items");
            assertThat(readSites(TestingSessions.signIn(cluster, 0, "clerk", "clerk")))
                    .contains("items.id")
                    .doesNotContain("price");
            assertThat(readSites("operator")).contains("column items.price has another type");
        }
    }

    @Test
    void grantEndsWithItsTableOrColumn() throws Exception {
        String privilegesSql =
                "SELECT column_name FROM information_schema.column_privileges WHERE grantee = 'payroll' ORDER BY 1";
        setAddedTable("staff", "id", "note");
        execute(operator, "CREATE ROLE payroll; GRANT SELECT (id, note) ON staff TO payroll");

        setAddedTable("staff", "id");
        setAddedTable("staff", "id", "note");
        assertThat(queryRows(operator, privilegesSql)).containsExactly("id");

        setAddedTable("interim", "id");
        setAddedTable("staff", "id", "note");
        assertThat(queryRows(operator, privilegesSql)).isEmpty();
    }

    /** Changes the schema to the table items and one more. */
    private static void setAddedTable(String name, String... columnNames) {
        TableSchema table = new TableSchema(
                name,
                Stream.of(columnNames)
                        .map(column -> new ColumnSchema(column, SqlType.INTEGER, !column.equals("id")))
                        .toList(),
                List.of("id"),
                null);
        List<TableSchema> tables = Stream.concat(TestingScheduler.CATALOG.tables().stream(), Stream.of(table))
                .toList();
        long version = cluster.getServices(0)
                .membership()
                .getCatalogService()
                .getCatalog()
                .version();
        TestingCoordinators.Response response = cluster.send(
                0,
                "operator",
                "PUT",
                "/v1/catalog",
                Json.toText(new MembershipRoutes.CatalogChange(version, tables, true)));
        assertThat(response.status()).as("%s", response).isEqualTo(200);
    }

    @Test
    void laterRoleOfANameSeesNoQueryOfTheDroppedOne() throws Exception {
        String historySql = "SELECT sql FROM carpool.queries WHERE sql LIKE 'SELECT ''%'";
        execute(operator, "CREATE ROLE seat; GRANT SELECT ON items TO seat");
        try (Connection account = createLogin("account", "NOINHERIT IN ROLE seat")) {
            execute(account, "SET ROLE seat; SELECT 'first'");
            execute(operator, "REVOKE SELECT ON items FROM seat");
            assertThat(queryRows(account, historySql)).containsExactly("SELECT 'first'");

            execute(operator, "DROP ROLE seat");
            execute(operator, "CREATE ROLE seat ROLE account");
            execute(account, "SET ROLE seat; SELECT 'second'");

            assertThat(queryRows(account, historySql)).containsExactly("SELECT 'second'");
        }
    }

    private static String readSites(String token) {
        return cluster.send(0, token, "GET", "/v1/status", "")
                .body()
                .get("sites")
                .toString();
    }

    private static String readHistory(String token) {
        return cluster.send(0, token, "GET", "/v1/history", "").body().toString();
    }

    private static Connection createLogin(String name, String options) throws SQLException {
        execute(operator, "CREATE USER %s PASSWORD '%1$s' %s".formatted(name, options));
        return TestingSessions.connect(cluster, 0, name, name, "");
    }
}
