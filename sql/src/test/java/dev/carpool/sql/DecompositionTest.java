package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.QuotientPart;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.storage.DuckDbThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares decomposed queries with PostgreSQL, and their fragments with the expected ones. */
class DecompositionTest {
    private static final String FRAGMENT_PREFIX = "-- fragment: ";

    private static TestingDatabases databases;

    @BeforeAll
    static void startDatabases() throws IOException, SQLException {
        databases = TestingBodega.start();
    }

    @AfterAll
    static void stopDatabases() throws SQLException {
        databases.close();
    }

    @TestFactory
    Stream<DynamicTest> answersRegressionQueries() throws IOException {
        return readCases(TestingBodega.RESOURCE_DIRECTORY.resolve("regressions.sql"));
    }

    /** All statements of a case must give the fragments that it lists, if it lists any. */
    @TestFactory
    Stream<DynamicTest> appliesEachRule() throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/decomposition"))) {
            for (Path file : files.sorted().toList()) {
                readCases(file).forEach(tests::add);
            }
        }
        return tests.stream();
    }

    /** The properties {@code carpool.seed} and {@code carpool.queryCount} select a longer run. */
    @TestFactory
    Stream<DynamicTest> answersRandomQueries() {
        long firstSeed = Long.getLong("carpool.seed", 0);
        return Stream.iterate(firstSeed, seed -> seed + 1)
                .limit(Long.getLong("carpool.queryCount", 300))
                .map(seed -> dynamicTest(
                        "seed " + seed, () -> checkStatement(new TestingQueryGenerator(seed).generateQuery())));
    }

    @ParameterizedTest
    @CsvSource({
        "UNION ALL, sum, 300",
        "UNION, sum, 100",
        "UNION, avg, 100",
        "EXCEPT, avg, 60",
        "EXCEPT ALL, sum, 100",
        "INTERSECT, avg, 60"
    })
    void answersALongChainOfSetOperations(String operator, String aggregate, int queryCount) {
        checkStatement(IntStream.range(0, queryCount)
                .mapToObj(index ->
                        "SELECT %d, %s(net_amount) FROM sales WHERE product_id = %1$d".formatted(index, aggregate))
                .collect(Collectors.joining(" " + operator + " ")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a, min(b) AS b FROM (%s) t GROUP BY a",
                "SELECT a, max(b) OVER (PARTITION BY a) AS b FROM (%s) t"
            })
    void preparesDeeplyNestedLevelsQuickly(String levelTemplate) {
        String sql = Stream.iterate("SELECT site_id AS a, opened_on AS b FROM sites", levelTemplate::formatted)
                .skip(40)
                .findFirst()
                .orElseThrow();
        FutureTask<CompiledQuery> check = new FutureTask<>(() -> checkStatement(sql));
        DuckDbThreads.createBuilder("nested-").start(check);
        assertThat(check).succeedsWithin(Duration.ofMinutes(2));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT ON (product_id) * FROM (%s) s",
                "WITH s AS MATERIALIZED (%s) SELECT DISTINCT ON (product_id) * FROM s ORDER BY product_id",
                "SELECT *, row_number() OVER w, lag(receipt_id) OVER w FROM (%s) s WINDOW w AS (PARTITION BY product_id)",
                "SELECT *, sum(receipt_id) OVER (PARTITION BY product_id ROWS 1 PRECEDING) FROM (%s) s"
            })
    void partitionsKeepTheOrderOfASubquery(String template) {
        checkStatement(template.formatted(
                "SELECT product_id, receipt_id, site_id, line_number FROM sales ORDER BY 1, 2 DESC, 3, 4"));
    }

    /** A lost result is computed again on other hubs, and must get the same pages. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT product_id, site_id, count(*) FROM sales GROUP BY 1, 2 | ORDER BY 1, 2, 3",
                "SELECT product_id, site_id FROM sales UNION SELECT -site_id, product_id FROM sales | ORDER BY 1, 2",
                "SELECT site_id, product_id, receipt_id FROM sales ORDER BY 1 DESC | , 2, 3"
            })
    void outputColumnsOrderTheRowsThatTheQueryDoesNot(String sql, String tieBreakers) {
        assertThat(databases.execute(databases.compile(sql)))
                .isEqualTo(databases.queryPostgres(sql + " " + tieBreakers));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT * FROM sales WHERE product_id < 5 LIMIT 1000 | true",
                "SELECT region, receipt_id FROM sites JOIN sales USING (site_id) | true",
                "SELECT * FROM sites LEFT JOIN (SELECT site_id, count(*) FROM sales GROUP BY 1) s USING (site_id) | true",
                "SELECT site_id FROM (SELECT * FROM sales ORDER BY product_id DESC LIMIT 5) s | false",
                "SELECT site_id FROM sales UNION ALL SELECT 0 | false",
                "SELECT site_id, rank() OVER (ORDER BY product_id DESC) FROM sales | false",
                "SELECT n, site_id FROM generate_series(9, 1, -1) n JOIN sales ON n = product_id | false",
                "SELECT region, (SELECT count(*) FROM sales) FROM sites | false"
            })
    void hubSortsOnlyRowsThatFollowASiteTable(String sql, boolean isUnordered) {
        assertThat(databases.compile(sql).residualSql().endsWith(CompiledQuery.UNORDERED_SUFFIX))
                .isEqualTo(isUnordered);
    }

    @Test
    void rowsThatTheHubSortsEqualThoseOfPostgres() {
        String sql = "SELECT product_id, site_id FROM sales";

        assertThat(databases.compile(sql).residualSql()).endsWith(CompiledQuery.UNORDERED_SUFFIX);
        assertThat(databases.execute(databases.compile(sql)))
                .containsExactlyInAnyOrderElementsOf(databases.queryPostgres(sql));
    }

    @ParameterizedTest
    @ValueSource(strings = {"7", "'store'", "date '2026-03-08'"})
    void computesTheModeOfAConstant(String constant) {
        checkStatement(
                "SELECT site_id, mode() WITHIN GROUP (ORDER BY v), mode() WITHIN GROUP (ORDER BY v DESC) FILTER (WHERE site_id > 1)"
                        + " FROM (SELECT site_id, " + constant + " AS v FROM sales) s GROUP BY 1");
    }

    @ParameterizedTest
    @CsvSource({"'', TIES", "PARTITION BY region, GROUP"})
    void orderOfASubqueryDoesNotSeparatePeers(String partition, String exclusion) {
        checkStatement(
                "SELECT site_id, count(*) OVER w, row_number() OVER w FROM (SELECT * FROM sites ORDER BY region, site_id DESC) s WINDOW w AS (%s ROWS 1 PRECEDING EXCLUDE %s)"
                        .formatted(partition, exclusion));
    }

    @Test
    void reportsTheErrorOfTheQuerysOwnRows() {
        CompiledQuery query = databases.compile("SELECT sum(net_amount / quantity) FROM sales");
        assertThatThrownBy(() -> databases.execute(query))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DIVISION_BY_ZERO));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x || x AS x FROM (%s) t",
                "SELECT count(DISTINCT x) || max(region) AS x FROM (%s) t JOIN sites ON region = x"
            })
    void refusesAQueryWhosePlanDoublesAtEachLevel(String levelTemplate) {
        String sql = Stream.iterate("SELECT channel AS x FROM sales", levelTemplate::formatted)
                .skip(30)
                .findFirst()
                .orElseThrow();
        assertThatThrownBy(() -> databases.compile(sql))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.STATEMENT_TOO_COMPLEX));
    }

    @Test
    void cachesAQueryOnlyForTheSameContext() {
        SqlCompiler compiler = new SqlCompiler(Catalog.of(List.of()));
        QueryContext first = new QueryContext(0, "UTC", List.of());
        QueryContext later = new QueryContext(86_400_000_000L, "UTC", List.of());
        assertThat(compiler.compile("SELECT 1", later)).isSameAs(compiler.compile("SELECT 1", first));
        assertThat(databases.execute(compiler.compile("SELECT current_date", first)))
                .containsExactly("[1970-01-01]");
        assertThat(databases.execute(compiler.compile("SELECT current_date", later)))
                .containsExactly("[1970-01-02]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum", "avg", "count", "min", "max"})
    void aggregateOfAQuotientRaisesADivisionByZero(String aggregate) {
        CompiledQuery query =
                databases.compile("SELECT %s(net_amount / discount_amount) FROM sales".formatted(aggregate));

        assertThat(query.fragments().getFirst().definition().measures()).isNotEmpty();
        assertThatThrownBy(() -> databases.execute(query))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DIVISION_BY_ZERO));
    }

    @Test
    void widePivotOfQuotientsKeepsItsOperandsAsKeys() {
        String averages = IntStream.range(0, 40)
                .mapToObj("avg(CASE WHEN product_id = %d THEN net_amount / nullif(quantity, 0) END)"::formatted)
                .collect(Collectors.joining(", "));

        assertThat(checkStatement("SELECT %s FROM sales".formatted(averages)).fragments())
                .allSatisfy(
                        fragment -> assertThat(fragment.definition().measures()).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "avg(CASE WHEN product_id = %d THEN net_amount / nullif(quantity, 0) END)",
                "sum(net_amount / nullif(quantity, 0) / 3) FILTER (WHERE product_id <> %d)",
                "count(DISTINCT customer_id) FILTER (WHERE product_id > %d)",
                "count(DISTINCT CASE WHEN product_id = %d THEN quantity END)",
                "length(string_agg(channel, ',') FILTER (WHERE product_id = %d))",
                "percentile_disc(0.5) WITHIN GROUP (ORDER BY quantity) FILTER (WHERE product_id >= %d)"
            })
    void residualOfAWidePivotGrowsLinearly(String template) {
        int columnCount = 120;
        String calls =
                IntStream.range(0, columnCount).mapToObj(template::formatted).collect(Collectors.joining(", "));

        CompiledQuery query = checkStatement("SELECT channel, count(*), %s FROM sales GROUP BY 1".formatted(calls));

        assertThat(query.residualSql().length()).isLessThan(3000 * columnCount);
    }

    @Test
    void comparedQuotientRaisesADivisionByZero() {
        CompiledQuery query = databases.compile("SELECT count(*) FROM sales WHERE net_amount / discount_amount > 2");

        assertThatThrownBy(() -> databases.execute(query))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DIVISION_BY_ZERO));
    }

    @ParameterizedTest
    @ValueSource(strings = {"round(%s, 2)", "floor(%s * 100)", "CAST(%s AS numeric(9, 1))"})
    void roundedQuotientIsAnExactKey(String template) {
        String key = template.formatted("net_amount / nullif(quantity, 0)");

        assertThat(checkStatement("SELECT %s, count(*) FROM sales GROUP BY 1".formatted(key))
                        .fragments()
                        .getFirst()
                        .definition()
                        .keys())
                .hasSize(3)
                .allMatch(value -> value.type().isExactNumber()
                        && value.streamNodes().anyMatch(node -> node.isCall(QuotientPart.FUNCTION_NAME)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(line_number + 2147483646) FROM sales",
                "SELECT count(-2147483647 - line_number) FROM sales",
                "SELECT min(line_number * 2000000000 - 2000000000) FROM sales",
                "SELECT max(CASE WHEN line_number > 1 THEN 9223372036854775806 + line_number END) FROM sales",
                "SELECT 1 FROM sales HAVING sum(line_number * 2000000000) < 0"
            })
    void aggregateOfIntegerArithmeticRaisesAnOverflowWithoutKeys(String sql) {
        CompiledQuery query = databases.compile(sql);

        assertThat(query.fragments().getFirst().definition().keys()).isEmpty();
        assertThatThrownBy(() -> databases.execute(query))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE));
    }

    private static Stream<DynamicTest> readCases(Path file) throws IOException {
        return Stream.of(Files.readString(file).split("(?m)^-- name: "))
                .skip(1)
                .map(text -> dynamicTest(text.lines().findFirst().orElseThrow(), () -> checkCase(text)));
    }

    private static void checkCase(String text) {
        List<String> expected = text.lines()
                .filter(line -> line.startsWith(FRAGMENT_PREFIX))
                .map(line -> line.substring(FRAGMENT_PREFIX.length()))
                .toList();
        String statements =
                text.lines().skip(1).filter(line -> !line.startsWith("--")).collect(Collectors.joining("\n"));
        Set<Set<Fragment>> fragmentSets = new HashSet<>();
        for (String sql : statements.strip().split(";\\s*", 0)) {
            CompiledQuery query = checkStatement(sql);
            fragmentSets.add(Set.copyOf(query.fragments()));
            if (!expected.isEmpty()) {
                assertThat(
                                query.fragments().isEmpty()
                                        ? List.of("none")
                                        : TestingDatabases.describe(query)
                                                .lines()
                                                .toList())
                        .as(sql)
                        .containsExactlyInAnyOrderElementsOf(expected);
                assertThat(fragmentSets).as(sql).hasSize(1);
            }
        }
    }

    private static CompiledQuery checkStatement(String sql) {
        try {
            return databases.assertSameRows(sql);
        } catch (RuntimeException exception) {
            throw new AssertionError(sql + "\n" + exception + " " + exception.getCause(), exception);
        }
    }
}
