package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.storage.Database;
import io.micrometer.core.instrument.Metrics;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The ways in which following a database could harm it. */
class SourceLimitsTest extends TestingSourceBase {
    private static final String KEYLESS_SCHEMA = "CREATE TABLE t (id int, amount int) PARTITION BY RANGE (id);";
    private static final String NEW_PARTITION = "CREATE TABLE t_0 PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 1)";
    private static final String ALTER_SQL = "ALTER TABLE t_0 REPLICA IDENTITY FULL";

    @Test
    void alertsWhileTheServerHasNoWalLimit() throws SQLException {
        REGISTRY.find("carpool.site.wal_unlimited").meters().forEach(Metrics.globalRegistry::remove);
        createSite("CREATE TABLE t (id int PRIMARY KEY)");
        site.startAndAwait();
        assertThat(readAlert()).isZero();
        site.execute("ALTER SYSTEM SET max_slot_wal_keep_size = -1");
        try {
            site.execute("SELECT pg_reload_conf()");
            site.waitUntil(() -> site.awaitVersion() > 0 && readAlert() == 1);

            assertThat(site.source.getWarnings()).containsExactly(SourceState.WAL_WARNING);
        } finally {
            site.execute("ALTER SYSTEM RESET max_slot_wal_keep_size");
            site.execute("SELECT pg_reload_conf()");
        }
        site.waitUntil(() -> site.awaitVersion() > 0 && readAlert() == 0);
    }

    @Test
    void unblocksTheUpdatesOfANewPartitionOnceItCanLockIt() throws SQLException {
        createSite(KEYLESS_SCHEMA);
        long incarnation = site.startAndAwait();
        site.close();
        site.execute(NEW_PARTITION);
        try (Connection reader = server.connect(site.name)) {
            Database.execute(reader, "BEGIN; SELECT FROM t_0");
            site.start();
            site.assertEqualToSource("SELECT id, amount FROM %s", "t");
            site.waitUntil(this::hasIdentityWarning);
        }
        site.waitUntil(() -> site.awaitVersion() > 0 && !hasIdentityWarning());

        site.execute("UPDATE t SET amount = 2");
        site.assertEqualToSource("SELECT id, amount FROM %s", "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void onlyReportsANewPartitionOfAPublicationThatItDidNotCreate() throws SQLException {
        createSite(KEYLESS_SCHEMA);
        site.execute("CREATE PUBLICATION %s FOR TABLE t WITH (publish_via_partition_root)".formatted(site.name));
        site.startAndAwait();
        site.execute(NEW_PARTITION);
        site.waitUntil(() -> site.awaitVersion() > 0 && hasIdentityWarning());
        site.awaitVersion();

        assertThat(site.hasSourceRow("SELECT 1 FROM pg_class WHERE relname = 't_0' AND relreplident = 'f'"))
                .isFalse();
    }

    private boolean hasIdentityWarning() {
        return site.source.getWarnings().stream().anyMatch(warning -> warning.endsWith(ALTER_SQL));
    }

    private static double readAlert() {
        return REGISTRY.get("carpool.site.wal_unlimited").gauge().value();
    }
}
