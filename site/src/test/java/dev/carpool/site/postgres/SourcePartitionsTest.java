package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL that overlaps with the site's reads, or that is undone before the site reads the catalog. */
class SourcePartitionsTest extends TestingSourceBase {
    private static final String SCHEMA = """
            CREATE TABLE t (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
            CREATE TABLE t_0 PARTITION OF t FOR VALUES FROM (0) TO (100);
            """;
    private static final String NEW_PARTITION =
            "CREATE TABLE t_1 (LIKE t, CHECK (id >= 100 AND id < 200)); INSERT INTO t_1 VALUES (100, 1), (101, 1);";
    private static final String ATTACH = "ALTER TABLE t ATTACH PARTITION t_1 FOR VALUES FROM (100) TO (200);";
    private static final String ROWS = "SELECT id, amount FROM %s ORDER BY id";

    private static final String TRANSIENT_SCHEMA = SCHEMA + "CREATE TABLE audit (micros bigint PRIMARY KEY);";
    private static final String TRANSIENT_SOURCE = TRANSIENT_SCHEMA + NEW_PARTITION;
    /** The row of audit has a time at which the partition was attached. */
    private static final String TRANSIENT_DDL = "BEGIN; " + ATTACH + """
            INSERT INTO audit VALUES (0); COMMIT; BEGIN; DROP TABLE t_1;
            INSERT INTO audit SELECT extract(epoch FROM clock_timestamp()) * 1000000; COMMIT;""";

    /** The first write to audit and the partition's rows belong to one transaction. */
    private void assertNoVersionLacksThePartition() throws SQLException {
        long versionBetween = Long.parseLong(
                site.querySource("SELECT max(micros) FROM audit").getFirst().getFirst());
        site.assertInsideMerge(versionBetween);
        site.assertEqualToSource("SELECT micros FROM %s ORDER BY micros", "audit");
    }

    /** A new schema invalidates all prepared statements, as many temporary tables do. */
    @ParameterizedTest
    @ValueSource(strings = {"", "CREATE SCHEMA other; COMMIT;"})
    void noVersionLacksAPartitionThatCameAndWentBetweenCatalogReads(String unrelatedSql) throws Exception {
        createSite("", TRANSIENT_SOURCE, TRANSIENT_SCHEMA);
        try (TestingSourceProxy proxy = new TestingSourceProxy(server.getPort());
                Connection migration = server.connect(site.name)) {
            site.port = proxy.getPort();
            site.startAndAwait();
            AtomicBoolean isFirstHeartbeat = new AtomicBoolean(true);
            proxy.interceptor = request -> {
                if (request.contains(Heartbeats.PREFIX) && isFirstHeartbeat.getAndSet(false)) {
                    // The open transaction keeps the DDL out of PostgreSQL's statistics.
                    Database.execute(migration, TRANSIENT_DDL + unrelatedSql + "BEGIN");
                }
            };
            site.awaitVersion();

            assertNoVersionLacksThePartition();
        }
    }

    @Test
    void noVersionLacksAPartitionThatCameAndWentDuringAnOutage() throws SQLException {
        createSite("", TRANSIENT_SOURCE, TRANSIENT_SCHEMA);
        site.startAndAwait();
        site.close();
        try (Connection migration = server.connect(site.name)) {
            Database.execute(migration, TRANSIENT_DDL + "BEGIN");
            site.startAndAwait();
        }
        site.close();
        site.startAndAwait();

        assertNoVersionLacksThePartition();
    }

    /** The declared type makes the bounds of the two partitions equal. */
    @ParameterizedTest
    @ValueSource(strings = {"char(5)", "jsonb"})
    void dropsAPartitionWhoseBoundIsConvertedToThatOfAnother(String declaredType) throws SQLException {
        createSite("", """
                CREATE TABLE t (id int, amount int, code varchar) PARTITION BY LIST (code);
                CREATE TABLE t_padded PARTITION OF t FOR VALUES IN ('1 ');
                CREATE TABLE t_1 PARTITION OF t FOR VALUES IN ('1');
                CREATE TABLE t_2 PARTITION OF t FOR VALUES IN ('2');
                ALTER TABLE t REPLICA IDENTITY FULL;
                ALTER TABLE t_padded REPLICA IDENTITY FULL;
                ALTER TABLE t_1 REPLICA IDENTITY FULL;
                ALTER TABLE t_2 REPLICA IDENTITY FULL;
                INSERT INTO t VALUES (1, 1, '1'), (2, 2, '2');
                """, "CREATE TABLE t (id int, amount int, code %s)".formatted(declaredType));
        site.startAndAwait();

        site.execute("DROP TABLE t_1");

        site.assertEqualToSource(ROWS, "t");
    }

    @Test
    void keepsEachVersionOfAnOutageWithoutAPartitionedTable() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, amount int)");

        site.startAndAwait();
        site.close();
        site.execute("INSERT INTO t VALUES (1, 1)");
        long versionBetween = getCurrentVersion();
        site.execute("CREATE TABLE other (id int); ANALYZE t; DELETE FROM t");
        site.startAndAwait();

        assertThat(site.querySite(ROWS, "t", versionBetween)).hasSize(1);
    }

    @Test
    void keepsEachVersionOfAPartitionedTableWithoutDdl() throws SQLException {
        createSite(SCHEMA);
        site.startAndAwait();
        site.execute("INSERT INTO t VALUES (1, 1)");
        long versionBetween = getCurrentVersion();
        site.execute("DELETE FROM t");

        assertThat(site.querySite(ROWS, "t", versionBetween)).hasSize(1);
    }

    @Test
    void advancesWithoutReconnectingWhileEveryCatalogReadInvalidatesAllStatements() throws Exception {
        createSite(SCHEMA + "CREATE TABLE notes (id int PRIMARY KEY, body text)");
        try (TestingSourceProxy proxy = new TestingSourceProxy(server.getPort())) {
            site.port = proxy.getPort();
            site.startAndAwait();
            String walsenderSql = "SELECT active_pid FROM pg_replication_slots WHERE database = current_database()";
            List<List<String>> walsender = site.querySource(walsenderSql);
            AtomicLong invalidationCount = new AtomicLong();
            proxy.interceptor = request -> {
                if (request.contains("known_columns")) {
                    site.execute("CREATE SCHEMA other_" + invalidationCount.incrementAndGet());
                }
            };

            for (String sql : List.of(
                    "INSERT INTO t VALUES (1, 1)",
                    "INSERT INTO notes SELECT n, repeat('x', 1000000) FROM generate_series(1, 10) n",
                    "UPDATE t SET amount = 2")) {
                site.execute(sql);
                site.assertEqualToSource(ROWS, "t");
                site.assertEqualToSource("SELECT count(*) FROM %s", "notes");
            }

            assertThat(invalidationCount).hasValueGreaterThan(3);
            assertThat(site.querySource(walsenderSql)).isEqualTo(walsender);
        }
    }

    @Test
    void mergeOfAnOutageKeepsMinVersion() throws SQLException {
        createSite(SCHEMA);
        site.startAndAwait();
        site.close();
        long minVersion = getCurrentVersion() + 300_000_000;
        site.execute("INSERT INTO t VALUES (1, 1); SELECT pg_logical_emit_message(true, 'carpool.min_version', '%d')"
                .formatted(minVersion));
        site.execute("INSERT INTO t VALUES (2, 2)");
        site.start();

        assertThat(site.awaitVersion()).isGreaterThan(minVersion);
        site.assertEqualToSource(ROWS, "t");
    }

    @Test
    void omitsRowsThatAreCommittedDuringConcurrentDetach() throws Exception {
        createSite("", SCHEMA + NEW_PARTITION + ATTACH, SCHEMA);
        site.startAndAwait();
        try (Connection first = server.connect(site.name);
                Connection second = server.connect(site.name);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Database.execute(first, "BEGIN; INSERT INTO t VALUES (102, 1)");
            Database.execute(second, "BEGIN; INSERT INTO t VALUES (103, 1)");
            Future<?> detach = executor.submit(() -> {
                site.execute("ALTER TABLE t DETACH PARTITION t_1 CONCURRENTLY");
                return null;
            });
            site.waitUntilSourceHasRow("SELECT 1 FROM pg_inherits WHERE inhdetachpending");
            for (Connection writer : List.of(first, second)) {
                awaitVersionOrStall("DETACH PARTITION");
                Database.execute(writer, "COMMIT");
            }
            detach.get();
        }

        site.assertEqualToSource(ROWS, "t");
    }

    @Test
    void copiesNoPartitionThatTheCatalogLacks() throws SQLException {
        createSite("", SCHEMA + NEW_PARTITION + "INSERT INTO t VALUES (1, 1)", SCHEMA);
        site.startAndAwait();
        try (Connection connection = server.connect(site.name)) {
            SourceCatalog catalog = SourceCatalog.read(
                    connection, site.source.getStore().getCatalog().tables(), site.name);
            site.execute(ATTACH);

            assertThat(new TableReader(connection, 7, _ -> {})
                            .readRows(catalog.tables().getFirst(), "true", _ -> {}))
                    .isOne();
        }
    }

    @Test
    void repairsPartitionThatIsWrittenRightAfterItsAttachment() throws SQLException {
        String schemaSql = SCHEMA.replace(" PRIMARY KEY", "") + "ALTER TABLE t_0 REPLICA IDENTITY FULL;";
        createSite(
                "",
                schemaSql + NEW_PARTITION
                        + "INSERT INTO t VALUES (1, 1), (2, 2); ALTER TABLE t_1 REPLICA IDENTITY FULL",
                schemaSql);
        long incarnation = site.startAndAwait();
        site.execute(ATTACH + "DELETE FROM t WHERE id IN (1, 100)");

        site.assertEqualToSource(ROWS, "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void readsNoRowsAfterVacuumFullOfEmptyHashPartitions() throws SQLException {
        String partitionSql = """
                CREATE TABLE t_%1$d PARTITION OF t FOR VALUES FROM (%1$d00) TO (%1$d99) PARTITION BY HASH (id);
                CREATE TABLE t_%1$d_0 PARTITION OF t_%1$d FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE t_%1$d_1 PARTITION OF t_%1$d FOR VALUES WITH (MODULUS 2, REMAINDER 1);""";
        createSite(SCHEMA + partitionSql.formatted(1) + partitionSql.formatted(2));
        site.execute("INSERT INTO t SELECT generate_series(90, 150), 1");
        long incarnation = site.startAndAwait();
        long version = site.awaitVersion();
        site.execute("VACUUM FULL t");
        assertThat(site.queryChanges(ROWS, "t", version)).isEmpty();

        site.execute("TRUNCATE t_1_0");
        site.assertEqualToSource(ROWS, "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void givesRepairNoVersionFromBeforeAnOutage() throws Exception {
        createSite("", SCHEMA + NEW_PARTITION, SCHEMA);
        site.startAndAwait();
        site.close();
        long outageVersion = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        site.execute("SELECT pg_sleep(1.1)");
        site.execute(ATTACH);
        site.startAndAwait();

        site.assertInsideMerge(outageVersion);
        site.assertEqualToSource(ROWS, "t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                """
        CREATE TABLE root (id int PRIMARY KEY, amount int, state state, states state[]) PARTITION BY RANGE (id);
        ALTER TABLE root ATTACH PARTITION t DEFAULT; UPDATE root SET amount = 5; ALTER TABLE root DETACH PARTITION t""",
                "ALTER TYPE state ADD VALUE 'a'; COMMIT; UPDATE t SET states = '{a}'; COMMIT; ALTER TYPE state RENAME VALUE 'a' TO 'b'",
                """
        ALTER TYPE state ADD VALUE 'a'; COMMIT; UPDATE t SET state = 'a'; COMMIT;
        ALTER TYPE state RENAME VALUE 'a' TO 'b'; ALTER TYPE state ADD VALUE 'a'""",
                """
        ALTER TABLE t RENAME states TO x; ALTER TABLE t ADD states state[]; UPDATE t SET states = '{}';
        ALTER TABLE t DROP states; ALTER TABLE t RENAME x TO states"""
            })
    void repairsTableAfterDdlThatWasUndone(String sql) throws SQLException {
        createSite("", """
                CREATE TYPE state AS ENUM ('open');
                CREATE TABLE t (former int, id int PRIMARY KEY, amount int, state state, states state[]);
                ALTER TABLE t DROP former; INSERT INTO t VALUES (1, 1, 'open', '{open}')""", "CREATE TABLE t (id int PRIMARY KEY, amount int, state text, states text[])");
        site.execute("CREATE PUBLICATION %s FOR ALL TABLES WITH (publish_via_partition_root)".formatted(site.name));
        long incarnation = site.startAndAwait();
        site.close();
        site.execute(sql);
        site.start();

        site.assertEqualToSource("SELECT id, amount, CAST(state AS text), CAST(states AS text) FROM %s", "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void followsOtherTablesWhileAnAddedOneHasAnOpenTransaction() throws SQLException {
        String addedSql = "CREATE TABLE added (id int PRIMARY KEY, amount int)";
        createSite("", SCHEMA + addedSql, SCHEMA);
        site.startAndAwait();
        try (Connection writer = server.connect(site.name)) {
            Database.execute(writer, "BEGIN; INSERT INTO added VALUES (1, 1)");
            site.beginSchemaChange(SCHEMA + addedSql);
            site.execute("INSERT INTO t VALUES (1, 1)");
            site.assertEqualToSource(ROWS, "t");
            assertThat(site.source.findUnavailableReason().orElseThrow())
                    .contains("added waits for an open transaction");
            Database.execute(writer, "COMMIT");
        }
        site.waitUntil(() -> site.source.findUnavailableReason().isEmpty());
        site.awaitBackfill();

        site.assertEqualToSource(ROWS, "added");
    }

    @Test
    void leavesOutOnlyTheUnreadableAddedTableAlsoInANewCopy() throws SQLException {
        String addedSql = "CREATE TABLE good (id int PRIMARY KEY, amount int); CREATE TABLE bad (id int PRIMARY KEY);";
        createSite(
                "",
                SCHEMA + addedSql + "ALTER TABLE bad REPLICA IDENTITY NOTHING; INSERT INTO good VALUES (1, 1)",
                SCHEMA);
        site.startAndAwait();
        site.changeSchema(SCHEMA + addedSql);
        site.assertEqualToSource(ROWS, "good");

        site.execute(
                "ALTER PUBLICATION %1$s DROP TABLE t; INSERT INTO t VALUES (1, 1); ALTER PUBLICATION %1$s ADD TABLE t"
                        .formatted(site.name));
        site.assertEqualToSource(ROWS, "t");
        site.assertEqualToSource(ROWS, "good");
        assertThatThrownBy(() -> site.source.getStore().checkReadable(Map.of("bad", List.of()), site.awaitVersion()))
                .hasMessageContaining("cannot read table bad");
    }

    @Test
    void noticesTruncationAfterTransactionIdsHaveMovedBack() throws Exception {
        createSite(SCHEMA);
        site.execute("INSERT INTO t VALUES (1, 1)");
        site.startAndAwait();
        site.close();
        site.replacePosition(position -> ((ObjectNode) position)
                .put("xmin", position.get("xmin").asLong() + 100_000)
                .toString());
        site.execute("TRUNCATE t_0; INSERT INTO t VALUES (2, 2)");
        site.start();

        site.assertEqualToSource(ROWS, "t");
    }

    @Test
    void noticesTruncationWithAReusedTransactionId() throws Exception {
        createSite(SCHEMA);
        site.execute("INSERT INTO t VALUES (1, 1)");

        site.startAndAwait();
        site.close();
        site.execute("TRUNCATE t_0; INSERT INTO t VALUES (2, 2)");
        long laterXid = Long.parseLong(
                site.querySource("SELECT txid_current()").getFirst().getFirst());
        site.replacePosition(
                position -> ((ObjectNode) position).put("xmin", laterXid).toString());
        site.start();

        site.assertEqualToSource(ROWS, "t");
    }

    private void awaitVersionOrStall(String expectedReason) {
        site.waitUntil(() -> {
            try {
                return site.source.awaitCommitVersion() > 0;
            } catch (CarpoolException e) {
                return e.getMessage().contains(expectedReason);
            }
        });
    }
}
