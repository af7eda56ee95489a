package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices the end of the server processes whose connections wait without a timeout: for a copy, a lock or the stream.
 * Their sockets stay silent if the server has lost power, or if the site has missed their close. It also notices that
 * the address leads to another server, as after a failover behind a proxy or a DNS name.
 */
final class BackendMonitor {
    private static final int INTERVAL_SECONDS = 5;
    private static final int PROBE_TIMEOUT_SECONDS = 2;
    private static final Logger LOGGER = LoggerFactory.getLogger(BackendMonitor.class);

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

    /** Throws if the URL lists several primaries, since nothing tells which of them the store's writers use. */
    static void requireSinglePrimary(SourceAddress address) throws IOException {
        if (address.getHosts().size() > 1) {
            Map<String, String> hostsByStartTime = findPrimaries(address);
            if (hostsByStartTime.size() > 1) {
                throw new IOException(
                        "the URL leads to several primaries, %s; stop the former one, or make it a standby"
                                .formatted(hostsByStartTime.values()));
            }
        }
    }

    /** Returns the hosts at which a new connection reaches a primary, by that server's start time. */
    private static Map<String, String> findPrimaries(SourceAddress address) {
        Map<String, String> hostsByStartTime = new LinkedHashMap<>();
        for (String host : address.getHosts()) {
            try (Connection connection = address.connectToHost(host, PROBE_TIMEOUT_SECONDS)) {
                if (Database.query(connection, "SELECT pg_is_in_recovery()", row -> row.getBoolean(1))
                        .contains(false)) {
                    hostsByStartTime.put(readServerStartTime(connection), host);
                }
            } catch (SQLException e) {
                LOGGER.debug("Found no primary at host={}: {}", host, e.getMessage());
            }
        }
        return hostsByStartTime;
    }

    /** A writable server is still followed while it refuses new connections, as at max_connections. */
    private void checkAddress() throws SQLException, IOException {
        if (Database.query(monitor, "SHOW default_transaction_read_only", row -> row.getString(1))
                .contains("on")) {
            try (Connection connection = address.connect()) {
                checkSameServer(connection);
            }
        }
        if (!findPrimaries(address).keySet().stream().allMatch(serverStartTime::equals)) {
            throw new IOException("A new connection has reached another primary");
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
