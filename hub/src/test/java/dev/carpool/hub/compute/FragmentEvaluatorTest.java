package dev.carpool.hub.compute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.QueryContext;
import dev.carpool.hub.compute.FragmentEvaluator.CellInput;
import dev.carpool.hub.compute.FragmentEvaluator.Request;
import dev.carpool.hub.compute.FragmentEvaluator.RowInput;
import dev.carpool.hub.compute.TestingSites.SiteTable;
import dev.carpool.hub.compute.TestingSites.Snapshot;
import dev.carpool.hub.memory.MemoryPool;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares the evaluator with plain SQL. The properties carpool.seed and carpool.queryCount select another run. */
class FragmentEvaluatorTest {
    private static final List<String> KEYS = List.of(
            "s.day",
            "s.site_id",
            "t.region",
            "s.product",
            "p.category",
            "u.country",
            "s.channel",
            "s.promotion",
            "s.customer",
            "date_trunc('week', s.day)",
            "extract(month FROM s.day)",
            "extract(hour FROM s.sold_at)",
            "s.quantity < 0",
            "s.amount",
            "s.ratio",
            "s.wide",
            "s.receipt",
            "s.sold_at",
            "s.customer IS NULL",
            "s.amount > 10 * s.quantity",
            "CASE WHEN s.promotion IS NULL THEN s.channel ELSE p.category END",
            "date_trunc('hour', s.sold_at)",
            "CASE WHEN s.amount < 5 THEN 'low' WHEN s.amount < 20 THEN 'medium' END");
    private static final List<String> CONDITIONS = List.of(
            "p.category = 'k1'",
            "p.supplier IN (1, 2)",
            "u.country <> 'c0'",
            "s.product = 7",
            "s.channel = 'ch1'",
            "s.promotion IS NOT NULL",
            "s.quantity < 0",
            "s.amount BETWEEN 5 AND 20.5",
            "s.customer IS NOT NULL",
            "(s.channel = 'ch0' OR p.category = 'k2')",
            "s.amount > p.list_price * 3",
            "extract(hour FROM s.sold_at) >= 18",
            "NOT (s.discount > 1 AND s.channel = 'ch2')",
            "extract(dow FROM s.day) IN (0, 6)",
            "(t.region = 'r1' OR s.product < 5)",
            "s.sold_at >= timestamp '2024-11-01 12:00'",
            "s.customer = 5000000035");
    private static final List<String> MEASURES = List.of(
            "sum(s.amount)",
            "sum(s.amount)",
            "sum(s.quantity)",
            "count(*)",
            "sum(s.discount)",
            "count(s.customer)",
            "sum(s.wide)",
            "sum(s.quantity * p.list_price)",
            "sum(s.amount * s.quantity)",
            "min(s.amount)",
            "max(s.sold_at)",
            "max(s.discount)",
            "min(s.channel)",
            "max(s.ratio)",
            "max(p.list_price)",
            "count(DISTINCT (s.site_id, s.receipt))",
            "count(DISTINCT (s.site_id, s.receipt))",
            "count(DISTINCT s.customer)",
            "count(DISTINCT (s.site_id, s.product))",
            "count(DISTINCT (s.site_id, s.day, s.product))",
            "sum(abs(s.amount))");
    private static final String JOINS =
            " FROM sales s JOIN sites t USING (site_id) LEFT JOIN products p USING (product) LEFT JOIN suppliers u USING (supplier)";
    private static final List<String> QUERIES = List.of(
            "SELECT sum(amount) FROM sales",
            "SELECT category, sum(amount) FROM sales JOIN products USING (product) GROUP BY 1",
            "SELECT region, category, sum(amount), sum(quantity)" + JOINS + " GROUP BY 1, 2",
            "SELECT day, sum(amount)" + JOINS + " WHERE supplier = 1 GROUP BY 1",
            "SELECT category, count(DISTINCT customer), count(DISTINCT (site_id, receipt))" + JOINS + " GROUP BY 1",
            "SELECT site_id, count(DISTINCT customer), count(DISTINCT receipt), min(amount) FROM sales GROUP BY 1",
            "SELECT day, min(product), count(DISTINCT (site_id, product)) FROM sales GROUP BY 1",
            "SELECT day, max(amount), count(DISTINCT (site_id, receipt)) FROM sales GROUP BY 1",
            "SELECT channel, sum(amount) FROM sales a WHERE (site_id, receipt) IN (SELECT site_id, receipt" + JOINS
                    + " WHERE category = 'k3') GROUP BY 1",
            "SELECT sum(amount) FROM sales a WHERE quantity < 0 AND NOT EXISTS (SELECT FROM sales b WHERE b.site_id = a.site_id AND b.receipt = a.receipt AND b.product = 1)",
            "SELECT receipt, line, category, amount, channel" + JOINS + " WHERE amount > 1 AND category <> 'k2'",
            "SELECT count(*) FROM stock",
            "SELECT category, sum(on_hand * list_price), max(on_hand) FROM stock JOIN products USING (product) GROUP BY 1",
            "SELECT product, sum(amount) FROM sales JOIN stock USING (site_id, product) WHERE on_hand <= 0 GROUP BY 1",
            "SELECT lines, count(*), max(total) FROM (SELECT count(*) AS lines, sum(amount) AS total FROM sales GROUP BY site_id, receipt) b GROUP BY 1",
            "SELECT region, total, count(*) FROM (SELECT region, sum(amount) AS total" + JOINS
                    + " GROUP BY region, site_id, receipt HAVING bool_or(category = 'k1')) b GROUP BY 1, 2",
            "SELECT visits, count(*) FROM (SELECT count(DISTINCT receipt) AS visits FROM sales GROUP BY site_id, customer) b GROUP BY 1",
            "SELECT b.product, count(*) FROM sales a JOIN sales b USING (site_id, receipt) WHERE a.product = 3 GROUP BY 1",
            "SELECT count(*) FROM stock k WHERE NOT EXISTS (SELECT FROM sales s WHERE s.site_id = k.site_id AND s.product = k.product AND quantity < 0)");
    private static final String COVER =
            "SELECT day, product, channel, promotion, sum(amount), sum(quantity), sum(discount) FROM sales GROUP BY 1, 2, 3, 4";

    private final Random random = new Random(Long.getLong("carpool.seed", 1));
    private final TestingSites sites = new TestingSites(random);
    private final WorkerPool workers = new WorkerPool(2);
    private FragmentEvaluator evaluator = createEvaluator(256 << 20, Settings.EMPTY);
    private final AggregateDefinition wideCover = compile(COVER).findFirst().orElseThrow();
    private final Map<Object, Segment> derivedSegments = new HashMap<>();
    private BooleanSupplier cancellationCheck = () -> false;

    private record Read(String sql, AggregateDefinition fragment, IntRanges siteIds, IntRanges dates) {}

    @AfterEach
    void close() {
        evaluator.close();
        workers.close();
        sites.close();
    }

    @Test
    void repeatedFragmentsMatchSqlWhileRowsAndReferencesChange() {
        assertRandomReadsMatchSql(5);
    }

    /** Each site is a task, each block is flushed, and each merge is partitioned. */
    @Test
    void dividedRequestsMatchSqlWhileCachesAreEvicted() {
        MemoryPool memory = new MemoryPool(256 << 20);
        evaluator = new FragmentEvaluator(
                sites.catalog, sites.database, workers, memory, Settings.EMPTY, new TaskSizes(1, 1, 50, 1, 1));
        Random evictions = new Random(random.nextLong());
        cancellationCheck = () -> {
            if (evictions.nextInt(40) == 0) {
                memory.account(memory.getCapacityBytes() - (1L << evictions.nextInt(16, 25)))
                        .close();
            }
            return false;
        };
        assertRandomReadsMatchSql(3);
    }

    /** One receipt spans three dates, on which the ranges of its other customers are disjoint. */
    @Test
    void subqueryHasOneGroupForNullKeysOfSeveralDates() {
        AggregateDefinition fragment = compile(
                        "SELECT lines, count(*) FROM (SELECT count(*) AS lines FROM sales GROUP BY site_id, receipt, customer) b GROUP BY 1")
                .findFirst()
                .orElseThrow();
        Segment segment = sites.readSegment(
                "SELECT DATE '2025-01-01' + CAST(range // 2 AS INTEGER), if(range % 2 = 0, range, NULL), 1 FROM range(6)",
                List.of(
                        new Column("day", SqlType.DATE),
                        new Column("customer", SqlType.BIGINT),
                        new Column("receipt", SqlType.BIGINT)),
                "day");
        RowInput rows = new RowInput(1, Map.of("sales", new SiteRows(List.of(segment), null, IntRanges.ALL)));

        List<ColumnBatch> cells = ChunkCodec.decodeAll(
                evaluator.evaluate(new Request(fragment, List.of(rows), fragment, List.of(), null), () -> false));

        assertThat(readRows(fragment, cells, "FROM %s")).containsExactly("[1, 3]", "[3, 1]");
    }

    /** The groups are too many to cache, so the second read computes them for one date only. */
    @Test
    void subqueryOnFewerDatesKeepsTheSummaryOfAllDatesComplete() {
        AggregateDefinition fragment = compile(
                        "SELECT sum(lines) FILTER (WHERE region = 'r1' OR lines > 0), max(lines) FROM (SELECT site_id, count(*) AS lines FROM sales GROUP BY site_id, receipt) b JOIN sites USING (site_id)")
                .findFirst()
                .orElseThrow();
        Segment segment = sites.readSegment(
                "SELECT DATE '1970-01-01' + CAST(range // 500 AS INTEGER), range FROM range(1000)",
                List.of(new Column("day", SqlType.DATE), new Column("receipt", SqlType.BIGINT)),
                "day");
        Snapshot earlier = sites.advance();
        Snapshot later = new Snapshot(earlier.version(), Map.of(), Map.of("sites", 100L));
        BiFunction<Snapshot, IntRanges, List<String>> countGroups = (references, dates) -> {
            RowInput rows = new RowInput(1, Map.of("sales", new SiteRows(List.of(segment), null, dates)));
            return readRows(
                    fragment,
                    ChunkCodec.decodeAll(evaluator.evaluate(
                            new Request(fragment, List.of(rows), fragment, List.of(), references), () -> false)),
                    "SELECT sum(row_count) FROM %s");
        };

        assertThat(countGroups.apply(earlier, IntRanges.ALL)).containsExactly("[1000]");
        assertThat(countGroups.apply(later, IntRanges.of(0))).containsExactly("[500]");
        assertThat(countGroups.apply(later, IntRanges.ALL)).containsExactly("[1000]");
    }

    private void assertRandomReadsMatchSql(int roundCount) {
        List<Read> reads = Stream.concat(
                        QUERIES.stream(),
                        Stream.generate(() -> random.nextInt(6) == 0 ? createBasketQuery() : createQuery())
                                .limit(Integer.getInteger("carpool.queryCount", 25)))
                .flatMap(sql -> compile(sql).map(fragment -> createRead(sql, fragment)))
                .toList();
        List<Snapshot> snapshots = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            snapshots.add(sites.advance());
            for (Read repeated : reads) {
                Read read = random.nextInt(4) == 0 ? createRead(repeated.sql(), repeated.fragment()) : repeated;
                Snapshot snapshot = random.nextInt(5) == 0 ? choose(snapshots) : snapshots.getLast();
                assertMatchesSql(read, snapshot, createRequest(read, snapshot));
            }
        }
    }

    /** At site 1, no receipt spans two dates. */
    @Test
    void commonFragmentsNeedNoSqlAndRepeatWithoutAScan() {
        SimpleMeterRegistry meters = new SimpleMeterRegistry();
        Metrics.addRegistry(meters);
        List<Read> reads = Stream.of(
                        "SELECT lines, count(*) FROM (SELECT count(*) AS lines FROM sales GROUP BY site_id, receipt) b GROUP BY 1",
                        "SELECT region, avg(total) FROM (SELECT region, sum(discount) AS total" + JOINS
                                + " GROUP BY region, site_id, receipt HAVING count(DISTINCT category) > 1) b GROUP BY 1",
                        "SELECT extract(hour FROM sold_at), count(DISTINCT (site_id, receipt)) FROM sales GROUP BY 1",
                        "SELECT category, count(DISTINCT (site_id, receipt)), max(amount)" + JOINS + " GROUP BY 1",
                        "SELECT country, sum(amount - discount) FILTER (WHERE amount > list_price)" + JOINS
                                + " GROUP BY 1")
                .flatMap(sql -> compile(sql).map(fragment -> new Read(sql, fragment, IntRanges.of(1), IntRanges.ALL)))
                .toList();
        try {
            for (int round = 0; round < 4; round++) {
                Snapshot snapshot = sites.advance();
                reads.forEach(read -> assertMatchesSql(read, snapshot, createRequest(read, snapshot)));
                Counter scannedRows = meters.counter("carpool.compute.scanned.rows", "source", "segment");
                double rowCount = scannedRows.count();
                reads.forEach(read -> evaluator.evaluate(createRequest(read, snapshot), () -> false));
                assertThat(scannedRows.count()).isPositive().isEqualTo(rowCount);
            }
            assertThat(meters.counter("carpool.compute.sql.scans").count()).isZero();
        } finally {
            Metrics.removeRegistry(meters);
        }
    }

    @Test
    void groupsBeyondTheMemoryPoolAreComputedInSql() {
        evaluator = createEvaluator(20_000, Settings.EMPTY);
        Snapshot snapshot = sites.advance();
        Read read = new Read(COVER, wideCover, IntRanges.range(1, 5), IntRanges.ALL);
        assertMatchesSql(read, snapshot, createRequest(read, snapshot));
    }

    @Test
    void largeResultsAreMergedInPartitions() {
        AggregateDefinition fragment = compile("SELECT customer, channel, count(*) FROM sales GROUP BY 1, 2")
                .findFirst()
                .orElseThrow();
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
        List<ColumnBatch> cells = ChunkCodec.decodeAll(
                evaluator.evaluate(new Request(fragment, rows, fragment, List.of(), null), () -> false));

        assertThat(cells).hasSizeGreaterThan(2);
        assertThat(readRows(fragment, cells, "SELECT row_count, count(*), count(DISTINCT (k0, k1)) FROM %s GROUP BY 1"))
                .containsExactly("[3, 140000, 140000]");
    }

    /** The input is large enough for several tasks, whether or not a worker is idle. */
    @Test
    void rowsWithUniqueKeysComeFromEveryTask() {
        AggregateDefinition fragment = compile("SELECT receipt, line FROM sales WHERE receipt < 2")
                .findFirst()
                .orElseThrow();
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

        assertThat(ChunkCodec.getRowCount(
                        evaluator.evaluate(new Request(fragment, rows, fragment, List.of(), null), () -> false)))
                .isEqualTo(250 * 20);
    }

    @Test
    void cancelledOrOversizedFragmentFails() {
        Request request = createRequest(new Read(COVER, wideCover, IntRanges.of(1, 2), IntRanges.ALL), sites.advance());
        assertThatThrownBy(() -> evaluator.evaluate(request, () -> true)).isInstanceOf(CancellationException.class);

        evaluator = createEvaluator(256 << 20, new Settings(Map.of("hub.max_fragment_mib", "0")));
        assertThatThrownBy(() -> evaluator.evaluate(request, () -> false))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED));
    }

    @Test
    void mergedCellsEqualTheCurrentCells() {
        Snapshot snapshot = sites.advance();

        SiteRows cells = getCells(snapshot, 1, wideCover, IntRanges.ALL).cells();
        assertThat(readRows(
                        wideCover,
                        evaluator.mergeCells(wideCover, List.of(cells.segments().getFirst(), cells.changes())),
                        "FROM %s"))
                .isEqualTo(readRows(sites.getCellsSql(wideCover, 1, IntRanges.ALL, snapshot, "")));

        AggregateDefinition maxima = compile("SELECT channel, max(product) FROM sales GROUP BY 1")
                .findFirst()
                .orElseThrow();
        List<Segment> segments = Stream.of(
                        "VALUES ('a', 1, 5), ('b', 2, 6), (NULL, 3, 7)",
                        "VALUES ('a', 0, NULL), (NULL, 1, 2), ('c', 1, 1)")
                .map(sql -> sites.readSegment(sql, Cells.getColumns(maxima), null))
                .toList();
        assertThat(readRows(maxima, evaluator.mergeCells(maxima, segments), "FROM %s"))
                .containsExactly("[b, 2, 6]", "[c, 1, 1]", "[null, 1, 2]");
    }

    private FragmentEvaluator createEvaluator(long poolBytes, Settings settings) {
        return new FragmentEvaluator(sites.catalog, sites.database, workers, new MemoryPool(poolBytes), settings);
    }

    /** Site 2 has cells instead of rows, if the wide cover or the fragment itself can serve the dates. */
    private Request createRequest(Read read, Snapshot snapshot) {
        AggregateDefinition fragment = read.fragment();
        AggregateDefinition cover =
                Rollup.fromCells(wideCover, fragment, sites.catalog).isPresent() ? wideCover : fragment;
        boolean readsReferences = fragment.getReadColumns().keySet().stream()
                .anyMatch(table -> sites.catalog.getTable(table).isReference());
        boolean hasCells = read.siteIds().contains(2)
                && (findDateKey(cover) != null || read.dates().equals(IntRanges.ALL));
        List<RowInput> rows = read.siteIds().stream()
                .filter(siteId -> siteId != 2 || !hasCells)
                .mapToObj(siteId -> getRows(snapshot, siteId, read))
                .toList();
        return new Request(
                fragment,
                rows,
                cover,
                hasCells ? List.of(getCells(snapshot, 2, cover, read.dates())) : List.of(),
                readsReferences ? snapshot : null);
    }

    private void assertMatchesSql(Read read, Snapshot snapshot, Request request) {
        AggregateDefinition fragment = read.fragment();
        List<ColumnBatch> cells = ChunkCodec.decodeAll(evaluator.evaluate(request, cancellationCheck));
        String mergeSql = "FROM (%s) WHERE row_count > 0"
                .formatted(Rollup.fromOwnCells(fragment).toSql("%s", sites.catalog, table -> table));
        String expectedSql = read.siteIds().stream()
                .mapToObj(siteId -> sites.getCellsSql(fragment, siteId, read.dates(), snapshot, ""))
                .collect(Collectors.joining(" UNION ALL ", "(", ")"));
        assertThat(readRows(fragment, cells, mergeSql))
                .as("%s, sites=%s, dates=%s, version=%d", read.sql(), read.siteIds(), read.dates(), snapshot.version())
                .isEqualTo(readRows(mergeSql.formatted(expectedSql)));
        assertThat(readRows(fragment, cells, "FROM %s WHERE row_count <= 0"))
                .as(read.sql())
                .isEmpty();
    }

    private List<String> readRows(AggregateDefinition definition, List<ColumnBatch> cells, String sqlFormat) {
        try (ChunkScan scan = ChunkScan.openDecoded(Cells.getColumns(definition), cells)) {
            return readRows(sqlFormat.formatted(scan.getRelationSql()));
        }
    }

    private List<String> readRows(String sql) {
        return sites.database.query(sql, row -> Database.getTexts(row, 1).toString()).stream()
                .sorted()
                .toList();
    }

    /** Site 3 holds only the columns that a read needs. */
    private RowInput getRows(Snapshot snapshot, int siteId, Read read) {
        Map<String, SiteRows> tables = new HashMap<>();
        SiteRows sales = snapshot.rows().get(new SiteTable(siteId, "sales"));
        List<String> names = Stream.concat(
                        Stream.of("day"), read.fragment().getReadColumns().getOrDefault("sales", Set.of()).stream())
                .filter(name -> !name.equals("site_id"))
                .distinct()
                .toList();
        List<Segment> segments = sales.segments().stream()
                .map(segment -> siteId != 3
                        ? segment
                        : derivedSegments.computeIfAbsent(List.of(segment, names), _ -> segment.selectColumns(names)))
                .toList();
        tables.put("sales", new SiteRows(segments, sales.changes(), read.dates()));
        tables.put("stock", snapshot.rows().get(new SiteTable(siteId, "stock")));
        return new RowInput(siteId, tables);
    }

    private CellInput getCells(Snapshot snapshot, int siteId, AggregateDefinition cover, IntRanges dates) {
        List<Column> columns = Cells.getColumns(cover);
        boolean isWide = cover.equals(wideCover);
        Segment base = derivedSegments.computeIfAbsent(
                isWide ? snapshot.rows().get(new SiteTable(siteId, "sales")).segments() : new Object(),
                _ -> sites.readSegment(
                        sites.getCellsSql(cover, siteId, IntRanges.ALL, snapshot, isWide ? "held_" : ""),
                        columns,
                        findDateKey(cover)));
        Segment changedRows =
                snapshot.rows().get(new SiteTable(siteId, "sales")).changes();
        Segment changes = isWide && changedRows != null
                ? Segment.of(
                        columns,
                        findDateKey(cover),
                        evaluator.aggregateChanges(cover, siteId, changedRows, IntRanges.ALL, snapshot))
                : null;
        return new CellInput(siteId, new SiteRows(List.of(base), changes, dates));
    }

    private String findDateKey(AggregateDefinition cover) {
        int index = cover.source()
                .findDateColumn(sites.catalog)
                .map(cover.keys()::indexOf)
                .orElse(-1);
        return index < 0 ? null : Cells.getKeyColumn(cover, index).name();
    }

    private Stream<AggregateDefinition> compile(String sql) {
        return new SqlCompiler(sites.catalog)
                .compile(sql, new QueryContext(0, "UTC", List.of())).fragments().stream()
                        .map(Fragment::definition);
    }

    private Read createRead(String sql, AggregateDefinition fragment) {
        IntRanges siteIds = random.nextBoolean()
                ? IntRanges.range(1, TestingSites.SITE_COUNT + 1)
                : IntRanges.from(random.ints(3, 1, TestingSites.SITE_COUNT + 1));
        boolean isDated =
                fragment.source().findDatedTable().filter("sales"::equals).isPresent();
        return new Read(sql, fragment, siteIds, isDated ? chooseDates() : IntRanges.ALL);
    }

    private IntRanges chooseDates() {
        int start = TestingSites.FIRST_DATE + random.nextInt(TestingSites.DATE_COUNT);
        return switch (random.nextInt(5)) {
            case 0 -> IntRanges.ALL;
            case 1 -> IntRanges.range(start, Integer.MAX_VALUE);
            case 2 ->
                IntRanges.from(
                        random.ints(30, TestingSites.FIRST_DATE, TestingSites.FIRST_DATE + TestingSites.DATE_COUNT));
            default -> IntRanges.range(start - random.nextInt(50), start + 1);
        };
    }

    private String createQuery() {
        List<String> keys = Stream.generate(() -> choose(KEYS.subList(0, random.nextBoolean() ? 8 : KEYS.size())))
                .limit(random.nextInt(4))
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        if (random.nextInt(10) == 0) {
            keys.addAll(List.of("s.receipt", "s.line"));
        }
        List<String> outputs = new ArrayList<>(keys);
        List<String> measures = MEASURES.subList(0, random.nextBoolean() ? 6 : MEASURES.size());
        for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
            outputs.add(choose(measures)
                    + (random.nextInt(5) == 0 ? " FILTER (WHERE %s)".formatted(choose(CONDITIONS)) : ""));
        }
        return "SELECT " + String.join(", ", outputs) + JOINS
                + Stream.generate(() -> " AND " + choose(CONDITIONS))
                        .limit(random.nextInt(3))
                        .collect(Collectors.joining("", " WHERE true", ""))
                + (keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keys));
    }

    private String createBasketQuery() {
        return """
                SELECT key, %s FROM (SELECT %s AS key, %s FILTER (WHERE %s) AS value %s WHERE %s
                GROUP BY 1, s.site_id, s.receipt HAVING %s) b GROUP BY 1""".formatted(
                        choose(List.of("count(value)", "max(value)", "count(DISTINCT value)")),
                        choose(KEYS),
                        choose(MEASURES),
                        choose(CONDITIONS),
                        JOINS,
                        random.nextBoolean() ? "true" : choose(CONDITIONS),
                        choose(List.of("true", "count(*) > 2", "bool_or(s.product = 7)", "bool_and(s.discount > 0)")));
    }

    private <T> T choose(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
