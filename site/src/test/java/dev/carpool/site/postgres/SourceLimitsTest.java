package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs, each of which lacks information that PostgreSQL does not keep. The journal has a file under each name. */
class SourceLimitsTest extends TestingSourceBase {
    private static final String SCHEMA = "CREATE TABLE t (id int PRIMARY KEY)";

    @Test
    @ExpectedToFail(value = "new_copy_ignores_min_version", withExceptions = AssertionError.class)
    void newCopyFollowsMinVersion() throws SQLException {
        createSite(SCHEMA);
        long minVersion = getCurrentVersion() + TimeUnit.MINUTES.toMicros(30);
        site.execute("INSERT INTO t VALUES (1); SELECT pg_logical_emit_message(true, 'carpool.min_version', '%d')"
                .formatted(minVersion));
        site.start();

        assertThat(site.awaitVersion()).isGreaterThan(minVersion);
    }

    /** A version precedes its DDL only if the site sees that within a second, so there are several attempts. */
    @Test
    @ExpectedToFail(value = "repair_version_precedes_commit", withExceptions = AssertionError.class)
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
    @ExpectedToFail(value = "generated_column_recomputed", withExceptions = AssertionError.class)
    void overwrittenGeneratedValueIsExact() throws SQLException {
        createSite(
                "CREATE TABLE t (id int PRIMARY KEY, weight float8, label text GENERATED ALWAYS AS ((weight * 3)::text) STORED)");
        site.startAndAwait();
        long version = site.awaitVersion();
        site.close();
        site.execute("SET extra_float_digits = 0; INSERT INTO t VALUES (1, 0.1)");
        site.execute("DELETE FROM t");
        site.start();

        assertThat(site.queryChanges("SELECT DISTINCT label FROM %s", "t", version))
                .containsExactly(List.of("0.3"));
    }

    @Test
    @ExpectedToFail(value = "stopped_site_fills_store_disk", withExceptions = AssertionError.class)
    void stoppedSiteRetainsBoundedWal() throws SQLException {
        createSite(SCHEMA);
        site.urlOptions = "max_wal_mib=1";
        site.startAndAwait();
        site.close();
        site.execute("ALTER SYSTEM SET max_slot_wal_keep_size = -1");
        try {
            site.execute("SELECT pg_reload_conf(); CREATE TABLE filler AS SELECT generate_series(1, 50000)");
            site.execute("CHECKPOINT");

            assertThat(
                            site.querySource(
                                    "SELECT 1 FROM pg_replication_slots WHERE database = current_database() AND pg_current_wal_lsn() - restart_lsn > 1 << 20"))
                    .isEmpty();
        } finally {
            site.execute("ALTER SYSTEM RESET max_slot_wal_keep_size");
            site.execute("SELECT pg_reload_conf()");
            site.waitUntilSourceHasRow("SELECT 1 WHERE current_setting('max_slot_wal_keep_size') <> '-1'");
        }
    }

    @Test
    @ExpectedToFail(value = "transient_ddl_is_missed", withExceptions = AssertionError.class)
    void followsLabelThatAnOlderTransactionRenamesAndAddsAgain() throws SQLException {
        createSite(
                "",
                "CREATE TYPE state AS ENUM ('open'); CREATE TABLE t (id int PRIMARY KEY, state state)",
                "CREATE TABLE t (id int PRIMARY KEY, state text)");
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
    @ExpectedToFail(value = "source_timestamp_converted_in_utc", withExceptions = AssertionError.class)
    void keepsTimesThatASessionInAnotherZoneRetypes() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY, sold_at timestamp)");
        site.execute("INSERT INTO t VALUES (1, '2026-03-02 08:00')");
        site.startAndAwait();
        site.execute("SET TimeZone = 'Asia/Tokyo'; ALTER TABLE t ALTER sold_at TYPE timestamptz");

        assertThat(site.querySite("SELECT CAST(sold_at AS text) FROM %s", "t", site.awaitVersion()))
                .containsExactly(List.of("2026-03-02 08:00:00"));
    }

    private static long getCurrentVersion() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
