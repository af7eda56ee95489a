package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.INTERNAL_ERROR;
import static dev.carpool.core.ErrorCode.PROGRAM_LIMIT_EXCEEDED;
import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.core.ErrorCode.UNDEFINED_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.parser.SqlParser;
import dev.carpool.sql.plan.BoundQuery;
import dev.carpool.sql.plan.ClockUse;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.Types;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BinderTest {
    private static final long NOW_MICROS = DateTimes.toEpochMicros(LocalDateTime.of(2026, 7, 1, 2, 0));
    private static final QueryContext CONTEXT = new QueryContext(NOW_MICROS, "UTC", List.of());
    private static final Binder BINDER = new Binder(TestingEngines.loadCatalog("fixture.sql"));

    private static Expression bindValue(String expression, QueryContext context) {
        Relation.Project root = (Relation.Project)
                BINDER.bind("SELECT " + expression + " FROM samples", context).root();
        return root.assignments().getFirst().value();
    }

    @Test
    void removesRepeatedItemsWithABackReference() {
        String items =
                IntStream.range(0, 4000).mapToObj(index -> "w" + index / 2).collect(Collectors.joining(","));

        assertThat(BINDER.bind("SELECT regexp_replace('" + items + "', '([^,]+)(,\\1)+', '\\1', 'g')", CONTEXT)
                        .root()
                        .toString())
                .contains("w0,w1,w2,");
    }

    private static void assertFails(String sql, ErrorCode expectedCode) {
        assertThatThrownBy(() -> BINDER.bind(sql, CONTEXT))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode())
                                .as(error.getMessage())
                                .isEqualTo(expectedCode));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            da >= DATE '2026-01-01' + 7                          | da >= '2026-01-08'
            da >= current_date - interval '30 days'              | da >= '2026-06-01'
            da >= now() - interval '1 day'                       | da > '2026-06-30'
            da < date_trunc('month', now())                      | da < '2026-07-01'
            da <= to_timestamp('2026-02-03 04', 'YYYY-MM-DD HH24') | da <= '2026-02-03'
            CAST(da AS date) = to_date('20260203', 'YYYYMMDD')   | da = '2026-02-03'
            ts > timestamptz '2026-01-01T00:00:00Z'              | ts > '2026-01-01'
            5 < i4                                               | i4 > 5
            NOT i4 <= 5.0                                        | i4 > 5
            i4::bigint = 5                                       | i4 = 5
            n2::numeric > 1                                      | n2 > 1.000
            i4 IN (3, 1, 2, 1)                                   | i4 = ANY ('{1,2,3}')
            tx::text IN ('a')                                    | tx = 'a'
            (fl AND true) AND (i4 > 1 AND fl)                    | fl AND i4 > 1
            extract(YEARS FROM da::timestamp)                    | extract(year FROM da)
            date_trunc('day', ts)::date                          | date(ts)
            """)
    void equivalentExpressionsAreEqual(String expression, String equivalent) {
        assertThat(bindValue(expression, CONTEXT)).isEqualTo(bindValue(equivalent, CONTEXT));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n2 * n3 - n2",
                "n2 / 100",
                "i4 / 10",
                "i4 % 7",
                "i4::bigint * 1000",
                "extract(hour FROM ts)::int + 1",
                "date_part('dow', da)",
                "date_trunc('week', da)::date",
                "tx ILIKE '%a\\_'",
                "tx ~ '^a'",
                "to_char(ts, 'YYYY \"Q\"Q')",
                "ts::text",
                "da + 7",
                "da - ts::date",
                "ts - interval '4 hours'",
                "floor(extract(epoch FROM ts) / 300) * 300",
                "CASE WHEN fl THEN n2 ELSE 0 END",
                "round(n3, 1)",
                "date_trunc('day', da) + (-extract(dow FROM da) * interval '1 day')",
                "ts AT TIME ZONE 'Europe/Paris'",
                "width_bucket(n2, 0, 100, 10)"
            })
    void expressionsThatCannotFailAreMarkedSo(String expression) {
        assertThat(Expressions.canFail(bindValue(expression, CONTEXT))).isFalse();
    }

    @Test
    void conditionalSumNeedsOnlyAdditiveExactAggregates() {
        Relation.Project root =
                (Relation.Project) BINDER.bind("SELECT sum(CASE WHEN fl THEN n2 ELSE 0 END) FROM samples", CONTEXT)
                        .root();
        List<AggregateCall> calls = ((Relation.Aggregate) root.input()).calls();
        assertThat(calls).extracting(AggregateCall::name).containsExactly("sum", "count");
        assertThat(calls.getFirst().arguments().getFirst().type()).isEqualTo(SqlType.numeric(10, 2));
    }

    @Test
    void currentDateFollowsTheTimeZoneAndLimitsCaching() {
        assertThat(bindValue("current_date", new QueryContext(NOW_MICROS, "America/New_York", List.of())))
                .isEqualTo(new Literal("2026-06-30", SqlType.DATE));
        assertThat(BINDER.bind("SELECT 1 FROM samples WHERE da = 'today'", CONTEXT)
                        .clockUse())
                .isEqualTo(ClockUse.INSTANT);
        assertThat(BINDER.bind("SELECT current_date", CONTEXT).clockUse()).isEqualTo(ClockUse.DATE);
        assertThat(BINDER.bind("SELECT 'today'", CONTEXT).clockUse()).isEqualTo(ClockUse.NONE);
    }

    @Test
    void snapshotVersionIsLeftToTheExecutor() {
        Expression version = bindValue("snapshot_time()", CONTEXT);
        assertThat(Expressions.toSql(version)).contains(CompiledQuery.SNAPSHOT_VERSION_TOKEN);
        assertThat(Expressions.canFail(version)).isTrue();
    }

    @Test
    void infersParameterTypes() {
        BoundQuery query = BINDER.describe(
                "SELECT $1, n2 * $2 FROM samples WHERE da >= $3 AND i4 = ANY ($4) AND ts < $5::timestamptz LIMIT $6",
                CONTEXT);
        assertThat(query.parameterTypes())
                .extracting(Types::getName)
                .containsExactly("text", "numeric", "date", "int4[]", "timestamptz", "int8");
    }

    @Test
    void parametersBindLikeLiterals() {
        QueryContext context = new QueryContext(
                0,
                "UTC",
                List.of(
                        new QueryContext.Parameter("2026-01-02 +00", null),
                        new QueryContext.Parameter("5", SqlType.BIGINT),
                        new QueryContext.Parameter("'; --{0}", null)));
        assertThat(bindValue("da = $1 AND i4 > $2 AND tx = $3", context))
                .isEqualTo(bindValue("da = '2026-01-02' AND i4 > 5 AND tx = '''; --{0}'", context));
        assertFails("SELECT $1", UNDEFINED_PARAMETER);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT * FROM read_csv('data.csv')                   | UNDEFINED_FUNCTION
            SELECT * FROM 'data.csv'                             | SYNTAX_ERROR
            SELECT * FROM duckdb_settings()                      | UNDEFINED_FUNCTION
            SELECT * FROM main.shops                             | UNDEFINED_TABLE
            SELECT * FROM "$fragment0"                           | UNDEFINED_TABLE
            SELECT pg_call('x')                                  | UNDEFINED_FUNCTION
            SELECT "$output"(1)                                  | UNDEFINED_FUNCTION
            SELECT ""(1)                                         | SYNTAX_ERROR
            SELECT E'\\0snapshot_version\\0'                     | CHARACTER_NOT_IN_REPERTOIRE
            SELECT 1; SELECT 2                                   | SYNTAX_ERROR
            DELETE FROM shops                                    | READ_ONLY_SQL_TRANSACTION
            WITH d AS (DELETE FROM shops) SELECT 1               | READ_ONLY_SQL_TRANSACTION
            SELECT 1 INTO copy                                   | READ_ONLY_SQL_TRANSACTION
            SELECT * FROM shops FOR UPDATE                       | READ_ONLY_SQL_TRANSACTION
            SET threads = 1                                      | FEATURE_NOT_SUPPORTED
            SELECT name, name FROM shops GROUP BY CUBE (1, 2)    | FEATURE_NOT_SUPPORTED
            SELECT 'NaN'::numeric                                | FEATURE_NOT_SUPPORTED
            SELECT DATE 'infinity'                               | FEATURE_NOT_SUPPORTED
            SELECT 1e999999999                                   | NUMERIC_VALUE_OUT_OF_RANGE
            """)
    void refusesWithSqlState(String sql, ErrorCode expectedCode) {
        assertFails(sql, expectedCode);
    }

    @Test
    void refusesStatementsPastTheLimits() {
        assertFails("SELECT 1" + " ".repeat(SqlParser.MAX_SQL_LENGTH), PROGRAM_LIMIT_EXCEEDED);
        assertFails("SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000), STATEMENT_TOO_COMPLEX);
        assertFails("SELECT 1" + " + 1".repeat(100_000), STATEMENT_TOO_COMPLEX);
        assertFails("SELECT 1" + " UNION SELECT 1".repeat(10_000), STATEMENT_TOO_COMPLEX);
        assertFails("SELECT " + "lower(".repeat(40) + "tx" + ")".repeat(40) + " FROM samples", STATEMENT_TOO_COMPLEX);
        assertFails(
                "SELECT " + "(".repeat(60) + "fl" + " BETWEEN fl AND fl)".repeat(60) + " FROM samples",
                STATEMENT_TOO_COMPLEX);
        assertFails(
                "SELECT 1 FROM shops GROUP BY " + "CUBE (name, region), ".repeat(10) + "name", STATEMENT_TOO_COMPLEX);
        assertFails("SELECT " + "repeat('x', 1000000), ".repeat(1000) + "1", STATEMENT_TOO_COMPLEX);
        assertFails("SELECT repeat('a', 301) ~ '^(a*)(a*)(a*)(a*)(a*)\\1\\2\\3\\4\\5$'", STATEMENT_TOO_COMPLEX);
        String doublings = IntStream.range(0, 40)
                .mapToObj(level -> ", t%d AS (TABLE t%2$d UNION ALL TABLE t%2$d)".formatted(level + 1, level))
                .collect(Collectors.joining());
        assertFails("WITH t0 AS (SELECT 1)" + doublings + " TABLE t40", STATEMENT_TOO_COMPLEX);
    }

    @Test
    void acceptsLongLists() {
        String values = IntStream.range(0, 50_000).mapToObj(Integer::toString).collect(Collectors.joining(", "));
        assertThat(bindValue("i4 IN (" + values + ")", CONTEXT).getChildren()).hasSize(50_001);
    }

    /** Deletes, repeats and swaps tokens of valid statements. */
    @Test
    void malformedStatementsNeverCauseInternalErrors() {
        List<String> statements = Stream.concat(
                        TestingEngines.readCases("queries.txt"),
                        TestingEngines.readCases("expressions.txt").map(line -> "SELECT " + line + " FROM samples"))
                .flatMap(line -> TestingEngines.expandAlternatives(line).stream())
                .toList();
        Pattern token = Pattern.compile("'[^']*'|[\\w.]+|::|\\S");
        Random random = new Random(1);
        Map<String, String> statementsByError = new HashMap<>();
        Supplier<List<String>> drawTokens = () -> token.matcher(statements.get(random.nextInt(statements.size())))
                .results()
                .map(MatchResult::group)
                .toList();
        for (int index = 0; index < Integer.getInteger("mutationCount", 20_000); index++) {
            List<String> tokens = new ArrayList<>(drawTokens.get());
            List<String> donor = drawTokens.get();
            int position = random.nextInt(tokens.size());
            switch (random.nextInt(4)) {
                case 0 -> tokens.remove(position);
                case 1 -> tokens.add(position, donor.get(random.nextInt(donor.size())));
                default -> tokens.set(position, donor.get(random.nextInt(donor.size())));
            }
            String sql = String.join(" ", tokens);
            try {
                BINDER.bind(sql, CONTEXT);
            } catch (RuntimeException error) {
                if (CarpoolException.from(error).getCode() == INTERNAL_ERROR) {
                    statementsByError.putIfAbsent(
                            error.getClass()
                                    + Arrays.stream(error.getStackTrace())
                                            .filter(frame ->
                                                    frame.getClassName().startsWith("dev."))
                                            .findFirst()
                                            .toString(),
                            sql);
                }
            }
        }
        assertThat(statementsByError).isEmpty();
    }
}
