package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.QueryContext;
import dev.carpool.engine.compute.FragmentEvaluator.AggregateRowInput;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.TestingSites.SiteTable;
import dev.carpool.engine.compute.TestingSites.Snapshot;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.selection.SelectionLimits;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An evaluator over {@link TestingSites}, and the comparison of its aggregate rows with those of plain SQL. */
final class TestingReads implements AutoCloseable {
    final TestingSites sites;

    /** A shared aggregate with the date as a key, and one without it. Their aggregate rows have signed changes. */
    final List<AggregateDefinition> wideSharedAggregates;

    FragmentEvaluator evaluator;

    private final WorkerPool workers = new WorkerPool(2);
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private final Map<Object, Segment> derivedSegments = new HashMap<>();

    record Read(String sql, AggregateDefinition fragment, IntRanges siteIds, IntRanges dates) {}

    TestingReads(Random random) {
        this(new TestingSites(random));
    }

    TestingReads(TestingSites sites) {
        this.sites = sites;
        wideSharedAggregates = List.of(
                compileFragment(
                        "SELECT day, product, channel, promotion, sum(amount), sum(quantity), sum(discount) FROM sales GROUP BY 1, 2, 3, 4"),
                compileFragment(
                        "SELECT product, customer, ratio, delay, sum(amount), sum(quantity), sum(wide) FROM sales GROUP BY 1, 2, 3, 4"));
        evaluator = new FragmentEvaluator(
                sites.catalog, sites.database, workers, new MemoryPool(256 << 20), Settings.EMPTY);
        Metrics.addRegistry(meters);
    }

    void replaceEvaluator(MemoryPool memory, Settings settings, TaskSizes sizes) {
        replaceEvaluator(memory, settings, sizes, SelectionLimits.forRepeatCount(2));
    }

    void replaceEvaluator(MemoryPool memory, Settings settings, TaskSizes sizes, SelectionLimits limits) {
        evaluator.close();
        evaluator = new FragmentEvaluator(
                sites.catalog,
                sites.database,
                workers,
                memory,
                FragmentEvaluator.Options.from(settings, sites.database),
                sizes,
                limits);
    }

    /** {@code source} is segment, summary or correction. */
    double countScannedRows(String source) {
        return meters.counter("carpool.compute.scanned.rows", "source", source).count();
    }

    double countResultReads() {
        return meters.counter("carpool.compute.result.reads").count();
    }

    /** Returns a read of random sites and dates. */
    Read chooseRead(Random random, String sql, AggregateDefinition fragment) {
        IntRanges siteIds = random.nextBoolean()
                ? IntRanges.range(1, TestingSites.SITE_COUNT + 1)
                : IntRanges.from(random.ints(3, 1, TestingSites.SITE_COUNT + 1));
        boolean isDated =
                fragment.source().findDatedTable().filter("sales"::equals).isPresent();
        return new Read(sql, fragment, siteIds, isDated ? chooseDates(random) : IntRanges.ALL);
    }

    double countSqlScans() {
        return meters.counter("carpool.compute.sql.scans").count();
    }

    Stream<AggregateDefinition> compileFragments(String sql) {
        return new SqlCompiler(sites.catalog)
                .compile(sql, new QueryContext(0, "UTC", List.of())).fragments().stream()
                        .map(Fragment::definition);
    }

    AggregateDefinition compileFragment(String sql) {
        return compileFragments(sql).findFirst().orElseThrow();
    }

    List<ColumnBatch> evaluateRows(AggregateDefinition fragment, List<RowInput> rows, Snapshot references) {
        return ChunkCodec.decodeAll(
                evaluator.evaluate(new Request(fragment, rows, fragment, List.of(), references), () -> false));
    }

    /** Site 2 has aggregate rows instead of rows, if a wide shared aggregate or the fragment itself can serve the dates. */
    Request createRequest(Read read, Snapshot snapshot) {
        AggregateDefinition fragment = read.fragment();
        AggregateDefinition sharedAggregate = wideSharedAggregates.stream()
                .filter(wide ->
                        Rollup.fromAggregateRows(wide, fragment, sites.catalog).isPresent())
                .findFirst()
                .orElse(fragment);
        boolean readsReferences = fragment.getReadColumns().keySet().stream()
                .anyMatch(table -> sites.catalog.getTable(table).isReference());
        boolean hasAggregateRows = read.siteIds().contains(2)
                && (findDateKey(sharedAggregate) != null || read.dates().equals(IntRanges.ALL));
        List<RowInput> rows = read.siteIds().stream()
                .filter(siteId -> siteId != 2 || !hasAggregateRows)
                .mapToObj(siteId -> getRows(snapshot, siteId, read))
                .toList();
        return new Request(
                fragment,
                rows,
                sharedAggregate,
                hasAggregateRows ? List.of(getAggregateRows(snapshot, 2, sharedAggregate, read.dates())) : List.of(),
                readsReferences ? snapshot : null);
    }

    void assertMatchesSql(Read read, Snapshot snapshot) {
        assertMatchesSql(read, snapshot, evaluator.evaluate(createRequest(read, snapshot), () -> false));
    }

    void assertMatchesSql(Read read, Snapshot snapshot, List<byte[]> chunks) {
        AggregateDefinition fragment = read.fragment();
        List<ColumnBatch> aggregateRows = ChunkCodec.decodeAll(chunks);

        String description = "%s, sites=%s, dates=%s, version=%d"
                .formatted(read.sql(), read.siteIds(), read.dates(), snapshot.version());
        try (ChunkScan scan = ChunkScan.openDecoded(AggregateRows.getColumns(fragment), aggregateRows)) {
            String differencesSql = """
                    SELECT cell, sum(sign) FROM (
                        SELECT CAST(actual AS VARCHAR) AS cell, 1 AS sign FROM (%s) actual WHERE row_count > 0
                        UNION ALL SELECT CAST(expected AS VARCHAR), -1 FROM (%s) expected)
                    GROUP BY cell HAVING sum(sign) <> 0""".formatted(
                    Rollup.fromOwnAggregateRows(fragment).toSql(scan.getRelationSql(), sites.catalog, table -> table),
                    sites.getAggregateRowsSql(fragment, read.siteIds(), read.dates(), snapshot, ""));
            assertThat(readRows(differencesSql)).as(description).isEmpty();
        }
        for (ColumnBatch batch : aggregateRows) {
            ColumnVector.Longs rowCounts =
                    (ColumnVector.Longs) batch.columns().get(fragment.keys().size());
            assertThat(IntStream.range(0, batch.rowCount()).filter(row -> rowCounts.get(row) <= 0))
                    .as(description)
                    .isEmpty();
        }
    }

    List<String> readRows(AggregateDefinition definition, List<ColumnBatch> aggregateRows, String sqlFormat) {
        try (ChunkScan scan = ChunkScan.openDecoded(AggregateRows.getColumns(definition), aggregateRows)) {
            return readRows(sqlFormat.formatted(scan.getRelationSql()));
        }
    }

    List<String> readRows(String sql) {
        return sites.database.query(sql, row -> Database.getTexts(row, 1).toString()).stream()
                .sorted()
                .toList();
    }

    AggregateRowInput getAggregateRows(
            Snapshot snapshot, int siteId, AggregateDefinition sharedAggregate, IntRanges dates) {
        List<Column> columns = AggregateRows.getColumns(sharedAggregate);
        boolean isWide = wideSharedAggregates.contains(sharedAggregate);
        SiteRows sales = snapshot.rows().get(new SiteTable(siteId, "sales"));
        Segment base = derivedSegments.computeIfAbsent(
                List.of(sharedAggregate, isWide ? sales.segments() : List.of(siteId, snapshot.version())),
                _ -> sites.readSegment(
                        sites.getAggregateRowsSql(
                                sharedAggregate, IntRanges.of(siteId), IntRanges.ALL, snapshot, isWide ? "held_" : ""),
                        columns,
                        findDateKey(sharedAggregate)));
        Segment changes = isWide && sales.changes() != null
                ? Segment.of(
                        columns,
                        findDateKey(sharedAggregate),
                        evaluator.aggregateChanges(sharedAggregate, siteId, sales.changes(), IntRanges.ALL, snapshot))
                : null;
        return new AggregateRowInput(siteId, new SiteRows(List.of(base), changes, dates));
    }

    @Override
    public void close() {
        Metrics.removeRegistry(meters);
        evaluator.close();
        workers.close();
        sites.close();
    }

    /** Site 3 holds only the columns that a read needs, and only in the segments that have one of its dates. */
    private RowInput getRows(Snapshot snapshot, int siteId, Read read) {
        SiteRows sales = snapshot.rows().get(new SiteTable(siteId, "sales"));
        List<String> names = Stream.concat(
                        Stream.of("day"), read.fragment().getReadColumns().getOrDefault("sales", Set.of()).stream())
                .filter(name -> !name.equals("site_id"))
                .distinct()
                .toList();
        List<Segment> segments = sales.segments().stream()
                .map(segment -> siteId == 3 ? selectColumns(segment, names, read.dates()) : segment)
                .toList();
        return new RowInput(
                siteId,
                Map.of(
                        "sales",
                        new SiteRows(segments, sales.changes(), read.dates()),
                        "stock",
                        snapshot.rows().get(new SiteTable(siteId, "stock"))));
    }

    private Segment selectColumns(Segment segment, List<String> readNames, IntRanges dates) {
        List<String> names = new SiteRows(List.of(segment), null, dates).countRows() > 0 ? readNames : List.of("day");
        return derivedSegments.computeIfAbsent(List.of(segment, names), _ -> segment.selectColumns(names));
    }

    private String findDateKey(AggregateDefinition sharedAggregate) {
        int index = sharedAggregate
                .source()
                .findDateColumn(sites.catalog)
                .map(sharedAggregate.keys()::indexOf)
                .orElse(-1);
        return index < 0
                ? null
                : AggregateRows.getKeyColumn(sharedAggregate, index).name();
    }

    private static IntRanges chooseDates(Random random) {
        int start = TestingSites.FIRST_DATE + random.nextInt(TestingSites.DATE_COUNT);
        return switch (random.nextInt(6)) {
            case 0, 1 -> IntRanges.ALL;
            case 2 -> IntRanges.range(start, Integer.MAX_VALUE);
            case 3 ->
                IntRanges.from(random.ints(
                        random.nextInt(1, 30),
                        TestingSites.FIRST_DATE,
                        TestingSites.FIRST_DATE + TestingSites.DATE_COUNT));
            default -> IntRanges.range(start - random.nextInt(50), start + 1);
        };
    }
}
