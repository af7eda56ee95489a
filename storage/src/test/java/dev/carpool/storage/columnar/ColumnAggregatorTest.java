package dev.carpool.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Measure.Kind;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the engine with {@link Rollup#toSql} on the same rows. */
class ColumnAggregatorTest {
    private static final Column DAY = new Column("day", SqlType.DATE);
    private static final Column PRODUCT = new Column("product", SqlType.INTEGER);
    private static final Column CHANNEL = new Column("channel", SqlType.TEXT);
    private static final Column RECEIPT = new Column("receipt", SqlType.BIGINT);
    private static final Column AMOUNT = new Column("amount", SqlType.numeric(30, 2));
    private static final Column UNITS = new Column("units", SqlType.SMALLINT);
    private static final Column RATE = new Column("rate", SqlType.DOUBLE);
    private static final Column WEIGHT = new Column("weight", SqlType.BIGINT);
    private static final List<Column> COLUMNS = List.of(DAY, PRODUCT, CHANNEL, RECEIPT, AMOUNT, UNITS, RATE, WEIGHT);
    private static final String SMALL_AMOUNT_SQL = "CASE WHEN h % 11 > 0 THEN (h % 20001 - 5000) * 0.01 END";

    private static final Lookup CATEGORY = new Lookup("products", "category", List.of(PRODUCT), SqlType.INTEGER);
    private static final Lookup NAME = new Lookup("products", "name", List.of(PRODUCT), SqlType.TEXT);
    private static final Lookup PARENT = new Lookup("products", "name", List.of(CATEGORY), SqlType.TEXT);
    private static final Catalog CATALOG = Catalog.of(List.of(new TableSchema(
            "products",
            List.of(
                    new ColumnSchema("product", SqlType.INTEGER, false),
                    new ColumnSchema("category", SqlType.INTEGER, true),
                    new ColumnSchema("name", SqlType.TEXT, true)),
            List.of("product"),
            null)));

    private static final List<Expression> KEYS = List.of(
            DAY,
            PRODUCT,
            CHANNEL,
            RECEIPT,
            UNITS,
            RATE,
            AggregateRows.SITE,
            CATEGORY,
            NAME,
            PARENT,
            new Literal("7", SqlType.INTEGER),
            createCall("date_trunc", "date_trunc('week', {0})", SqlType.TIMESTAMP, DAY),
            createCall("coalesce", "coalesce({0}, {1})", SqlType.TEXT, PARENT, NAME));
    private static final List<Expression> CONDITIONS = List.of(
            compare(CATEGORY, "<", "3"),
            compare(PRODUCT, "=", "5"),
            compare(PRODUCT, "<>", "5"),
            Expressions.isNotNull(RECEIPT),
            compare(CHANNEL, "<>", "c1"),
            compare(UNITS, "<", "0"),
            compare(DAY, ">", "1970-01-04"),
            compare(AggregateRows.SITE, "<>", "2"),
            Expressions.isNotNull(PARENT),
            Expressions.isNotNull(AMOUNT),
            createCall("or", "({0} OR {1})", SqlType.BOOLEAN, compare(CATEGORY, "=", "1"), compare(UNITS, ">", "2")));
    private static final List<Expression> NUMBERS = List.of(
            AMOUNT,
            UNITS,
            CATEGORY,
            createCall("*", "({0} * {1})", SqlType.numeric(38, 2), AMOUNT, CATEGORY),
            createCall("-", "({0} - {1})", SqlType.numeric(31, 2), UNITS, AMOUNT),
            createCall("cast", "CAST({0} AS DECIMAL(9,3))", SqlType.numeric(9, 3), UNITS),
            createCall("abs", "abs({0})", SqlType.SMALLINT, UNITS));

    private final Database database = Database.openInMemory();
    private final ColumnAggregator aggregator = new ColumnAggregator(database, CATALOG, 1 << 20, 1 << 30);
    private BlockLayout layout = new BlockLayout(COLUMNS, Set.of("product"), "day");

    private record Products(int version) implements LookupTables {
        @Override
        public String getRelationSql(String table) {
            return "(SELECT i::INTEGER AS product, nullif(i * %d %% 7, 6)::INTEGER AS category, 'n' || i %% 9 AS name FROM range(300) t(i))"
                    .formatted(version);
        }

        @Override
        public long getLastChangeVersion(String table, String column) {
            return column.equals("category") ? version : 0;
        }
    }

    @BeforeEach
    void createTable() {
        database.execute("""
                CREATE TABLE sales ("$site" INTEGER, day DATE, product INTEGER, channel TEXT, receipt BIGINT,
                    amount DECIMAL(30,2), units SMALLINT, rate DOUBLE, weight BIGINT)""");
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void randomRollupsMatchSqlWhileDictionariesGrow(int seed) {
        Random random = new Random(seed);
        List<Rollup> rollups =
                Stream.generate(() -> createRollup(random)).limit(60).toList();
        List<IntRanges> dates = rollups.stream()
                .map(_ -> random.nextBoolean() ? IntRanges.ALL : IntRanges.from(random.ints(random.nextInt(9), 0, 14)))
                .toList();
        List<Aggregation> aggregations = new ArrayList<>();
        for (int index = 0; index < rollups.size(); index++) {
            aggregations.add(aggregator
                    .plan(rollups.get(index), layout, new Products(1 + index % 2))
                    .start());
        }
        int siteId = 0;
        for (int rowCount : new int[] {1, 40, 3000, 700, 1500, 6000}) {
            Block block = rowCount < 6000
                    ? addRows(++siteId, rowCount, seed, SMALL_AMOUNT_SQL)
                    : addRuns(++siteId, rowCount, seed);
            for (int index = 0; index < rollups.size(); index++) {
                aggregations.get(index).add(block, dates.get(index));
            }
        }
        for (int index = 0; index < rollups.size(); index++) {
            Rollup rollup = rollups.get(index);
            assertThat(readAggregateRows(rollup, aggregations.get(index).finish()))
                    .as("%s on %s", rollup, dates.get(index))
                    .isEqualTo(computeWithSql(rollup, dates.get(index), new Products(1 + index % 2)));
        }
    }

    /**
     * The block has enough rows for the cache of small keys, and long runs of a channel, which a filter skips. Its
     * receipts are clustered and local to a date, clustered within each date, NULL at the start of each date, or unordered.
     */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "i // 5 + 25000",
                "i % 4000 // 3",
                "CASE WHEN i % 4000 >= 50 THEN i // 5 END",
                "nullif(h % 33000, 3)"
            })
    void randomRollupsOfALargeBlockMatchSql(String receiptSql) {
        Random random = new Random(Long.getLong("carpool.seed", 1) + receiptSql.hashCode());
        database.execute("""
                INSERT INTO sales SELECT 1, DATE '1970-01-01' + (i // 4000)::INTEGER, nullif(h // 7 %% 320, 9),
                    nullif('c' || i // 130 %% 4, 'c0'), %s, %s, nullif(h // 19 %% 12 - 4, 7), 1.5, 1
                FROM (SELECT i, (hash(i) %% 1000000007)::BIGINT AS h FROM range(48000) t(i))""".formatted(receiptSql, SMALL_AMOUNT_SQL));
        ColumnBlock block = readBlock(1);
        for (int round = 0; round < 16; round++) {
            AggregateDefinition drawn = createRollup(random).target();
            List<Expression> keys = new ArrayList<>(drawExpressions(random, KEYS, random.nextInt(3)));
            keys.addAll(List.<Expression>of(RECEIPT, DAY).subList(0, round % 3));
            List<Expression> predicate = new ArrayList<>(drawExpressions(random, CONDITIONS, random.nextInt(3) / 2));
            predicate.addAll(drawExpressions(random, List.of(compare(CHANNEL, "<>", "c1")), round % 4 / 3));
            Rollup rollup =
                    Rollup.fromRows(new AggregateDefinition(drawn.source(), predicate, keys, drawn.measures()), null);

            Aggregation aggregation =
                    aggregator.plan(rollup, layout, new Products(1)).aggregateBlock(block, IntRanges.ALL);

            assertThat(readAggregateRows(rollup, aggregation.finish()))
                    .as("%s", rollup)
                    .isEqualTo(computeWithSql(rollup, IntRanges.ALL, new Products(1)));
        }
    }

    /** The first scans test every row, and the later ones read the index that those have paid for. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void selectiveRollupsMatchSqlBeforeAndAfterIndexing(int seed) {
        Random random = new Random(Long.getLong("carpool.seed", 1) + seed);
        database.execute("""
                INSERT INTO sales SELECT 1, DATE '1970-01-01' + (i // 7001)::INTEGER, nullif(h // 7 %% 320, 9),
                    nullif('c' || i // %d %% 4, 'c0'), i // 5, %s, nullif(h // 19 %% 12 - 4, 7), 1.5, 1
                FROM (SELECT i, (hash(i) %% 1000000007)::BIGINT AS h FROM range(70000) t(i))""".formatted(seed == 1 ? 130 : 1, SMALL_AMOUNT_SQL));
        ColumnBlock block = readBlock(1);
        for (int round = 0; round < 40; round++) {
            AggregateDefinition drawn = createRollup(random).target();
            List<Expression> predicate = new ArrayList<>(drawn.predicate());
            predicate.add(
                    random.nextBoolean()
                            ? compare(NAME, "=", "n" + random.nextInt(10))
                            : compare(PRODUCT, "<", Integer.toString(random.nextInt(12))));
            IntRanges dates = random.nextBoolean() ? IntRanges.ALL : IntRanges.from(random.ints(12, 0, 10));
            Rollup rollup = Rollup.fromRows(
                    new AggregateDefinition(drawn.source(), predicate, drawn.keys(), drawn.measures()), null);
            Products products = new Products(1 + round % 3);

            Aggregation aggregation = aggregator.plan(rollup, layout, products).aggregateBlock(block, dates);

            assertThat(readAggregateRows(rollup, aggregation.finish()))
                    .as("%s on %s", rollup, dates)
                    .isEqualTo(computeWithSql(rollup, dates, products));
        }
        assertThat(block.getColumn(layout.getForm("product")).indexBuildCount).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(h % 2) * 2.55",
                "CASE WHEN h % 5 > 0 THEN (h % 2) * 2.55 END",
                "(h % 2) * 42949672.95",
                "92233720368547758.07 - h % 3 * 0.01",
                "CASE WHEN h % 5 > 0 THEN -92233720368547758.07 + h % 3 * 0.01 END",
                "(h % 3 - 1) * 92233720368547758.07",
                "-92233720368547758.08",
                "h % 3 * 92233720368547758.07",
                "NULL"
            })
    void blockReturnsItsRowsAtEveryWidth(String amountSql) {
        Map<String, PackedColumn> columns = addRows(1, 100, 1, amountSql).getStoredColumns();
        List<ColumnVector> vectors = COLUMNS.stream()
                .map(column -> columns.get(column.name()).packRuns())
                .map(column -> PackedColumn.fromBytes(column.toBytes(), column.getDictionary())
                        .toVector(100))
                .toList();
        assertThat(readBatches(COLUMNS, List.of(new ColumnBatch(100, vectors))))
                .hasSize(100)
                .isEqualTo(readRows("SELECT * EXCLUDE (\"$site\") FROM sales"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"92233720368547758.07", "-92233720368547758.08", "192233720368547758.07"})
    void sumBeyond64BitsIsUnsupported(String amountSql) {
        ColumnBlock block = addRows(1, 10, 1, amountSql);
        Aggregation aggregation = aggregator
                .plan(Rollup.fromRows(define(List.of(), Measure.of(Kind.SUM, AMOUNT)), null), layout, null)
                .start();
        assertThatThrownBy(() -> aggregation.add(block, IntRanges.ALL))
                .isInstanceOf(UnsupportedAggregationException.class);
    }

    @Test
    void productBeyond64BitsIsUnsupported() {
        Expression product = createCall("*", "({0} * {1})", SqlType.numeric(38, 2), AMOUNT, RECEIPT);
        ColumnBlock block = addRows(1, 10, 1, "100000000.00");
        Aggregation aggregation = aggregator
                .plan(Rollup.fromRows(define(List.of(), Measure.of(Kind.MAX, product)), null), layout, null)
                .start();

        assertThatThrownBy(() -> aggregation.add(block, IntRanges.ALL))
                .isInstanceOf(UnsupportedAggregationException.class);
    }

    @Test
    void decimalKeyHasOneCodeInNarrowAndWideBatches() {
        layout = new BlockLayout(COLUMNS, Set.of("amount"), "day");
        Rollup rollup = Rollup.fromRows(define(List.of(AMOUNT)), null);
        Aggregation aggregation = aggregator.plan(rollup, layout, null).start();
        aggregation.add(addRows(1, 50, 1, "h % 2 * 92233720368547758.07"), IntRanges.ALL);
        aggregation.add(addRows(2, 50, 1, "h % 3 * 92233720368547758.07"), IntRanges.ALL);
        assertThat(readAggregateRows(rollup, aggregation.finish()))
                .hasSize(3)
                .isEqualTo(computeWithSql(rollup, IntRanges.ALL, new Products(1)));
    }

    @Test
    void functionsThatCanFailOrReadSeveralColumnsAreUnsupported() {
        for (Expression key : List.of(
                new Call("/", "(1 // {0})", List.of(UNITS), SqlType.INTEGER, true),
                createCall("gcd", "gcd({0}, {1})", SqlType.BIGINT, UNITS, PRODUCT))) {
            assertThatThrownBy(() -> aggregator.plan(Rollup.fromRows(define(List.of(key)), null), layout, null))
                    .isInstanceOf(UnsupportedAggregationException.class);
        }
    }

    /** The dictionary also has the values of the rows that the filter rejects. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CAST(CAST({0} AS TINYINT) AS INTEGER)",
                "(CASE WHEN {0} > 127 THEN error('54001: too complex') ELSE {0} END)"
            })
    void errorOnAFilteredDictionaryValueIsUnsupported(String template) {
        Expression key = createCall("f", template, SqlType.INTEGER, PRODUCT);
        AggregateDefinition definition = new AggregateDefinition(
                new Source.Table("sales"), List.of(compare(PRODUCT, "<", "100")), List.of(key), List.of());
        ColumnBlock block = addRows(1, 100, 1, SMALL_AMOUNT_SQL);
        Aggregation aggregation =
                aggregator.plan(Rollup.fromRows(definition, null), layout, null).start();

        assertThatThrownBy(() -> aggregation.add(block, IntRanges.ALL))
                .isInstanceOf(UnsupportedAggregationException.class);
    }

    @Test
    void groupsBeyondTheMemoryLimitAreUnsupported() {
        Aggregation aggregation = new ColumnAggregator(database, CATALOG, 1 << 20, 10_000)
                .plan(Rollup.fromRows(define(List.of(DAY, PRODUCT)), null), layout, null)
                .start();
        ColumnBlock block = addRows(1, 3000, 1, SMALL_AMOUNT_SQL);
        assertThatThrownBy(() -> aggregation.add(block, IntRanges.ALL))
                .isInstanceOf(UnsupportedAggregationException.class)
                .hasMessageContaining("maxBytes=10000");
    }

    private static Rollup createRollup(Random random) {
        boolean isSigned = random.nextInt(3) == 0;
        List<Measure> measures = new ArrayList<>();
        for (int count = random.nextInt(8); count > 0; count--) {
            Kind kind = isSigned || random.nextBoolean()
                    ? (random.nextInt(4) == 0 ? Kind.COUNT : Kind.SUM)
                    : List.of(Kind.MIN, Kind.MAX, Kind.COUNT_DISTINCT).get(random.nextInt(3));
            List<Expression> arguments = switch (kind) {
                case COUNT -> List.of();
                case SUM -> drawExpressions(random, NUMBERS, 1);
                case MIN, MAX -> drawExpressions(random, random.nextBoolean() ? NUMBERS : List.of(DAY, RECEIPT), 1);
                case COUNT_DISTINCT ->
                    drawExpressions(random, List.of(RECEIPT, CHANNEL, NAME, AMOUNT), 1 + random.nextInt(2));
            };
            measures.add(new Measure(kind, arguments, drawExpressions(random, CONDITIONS, random.nextInt(5) / 2)));
        }
        return Rollup.fromRows(
                new AggregateDefinition(
                        new Source.Table("sales"),
                        drawExpressions(random, CONDITIONS, random.nextInt(3)),
                        drawExpressions(random, KEYS, random.nextInt(5)),
                        measures),
                isSigned ? WEIGHT : null);
    }

    private static List<Expression> drawExpressions(Random random, List<Expression> choices, int count) {
        return random.ints(count, 0, choices.size()).mapToObj(choices::get).toList();
    }

    private static AggregateDefinition define(List<Expression> keys, Measure... measures) {
        return new AggregateDefinition(new Source.Table("sales"), List.of(), keys, List.of(measures));
    }

    private static Expression compare(Expression value, String operator, String text) {
        return createCall(
                operator, "({0} " + operator + " {1})", SqlType.BOOLEAN, value, new Literal(text, value.type()));
    }

    private static Expression createCall(String name, String template, SqlType type, Expression... arguments) {
        return new Call(name, template, List.of(arguments), type, false);
    }

    /** Returns a block that stores every column but the amount in runs, which differ between the columns. */
    private Block addRuns(int siteId, int rowCount, int seed) {
        ColumnBlock rows = addRows(siteId, rowCount, seed, "nullif(i * i % 101 - 50, 14) * 0.01", 7);
        List<PackedColumn> columns = layout.getNames().stream()
                .map(rows.getStoredColumns()::get)
                .map(column -> {
                    long[] values = column.getStoredValues();
                    RunBitmap runs = RunBitmap.findRuns(values);
                    return runs == null
                            ? column
                            : PackedColumn.pack(runs.selectRunValues(values), column.dictionary, runs);
                })
                .toList();
        return new ColumnBlock(siteId, rows.getDateRuns(), layout.getNames(), columns);
    }

    /** Inserts a site's rows, and returns them as a block. In amountSql, h is a hash of the row. */
    private ColumnBlock addRows(int siteId, int rowCount, int seed, String amountSql) {
        return addRows(siteId, rowCount, seed, amountSql, 1);
    }

    private ColumnBlock addRows(int siteId, int rowCount, int seed, String amountSql, int runLength) {
        database.execute("""
                INSERT INTO sales SELECT %1$d, DATE '1970-01-01' + (h // 3 %% 12)::INTEGER, nullif(h // 7 %% if(%1$d = 5, 2, 320), 9),
                    nullif('c' || h // 13 %% 4, 'c0'), nullif(h // 17 %% 90, 3) * 100000000 - 5, %4$s,
                    nullif(h // 19 %% 12 - 4, 7), ['0', '-0', 'NaN', '1.5', NULL][h // 23 %% 5 + 1]::DOUBLE,
                    [1, 1, -1, 2][h // 29 %% 4 + 1]
                FROM (SELECT i, (hash(i // %5$d, %1$d, %3$d) %% 1000000007)::BIGINT AS h FROM range(%2$d) t(i))""".formatted(siteId, rowCount, seed, amountSql, runLength));
        return readBlock(siteId);
    }

    private ColumnBlock readBlock(int siteId) {
        List<ColumnBatch> batches = new ArrayList<>();
        database.run(connection -> ChunkIo.exportBatches(
                connection,
                "SELECT * EXCLUDE (\"$site\") FROM sales WHERE \"$site\" = " + siteId,
                COLUMNS.stream().map(Column::type).toList(),
                batches::add));
        return layout.createBlock(siteId, ColumnBatches.concatenate(batches));
    }

    private List<String> computeWithSql(Rollup rollup, IntRanges dates, LookupTables tables) {
        String isEffective = AggregateRows.getColumns(rollup.target()).stream()
                .skip(rollup.keys().size())
                .limit(rollup.weight() == null ? 1 : Long.MAX_VALUE)
                .map(column -> column.name() + " <> 0")
                .reduce("false", (left, right) -> left + " OR " + right);
        // Only with a weight does the SQL count distinct values within each site.
        Rollup weighted = Rollup.fromRows(
                rollup.target(), Objects.requireNonNullElse(rollup.weight(), new Column("one", SqlType.BIGINT)));
        return readRows("FROM (%s) WHERE %s"
                .formatted(weighted.toSql(selectSales(dates), CATALOG, tables::getRelationSql), isEffective));
    }

    private static String selectSales(IntRanges dates) {
        return "(SELECT *, 1 AS one FROM sales WHERE %s)"
                .formatted(DateRanges.toPredicateSql(new ColumnSchema("day", SqlType.DATE, false), dates));
    }

    private List<String> readAggregateRows(Rollup rollup, List<ColumnBatch> batches) {
        return readBatches(AggregateRows.getColumns(rollup.target()), batches);
    }

    private List<String> readBatches(List<Column> columns, List<ColumnBatch> batches) {
        List<byte[]> chunks = batches.stream()
                .map(batch -> ChunkCodec.encode(batch, Compression.FAST))
                .toList();
        try (ChunkScan scan = ChunkScan.open(columns, chunks)) {
            return readRows("FROM " + scan.getRelationSql());
        }
    }

    private List<String> readRows(String selectSql) {
        return database.query(
                "SELECT CAST(r AS VARCHAR) FROM (%s) r ORDER BY 1".formatted(selectSql), row -> row.getString(1));
    }
}
