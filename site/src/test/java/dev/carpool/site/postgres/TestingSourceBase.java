package dev.carpool.site.postgres;

import dev.carpool.core.testing.TestingPostgres;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** One PostgreSQL server for a test class, and one database and site for each test. */
abstract class TestingSourceBase {
    static final String TOASTED_TEXT = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) n)";
    static final SimpleMeterRegistry REGISTRY = new SimpleMeterRegistry();

    static TestingPostgres server;
    private static int databaseCount;

    @TempDir
    Path directory;

    TestingReplica site;

    @BeforeAll
    static void startServer() {
        Metrics.addRegistry(REGISTRY);
        server = TestingPostgres.start("wal_level=logical", "max_slot_wal_keep_size=10GB", "max_replication_slots=100");
    }

    @AfterAll
    static void stopServer() {
        server.close();
        Metrics.removeRegistry(REGISTRY);
    }

    @AfterEach
    void stopSite() {
        site.close();
    }

    static long getCurrentVersion() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    void createSite(String schemaSql) throws SQLException {
        createSite("", schemaSql, schemaSql);
    }

    void createSite(String databaseOptions, String sourceSql, String schemaSql) throws SQLException {
        site = new TestingReplica(server, directory, "store_" + databaseCount++, databaseOptions, sourceSql, schemaSql);
    }
}
