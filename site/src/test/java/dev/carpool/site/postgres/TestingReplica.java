package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.MergedVersionException;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.config.Settings;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.site.source.SchemaStatus;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.ReplicatedCommit;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** A site 7 that follows a new database of a test server. */
final class TestingReplica implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    final String name;
    final Path dataDirectory;
    PostgresSource source;
    final Map<String, String> settings = new HashMap<>();
    volatile Duration clockOffset = Duration.ZERO;
    String urlOptions = "";
    int port;
    /** The hosts that the URL lists after the first, each with a leading comma. */
    String otherHosts = "";

    private final TestingPostgres server;
    private final StoreOptions options;
    private Database database;

    TestingReplica(TestingPostgres server, Path directory, String name, String schemaSql) throws SQLException {
        this(server, directory, name, "", schemaSql, schemaSql);
    }

    /** Creates the database with {@code databaseOptions} and {@code sourceSql}. The site's schema is {@code schemaSql}. */
    TestingReplica(
            TestingPostgres server,
            Path directory,
            String name,
            String databaseOptions,
            String sourceSql,
            String schemaSql)
            throws SQLException {
        this.server = server;
        this.port = server.getPort();
        this.name = name;
        this.dataDirectory = directory.resolve("data");
        Catalog catalog = SchemaParser.parse(schemaSql, Set.of(), Settings.EMPTY);
        this.options = StoreOptions.of(dataDirectory, directory.resolve("marker"), 7, catalog, Settings.EMPTY);
        try (Connection connection = server.connect()) {
            Database.execute(connection, "CREATE DATABASE " + name + " " + databaseOptions);
        }
        execute(sourceSql);
    }

    void start() {
        start(TestingPostgres.USER);
    }

    /** Returns the incarnation, once the site is up to date. */
    long startAndAwait() {
        start();
        awaitVersion();
        return getIncarnation();
    }

    void start(String user) {
        database = openDatabase();
        try {
            source = PostgresSource.start(
                    options.withClock(() -> Instant.now().plus(clockOffset)),
                    new Settings(settings),
                    settings::put,
                    dataDirectory,
                    database,
                    "postgresql://%s@127.0.0.1:%d%s/%s?slot=%4$s&%s"
                            .formatted(user, port, otherHosts, name, urlOptions));
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    /** Changes the running site's schema, and returns once it has read what it can. */
    void changeSchema(String schemaSql) {
        beginSchemaChange(schemaSql);
        awaitBackfill();
    }

    void beginSchemaChange(String schemaSql) {
        source.changeCatalog(SchemaChange.derive(
                        source.getStore().getCatalog(),
                        SchemaParser.parse(schemaSql, Set.of(), Settings.EMPTY).tables())
                .catalog());
    }

    void awaitBackfill() {
        awaitVersion();
        waitUntil(() -> SchemaStatus.of(source.getStore()).pending().isEmpty());
    }

    /** Rewrites the stored source position of the stopped site, and applies changes that the source has not made. */
    void replacePosition(Function<JsonNode, String> replacement, Change... changes) throws IOException {
        try (Database stopped = openDatabase();
                VersionedStore store = VersionedStore.openReplica(stopped, options, new Heartbeats())) {
            String position = replacement.apply(
                    Json.MAPPER.readTree(store.getApplier().getSourcePosition().orElseThrow()));
            store.getApplier().addReplicated(new ReplicatedCommit(0, 0, position), List.of(changes));
            store.flush();
        }
    }

    private Database openDatabase() {
        return Database.open(
                new Database.Options(dataDirectory.resolve("site.duckdb"), 2, 512, dataDirectory.resolve("spill")));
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
        source.getStore()
                .closeVersion(version)
                .merges()
                .checkReadable(options.siteId(), () -> Stream.of(table), version, Long.MAX_VALUE);
        try (StoreReader reader = source.getStore().openReader(version)) {
            return database.query(
                    sqlFormat.formatted(reader.getSnapshotSql(table, version)), row -> Database.getTexts(row, 1));
        }
    }

    /** Closes a version, and throws if it lies inside a merge. */
    void checkReadable(long version) {
        source.getStore().closeVersion(version).merges().checkReadable(options.siteId(), version);
    }

    void assertInsideMerge(long version) {
        assertThatThrownBy(() -> checkReadable(version)).isInstanceOf(MergedVersionException.class);
    }

    /** Runs a query on the signed rows from {@code fromVersion} to the latest version. */
    List<List<String>> queryChanges(String sqlFormat, String table, long fromVersion) {
        long toVersion = awaitVersion();
        source.getStore().closeVersion(toVersion);
        try (StoreReader reader = source.getStore().openReader(fromVersion)) {
            return database.query(
                    sqlFormat.formatted(reader.getChangesSql(table, fromVersion, toVersion)),
                    row -> Database.getTexts(row, 1));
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

    void waitUntilSourceHasRow(String sql) {
        waitUntil(() -> hasSourceRow(sql));
    }

    boolean hasSourceRow(String sql) {
        try {
            return !querySource(sql).isEmpty();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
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
            source.abort();
            database.close();
            source = null;
        }
    }
}
