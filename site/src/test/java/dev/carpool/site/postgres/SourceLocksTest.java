package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** A running stream reads the catalog without waiting for the locks of the store's tables. */
class SourceLocksTest {
    private static final String[] SETTINGS = {"wal_level=logical", "max_slot_wal_keep_size=10GB"};
    private static final String SCHEMA =
            "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE stock (id int PRIMARY KEY, total int %s);";

    @TempDir
    private Path directory;

    @Test
    void readsTheCatalogWithoutLocks() throws SQLException {
        try (TestingPostgres server = TestingPostgres.start(SETTINGS)) {
            checkLockedTables(server);
            checkPublications(server);
        }
    }

    @Test
    @EnabledIfEnvironmentVariable(named = "POSTGRES_18_BIN", matches = ".+")
    void readsTheCatalogOfPostgres18WithoutLocks() throws SQLException {
        try (TestingPostgres server =
                TestingPostgres.startVersion(Path.of(System.getenv("POSTGRES_18_BIN")), SETTINGS)) {
            checkLockedTables(server);
            checkPublications(server);
        }
    }

    @Test
    void reconnectsWhileATableWithAGeneratedColumnIsLocked() throws SQLException {
        String sourceSql = SCHEMA.formatted("GENERATED ALWAYS AS (id * 2) STORED");
        try (TestingPostgres server = TestingPostgres.start(SETTINGS);
                TestingReplica site =
                        new TestingReplica(server, directory, "store", "", sourceSql, SCHEMA.formatted(""));
                Connection lockHolder = server.connect("store")) {
            site.startAndAwait();
            site.close();
            Database.execute(lockHolder, "BEGIN; LOCK stock");
            site.execute("INSERT INTO t VALUES (1)");
            site.start();
            // Either the site has read a heartbeat, or its wait for the lock has no timeout.
            String blockedSql = "SELECT 1 FROM pg_locks WHERE waitstart < now() - interval '%d ms'"
                    .formatted(4 * Repair.LOCK_TIMEOUT_MS);
            site.waitUntil(() -> site.source.findUnavailableReason().isEmpty() || site.hasSourceRow(blockedSql));

            assertThat(site.querySite("SELECT id FROM %s", "t", site.source.awaitCommitVersion()))
                    .containsExactly(List.of("1"));
        }
    }

    private void checkLockedTables(TestingPostgres server) throws SQLException {
        String sourceSql = SCHEMA.formatted("GENERATED ALWAYS AS (id * 2) STORED) PARTITION BY RANGE (id")
                + "CREATE TABLE stock_0 PARTITION OF stock DEFAULT";
        try (TestingReplica site = new TestingReplica(server, directory, "store", "", sourceSql, SCHEMA.formatted(""));
                Connection lockHolder = server.connect("store")) {
            site.startAndAwait();
            Database.execute(lockHolder, "BEGIN; TRUNCATE stock");
            site.execute("INSERT INTO t VALUES (1)");
            site.assertEqualToSource("SELECT id FROM %s", "t");

            Database.execute(lockHolder, "INSERT INTO stock VALUES (2); COMMIT");
            site.assertEqualToSource("SELECT id, total FROM %s", "stock");
        }
    }

    /** Compares with pg_publication_tables, which locks each published table in PostgreSQL 18. */
    private static void checkPublications(TestingPostgres server) throws SQLException {
        List<TableSchema> schemas =
                SchemaParser.parse("""
                CREATE TABLE plain (id int, amount int); CREATE TABLE other.root (id int);
                CREATE TABLE middle (id int); CREATE TABLE leaf (id int)""", Set.of(), Settings.EMPTY).tables();
        try (Connection connection = server.connect("postgres")) {
            Database.execute(connection, """
                    CREATE SCHEMA other; CREATE TABLE plain (id int, amount int, note text);
                    CREATE TABLE other.root (id int) PARTITION BY RANGE (id);
                    CREATE TABLE middle PARTITION OF other.root DEFAULT PARTITION BY RANGE (id);
                    CREATE TABLE leaf PARTITION OF middle DEFAULT""");
            for (String membersSql : List.of(
                    "ALL TABLES",
                    "TABLES IN SCHEMA public",
                    "TABLES IN SCHEMA other",
                    "TABLE other.root",
                    "TABLE middle, leaf",
                    "TABLE other.root, leaf",
                    "TABLE leaf, plain",
                    "TABLE plain (id)",
                    "TABLE plain (id, amount)",
                    "TABLE plain WHERE (id > 0)",
                    "TABLE plain WHERE (id > 0), TABLES IN SCHEMA public")) {
                for (boolean isViaRoot : List.of(true, false)) {
                    String sql =
                            "DROP PUBLICATION IF EXISTS p; CREATE PUBLICATION p FOR %s WITH (publish_via_partition_root = %b)"
                                    .formatted(membersSql, isViaRoot);
                    Database.execute(connection, sql);
                    List<String> expectedNames = Database.query(connection, """
                            SELECT tablename FROM pg_publication_tables
                            WHERE rowfilter IS NULL AND (tablename <> 'plain' OR 'amount' = ANY (attnames))""", row -> row.getString(1));

                    assertThat(SourceCatalog.read(connection, schemas, "p").tables())
                            .as(sql)
                            .filteredOn(table -> table.relation().isPublished())
                            .extracting(table -> table.schema().declaredName())
                            .containsExactlyInAnyOrderElementsOf(expectedNames);
                }
            }
        }
    }
}
