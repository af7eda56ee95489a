package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.gateway.http.MembershipRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The schema change widens items.price, drops items.name, and adds a column of the enum tier. */
class ChangedSchemaSessionTest {
    private static TestingCoordinators cluster;
    private static Connection connection;
    private static TableSchema items;

    @BeforeAll
    static void changeSchema(@TempDir Path directory) throws IOException, SQLException {
        cluster = new TestingCoordinators(directory, 1, Map.of());
        connection = cluster.connect(0, "");
        execute("CREATE VIEW prices AS SELECT price FROM items");
        execute("CREATE VIEW labels AS SELECT CASE WHEN now() > '2000-01-01' THEN 'old' ELSE name END FROM items");
        items = new TableSchema(
                "items",
                List.of(
                        new ColumnSchema("id", SqlType.INTEGER, false),
                        new ColumnSchema("price", SqlType.numeric(14, 3), false),
                        new ColumnSchema(
                                "level", SqlType.ofEncoded("tier", List.of("bronze", "silver", "gold")), true)),
                List.of("id"),
                null);
        String body = Json.MAPPER.writeValueAsString(new MembershipRoutes.CatalogChange(0, List.of(items), true));
        TestingCoordinators.waitUntil(
                "the first catalog is logged",
                () -> cluster.send(0, "operator", "GET", "/v1/catalog", "").status() == 200);
        assertThat(cluster.send(0, "operator", "PUT", "/v1/catalog", body).status())
                .isEqualTo(200);
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        connection.close();
        cluster.close();
    }

    @Test
    void viewFailsWithoutAColumnOfAFoldedBranch() {
        assertThatThrownBy(() -> execute("TABLE labels")).hasMessageContaining("no longer all exist");
    }

    @Test
    void catalogHasTheCurrentTypeOfAViewColumn() throws SQLException {
        assertThat(
                        queryRows(
                                connection,
                                "SELECT numeric_precision, numeric_scale FROM information_schema.columns WHERE table_name = 'prices'"))
                .containsExactly("14|3");
    }

    @Test
    void enumParameterComparesInTheEnumsOrder() throws SQLException {
        execute("PREPARE p (tier) AS SELECT $1 >= 'silver'");

        assertThat(queryRows(connection, "EXECUTE p ('gold')")).containsExactly("t");
    }

    @Test
    void temporaryTableRefusesAnInvalidLabel() throws SQLException {
        execute("CREATE TEMP TABLE levels AS SELECT 'gold'::tier AS level; INSERT INTO levels VALUES ('silver')");

        assertThatThrownBy(() -> execute("INSERT INTO levels VALUES ('tin')")).hasMessageContaining("tin");
        assertThat(queryRows(connection, "SELECT * FROM levels ORDER BY 1")).containsExactly("silver", "gold");
    }

    @Test
    void savedTableKeepsTheOrderOfAWidenedEnumThatTheSchemaDrops() throws Exception {
        setMoods(List.of("sad", "glad"));
        execute("CREATE TABLE saved AS SELECT 'glad'::mood AS value");
        setMoods(List.of("sad", "calm", "glad"));
        execute("INSERT INTO saved VALUES ('calm')");
        setMoods(List.of());

        assertThat(queryRows(connection, "SELECT * FROM saved ORDER BY 1")).containsExactly("calm", "glad");
    }

    /** Gives the schema a table with the enum mood, or none if there are no labels. */
    private static void setMoods(List<String> labels) throws IOException {
        List<TableSchema> tables = labels.isEmpty()
                ? List.of(items)
                : List.of(
                        items,
                        new TableSchema(
                                "moods",
                                List.of(
                                        new ColumnSchema("id", SqlType.INTEGER, false),
                                        new ColumnSchema("value", SqlType.ofEncoded("mood", labels), true)),
                                List.of("id"),
                                null));
        long version = cluster.send(0, "operator", "GET", "/v1/catalog", "")
                .body()
                .findValue("version")
                .asLong();
        String body = Json.MAPPER.writeValueAsString(new MembershipRoutes.CatalogChange(version, tables, true));
        assertThat(cluster.send(0, "operator", "PUT", "/v1/catalog", body))
                .matches(response -> response.status() == 200);
    }

    private static void execute(String sql) throws SQLException {
        connection.createStatement().execute(sql);
    }
}
