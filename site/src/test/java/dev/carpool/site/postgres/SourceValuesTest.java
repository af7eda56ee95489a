package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that differ from the text in the stream: converted types and generated columns. */
class SourceValuesTest extends TestingSourceBase {
    private static final String KEYED = "ADD PRIMARY KEY (id)";
    private static final String KEYLESS = "REPLICA IDENTITY FULL";

    @Test
    void convertsFromTheSourceType() throws SQLException {
        createSite(
                "",
                "CREATE TABLE t (id int PRIMARY KEY, code char(5), codes char(3)[], weights real[]); INSERT INTO t VALUES (1, 'ab', '{a}', '{0.1}')",
                "CREATE TABLE t (id int PRIMARY KEY, code text, codes text[], weights float8[])");
        site.startAndAwait();
        site.execute("INSERT INTO t SELECT 2, code, codes, weights FROM t");

        assertThat(site.querySite("SELECT DISTINCT code, codes, weights FROM %s", "t", site.awaitVersion()))
                .containsExactly(List.of("ab", "{a}", "{0.10000000149011612}"));
    }

    @Test
    void readsBitsAsABinaryNumber() throws SQLException {
        createSite(
                "",
                "CREATE TABLE t (id int PRIMARY KEY, flags bit(3), masks varbit[], label bit(3)); INSERT INTO t VALUES (1, '101', '{11}', '101')",
                "CREATE TABLE t (id int PRIMARY KEY, flags int, masks bigint[], label text)");
        site.startAndAwait();
        site.execute("INSERT INTO t SELECT 2, flags, masks, label FROM t");

        assertThat(site.querySite("SELECT DISTINCT flags, masks, label FROM %s", "t", site.awaitVersion()))
                .containsExactly(List.of("5", "{3}", "101"));
    }

    @Test
    void readsRoundedColumnAgainAfterItIsWidened() throws SQLException {
        createSite(
                "",
                "CREATE TABLE t (id int PRIMARY KEY, price numeric); INSERT INTO t VALUES (1, 19.99)",
                "CREATE TABLE t (id int PRIMARY KEY, price real)");
        site.startAndAwait();
        site.changeSchema("CREATE TABLE t (id int PRIMARY KEY, price float8)");

        site.assertEqualToSource("SELECT price FROM %s AS s (id, price)", "t");
    }

    @Test
    void stallsAtTimestamptzDeclaredWithoutZoneOutsideUtc() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, sold_at timestamp)");
        site.execute("INSERT INTO t VALUES (1, '2026-03-02 08:00'); ALTER DATABASE %s SET TimeZone = 'Asia/Tokyo'"
                .formatted(site.name));
        site.startAndAwait();
        site.execute("SET TimeZone = 'Asia/Tokyo'; ALTER TABLE t ALTER sold_at TYPE timestamptz");
        site.awaitUnavailableReason("TimeZone=Asia/Tokyo");

        site.execute("SET TimeZone = 'Asia/Tokyo'; ALTER TABLE t ALTER sold_at TYPE timestamp");
        site.assertEqualToSource("SELECT CAST(sold_at AS text) FROM %s", "t");
    }

    @ParameterizedTest
    @ValueSource(strings = {KEYED, KEYLESS})
    void keepsGeneratedValuesThatDependOnTheWriter(String identitySql) throws SQLException {
        createSite("""
                CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
                CREATE TABLE t (id int, sold_at timestamptz, day date GENERATED ALWAYS AS (get_day(sold_at)) STORED);
                ALTER TABLE t\s""" + identitySql);
        site.startAndAwait();
        site.execute("SET TimeZone = 'America/New_York'; INSERT INTO t VALUES (1, '2026-03-01 22:00')");

        site.assertEqualToSource("SELECT id, day FROM %s", "t");
    }

    @ParameterizedTest
    @ValueSource(strings = {KEYED, KEYLESS})
    void keepsGeneratedValuesOfAReplacedFunction(String identitySql) throws SQLException {
        String functionSql = "CREATE OR REPLACE FUNCTION add_tax(int) RETURNS int IMMUTABLE RETURN $1 + %d;";
        createSite(functionSql.formatted(19)
                + "CREATE TABLE t (id int, net int, note text, gross int GENERATED ALWAYS AS (add_tax(net)) STORED); ALTER TABLE t "
                + identitySql);
        site.startAndAwait();
        site.close();
        site.execute("INSERT INTO t VALUES (1, 100)");
        site.execute(functionSql.formatted(21) + "UPDATE t SET note = 'x'; INSERT INTO t VALUES (2, 100)");
        site.start();

        site.assertEqualToSource("SELECT id, gross FROM %s ORDER BY id", "t");
    }

    @Test
    void followsPublicationWithColumnList() throws SQLException {
        createSite(
                "",
                "CREATE TABLE t (id int PRIMARY KEY, card text, amount int)",
                "CREATE TABLE t (id int PRIMARY KEY, amount int)");
        site.execute("CREATE PUBLICATION %s FOR TABLE t (id, amount); INSERT INTO t VALUES (1, 'a', 1)"
                .formatted(site.name));
        long incarnation = site.startAndAwait();
        long version = site.awaitVersion();
        site.execute("INSERT INTO t VALUES (2, 'b', 2)");

        assertThat(site.queryChanges("SELECT id, amount FROM %s", "t", version)).containsExactly(List.of("2", "2"));
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void refusesRenamedColumnAfterDiskLoss() throws SQLException, IOException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, discount int DEFAULT 0)");
        site.startAndAwait();
        site.close();
        site.execute("ALTER TABLE t RENAME discount TO rebate");
        PathUtils.deleteDirectory(site.dataDirectory);
        site.startAndAwait();

        assertThatThrownBy(() ->
                        site.source.getStore().checkReadable(Map.of("t", List.of("discount")), site.awaitVersion()))
                .hasMessageContaining("t.discount does not exist");
    }

    @Test
    void ordersCommitAfterMinVersionInTheFormOfADouble() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY)");
        site.startAndAwait();
        long minVersion = site.awaitVersion() + TimeUnit.MINUTES.toMicros(5);
        site.execute(
                "INSERT INTO t VALUES (1); SELECT pg_logical_emit_message(true, 'carpool.min_version', %d::float8::text)"
                        .formatted(minVersion));

        assertThat(site.awaitVersion()).isEqualTo(minVersion + 1);
    }

    @Test
    void ordersAnAddedColumnAfterTheMinVersionOfItsTransaction() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY)");
        site.execute("INSERT INTO t VALUES (1)");
        site.startAndAwait();
        site.changeSchema("CREATE TABLE t (id int PRIMARY KEY, product_id int)");
        long minVersion = site.awaitVersion() + TimeUnit.MINUTES.toMicros(5);
        site.execute(
                "ALTER TABLE t ADD product_id int DEFAULT 2; SELECT pg_logical_emit_message(true, 'carpool.min_version', '%d')"
                        .formatted(minVersion));
        site.awaitBackfill();

        site.source.getStore().checkReadable(Map.of("t", List.of("product_id")), minVersion + 1);
        assertThatThrownBy(() -> site.source.getStore().checkReadable(Map.of("t", List.of("product_id")), minVersion))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SNAPSHOT_TOO_OLD);
    }

    @Test
    void stallsAtMinVersionBeyondTheClockSkew() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY)");
        site.startAndAwait();
        long minVersion = site.awaitVersion() + TimeUnit.DAYS.toMicros(2);
        site.execute("INSERT INTO t VALUES (1); SELECT pg_logical_emit_message(true, 'carpool.min_version', '%d')"
                .formatted(minVersion));

        site.awaitUnavailableReason("carpool.min_version=" + minVersion);
        assertThat(site.source.getStore().hasCommits("t")).isFalse();
    }

    /** This runs without PostgreSQL 18, on the catalog that it would report. */
    @ParameterizedTest
    @CsvSource({"s, publish_generated_columns = stored", "v, virtual generated column"})
    void refusesToPublishTableWhoseUpdatesWouldFail(String kind, String expectedDefect) throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY)");
        site.startAndAwait();
        try (Connection connection = server.connect(site.name)) {
            SourceTable table = SourceCatalog.read(
                            connection, site.source.getStore().getCatalog().tables(), site.name)
                    .tables()
                    .getFirst();
            ObjectNode relation = Json.MAPPER.valueToTree(table.relation());
            relation.put("omits_generated_columns", true);
            relation.findParent("generated_identity_kinds")
                    .withArray("generated_identity_kinds")
                    .add(kind);

            assertThat(new SourceTable(table.schema(), Json.MAPPER.convertValue(relation, SourceTable.Relation.class))
                            .findDefects())
                    .singleElement()
                    .asString()
                    .contains(expectedDefect);
        }
    }
}
