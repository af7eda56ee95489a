package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.IntRanges;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sites 7 and 9 are unavailable. */
class UnavailableSitesTest {
    private static TestingCoordinators cluster;

    private Connection connection;
    private Statement statement;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 1, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void connect() throws SQLException {
        cluster.scheduler.unavailableSites = IntRanges.of(7, 9);
        cluster.scheduler.removedSites = IntRanges.EMPTY;
        cluster.scheduler.stalenessMs = 0;
        connection = cluster.connect(0, "");
        statement = connection.createStatement();
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
    }

    @Test
    void excludesSitesOnlyOnRequestAndWarns() throws SQLException {
        assertThat(queryText("SELECT excluded_sites()")).isEqualTo("{}");

        statement.execute("SET carpool.unavailable_sites = 'exclude'; SET client_min_messages = error");

        assertThat(queryText("SELECT count(*) FROM items")).isEqualTo("250");
        assertThat(statement.getWarnings().getSQLState()).isEqualTo("01000");
        assertThat(statement.getWarnings().getMessage())
                .startsWith("partial answer")
                .endsWith("excluded sites [7, 9]");
        assertThat(queryText("SELECT excluded_sites()")).isEqualTo("{7,9}");
        assertThat(queryText("SELECT sum(id) FROM items WHERE id = ANY (excluded_sites())"))
                .isEqualTo("16");
        assertThat(queryText("SELECT cardinality(excluded_sites())")).isEqualTo("2");
    }

    @Test
    void transactionKeepsTheSitesOfItsFirstQuery() throws SQLException {
        statement.execute("SET carpool.unavailable_sites = 'exclude'");
        statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        queryText("SELECT count(*) FROM items");
        cluster.scheduler.unavailableSites = IntRanges.of(3);

        assertThat(queryText("SELECT excluded_sites()")).isEqualTo("{7,9}");
        statement.execute("SET carpool.unavailable_sites = 'wait'");
        assertThatThrownBy(() -> queryText("SELECT count(*) FROM items")).hasMessageContaining("excludes sites [7, 9]");
        statement.execute("ROLLBACK");
        assertThat(queryText("SELECT excluded_sites()")).isEqualTo("{3}");
    }

    @Test
    void transactionContinuesWithoutTheSitesThatWereRemovedSinceItsVersion() throws SQLException {
        cluster.scheduler.removedSites = IntRanges.of(3);
        statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");

        assertThat(statement.executeQuery("SELECT id FROM items WHERE id < 0").next())
                .isFalse();
        assertThat(statement.getWarnings().getMessage()).endsWith("excluded sites [3]");
        assertThat(queryText("SELECT excluded_sites() FROM items")).isEqualTo("{3}");
    }

    @Test
    void tableReceivesNoAnswerThatLacksARemovedSite() {
        cluster.scheduler.removedSites = IntRanges.of(3);

        assertThatThrownBy(() -> statement.execute("CREATE TEMP TABLE saved AS SELECT id FROM items"))
                .hasMessageContaining("before the removal of sites [3]");
    }

    @Test
    void tableReceivesNoPartialAnswer() throws SQLException {
        statement.execute("SET carpool.unavailable_sites = 'exclude'");
        statement.execute("CREATE TEMP TABLE saved AS SELECT excluded_sites()::text AS sites FROM items LIMIT 1");
        assertThat(queryText("SELECT sites FROM saved")).isEqualTo("{}");

        statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        queryText("SELECT count(*) FROM items");
        assertThatThrownBy(() -> statement.execute("INSERT INTO saved SELECT name FROM items"))
                .hasMessageContaining("cannot be saved in a table");
    }

    @Test
    void maxStalenessSetsTheAcceptedAge() throws SQLException {
        cluster.scheduler.stalenessMs = 61_000;
        assertThatThrownBy(() -> queryText("SELECT count(*) FROM items"))
                .hasMessageContainingAll("carpool.max_staleness", "carpool.unavailable_sites");

        statement.execute("SET carpool.max_staleness = '10min'");
        assertThat(queryText("SELECT count(*) FROM items")).isEqualTo("250");
        assertThat(statement.getWarnings().getMessage()).startsWith("stale answer");

        cluster.scheduler.stalenessMs = 31_000;
        statement.execute("SET carpool.max_staleness = '30s'");
        assertThatThrownBy(() -> queryText("SELECT count(*) FROM items")).hasMessageContaining("age 31000 ms");
        assertThatThrownBy(() -> statement.execute("SET carpool.max_staleness = 0"))
                .hasMessageContaining("invalid or unsupported value");
    }

    @Test
    void pinnedSnapshotStaysStaleIfANewLeaderUnderstatesItsAge() throws SQLException {
        cluster.scheduler.stalenessMs = 75_000;
        statement.execute("SET carpool.on_stale = 'warning'; BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(queryText("SELECT count(*) FROM items")).isEqualTo("250");

        cluster.scheduler.stalenessMs = 0;
        statement.execute("SET carpool.on_stale = 'error'");

        assertThatThrownBy(() -> queryText("SELECT count(*) FROM items")).hasMessageContaining("stale answer");
    }

    @Test
    void httpAnswerListsItsExcludedSites() {
        String queryId = cluster.submitQuery(
                0, Map.of("sql", "SELECT 1", "unavailable_sites", "exclude", "idempotency_key", "key"));
        JsonNode page = cluster.awaitQuery(0, queryId).body();

        assertThat(page.get("excluded_sites").toString()).isEqualTo("[7,9]");
        assertThat(submit("{\"sql\": \"SELECT 1\", \"idempotency_key\": \"key\"}"))
                .isEqualTo(409);
        assertThat(submit("{\"sql\": \"SELECT 1\", \"unavailable_sites\": \"skip\"}"))
                .isEqualTo(400);
    }

    private static int submit(String body) {
        return cluster.send(0, "ann", "POST", "/v1/queries", body).status();
    }

    private String queryText(String sql) throws SQLException {
        try (ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getString(1);
        }
    }
}
