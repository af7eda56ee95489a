package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** What a site's connections, locks and slot do to its database, and to the site after a silent failure. */
class SourceConnectionsTest extends TestingSourceBase {
    private static final String SCHEMA = "CREATE TABLE t (id int PRIMARY KEY)";
    private static final String IDS = "SELECT id FROM %s ORDER BY id";

    @Test
    void reconnectsAfterMissingTheEndOfTheStream() throws Exception {
        createSite(SCHEMA);
        try (SilentProxy proxy = new SilentProxy(server.getPort())) {
            site.port = proxy.getPort();
            site.startAndAwait();
            terminateBackends("backend_type = 'walsender'");
            site.execute("INSERT INTO t VALUES (1)");

            site.assertEqualToSource(IDS, "t");
        }
    }

    @Test
    void reconnectsAfterMissingTheEndOfACopy() throws Exception {
        createSite(SCHEMA);
        site.execute("CREATE PUBLICATION %s FOR TABLE t".formatted(site.name));
        try (SilentProxy proxy = new SilentProxy(server.getPort());
                Connection writer = server.connect(site.name)) {
            site.port = proxy.getPort();
            Database.execute(writer, "BEGIN; INSERT INTO t VALUES (1)");
            site.start();
            site.waitUntilSourceHasRow(
                    "SELECT 1 FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event_type = 'Lock'");
            terminateBackends("application_name = 'carpool'");
            Database.execute(writer, "COMMIT");

            site.assertEqualToSource(IDS, "t");
        }
    }

    @Test
    void endsARepairWhileDdlWaitsForItsLocks() throws Exception {
        createSite("CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED)");
        site.startAndAwait();
        SourceAddress address = new SourceAddress(
                "postgresql://%s@127.0.0.1:%d/%s".formatted(TestingPostgres.USER, site.port, site.name), 7);
        List<TableSchema> schemas = site.source.getStore().getCatalog().tables();
        site.close();
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection control = address.connect();
                Connection heartbeat = address.connect()) {
            SourceCatalog catalog = SourceCatalog.read(control, schemas, site.name);
            control.setAutoCommit(false);
            Database.execute(control, "LOCK t IN ACCESS SHARE MODE");
            Future<?> ddl = executor.submit(() -> {
                site.execute("TRUNCATE t");
                return null;
            });
            site.waitUntilSourceHasRow("SELECT 1 FROM pg_locks WHERE NOT granted");

            Database.execute(heartbeat, "SET lock_timeout = " + Repair.LOCK_TIMEOUT_MS);
            StreamStart.write(heartbeat, new Heartbeats(), new PartitionProbe(heartbeat, catalog), catalog, site.name);
            RepairPlanner.TableRepair table =
                    new RepairPlanner.TableRepair(catalog.tables().getFirst(), null, List.of("true"), Set.of(), true);
            new Repair(catalog.snapshot(), catalog.readMicros(), List.of(table))
                    .end(control, heartbeat, catalog, site.name);
            ddl.get();
            assertThatThrownBy(() -> catalog.readUnchanged(control, site.name))
                    .isInstanceOf(SessionRestartException.class);
        }
    }

    @Test
    void advancesSlotWithoutKeepingAFlushPosition() throws SQLException {
        createSite(SCHEMA);
        site.startAndAwait();
        String lsn = site.querySource("SELECT pg_current_wal_lsn()").getFirst().getFirst();

        site.waitUntilSourceHasRow("""
                SELECT 1 FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid
                WHERE slot_name = '%s' AND confirmed_flush_lsn > '%s' AND flush_lsn IS NULL""".formatted(site.name, lsn));
    }

    @Test
    void replacesExistingSlotOnlyIfAHubRemembersTheSite() throws SQLException {
        createSite(SCHEMA);
        site.execute("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(site.name));
        String slotSql = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE database = current_database()";
        List<List<String>> before = site.querySource(slotSql);
        site.start();
        site.awaitUnavailableReason("choose another name with slot=");
        assertThat(site.querySource(slotSql)).isEqualTo(before);

        site.execute("INSERT INTO t VALUES (1)");
        site.source.getStore().getVerifier().verifyCommit(5, 100);
        site.assertEqualToSource(IDS, "t");
    }

    private void terminateBackends(String conditionSql) throws SQLException {
        site.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND "
                + conditionSql);
    }

    /** Passes on neither the server's fatal errors nor its closes. It closes such a connection when the client next sends. */
    private static final class SilentProxy implements AutoCloseable {
        private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        private final ExecutorService executor = Executors.newCachedThreadPool();

        SilentProxy(int serverPort) throws IOException {
            var _ = executor.submit(() -> {
                while (true) {
                    Socket client = listener.accept();
                    Socket upstream = new Socket(InetAddress.getLoopbackAddress(), serverPort);
                    var _ = executor.submit(() -> forwardReplies(upstream, client));
                    var _ = executor.submit(() -> {
                        try (client;
                                upstream) {
                            return client.getInputStream().transferTo(upstream.getOutputStream());
                        }
                    });
                }
            });
        }

        int getPort() {
            return listener.getLocalPort();
        }

        private static boolean forwardReplies(Socket upstream, Socket client) throws IOException {
            byte[] bytes = new byte[1 << 16];
            try (upstream) {
                for (int count = upstream.getInputStream().read(bytes);
                        count >= 0;
                        count = upstream.getInputStream().read(bytes)) {
                    if (new String(bytes, 0, count, ISO_8859_1).contains("FATAL")) {
                        return false;
                    }
                    client.getOutputStream().write(bytes, 0, count);
                }
                return true;
            }
        }

        @Override
        public void close() throws IOException {
            listener.close();
            executor.shutdown();
        }
    }
}
