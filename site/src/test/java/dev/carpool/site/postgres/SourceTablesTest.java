package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.storage.version.Change;
import io.micrometer.core.instrument.Metrics;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which relations a site reads, and which it refuses. */
class SourceTablesTest extends TestingSourceBase {
    private static final String IDS = "SELECT id FROM %s ORDER BY id";
    private static final String TRUNCATED_NAME = "a".repeat(63);
    private static final String SCHEMA_FORMAT = "CREATE TABLE t (id int PRIMARY KEY, %s int DEFAULT 0)";

    @Test
    void readsQualifiedTablesAndSuppliesTheSiteColumn() throws SQLException {
        createSite(
                "CREATE SCHEMA pos; CREATE TABLE pos.sales (id int PRIMARY KEY); CREATE TABLE pos.stock (id int PRIMARY KEY)");
        site.execute("""
                CREATE TABLE public.sales AS SELECT 99 AS id; INSERT INTO pos.sales VALUES (1), (2);
                ALTER TABLE pos.stock SET SCHEMA public""");
        site.startAndAwait();
        site.execute("UPDATE pos.sales SET id = 3 WHERE id = 1");

        assertThat(site.querySite("SELECT site_id, id FROM %s ORDER BY id", "sales", site.awaitVersion()))
                .containsExactly(List.of("7", "2"), List.of("7", "3"));
        assertThat(site.source.getAbsentTables()).containsExactly("stock");
    }

    @Test
    void readsAColumnWithAStoredNameOfOver63Bytes() throws SQLException {
        startSiteWithLongColumnName();

        assertThat(site.querySite("SELECT " + TRUNCATED_NAME + "b FROM %s", "t", site.awaitVersion()))
                .containsExactly(List.of("5"));
    }

    @Test
    void keepsAColumnOnceTheSchemaHasItsTruncatedName() throws SQLException {
        startSiteWithLongColumnName();

        site.changeSchema(SCHEMA_FORMAT.formatted(TRUNCATED_NAME));

        assertThat(site.querySite("SELECT " + TRUNCATED_NAME + "b FROM %s", "t", site.awaitVersion()))
                .containsExactly(List.of("5"));
    }

    @Test
    void readsATableAndSchemaWithStoredNamesOfOver63Bytes() throws SQLException {
        String longName = TRUNCATED_NAME + "b";
        createSite("CREATE SCHEMA %1$s; CREATE TABLE %1$s.%1$s (id int PRIMARY KEY)".formatted(longName));
        site.startAndAwait();
        site.execute("INSERT INTO %1$s.%1$s VALUES (5)".formatted(longName));

        assertThat(site.querySite("SELECT id FROM %s", longName, site.awaitVersion()))
                .containsExactly(List.of("5"));
    }

    private void startSiteWithLongColumnName() throws SQLException {
        createSite(SCHEMA_FORMAT.formatted(TRUNCATED_NAME + "b"));
        site.execute("INSERT INTO t VALUES (1, 5)");
        site.startAndAwait();
    }

    @Test
    void refusesTableInSchemaWithoutUsage() throws SQLException {
        createSite("CREATE TABLE sales (id int PRIMARY KEY); CREATE TABLE stock (id int PRIMARY KEY)");
        site.execute("""
                INSERT INTO stock VALUES (1); CREATE ROLE reader LOGIN REPLICATION; GRANT SELECT ON sales, stock TO reader;
                CREATE PUBLICATION %s FOR TABLE sales, stock; CREATE SCHEMA inv; ALTER TABLE stock SET SCHEMA inv""".formatted(site.name));
        site.urlOptions = "currentSchema=public,inv";
        assertThatThrownBy(() -> site.start("reader")).hasMessageContaining("GRANT USAGE ON SCHEMA inv");

        site.execute("GRANT USAGE ON SCHEMA inv TO reader");
        site.start("reader");
        assertThat(site.querySite(IDS, "stock", site.awaitVersion())).containsExactly(List.of("1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD PRIMARY KEY (id)", "REPLICA IDENTITY FULL"})
    void followsGeneratedColumns(String identitySql) throws SQLException {
        String schemaSql = """
                CREATE TABLE t (id int, price numeric(6,2), note text, %s
                    total numeric(8,1) GENERATED ALWAYS AS (price * quantity / 3) STORED,
                    digest text GENERATED ALWAYS AS (md5(note)) STORED,
                    has_tag boolean GENERATED ALWAYS AS (tags ? 'a') STORED);
                ALTER TABLE t %s""";
        createSite(
                "",
                schemaSql.formatted("quantity int, tags jsonb,", identitySql),
                schemaSql.formatted("", identitySql));
        site.execute("INSERT INTO t VALUES (1, 1.25, %s, 2, '[]')".formatted(TOASTED_TEXT));
        long incarnation = site.startAndAwait();
        double copiedRowCount = Metrics.counter("carpool.site.copied_rows").count();
        for (String sql : List.of(
                "INSERT INTO t VALUES (2, -7.77, 'it''s \\ {fn ?}', 5, '[\"a\"]'), (3, NULL, NULL, 1, NULL)",
                "UPDATE t SET quantity = quantity + 1",
                "UPDATE t SET id = id + 10; DELETE FROM t WHERE id = 12")) {
            site.execute(sql);
            site.assertEqualToSource("SELECT id, total, digest, CAST(has_tag AS text) FROM %s ORDER BY id", "t");
        }
        assertThat(Metrics.counter("carpool.site.copied_rows").count()).isEqualTo(copiedRowCount);

        // This column reads a changed value and a long unchanged one, which only REPLICA IDENTITY FULL sends.
        String addition = "; ALTER TABLE t ADD size int GENERATED ALWAYS AS (length(note) + quantity) STORED";
        site.execute(addition);
        site.changeSchema(schemaSql.formatted("", identitySql) + addition);
        site.execute("UPDATE t SET quantity = 9");
        site.assertEqualToSource("SELECT id, total, size FROM %s ORDER BY id", "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void stallsUntilTheUserMayComputeGeneratedColumn() throws SQLException {
        createSite("""
                CREATE SCHEMA util; CREATE FUNCTION util.twice(int) RETURNS int IMMUTABLE RETURN 2 * $1;
                CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (util.twice(id)) STORED)""");
        site.execute(
                "CREATE ROLE follower LOGIN REPLICATION; GRANT SELECT ON t TO follower; CREATE PUBLICATION %s FOR TABLE t"
                        .formatted(site.name));
        site.start("follower");
        site.awaitVersion();
        site.execute("INSERT INTO t VALUES (1)");
        site.awaitUnavailableReason("permission denied for schema util");

        site.execute("GRANT USAGE ON SCHEMA util TO follower");
        site.assertEqualToSource("SELECT id, twice FROM %s", "t");
    }

    @Test
    void refusesOnlyTheQueriesOfAnUnloggedTable() throws SQLException {
        createSite("CREATE TABLE sales (id int PRIMARY KEY); CREATE UNLOGGED TABLE carts (id int PRIMARY KEY)");
        site.execute("INSERT INTO sales VALUES (1); INSERT INTO carts VALUES (2)");
        site.start();
        site.awaitVersion();
        site.execute("TRUNCATE sales; INSERT INTO sales VALUES (3)");
        site.assertEqualToSource(IDS, "sales");
        assertThat(site.source.getAbsentTables()).isEmpty();
        assertThat(site.source.findUnavailableReason()).isEmpty();
        assertThatThrownBy(() -> site.source.getStore().checkReadable(Map.of("carts", List.of()), site.awaitVersion()))
                .hasMessageContaining("site 7 cannot read table carts");

        site.execute("ALTER TABLE carts SET LOGGED");
        site.awaitBackfill();
        site.source.getStore().checkReadable(Map.of("carts", List.of()), site.awaitVersion());
        site.assertEqualToSource(IDS, "carts");
    }

    @Test
    void widensRealOfStoreThatHasNotRetypedItsColumn() throws SQLException {
        createSite("CREATE TABLE t (weight real); ALTER TABLE t REPLICA IDENTITY FULL");
        site.execute("INSERT INTO t VALUES (0.1), (0.7)");
        site.startAndAwait();
        site.changeSchema("CREATE TABLE t (weight double precision)");
        site.execute("INSERT INTO t VALUES (0.1); DELETE FROM t WHERE weight > 0.5");
        site.assertEqualToSource("SELECT CAST(weight AS float8), count(*) FROM %s AS s (weight) GROUP BY 1", "t");
    }

    @Test
    void leavesForeignPublicationUntouched() throws SQLException {
        createSite("CREATE TABLE sales (id int PRIMARY KEY)");
        site.execute("CREATE TABLE other (); CREATE PUBLICATION %s FOR TABLE sales WHERE (id > 1), other"
                .formatted(site.name));
        List<List<String>> before = site.querySource("TABLE pg_publication_rel");

        assertThatThrownBy(site::start)
                .hasMessageContaining("does not publish all rows, columns and operations of sales");
        assertThat(site.querySource("TABLE pg_publication_rel")).isEqualTo(before);
    }

    @Test
    void followsRandomChangesOfTableWithoutKey() throws SQLException {
        createSite("""
                CREATE TABLE log (kind int NOT NULL, ratio float8, price numeric, note text) PARTITION BY LIST (kind);
                CREATE TABLE log_0 PARTITION OF log FOR VALUES IN (0, 1, 2)""");
        assertThatThrownBy(site::start).hasMessageContaining("ALTER TABLE log_0 REPLICA IDENTITY FULL");
        String insertSql = """
                INSERT INTO log SELECT n %% 3, (ARRAY['0', '-0', 'NaN', NULL])[n %% 4 + 1]::float8, (ARRAY[1.0, 1.00])[n %% 5 + 1],
                    (ARRAY[E'\\\\N\\t\\n\\r\\b\\f\\013é', '', %s])[n %% 7 + 1] FROM generate_series(1, 100) n, generate_series(1, 2) copies""".formatted(TOASTED_TEXT);
        site.execute("ALTER TABLE log_0 REPLICA IDENTITY FULL; " + insertSql);
        long incarnation = site.startAndAwait();
        String rowsSql = "SELECT kind, replace(lower(CAST(ratio AS text)), '.0', ''), price, md5(note) FROM %s";
        Random random = new Random(1);
        Map<Long, List<List<String>>> snapshots = new HashMap<>();
        for (int round = 0; round < 6; round++) {
            for (int index = 0; index < 5; index++) {
                String filter = " WHERE ctid IN (SELECT ctid FROM log ORDER BY ctid DESC OFFSET %d LIMIT %d)"
                        .formatted(random.nextInt(150), random.nextInt(60));
                site.execute(List.of(insertSql, "DELETE FROM log" + filter, "UPDATE log SET kind = 2 - kind" + filter)
                        .get(random.nextInt(3)));
            }
            snapshots.put(site.awaitVersion(), site.querySource(rowsSql.formatted("log")));
        }
        site.execute("CREATE TABLE log_3 PARTITION OF log FOR VALUES IN (3); INSERT INTO log VALUES (3), (3)");
        snapshots.put(site.awaitVersion(), site.querySource(rowsSql.formatted("log")));

        snapshots.forEach((version, rows) ->
                assertThat(site.querySite(rowsSql, "log", version)).containsExactlyInAnyOrderElementsOf(rows));
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id text PRIMARY KEY    | id int PRIMARY KEY        | ('8'), ('008')
            id text PRIMARY KEY    | id char(3) PRIMARY KEY    | ('a'), ('a ')
            id text                | id varchar(1)             | ('a ')
            id float8              | id real                   | (1234567.89)
            id float8              | id real                   | (19.99)
            id float8[]            | id real[]                 | ('{1.5,19.99}')
            id bigint              | id real                   | (1234567000)
            """)
    void refusesInexactConversion(String sourceColumn, String declaredColumn, String rows) throws SQLException {
        createSite(
                "",
                "CREATE TABLE t (%s); ALTER TABLE t REPLICA IDENTITY FULL".formatted(sourceColumn),
                "CREATE TABLE t (%s)".formatted(declaredColumn));
        site.execute("INSERT INTO t VALUES " + rows);
        site.start();
        site.awaitUnavailableReason("The last copy failed: column \"id\" of table \"t\"");
        site.execute("DELETE FROM t");
        site.awaitVersion();
        site.execute("INSERT INTO t VALUES " + rows);
        site.awaitUnavailableReason("column \"id\" of table \"t\"");
    }

    @Test
    void copiesAgainAfterPositionOfFormatOne() throws Exception {
        createSite("CREATE TABLE t (id int PRIMARY KEY, amount int)");
        site.execute("INSERT INTO t VALUES (1, 1)");
        long incarnation = site.startAndAwait();
        site.close();
        site.replacePosition(
                position -> """
                {"lsn":%s,"commit_micros":%s,"fingerprint":{"table_names":["t"]}}""".formatted(position.get("lsn"), position.get("commit_micros")),
                new Change("t", Change.Operation.TRUNCATE, List.of()));
        site.start();
        site.assertEqualToSource("SELECT id, amount FROM %s", "t");
        assertThat(site.getIncarnation()).isGreaterThan(incarnation);
    }

    @Test
    void readsOnlySuspectTablesAgainAfterPositionOfFormatTwo() throws Exception {
        String schemaSql = "CREATE TABLE t (id int PRIMARY KEY, code %s); CREATE TABLE other (id int PRIMARY KEY)";
        createSite("", schemaSql.formatted("char(3)"), schemaSql.formatted("text"));
        site.execute("INSERT INTO t VALUES (1, 'a'); INSERT INTO other VALUES (1)");
        long incarnation = site.startAndAwait();
        site.close();
        site.replacePosition(
                position -> ((ObjectNode) position)
                        .put("format_version", 2)
                        .toString()
                        .replace(",\"detaching_oids\":[]", ""),
                new Change("t", Change.Operation.UPSERT, List.of("1", "a  ", "7")));
        site.start();
        site.assertEqualToSource("SELECT id, CAST(code AS text) FROM %s", "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
        assertThat(site.source.getStore().hasCommits("other")).isFalse();
    }
}
