package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionOutageTest {
    @TempDir
    Path directory;

    @Test
    void acknowledgedQueryOutlastsTheOutageThatRollsBackACommit() throws Exception {
        try (TestingCoordinators cluster =
                new TestingCoordinators(directory, 2, Map.of("raft.election_timeout_ms", "600"))) {
            int leader = cluster.getLeaderIndex(0);
            try (Connection reader = cluster.connect(leader, "");
                    Connection writer = cluster.connect(leader, "")) {
                writer.createStatement().execute("BEGIN; CREATE VIEW report AS SELECT 1");
                cluster.scheduler.isHolding = true;
                FutureTask<List<String>> rows = new FutureTask<>(() -> queryRows(reader, "SELECT 7"));
                Thread.ofVirtual().start(rows);
                TestingCoordinators.waitUntil("the query runs", () -> !cluster.scheduler.heldExecutions.isEmpty());
                cluster.scheduler.isHolding = false;

                cluster.stopNode(1 - leader);
                assertThatThrownBy(() -> writer.createStatement().execute("COMMIT"))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).isEqualTo("57P03"));
                // By the end of a second append timeout, the reader has had one without a leader.
                assertThat(cluster.send(leader, "ann", "GET", "/v1/tables", "").status())
                        .isEqualTo(503);
                assertThat(queryRows(writer, "SELECT pg_catalog.current_setting('TimeZone'), pg_backend_pid()"))
                        .hasSize(1);
                String catalogSql =
                        "SELECT table_name FROM information_schema.tables WHERE table_name IN ('items', 'report')";
                assertThatThrownBy(() -> queryRows(writer, catalogSql))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).isEqualTo("57P03"));
                cluster.startNode(1 - leader);

                assertThat(queryRows(writer, catalogSql)).containsExactly("items");
                assertThat(rows.get()).containsExactly("7");
                assertThatThrownBy(() -> queryRows(writer, "TABLE report")).hasMessageContaining("does not exist");
            }
        }
    }

    @Test
    void closedPipelineCancelsItsQuery() throws Exception {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            Connection connection = cluster.connect(0, "");
            PreparedStatement pipeline = connection.prepareStatement("SELECT 1; SELECT 2 --" + "x".repeat(20_000));
            cluster.scheduler.isHolding = true;
            Thread.ofVirtual().start(new FutureTask<>(pipeline::execute));
            TestingCoordinators.waitUntil("the query runs", () -> !cluster.scheduler.heldExecutions.isEmpty());

            connection.abort(Runnable::run);

            TestingCoordinators.waitUntil(
                    "the execution is cancelled", cluster.scheduler.heldExecutions.getFirst()::isCancelled);
        }
    }
}
