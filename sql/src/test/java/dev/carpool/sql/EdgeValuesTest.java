package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares random subqueries, windows and aggregates over {@link TestingEdgeValues} with PostgreSQL. The properties
 * {@code carpool.seed} and {@code carpool.queryFactor} select a longer run.
 */
class EdgeValuesTest {
    private static final long SEED = Long.getLong("carpool.seed", 0);

    private static TestingDatabases databases;

    @BeforeAll
    static void startDatabases() throws IOException, SQLException {
        databases = TestingEdgeValues.start(new Random(SEED));
    }

    @AfterAll
    static void stopDatabases() throws SQLException {
        databases.close();
    }

    @ParameterizedTest
    @CsvSource({
        "correlated_query, 200",
        "constant_query, 30",
        "equality_query, 80",
        "window_query, 30",
        "statistics_query, 30",
        "volatile_query, 15",
        "recursive_query, 10",
        "join_query, 20",
        "typed_query, 40"
    })
    void answersRandomQueries(String ruleName, int queryCount) throws IOException {
        TestingGrammar grammar = new TestingGrammar(TestingEdgeValues.GRAMMAR_NAME, new Random(SEED));
        List<String> differences = Stream.generate(() -> grammar.generateSql(ruleName))
                .limit(queryCount * Long.getLong("carpool.queryFactor", 1))
                .distinct()
                .sorted(Comparator.comparingInt(String::length))
                .flatMap(sql -> findDifference(sql).stream())
                .toList();
        assertThat(differences)
                .withFailMessage(() -> "%s has %d differences:%n%s"
                        .formatted(ruleName, differences.size(), String.join("\n", differences)))
                .isEmpty();
    }

    /** DuckDB sorts all rows for a limit above 5,000. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, f FROM facts ORDER BY id LIMIT 5000",
                "SELECT id, f FROM facts ORDER BY id LIMIT 5001",
                "SELECT id, f FROM facts ORDER BY f, id",
                "SELECT id, f::text FROM (SELECT id, f FROM notes UNION ALL SELECT -id - 1, f FROM facts ORDER BY f, id LIMIT 5001) t",
                "SELECT n.id, l.id, l.f FROM notes n, LATERAL (SELECT id, f FROM facts x WHERE x.id > n.id ORDER BY f, id LIMIT 25) l"
            })
    void sortKeepsTheSignOfZero(String sql) {
        assertThat(databases.queryPostgres("SELECT id FROM facts WHERE f::text = '-0'"))
                .isNotEmpty();
        databases.assertSameRows(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, s, count(*) FROM facts GROUP BY id",
                "SELECT n.id, n.s, n.s ->> 'a', sum(f.v) FROM notes n JOIN facts f USING (k) GROUP BY n.id",
                "SELECT id, s, k, count(*) FROM facts GROUP BY site_id, id, ROLLUP (k)"
            })
    void groupedKeyDeterminesAJsonColumn(String sql) {
        databases.assertSameRows(sql);
    }

    private static Optional<String> findDifference(String sql) {
        try {
            databases.assertSameRows(sql);
            return Optional.empty();
        } catch (AssertionError | RuntimeException error) {
            return Optional.of("query: %s%n%s%ncause: %s at %s"
                    .formatted(
                            sql,
                            error,
                            error.getCause(),
                            Stream.of(error.getStackTrace()).limit(5).toList()));
        }
    }
}
