package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.MergedVersionException;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A site follows its other tables while it cannot read one. */
class TableSuspensionTest extends TestingSourceBase {
    private static final String ROWS = "SELECT id, amount FROM %s ORDER BY 1, 2";
    private static final String STOCK = "CREATE TABLE stock (id int, amount int);";
    private static final String SCHEMA = STOCK + "CREATE TABLE t (id int, amount int);";
    private static final String SOURCE = STOCK + """
            CREATE TABLE t (id int, amount int) PARTITION BY RANGE (id);
            CREATE TABLE t_0 PARTITION OF t FOR VALUES FROM (0) TO (100);
            CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (100) TO (200);
            ALTER TABLE stock REPLICA IDENTITY FULL; ALTER TABLE t_0 REPLICA IDENTITY FULL;
            ALTER TABLE t_1 REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1), (100, 1)""";

    /** Without a key, a change that is applied twice or never shows in the rows. */
    @Test
    void appliesEachChangeOfASuspendedTableOnceAfterRestarts() throws SQLException {
        createSite("", SOURCE, SCHEMA);
        long incarnation = site.startAndAwait();
        site.execute("INSERT INTO t VALUES (101, 1)");
        long lastVersion = site.awaitVersion();
        List<List<String>> lastRows = site.querySource(ROWS.formatted("t"));
        site.close();
        site.execute("INSERT INTO t VALUES (102, 1); TRUNCATE t_0");
        double copiedRowCount = REGISTRY.counter("carpool.site.copied_rows").count();
        long suspendedVersion;
        try (Connection job = server.connect(site.name)) {
            Database.execute(job, "BEGIN; LOCK t_0; INSERT INTO t VALUES (2, 2)");
            site.start();
            writeBothTables(103);
            site.source.close();
            site.close();
            site.start();
            writeBothTables(104);
            suspendedVersion = site.awaitVersion();

            assertThat(site.source.findUnavailableReason()).isEmpty();
            assertSuspended("t", suspendedVersion);
            assertThat(site.querySite(ROWS, "t", lastVersion)).isEqualTo(lastRows);
            Database.execute(job, "DELETE FROM t WHERE id = 103; COMMIT");
        }

        site.assertEqualToSource(ROWS, "t");
        site.assertEqualToSource(ROWS, "stock");
        assertSuspended("t", suspendedVersion);
        assertThat(site.source.findPartialStallCause()).isEmpty();
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
        assertThat(REGISTRY.counter("carpool.site.copied_rows").count()).isEqualTo(copiedRowCount + 1);
    }

    @Test
    void resumesEachTableFromItsOwnPosition() throws SQLException {
        createSite(
                "",
                SOURCE + "; CREATE TABLE other (id int PRIMARY KEY)",
                SCHEMA + "CREATE TABLE other (id int PRIMARY KEY)");
        long incarnation = site.startAndAwait();
        site.close();
        site.execute("TRUNCATE t_0");
        try (Connection firstJob = server.connect(site.name);
                Connection secondJob = server.connect(site.name)) {
            Database.execute(firstJob, "BEGIN; LOCK t_0");
            site.start();
            writeBothTables(101);
            site.close();
            site.execute("INSERT INTO stock VALUES (2, 2)");
            site.execute("VACUUM FULL stock");
            Database.execute(secondJob, "BEGIN; LOCK stock; INSERT INTO stock VALUES (3, 3)");
            site.start();
            site.execute("INSERT INTO t VALUES (102, 1); INSERT INTO other VALUES (1)");
            site.assertEqualToSource("SELECT id FROM %s", "other");

            Database.execute(secondJob, "COMMIT");
            site.assertEqualToSource(ROWS, "stock");
            assertSuspended("t", site.awaitVersion());
            Database.execute(firstJob, "COMMIT");
        }

        site.assertEqualToSource(ROWS, "t");
        site.assertEqualToSource(ROWS, "stock");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void followsOtherTablesWhileTheLookupOfAGeneratedValueIsBlocked() throws IOException, SQLException {
        String schema = STOCK + "CREATE TABLE t (id int PRIMARY KEY, amount int %s);";
        createSite(
                "",
                schema.formatted("GENERATED ALWAYS AS (id * 2) STORED") + "ALTER TABLE stock REPLICA IDENTITY FULL",
                schema.formatted(""));
        try (TestingSourceProxy proxy = new TestingSourceProxy(server.getPort());
                Connection job = server.connect(site.name)) {
            site.port = proxy.getPort();
            site.startAndAwait();
            proxy.interceptor = request -> {
                if (request.contains("stored.xmin")) {
                    proxy.interceptor = _ -> {};
                    Database.execute(job, "BEGIN; LOCK t");
                }
            };
            site.execute("INSERT INTO t VALUES (1); INSERT INTO stock VALUES (1, 1)");

            site.assertEqualToSource(ROWS, "stock");
            assertSuspended("t", site.awaitVersion());
            Database.execute(job, "COMMIT");
            site.assertEqualToSource(ROWS, "t");
        }
    }

    @Test
    void followsOtherTablesWhileAFormerlyAbsentOneHasAnOpenTransaction() throws SQLException {
        String tableSql = "CREATE TABLE t (id int PRIMARY KEY, amount int)";
        createSite("", STOCK + "ALTER TABLE stock REPLICA IDENTITY FULL", STOCK + tableSql);
        site.settings.put("absent_tables.7", "t");
        long incarnation = site.startAndAwait();
        site.close();
        site.execute(tableSql);
        try (Connection writer = server.connect(site.name)) {
            Database.execute(writer, "BEGIN; INSERT INTO t VALUES (1, 1)");
            site.start();
            writeBothTables(2);

            assertSuspended("t", site.awaitVersion());
            Database.execute(writer, "COMMIT");
        }
        site.assertEqualToSource(ROWS, "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void needsNoLockAfterDdlThatKeepsEveryRow() throws SQLException {
        createSite("", SOURCE, SCHEMA);
        site.startAndAwait();
        site.close();
        site.execute("ALTER TABLE t ALTER amount SET NOT NULL");
        List<List<String>> expectedRows = site.querySource(ROWS.formatted("t"));
        try (Connection job = server.connect(site.name)) {
            Database.execute(job, "BEGIN; LOCK t");
            site.start();

            assertThat(site.querySite(ROWS, "t", site.awaitVersion())).isEqualTo(expectedRows);
        }
    }

    private void writeBothTables(int id) throws SQLException {
        site.execute("INSERT INTO t VALUES (%d, 1); INSERT INTO stock VALUES (%1$d, 1)".formatted(id));
        site.assertEqualToSource(ROWS, "stock");
    }

    private void assertSuspended(String table, long version) {
        assertThatThrownBy(() -> site.querySite(ROWS, table, version)).isInstanceOf(MergedVersionException.class);
    }
}
