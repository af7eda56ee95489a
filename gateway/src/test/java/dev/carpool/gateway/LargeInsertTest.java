package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingCoordinators.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.gateway.postgres.TestingLargeInserts;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Checks what an INSERT of over 1 MiB waits for. */
@Timeout(120)
final class LargeInsertTest {
    private static final String LARGE_INSERT = "INSERT INTO notes VALUES (1) /* %s */".formatted("x".repeat(2 << 20));

    private final Semaphore permits = TestingLargeInserts.getPermits();
    private final ExecutorService clients = Executors.newCachedThreadPool();
    private final List<Connection> connections = new ArrayList<>();
    private TestingCoordinators cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 1, Map.of());
    }

    @AfterEach
    void stopCluster() throws SQLException {
        for (Connection connection : connections) {
            connection.abort(Runnable::run);
        }
        clients.shutdownNow();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, 2 << 20})
    void insertsThatWaitForSitesDelayNoOtherInsert(int commentLength) throws SQLException {
        String waitingSql =
                "INSERT INTO notes VALUES ((SELECT count(*) FROM items)) /* %s */".formatted("x".repeat(commentLength));
        Statement other = openSession("bob");
        int waitingCount = permits.availablePermits() + 1;
        cluster.scheduler.isHolding = true;
        for (int index = 0; index < waitingCount; index++) {
            Statement waiting = openSession("ann");
            var _ = clients.submit(() -> waiting.executeUpdate(waitingSql));
        }
        waitUntil("all INSERTs run their subquery", () -> cluster.scheduler.heldExecutions.size() == waitingCount);

        assertThat(other.executeUpdate(LARGE_INSERT)).isEqualTo(1);
    }

    @Test
    void waitForAPermitEndsAtTheTimeout() throws SQLException {
        Statement statement = openSession("ann");
        statement.execute("SET statement_timeout = 300");
        int permitCount = permits.drainPermits();
        try {
            assertThat(clients.submit(() -> statement.executeUpdate(LARGE_INSERT)))
                    .failsWithin(60, TimeUnit.SECONDS)
                    .withThrowableThat()
                    .withMessageContaining("statement timeout");
        } finally {
            permits.release(permitCount);
        }

        statement.execute("RESET statement_timeout");
        assertThat(queryRows(statement.getConnection(), "SELECT id FROM notes")).isEmpty();
    }

    @Test
    void waitForAPermitEndsAtACancelRequest() throws SQLException {
        Statement statement = openSession("ann");
        int permitCount = permits.drainPermits();
        try {
            Future<Integer> insert = clients.submit(() -> statement.executeUpdate(LARGE_INSERT));
            waitUntil("the INSERT waits", permits::hasQueuedThreads);
            statement.getConnection().unwrap(PGConnection.class).cancelQuery();

            assertThatThrownBy(() -> insert.get(60, TimeUnit.SECONDS))
                    .cause()
                    .hasFieldOrPropertyWithValue("SQLState", "57014");
        } finally {
            permits.release(permitCount);
        }

        assertThat(queryRows(statement.getConnection(), "SELECT id FROM notes")).isEmpty();
    }

    private Statement openSession(String userName) throws SQLException {
        connections.add(TestingSessions.connect(cluster, 0, userName, userName, "preferQueryMode=simple"));
        Statement statement = connections.getLast().createStatement();
        statement.execute("CREATE TEMP TABLE notes (id bigint)");
        return statement;
    }
}
