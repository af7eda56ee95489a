package dev.carpool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseRecoveryTest {
    @TempDir
    Path directory;

    @Test
    void replaysLoggedDdlThatCallsAFunction() throws IOException {
        try (Database database = createDatabase()) {
            database.execute(
                    "INSERT INTO t VALUES (2); ALTER TABLE t ALTER v TYPE VARCHAR USING regexp_replace(CAST(v AS VARCHAR), '^', 'x')");
            copyFiles("site.duckdb", "site.duckdb.wal");
        }
        assertThat(readCopy("SELECT v FROM t")).containsExactly("x1", "x2");
    }

    @Test
    void opensACopyWhoseLogIsFromALaterCheckpoint() throws IOException {
        try (Database database = createDatabase()) {
            copyFiles("site.duckdb");
            database.execute(
                    "INSERT INTO t VALUES (2); CHECKPOINT; INSERT INTO t VALUES (3); CHECKPOINT; INSERT INTO t VALUES (4)");
            copyFiles("site.duckdb.wal");
        }
        assertThat(readCopy("SELECT v FROM t")).containsExactly("1");
        assertThat(directory.resolve("copy")).isDirectoryContaining("glob:**/site.duckdb.wal.damaged-*");
    }

    @Test
    void keepsTheTransactionsBeforeATornEntryOfTheLog() throws IOException {
        Path logFile = directory.resolve("copy/site.duckdb.wal");
        long intactLength;
        try (Database database = createDatabase()) {
            database.execute("INSERT INTO t VALUES (2)");
            intactLength = Files.size(directory.resolve("site.duckdb.wal"));
            database.execute("INSERT INTO t VALUES (3)");
            copyFiles("site.duckdb", "site.duckdb.wal");
        }
        byte[] bytes = Files.readAllBytes(logFile);
        Arrays.fill(bytes, (int) intactLength + 20, bytes.length, (byte) 0);
        Files.write(logFile, bytes);
        assertThat(readCopy("SELECT v FROM t")).containsExactly("1", "2");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 5000, 13_000})
    void startsEmptyBesideATruncatedFile(int length) throws IOException {
        createDatabase().close();
        copyFiles("site.duckdb");
        Path file = directory.resolve("copy/site.duckdb");
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), length));
        assertThat(readCopy("SHOW TABLES")).isEmpty();
        assertThat(directory.resolve("copy")).isDirectoryContaining("glob:**/site.duckdb.damaged-*");
    }

    private Database createDatabase() {
        Database database = Database.open(new Database.Options(directory.resolve("site.duckdb"), 1, 64, null));
        database.execute("CREATE TABLE t AS SELECT 1 AS v; CHECKPOINT");
        return database;
    }

    private void copyFiles(String... names) throws IOException {
        for (String name : names) {
            Files.copy(
                    directory.resolve(name),
                    Files.createDirectories(directory.resolve("copy")).resolve(name));
        }
    }

    private List<String> readCopy(String sql) {
        try (Database database = DatabaseRecovery.openDatabase(
                new Database.Options(directory.resolve("copy/site.duckdb"), 1, 64, null))) {
            return database.query(sql, row -> row.getString(1));
        }
    }
}
