package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.transport.ConnectionLimit;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Reserves nearly all of the process's {@link ConnectionLimit}, and floods the PostgreSQL port. */
@Isolated
@Timeout(120)
final class PostgresConnectionLimitTest {
    private static final int FREE_CONNECTION_COUNT = 4;
    private static final int IDLE_SOCKET_COUNT = 50;

    /** It is below the server's handshake timeout, which also closes an idle socket. */
    private static final int READ_TIMEOUT_MS = 25_000;

    private final Deque<ConnectionLimit.Connection> reservations = new ArrayDeque<>();

    @Test
    void floodEvictsTheOldestUnauthenticatedSocketAndNoSession(@TempDir Path directory)
            throws IOException, SQLException {
        List<Socket> idleSockets = new ArrayList<>();
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of());
                Connection oldSession = cluster.connect(0, "")) {
            reserveConnections();

            while (idleSockets.size() < IDLE_SOCKET_COUNT) {
                idleSockets.add(new Socket(
                        InetAddress.getLoopbackAddress(), cluster.getConfig(0).postgresPort()));
            }

            idleSockets.getFirst().setSoTimeout(READ_TIMEOUT_MS);
            assertThat(idleSockets.getFirst().getInputStream().read()).isEqualTo(-1);
            try (Connection newSession = cluster.connect(0, "")) {
                assertThat(queryRows(newSession, "SHOW standard_conforming_strings"))
                        .containsExactly("on");
            }
            assertThat(queryRows(oldSession, "SHOW standard_conforming_strings"))
                    .containsExactly("on");
        } finally {
            reservations.forEach(ConnectionLimit.Connection::release);
            for (Socket socket : idleSockets) {
                socket.close();
            }
        }
    }

    /** Counts connections without a socket until the limit evicts one, and then releases {@link #FREE_CONNECTION_COUNT}. */
    private void reserveConnections() {
        AtomicBoolean isFull = new AtomicBoolean();
        while (!isFull.get()) {
            reservations.addLast(ConnectionLimit.PROCESS.addConnection(0, () -> isFull.set(true)));
            var _ = ConnectionLimit.PROCESS.evictExcessConnection();
            reservations.getLast().setEvictable(false);
        }
        for (int index = 0; index < FREE_CONNECTION_COUNT; index++) {
            reservations.removeFirst().release();
        }
    }
}
