package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.testing.TestingPorts;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store's maintenance jobs, during which its site keeps following. */
class SourceMaintenanceTest extends TestingSourceBase {
    private static final String SCHEMA = """
            CREATE TABLE stock (id int PRIMARY KEY, amount int);
            CREATE TABLE t (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
            CREATE TABLE t_0 PARTITION OF t FOR VALUES FROM (0) TO (100);
            CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (100) TO (200);
            """;
    private static final String ROWS = "SELECT id, amount FROM %s ORDER BY id";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE t_2 PARTITION OF t FOR VALUES FROM (200) TO (300); INSERT INTO t VALUES (200, 1)",
                "VACUUM FULL t_1",
                "TRUNCATE t_1",
                "DROP TABLE t_1"
            })
    void repairsOnePartitionWhileAnotherIsLocked(String ddl) throws SQLException {
        createSite(SCHEMA);
        site.execute("INSERT INTO t VALUES (1, 1), (100, 1)");
        long incarnation = site.startAndAwait();
        site.close();
        site.execute(ddl);
        List<List<String>> expectedRows = site.querySource(ROWS.formatted("t"));
        try (Connection job = server.connect(site.name)) {
            Database.execute(job, "BEGIN; TRUNCATE t_0");
            site.execute("INSERT INTO stock VALUES (1, 9)");
            site.start();

            site.assertEqualToSource(ROWS, "stock");
            assertThat(site.querySite(ROWS, "t", site.awaitVersion())).isEqualTo(expectedRows);
            Database.execute(job, "INSERT INTO t VALUES (2, 2); COMMIT");
        }
        site.assertEqualToSource(ROWS, "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void namesTheLockedTableThatARepairMustRead() throws SQLException {
        createSite(SCHEMA);
        site.startAndAwait();
        site.close();
        site.execute("TRUNCATE t_0; INSERT INTO t VALUES (1, 1)");
        try (Connection job = server.connect(site.name)) {
            Database.execute(job, "BEGIN; LOCK t_0");
            site.start();

            site.waitUntil(() -> site.source.findPartialStallCause().orElse("").contains("t_0 by pid"));
        }
        site.assertEqualToSource(ROWS, "t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            RANGE (id)         | FROM (MINVALUE) TO (-1)              | FROM (-1) TO (1)            | FROM (1) TO (MAXVALUE)
            RANGE (id, amount) | FROM (MINVALUE, MINVALUE) TO (-1, 1) | FROM (-1, 1) TO (1, MINVALUE) | FROM (1, MINVALUE) TO (2, MAXVALUE)
            RANGE (day)        | FROM ('2025-01-01') TO ('2026-01-01') | FROM ('2026-01-01') TO ('2026-01-02') | FROM ('2026-01-02') TO (MAXVALUE)
            LIST (nullable_id) | IN (NULL, -1)                        | IN (0)                      | IN (1, 2)
            LIST ("Label")     | IN (NULL)                            | IN ('it''s \\ 0', 'null')     | IN ('it''s \\ -1', 'it''s \\ 1', 'it''s \\ 2')
            LIST (is_positive) | IN (NULL)                            | IN (false)                  | IN (true)
            """)
    void deletesExactlyTheRowsOfEachDroppedPartition(String key, String first, String second, String third)
            throws SQLException {
        String tableSql =
                "CREATE TABLE t (id int, amount int, day date, nullable_id int, \"Label\" varchar(20), is_positive boolean)";
        StringBuilder sourceSql = new StringBuilder(tableSql + " PARTITION BY " + key + ";");
        List<String> bounds = List.of(first, second, third);
        for (int index = 0; index < bounds.size(); index++) {
            sourceSql.append(
                    "CREATE TABLE t_%1$d PARTITION OF t FOR VALUES %2$s; ALTER TABLE t_%1$d REPLICA IDENTITY FULL;"
                            .formatted(index, bounds.get(index)));
        }
        createSite("", sourceSql.toString(), tableSql);
        site.execute("""
                INSERT INTO t SELECT id, amount, date '2026-01-01' + id, nullif(id, -2), 'it''s \\ ' || nullif(id, -2), nullif(id, -2) > 0
                FROM generate_series(-2, 2) id, generate_series(0, 2) amount""");
        long incarnation = site.startAndAwait();

        for (String name : List.of("t_1", "t_2")) {
            site.execute("DROP TABLE " + name);
            site.assertEqualToSource(ROWS + ", amount", "t");
        }
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void readsATableOnceWhileAPartitionIsAttachedDuringEachCompleteRead() throws Exception {
        createSite(SCHEMA);
        site.execute("INSERT INTO t VALUES (1, 1)");
        try (TestingSourceProxy proxy = new TestingSourceProxy(server.getPort())) {
            site.port = proxy.getPort();
            site.startAndAwait();
            AtomicInteger completeReadCount = new AtomicInteger();
            proxy.interceptor = request -> {
                if (request.contains("AND true) TO STDOUT") && completeReadCount.incrementAndGet() <= 3) {
                    site.execute("""
                            CREATE TABLE added_%1$d (LIKE t); INSERT INTO added_%1$d VALUES (100%1$d, 5);
                            ALTER TABLE t ATTACH PARTITION added_%1$d FOR VALUES FROM (100%1$d) TO (100%1$d + 1);
                            UPDATE t SET amount = amount + 1""".formatted(completeReadCount.get()));
                }
            };

            site.execute("ALTER TABLE t ALTER amount TYPE bigint");

            site.awaitVersion();
            site.assertEqualToSource(ROWS, "t");
            assertThat(completeReadCount).hasValue(1);
        }
    }

    @Test
    void discardsARepairDuringWhichAnEnumLabelWasRenamed() throws Exception {
        createSite(
                "",
                "CREATE TYPE state AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, amount state); INSERT INTO t VALUES (1, 'a')",
                "CREATE TABLE t (id int PRIMARY KEY, amount text)");
        try (TestingSourceProxy proxy = new TestingSourceProxy(server.getPort())) {
            site.port = proxy.getPort();
            site.startAndAwait();
            long version = site.awaitVersion();
            AtomicInteger readCount = new AtomicInteger();
            proxy.interceptor = request -> {
                if (request.contains("TO STDOUT") && readCount.incrementAndGet() == 1) {
                    site.execute("ALTER TYPE state RENAME VALUE 'b' TO 'c'");
                }
            };

            site.execute("ALTER TYPE state RENAME VALUE 'a' TO 'b'");

            site.awaitVersion();
            assertThat(site.queryChanges("SELECT count(DISTINCT \"$version\"), max(amount) FROM %s", "t", version))
                    .containsExactly(List.of("1", "c"));
        }
    }

    @Test
    void copiesADatabaseThatHasTakenTheNameOfItsOwn() throws SQLException {
        createSite(SCHEMA);
        site.execute("INSERT INTO stock VALUES (1, 1)");
        site.startAndAwait();
        site.close();

        swapDatabase();
        site.start();

        site.assertEqualToSource(ROWS, "stock");
    }

    @Test
    void keepsALaterSlotOfItsNameInAnotherDatabase() throws Exception {
        createSite(SCHEMA);
        site.startAndAwait();
        site.close();
        try (Connection connection = server.connect(site.name)) {
            new ReplicationSlot(site.name).awaitRelease(connection);
        }
        site.execute("SELECT pg_drop_replication_slot('%s')".formatted(site.name));
        site.execute("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(site.name));

        swapDatabase();
        site.start();

        site.awaitUnavailableReason("belongs to database %s_old".formatted(site.name));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE parent.root       | ALTER TABLE parent.root DETACH PARTITION t | ALTER TABLE parent.root ATTACH PARTITION t DEFAULT
            TABLES IN SCHEMA parent | ALTER TABLE parent.root DETACH PARTITION t | ALTER TABLE parent.root ATTACH PARTITION t DEFAULT
            TABLE parent.root       | ALTER PUBLICATION %s DROP TABLE parent.root | ALTER PUBLICATION %s ADD TABLE parent.root
            TABLES IN SCHEMA parent | CREATE SCHEMA other; ALTER TABLE parent.root SET SCHEMA other | ALTER TABLE other.root SET SCHEMA parent
            """)
    void readsATableAgainThatItsParentDidNotPublishForATime(String membersSql, String removalSql, String returnSql)
            throws SQLException {
        createSite("", """
                CREATE SCHEMA parent; CREATE TABLE parent.root (id int PRIMARY KEY, amount int) PARTITION BY LIST (id);
                CREATE TABLE t PARTITION OF parent.root DEFAULT""", "CREATE TABLE t (id int PRIMARY KEY, amount int)");
        site.execute("CREATE PUBLICATION %s FOR %s".formatted(site.name, membersSql));
        site.startAndAwait();
        site.close();

        for (String sql : List.of(removalSql, "INSERT INTO t VALUES (1, 1)", returnSql)) {
            site.execute(sql.replace("%s", site.name));
        }
        site.start();

        site.assertEqualToSource(ROWS, "t");
    }

    @Test
    void readsACompositeValueAgainAfterAFieldIsReplaced() throws SQLException {
        createSite("", """
                CREATE TYPE pair AS (x int, y int); CREATE TABLE t (id int PRIMARY KEY, amount pair);
                INSERT INTO t VALUES (1, (1, 2))""", "CREATE TABLE t (id int PRIMARY KEY, amount text)");
        site.startAndAwait();

        site.execute("ALTER TYPE pair DROP ATTRIBUTE y, ADD ATTRIBUTE y int");

        site.assertEqualToSource(ROWS, "t");
    }

    @Test
    void ignoresTheCommitTimeAtATransactionsOrigin() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, amount int)");
        site.execute("SELECT pg_replication_origin_create('%s')".formatted(site.name));
        site.startAndAwait();

        long earlierVersion = getCurrentVersion();
        insertWithOrigin(1);
        assertThat(site.awaitVersion()).isGreaterThan(earlierVersion);

        site.close();
        long outageVersion = getCurrentVersion();
        insertWithOrigin(2);
        site.startAndAwait();
        site.assertInsideMerge(outageVersion);
        site.assertEqualToSource(ROWS, "t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            numeric       | 4
            numeric(10,1) | 4
            numeric(10,2) | 0
            """)
    void readsRescaledNumbersAgainOnceTheirScaleIsVariable(String sourceType, String expectedChangeCount)
            throws SQLException {
        String tableFormat = "CREATE TABLE t (id int PRIMARY KEY, amount %s);";
        createSite(
                "",
                tableFormat.formatted(sourceType) + "INSERT INTO t VALUES (1, 1.5), (2, 3)",
                tableFormat.formatted("numeric(10,2)"));
        site.startAndAwait();
        long version = site.awaitVersion();

        site.changeSchema(tableFormat.formatted("numeric"));

        assertThat(site.querySite("SELECT id, \"amount#1\" FROM %s ORDER BY id", "t", site.awaitVersion()))
                .isEqualTo(site.querySource(ROWS.formatted("t")));
        assertThat(site.queryChanges("SELECT count(*) FROM %s", "t", version))
                .containsExactly(List.of(expectedChangeCount));
    }

    @Test
    void readsAWidenedNumberAgainIfAnEarlierReleaseStoredIt() throws IOException, SQLException {
        String tableFormat = "CREATE TABLE t (id int PRIMARY KEY, amount %s);";
        createSite(
                "",
                tableFormat.formatted("numeric") + "INSERT INTO t VALUES (1, 1.5)",
                tableFormat.formatted("numeric(10,2)"));
        site.startAndAwait();
        site.close();
        site.replacePosition(position -> {
            position.findParents("is_rescaled").forEach(column -> ((ObjectNode) column).remove("is_rescaled"));
            return position.toString();
        });
        site.port = TestingPorts.reservePort();
        site.start();
        site.beginSchemaChange(tableFormat.formatted("numeric"));
        site.close();
        site.port = server.getPort();
        site.start();

        assertThat(site.querySite("SELECT \"amount#1\" FROM %s", "t", site.awaitVersion()))
                .containsExactly(List.of("1.5"));
    }

    @Test
    void createsItsSlotDespiteTheDatabasesLockTimeout() throws SQLException {
        createSite(SCHEMA);
        site.execute("CREATE TABLE other (id int); ALTER DATABASE %s SET lock_timeout = 1".formatted(site.name));
        try (Connection writer = server.connect(site.name)) {
            Database.execute(writer, "BEGIN; INSERT INTO other VALUES (1)");
            site.start();

            site.waitUntilSourceHasRow("SELECT 1 FROM pg_locks WHERE waitstart < now() - interval '500 ms'");
        }
        site.assertEqualToSource(ROWS, "t");
    }

    /** Commits as a subscription's worker does that is an hour behind its publisher. */
    private void insertWithOrigin(int id) throws SQLException {
        site.execute("""
                SELECT pg_replication_origin_session_setup('%s'); BEGIN;
                SELECT pg_replication_origin_xact_setup('1/%d', now() - interval '1 hour'); INSERT INTO t VALUES (%2$d, 1); COMMIT;
                SELECT pg_replication_origin_session_reset()""".formatted(site.name, id));
    }

    /** PostgreSQL waits for the stopped site's sessions to end. */
    private void swapDatabase() throws SQLException {
        try (Connection connection = server.connect()) {
            Database.execute(connection, "ALTER DATABASE %1$s RENAME TO %1$s_old".formatted(site.name));
            Database.execute(connection, "CREATE DATABASE " + site.name);
        }
        site.execute(SCHEMA + "INSERT INTO stock VALUES (2, 2)");
    }
}
