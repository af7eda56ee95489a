package dev.carpool.bench.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.Parallel;
import dev.carpool.bench.TableDefinition;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetFileTest {
    private static final TableDefinition TABLE =
            Objects.requireNonNull(TableDefinition.parseAll("""
            CREATE TABLE t (id bigint PRIMARY KEY, run integer, missing integer, amount numeric(10, 2),
                quantity numeric(9, 3), day date, time timestamp, flag boolean, name text)""").get("t"));

    /** The rows of {@link #createRow}. */
    private static final String EXPECTED_SQL = """
            SELECT i, i // 1000, NULL, (i % 999 - 500) * 0.01, CASE WHEN i % 3 > 0 THEN i % 7 END,
                DATE '1969-12-01' + (i % 400)::int, TIMESTAMP '2024-01-01' + to_microseconds(i * 1001),
                CASE WHEN i % 5 > 0 THEN i % 2 = 0 END, CASE WHEN i > 3 THEN 'é' || i % 300 END
            FROM (SELECT file_row_number AS i FROM f)""";

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 13, 2 * RowGroupWriter.ROWS_PER_GROUP + 5})
    void duckDbReadsTheRowsInOrder(int rowCount, @TempDir Path directory) throws Exception {
        Path file = directory.resolve("t.parquet");
        AtomicLong reportedCount = new AtomicLong(-1);
        List<Consumer<RowGroupWriter>> parts =
                List.of(createPart(0, rowCount * 2 / 3), createPart(0, 0), createPart(rowCount * 2 / 3, rowCount));
        Parallel.runAll(3, new ParquetFile(file, TABLE, parts).createTasks(reportedCount::set));

        String sql = """
                WITH f AS (FROM read_parquet('%s', file_row_number = true))
                SELECT count(*), (SELECT count(*) FROM (SELECT * EXCLUDE file_row_number FROM f EXCEPT %s)),
                    count(*) FILTER (id <> file_row_number), (SELECT count(*) FROM '%1$s' WHERE run = 0 AND amount < 0)
                FROM f""".formatted(file, EXPECTED_SQL);
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                ResultSet row = connection.createStatement().executeQuery(sql)) {
            row.next();
            assertThat(List.of(row.getInt(1), row.getInt(2), row.getInt(3), row.getInt(4)))
                    .containsExactly(rowCount, 0, 0, Math.min(rowCount, 501));
        }
        assertThat(reportedCount).hasValue(rowCount);
        assertThat(directory.toFile().list()).containsExactly("t.parquet");
    }

    private static Consumer<RowGroupWriter> createPart(int startIndex, int endIndex) {
        return writer -> {
            for (int index = startIndex; index < endIndex; index++) {
                writer.appendRow(createRow(index));
            }
        };
    }

    private static List<@Nullable Object> createRow(int index) {
        return Arrays.<@Nullable Object>asList(
                (long) index,
                index / 1000,
                null,
                BigDecimal.valueOf(index % 999 - 500, 2),
                index % 3 > 0 ? BigDecimal.valueOf(index % 7) : null,
                LocalDate.of(1969, 12, 1).plusDays(index % 400),
                LocalDateTime.of(2024, 1, 1, 0, 0).plusNanos(index * 1_001_000L),
                index % 5 > 0 ? Boolean.valueOf(index % 2 == 0) : null,
                index > 3 ? "é" + index % 300 : null);
    }
}
