package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sites with random commits. The table {@code sales} has their current rows, and {@code held_sales} has the rows of their
 * segments. The same holds for {@code stock}.
 *
 * <p>Site 1 has segments of several vectors. The dates of site 3's segments interleave. Site 4 has several blocks in a
 * segment, which share dates, and no cluster column. The last dates are in no segment.
 */
final class TestingSites implements AutoCloseable {
    static final int SITE_COUNT = 4;
    static final int FIRST_DATE = 20_000;
    static final int DATE_COUNT = 70;
    private static final int HELD_DATE_COUNT = 63;
    private static final ColumnSchema DAY = new ColumnSchema("day", SqlType.DATE, true);
    private static final List<String> SITE_TABLES = List.of("sales", "stock");
    private static final String SCHEMA = """
            CREATE TABLE sites (site_id integer PRIMARY KEY, region text);
            CREATE TABLE suppliers (supplier integer PRIMARY KEY, country text);
            CREATE TABLE products (product integer PRIMARY KEY, category text, supplier integer, list_price numeric(8, 2));
            CREATE TABLE stock (site_id integer NOT NULL, product integer NOT NULL, on_hand numeric(12, 3), aisle integer,
                PRIMARY KEY (site_id, product));
            CREATE TABLE sales (site_id integer NOT NULL, receipt bigint NOT NULL, day date, sold_at timestamp NOT NULL,
                customer bigint, channel text, product integer NOT NULL, promotion integer, quantity numeric(9, 3) NOT NULL,
                amount numeric(10, 2) NOT NULL, discount numeric(10, 2), ratio double precision, wide numeric(30, 2),
                line integer NOT NULL, delay interval, PRIMARY KEY (site_id, receipt, line));
            CREATE TABLE visits (site_id integer NOT NULL, date_key bigint, amount integer);""";

    final Database database = Database.open(new Database.Options(null, 1, 1024, null));
    final Catalog catalog = SchemaParser.parse(SCHEMA, Set.of("sites", "suppliers", "products"), Settings.EMPTY);
    private final Random random;
    private final Map<SiteTable, List<Segment>> segments = new HashMap<>();
    private final Map<String, Long> changeVersions = new HashMap<>();
    private final int spreadReceiptCount;
    private long version;
    private int receiptCount;

    record SiteTable(int siteId, String table) {}

    /** One version, which stays readable. */
    record Snapshot(long version, Map<SiteTable, SiteRows> rows, Map<String, Long> changeVersions)
            implements LookupTables {
        @Override
        public String getRelationSql(String table) {
            return table + "_" + version;
        }

        @Override
        public long getLastChangeVersion(String table, String column) {
            return Math.max(
                    changeVersions.getOrDefault(table, 1L), changeVersions.getOrDefault(table + "." + column, 1L));
        }
    }

    TestingSites(Random random) {
        this(random, 1000);
    }

    /** {@code spreadReceiptCount} receipts are spread over the held dates. */
    TestingSites(Random random, int spreadReceiptCount) {
        this.random = random;
        this.spreadReceiptCount = spreadReceiptCount;
        database.run(PostgresFunctions::install);
        database.execute(SCHEMA + """
                INSERT INTO sites SELECT range, 'r' || range % 2 FROM range(1, 5);
                INSERT INTO suppliers SELECT range, nullif('c' || range % 3, 'c2') FROM range(5);
                INSERT INTO products SELECT range, nullif('k' || range % 7, 'k0'), range % 6, range * 0.37 FROM range(38);
                INSERT INTO stock SELECT a.range, b.range, hash(a.range, b.range) % 4, b.range % 2 FROM range(1, 5) a, range(35) b;""");
        insertReceipts(spreadReceiptCount, 0, HELD_DATE_COUNT);
        // A view by date is cached only if it has several rows for each aggregate row.
        insertReceipts(2400, 29, 4);
        database.execute("UPDATE sales SET day = NULL WHERE day = DATE '1970-01-01' + " + FIRST_DATE);
        for (String table : SITE_TABLES) {
            database.execute("CREATE TABLE held_%1$s AS FROM %1$s".formatted(table));
            for (int siteId = 1; siteId <= SITE_COUNT; siteId++) {
                SiteTable key = new SiteTable(siteId, table);
                segments.put(key, new ArrayList<>());
                for (int index = 0; index < (table.equals("sales") ? getSegmentCount(siteId) : 1); index++) {
                    segments.get(key).add(readRange(key, index));
                }
            }
        }
    }

    /** Changes a product's category in the next version. */
    void moveProduct(int product, String category) {
        database.execute("UPDATE products SET category = '%s' WHERE product = %d".formatted(category, product));
        changeVersions.put("products.category", version + 1);
    }

    /** Commits random changes, and replaces some segments. */
    Snapshot advance() {
        version++;
        insertReceipts(8, DATE_COUNT - 10, 10);
        insertReceipts(2, 0, DATE_COUNT);
        database.execute("""
                DELETE FROM sales WHERE hash(receipt, %1$d) %% 150 = 0 OR hash(receipt, product, %1$d) %% 500 = 0;
                UPDATE sales SET amount = amount - 7.5 WHERE hash(receipt, product, %1$d) %% 500 = 1;
                UPDATE sales SET customer = 3, product = 2 WHERE hash(receipt, product, %1$d) %% 900 = 2;
                UPDATE sales SET day = day + 10 WHERE hash(receipt, product, %1$d) %% 1500 = 3 AND site_id > 1;
                UPDATE sales SET channel = 'ch1', customer = NULL WHERE hash(receipt, product, %1$d) %% 300 = 4;
                UPDATE sales SET day = NULL WHERE hash(receipt, product, %1$d) %% 1500 = 5 AND site_id > 1;
                UPDATE sales SET ratio = if(ratio = 0, -ratio, ratio), delay = INTERVAL 24 HOURS WHERE hash(receipt, product, %1$d) %% 300 = 6;
                UPDATE stock SET on_hand = 3 - on_hand WHERE hash(site_id, product, %1$d) %% 40 = 0""".formatted(random.nextInt()));
        changeReferences();
        for (String table : SITE_TABLES) {
            SiteTable key = new SiteTable(1 + random.nextInt(SITE_COUNT), table);
            int index = random.nextInt(segments.get(key).size());
            database.execute("DELETE FROM held_%1$s WHERE %2$s; INSERT INTO held_%1$s FROM %1$s WHERE %2$s"
                    .formatted(table, getRangeSql(key, index)));
            segments.get(key).set(index, readRange(key, index));
        }
        Stream.concat(
                        Stream.of("held_sales", "held_stock"),
                        catalog.tables().stream().map(table -> table.name()))
                .forEach(table -> database.execute("CREATE TABLE %1$s_%2$d AS FROM %1$s".formatted(table, version)));
        Map<SiteTable, SiteRows> rows = new HashMap<>();
        segments.forEach(
                (key, held) -> rows.put(key, new SiteRows(List.copyOf(held), readChanges(key), IntRanges.ALL)));
        return new Snapshot(version, rows, Map.copyOf(changeVersions));
    }

    /** Returns a SELECT of the aggregate rows of some sites, from the site tables whose names have a prefix. */
    String getAggregateRowsSql(
            AggregateDefinition definition, IntRanges siteIds, IntRanges dates, Snapshot snapshot, String prefix) {
        UnaryOperator<String> tableSql = table -> !SITE_TABLES.contains(table)
                ? snapshot.getRelationSql(table)
                : "(FROM %s WHERE %s)"
                        .formatted(
                                snapshot.getRelationSql(prefix + table),
                                table.equals("sales") ? DateRanges.toPredicateSql(DAY, dates) : "true");
        String sourceSql = switch (definition.source()) {
            case Source.Table table ->
                "SELECT *, site_id AS \"$site\" FROM %s WHERE site_id IN %s"
                        .formatted(
                                tableSql.apply(table.name()),
                                siteIds.stream().boxed().toList());
            case Source.Derived derived ->
                siteIds.stream()
                        .mapToObj(siteId -> getDerivedSql(derived, siteId, tableSql))
                        .collect(Collectors.joining(" UNION ALL "));
        };
        // Only with a weight does the SQL count distinct values within each site.
        return "FROM (%s) WHERE row_count > 0"
                .formatted(Rollup.fromRows(definition, Segment.WEIGHT)
                        .toSql("(SELECT *, 1 AS \"$weight\" FROM (%s))".formatted(sourceSql), catalog, tableSql));
    }

    private static String getDerivedSql(Source.Derived derived, int siteId, UnaryOperator<String> tableSql) {
        return "SELECT *, %d AS \"$site\" FROM %s"
                .formatted(
                        siteId,
                        derived.toSql(table -> SITE_TABLES.contains(table)
                                ? "(FROM %s WHERE site_id = %d)".formatted(tableSql.apply(table), siteId)
                                : tableSql.apply(table)));
    }

    Segment readSegment(String sql, List<Column> columns, String dateName) {
        return readSegment(sql, columns, new SegmentWriter(columns, dateName), 1);
    }

    Segment readSegment(String sql, List<Column> columns, SegmentWriter writer, int blockCount) {
        for (int block = 0; block < blockCount; block++) {
            String blockSql =
                    blockCount == 1 ? sql : "FROM (%s) r WHERE hash(r) %% %d = %d".formatted(sql, blockCount, block);
            database.run(connection -> ChunkIo.exportBatches(
                    connection, blockSql, columns.stream().map(Column::type).toList(), writer::add));
            writer.finishBlock();
        }
        return writer.finish();
    }

    private void changeReferences() {
        changeReference(
                0.8,
                "products.category",
                "UPDATE products SET category = 'k%d' WHERE product = %d"
                        .formatted(random.nextInt(9), chooseProduct()));
        changeReference(
                0.6,
                "products.supplier",
                "UPDATE products SET supplier = %d WHERE product = %d".formatted(random.nextInt(8), chooseProduct()));
        changeReference(
                0.3,
                "products",
                "DELETE FROM products WHERE product = %1$d; INSERT OR REPLACE INTO products VALUES (39, 'k1', 1, %1$d)"
                        .formatted(random.nextInt(40)));
        changeReference(
                0.3,
                "sites.region",
                "UPDATE sites SET region = 'r%d' WHERE site_id = %d"
                        .formatted(random.nextInt(3), 1 + random.nextInt(SITE_COUNT)));
        changeReference(
                0.3,
                "suppliers.country",
                "UPDATE suppliers SET country = 'c%d' WHERE supplier = %d"
                        .formatted(random.nextInt(4), random.nextInt(5)));
    }

    /** Products 0 and 1 have half of the rows, and are chosen a quarter of the time. */
    private int chooseProduct() {
        int number = random.nextInt(52);
        return number < 40 ? number : number % 2;
    }

    private void changeReference(double probability, String unit, String sql) {
        if (random.nextDouble() < probability) {
            database.execute(sql);
            changeVersions.put(unit, version);
        }
    }

    /** Receipt numbers grow with the date at the sites with odd ids only. */
    private void insertReceipts(int count, int firstDay, int dayCount) {
        database.execute("""
                INSERT INTO sales
                SELECT site_id, receipt // 4 + site_id %% 2 * %6$d * (day - DATE '2024-01-01'), day,
                     day + to_seconds(CAST(h %% 86400 AS INTEGER)),
                    CASE WHEN h %% 3 > 0 THEN (h %% 83) * 1000000007 END, nullif('ch' || h %% 4, 'ch3'), product,
                    CASE WHEN product %% 5 = 0 THEN product + week(day) END, quantity, quantity * (product + 1) * 1.25,
                    CASE WHEN g %% 7 > 0 THEN g %% 3 END, CAST(['0', '-0', 'NaN', '0.25', NULL][CAST(g %% 5 + 1 AS INTEGER)] AS DOUBLE),
                    CASE WHEN g %% 997 = 0 THEN 100000000000000000000 ELSE g %% 9 * 10000000000000000 END, line,
                    CAST(['1 day', '24 hours', '5 minutes', NULL][CAST(g // 5 %% 4 + 1 AS INTEGER)] AS INTERVAL)
                FROM (
                    SELECT *, 1 + receipt %% 4 AS site_id, hash(receipt, %1$d) AS h, hash(h + line) AS g, g %% 40 * (g // 40 %% 2) + g // 80 %% 2 AS product,
                        CASE WHEN g %% 31 = 0 THEN -1 WHEN g %% 11 = 0 THEN g %% 1000 / 1000 ELSE 1 END AS quantity,
                        DATE '1970-01-01' + CAST(%4$d + h // 9 %% %5$d AS INTEGER) AS day
                    FROM range(%2$d, %2$d + %3$d) r(receipt), range(9) l(line) WHERE line <= h %% 9)""".formatted(
                        random.nextInt(), receiptCount, count, FIRST_DATE + firstDay, dayCount, spreadReceiptCount));
        receiptCount += count;
    }

    private Segment readRange(SiteTable key, int index) {
        return readSegment(
                "SELECT * EXCLUDE (site_id) FROM %s WHERE %s".formatted(key.table(), getRangeSql(key, index)),
                getColumns(key),
                key.siteId() < SITE_COUNT
                        ? new SegmentWriter(getColumns(key), catalog.getTable(key.table()))
                        : new SegmentWriter(getColumns(key), getDateName(key)),
                key.siteId() < SITE_COUNT ? 1 : 2);
    }

    private Segment readChanges(SiteTable key) {
        String namesSql = getColumns(key).stream()
                .map(column -> SqlText.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", "));
        String groupingSql = getColumns(key).stream()
                .map(column -> column.type().toGroupingSql(SqlText.quoteIdentifier(column.name())))
                .collect(Collectors.joining(", "));
        Segment changes = readSegment(
                """
                SELECT sum(weight), %1$s FROM (SELECT 1 AS weight, * FROM %2$s UNION ALL SELECT -1, * FROM held_%2$s)
                WHERE site_id = %3$d GROUP BY %4$s HAVING sum(weight) <> 0""".formatted(namesSql, key.table(), key.siteId(), groupingSql),
                Stream.concat(Stream.of(Segment.WEIGHT), getColumns(key).stream())
                        .toList(),
                getDateName(key));
        return changes.getRowCount() == 0 ? null : changes;
    }

    private static String getRangeSql(SiteTable key, int index) {
        int segmentCount = getSegmentCount(key.siteId());
        IntRanges dates = IntRanges.from(IntStream.range(0, HELD_DATE_COUNT)
                        .filter(day -> index
                                == (key.siteId() == 3 ? day / 3 % segmentCount : day * segmentCount / HELD_DATE_COUNT))
                        .map(day -> FIRST_DATE + day))
                .union(index == 0 ? IntRanges.of(DateRanges.NULL_DATE) : IntRanges.EMPTY);
        return "site_id = %d AND %s"
                .formatted(key.siteId(), getDateName(key) == null ? "true" : DateRanges.toPredicateSql(DAY, dates));
    }

    private static int getSegmentCount(int siteId) {
        return siteId == 3 ? 7 : siteId == 1 ? 2 : 3;
    }

    private List<Column> getColumns(SiteTable key) {
        return catalog.getTable(key.table()).columns().stream()
                .skip(1)
                .map(column -> new Column(column.name(), column.type()))
                .toList();
    }

    private static String getDateName(SiteTable key) {
        return key.table().equals("sales") ? "day" : null;
    }

    @Override
    public void close() {
        database.close();
    }
}
