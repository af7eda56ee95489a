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
 * Their sockets stay silent if the server has lost power, or if the site has missed their close. It also notices that
 * the address of a read-only server leads to another server, as after a failover behind a proxy or a DNS name.
 */
final class BackendMonitor {
    private static final int INTERVAL_SECONDS = 5;

    private final SourceAddress address;
    private final Connection monitor;
    private final String serverStartTime;
    private final List<Integer> pids = new ArrayList<>();

    /** {@code monitor} keeps its network timeout, and those of {@code connections} are removed. */
    BackendMonitor(SourceAddress address, Connection monitor, List<Connection> connections)
            throws SQLException, IOException {
        this.address = address;
        this.monitor = monitor;
        this.serverStartTime = readServerStartTime(monitor);
        for (Connection connection : connections) {
            checkSameServer(connection);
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
                    checkAddress();
                }
            } catch (SQLException | IOException | InterruptedException e) {
                onError.accept(e);
            }
        });
    }

    private void checkAddress() throws SQLException, IOException {
        if (Database.query(monitor, "SHOW default_transaction_read_only", row -> row.getString(1))
                .contains("on")) {
            try (Connection connection = address.connect()) {
                checkSameServer(connection);
            }
        }
    }

    private void checkSameServer(Connection connection) throws SQLException, IOException {
        if (!readServerStartTime(connection).equals(serverStartTime)) {
            throw new IOException("A new connection has reached another PostgreSQL server");
        }
    }

    private static String readServerStartTime(Connection connection) throws SQLException {
        return Database.query(connection, "SELECT pg_postmaster_start_time()::text", row -> row.getString(1))
                .getFirst();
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
