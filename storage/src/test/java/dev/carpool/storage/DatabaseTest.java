package dev.carpool.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatabaseTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT error('22012: division by zero')            | DIVISION_BY_ZERO
            SELECT CAST('22012: x' AS INTEGER)                 | INVALID_TEXT_REPRESENTATION
            SELECT CAST('99999999999' AS INTEGER)              | NUMERIC_VALUE_OUT_OF_RANGE
            SELECT 2147483647 + CAST(range AS INTEGER) FROM range(2) | NUMERIC_VALUE_OUT_OF_RANGE
            SELECT CAST(1234.5 AS DECIMAL(3,1))                | NUMERIC_VALUE_OUT_OF_RANGE
            SELECT CAST('2024-02-30' AS DATE)                  | DATETIME_FIELD_OVERFLOW
            SELECT CAST('x' AS DATE)                           | INVALID_DATETIME_FORMAT
            SELECT (SELECT range FROM range(2))                | CARDINALITY_VIOLATION
            SELECT ln(0)                                       | INVALID_ARGUMENT_FOR_LOGARITHM
            SELECT * FROM missing                              | UNDEFINED_TABLE
            """)
    void translatesErrors(String sql, ErrorCode expectedCode) {
        try (Database database = Database.openInMemory()) {
            CarpoolException error = catchThrowableOfType(CarpoolException.class, () -> database.execute(sql));
            assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expectedCode);
            assertThat(error.getMessage()).doesNotContain("LINE 1");
        }
    }

    /** Each transaction moves one row from a table to its history, where statistics exclude it until then. */
    @Test
    void corruptBlockIsAStorageFailureButAQuotedErrorIsNot(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("corrupt.duckdb");
        Database.Options options = new Database.Options(file, 1, 64, null);
        try (Database intact = Database.open(options)) {
            intact.execute("CREATE TABLE t AS SELECT hash(range) AS n FROM range(200000)");
            assertThatThrownBy(() -> intact.execute("SELECT CAST('FATAL Error: x' AS INTEGER)"))
                    .isInstanceOfSatisfying(
                            CarpoolException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_TEXT_REPRESENTATION));
            assertThat(intact.findStorageFailure()).isEmpty();
        }
        try (Database corrupt = Database.open(options)) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);
            assertThatThrownBy(() -> corrupt.queryLong("SELECT sum(n % 7) FROM t"))
                    .isInstanceOfSatisfying(
                            CarpoolException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED));
            assertThat(corrupt.findStorageFailure()).isPresent();
        }
    }

    @Test
    void plansAndExecutesAQueryOnTheSameSnapshot() {
        int rowCount = 400;
        try (Database database = Database.openInMemory()) {
            database.execute(
                    "CREATE TABLE live AS SELECT range AS id FROM range(%d); CREATE TABLE history AS SELECT -1::BIGINT AS id"
                            .formatted(rowCount));
            AtomicInteger version = new AtomicInteger();
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
                for (int id = 0; id < rowCount; id = version.incrementAndGet()) {
                    String sql = "INSERT INTO history VALUES (%1$d); DELETE FROM live WHERE id = %1$d".formatted(id);
                    database.runInTransaction(connection -> Database.execute(connection, sql));
                }
            });
            do {
                int firstId = version.get();
                String sql = "SELECT id FROM live UNION ALL SELECT id FROM history WHERE id >= " + firstId;
                long exportedRowCount = database.call(
                        connection -> ChunkIo.exportBatches(connection, sql, List.of(SqlType.BIGINT), _ -> {}));
                assertThat(exportedRowCount).isEqualTo(rowCount - firstId);
                assertThat(database.query(sql, row -> row.getLong(1))).hasSize(rowCount - firstId);
            } while (!writer.isDone());
            writer.join();
        }
    }

    @Test
    void leavesAConnectionUsableAfterAFailedQuery() throws SQLException {
        try (Database database = Database.openInMemory();
                Connection connection = database.openConnection()) {
            for (String sql : List.of("SELEC", "FROM missing", "SELECT error('22000: failed')")) {
                assertThatThrownBy(() -> Database.query(connection, sql, _ -> true))
                        .isInstanceOf(SQLException.class);
                assertThat(connection.getAutoCommit()).isTrue();
                assertThat(Database.query(connection, "SELECT 1", row -> row.getInt(1)))
                        .containsExactly(1);
            }
        }
    }

    @Test
    void rollsBackFailedTransactionAndReopens(@TempDir Path directory) {
        Database.Options options = new Database.Options(directory.resolve("a/b.duckdb"), 1, 64, directory.resolve("t"));
        try (Database database = Database.open(options)) {
            database.execute("CREATE TABLE t AS SELECT 1 AS a");
            assertThatThrownBy(() -> database.runInTransaction(connection -> {
                        Database.execute(connection, "INSERT INTO t VALUES (2)");
                        Database.execute(connection, "SELECT error('22000: failed')");
                    }))
                    .hasMessage("failed");
        }
        try (Database database = Database.open(options)) {
            assertThat(database.queryLong("SELECT sum(a) FROM t")).isEqualTo(1);
        }
    }
}
