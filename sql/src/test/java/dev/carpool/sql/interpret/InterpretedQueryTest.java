package dev.carpool.sql.interpret;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.sql.TestingInterpreter;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.Database;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compares the interpreter with DuckDB on seeded statements over extreme values. The compiler's tests compare its residuals. */
class InterpretedQueryTest {
    private static final SqlType AMOUNT = SqlType.numeric(12, 2);
    private static final SqlType NARROW = SqlType.numeric(18, 2);
    private static final SqlType WIDE = SqlType.numeric(38, 2);
    private static final SqlType FRACTION = SqlType.numeric(3, 3);
    private static final int ROW_COUNT = 40;

    /** Each entry is a column, whose values are drawn from the list. */
    private static final List<Map.Entry<SqlType, List<String>>> DOMAINS = List.of(
            Map.entry(SqlType.BOOLEAN, List.of("true", "false")),
            Map.entry(SqlType.SMALLINT, List.of("0", "1", "-7", "100")),
            Map.entry(SqlType.INTEGER, List.of("0", "1", "-7", "46341", "-2147483648")),
            Map.entry(SqlType.BIGINT, List.of("0", "1", "-7", "9223372036854775807")),
            Map.entry(AMOUNT, List.of("0.00", "-0.50", "2.50", "10.05", "9999999999.99")),
            Map.entry(NARROW, List.of("0.00", "1.49", "-9999999999999999.99")),
            Map.entry(WIDE, List.of("1.00", "-2.50", "123456789012345678901234567890.12")),
            Map.entry(FRACTION, List.of("0.000", "-0.005", "0.999")),
            Map.entry(SqlType.TEXT, List.of("", "a", "A", "ab", "it's", "\uFFFD", "\uD83D\uDE00", "\uD83D\uDE01")),
            Map.entry(SqlType.DATE, List.of("0001-01-01", "1969-12-31", "2024-02-29", "9999-12-31")),
            Map.entry(
                    SqlType.TIMESTAMP,
                    List.of("0001-01-01 00:00:00", "1969-12-31 23:59:59.5", "2024-02-29 01:02:03.000001")));

    private static final List<Column> COLUMNS = IntStream.rangeClosed(0, DOMAINS.size())
            .mapToObj(index -> index < DOMAINS.size()
                    ? new Column("c" + index, DOMAINS.get(index).getKey())
                    : new Column("id", SqlType.INTEGER))
            .toList();

    @AutoClose
    private final Database database = Database.openInMemory();

    private final SplittableRandom random = new SplittableRandom(1);
    private int errorCount;

    InterpretedQueryTest() {
        database.run(PostgresFunctions::install);
        database.execute("CREATE TABLE t AS FROM (VALUES %s) AS v(%s)"
                .formatted(
                        join(ROW_COUNT, row -> "(%s, %d)".formatted(join(DOMAINS.size(), this::createLiteral), row)),
                        join(COLUMNS.size(), index -> COLUMNS.get(index).name())));
    }

    @Test
    void expressionsHaveDuckDbsValuesAndErrors() {
        compareStatements(
                1500,
                () -> "SELECT CAST(%s AS VARCHAR) FROM t AS a WHERE (a.id %% 10) = %d"
                        .formatted(createExpression(random.nextInt(DOMAINS.size()), 3), random.nextInt(10)));
        assertThat(errorCount).isBetween(20, 500);
    }

    @Test
    void aggregatesHaveDuckDbsValues() {
        compareStatements(300, () -> {
            String first = createColumn("a");
            String second = createColumn("a");
            return choose(
                            "SELECT CAST(%3$s AS VARCHAR) FROM t AS a WHERE %4$s",
                            "SELECT CAST(%1$s AS VARCHAR), CAST(%3$s AS VARCHAR) FROM t AS a WHERE %4$s GROUP BY %1$s, %2$s",
                            "SELECT CAST(%1$s AS VARCHAR), CAST(%3$s AS VARCHAR), CAST(grouping(%1$s, a.id) AS VARCHAR) FROM t AS a"
                                    + " WHERE %4$s GROUP BY GROUPING SETS ((%1$s, a.id), (%1$s), (%2$s), ())")
                    .formatted(
                            first, second, createAggregate(choose("", "DISTINCT ")), choose("true", "false", "a.c0"));
        });
    }

    @Test
    void windowsAndSortsHaveDuckDbsValues() {
        compareStatements(300, () -> {
            String partition = choose("", "PARTITION BY " + createColumn("a"));
            String order = "ORDER BY " + createSortKey();
            String call = choose(
                    "row_number() OVER (%s %s, a.id)".formatted(partition, order),
                    "%s() OVER (%s %s)".formatted(choose("rank", "dense_rank"), partition, choose("", order)),
                    "%s OVER (%s %s)"
                            .formatted(
                                    createAggregate(""),
                                    partition,
                                    choose("", order, order + ", a.id ROWS UNBOUNDED PRECEDING")));
            return ("SELECT CAST(a.w AS VARCHAR), CAST(a.id AS VARCHAR) FROM (SELECT * FROM (SELECT *, %s AS w FROM t AS a) AS a"
                            + " ORDER BY %s, a.id %s) AS a ORDER BY %s, a.id ASC NULLS LAST")
                    .formatted(
                            call,
                            createSortKey(),
                            choose("", "LIMIT 0", "LIMIT 3", "LIMIT 2 OFFSET 2", "OFFSET 35", "LIMIT 30 OFFSET 50"),
                            createSortKey());
        });
    }

    @Test
    void joinsHaveDuckDbsRows() {
        Supplier<String> conjunct = () -> "(a.c%1$d %2$s b.c%1$d)"
                .formatted(random.nextInt(DOMAINS.size()), choose("=", "=", "IS NOT DISTINCT FROM", "<"));
        compareStatements(
                300,
                () -> ("SELECT CAST(a.id AS VARCHAR), CAST(b.id AS VARCHAR) FROM (SELECT * FROM t WHERE id < %s) AS a"
                                + " %s JOIN ((SELECT * FROM t WHERE id < %s) UNION ALL (SELECT * FROM t WHERE id > 37)) AS b ON %s")
                        .formatted(
                                choose("0", "9", "30"),
                                choose("INNER", "LEFT", "FULL"),
                                choose("0", "9", "30"),
                                choose(
                                        conjunct.get(),
                                        conjunct.get() + " AND " + conjunct.get(),
                                        "b.c1 = a.c3",
                                        "a.c0")));
    }

    @Test
    void leavesToDuckDbWhatItMayNotEvaluate() {
        for (String sql : List.of(
                "SELECT CAST(p AS VARCHAR) FROM (SELECT (c2 * c2) AS p, id FROM t) AS a WHERE id = 1",
                "SELECT CAST(p AS VARCHAR) FROM (SELECT (c2 * c2) AS p FROM t) AS a LIMIT 1",
                "SELECT CAST(p AS VARCHAR) FROM (SELECT (c2 * c2) AS p FROM t) AS a INNER JOIN t AS b ON false",
                "SELECT CAST((c0 AND ((c2 * c2) > 0)) AS VARCHAR) FROM t",
                "SELECT CAST(random() AS VARCHAR)",
                "SELECT CAST(" + CompiledQuery.SNAPSHOT_VERSION_TOKEN + " AS VARCHAR)")) {
            assertThat(InterpretedQuery.planQuery(sql, Map.of("t", COLUMNS)))
                    .as(sql)
                    .isEmpty();
        }
    }

    @Test
    void declinesIntermediateResultsPastItsBudget() {
        InterpretedQuery product = InterpretedQuery.planQuery(
                        "SELECT CAST(count(*) AS VARCHAR) FROM t AS a INNER JOIN t AS b ON true",
                        Map.of("t", List.of()))
                .orElseThrow();
        assertThat(product.execute(Map.of("t", new Rows(100, List.of())))).contains(List.of(List.of("10000")));
        assertThat(product.execute(Map.of("t", new Rows(100_000, List.of())))).isEmpty();
    }

    /** At least three quarters of the statements must be interpreted. */
    private void compareStatements(int count, Supplier<String> generator) {
        int interpretedCount = 0;
        for (int index = 0; index < count; index++) {
            String sql = generator.get();
            if (InterpretedQuery.planQuery(sql, Map.of("t", COLUMNS)).isEmpty()) {
                continue;
            }
            interpretedCount++;
            try {
                database.run(connection -> TestingInterpreter.runBoth(
                        connection,
                        sql,
                        Map.of("t", new TestingInterpreter.Table("t", COLUMNS)),
                        () -> database.query(sql, TestingInterpreter::readValues)));
            } catch (CarpoolException e) {
                assertThat(e.getCode()).as(sql).isEqualTo(ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE);
                errorCount++;
            }
        }
        assertThat(interpretedCount).isGreaterThan(count * 3 / 4);
    }

    /** Returns an expression with the type of the column at {@code index}. */
    private String createExpression(int index, int depth) {
        if (depth == 0 || random.nextInt(6) == 0) {
            return random.nextInt(4) == 0 ? createLiteral(index) : "a.c" + index;
        }
        SqlType type = DOMAINS.get(index).getKey();
        Supplier<String> same = () -> createExpression(index, depth - 1);
        int otherIndex = random.nextInt(DOMAINS.size());
        Supplier<String> other = () -> createExpression(otherIndex, depth - 1);
        Supplier<String> number = () -> createExpression(random.nextInt(1, 8), depth - 1);
        String sql;
        if (random.nextInt(3) == 0) {
            sql = choose(
                    "(CASE WHEN %s THEN %s ELSE %s END)"
                            .formatted(createExpression(0, depth - 1), same.get(), same.get()),
                    "%s(%s, %s)".formatted(choose("coalesce", "least", "greatest"), same.get(), same.get()));
        } else if (type.isExactNumber()) {
            String operator = choose("+", "-", "*");
            sql = choose(
                    number.get(),
                    "(- %s)".formatted(same.get()),
                    "(%s %s %s)".formatted(same.get(), operator, same.get()),
                    "(a.c%d %s a.c%d)".formatted(random.nextInt(4, 7), operator, random.nextInt(4, 7)),
                    "(a.c%d %s %s)".formatted(random.nextInt(1, 4), choose(operator, "//", "%"), choose("3", "a.c1")),
                    "coalesce(a.c%d, 0)".formatted(random.nextInt(1, 7)),
                    "(a.c9 - %s)".formatted(createExpression(9, depth - 1)),
                    "CAST(pg_call('$fit(numeric,int4,int4) Z numeric numeric int4 int4', CAST(%s AS VARCHAR), '9', '1') AS DECIMAL(9,1))"
                            .formatted(number.get()));
        } else {
            sql = switch (type.kind()) {
                case BOOLEAN ->
                    choose(
                            "(%s %s %s)"
                                    .formatted(
                                            other.get(),
                                            choose("=", "<>", "<", "<=", ">", ">=", "IS NOT DISTINCT FROM"),
                                            other.get()),
                            "(%s %s %s)".formatted(same.get(), choose("AND", "OR"), same.get()),
                            "(NOT %s)".formatted(same.get()),
                            "(%s IS %s)".formatted(same.get(), choose("NULL", "NOT NULL", "TRUE", "NOT FALSE")),
                            "(%s IN (%s, %s))"
                                    .formatted(other.get(), createLiteral(otherIndex), createLiteral(otherIndex)));
                case TEXT ->
                    choose(
                            other.get(),
                            "left(CAST(%s AS VARCHAR), 1)".formatted(createExpression(0, depth - 1)),
                            "replace(CAST(%s AS VARCHAR), '(BC)', 'BC')".formatted(createExpression(9, depth - 1)),
                            "regexp_replace(CAST(%s AS VARCHAR), ' \\(BC\\)(.*)', '\\1 BC')"
                                    .formatted(createExpression(10, depth - 1)));
                default ->
                    choose(
                            createExpression(random.nextInt(9, 11), depth - 1),
                            "(%s %s 400)".formatted(createExpression(9, depth - 1), choose("+", "-")),
                            "date_trunc('%s', %s)"
                                    .formatted(choose("year", "quarter", "month", "week", "day"), same.get()));
            };
        }
        return "CAST(%s AS %s)".formatted(sql, type.getDuckDbType());
    }

    private String createLiteral(int index) {
        List<String> values = DOMAINS.get(index).getValue();
        String text = random.nextInt(6) == 0 ? null : values.get(random.nextInt(values.size()));
        return Expressions.toSql(new Expression.Literal(text, DOMAINS.get(index).getKey()));
    }

    private String createAggregate(String prefix) {
        return choose(
                        "count(*)",
                        "sum(%sa.c%d)".formatted(prefix, random.nextInt(1, 8)),
                        choose("bool_and(a.c0)", "bool_or(a.c0)"),
                        "%s(%s%s)".formatted(choose("count", "min", "max"), prefix, createColumn("a")))
                + choose("", " FILTER (WHERE a.c0)");
    }

    private String createSortKey() {
        return createColumn("a") + choose("", " ASC", " DESC") + choose("", " NULLS FIRST", " NULLS LAST");
    }

    private String createColumn(String alias) {
        return alias + ".c" + random.nextInt(DOMAINS.size());
    }

    private String choose(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static String join(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(", "));
    }
}
