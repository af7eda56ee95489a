package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.storage.Database;
import io.micrometer.core.instrument.Counter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL that changes rows without the stream carrying the change. */
class SourceDdlTest extends TestingSourceBase {
    private static final String PARTITIONED_SCHEMA = """
            CREATE TABLE sales (day date, id int, amount int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
            CREATE TABLE sales_1 PARTITION OF sales FOR VALUES FROM (MINVALUE) TO ('2024-02-01');
            CREATE TABLE sales_2 PARTITION OF sales FOR VALUES FROM ('2024-02-01') TO ('2024-03-01');
            CREATE TABLE sales_3 PARTITION OF sales FOR VALUES FROM ('2024-03-01') TO ('2024-04-01');
            CREATE TABLE sales_other PARTITION OF sales DEFAULT""";
    private static final String APRIL = "FOR VALUES FROM ('2024-04-01') TO ('2024-05-01')";
    private static final String SALES = "SELECT day, id, amount FROM %s ORDER BY day, id";
    private static final String ROWS = "SELECT id, state FROM %s ORDER BY id";

    @Test
    void readsOnlyTheChangedPartitions() throws SQLException {
        createSite(PARTITIONED_SCHEMA);
        site.execute("INSERT INTO sales SELECT DATE '2024-01-01' + n, n, n FROM generate_series(0, 90) n");
        long incarnation = site.startAndAwait();
        long firstVersion = site.awaitVersion();

        assertThat(countCopiedRows("VACUUM FULL sales")).isZero();
        assertThat(countCopiedRows("CREATE TABLE sales_4 PARTITION OF sales " + APRIL))
                .isZero();
        assertThat(countCopiedRows("INSERT INTO sales VALUES ('2024-04-02', 1, 1)"))
                .isZero();
        long versionBeforeDrop = site.awaitVersion();
        assertThat(countCopiedRows("UPDATE sales SET amount = 0 WHERE id = 3; DROP TABLE sales_1"))
                .isZero();
        assertThat(site.queryChanges("SELECT min(day), max(day) FROM %s", "sales", versionBeforeDrop))
                .containsExactly(List.of("2024-01-01", "2024-01-31"));
        site.execute("DROP TABLE sales_3");
        assertThat(site.querySite(SALES, "sales", ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())))
                .hasSize(29 + 1);
        assertThat(countCopiedRows("ALTER TABLE sales DETACH PARTITION sales_4"))
                .isZero();
        assertThat(countCopiedRows(
                        "UPDATE sales_4 SET amount = 5; ALTER TABLE sales ATTACH PARTITION sales_4 " + APRIL))
                .isOne();
        assertThat(countCopiedRows(
                        "TRUNCATE sales_2; INSERT INTO sales VALUES ('2024-02-02', 1, 1); DROP TABLE sales_4"))
                .isOne();
        assertThat(countCopiedRows(
                        "CREATE TABLE sales_4 PARTITION OF sales %s; INSERT INTO sales VALUES ('2024-04-03', 1, 1); DROP TABLE sales_4"
                                .formatted(APRIL)))
                .isZero();

        assertThat(site.getIncarnation()).isEqualTo(incarnation);
        assertThat(site.querySite(SALES, "sales", firstVersion)).hasSize(91);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            timestamptz | RANGE | FROM ('2024-01-01 00:00+02') TO (MAXVALUE) | DEFAULT     | ('2023-12-31 23:00'), ('2023-12-31 21:00') | true
            varchar(5)  | LIST  | IN ('it''s', 'b')                          | FOR VALUES IN ('c') | ('it''s'), ('c')                   | true
            bigint      | RANGE | FROM (-5) TO (5)                           | DEFAULT     | (-5), (5)                                  | true
            text        | RANGE | FROM ('a') TO ('b')                        | DEFAULT     | ('a'), ('b')                               | false
            int         | HASH  | WITH (MODULUS 2, REMAINDER 0) | FOR VALUES WITH (MODULUS 2, REMAINDER 1) | (1), (2), (3), (4)         | false
            """)
    void dropsPartitionOfAnyKind(
            String type, String strategy, String keptBound, String droppedBound, String rows, boolean keepsIncarnation)
            throws SQLException {
        createSite("""
                CREATE TABLE t ("Key" %s PRIMARY KEY, id serial) PARTITION BY %s ("Key");
                CREATE TABLE kept PARTITION OF t FOR VALUES %s; CREATE TABLE dropped PARTITION OF t %s""".formatted(type, strategy, keptBound, droppedBound));
        site.execute("INSERT INTO t VALUES " + rows);
        long incarnation = site.startAndAwait();
        site.execute("DROP TABLE dropped");

        site.assertEqualToSource("SELECT id FROM %s ORDER BY id", "t");
        assertThat(site.getIncarnation() == incarnation).isEqualTo(keepsIncarnation);
    }

    /** Each transaction keeps the total at 0, so a version that has a part of one, or of its DDL, has another total. */
    @Test
    void everyVersionIsAStateOfTheSourceWhilePartitionsChange() throws Exception {
        createSite(PARTITIONED_SCHEMA);
        site.execute("INSERT INTO sales VALUES ('2024-01-01', 0, 0), ('2024-02-01', 1, 0)");
        long incarnation = site.startAndAwait();
        long firstVersion = site.awaitVersion();
        String transferSql = "UPDATE sales SET amount = amount + 2 * id - 1 WHERE id < 2";
        List<String> statements = List.of(
                "CREATE TABLE sales_4 (LIKE sales); INSERT INTO sales_4 VALUES ('2024-04-01', 2, 1000); ALTER TABLE sales ATTACH PARTITION sales_4 "
                        + APRIL,
                "TRUNCATE sales_2; INSERT INTO sales VALUES ('2024-02-01', 1, 500)",
                "DROP TABLE sales_4");
        AtomicBoolean isStopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> writer = executor.submit(() -> {
                while (!isStopped.get()) {
                    site.execute(transferSql);
                }
                return null;
            });
            try {
                for (int round = 0; round < 9; round++) {
                    site.execute(
                            "BEGIN; LOCK sales; %s; UPDATE sales SET amount = amount - (SELECT sum(amount) FROM sales) WHERE id = 0; COMMIT"
                                    .formatted(statements.get(round % 3)));
                    if (round % 4 == 0) {
                        site.close();
                        site.start();
                    }
                    site.awaitVersion();
                }
            } finally {
                isStopped.set(true);
            }
            writer.get();
        }

        site.assertEqualToSource(SALES, "sales");
        assertThat(site.queryChanges(
                        "SELECT DISTINCT sum(amount * \"$weight\") FROM %s GROUP BY \"$version\"",
                        "sales", firstVersion))
                .containsExactly(List.of("0"));
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                """
        ALTER TABLE t DROP CONSTRAINT t_pkey; INSERT INTO t SELECT n, 'open' FROM generate_series(3, 7) n;
        DELETE FROM t a USING t b WHERE a.id = b.id AND a.ctid > b.ctid; ALTER TABLE t ADD PRIMARY KEY (id)""",
                "ALTER TABLE t SET UNLOGGED; INSERT INTO t SELECT generate_series(6, 1005); ALTER TABLE t SET LOGGED",
                "ALTER TYPE state RENAME VALUE 'open' TO 'opened'",
                "ALTER TABLE t RENAME state TO x; ALTER TABLE t ADD state state; UPDATE t SET id = id; ALTER TABLE t DROP state; ALTER TABLE t RENAME x TO state",
                "ALTER TYPE state ADD VALUE 'new'; COMMIT; UPDATE t SET state = 'new'; ALTER TYPE state RENAME VALUE 'new' TO 'newer'"
            })
    void followsChangeThatTheStreamOmits(String sql) throws SQLException {
        createEnumTable();
        site.startAndAwait();
        site.execute(sql);
        site.assertEqualToSource(ROWS, "t");
    }

    @Test
    void followsNewEnumLabelWithoutCopying() throws SQLException {
        createEnumTable();
        long incarnation = site.startAndAwait();
        site.execute("ALTER TYPE state ADD VALUE 'new'; COMMIT; UPDATE t SET state = 'new'");
        site.assertEqualToSource(ROWS, "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void copiesNewTableAloneWithTheRowsOfAnOpenTransaction() throws Exception {
        String tableSql = "CREATE TABLE t (id int PRIMARY KEY, state text)";
        createSite("", PARTITIONED_SCHEMA, PARTITIONED_SCHEMA + ";" + tableSql);
        site.settings.put("absent_tables.7", "t");
        long incarnation = site.startAndAwait();
        site.close();
        site.execute(tableSql + "; INSERT INTO t VALUES (1)");
        try (Connection writer = server.connect(site.name)) {
            Database.execute(writer, "BEGIN; INSERT INTO t VALUES (2)");
            site.start();
            site.waitUntilSourceHasRow("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'SELECT virtualtransaction%'");
            Database.execute(writer, "COMMIT");
        }

        site.assertEqualToSource(ROWS, "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
        assertThat(site.source.getAbsentTables()).isEmpty();
    }

    private void createEnumTable() throws SQLException {
        createSite("", """
                CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN state_domain AS state;
                CREATE TABLE t (id int PRIMARY KEY, state state_domain); ALTER TABLE t REPLICA IDENTITY FULL;
                INSERT INTO t SELECT n, 'open' FROM generate_series(1, 5) n""", "CREATE TABLE t (id int PRIMARY KEY, state text)");
        site.execute("CREATE PUBLICATION %s FOR ALL TABLES".formatted(site.name));
    }

    /** Runs a script, checks the site's rows, and returns how many rows the site read from the tables meanwhile. */
    private long countCopiedRows(String sql) throws SQLException {
        Counter counter = REGISTRY.counter("carpool.site.copied_rows");
        double before = counter.count();
        site.execute(sql);
        site.assertEqualToSource(SALES, "sales");
        return (long) (counter.count() - before);
    }
}
