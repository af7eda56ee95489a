package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs, each of which lacks information that PostgreSQL does not keep. The journal has a file under each name. */
class SourceLimitsTest extends TestingSourceBase {
    private static final String SCHEMA = "CREATE TABLE t (id int PRIMARY KEY)";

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
}
