package dev.carpool.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.bind.TestingEngines.Outcome;
import dev.carpool.sql.plan.BoundQuery;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.value.Types;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares column names, types, values and SQLSTATEs with those of a real PostgreSQL. */
final class PostgresAgreementTest {
    private static final int SAMPLE_COUNT = 8;
    private static final Pattern SAMPLE_COLUMN =
            Pattern.compile("\\b(i2|i4|j4|i8|n2|n3|nw|f4|f8|tx|ty|vc|fl|da|ts|tu|tm|iv)\\b");
    private static final Pattern ZONED =
            Pattern.compile("timestamptz|to_timestamp|ZONE|date_trunc|to_char|generate_series");
    private static final Pattern ENDS_WITH_ORDER = Pattern.compile("ORDER BY (?:[^()]|\\([^()]*\\))*$");

    private static TestingEngines engines;
    private static final Map<String, List<String>> SAMPLE_LITERALS = new HashMap<>();

    private final List<String> differences = new ArrayList<>();

    @BeforeAll
    static void startEngines() throws SQLException {
        engines = new TestingEngines("fixture.sql");
        for (ColumnSchema column : engines.getCatalog().getTable("samples").columns()) {
            String sql = "SELECT '(' || quote_nullable(%1$s) || '::' || pg_typeof(%1$s) || ')' FROM samples ORDER BY id"
                    .formatted(column.name());
            SAMPLE_LITERALS.put(column.name(), engines.runInPostgres(sql, "UTC").lines());
        }
    }

    @AfterAll
    static void stopEngines() throws SQLException {
        engines.close();
    }

    @TestFactory
    Stream<DynamicTest> expressionsAgreeOverColumnsAndConstants() {
        return createTests("expressions.txt", this::compareExpression);
    }

    @TestFactory
    Stream<DynamicTest> queriesAgree() {
        return createTests("queries.txt", (sql, timeZone) -> compareQuery(sql, timeZone));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FILTER (WHERE day >= $1::timestamp) FROM orders WHERE day >= $1::date",
                "SELECT count(*) FILTER (WHERE day >= $1::timestamp), day > $1::date FROM orders GROUP BY 2",
                "SELECT 1 FROM orders GROUP BY day > $1::date HAVING max(day) > $1::timestamp",
                "SELECT 1 FROM orders GROUP BY day > $1::date ORDER BY max(day) > $1::timestamp",
                "WITH a AS (SELECT $1::timestamp), b AS (SELECT $1::date) SELECT * FROM b, a",
                "WITH unused AS (SELECT $1::timestamp) SELECT $1::date",
                "SELECT 1 LIMIT $1::int OFFSET $1::numeric",
                "SELECT date_trunc($1, day), day::timestamp AT TIME ZONE $2, count(*) FROM orders GROUP BY 1, 2",
                "SELECT CASE WHEN amount > $1 THEN 1 ELSE 2 END FROM orders GROUP BY CASE WHEN orders.amount > $1 THEN 1 ELSE 2 END",
                "SELECT sum(amount) OVER (ORDER BY day ROWS $1 PRECEDING), count(*) OVER (ORDER BY day RANGE $2 PRECEDING) FROM orders"
            })
    void parameterTypesAgree(String sql) throws SQLException {
        BoundQuery query = new Binder(engines.getCatalog()).describe(sql, new QueryContext(0, "UTC", List.of()));
        assertThat(query.parameterTypes().stream().map(Types::getName))
                .containsExactlyElementsOf(engines.getPostgresParameterTypes(sql));
    }

    @Test
    void groupingKeysWithEqualParameterValuesStayDistinct() {
        String sql = "SELECT quantity > %1$s, quantity > %2$s, count(*) FROM orders GROUP BY ROLLUP (1, 2)";
        QueryContext.Parameter three = new QueryContext.Parameter("3", SqlType.INTEGER);
        assertThat(engines.runInDuckDb(sql.formatted("$1", "$2"), new QueryContext(0, "UTC", List.of(three, three)))
                        .lines())
                .containsExactlyInAnyOrderElementsOf(engines.runInPostgres(sql.formatted("3", "2 + 1"), "UTC")
                        .lines());
    }

    @Test
    void randomExpressionsAgree() {
        TestingExpressions generator = new TestingExpressions(new Random(Long.getLong("seed", 1)));
        for (int index = 0; index < Integer.getInteger("expressionCount", 300); index++) {
            String sql = "SELECT " + generator.createAny() + " FROM samples WHERE id NOT IN (5, 8) ORDER BY id";
            // Which of several errors comes first is unspecified.
            if (!engines.runInPostgres(sql, "Europe/Berlin").isError()) {
                compareQuery(sql, index % 2 == 0 ? "UTC" : "Europe/Berlin");
            }
        }
        assertThat(differences)
                .withFailMessage(() -> String.join("\n", differences))
                .isEmpty();
    }

    private Stream<DynamicTest> createTests(String fileName, BiConsumer<String, String> comparison) {
        return TestingEngines.readCases(fileName)
                .map(line -> DynamicTest.dynamicTest(line, () -> {
                    differences.clear();
                    for (String sql : TestingEngines.expandAlternatives(line)) {
                        (ZONED.matcher(sql).find()
                                        ? List.of("UTC", "America/New_York", "Asia/Kolkata")
                                        : List.of("UTC"))
                                .forEach(timeZone -> comparison.accept(sql, timeZone));
                    }
                    assertThat(differences)
                            .withFailMessage(() -> String.join("\n", differences))
                            .isEmpty();
                }));
    }

    /** An expression that fails for some row is compared row by row, and must be marked as able to fail. */
    private void compareExpression(String expression, String timeZone) {
        String sql = "SELECT " + expression + " FROM samples";
        Outcome outcome = engines.runInPostgres(sql, timeZone);
        boolean failsForSomeRow = outcome.isError()
                && !engines.runInPostgres(sql + " WHERE id = 0", timeZone).isError();
        int previousCount = differences.size();
        if (!failsForSomeRow) {
            compareQuery(sql + " ORDER BY id", timeZone);
        }
        List<String> constants = new ArrayList<>();
        for (int id = 1;
                id <= SAMPLE_COUNT && differences.size() == previousCount && (failsForSomeRow || !outcome.isError());
                id++) {
            int row = id;
            if (!failsForSomeRow
                    || !compareQuery(sql + " WHERE id = " + id, timeZone).isError()) {
                constants.add(SAMPLE_COLUMN
                        .matcher(expression)
                        .replaceAll(column -> Matcher.quoteReplacement(
                                SAMPLE_LITERALS.get(column.group()).get(row))));
            }
        }
        if (!constants.isEmpty() && differences.size() == previousCount) {
            compareQuery("SELECT " + String.join(", ", constants), timeZone);
        }
        if (failsForSomeRow && differences.size() == previousCount) {
            BoundQuery query = new Binder(engines.getCatalog()).bind(sql, new QueryContext(0, timeZone, List.of()));
            if (!Expressions.canFail(
                    ((Relation.Project) query.root()).assignments().getFirst().value())) {
                differences.add(expression + " is not marked canFail, but: " + outcome.errorMessage());
            }
        }
    }

    private Outcome compareQuery(String sql, String timeZone) {
        Outcome expected = engines.runInPostgres(sql, timeZone);
        Outcome actual = engines.runInDuckDb(sql, new QueryContext(0, timeZone, List.of()));
        UnaryOperator<List<String>> normalize =
                lines -> ENDS_WITH_ORDER.matcher(sql).find()
                        ? lines
                        : lines.stream().sorted().toList();
        if (!normalize.apply(expected.lines()).equals(normalize.apply(actual.lines()))) {
            differences.add("%s (%s)%n  expected %s %s%n  actual   %s %s"
                    .formatted(
                            sql,
                            timeZone,
                            normalize.apply(expected.lines()),
                            expected.errorMessage(),
                            normalize.apply(actual.lines()),
                            actual.errorMessage()));
        }
        return expected;
    }
}
