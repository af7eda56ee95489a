package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.StoreReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A site 7 that follows a new database of a test server. */
final class TestingReplica implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    final String name;
    final Path dataDirectory;
    PostgresSource source;

    private final TestingPostgres server;
    private final StoreOptions options;
    private Database database;

    TestingReplica(TestingPostgres server, Path directory, String name, String schemaSql) throws SQLException {
        this.server = server;
        this.name = name;
        this.dataDirectory = directory.resolve("data");
        Catalog catalog = SchemaParser.parse(schemaSql, Set.of(), Settings.EMPTY);
        this.options = StoreOptions.of(dataDirectory, directory.resolve("marker"), 7, catalog, Settings.EMPTY);
        try (Connection connection = server.connect()) {
            Database.execute(connection, "CREATE DATABASE " + name);
        }
        execute(schemaSql);
    }

    void start() {
        start(TestingPostgres.USER);
    }

    void start(String user) {
        database = Database.open(
                new Database.Options(dataDirectory.resolve("site.duckdb"), 2, 512, dataDirectory.resolve("spill")));
        try {
            source = PostgresSource.start(
                    options,
                    dataDirectory,
                    database,
                    "postgresql://%s@127.0.0.1:%d/%s?slot=%3$s".formatted(user, server.getPort(), name));
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    void execute(String sql) throws SQLException {
        try (Connection connection = server.connect(name)) {
            Database.execute(connection, sql);
        }
    }

    List<List<String>> querySource(String sql) throws SQLException {
        try (Connection connection = server.connect(name)) {
            return Database.query(connection, sql, row -> Database.getTexts(row, 1));
        }
    }

    /** Runs a query at a version. Its {@code %s} is replaced by the table. */
    List<List<String>> querySite(String sqlFormat, String table, long version) {
        source.getStore().closeVersion(version);
        try (StoreReader reader = source.getStore().openReader(version)) {
            return database.query(
                    sqlFormat.formatted(reader.getSnapshotSql(table, version)), row -> Database.getTexts(row, 1));
        }
    }

    /** Retries while the site connects or copies. */
    long awaitVersion() {
        long[] version = new long[1];
        waitUntil(() -> {
            try {
                version[0] = source.awaitCommitVersion();
                return true;
            } catch (CarpoolException e) {
                assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.CONNECTION_FAILURE);
                return false;
            }
        });
        return version[0];
    }

    void assertEqualToSource(String sqlFormat, String table) throws SQLException {
        assertThat(querySite(sqlFormat, table, awaitVersion())).isEqualTo(querySource(sqlFormat.formatted(table)));
    }

    void awaitUnavailableReason(String expectedPart) {
        waitUntil(() -> {
            try {
                source.awaitCommitVersion();
                return false;
            } catch (CarpoolException e) {
                return source.findUnavailableReason().orElse("").contains(expectedPart);
            }
        });
    }

    long getIncarnation() {
        return source.getStore().getIncarnation();
    }

    void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                fail("Timed out; unavailable reason: " + source.findUnavailableReason());
            }
            LockSupport.parkNanos(10_000_000);
        }
    }

    /** Stops the site. As in a crash, the commits that are only in memory are lost. */
    @Override
    public void close() {
        if (source != null) {
            source.close();
            database.close();
            source = null;
        }
    }
}
