package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Notices the end of the server processes whose connections wait without a timeout: for a copy, a lock or the stream.
 * Their sockets stay silent if the server has lost power, or if the site has missed their close.
 */
final class BackendMonitor {
    private static final int INTERVAL_SECONDS = 5;

    private final Connection monitor;
    private final List<Integer> pids = new ArrayList<>();

    /** {@code monitor} keeps its network timeout, and those of {@code connections} are removed. */
    BackendMonitor(Connection monitor, List<Connection> connections) throws SQLException {
        this.monitor = monitor;
        for (Connection connection : connections) {
            pids.addAll(Database.query(connection, "SELECT pg_backend_pid()", row -> row.getInt(1)));
            connection.setNetworkTimeout(Runnable::run, 0);
        }
    }

    /** Checks the processes in a new thread, until {@code aborted} opens or {@code onError} has been called. */
    void start(CountDownLatch aborted, Consumer<Exception> onError) {
        Thread.ofPlatform().name("postgres-monitor").daemon().start(() -> {
            try {
                while (!aborted.await(INTERVAL_SECONDS, TimeUnit.SECONDS)) {
                    checkBackends();
                }
            } catch (SQLException | IOException | InterruptedException e) {
                onError.accept(e);
            }
        });
    }

    private void checkBackends() throws SQLException, IOException {
        List<Integer> running = Database.query(
                monitor, "SELECT pid FROM pg_stat_activity WHERE pid = ANY (?)", row -> row.getInt(1), (Object)
                        pids.toArray(Integer[]::new));
        if (!running.containsAll(pids)) {
            throw new IOException("PostgreSQL has ended a connection of the site");
        }
    }
}
