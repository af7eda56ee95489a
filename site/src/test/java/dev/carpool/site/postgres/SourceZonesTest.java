package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.testing.TestingPostgres;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Local times in a column that the schema declares as timestamptz. */
class SourceZonesTest extends TestingSourceBase {
    private static final String SCHEMA_FORMAT = "CREATE TABLE t (id int PRIMARY KEY, sold_at %s)";
    private static final String EPOCH_SECONDS = "SELECT CAST(extract(epoch FROM sold_at) AS bigint) FROM %s";

    @ParameterizedTest
    @CsvSource({"timestamp, timestamptz", "date, timestamptz", "timestamp[], timestamptz[]"})
    void refusesLocalTimesOutsideUtc(String sourceType, String declaredType) throws SQLException {
        createSite("", SCHEMA_FORMAT.formatted(sourceType), SCHEMA_FORMAT.formatted(declaredType));
        setNewYorkZone();

        assertThatThrownBy(site::start).hasMessageContainingAll("sold_at", "TimeZone=America/New_York");
    }

    @Test
    void stallsOnceTheZoneChangesAndRepairsTheRowsOnceTheTypesAgree() throws SQLException {
        createSite("", SCHEMA_FORMAT.formatted("timestamp"), SCHEMA_FORMAT.formatted("timestamptz"));
        site.execute("INSERT INTO t VALUES (1, '2026-03-02 08:00')");
        site.startAndAwait();
        site.assertEqualToSource(EPOCH_SECONDS, "t");

        setNewYorkZone();
        assertThatThrownBy(site.source::awaitCommitVersion).hasMessageContaining("TimeZone=America/New_York");
        site.execute("SET TimeZone = 'America/New_York'; ALTER TABLE t ALTER sold_at TYPE timestamptz");

        site.assertEqualToSource(EPOCH_SECONDS, "t");
    }

    @Test
    void refusesTheLocalTimesThatAnEarlierReleaseStored() throws Exception {
        createSite("", SCHEMA_FORMAT.formatted("timestamp"), SCHEMA_FORMAT.formatted("timestamptz"));
        site.execute("INSERT INTO t VALUES (1, '2026-03-02 08:00')");
        long incarnation = site.startAndAwait();
        long oldVersion = site.awaitVersion();
        site.close();
        site.replacePosition(
                position -> ((ObjectNode) position).put("format_version", 3).toString());
        setNewYorkZone();
        Map<String, List<String>> columns = Map.of("t", List.of("sold_at"));

        site.start();
        site.awaitUnavailableReason("TimeZone=America/New_York");

        assertThatThrownBy(() -> site.source.getStore().checkReadable(columns, oldVersion))
                .hasMessageContaining("cannot read table t");
        assertThat(site.getIncarnation()).isGreaterThan(incarnation);
        site.execute("SET TimeZone = 'America/New_York'; ALTER TABLE t ALTER sold_at TYPE timestamptz");
        site.awaitBackfill();
        site.source.getStore().checkReadable(columns, site.awaitVersion());
        site.assertEqualToSource(EPOCH_SECONDS, "t");
    }

    @Test
    void readsTheZoneFromTheServersCommandLine() throws SQLException {
        try (TestingPostgres other = TestingPostgres.start("wal_level=logical", "max_slot_wal_keep_size=10GB")) {
            other.stopCleanly();
            other.restart("-c timezone=America/New_York -c log_timezone=UTC");
            site = new TestingReplica(
                    other,
                    directory,
                    "store",
                    "",
                    SCHEMA_FORMAT.formatted("timestamp"),
                    SCHEMA_FORMAT.formatted("timestamptz"));

            assertThatThrownBy(site::start).hasMessageContaining("TimeZone=America/New_York");
        }
    }

    @ParameterizedTest
    @CsvSource({"id, t", "sold_at, u"})
    void refusesOnlyWhatNeedsAZoneThatItCannotRead(String keyColumn, String readableTable) throws SQLException {
        String schemaFormat =
                "CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE t (id int, day date NOT NULL, sold_at %s, PRIMARY KEY (%s))";
        createSite(
                "", schemaFormat.formatted("timestamptz", keyColumn), schemaFormat.formatted("timestamp", keyColumn));
        site.startAndAwait();
        site.close();
        site.execute("CREATE ROLE %s LOGIN REPLICATION; GRANT SELECT ON t, u TO %1$s".formatted(site.name));
        site.execute("INSERT INTO t VALUES (1, '2026-03-02', '2026-03-02 08:00Z'); INSERT INTO u VALUES (2)");
        site.start(site.name);
        Map<String, List<String>> columns = Map.of("t", List.of("sold_at"));

        long version = site.awaitVersion();
        assertThatThrownBy(() -> site.source.getStore().checkReadable(columns, version))
                .hasMessageContaining("SET TimeZone = 'UTC'");
        assertThat(site.source.getWarnings()).anyMatch(warning -> warning.contains("SET TimeZone = 'UTC'"));
        site.source.getStore().checkReadable(Map.of(readableTable, List.of("id")), version);
        site.assertEqualToSource("SELECT id FROM %s", "u");

        site.execute("ALTER DATABASE %s SET TimeZone = 'UTC'".formatted(site.name));
        site.awaitBackfill();
        site.source.getStore().checkReadable(columns, site.awaitVersion());
        site.assertEqualToSource(EPOCH_SECONDS, "t");
    }

    @Test
    @ExpectedToFail(value = "unreadable_hidden_date_fails_table", withExceptions = CarpoolException.class)
    void readsTheOtherColumnsOfATableWhoseHiddenDateNeedsAnUnknownZone() throws SQLException {
        createSite("", SCHEMA_FORMAT.formatted("timestamptz NOT NULL"), SCHEMA_FORMAT.formatted("timestamp NOT NULL"));
        site.startAndAwait();
        site.close();
        site.execute("CREATE ROLE %s LOGIN REPLICATION; GRANT SELECT ON t TO %1$s".formatted(site.name));
        site.start(site.name);

        site.source.getStore().checkReadable(Map.of("t", List.of("id")), site.awaitVersion());
    }

    @Test
    void stallsOnceAReloadChangesTheZone() throws SQLException {
        createSite("", SCHEMA_FORMAT.formatted("timestamp"), SCHEMA_FORMAT.formatted("timestamptz"));
        site.startAndAwait();
        try {
            site.execute("ALTER SYSTEM SET TimeZone = 'America/New_York'");
            site.execute("SELECT pg_reload_conf()");

            assertThatThrownBy(site.source::awaitCommitVersion).hasMessageContaining("TimeZone=America/New_York");
        } finally {
            site.execute("ALTER SYSTEM RESET TimeZone");
            site.execute("SELECT pg_reload_conf()");
        }
    }

    private void setNewYorkZone() throws SQLException {
        site.execute("ALTER DATABASE %s SET TimeZone = 'America/New_York'".formatted(site.name));
    }
}
