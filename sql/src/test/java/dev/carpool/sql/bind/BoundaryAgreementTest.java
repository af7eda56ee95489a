package dev.carpool.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.bind.TestingEngines.Outcome;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares implicit conversions, evaluation order and boundary values with PostgreSQL, including SQLSTATEs. */
final class BoundaryAgreementTest {
    private static TestingEngines engines;

    @BeforeAll
    static void startEngines() throws SQLException {
        engines = new TestingEngines("fixture.sql");
    }

    @AfterAll
    static void stopEngines() throws SQLException {
        engines.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "quote_{{literal;nullable}}({{fl;true;vc::char(5);n2;ts;ARRAY[fl];NULL}})",
                "{{concat_ws;format}}(id::char(3), id, vc::char(5))",
                "vc::char(5) = CASE WHEN fl THEN tx ELSE vc END",
                "CASE WHEN {{fl;true}} THEN {{tx;vc;'a'}} ELSE {{tx;vc;NULL::varchar}} END"
            })
    void convertsToText(String expression) {
        assertAgreement("SELECT " + expression + " AS x FROM samples ORDER BY id", "UTC");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"extract({{year;isoyear}} FROM d - {{0;1;800}})", "date_part('year', d - interval '1 day')"})
    void skipsYearZero(String expression) {
        assertAgreement(
                "SELECT " + expression + " FROM (SELECT make_date(id, 1, 1) d FROM samples) t ORDER BY d", "UTC");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1, {{3;nullif(id, 3)}}, j4", "ts, ts, (id - 3) * interval '1 day'"})
    void checksTheStepOfEachRow(String arguments) {
        assertAgreement("SELECT generate_series(" + arguments + ") FROM samples ORDER BY 1", "UTC");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "random() x, generate_series(1, 3) {{;FROM shops;FROM shops ORDER BY name;FROM shops ORDER BY 1}}",
                "generate_series(1, 2) a, random() x, generate_series(1, 3 + floor(random())::int) FROM shops",
                "(SELECT random() + {{shop_id;1}}) x, generate_series(1, 3) FROM shops",
                "unnest(ARRAY[random(), 2]) x FROM shops"
            })
    void evaluatesVolatileCallsAfterExpansion(String selection) {
        assertAgreement("SELECT count(*), count(DISTINCT x) FROM (SELECT " + selection + ") t", "UTC");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Europe/Berlin", "Asia/Tokyo", "America/New_York"})
    void convertsTheFirstAndLastDatesInEachZone(String timeZone) {
        assertAgreement(
                "SELECT {{date_trunc('month', d)::date;to_char(d, 'YYYY-MM');age(timestamptz '2026-03-01', d);d::timestamptz;"
                        + "d > timestamptz '0001-01-01';extract(epoch FROM d::timestamptz)}} AS x FROM (SELECT"
                        + " {{make_date(id, 1, 1);make_timestamp(10000 - id, 12, 31, 23, 59, 59.5)}} d FROM samples) t ORDER BY d",
                timeZone);
    }

    @ParameterizedTest
    @ValueSource(strings = {"extract({{decade;century;millennium}} FROM t)", "to_char(t, 'YYYY IYYY HH24 OF')"})
    void readsFieldsOfTheDayBeforeYearOne(String expression) {
        assertAgreement(
                "SELECT " + expression
                        + " FROM (SELECT (make_date(id, 1, 1) - 1)::timestamptz t FROM samples) s ORDER BY t",
                "UTC");
    }

    /** The divisor is zero only for order 10, whose shop does not exist, and for the orders that a filter rejects. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "s.shop_id {{=;>}} 8 / (10 - o.order_id)",
                "s.shop_id + 1 = 8 / (10 - o.order_id) {{;AND o.quantity < s.shop_id * 3}}",
                "{{o.quantity <> 1;s.name = 'Empty'}} AND s.shop_id = 3 / (o.quantity - 1)",
                "s.shop_id = 3 / (o.quantity - 1)"
            })
    void evaluatesJoinOperandsOnlyOnMatchingRows(String condition) {
        String predicate = "s.shop_id = o.shop_id AND " + condition;
        // PostgreSQL's hash join would evaluate the operands on all rows.
        String expectedPredicate =
                "s.shop_id = o.shop_id AND CASE WHEN s.shop_id = o.shop_id THEN " + condition + " END";
        for (String template : List.of(
                "SELECT order_id, name FROM {{orders o JOIN shops s;orders o LEFT JOIN shops s;shops s LEFT JOIN orders o;"
                        + "orders o FULL JOIN (SELECT DISTINCT * FROM shops) s}} ON %s ORDER BY 1, s.shop_id",
                "SELECT order_id, EXISTS (SELECT FROM shops s WHERE %s) FROM orders o ORDER BY 1")) {
            assertAgreement(template.formatted(predicate), template.formatted(expectedPredicate), "UTC");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b.q BETWEEN a.q - 1 AND a.q + 1",
                "(a.q + b.q > 4 OR b.q IS NULL)",
                "a.q IS NULL",
                "b.q <> 1 AND 6 / (b.q - 1) > a.q",
                "a.w::text < b.w::text || a.q"
            })
    void splitsAnOuterJoinWithoutChangingItsRows(String condition) {
        assertAgreement(
                "WITH t AS (SELECT shop_id k, quantity q, (quantity % 2 * 29 + 1) * interval '1 day' w FROM orders {{;UNION ALL SELECT NULL, NULL, NULL UNION ALL SELECT 1, 2, '1 month' FROM shops}})"
                        + " SELECT * FROM t a {{LEFT;RIGHT;FULL}} JOIN t b ON a.k = b.k AND " + condition
                        + " ORDER BY a.k, a.q, a.w::text, b.k, b.q, b.w::text",
                "UTC");
    }

    @Test
    void unionKeepsThePaddingOfItsFirstOperand() {
        assertAgreement(
                "SELECT vc::char(5) FROM samples UNION SELECT vc{{;::text;::char(4);::char(7)}} FROM samples WHERE id IN (1, 3, 8) {{;UNION SELECT 'Z'}} ORDER BY 1",
                "UTC");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "to_char(d, '{{YYYY;YYYY-MM-DD;IYYY-IW;YYYY YYY Y,YYY CC BC b.c. J}}')",
                "extract({{decade;century;millennium}} FROM d)"
            })
    void readsFieldsOfDatesOutsideTheSupportedYears(String expression) {
        assertAgreement(
                "SELECT " + expression + " FROM (SELECT da + {{-800000;-739600;4000000}} d FROM samples) t ORDER BY d",
                "UTC");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT interval '-9223372036854775808 us', iv * 0 + interval '-9223372036854775808 us' FROM samples ORDER BY id",
                "SELECT {{max(x) OVER ();(SELECT x FROM shops LIMIT 1)}} FROM (SELECT id, iv * 0 + interval '1 day {{;-}}9223372036854775807 us' x FROM samples) t ORDER BY id",
                "SELECT interval '-2147483648 days' - iv FROM samples WHERE id = 1"
            })
    void keepsTheLargestIntervals(String sql) {
        assertAgreement(sql, "UTC");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{{b;b::text;ARRAY[b];ARRAY[b]::text[];concat(b, ARRAY[b]);format('%L', b);to_json(b);jsonb_build_object(b, b);array_to_string(ARRAY[b], '')}}",
                "{{b || b;encode(b, 'escape');b::text::bytea = b;'\\x01'::bytea::text;json_agg(b) OVER (ORDER BY id)}}"
            })
    void writesByteaInTheEscapeFormat(String expression) {
        engines.runInPostgres("SELECT set_config('bytea_output', 'escape', false)", "UTC");
        try {
            for (String sql : TestingEngines.expandAlternatives("SELECT " + expression
                    + " AS x FROM (SELECT id, convert_to(tx, 'UTF8') || '\\x00017f' b FROM samples) t ORDER BY id")) {
                assertThat(engines.runInDuckDb(
                                        sql, new QueryContext(0, "UTC", List.of(), Namespace.TABLES, null, 0, true))
                                .lines())
                        .as(sql)
                        .isEqualTo(engines.runInPostgres(sql, "UTC").lines());
            }
        } finally {
            engines.runInPostgres("SELECT set_config('bytea_output', 'hex', false)", "UTC");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "|/ {{abs(n2);abs(f4);2.0}}",
                "{{vc::char(5)::bytea;id::char(3)::json;coalesce(vc::char(5), tx)::bytea}}",
                "date_part('epoch', {{ts + interval '7000 years';timestamp '9026-11-01 01:30:00.25';tm;da}})"
            })
    void choosesPostgresArithmeticAndCasts(String expression) {
        assertAgreement("SELECT " + expression + " AS x FROM samples ORDER BY id", "UTC");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "regexp_count(tx, '{{[O,d];^.;x*}}', {{0;2;12;13}}{{;, 'i'}})",
                "regexp_substr(tx, '{{[o,d];(.)([o,d])}}', {{1;6}}{{;, 0;, 2;, 1, 'g';, 1, 'i', 1;, 1, '', 2}})",
                "regexp_replace(tx, '{{[o,d];x*}}', '<\\&>', {{1;6;13}}{{;, 0;, 2;, -1;, 1, 'g'}})",
                "substring(tx {{SIMILAR '%#\"o%#\"d' ESCAPE '#';FROM '%o%' FOR '';FROM '2' FOR '3'}})"
            })
    void acceptsAllArgumentsOfPatternFunctions(String expression) {
        assertAgreement("SELECT " + expression + " AS x FROM samples ORDER BY id", "UTC");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count({{o;o.*}}) FROM shops LEFT JOIN {{orders;(SELECT shop_id, kind FROM orders)}} o USING (shop_id)",
                "SELECT {{sum;avg}}(tm), sum({{gcd;lcm}}(n2, {{n3;0;i4}})) FROM samples",
                "SELECT generate_series({{timestamp;timestamptz}} '2026-01-01', '2026-04-01', '1 mon -1 day') ORDER BY 1",
                "SELECT percentile_{{cont;disc}}(NULL::float8[]) WITHIN GROUP (ORDER BY amount) FROM orders"
            })
    void answersRareFormsOfSupportedFunctions(String sql) {
        assertAgreement(sql, "UTC");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'2026 53 sun', 'IYYY IW Dy'",
                "'2026 53 7', 'IYYY IW ID'",
                "'2026 010', 'IYYY IDDD'",
                "'2026 30', 'YYYY TZM'",
                "'5 26', 'DDDxYY'",
                "'2026 03 060', 'YYYY MM DDD'",
                "'2026 3600 -03:30', 'YYYY SSSS TZH:TZM'",
                "'2026-03-05 10 -03', 'YYYY-MM-DD HH24 TZH'",
                "'2026 10:00:00.26', 'YYYY HH24:MI:SS.FF1'",
                "'2026-1-0 12 p.m.', 'YYYY-MM-DD HH A.M.'",
                "'20260305', 'YYYYMMDD'",
                "'2026305', 'YYYYMMDD'",
                "'2026  03', 'FXYYYY MM'",
                "'20 26 viii 2', 'CC YY RM W'",
                "'2,026 10', 'Y,YYY WW'",
                "'2461000', 'J'",
                "'695 March 5th', 'YYY Month DDth'",
                "'2026-02-30', 'YYYY-MM-DD'",
                "'2026 1', 'YYYY IW'",
                "'2026 13', 'YYYY HH12'",
                "'2026 1 2', 'YYYY MM MM'"
            })
    void readsDatesByAFormat(String arguments) {
        assertAgreement("SELECT {{to_date;to_timestamp}}(" + arguments + ")", "Europe/Berlin");
    }

    @Test
    void rowMembershipKeepsItsNulls() {
        assertAgreement(
                "SELECT order_id, CASE WHEN {{true;amount > 5}} THEN (shop_id, quantity, kind) {{IN;NOT IN}} (SELECT shop_id, quantity * 1, kind FROM orders b WHERE {{false;order_id < 4;order_id > 4;b.order_id <> a.order_id}}) END FROM orders a ORDER BY 1",
                "UTC");
    }

    @Test
    void longDisjunctionKeepsItsNulls() {
        String pairs = IntStream.range(0, 100)
                .mapToObj(number -> "(%d, %d)".formatted(number % 3, number))
                .collect(Collectors.joining(", "));
        assertAgreement(
                "SELECT order_id, (shop_id, quantity) {{IN;NOT IN}} (" + pairs + ") FROM orders ORDER BY 1", "UTC");
        String exclusions = IntStream.range(2, 100)
                .mapToObj(number -> "(shop_id <> 1 OR quantity <> %d) AND order_id <> %d".formatted(number, number * 2))
                .collect(Collectors.joining(" AND "));
        assertAgreement("SELECT order_id, " + exclusions + " AND 1 / (order_id - 4) < 1 FROM orders ORDER BY 1", "UTC");
    }

    @Test
    void castAppliesModifiersToArrayElements() {
        assertAgreement(
                "SELECT {{ARRAY[n3, NULL]::numeric(9, 1)[];ARRAY[n2]::numeric(3)[];ARRAY[tx]::varchar(3)[];ARRAY[tx]::char(3)[];ARRAY[ts]::timestamp(0)[];ARRAY[iv]::interval(0)[]}} AS x FROM samples ORDER BY id",
                "UTC");
    }

    @Test
    void intervalQualifierGivesItsUnitOnlyToAnUntypedLiteral() {
        assertAgreement(
                "SELECT {{'90';'90'::text;('9' || '0');(id * 50)::text}}::interval {{day;minute;second}} AS x FROM samples ORDER BY id",
                "UTC");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ARRAY[iv]::interval day[]",
                "'{25 hours}'::interval day to minute ARRAY",
                "iv::interval second(1)"
            })
    void refusesIntervalQualifiersThatItCannotApply(String expression) {
        Outcome outcome =
                engines.runInDuckDb("SELECT " + expression + " FROM samples", new QueryContext(0, "UTC", List.of()));

        assertThat(outcome.lines()).containsExactly("0A000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "unnest(ARRAY[1, NULL, 2]) {{g;g(x);WITH ORDINALITY g}}",
                "shops LEFT JOIN unnest(ARRAY[region]) g ON shop_id > 1",
                "jsonb_array_elements_text('[1, null]') g",
                "(VALUES (1), (NULL)) g"
            })
    void wholeRowOfAScalarFunctionIsItsValue(String source) {
        assertAgreement("SELECT {{count(g.*);to_jsonb(g.*);count(g.*) OVER ()}} FROM " + source + " ORDER BY 1", "UTC");
    }

    @ParameterizedTest
    @ValueSource(ints = {31, 40, 100})
    void longConditionListKeepsItsGuards(int termCount) {
        String disjunction = IntStream.range(0, termCount)
                .mapToObj(number -> "(shop_id = %d AND quantity > %d)".formatted(number % 3, number))
                .collect(Collectors.joining(" OR "));
        String conjunction = IntStream.range(0, termCount)
                .mapToObj(number -> "quantity + %d > shop_id".formatted(number))
                .collect(Collectors.joining(" AND "));
        for (String condition : List.of(
                "order_id = 5 OR " + disjunction
                        + " OR 9 / (order_id - 5) = 3 OR order_id = 6 OR 9 / (order_id - 6) = 9",
                conjunction
                        + " AND order_id <> 5 AND 9 / (order_id - 5) < 3 AND order_id <> 6 AND 9 / (order_id - 6) > -3")) {
            assertAgreement(
                    "SELECT order_id{{, %1$s FROM orders; FROM orders WHERE %1$s}} ORDER BY 1".formatted(condition),
                    "UTC");
        }
    }

    @ExpectedToFail(value = "long_condition_list_loses_guards", withExceptions = AssertionError.class)
    @Test
    void conditionListOfOver1000NodesKeepsItsGuards() {
        longConditionListKeepsItsGuards(200);
    }

    @Test
    void unreadColumnMayHaveAZoneWithoutAColon() {
        assertAgreement("SELECT a FROM (SELECT 1 a, timestamp '2026-03-08' AT TIME ZONE '+0100' b) s", "UTC");
    }

    @ExpectedToFail(value = "guarded_subquery_fails", withExceptions = AssertionError.class)
    @Test
    void coalesceSkipsTheUncorrelatedPartOfASubquery() {
        assertAgreement(
                "SELECT coalesce(order_id, (SELECT max(9 / (order_id - 5)) FROM orders)) FROM orders ORDER BY 1",
                "UTC");
    }

    /** The division by zero stands in for a recursion without an end. */
    @ExpectedToFail(value = "exists_reads_whole_recursion", withExceptions = AssertionError.class)
    @Test
    void existsStopsARecursionAtItsFirstRow() {
        assertAgreement(
                "WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 + 0 / (5000 - n) FROM t)"
                        + " SELECT EXISTS (SELECT FROM t WHERE n = 3)",
                "UTC");
    }

    @Test
    void lastInstantOfYear9999IsShownEastOfUtc() {
        assertAgreement("SELECT timestamptz '9999-12-31 23:59:59+00'", "Europe/Berlin");
    }

    @Test
    void firstInstantOfYear1IsShownWestOfUtc() {
        assertAgreement(
                "SELECT t, t::text, t::text::timestamptz = t, ARRAY[t], to_json(t) FROM (SELECT timestamptz '0001-01-01 00:00:00+00') s(t)",
                "America/New_York");
    }

    @Test
    void formatDropsAPrefixWithoutAField() {
        assertAgreement(
                "SELECT to_char(ts, '{{FM;tm;YYYYTMM;DDTMI;YYYY FM;tm-MM;TM\"x\"DD;FM\"DD\"}}'), to_date('1999  02, 5', 'YYYYTMM, DD') FROM samples ORDER BY id",
                "UTC");
    }

    @Test
    void windowArgumentKeepsTheSignOfZero() {
        assertAgreement(
                "SELECT rank() OVER ({{ORDER;PARTITION}} BY x), {{lag;lead;last_value}}(x) OVER (ORDER BY {{id;x, id}}) FROM (SELECT id, round(id::{{real;float8}} / 4 - 1) x FROM samples) t ORDER BY id",
                "UTC");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-03-08T10", "2026-03-08 h10"})
    void readsNoPartOfATimeAsAZone(String text) {
        for (String type : List.of("timestamp", "timestamptz")) {
            Outcome outcome = engines.runInDuckDb(
                    "SELECT %s '%s'".formatted(type, text), new QueryContext(0, "Asia/Tokyo", List.of()));

            assertThat(outcome.lines()).containsExactly("0A000");
        }
    }

    @Test
    void bareNumberCountsDaysOnlyBeforeHours() {
        assertAgreement(
                "SELECT interval '{{3 ago;2 30 min;1 2;1 2 hours;1 2:30;1-2 3 4:05;1 day 2;3 4 5 h;1 2 ago}}' {{;hour;minute}}",
                "UTC");
    }

    @Test
    void extremeOfRealsKeepsTheSignOfZero() {
        assertAgreement(
                "SELECT {{least(x, 1::real);greatest(x, -1::real, NULL);least(x, f4, 'NaN');greatest(x, 'NaN')}} FROM (SELECT id, f4, round(id::float8 / 4 - 1)::real x FROM samples) t ORDER BY id",
                "UTC");
    }

    @Test
    void invertedFrameHasRowsWhereItsFloatBoundsRoundAlike() {
        assertAgreement(
                "SELECT sum(n) OVER (ORDER BY x {{;DESC}} RANGE BETWEEN {{0 PRECEDING AND 0.1 PRECEDING;2.1 FOLLOWING AND 1.9 FOLLOWING;1.9 PRECEDING AND 2.1 PRECEDING;1 PRECEDING AND 'Infinity' PRECEDING}} {{;EXCLUDE CURRENT ROW}}) FROM unnest('{1,3,1e16,1e16,10000000000000002,NaN,Infinity,-Infinity,NULL}'::float8[]) WITH ORDINALITY t(x, n) ORDER BY n",
                "UTC");
    }

    @Test
    void intervalRoundsFractionsAsPostgresDoes() {
        assertAgreement(
                "SELECT interval '{{;-}}{{1.5 us;2.5 us;0.0015 ms;0.0000015 s;7.0000035 s;0:0:0.0000015;1:2.0000025;1.5 days 1:30;1:30 1.5 days;0.125 years;0.375 years;0.7 mon;0.3 weeks}}'",
                "UTC");
    }

    @Test
    void castOfAFunctionRowHasTheNameOfItsAlias() {
        assertAgreement("SELECT g.*::text FROM unnest(ARRAY[1]) g(x)", "UTC");
    }

    @Test
    void scalarSubqueryHasTheNameOfItsExpandedColumn() {
        assertAgreement(
                "WITH t AS (SELECT count(*) total FROM orders) SELECT *, ({{SELECT * FROM t;SELECT t.* FROM t;TABLE t;SELECT (TABLE t)}}){{;::text; AS n}} FROM shops {{;GROUP BY 1, 5}} ORDER BY 1",
                "UTC");
        assertAgreement("SELECT (SELECT * FROM (SELECT -shop_id AS name) t) FROM shops ORDER BY name", "UTC");
    }

    @Test
    void refusesATableNameAsAValue() {
        Outcome outcome = engines.runInDuckDb("SELECT s IS NULL FROM shops s", new QueryContext(0, "UTC", List.of()));

        assertThat(outcome.lines()).containsExactly("0A000");
    }

    @Test
    void refusesOverloadsThatOnlyPostgresHas() {
        assertUnsupported(
                "SELECT {{array_to_json(ARRAY[id], true);array_position(ARRAY[id], 1, 1);array_position(ARRAY[1, NULL], NULL, 1);width_bucket(id, ARRAY[0, 5]);'today'::text::date;'now'::text::timestamptz}} FROM samples");
    }

    @Test
    void refusesClausesThatOnlyPostgresHas() {
        assertUnsupported("SELECT * FROM ROWS FROM (generate_series(1, 2), generate_series(1, 3))");
        assertUnsupported("SELECT j.id FROM samples a JOIN samples b USING (id) AS j");
        assertUnsupported("SELECT (SELECT to_json(s.*)) FROM (SELECT id FROM samples) s");
        assertUnsupported("SELECT make_timestamptz(2026, 3, 8, 1, 2, 3, 'UTC')");
    }

    @Test
    void booleanAggregateConvertsAnUntypedArgument() {
        assertAgreement("SELECT {{bool_or;bool_and;every}}({{NULL;'t';'x'}}) {{;OVER ()}} FROM samples", "UTC");
    }

    @Test
    void readsSpecialFloatsWithAPlusSign() {
        assertAgreement("SELECT '{{+inf;+NaN}}'::{{real;float8}}", "UTC");
    }

    @Test
    void readsContradictoryDateFields() {
        assertAgreement("SELECT to_timestamp('2026 5 {{5;500}}', 'YYYY {{MS MS;US US}}')", "UTC");
        assertAgreement("SELECT to_date('{{2026 26;26 26;26 2026}}', '{{YYYY YY;YY YY;YY YYYY}}')", "UTC");
        assertAgreement(
                "SELECT to_date('{{2024;2026}},{{1;2}},{{1;5}},{{-3;60;366;367;400}}', 'YYYY,MM,DD,DDD')", "UTC");
    }

    @Test
    void refusesPosixOffsetsWithoutAColon() {
        assertUnsupported(
                "SELECT {{ts AT TIME ZONE '+0100';timezone('GMT-130', ts);date_trunc('day', ts::timestamptz, 'UTC+0010');timestamptz '2026-03-08 10:30 GMT+0100'}} FROM samples");
    }

    @Test
    void readsOffsetsWithOneMeaning() {
        assertAgreement(
                "SELECT ts AT TIME ZONE '{{+0000;GMT-0000;+01:00;-10;Etc/GMT+10}}' FROM samples ORDER BY id", "UTC");
        assertAgreement("SELECT timestamptz '2026-03-08 10:30 {{+0100;-0800;+930;-09:59:59;GMT+0000}}'", "UTC");
        assertAgreement("SELECT {{date;timestamp}} '2026-03-08 10:30 GMT+0100'", "UTC");
    }

    @ParameterizedTest
    @ValueSource(strings = {"+05:60", "-0599", "+599", "+05:30:99", "+05:99:30"})
    void refusesAnOffsetWithOver59MinutesOrSeconds(String offset) {
        assertAgreement("SELECT timestamptz '2026-03-08 10:30 " + offset + "'", "UTC");
    }

    @Test
    void arrayElementKeepsOnlyItsEscapedTrailingSpaces() {
        assertAgreement("SELECT '{a{{\\ ;\\  ;\\\\ ;\\\\\\ ; \\  b ; \\ }},c}'::text[]", "UTC");
    }

    @Test
    void refusesMalformedLiterals() {
        assertAgreement(
                "SELECT {{date '2026-03/08';interval 'p1d';time '10:30 +99';uuid 'a-0eebc999c0b4ef8bb6d6bb9bd380a11'}}",
                "UTC");
    }

    /** PostgreSQL reads all digits as hours. */
    @ParameterizedTest
    @ValueSource(strings = {"+0010", "+0100", "GMT-0100"})
    void refusesASessionOffsetWithoutAColon(String timeZone) {
        String sql = "SELECT extract(timezone FROM timestamptz '2026-03-08')";

        assertThat(engines.runInDuckDb(sql, new QueryContext(0, timeZone, List.of()))
                        .lines())
                .containsExactly("0A000");
    }

    @Test
    void refusesAComputedOffsetWithoutAColon() {
        assertUnsupported("SELECT ts AT TIME ZONE ('+01' || id * 0 || '0') FROM samples");
    }

    /** The expected value is that of Debian's tzdata 2025b, so the test does not depend on the installed version. */
    @Test
    void mergedZoneKeepsItsHistory() {
        Outcome outcome = engines.runInDuckDb(
                "SELECT timestamp '1880-01-01' AT TIME ZONE 'EST5EDT'", new QueryContext(0, "UTC", List.of()));

        assertThat(outcome.lines()).endsWith("1880-01-01 05:00:00+00");
    }

    @ExpectedToFail(value = "rare_forms_get_undefined_errors", withExceptions = AssertionError.class)
    @Test
    void answersOrRefusesRareForms() {
        for (String sql : TestingEngines.expandAlternatives(
                "SELECT {{date '01-JAN-26';interval 'P0001-02-03'}} FROM samples s")) {
            Outcome outcome = engines.runInDuckDb(sql, new QueryContext(0, "UTC", List.of()));

            assertThat(outcome)
                    .as(sql)
                    .matches(actual -> !actual.isError() || actual.lines().contains("0A000"));
        }
    }

    @Test
    void readsLabelledTimesAndMeridiemZones() {
        assertAgreement(
                "SELECT {{date;timestamp;timestamptz}} '{{2026-03-08 T10:30;2026-03-08 T00:00:05;20260308T0130;20260308 T0000}}'",
                "Asia/Tokyo");
        assertAgreement(
                "SELECT {{date;time;timestamp;timestamptz}} '2026-03-08 {{10:30:00 PM-08:00;10:30 AM-05;12:30am-8;1:30 PM -8}}'",
                "Asia/Tokyo");
    }

    @Test
    void largeDisjunctionStaysWithinTheSizeLimit() {
        String sql = IntStream.range(0, 800)
                .mapToObj(number ->
                        "(id = %d AND i4 * 2 > 3 AND i4 * id > 4 AND i4 + id < 5000 AND id - i4 > 3 AND id / (i4 + 1) > 1)"
                                .formatted(number))
                .collect(Collectors.joining(" OR ", "SELECT id FROM samples WHERE ", ""));

        assertThat(new Binder(engines.getCatalog())
                        .bind(sql, new QueryContext(0, "UTC", List.of()))
                        .columns())
                .hasSize(1);
    }

    @Test
    void answersNestedGroupingsOverASharedWithQuery() {
        assertAgreement(PlanShapeTest.createNestedGroupings(14), "UTC");
    }

    private static void assertUnsupported(String template) {
        for (String sql : TestingEngines.expandAlternatives(template)) {
            assertThat(engines.runInPostgres(sql, "UTC").errorMessage()).as(sql).isEmpty();
            assertThat(engines.runInDuckDb(sql, new QueryContext(0, "UTC", List.of()))
                            .lines())
                    .as(sql)
                    .containsExactly("0A000");
        }
    }

    private static void assertAgreement(String template, String timeZone) {
        assertAgreement(template, template, timeZone);
    }

    private static void assertAgreement(String template, String expectedTemplate, String timeZone) {
        Iterator<String> expectedQueries =
                TestingEngines.expandAlternatives(expectedTemplate).iterator();
        for (String sql : TestingEngines.expandAlternatives(template)) {
            Outcome actual = engines.runInDuckDb(sql, new QueryContext(0, timeZone, List.of()));
            Outcome expected = engines.runInPostgres(expectedQueries.next(), timeZone);
            assertThat(expected.lines().getFirst()).as(expected.errorMessage()).doesNotStartWith("42");
            assertThat(actual.lines()).as("%s: %s", sql, actual.errorMessage()).isEqualTo(expected.lines());
        }
    }
}
