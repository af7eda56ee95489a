package dev.carpool.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.RoleContext;
import dev.carpool.core.query.View;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.sql.function.TotalCalls;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.rewrite.Relations;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a reader can move below a granted view's filter raises no error, on the extreme values of every type. */
class SecurityBarriersTest {
    private static final String NUMBERS = "{{i2;i4;i8;n2;n18;n38;f4;f8}}";
    private static final String TIMES = "{{d;ts;tz}}";
    private static final List<String> EXPRESSIONS = Stream.of(
                    NUMBERS + " {{+;-;*;/;%;<}} " + NUMBERS,
                    NUMBERS + " {{=;<>;<=;>;>=;IS NOT DISTINCT FROM}} {{i8;n38;0.5}}",
                    NUMBERS + "::{{int2;int4;int8;numeric;numeric(38,20);numeric(14,0);float4;float8;text}}",
                    "{{abs;-;round;floor;ceil}}(" + NUMBERS + ")",
                    "{{abs;-}}({{i2;i4;n2}}::{{int4;int8}}) {{+;-;*}} i4",
                    "{{coalesce;greatest;least;nullif}}(" + NUMBERS + ", {{i8;n2;n38}})",
                    "CASE WHEN b THEN " + NUMBERS + " ELSE {{i8;n2;n38}} END",
                    "round({{1.5;n2;n38}}, {{i4;-2147483647;1}})",
                    "b {{AND;OR}} NOT ({{t;d;i4}} {{IS NULL;IS NOT NULL}})",
                    "i4 IN (1, 2, 3)",
                    "NOT b",
                    "t {{LIKE;ILIKE;~}} {{'a%';t}}",
                    TIMES + "::{{date;timestamp;timestamptz;timestamp(0);text}}",
                    "tm::time(0)",
                    TIMES + " {{<;-}} " + TIMES,
                    TIMES + " {{+;-}} {{interval '1 day';interval '999 years'}}",
                    "to_char({{d;d + 1;ts;tz}}, 'IYYY-IW')",
                    "(d" + " + 999999".repeat(120) + ")::timestamp",
                    "{{ts;tz}} AT TIME ZONE 'Asia/Tokyo'",
                    "date_bin('7 days', ts, '2000-01-02')",
                    "extract({{year;isoyear;quarter;month;week;day;dow;isodow;doy;hour;minute;epoch;century}} FROM "
                            + TIMES + ")",
                    "date_trunc('{{decade;year;quarter;month;week;day;hour;minute}}', " + TIMES + ")")
            .flatMap(template -> TestingEngines.expandAlternatives(template).stream())
            .toList();

    private static TestingEngines engines;
    private static Namespace namespace;

    @BeforeAll
    static void createView() throws SQLException {
        engines = new TestingEngines("extreme_values.sql");
        namespace = createNamespace("SELECT * FROM extremes");
    }

    private static Namespace createNamespace(String sql) {
        QueryDescription description =
                new SqlCompiler(engines.getCatalog()).describe(sql, new QueryContext(0, "UTC", List.of()));
        View view = new View("granted", "owner", sql, description.columns(), description.inputs(), "UTC", 0);
        RoleContext roles = new RoleContext(
                new RoleContext.Reader(Privileges.ALL, Map.of(), Set.of("granted")),
                Map.of("owner", new RoleContext.Reader(Privileges.ALL, Map.of(), Set.of())),
                Set.of(),
                null,
                null);
        return new Namespace(Privileges.ALL, 1, Map.of("granted", view), Map.of(), List.of(), roles);
    }

    @AfterAll
    static void closeEngines() throws SQLException {
        engines.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "Asia/Tokyo"})
    void expressionWithoutABarrierNeverFails(String timeZone) {
        QueryContext context = new QueryContext(0, timeZone, List.of(), namespace);
        Set<String> testedNames = new HashSet<>();
        List<String> failures = EXPRESSIONS.stream()
                .map("SELECT count(DISTINCT v) FROM (SELECT %s AS v FROM granted) AS q"::formatted)
                .filter(sql -> !engines.runInPostgres("EXPLAIN " + sql.replace("granted", "extremes"), timeZone)
                        .isError())
                .filter(sql -> passesBarrier(sql, context, testedNames))
                .filter(sql -> engines.runInDuckDb(sql, context).isError())
                .toList();

        assertThat(failures).isEmpty();
        assertThat(testedNames).containsAll(TotalCalls.NAMES);
    }

    @Test
    void ordinaryDashboardNeedsNoBarrier() {
        String sql = """
                SELECT date_trunc('month', d), extract(dow FROM d), sum(n2), count(*) FROM granted
                WHERE d BETWEEN '2026-01-01' AND date '2026-02-01' + 7 AND t LIKE 'a%' AND i4 IN (1, 2) GROUP BY 1, 2""";

        assertThat(passesBarrier(sql, new QueryContext(0, "UTC", List.of(), namespace), new HashSet<>()))
                .isTrue();
    }

    @Test
    void barrierGetsACopyOfOnlyTheTotalConditions() {
        Relation plan = bind(
                "SELECT id FROM granted WHERE i4 = 7 AND tz::date = '2026-01-01'",
                new QueryContext(0, "Asia/Tokyo", List.of(), namespace));

        assertThat(Relations.streamNodes(plan).filter(SecurityBarriersTest::isBarrier))
                .singleElement()
                .satisfies(barrier -> assertThat(streamCallNames(barrier)).containsExactly("="));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, f8 / i4 AS ratio FROM extremes",
                "SELECT id, ratio FROM (SELECT id, f8 / i4 AS ratio FROM extremes) AS q",
                "SELECT id, f8 / i4 AS ratio FROM extremes GROUP BY 1, 2",
                "SELECT id, f8 AS ratio FROM extremes UNION ALL SELECT id, f8 / i4 FROM extremes",
                "WITH q AS (SELECT id, f8 / i4 AS ratio FROM extremes) SELECT a.id, b.ratio FROM q a, q b"
            })
    void conditionOnAViewColumnThatCanFailStaysAboveTheBarrier(String viewSql) {
        Relation plan = bind(
                "SELECT count(*) FROM granted WHERE ratio > 3",
                new QueryContext(0, "UTC", List.of(), createNamespace(viewSql)));

        assertThat(Relations.streamNodes(plan).filter(SecurityBarriersTest::isBarrier))
                .singleElement()
                .satisfies(barrier -> assertThat(streamCallNames(barrier)).doesNotContain(">"));
    }

    /** Adds the names of the calls that pass to {@code callNames}. */
    private static boolean passesBarrier(String sql, QueryContext context, Set<String> callNames) {
        Relation plan;
        try {
            plan = bind(sql, context);
        } catch (CarpoolException _) {
            return false;
        }
        if (Relations.streamNodes(plan).anyMatch(SecurityBarriersTest::isBarrier)) {
            return false;
        }
        streamCallNames(plan).forEach(callNames::add);
        return true;
    }

    private static Relation bind(String sql, QueryContext context) {
        return new Binder(engines.getCatalog()).bind(sql, context).root();
    }

    private static boolean isBarrier(Relation relation) {
        return relation instanceof Relation.Sort sort && sort.limit() == SecurityBarriers.VIEW_BARRIER_LIMIT;
    }

    private static Stream<String> streamCallNames(Relation plan) {
        return Relations.streamNodes(plan)
                .flatMap(Relations::streamExpressions)
                .flatMap(Expression::streamNodes)
                .flatMap(node -> node instanceof Expression.Call call ? Stream.of(call.name()) : Stream.empty());
    }
}
