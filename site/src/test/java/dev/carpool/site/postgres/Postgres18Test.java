package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.testing.TestingPostgres;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfEnvironmentVariable(named = "POSTGRES_18_BIN", matches = ".+")
class Postgres18Test {
    private static final String SCHEMA = "CREATE TABLE t (id int PRIMARY KEY, net int, gross int)";
    private static final String SOURCE = """
            CREATE TABLE t (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) STORED);
            ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1)""";
    private static final String ROWS = "SELECT id, gross FROM %s";

    @TempDir
    Path directory;

    /** PostgreSQL 18 refuses the updates of a published table whose replica identity has an unpublished generated column. */
    @Test
    void neverLeavesTheStoresUpdatesBlocked() throws SQLException {
        try (TestingPostgres server = startServer();
                TestingReplica site = new TestingReplica(server, directory, "store", "", SOURCE, SCHEMA)) {
            site.startAndAwait();
            site.execute("UPDATE t SET net = 2");
            site.assertEqualToSource(ROWS, "t");

            site.execute("ALTER PUBLICATION store SET (publish_generated_columns = none)");
            site.awaitVersion();
            site.execute("UPDATE t SET net = 3");
            site.assertEqualToSource(ROWS, "t");

            site.execute("ALTER TABLE t ADD half int GENERATED ALWAYS AS (net / 2) VIRTUAL");
            site.awaitUnavailableReason("virtual generated column");
            site.execute("UPDATE t SET net = 4; ALTER TABLE t REPLICA IDENTITY DEFAULT");
            site.assertEqualToSource(ROWS, "t");
        }
    }

    @Test
    void followsCommitsAfterALargeRollbackWithASavepoint() throws SQLException {
        try (TestingPostgres server = startServer();
                TestingReplica site = new TestingReplica(server, directory, "store", "", SCHEMA, SCHEMA)) {
            long incarnation = site.startAndAwait();
            site.close();
            site.execute("ALTER DATABASE store SET logical_decoding_work_mem = '64kB'");
            site.execute("""
                    BEGIN; SAVEPOINT first_row; INSERT INTO t VALUES (0); RELEASE first_row;
                    INSERT INTO t SELECT generate_series(1, 5000); ROLLBACK""");
            site.execute("INSERT INTO t VALUES (1, 1, 2)");
            site.start();

            site.assertEqualToSource(ROWS, "t");
            assertThat(site.getIncarnation()).isEqualTo(incarnation);
        }
    }

    private static TestingPostgres startServer() {
        return TestingPostgres.startVersion(
                Path.of(System.getenv("POSTGRES_18_BIN")), "wal_level=logical", "max_slot_wal_keep_size=10GB");
    }
}
