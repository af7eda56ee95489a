package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes whose time or values the stream does not determine. */
class SourceVersionsTest extends TestingSourceBase {
    private static final String GENERATED_SCHEMA =
            "CREATE TABLE t (id int PRIMARY KEY, weight float8, label text GENERATED ALWAYS AS ((weight * 3)::text) STORED)";
    private static final String TIMES = "SELECT CAST(sold_at AS text) FROM %s";

    @Test
    void repairVersionFollowsItsDdl() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, amount int)");
        site.execute("INSERT INTO t VALUES (1, 1)");
        site.startAndAwait();
        for (int attempt = 0; attempt < 10; attempt++) {
            long versionBeforeDdl = getCurrentVersion();
            site.execute("ALTER TABLE t ALTER amount TYPE int USING amount + 1");

            assertThat(site.awaitVersion()).isGreaterThan(versionBeforeDdl);
        }
    }

    @Test
    void onlyTheVersionsInsideARepairAreUnreadableAlsoAfterARestart() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, amount int)");
        site.execute("INSERT INTO t VALUES (1, 1)");
        site.startAndAwait();
        long idleVersion = getCurrentVersion();
        site.awaitVersion();
        site.close();
        site.execute("UPDATE t SET amount = 2");
        long versionBetween = getCurrentVersion();
        site.execute("ALTER TABLE t ALTER amount TYPE int USING amount + 1");
        site.startAndAwait();
        site.close();
        site.startAndAwait();

        site.assertInsideMerge(versionBetween);
        assertThat(site.querySite("SELECT amount FROM %s", "t", idleVersion)).containsExactly(List.of("1"));
        site.assertEqualToSource("SELECT amount FROM %s", "t");
    }

    @Test
    void largeTransactionIsNoMerge() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, body text)");
        site.startAndAwait();
        site.execute("INSERT INTO t SELECT n, repeat('x', 1000000) FROM generate_series(1, 10) n");

        assertThat(site.querySite("SELECT id FROM %s", "t", site.awaitVersion() - 1))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"true, 'None'", "false, ''", "true, '-1'", "true, '1798761600000000000'"})
    void invalidMinVersionStallsTheSiteUntilItIsCorrected(String arguments) throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY)");
        site.startAndAwait();
        String messageSql = "SELECT pg_logical_emit_message(true, 'carpool.%s', '%s')";
        long intendedVersion = getCurrentVersion() + 300_000_000;
        site.execute("INSERT INTO t VALUES (1); SELECT pg_logical_emit_message(%s)"
                .formatted(arguments.replace(",", ", 'carpool.min_version',")));
        long stalledVersion = getCurrentVersion();
        site.execute("INSERT INTO t VALUES (2); " + messageSql.formatted("min_version", 1));
        site.awaitUnavailableReason("carpool.min_version_correction");
        site.execute(messageSql.formatted("min_version_correction", "VERSION"));
        site.close();
        site.start();
        site.awaitUnavailableReason("carpool.min_version_correction");
        assertThat(site.source.getStore().hasCommits("t")).isFalse();

        site.execute(messageSql.formatted("min_version_correction", intendedVersion));

        assertThat(site.awaitVersion()).isGreaterThan(intendedVersion);
        site.assertInsideMerge(stalledVersion);
        site.assertEqualToSource("SELECT id FROM %s ORDER BY id", "t");
    }

    @Test
    void repairVersionFollowsItsDdlWithoutAFreeSlot() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, amount int)");
        site.startAndAwait();
        site.execute("""
                SELECT pg_create_physical_replication_slot('filler_' || n)
                FROM generate_series((SELECT count(*) + 1 FROM pg_replication_slots), current_setting('max_replication_slots')::int) n""");
        try {
            long versionBeforeDdl = getCurrentVersion();
            site.execute("ALTER TABLE t ALTER amount TYPE int USING amount + 1");

            assertThat(site.awaitVersion()).isGreaterThan(versionBeforeDdl);
        } finally {
            site.execute(
                    "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'physical'");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"DELETE FROM t", "UPDATE t SET id = 2, weight = 0.1", "UPDATE t SET weight = 0.1", "TRUNCATE t"})
    void noVersionHasARecomputedValue(String overwriteSql) throws SQLException {
        createSite(GENERATED_SCHEMA);
        site.startAndAwait();
        site.close();
        site.execute("SET extra_float_digits = 0; INSERT INTO t VALUES (1, 0.1)");
        long versionBetween = getCurrentVersion();
        site.execute(overwriteSql);
        site.startAndAwait();

        site.assertInsideMerge(versionBetween);
        site.assertEqualToSource("SELECT id, label FROM %s", "t");
    }

    @Test
    void keepsEachVersionOfADeterministicGeneratedValue() throws SQLException {
        createSite(GENERATED_SCHEMA);
        site.startAndAwait();
        site.close();
        site.execute("INSERT INTO t VALUES (1, 1)");
        long versionBetween = getCurrentVersion();
        site.execute("DELETE FROM t");
        site.startAndAwait();

        assertThat(site.querySite("SELECT label FROM %s", "t", versionBetween)).containsExactly(List.of("3"));
    }

    @Test
    void followsGeneratedValueOfASubtransaction() throws SQLException {
        createSite(GENERATED_SCHEMA);
        site.startAndAwait();
        site.execute("SET extra_float_digits = 0; BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1, 0.1); COMMIT");

        site.assertEqualToSource("SELECT label FROM %s", "t");
    }

    @Test
    void followsLabelThatAnOlderTransactionRenamesAndAddsAgain() throws SQLException {
        createEnumTable();
        site.startAndAwait();
        site.close();
        site.execute("ALTER TYPE state ADD VALUE 'a'");
        try (Connection migration = server.connect(site.name)) {
            Database.execute(migration, "BEGIN; SELECT pg_current_xact_id()");
            site.execute("INSERT INTO t VALUES (1, 'a')");
            Database.execute(
                    migration, "ALTER TYPE state RENAME VALUE 'a' TO 'b'; ALTER TYPE state ADD VALUE 'a'; COMMIT");
        }
        site.start();

        site.assertEqualToSource("SELECT CAST(state AS text) FROM %s", "t");
    }

    @Test
    void followsLabelThatIsRenamedAndAddedAgainDuringTheRowsTransaction() throws SQLException {
        createEnumTable();
        site.startAndAwait();
        try (Connection migration = server.connect(site.name);
                Connection writer = server.connect(site.name)) {
            Database.execute(migration, "BEGIN; SELECT pg_current_xact_id()");
            Database.execute(writer, "BEGIN; INSERT INTO t VALUES (1, 'open')");
            Database.execute(
                    migration,
                    "ALTER TYPE state RENAME VALUE 'open' TO 'b'; ALTER TYPE state ADD VALUE 'open'; COMMIT");
            site.awaitVersion();
            site.close();
            site.startAndAwait();
            Database.execute(writer, "COMMIT");
        }

        site.assertEqualToSource("SELECT CAST(state AS text) FROM %s", "t");
    }

    @Test
    void keepsEachVersionOfRowsWithNewLabels() throws SQLException {
        createEnumTable();
        site.startAndAwait();
        site.close();
        site.execute("ALTER TYPE state ADD VALUE 'a'; ALTER TYPE state ADD VALUE 'b'");
        site.execute("INSERT INTO t VALUES (1, 'a')");
        long versionBetween = getCurrentVersion();
        site.execute("UPDATE t SET state = 'b'");
        site.startAndAwait();

        assertThat(site.querySite("SELECT state FROM %s", "t", versionBetween)).containsExactly(List.of("a"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stallsAtColumnThatASessionInAnotherZoneRetypes(boolean hasZone) throws SQLException {
        String declaredType = hasZone ? "timestamptz" : "timestamp";
        String retypeSql = "SET TimeZone = 'Asia/Tokyo'; ALTER TABLE t ALTER sold_at TYPE ";
        createSite("CREATE TABLE t (id int PRIMARY KEY, sold_at %s)".formatted(declaredType));
        site.execute("INSERT INTO t VALUES (1, '2026-03-02 08:00')");
        site.startAndAwait();
        List<List<String>> expected = site.querySite(TIMES, "t", site.awaitVersion());

        site.execute(retypeSql + (hasZone ? "timestamp" : "timestamptz"));
        site.awaitUnavailableReason("unknown time zone");
        site.execute(retypeSql + declaredType);

        assertThat(site.querySite(TIMES, "t", site.awaitVersion())).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stallsAtColumnThatIsReplacedByOneWithoutZone(boolean isMissingInBetween) throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, sold_at timestamptz)");
        site.execute("INSERT INTO t VALUES (1, '2026-03-02 08:00Z')");
        site.startAndAwait();
        site.close();
        site.execute(
                "SET TimeZone = 'Asia/Tokyo'; ALTER TABLE t ADD local timestamp; UPDATE t SET local = sold_at; ALTER TABLE t DROP sold_at");
        for (int index = 0; isMissingInBetween && index < 2; index++) {
            site.startAndAwait();
            site.close();
        }
        site.execute("ALTER TABLE t RENAME local TO sold_at");
        site.start();

        site.awaitUnavailableReason("unknown time zone");
    }

    @Test
    void followsConvertedColumnThatIsRenamedForATime() throws SQLException {
        createSite(
                "",
                "CREATE TABLE t (id int PRIMARY KEY, sold_at timestamp); INSERT INTO t VALUES (1, '2026-03-02 08:00')",
                "CREATE TABLE t (id int PRIMARY KEY, sold_at timestamptz)");
        site.startAndAwait();
        List<List<String>> expected = site.querySite(TIMES, "t", site.awaitVersion());
        site.execute("ALTER TABLE t RENAME sold_at TO other");
        site.awaitVersion();
        site.execute("ALTER TABLE t RENAME other TO sold_at");
        site.awaitBackfill();

        assertThat(site.querySite(TIMES, "t", site.awaitVersion())).isEqualTo(expected);
    }

    @Test
    void followsColumnThatASessionInUtcRetypes() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, sold_at timestamp)");
        site.execute("INSERT INTO t VALUES (1, '2026-03-02 08:00')");
        site.startAndAwait();
        site.execute("SET TimeZone = 'UTC'; ALTER TABLE t ALTER sold_at TYPE timestamptz");

        assertThat(site.querySite(TIMES, "t", site.awaitVersion())).containsExactly(List.of("2026-03-02 08:00:00"));
    }

    @Test
    void refusesTimestamptzWithoutZoneUntilTheUserCanReadTheDatabasesZone() throws SQLException {
        createSite(
                "",
                "CREATE TABLE t (id int PRIMARY KEY, sold_at timestamptz)",
                "CREATE TABLE t (id int PRIMARY KEY, sold_at timestamp)");
        site.execute(
                "CREATE ROLE reader LOGIN REPLICATION; GRANT SELECT ON t TO reader; CREATE PUBLICATION %s FOR TABLE t"
                        .formatted(site.name));

        assertThatThrownBy(() -> site.start("reader"))
                .hasMessageContaining("a TimeZone that the site's user cannot read");

        site.execute("ALTER DATABASE %s SET TimeZone = 'UTC'; INSERT INTO t VALUES (1, '2026-03-02 08:00Z')"
                .formatted(site.name));
        site.start("reader");
        assertThat(site.querySite(TIMES, "t", site.awaitVersion())).containsExactly(List.of("2026-03-02 08:00:00"));
    }

    private void createEnumTable() throws SQLException {
        createSite(
                "",
                "CREATE TYPE state AS ENUM ('open'); CREATE TABLE t (id int PRIMARY KEY, state state)",
                "CREATE TABLE t (id int PRIMARY KEY, state text)");
    }
}
