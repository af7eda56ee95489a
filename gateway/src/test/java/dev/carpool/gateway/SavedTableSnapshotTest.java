package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A statement reads the saved relations at one version, and a commit validates what its transaction has relied on. */
class SavedTableSnapshotTest {
    private static final String BEGIN_REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ";
    private static final String COUNT_SQL =
            "SELECT (SELECT count(*) FROM inbox WHERE id > 0), (SELECT count(*) FROM archive)";
    private static final String SWAP_SQL = """
            CREATE TABLE next AS SELECT * FROM inbox WHERE id <> 1;
            DROP TABLE inbox;
            ALTER TABLE next RENAME TO inbox;
            INSERT INTO archive VALUES (1)""";

    private static TestingCoordinators cluster;

    private String schemaName;
    private Connection first;
    private Connection second;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 3, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createTables() throws SQLException {
        schemaName = "s" + UUID.randomUUID().toString().replace("-", "");
        first = cluster.connect(0, "preferQueryMode=simple&currentSchema=" + schemaName);
        second = cluster.connect(1, "preferQueryMode=simple&currentSchema=" + schemaName);
        execute(second, "CREATE SCHEMA " + schemaName);
        execute(second, "CREATE TABLE inbox (id int PRIMARY KEY); CREATE TABLE archive (id int)");
        execute(second, "INSERT INTO inbox VALUES (1), (2), (3)");
    }

    @AfterEach
    void closeConnections() throws SQLException {
        cluster.scheduler.fallbackVersion = 0;
        cluster.scheduler.minReadableVersion = 0;
        first.close();
        second.close();
    }

    @Test
    void repeatableReadSeesCommitsFromBeforeItsFirstStatement() throws SQLException {
        execute(first, BEGIN_REPEATABLE_READ + "; SELECT count(*) FROM items");
        execute(first, "INSERT INTO archive TABLE inbox; TRUNCATE inbox; COMMIT");
        assertThat(queryRows(second, COUNT_SQL)).containsExactly("0|3");
    }

    @Test
    void repeatableReadChecksKeysFromBeforeItsFirstStatement() throws SQLException {
        execute(first, BEGIN_REPEATABLE_READ + "; INSERT INTO inbox SELECT id FROM items WHERE id = 9");
        assertThat(getSqlState(first, "INSERT INTO inbox VALUES (1); COMMIT")).isEqualTo("23505");
    }

    @Test
    void transactionAtAnOlderVersionFailsOnlyForTablesWithLaterCommits() throws SQLException {
        cluster.scheduler.fallbackVersion = Long.parseLong(
                queryRows(second, "SELECT max(snapshot_version()) FROM inbox").getFirst());
        execute(first, "INSERT INTO archive VALUES (1); CREATE VIEW recent AS TABLE inbox");
        execute(first, BEGIN_REPEATABLE_READ);
        assertThat(queryRows(first, "SELECT max(snapshot_version()) FROM items"))
                .containsExactly(Long.toString(cluster.scheduler.fallbackVersion));
        assertThat(queryRows(first, "SELECT count(*) FROM recent")).containsExactly("3");
        assertThat(getSqlState(first, "TABLE archive")).isEqualTo("40001");
    }

    @Test
    void replacedViewGivesNoOtherRowsAtTheVersionOfAnOutage() throws SQLException {
        String viewSql = "CREATE OR REPLACE VIEW cheap AS SELECT id FROM items WHERE id < ";
        String sql = "SELECT count(*), max(snapshot_version()) FROM cheap";
        execute(second, viewSql + 5);
        String before = queryRows(first, sql).getFirst();
        String version = before.substring(before.indexOf('|'));
        cluster.scheduler.fallbackVersion = Long.parseLong(version.substring(1));

        execute(second, viewSql + 9);

        assertThat(queryRows(first, sql)).allMatch(row -> row.equals(before) || !row.endsWith(version));
    }

    @Test
    void viewThatIsCreatedAgainUnchangedKeepsTheVersionOfAnOutage() throws SQLException {
        String viewSql = "CREATE VIEW cheap AS SELECT id FROM items WHERE id < 5";
        String sql = "SELECT max(snapshot_version()) FROM cheap";
        execute(second, viewSql);
        String version = queryRows(first, sql).getFirst();
        cluster.scheduler.fallbackVersion = Long.parseLong(version);

        execute(second, "DROP VIEW cheap; " + viewSql);
        execute(second, viewSql.replace("CREATE", "CREATE OR REPLACE"));

        assertThat(queryRows(first, sql)).containsExactly(version);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b",
                "ALTER TABLE b RENAME COLUMN other TO amount"
            })
    void sameTextOnOtherInputsGivesNoRowsAtTheVersionOfAnOutage(String changeSql) throws SQLException {
        String viewSql = "CREATE VIEW joined AS SELECT a.id FROM a NATURAL FULL JOIN b";
        String sql = "SELECT max(snapshot_version()) FROM items LEFT JOIN joined USING (id)";
        execute(second, "CREATE TABLE a (id int, amount int); CREATE TABLE b (id int, other int); " + viewSql);
        execute(second, changeSql);
        String version = queryRows(first, sql).getFirst();
        cluster.scheduler.fallbackVersion = Long.parseLong(version);

        execute(second, "DROP VIEW joined");
        execute(second, viewSql);

        assertThat(queryRows(first, sql)).doesNotContain(version);
    }

    @ParameterizedTest
    @CsvSource({
        "SELECT 1, true",
        "CREATE VIEW cheap AS SELECT id FROM items WHERE id < 5; COMMIT; DROP VIEW cheap, true",
        "CREATE VIEW cheap AS SELECT id FROM items WHERE id < 9; COMMIT; DROP VIEW cheap, false",
        "CREATE TABLE cheap (id int); COMMIT; DROP TABLE cheap, false"
    })
    void droppedViewKeepsTheVersionOfAnOutageUnlessItsNameHadAnotherMeaning(String interimSql, boolean keepsVersion)
            throws SQLException {
        String viewSql = "CREATE VIEW cheap AS SELECT id FROM items WHERE id < 5";
        String sql = "SELECT max(snapshot_version()) FROM cheap";
        execute(second, viewSql);
        String version = queryRows(first, sql).getFirst();
        cluster.scheduler.fallbackVersion = Long.parseLong(version);

        execute(second, "DROP VIEW cheap");
        execute(second, interimSql);
        execute(second, viewSql);

        execute(first, BEGIN_REPEATABLE_READ + "; " + sql);
        assertThat(queryRows(first, sql).contains(version)).isEqualTo(keepsVersion);
        execute(first, "COMMIT");
        execute(second, "DROP VIEW cheap");
        execute(second, viewSql + "0");
        assertThat(queryRows(first, sql)).doesNotContain(version);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE VIEW source AS TABLE archive",
                "DROP VIEW shared, source; ALTER TABLE archive RENAME TO shared"
            })
    void transactionFailsForARedefinitionOnlyAtAnOlderVersion(String sql) throws SQLException {
        String versionSql = "SELECT max(snapshot_version()) FROM items";
        execute(second, "CREATE VIEW source AS TABLE inbox; CREATE VIEW shared AS TABLE source");
        cluster.scheduler.fallbackVersion = Long.parseLong(
                queryRows(second, "SELECT max(snapshot_version()) FROM inbox").getFirst());
        execute(second, sql);

        execute(first, BEGIN_REPEATABLE_READ + "; " + versionSql + "; TABLE inbox");
        assertThat(getSqlState(first, "TABLE shared")).isEqualTo("40001");

        cluster.scheduler.fallbackVersion = 0;
        execute(first, "ROLLBACK");
        execute(first, BEGIN_REPEATABLE_READ + "; " + versionSql);
        assertThat(queryRows(first, "TABLE shared")).isEmpty();
    }

    @Test
    void insertOfValuesFixesTheSnapshot() throws SQLException {
        execute(first, BEGIN_REPEATABLE_READ + "; INSERT INTO archive VALUES (9)");
        execute(second, "INSERT INTO inbox VALUES (4); TABLE inbox");
        cluster.scheduler.executionHooks.add(() -> null);
        assertThat(queryRows(first, "SELECT count(*) FROM items")).containsExactly("250");
        assertThat(queryRows(first, COUNT_SQL)).containsExactly("3|1");
    }

    @Test
    void repeatableReadKeepsItsNamesAfterASwap() throws SQLException {
        execute(first, BEGIN_REPEATABLE_READ + "; TABLE archive");
        execute(second, SWAP_SQL + "; CREATE TABLE later AS SELECT 1");
        assertThat(queryRows(first, COUNT_SQL)).containsExactly("3|0");
        assertThat(getSqlState(first, "TABLE later")).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE VIEW shared AS SELECT id FROM inbox WHERE id = 1",
                "DROP VIEW shared; CREATE VIEW shared AS SELECT 1 AS id; GRANT SELECT ON shared TO bob"
            })
    void snapshotDoesNotKeepAWiderDefinitionOfAGrantedView(String sql) throws SQLException {
        execute(second, "CREATE VIEW shared AS TABLE inbox; GRANT SELECT ON shared TO bob");
        execute(second, "GRANT USAGE ON SCHEMA %s TO bob".formatted(schemaName));
        try (Connection bob = cluster.connect(2, "user=bob&password=bob&currentSchema=" + schemaName)) {
            execute(bob, BEGIN_REPEATABLE_READ + "; TABLE shared");
            execute(second, sql);
            assertThat(getSqlState(bob, "TABLE shared")).isEqualTo("40001");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE inbox RENAME TO old; ALTER TABLE archive RENAME TO inbox",
                "CREATE OR REPLACE VIEW shared AS SELECT id FROM archive"
            })
    void answerAfterARedefinitionCanBeReadAgainAtItsVersion(String sql) throws SQLException {
        execute(second, "CREATE VIEW shared AS SELECT id FROM inbox");
        String countSql = "SELECT count(*) FROM " + (sql.startsWith("ALTER") ? "inbox" : "shared");
        assertThat(queryRows(first, countSql)).containsExactly("3");
        execute(second, sql);

        assertThat(queryRows(first, countSql)).containsExactly("0");
        execute(
                first,
                "SET carpool.as_of_version = "
                        + queryRows(first, "SHOW carpool.snapshot_version").getFirst());
        assertThat(queryRows(first, countSql)).containsExactly("0");
    }

    @Test
    void queryDoesNotSeeHalfOfASwapThatCommitsWhileItRuns() throws SQLException {
        executeDuringNextQuery(SWAP_SQL);
        assertThat(queryRows(first, COUNT_SQL)).containsExactly("3|0");
        assertThat(queryRows(first, COUNT_SQL)).containsExactly("2|1");
    }

    @Test
    @ExpectedToFail("recovery_fails_waiting_saved_table_query")
    void querySurvivesASwapAndASitesRecoveryWhileItWaits() throws SQLException {
        cluster.scheduler.executionHooks.add(() -> {
            execute(second, SWAP_SQL);
            cluster.scheduler.minReadableVersion = (System.currentTimeMillis() + 1) * 1000;
            return null;
        });

        assertThat(queryRows(first, "SELECT count(*) FROM inbox JOIN items USING (id)"))
                .containsExactly("2");
    }

    @Test
    void queryAfterAnOwnChangeDoesNotSeeHalfOfACommit() throws SQLException {
        execute(first, "BEGIN; INSERT INTO inbox VALUES (-1)");
        executeDuringNextQuery("DELETE FROM inbox WHERE id = 1; INSERT INTO archive VALUES (1)");
        assertThat(queryRows(first, COUNT_SQL)).containsExactly("3|0");
        assertThat(queryRows(first, COUNT_SQL)).containsExactly("2|1");
    }

    @Test
    void deleteReadsItsTableAndItsSubqueryAtOneVersion() throws SQLException {
        executeDuringNextQuery("INSERT INTO inbox VALUES (4)");
        execute(first, "DELETE FROM inbox WHERE id < (SELECT max(id) FROM inbox)");
        assertThat(queryRows(first, "TABLE inbox ORDER BY 1")).containsExactly("3", "4");
    }

    @Test
    void deleteAfterARenameKeepsTheOtherRows() throws SQLException {
        execute(first, "BEGIN; INSERT INTO inbox VALUES (4); ALTER TABLE inbox RENAME TO targets");
        execute(first, "INSERT INTO targets VALUES (5)");
        execute(first, "DELETE FROM targets WHERE id NOT IN (SELECT max(id) FROM targets); COMMIT");
        assertThat(queryRows(second, "TABLE targets")).containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE inbox; INSERT INTO inbox VALUES (1) | SELECT 1",
                "DROP TABLE inbox | SELECT 1",
                "INSERT INTO archive TABLE inbox | TRUNCATE inbox",
                "ALTER TABLE inbox RENAME TO old; CREATE TABLE inbox AS TABLE old | DROP TABLE old",
                "ALTER TABLE inbox RENAME TO old; CREATE TABLE inbox AS TABLE old | SELECT 1",
                "DROP SCHEMA %s CASCADE | SELECT 1"
            })
    void commitDoesNotDiscardAConcurrentInsert(String statements) throws SQLException {
        String[] parts = statements.formatted(schemaName).split("\\|", 2);
        execute(first, "BEGIN; " + parts[0]);
        execute(second, "INSERT INTO inbox VALUES (4)");
        execute(first, parts[1]);
        assertThat(getSqlState(first, "COMMIT")).isEqualTo("40001");
        assertThat(queryRows(second, COUNT_SQL)).containsExactly("4|0");
    }

    @Test
    void cascadeDoesNotDropAConcurrentRelation() throws SQLException {
        execute(first, "BEGIN; DROP TABLE inbox CASCADE");
        execute(second, "CREATE VIEW recent AS TABLE inbox");
        assertThat(getSqlState(first, "SELECT 1; COMMIT")).isEqualTo("40001");
    }

    @Test
    void insertFollowsARenameButNotASwap() throws SQLException {
        execute(first, "BEGIN; INSERT INTO inbox VALUES (4)");
        execute(second, "ALTER TABLE inbox RENAME TO orders");
        execute(first, "COMMIT; BEGIN; INSERT INTO orders VALUES (5)");
        execute(second, "ALTER TABLE orders RENAME TO old; CREATE TABLE orders AS TABLE old");
        assertThat(getSqlState(first, "COMMIT")).isEqualTo("40001");
        assertThat(queryRows(first, "SELECT max(id) FROM orders")).containsExactly("4");
    }

    @Test
    void rolledBackTruncationAndUnrelatedCommitsDoNotConflict() throws SQLException {
        execute(first, "BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; TRUNCATE inbox; ROLLBACK TO s");
        execute(first, "TABLE archive; TRUNCATE archive; INSERT INTO archive VALUES (9)");
        execute(second, "INSERT INTO inbox VALUES (4); CREATE TABLE unrelated AS SELECT 1");
        execute(first, "COMMIT");
        assertThat(queryRows(second, COUNT_SQL)).containsExactly("4|1");
    }

    @Test
    void serializableRefusesWriteSkewThatRepeatableReadAllows() throws SQLException {
        startWriteSkew("SERIALIZABLE", 4);
        assertThat(getSqlState(first, "COMMIT")).isEqualTo("40001");
        startWriteSkew("REPEATABLE READ", 5);
        execute(first, "COMMIT");
        assertThat(queryRows(second, COUNT_SQL)).containsExactly("5|1");
    }

    @Test
    void temporaryViewFollowsItsInputByIdentity() throws SQLException {
        execute(first, "CREATE TEMP VIEW total AS SELECT sum(id) FROM inbox");
        execute(second, "ALTER TABLE inbox RENAME TO old; CREATE TABLE inbox AS SELECT 100 AS id");
        assertThat(queryRows(first, "TABLE total")).containsExactly("6");
        execute(second, "DROP TABLE old");
        assertThat(getSqlState(first, "TABLE total")).isEqualTo("42P01");
        execute(first, "DROP VIEW total");
    }

    @Test
    void searchPathOrdersTheTemporarySchema() throws SQLException {
        execute(first, "SET search_path = pg_temp, %s; CREATE TABLE inbox AS SELECT 100 AS id".formatted(schemaName));
        execute(first, "SET search_path = %s, pg_temp; INSERT INTO inbox VALUES (4)".formatted(schemaName));
        assertThat(queryRows(first, "SELECT (SELECT max(id) FROM inbox), (SELECT max(id) FROM pg_temp.inbox)"))
                .containsExactly("4|100");
    }

    @Test
    void queryDoesNotReturnAKeyThatTwoTransactionsHaveInserted() throws SQLException {
        execute(first, "BEGIN; INSERT INTO inbox VALUES (4)");
        execute(second, "INSERT INTO inbox VALUES (4)");
        assertThat(getSqlState(first, "TABLE inbox")).isEqualTo("40001");
    }

    @Test
    void searchPathFoldsOnlyUnquotedNames() throws SQLException {
        String upperName = schemaName.toUpperCase(Locale.ROOT);
        execute(first, "CREATE SCHEMA \"%1$s\"; CREATE TABLE \"%1$s\".inbox AS SELECT 100 AS id".formatted(upperName));
        execute(first, "SELECT set_config('search_path', '%s,public', false)".formatted(upperName));
        assertThat(queryRows(first, "SELECT max(id) FROM inbox")).containsExactly("3");
        execute(first, "SET search_path = \"%s\", public".formatted(upperName));
        assertThat(queryRows(first, "SELECT max(id) FROM inbox")).containsExactly("100");
    }

    @Test
    void cursorEndsWhenItsTableMovesToASchemaWithoutUsage() throws SQLException {
        execute(second, "CREATE TABLE public.salaries AS TABLE items; GRANT SELECT ON salaries TO bob");
        try (Connection bob = cluster.connect(1, "user=bob&password=bob&preferQueryMode=simple")) {
            execute(bob, "DECLARE pay CURSOR WITH HOLD FOR TABLE salaries; FETCH 1 FROM pay");
            execute(second, "BEGIN; DECLARE pay CURSOR FOR TABLE salaries; FETCH 1 FROM pay");
            execute(first, "ALTER TABLE salaries SET SCHEMA " + schemaName);
            assertThat(queryRows(second, "SELECT count(*) FROM %s.salaries".formatted(schemaName)))
                    .containsExactly("250");
            assertThat(getSqlState(bob, "FETCH 1 FROM pay")).isEqualTo("42501");
            assertThat(queryRows(second, "FETCH 1 FROM pay")).hasSize(1);
        }
    }

    @Test
    void serializableValidatesATableThatIsSwappedDuringItsFirstQuery() throws SQLException {
        execute(second, "CREATE TABLE other (id int)");
        executeDuringNextQuery(SWAP_SQL);
        execute(first, "BEGIN ISOLATION LEVEL SERIALIZABLE");
        assertThat(queryRows(first, "SELECT count(*) FROM inbox")).containsExactly("3");
        assertThat(queryRows(first, COUNT_SQL)).containsExactly("3|0");
        assertThat(getSqlState(first, "INSERT INTO other VALUES (2); COMMIT")).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE inbox", "INSERT INTO inbox VALUES (7), (8); DELETE FROM inbox WHERE id = 7"})
    void readAfterAnOwnTruncationIsNoConflict(String sql) throws SQLException {
        execute(first, "BEGIN; TRUNCATE inbox; %s; COMMIT".formatted(sql));
        assertThat(queryRows(second, "SELECT id FROM inbox WHERE id < 8")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void truncationDoesNotDiscardATableThatWasSwappedInAfterItsCopy(boolean isDuringQuery) throws SQLException {
        execute(first, "BEGIN; CREATE TABLE copied (id int)");
        if (isDuringQuery) {
            executeDuringNextQuery(SWAP_SQL);
        }
        execute(first, "INSERT INTO copied TABLE inbox");
        if (!isDuringQuery) {
            execute(second, SWAP_SQL);
        }
        assertThat(getSqlState(first, "TRUNCATE inbox; COMMIT")).isEqualTo("40001");
    }

    @Test
    void conflictDoesNotNameATableBelowAGrantedView() throws SQLException {
        execute(second, "CREATE VIEW public.summary AS TABLE inbox; GRANT SELECT ON summary TO bob");
        try (Connection bob = cluster.connect(2, "user=bob&password=bob")) {
            execute(bob, "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE summary; CREATE TABLE notes (id int)");
            execute(second, "INSERT INTO inbox VALUES (4)");
            assertThatThrownBy(() -> execute(bob, "COMMIT"))
                    .hasMessageContaining("could not serialize")
                    .hasMessageNotContaining("inbox");
        }
    }

    @Test
    void savepointCannotRevertTheIsolationLevel() throws SQLException {
        assertThat(getSqlState(first, "BEGIN; SAVEPOINT s; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"))
                .isEqualTo("25001");
    }

    @Test
    void withQueryMayHaveTheNameOfANewerTable() throws SQLException {
        execute(first, BEGIN_REPEATABLE_READ + "; TABLE inbox");
        execute(second, "CREATE TABLE recent AS SELECT 1 AS id");
        assertThat(queryRows(first, "WITH recent AS (TABLE inbox) SELECT count(*) FROM recent"))
                .containsExactly("3");
        assertThat(getSqlState(first, "WITH recent AS (TABLE recent) TABLE recent"))
                .isEqualTo("40001");
    }

    /** Each transaction reads the table that the other writes, and the second commits. */
    private void startWriteSkew(String level, int id) throws SQLException {
        execute(first, "BEGIN ISOLATION LEVEL %s; TABLE inbox; INSERT INTO archive VALUES (%d)".formatted(level, id));
        execute(
                second,
                "BEGIN ISOLATION LEVEL %s; TABLE archive; INSERT INTO inbox VALUES (%d); COMMIT".formatted(level, id));
    }

    private void executeDuringNextQuery(String sql) {
        cluster.scheduler.executionHooks.add(() -> second.createStatement().execute(sql));
    }
}
