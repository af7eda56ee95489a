package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.KeySet;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.core.query.Reduction;
import java.io.IOException;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@link TestingDatabases#assertSameRows} compares each query with PostgreSQL before and after each reduction. */
class ReductionTest {
    private static final int SITE_COUNT = 4;
    private static final String SCHEMA = """
            CREATE TABLE sites (site_id integer PRIMARY KEY, region text);
            CREATE TABLE items (item_id integer PRIMARY KEY, label text, family integer);
            CREATE TABLE sales (site_id integer NOT NULL, day date NOT NULL, item_id integer, code text,
              amount numeric(10, 2) NOT NULL, bonus integer, weight double precision);
            CREATE TABLE returns (site_id integer NOT NULL, ticket bigint, line integer, day date NOT NULL,
              PRIMARY KEY (site_id, ticket, line));
            CREATE TABLE orders (site_id integer NOT NULL, day date NOT NULL, item_id bigint, code text,
              destination integer, quantity integer NOT NULL);""";

    private static TestingDatabases databases;

    @BeforeAll
    static void startDatabases() throws IOException, SQLException {
        databases = new TestingDatabases(SCHEMA, Set.of("sites", "items"), Map.of(), SITE_COUNT);
        Random random = new Random(1);
        databases.insert(
                "sites",
                IntStream.rangeClosed(1, SITE_COUNT)
                        .mapToObj(site -> Arrays.asList(site, site == 1 ? null : "r" + site / 2))
                        .toList());
        databases.insert(
                "items",
                IntStream.range(1, 500)
                        .mapToObj(item -> List.of(item, "item " + item, item % 200))
                        .toList());
        databases.insert(
                "sales", Stream.generate(() -> drawSale(random)).limit(12_000).toList());
        databases.insert(
                "returns",
                IntStream.range(0, 200)
                        .mapToObj(line -> List.of(1 + line % SITE_COUNT, line / 2, line, drawDate(random)))
                        .toList());
        databases.insert(
                "orders", Stream.generate(() -> drawOrder(random)).limit(300).toList());
    }

    @AfterAll
    static void stopDatabases() throws SQLException {
        databases.close();
    }

    /** Popular items have small ids. Item 0 is NULL, and each site has one large refund of a popular item. */
    private static List<?> drawSale(Random random) {
        int site = 1 + random.nextInt(SITE_COUNT);
        int item = (int) Math.pow(600, random.nextDouble()) - 1;
        int amount = item == site && random.nextInt(100) == 0 ? -400 : random.nextInt(-2, 9);
        return Arrays.asList(
                site,
                drawDate(random),
                item == 0 ? null : item,
                item == 3 ? null : "c'" + item,
                amount,
                item % 97 == 5 || random.nextInt(40) == 0 ? null : random.nextInt(-1, 3),
                random.nextInt(4) / 4.0);
    }

    private static List<?> drawOrder(Random random) {
        long item = random.nextInt(20) == 0 ? random.nextLong() : random.nextInt(300);
        return Arrays.asList(
                1 + random.nextInt(SITE_COUNT),
                drawDate(random),
                item % 29 == 0 ? null : item,
                item % 31 == 0 ? null : "c'" + item,
                1 + random.nextInt(6),
                random.nextInt(100));
    }

    private static LocalDate drawDate(Random random) {
        return LocalDate.of(2026, 1, 1 + random.nextInt(20));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sum(amount)                           | true       | amount
            sum(amount) FILTER (WHERE bonus > 0)  | code <> '' | amount
            sum(amount)                           | amount > 0 |
            sum(amount) FILTER (WHERE amount > 0) | true       |
            sum(amount) - count(*)                | true       |
            sum(amount * amount)                  | true       |
            sum(bonus)                            | true       |
            """)
    void siteMaySupplyPartialSumsOnlyOfColumnsWithNoOtherUse(String score, String condition, String expectedColumn) {
        String sql = "SELECT item_id, %s AS score FROM sales WHERE %s GROUP BY 1 ORDER BY 2 DESC LIMIT 3"
                .formatted(score, condition);

        Source.Derived source = (Source.Derived) databases
                .compile(sql)
                .reductions()
                .getFirst()
                .keyQuery()
                .fragments()
                .getFirst()
                .definition()
                .source();

        assertThat(source.datedInput().summedColumns())
                .isEqualTo(Stream.ofNullable(expectedColumn).toList());
    }

    @ExpectedToFail(value = "large_window_function_times_out", withExceptions = AssertionError.class)
    @Test
    void reducesTheTransferForAFilterOnRank() {
        CompiledQuery query = databases.compile(
                "SELECT * FROM (SELECT *, rank() OVER (ORDER BY amount) AS r FROM sales) t WHERE r = 1");
        AggregateDefinition definition = query.fragments().getFirst().definition();
        boolean transfersAllRows = query.reductions().isEmpty()
                && definition.source() instanceof Source.Table
                && definition.predicate().isEmpty();

        assertThat(transfersAllRows).as(TestingDatabases.describe(query)).isFalse();
    }

    @Test
    void findsTheFirstGroupsInAnyOrder() {
        Random random = new Random(Long.getLong("carpool.seed", 0));
        int boundedCount = 0;
        int queryCount = Integer.getInteger("carpool.queryCount", 60);
        for (int index = 0; index < queryCount; index++) {
            String keys = choose(
                    random,
                    "s.item_id",
                    "s.code",
                    "i.family",
                    "s.item_id, i.label",
                    "s.item_id, t.region",
                    "s.site_id, s.code");
            String sql = """
                    SELECT %1$s, %2$s AS score, max(amount), count(DISTINCT day) FROM sales s
                    LEFT JOIN items i USING (item_id) JOIN sites t USING (site_id) WHERE %3$s
                    GROUP BY %1$s ORDER BY score %4$s, %1$s LIMIT %5$d OFFSET %6$d""".formatted(
                            keys,
                            choose(
                                    random,
                                    "sum(amount)",
                                    "count(*)",
                                    "sum(bonus)",
                                    "-sum(-amount)",
                                    "sum(amount) - sum(bonus)",
                                    "sum(amount) FILTER (WHERE bonus > 0)"),
                            choose(
                                    random,
                                    "true",
                                    "s.site_id = 2",
                                    "day > '2026-01-10'",
                                    "amount < 0",
                                    "t.region = 'r1'",
                                    "day = '2026-01-03'"),
                            choose(random, "DESC", "DESC", "DESC NULLS LAST", "ASC", "ASC NULLS FIRST"),
                            random.nextInt(1, 8),
                            random.nextInt(3));
            List<Reduction> reductions = databases.assertSameRows(sql).reductions();
            assertThat(reductions).as(sql).hasSize(1);
            assertThat(reductions.getFirst().keyQuery().fragments())
                    .filteredOn(Reduction::isRanking)
                    .hasSize(1);
            assertThat(databases
                            .findKeys(reductions.getFirst(), IntRanges.EMPTY)
                            .isComplete())
                    .as(sql)
                    .isTrue();
            KeySet found = databases.findKeys(reductions.getFirst());
            boundedCount += found.isComplete() && found.getValueCount() < 60 ? 1 : 0;
        }
        assertThat(boundedCount).isBetween(queryCount / 4, queryCount - 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1 | SELECT o.quantity, count(s.amount) FROM orders o LEFT JOIN sales s USING (item_id) WHERE o.quantity < 9 GROUP BY 1
            2 | SELECT sum(amount) FROM orders o JOIN sales s USING (code) WHERE o.quantity < 9 AND s.bonus = 2
            3 | SELECT count(*) FROM orders o JOIN sales s ON (s.site_id, s.day, s.item_id) = (o.destination, o.day, o.item_id) WHERE o.quantity < 5
            1 | SELECT sum(amount) FROM sales WHERE item_id IN (SELECT item_id FROM orders WHERE quantity < 20)
            1 | SELECT sum(amount) FROM sales WHERE item_id IN (SELECT item_id FROM orders WHERE quantity < 0)
            1 | SELECT sum(amount) FROM sales s WHERE EXISTS (SELECT FROM orders o WHERE o.item_id = s.item_id AND quantity < 20)
            1 | SELECT count(*) FROM orders o WHERE quantity < 20 AND NOT EXISTS (SELECT FROM sales s WHERE o.item_id = s.item_id)
            1 | SELECT count(*) FROM orders WHERE quantity < 20 AND quantity NOT IN (SELECT bonus FROM sales)
            1 | SELECT item_id, (SELECT sum(amount) FROM sales s WHERE s.item_id = o.item_id) FROM orders o WHERE quantity < 5
            2 | SELECT r.day, count(*) FROM orders o LEFT JOIN returns r ON r.ticket = o.quantity WHERE o.day = '2026-01-03' GROUP BY 1
            3 | SELECT count(*) FROM orders o JOIN returns r ON r.ticket = o.quantity WHERE o.quantity < 9 AND r.site_id > 1 AND r.day < '2026-01-15' AND r.line > 3
            1 | SELECT sum(amount) FROM sales WHERE day = (SELECT max(day) FROM orders)
            1 | SELECT sum(amount) FROM sales WHERE day > (SELECT max(day) - 3 FROM orders)
            1 | SELECT sum(amount) FROM sales WHERE (SELECT min(day) + 3 FROM orders WHERE quantity < 0) >= day
            1 | SELECT sum(amount) FROM sales WHERE item_id IN (SELECT item_id FROM orders GROUP BY 1 HAVING count(*) > 2)
            2 | SELECT day, count(*) FROM sales WHERE code IN (SELECT code FROM orders GROUP BY 1 ORDER BY sum(quantity) DESC, 1 LIMIT 3) GROUP BY 1
            1 | SELECT sum(total) FROM (SELECT item_id, sum(amount) AS total FROM sales GROUP BY 1) s JOIN orders USING (item_id) WHERE quantity < 9
            """)
    void restrictsOneInputByTheKeysOfTheOther(int reductionCount, String sql) {
        assertThat(databases.assertSameRows(sql).reductions()).hasSize(reductionCount);
        assertThat(databases.assertSameRows(sql + " ").reductions())
                .allMatch(reduction -> databases.findKeys(reduction).isComplete());
    }

    /** DuckDB evaluates a filtered {@code count(*)} by visiting each row of each frame. */
    @Test
    void runningCountsHaveNoQuadraticForm() {
        CompiledQuery query = databases.assertSameRows("""
                SELECT item_id, count(*) FILTER (WHERE item_id % 3 = 0) OVER (ORDER BY item_id),
                  count(*) FILTER (WHERE item_id > 9) OVER (ORDER BY item_id ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING)
                FROM sales WHERE item_id IN (SELECT item_id FROM orders WHERE quantity < 20) GROUP BY 1""");

        assertThat(List.of(query, query.reductions().getFirst().keyQuery()))
                .allSatisfy(compiled ->
                        assertThat(compiled.residualSql()).contains(" OVER ").doesNotContain("count(*) FILTER"));
    }

    @Test
    void appliesBothEndsOfAJoinedRangeOfDates() {
        CompiledQuery query = databases.assertSameRows(
                "SELECT sum(amount) FROM sales, (VALUES (DATE '2026-01-05', DATE '2026-01-07')) v(a, b) WHERE day BETWEEN a AND b");
        while (!query.reductions().isEmpty()) {
            Reduction reduction = query.reductions().getFirst();
            query = reduction.restrictQuery(query, databases.findKeys(reduction), KeySet.MAX_SIZE);
        }

        assertThat(query.fragments().getFirst().dates().getSize()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT item_id FROM sales GROUP BY 1 HAVING min(amount) > 0 ORDER BY sum(amount) DESC, 1 LIMIT 3",
                "SELECT item_id FROM sales GROUP BY 1 ORDER BY avg(amount) DESC, 1 LIMIT 3",
                "SELECT item_id FROM sales GROUP BY 1 ORDER BY round(sum(amount), -2) DESC, 1 LIMIT 3",
                "SELECT item_id FROM sales GROUP BY 1 ORDER BY sum(weight) DESC, 1 LIMIT 3",
                "SELECT item_id FROM sales GROUP BY 1 ORDER BY count(DISTINCT day) DESC, 1 LIMIT 3",
                "SELECT item_id FROM sales GROUP BY ROLLUP (item_id) ORDER BY count(*) DESC, 1 LIMIT 3",
                "SELECT item_id, sum(count(*)) OVER () FROM sales GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 3",
                "WITH t AS (SELECT item_id, count(*) AS n FROM sales GROUP BY 1) (SELECT * FROM t ORDER BY n DESC, 1 LIMIT 2) UNION ALL SELECT * FROM t",
                "SELECT count(*) FROM orders o FULL JOIN (SELECT * FROM sales WHERE bonus = 2) s USING (item_id)",
                "SELECT count(*) FROM orders o LEFT JOIN sales s ON s.item_id = o.item_id AND s.bonus = 2",
                "SELECT count(*) FROM orders WHERE quantity < 9 AND item_id NOT IN (SELECT item_id FROM sales)",
                "SELECT count(*) FROM sales WHERE bonus = 2 OR code IN (SELECT code FROM orders WHERE quantity < 9)",
                "SELECT count(*) >= 0 FROM sales WHERE item_id IN (SELECT item_id FROM orders ORDER BY destination LIMIT 3)",
                "SELECT count(*) >= 0 FROM sales WHERE item_id IN (SELECT item_id FROM orders WHERE quantity < 100 * random())",
                "SELECT item_id, amount FROM sales WHERE day > (SELECT DATE '2026-01-01' + max(site_id) FROM sites)",
                "SELECT count(*) FROM sales s JOIN orders o ON s.amount = o.quantity WHERE o.destination = 1"
            })
    void keepsFragmentsThatTheAnswerNeedsWhole(String sql) {
        assertThat(databases.assertSameRows(sql).reductions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1 | SELECT day, count(DISTINCT item_id), sum(amount), min(code) FROM sales GROUP BY 1
            1 | SELECT count(DISTINCT item_id) FILTER (WHERE bonus > 0), count(DISTINCT code) FROM sales
            1 | SELECT count(DISTINCT item_id), count(*) FROM sales WHERE amount > 100
            1 | SELECT o.site_id, sum(amount), count(*) FROM orders o LEFT JOIN sales s USING (item_id, day) GROUP BY 1
            1 | SELECT count(DISTINCT o.code) FROM orders o JOIN sales s USING (code, day)
            1 | SELECT n, count(*) FROM (SELECT code, count(*) AS n FROM sales GROUP BY 1) t GROUP BY 1
            1 | SELECT code, avg(amount) FROM sales GROUP BY 1 HAVING count(*) > 3 ORDER BY max(amount), 1 LIMIT 4 OFFSET 2
            2 | SELECT (SELECT count(DISTINCT code) FROM sales), (SELECT count(DISTINCT code) FROM orders)
            1 | SELECT destination, count(*) FROM orders o WHERE NOT EXISTS (SELECT FROM sales s WHERE s.item_id = o.item_id AND s.day > o.day) GROUP BY 1
            1 | SELECT count(*) FROM orders o WHERE quantity < 9 OR EXISTS (SELECT FROM sales s WHERE s.code = o.code AND bonus = 2)
            1 | SELECT count(*) FROM orders o WHERE destination NOT IN (SELECT bonus FROM sales s WHERE s.code = o.code)
            1 | SELECT sum(quantity) FROM orders WHERE item_id IN (SELECT item_id FROM sales WHERE bonus = 2)
            1 | SELECT count(*), count(o.day), sum(amount) FROM orders o FULL JOIN sales s ON s.code = o.code AND s.day = o.day
            1 | SELECT count(DISTINCT code) FROM orders o WHERE NOT EXISTS (SELECT FROM sales s WHERE s.code = o.code AND bonus = 2)
            1 | SELECT o.code, o.day FROM orders o LEFT JOIN sales s USING (code, day) WHERE s.day IS NULL ORDER BY 1, 2 LIMIT 9
            1 | SELECT s.day FROM orders o JOIN sales s USING (code) ORDER BY 1 LIMIT 70 OFFSET 3
            1 | SELECT count(*) FROM (SELECT code FROM sales EXCEPT SELECT code FROM orders) t
            1 | SELECT count(*), max(day) FROM (SELECT item_id, day FROM sales INTERSECT ALL SELECT item_id, day FROM orders) t
            1 | SELECT count(DISTINCT code) FROM (SELECT code, day FROM sales EXCEPT ALL SELECT code, day FROM orders) t
            1 | SELECT count(*) FROM (SELECT code, 1 FROM sales UNION SELECT code, quantity FROM orders) t
            1 | SELECT n, sum(t) FROM (SELECT rank() OVER (PARTITION BY site_id, code ORDER BY day) AS n, sum(amount) OVER (PARTITION BY code) AS t FROM sales) w GROUP BY 1
            1 | SELECT count(DISTINCT code) FROM (SELECT code, day - lag(day) OVER (PARTITION BY code ORDER BY day) AS gap FROM sales) w WHERE gap > 2
            0 | SELECT sum(n * t) FROM (SELECT count(*) OVER (PARTITION BY day) AS n, sum(amount) OVER (PARTITION BY code) AS t FROM sales) w
            0 | SELECT sum(n * t) FROM (SELECT count(*) OVER (PARTITION BY day) AS n, sum(amount) OVER () AS t FROM sales) w
            0 | SELECT count(DISTINCT code) FROM (SELECT code, count(*) OVER (PARTITION BY day) AS n FROM sales) w WHERE n > 600
            0 | SELECT count(*) FROM (SELECT item_id FROM items EXCEPT SELECT item_id FROM sales) t
            0 | SELECT count(*) FROM orders WHERE item_id NOT IN (SELECT item_id FROM sales)
            0 | SELECT code IN (SELECT code FROM sales WHERE bonus = 2), count(*) FROM orders GROUP BY 1
            0 | SELECT count(DISTINCT s.code) FROM sales s FULL JOIN items i USING (item_id)
            0 | SELECT count(DISTINCT code) >= 0 FROM sales JOIN (SELECT family FROM items LIMIT 3) i ON bonus < family
            0 | SELECT count(DISTINCT code) >= 0 FROM sales JOIN (SELECT family FROM items WHERE random() < 0.1) i ON bonus < family
            0 | SELECT day, sum(amount) FROM sales GROUP BY 1
            0 | SELECT count(DISTINCT weight) FROM sales
            0 | SELECT count(DISTINCT o.destination) FROM orders o JOIN sales s USING (code)
            0 | SELECT count(*) FROM orders o JOIN sales s ON s.item_id < o.destination
            0 | SELECT count(*) FROM items i LEFT JOIN sales s USING (item_id)
            """)
    void partitionsDistinctCountsJoinsAndGroups(int stepCount, String sql) {
        PartitionedResidual residual = databases.assertSameRows(sql).partitioning();
        assertThat(residual == null ? List.of() : residual.steps()).hasSize(stepCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true | SELECT count(DISTINCT item_id) FROM sales
            true | SELECT count(DISTINCT item_id), count(*) FROM sales WHERE amount > 1e9
            true | SELECT day, code, count(DISTINCT bonus), sum(amount), max(code) FROM sales GROUP BY 1, 2
            true | SELECT code, day, bonus > 1, count(DISTINCT item_id) FROM sales GROUP BY 1, 2, 3
            true | SELECT date_trunc('week', day)::date, count(DISTINCT item_id) FROM sales GROUP BY 1
            true | SELECT date_trunc('month', day)::text, count(DISTINCT item_id) FROM sales GROUP BY date_trunc('month', day)
            true | SELECT family, count(DISTINCT bonus) FROM sales JOIN items USING (item_id) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
            true | SELECT day, count(DISTINCT item_id), sum(amount), count(DISTINCT bonus) FROM sales GROUP BY 1
            true | SELECT count(DISTINCT item_id) FILTER (WHERE bonus > 0), count(DISTINCT item_id) FILTER (WHERE amount > 5) FROM sales
            false | SELECT count(DISTINCT item_id), count(DISTINCT code) FROM sales
            false | SELECT count(DISTINCT code) FROM sales
            false | SELECT sum(DISTINCT item_id) FROM sales
            true | SELECT count(DISTINCT item_id) FILTER (WHERE bonus > 0), count(*) FROM sales
            false | SELECT day, count(DISTINCT item_id) FILTER (WHERE bonus > 0) FROM sales GROUP BY 1
            false | SELECT item_id % 3, count(DISTINCT item_id) FROM sales GROUP BY 1
            false | SELECT weight, count(DISTINCT item_id) FROM sales GROUP BY 1
            """)
    void countsDistinctIntegersOnTheScan(boolean isDistinctCount, String sql) {
        PartitionedResidual residual = databases.assertSameRows(sql).partitioning();
        assertThat(residual != null && residual.steps().getFirst().isDistinctCount())
                .isEqualTo(isDistinctCount);
    }

    private static String choose(Random random, String... options) {
        return options[random.nextInt(options.length)];
    }
}
