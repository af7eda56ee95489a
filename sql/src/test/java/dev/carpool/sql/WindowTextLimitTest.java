package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The 300 values of these windows have 4,000 characters each. */
final class WindowTextLimitTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "string_agg(v, ',') OVER ()",
                "array_agg(v) OVER (ORDER BY n)",
                "json_agg(v) OVER (PARTITION BY n > 0)",
                "string_agg(repeat(v, 30), '') OVER (PARTITION BY n % 30)"
            })
    void largeFramesOfManyRowsAreRefused(String call) {
        assertThatThrownBy(() -> computeMaxLength(call))
                .hasFieldOrPropertyWithValue("code", ErrorCode.PROGRAM_LIMIT_EXCEEDED)
                .hasMessageContaining("window aggregate");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            string_agg(v, '') OVER (PARTITION BY n % 100)             | 12000
            string_agg(v, '') OVER (ORDER BY n ROWS 1 PRECEDING)      | 8000
            string_agg(v, '') FILTER (WHERE n <= 4) OVER ()           | 16000
            string_agg(repeat(v, 50), '') FILTER (WHERE n <= 6) OVER (PARTITION BY n <= 6) | 1200000
            """)
    void smallFramesAndSmallPartitionsAreComputed(String call, long expectedLength) {
        assertThat(computeMaxLength(call)).isEqualTo(expectedLength);
    }

    /** Each frame has 400 KB, and the 300 rows would take 120 MB for each call. */
    @ParameterizedTest
    @CsvSource({"32, PARTITION BY n % 3, true", "8, PARTITION BY n % 3, false", "32, '', false"})
    void framesOfAllCallsCountTogether(int callCount, String window, boolean isRefused) {
        String calls = IntStream.range(0, callCount)
                .mapToObj(index -> "length(string_agg(left(v, %d), '%02d') OVER (%s))"
                        .formatted(window.isEmpty() ? 1300 : 4000, index, window))
                .collect(Collectors.joining(" + "));

        if (isRefused) {
            assertThatThrownBy(() -> computeMaxLength(calls)).hasMessageContaining("window aggregate");
        } else {
            assertThat(computeMaxLength(calls)).isGreaterThanOrEqualTo(7);
        }
    }

    private static long computeMaxLength(String call) {
        String sql = "SELECT max(length(w::text)) FROM (SELECT " + call
                + " AS w FROM (SELECT n, repeat('x', 3999) || n % 10 AS v FROM generate_series(1, 300) t(n)) s) u";
        try (Database database = Database.openInMemory()) {
            database.run(PostgresFunctions::install);
            return database.queryLong(new SqlCompiler(
                            SchemaParser.parse("CREATE TABLE sales (id int PRIMARY KEY)", Set.of(), Settings.EMPTY))
                    .compile(sql, new QueryContext(0, "UTC", List.of()))
                    .residualSql());
        }
    }
}
