package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.compute.TestingSites.Snapshot;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.sql.Preaggregation;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases that the random data of {@link FragmentDifferentialTest} does not contain, and the choice of the evaluation path. */
class FragmentEvaluatorTest {
    private static final String JOINS = TestingQueries.JOINS;
    private static final List<Column> SIGNED_VISIT_COLUMNS =
            List.of(new Column("date_key", SqlType.BIGINT), new Column("amount", SqlType.INTEGER), Segment.WEIGHT);

    private final TestingReads reads = new TestingReads(new Random(1));
    private final TestingSites sites = reads.sites;
    private final AggregateDefinition wideSharedAggregate = reads.wideSharedAggregates.getFirst();

    @AfterEach
    void close() {
        reads.close();
    }

    /** One receipt spans three dates, on which the ranges of its other customers are disjoint. */
    @Test
    void subqueryHasOneGroupForNullKeysOfSeveralDates() {
        AggregateDefinition fragment = reads.compileFragment(
                "SELECT lines, count(*) FROM (SELECT count(*) AS lines FROM sales GROUP BY site_id, receipt, customer) b GROUP BY 1");
        Segment segment = sites.readSegment(
                "SELECT DATE '2025-01-01' + CAST(range // 2 AS INTEGER), if(range % 2 = 0, range, NULL), 1 FROM range(6)",
                List.of(
                        new Column("day", SqlType.DATE),
                        new Column("customer", SqlType.BIGINT),
                        new Column("receipt", SqlType.BIGINT)),
                "day");
        RowInput rows = new RowInput(1, Map.of("sales", new SiteRows(List.of(segment), null, IntRanges.ALL)));

        List<ColumnBatch> aggregateRows = reads.evaluateRows(fragment, List.of(rows), null);

        assertThat(reads.readRows(fragment, aggregateRows, "FROM %s")).containsExactly("[1, 3]", "[3, 1]");
    }

    /** The groups are too many to cache, so the second read computes them for one date only. */
    @Test
    void subqueryOnFewerDatesKeepsTheSummaryOfAllDatesComplete() {
        AggregateDefinition fragment = reads.compileFragment(
                "SELECT sum(lines) FILTER (WHERE region = 'r1' OR lines > 0), max(lines) FROM (SELECT site_id, count(*) AS lines FROM sales GROUP BY site_id, receipt) b JOIN sites USING (site_id)");
        Segment segment = sites.readSegment(
                "SELECT DATE '1970-01-01' + CAST(range // 500 AS INTEGER), range FROM range(1000)",
                List.of(new Column("day", SqlType.DATE), new Column("receipt", SqlType.BIGINT)),
                "day");
        Snapshot earlier = sites.advance();
        Snapshot later = new Snapshot(earlier.version(), Map.of(), Map.of("sites", 100L));
        BiFunction<Snapshot, IntRanges, List<String>> countGroups = (references, dates) -> {
            RowInput rows = new RowInput(1, Map.of("sales", new SiteRows(List.of(segment), null, dates)));
            return reads.readRows(
                    fragment, reads.evaluateRows(fragment, List.of(rows), references), "SELECT sum(row_count) FROM %s");
        };

        assertThat(countGroups.apply(earlier, IntRanges.ALL)).containsExactly("[1000]");
        assertThat(countGroups.apply(later, IntRanges.of(0))).containsExactly("[500]");
        assertThat(countGroups.apply(later, IntRanges.ALL)).containsExactly("[1000]");
    }

    /** At site 1, no receipt spans two dates. */
    @Test
    void commonFragmentsNeedNoSql() {
        List<Read> commonReads = Stream.of(
                        "SELECT lines, count(*) FROM (SELECT count(*) AS lines FROM sales GROUP BY site_id, receipt) b GROUP BY 1",
                        "SELECT region, avg(total) FROM (SELECT region, sum(discount) AS total" + JOINS
                                + " GROUP BY region, site_id, receipt HAVING count(DISTINCT category) > 1) b GROUP BY 1",
                        "SELECT extract(hour FROM sold_at), count(DISTINCT (site_id, receipt)) FROM sales GROUP BY 1",
                        "SELECT category, sum(amount)" + JOINS + " GROUP BY 1",
                        "SELECT category, count(DISTINCT (site_id, receipt))" + JOINS + " GROUP BY 1",
                        "SELECT category, count(DISTINCT (site_id, receipt)), max(amount)" + JOINS + " GROUP BY 1",
                        "SELECT country, sum(amount - discount) FILTER (WHERE amount > list_price)" + JOINS
                                + " GROUP BY 1")
                .map(sql -> new Read(sql, reads.compileFragment(sql), IntRanges.of(1), IntRanges.ALL))
                .toList();
        for (int round = 0; round < 4; round++) {
            Snapshot snapshot = sites.advance();
            commonReads.forEach(read -> reads.assertMatchesSql(read, snapshot));
        }
        assertThat(reads.countSqlScans()).isZero();
    }

    /** The receipts' ranges on the two dates share only their bound. */
    @Test
    void valueOnTwoDatesIsCountedOnce() {
        AggregateDefinition fragment = reads.compileFragment("SELECT count(DISTINCT (site_id, receipt)) FROM sales");
        Segment segment = sites.readSegment(
                "SELECT DATE '2025-01-01' + CAST(range // 2 AS INTEGER), (range + 1) // 2 FROM range(4)",
                List.of(new Column("day", SqlType.DATE), new Column("receipt", SqlType.BIGINT)),
                "day");
        RowInput rows = new RowInput(1, Map.of("sales", new SiteRows(List.of(segment), null, IntRanges.ALL)));

        assertThat(reads.readRows(fragment, reads.evaluateRows(fragment, List.of(rows), null), "FROM %s"))
                .containsExactly("[4, 3]");
    }

    @Test
    void longListOfRowValuesIsGroupedByItsColumns() {
        String sql = IntStream.range(0, 200)
                .mapToObj(index -> "(%d, %d, %d)".formatted(1 + index % 2, index, index % 7))
                .collect(Collectors.joining(
                        ", ", "SELECT count(*) FROM sales WHERE (site_id, receipt, quantity) IN (", ")"));
        AggregateDefinition fragment = reads.compileFragment(sql);
        ComputeCaches caches = new ComputeCaches(new MemoryPool(64 << 20), false);
        ComputeContext context = new ComputeContext(
                sites.catalog, new ColumnAggregator(sites.database, sites.catalog, caches, 16 << 20), caches, null);

        assertThat(Preaggregation.find(context, fragment).getSharedAggregate().keys())
                .extracting(key -> ((Column) key).name())
                .containsExactly("$site", "quantity", "receipt");
        reads.assertMatchesSql(new Read(sql, fragment, IntRanges.of(1), IntRanges.ALL), sites.advance());
    }

    @Test
    void manyFilteredMeasuresRunWithoutFilterClauses() {
        String sql = IntStream.range(0, 40)
                .mapToObj(index -> "%s FILTER (WHERE product = %d)"
                        .formatted(
                                List.of("sum(amount)", "count(*)", "max(amount)", "count(DISTINCT (site_id, receipt))")
                                        .get(index % 4),
                                index))
                .collect(Collectors.joining(", ", "SELECT ", " FROM sales"));
        AggregateDefinition fragment = reads.compileFragment(sql);

        assertThat(fragment.measures()).hasSizeGreaterThan(32);
        assertThat(Rollup.fromRows(fragment, null).toSql("sales", sites.catalog, table -> table))
                .doesNotContain("FILTER");
        reads.assertMatchesSql(new Read(sql, fragment, IntRanges.of(1), IntRanges.ALL), sites.advance());
    }

    @Test
    void changesOfEveryBlockReachAMaximum() {
        AggregateDefinition fragment = reads.compileFragment("SELECT max(amount) FROM visits");
        SiteRows visits = new SiteRows(
                List.of(sites.readSegment(
                        "SELECT 5, range FROM range(20)", SIGNED_VISIT_COLUMNS.subList(0, 2), "date_key")),
                sites.readSegment(
                        "SELECT 5, range, -1 FROM range(3, 20)",
                        SIGNED_VISIT_COLUMNS,
                        new SegmentWriter(SIGNED_VISIT_COLUMNS, "date_key"),
                        2),
                IntRanges.ALL);

        List<ColumnBatch> aggregateRows =
                reads.evaluateRows(fragment, List.of(new RowInput(1, Map.of("visits", visits))), null);

        assertThat(reads.readRows(fragment, aggregateRows, "FROM %s")).containsExactly("[3, 2]");
    }

    /** Keys beyond the range of an int share one date. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
SELECT date_key, count(*) FROM visits GROUP BY 1 | [[5, 1], [5000000000, 1], [5000000001, 1]]
            SELECT max(amount) FROM visits                   | [[3, 4]]""")
    void outOfRangeDateKeysStayDistinct(String sql, String expectedAggregateRows) {
        AggregateDefinition fragment = reads.compileFragment(sql);

        SiteRows visits = new SiteRows(
                List.of(sites.readSegment(
                        "VALUES (5, 1), (5000000000, 2), (5000000001, 4), (5000000000, 8)",
                        SIGNED_VISIT_COLUMNS.subList(0, 2),
                        "date_key")),
                sites.readSegment("VALUES (5000000000, 8, -1)", SIGNED_VISIT_COLUMNS, "date_key"),
                IntRanges.ALL);

        List<ColumnBatch> aggregateRows =
                reads.evaluateRows(fragment, List.of(new RowInput(1, Map.of("visits", visits))), null);

        assertThat(reads.readRows(fragment, aggregateRows, "FROM %s")).hasToString(expectedAggregateRows);
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 100_000})
    void groupsBeyondTheMemoryPoolAreComputedInSql(int poolBytes) {
        reads.replaceEvaluator(new MemoryPool(poolBytes), Settings.EMPTY, TaskSizes.DEFAULT);
        reads.assertMatchesSql(
                new Read("cover", wideSharedAggregate, IntRanges.range(1, 5), IntRanges.ALL), sites.advance());
        assertThat(reads.countSqlScans()).isPositive();
    }

    /** Other work holds the pool, and a site's groups fit a worker's share but are too many for a preaggregation. */
    @Test
    void groupsOfAllSitesBeyondTheMemoryPoolAreComputedForEachSiteWithoutSql() {
        MemoryPool memory = new MemoryPool(512 << 20);
        reads.replaceEvaluator(memory, Settings.EMPTY, TaskSizes.DEFAULT);
        AggregateDefinition fragment = reads.compileFragment("SELECT customer, count(*) FROM sales GROUP BY 1");
        Segment segment = sites.readSegment(
                "SELECT DATE '2025-01-01', range * 5000000011 FROM range(300000)",
                List.of(new Column("day", SqlType.DATE), new Column("customer", SqlType.BIGINT)),
                "day");
        List<RowInput> rows = IntStream.rangeClosed(1, 16)
                .mapToObj(siteId ->
                        new RowInput(siteId, Map.of("sales", new SiteRows(List.of(segment), null, IntRanges.ALL))))
                .toList();

        try (MemoryPool.Reservation _ = memory.account(memory.getCapacityBytes())) {
            assertThat(reads.readRows(
                            fragment,
                            reads.evaluateRows(fragment, rows, null),
                            "SELECT count(*), sum(row_count), count(DISTINCT k0) FROM %s"))
                    .containsExactly("[4800000, 4800000, 300000]");
        }
        assertThat(reads.countSqlScans()).isZero();
    }

    @Test
    void largeResultsAreMergedInPartitions() {
        AggregateDefinition fragment =
                reads.compileFragment("SELECT customer, channel, count(*) FROM sales GROUP BY 1, 2");
        List<Column> columns = List.of(
                new Column("day", SqlType.DATE),
                new Column("customer", SqlType.BIGINT),
                new Column("channel", SqlType.TEXT));
        String rowsSql =
                "SELECT DATE '2025-01-01', nullif(range // 2, 7) * 1000003, 'c' || range % 2 FROM range(140000)";
        List<RowInput> rows = IntStream.of(1, 2, 3)
                .mapToObj(siteId -> new RowInput(
                        siteId,
                        Map.of(
                                "sales",
                                new SiteRows(
                                        List.of(sites.readSegment(rowsSql, columns, "day")), null, IntRanges.ALL))))
                .toList();
        List<ColumnBatch> aggregateRows = reads.evaluateRows(fragment, rows, null);

        assertThat(aggregateRows).hasSizeGreaterThan(2);
        assertThat(reads.readRows(
                        fragment,
                        aggregateRows,
                        "SELECT row_count, count(*), count(DISTINCT (k0, k1)) FROM %s GROUP BY 1"))
                .containsExactly("[3, 140000, 140000]");
    }

    /** The input is large enough for several tasks, whether or not a worker is idle. */
    @Test
    void rowsWithUniqueKeysComeFromEveryTask() {
        AggregateDefinition fragment = reads.compileFragment("SELECT receipt, line FROM sales WHERE receipt < 2");
        List<Column> columns = List.of(
                new Column("day", SqlType.DATE),
                new Column("receipt", SqlType.BIGINT),
                new Column("line", SqlType.INTEGER));
        SiteRows sales = new SiteRows(
                List.of(sites.readSegment(
                        "SELECT DATE '2025-01-01', range // 10, range % 10 FROM range(100000)", columns, "day")),
                null,
                IntRanges.ALL);
        List<RowInput> rows = IntStream.rangeClosed(1, 250)
                .mapToObj(siteId -> new RowInput(siteId, Map.of("sales", sales)))
                .toList();

        assertThat(ColumnBatches.countRows(reads.evaluateRows(fragment, rows, null)))
                .isEqualTo(250 * 20);
    }

    @Test
    void cancelledOrOversizedFragmentFails() {
        Request request = reads.createRequest(
                new Read("cover", wideSharedAggregate, IntRanges.of(1, 2), IntRanges.ALL), sites.advance());
        assertThatThrownBy(() -> reads.evaluator.evaluate(request, () -> true))
                .isInstanceOf(CancellationException.class);

        reads.replaceEvaluator(
                new MemoryPool(256 << 20), new Settings(Map.of("hub.max_fragment_mib", "0")), TaskSizes.DEFAULT);
        assertThatThrownBy(() -> reads.evaluator.evaluate(request, () -> false))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED));
    }

    @Test
    void mergedAggregateRowsEqualTheCurrentAggregateRows() {
        Snapshot snapshot = sites.advance();

        SiteRows aggregateRows = reads.getAggregateRows(snapshot, 1, wideSharedAggregate, IntRanges.ALL)
                .aggregateRows();
        assertThat(reads.readRows(
                        wideSharedAggregate,
                        reads.evaluator.mergeAggregateRows(
                                wideSharedAggregate,
                                List.of(aggregateRows.segments().getFirst(), aggregateRows.changes())),
                        "FROM %s"))
                .isEqualTo(reads.readRows(
                        sites.getAggregateRowsSql(wideSharedAggregate, IntRanges.of(1), IntRanges.ALL, snapshot, "")));

        AggregateDefinition maxima = reads.compileFragment("SELECT channel, max(product) FROM sales GROUP BY 1");
        List<Segment> segments = Stream.of(
                        "VALUES ('a', 1, 5), ('b', 2, 6), (NULL, 3, 7)",
                        "VALUES ('a', 0, NULL), (NULL, 1, 2), ('c', 1, 1)")
                .map(sql -> sites.readSegment(sql, AggregateRows.getColumns(maxima), null))
                .toList();
        assertThat(reads.readRows(maxima, reads.evaluator.mergeAggregateRows(maxima, segments), "FROM %s"))
                .containsExactly("[b, 2, 6]", "[c, 1, 1]", "[null, 1, 2]");
    }
}
