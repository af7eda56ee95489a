package dev.carpool.site.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.site.reference.ReferenceView;
import dev.carpool.site.segment.SegmentLimits;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.site.segment.SiteSegments;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.storage.replica.HistorySchema;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.Transaction;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ReferenceProjection;
import dev.carpool.transport.protocol.TransferKey;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A site of random sales, with NULLs, negative amounts and products that do not exist, and random definitions over it. */
final class TestingScanSite implements AutoCloseable {
    static final Source SALES = new Source.Table("sales");
    static final Column PRODUCT = new Column("product_id", SqlType.INTEGER);
    static final Column CHANNEL = new Column("channel", SqlType.TEXT);
    static final Column AMOUNT = new Column("amount", SqlType.numeric(14, 2));
    static final Expression CATEGORY = new Lookup("products", "category", List.of(PRODUCT), SqlType.INTEGER);
    static final Column DATE = new Column("sale_date", SqlType.DATE);
    static final Column RECEIPT = new Column("receipt_id", SqlType.INTEGER);
    private static final List<Column> TOP_COLUMNS = List.of(PRODUCT, new Column("total", SqlType.numeric(38, 2)));

    /** A site-local subquery that can read partial sums from a base aggregate. */
    static final AggregateDefinition TOP_PRODUCTS = new AggregateDefinition(
            new Source.Derived(
                    """
                    SELECT product_id, CAST(coalesce(sum(amount), 0) AS DECIMAL(38,2)) FROM "sales" WHERE site_id = 1
                    GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 30""",
                    TOP_COLUMNS,
                    Map.of("sales", List.of("amount", "product_id", "site_id")),
                    new Source.DatedInput("sales", List.of(), List.of("amount")),
                    30),
            List.of(),
            List.copyOf(TOP_COLUMNS),
            List.of());

    static final Catalog CATALOG = SchemaParser.parse("""
            CREATE TABLE products (product_id integer PRIMARY KEY, category integer);
            CREATE TABLE stock (site_id integer NOT NULL, product_id integer NOT NULL, on_hand integer,
                PRIMARY KEY (site_id, product_id));
            CREATE TABLE sales (site_id integer NOT NULL, receipt_id integer NOT NULL, line_number integer NOT NULL,
                sale_date date NOT NULL, sold_at timestamp, product_id integer, customer_id integer, channel text,
                amount numeric(14, 2), PRIMARY KEY (site_id, receipt_id, line_number));
            """, Set.of("products"), Settings.EMPTY);
    /** A partition has two dates, a date two blocks, a period three dates, and the log 5,000 rows. */
    private static final SegmentLimits LIMITS = new SegmentLimits(1000, 7000, 140_000, 1 << 20, 500_000, 1000, 3, 1, 3);

    private static final int DAY_COUNT = 6;
    private static final int RECEIPT_COUNT = 6000;
    private static final int PRODUCT_COUNT = 40;
    private static final List<String> CHANNELS = List.of("till", "self-checkout terminal", "self-checkout scanner");
    private static final Column CUSTOMER = new Column("customer_id", SqlType.INTEGER);
    static final Expression HOUR = new Call(
            "extract_hour",
            "CAST(date_part('hour', {0}) AS INTEGER)",
            List.of(new Column("sold_at", SqlType.TIMESTAMP)),
            SqlType.INTEGER,
            false);
    private static final Expression IS_THIRD_DAY = compare(DATE, "=", "1970-01-03");
    private static final List<Expression> KEYS = List.of(DATE, CATEGORY, CHANNEL, AggregateRows.SITE, HOUR, PRODUCT);
    private static final List<Expression> CONJUNCTS = List.of(
            Expressions.isNotNull(new Lookup("products", "product_id", List.of(PRODUCT), SqlType.INTEGER)),
            compare(CATEGORY, "=", "1"),
            compare(CHANNEL, "<>", "till"),
            compare(AMOUNT, "<", "0"),
            compare(new Lookup("stock", "on_hand", List.of(AggregateRows.SITE, PRODUCT), SqlType.INTEGER), ">", "0"));
    private static final List<Measure> ADDITIVE_MEASURES = List.of(
            Measure.of(Measure.Kind.SUM, AMOUNT),
            new Measure(Measure.Kind.SUM, List.of(AMOUNT), List.of(IS_THIRD_DAY, compare(CATEGORY, "=", "0"))),
            new Measure(Measure.Kind.COUNT, List.of(), List.of(Expressions.isNotNull(AMOUNT))),
            new Measure(Measure.Kind.COUNT, List.of(), List.of(Expressions.isNotNull(CUSTOMER))));
    private static final List<Measure> OTHER_MEASURES = List.of(
            Measure.of(Measure.Kind.MAX, AMOUNT),
            Measure.of(Measure.Kind.MAX, CHANNEL),
            new Measure(Measure.Kind.COUNT_DISTINCT, List.of(RECEIPT), List.of(compare(CATEGORY, "=", "1"))),
            new Measure(Measure.Kind.MIN, List.of(AMOUNT), List.of(IS_THIRD_DAY)),
            Measure.of(Measure.Kind.COUNT_DISTINCT, RECEIPT),
            Measure.of(Measure.Kind.COUNT_DISTINCT, CUSTOMER));

    private final Random random = new Random(1);
    private final Path directory;
    private final long poolBytes;
    private Database database;
    private VersionedStore store;
    private SiteSegments segments;
    private SiteScanner scanner;
    private HistoryTable products;
    private final NavigableMap<Long, Integer> movedProductIds = new TreeMap<>();

    /** A transfer and its outcome. */
    final class Task implements ScanTask {
        final TransferKey key;
        final ScanRoute route;
        final List<byte[]> chunks = new ArrayList<>();
        boolean isDone;
        boolean isShared;
        RuntimeException error;

        Task(TransferKey key) {
            this.key = key;
            this.route = scanner.findRoute(getIncarnation(), key);
        }

        @Override
        public long getIncarnation() {
            return store.getIncarnation();
        }

        @Override
        public TransferKey getKey() {
            return key;
        }

        @Override
        public ReferenceView getReferences() {
            long lastChangeVersion = Objects.requireNonNullElse(movedProductIds.floorKey(key.getLaterVersion()), 1L);
            return new ReferenceView(
                    CATALOG,
                    ReferenceProjection.findAll(key.definition(), CATALOG).stream()
                            .map(projection -> new ReferenceView.Part(projection, products, lastChangeVersion))
                            .toList());
        }

        @Override
        public boolean isAbandoned() {
            return false;
        }

        @Override
        public void complete(Consumer<Consumer<byte[]>> producer) {
            isDone = true;
            producer.accept(chunks::add);
        }
    }

    TestingScanSite(Path directory) {
        this(directory, 16 << 20);
    }

    TestingScanSite(Path directory, long poolBytes) {
        this.poolBytes = poolBytes;
        this.directory = directory;
        openStore();
    }

    static Expression compare(Expression value, String operator, String literal) {
        return new Call(
                operator,
                "({0} " + operator + " {1})",
                List.of(value, new Literal(literal, value.type())),
                SqlType.BOOLEAN,
                false);
    }

    void restart() {
        close();
        openStore();
    }

    boolean isDateProven(long version) {
        return scanner.getDependencies().isProven("sales", List.of("receipt_id"), List.of("sale_date"), version);
    }

    long getIncarnation() {
        return store.getIncarnation();
    }

    /** The warm-up adds its tasks to {@code finishedTasks}. */
    ScanWarmUp createWarmUp(List<Task> finishedTasks) {
        return new ScanWarmUp(CATALOG, segments, scanner, keys -> {
            List<Task> tasks = keys.stream().map(Task::new).toList();
            runTasks(tasks);
            finishedTasks.addAll(tasks);
        });
    }

    Database getDatabase() {
        return database;
    }

    VersionedStore getStore() {
        return store;
    }

    SegmentedTable getSales() {
        return segments.findTable("sales").orElseThrow();
    }

    /** Gives all sales one amount without a commit, as the backfill of a column that differs from its source does. */
    void refillAmounts(String amount) {
        TableSchema sales = CATALOG.getTable("sales");
        store.createColumnFiller().fillConstant(sales, sales.getColumn("amount"), amount);
        store.createColumnFiller().markReadable("sales", "amount", ColumnStates.Status.FILLED, 0);
    }

    long deleteLine(int receiptId, int lineNumber) {
        List<String> values = Arrays.asList(
                "1", Integer.toString(receiptId), Integer.toString(lineNumber), null, null, null, null, null, null);
        return commit(List.of(new Change("sales", Change.Operation.DELETE, values)));
    }

    /** Adds equal sales whose sum has more than 18 digits. */
    long addLargeSales() {
        return commit(IntStream.range(10, 10_100)
                .mapToObj(Integer::toString)
                .map(line -> new Change(
                        "sales",
                        Change.Operation.UPSERT,
                        Arrays.asList(
                                "1",
                                "3",
                                line,
                                "1970-01-01",
                                "1970-01-01 00:03:00",
                                "1",
                                null,
                                "till",
                                "999999999999.00")))
                .toList());
    }

    /** Adds receipts of one line each, on the second date. */
    long addReceipts(int count) {
        return commit(IntStream.range(0, count)
                .mapToObj(index -> createSale(RECEIPT_COUNT + index, LocalDate.ofEpochDay(1)))
                .toList());
    }

    /** Adds a receipt of one line. */
    long addReceipt() {
        return commit(List.of(createSale(RECEIPT_COUNT + random.nextInt(1_000_000), LocalDate.ofEpochDay(1))));
    }

    void runMaintenance() {
        scanner.getDependencies().maintainProofs(1000);
        segments.runMaintenance();
    }

    /** Inserts, replaces and deletes sales, and changes the stock. A receipt keeps its date. */
    long commitChanges(int count) {
        List<Change> changes = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            changes.add(createSale(random.nextInt(RECEIPT_COUNT), null));
        }
        String product = Integer.toString(random.nextInt(PRODUCT_COUNT));
        changes.add(new Change("stock", Change.Operation.UPSERT, Arrays.asList("1", product, chooseValue(-1, 3))));
        return commit(changes);
    }

    /** Adds a line to receipt 3, with the values that the receipt determines. */
    long addLine() {
        List<String> values = Arrays.asList(
                "1", "3", "7", "1970-01-01", "1970-01-01 00:03:00", "1", null, "self-checkout terminal", "-2");
        return commit(List.of(new Change("sales", Change.Operation.UPSERT, values)));
    }

    /** Adds a line on another date to a receipt. */
    long splitReceipt(int receiptId) {
        return commit(List.of(createSale(receiptId, LocalDate.ofEpochDay(DAY_COUNT))));
    }

    /** Moves one of the first 36 products to the next category, at a version that also changes sales. */
    long moveProduct(int productId, int changeCount) {
        long version = commitChanges(changeCount);
        movedProductIds.put(version, productId);
        addMove(version, productId);
        return version;
    }

    /** Returns the number of receipts by their number of lines in category 1, and the total of those lines. */
    static AggregateDefinition defineBaskets(boolean isDaily) {
        Column lineCount = new Column("line_count", SqlType.BIGINT);
        Column total = new Column("total", SqlType.numeric(38, 2));
        AggregateDefinition byReceipt = new AggregateDefinition(
                SALES,
                List.of(compare(CATEGORY, "=", "1")),
                List.of(RECEIPT),
                List.of(Measure.of(Measure.Kind.SUM, AMOUNT), Measure.of(Measure.Kind.MIN, DATE)));
        Source receipts = new Source.Derived(
                """
                SELECT min(sale_date), count(*), CAST(coalesce(sum(amount), 0) AS DECIMAL(38,2))
                FROM "sales" JOIN "products" USING (product_id) WHERE category = 1 GROUP BY receipt_id""",
                List.of(DATE, lineCount, total),
                Map.of(
                        "sales",
                        List.of("amount", "product_id", "receipt_id", "sale_date"),
                        "products",
                        List.of("category", "product_id")),
                new Source.DatedInput("sales", List.of("receipt_id")),
                Long.MAX_VALUE,
                new Source.Structure(
                        new Source.Grouping(
                                byReceipt,
                                List.of(),
                                List.of(
                                        AggregateRows.getMeasureColumn(byReceipt, 1),
                                        AggregateRows.ROW_COUNT,
                                        AggregateRows.getMeasureColumn(byReceipt, 0))),
                        List.of()));
        return new AggregateDefinition(
                receipts,
                List.of(),
                isDaily ? List.of(DATE, lineCount) : List.of(lineCount),
                List.of(Measure.of(Measure.Kind.SUM, total)));
    }

    /** Deletes nine tenths of the lines of product 30, which leaves about 45. */
    long makeRareProduct() {
        List<Change> changes = new ArrayList<>();
        try (StoreReader reader = store.openReader(1)) {
            String sql = "FROM %s WHERE product_id = 30 AND receipt_id %% 10 <> 0"
                    .formatted(reader.getSnapshotSql("sales", reader.getAppliedVersion()));
            database.query(sql, row -> Database.getTexts(row, 1))
                    .forEach(values -> changes.add(new Change("sales", Change.Operation.DELETE, values)));
        }
        return commit(changes);
    }

    AggregateDefinition chooseDefinition() {
        List<Measure> measures = new ArrayList<>(chooseSubset(ADDITIVE_MEASURES, 2));
        if (random.nextInt(5) < 2) {
            measures.add(OTHER_MEASURES.get(random.nextInt(OTHER_MEASURES.size())));
        }
        return new AggregateDefinition(SALES, chooseSubset(CONJUNCTS, 5), chooseSubset(KEYS, 5), measures);
    }

    IntRanges chooseDates() {
        return random.nextInt(5) == 0 ? IntRanges.ALL : IntRanges.from(random.ints(4, 0, DAY_COUNT + 2));
    }

    Task createTask(AggregateDefinition definition, IntRanges dates, long fromVersion, long toVersion) {
        return new Task(new TransferKey(definition, dates, fromVersion, toVersion, TransferKey.ReferenceStamp.NONE));
    }

    /** Runs each batch, and then each task that is left by itself. */
    void runTasks(List<Task> tasks) {
        Map<ScanRoute.Batch, List<ScanTask>> batches = new LinkedHashMap<>();
        tasks.stream()
                .filter(task -> task.route.batch() != null)
                .forEach(task -> batches.computeIfAbsent(task.route.batch(), _ -> new ArrayList<>())
                        .add(task));
        batches.forEach((batch, members) -> database.run(connection -> scanner.scanBatch(connection, batch, members)));
        for (Task task : tasks) {
            task.isShared = task.isDone;
            try {
                if (!task.isDone) {
                    database.run(connection -> scanner.scanAlone(connection, task));
                }
            } catch (RuntimeException e) {
                task.error = e;
            }
        }
    }

    void verifyAggregateRows(Task task) {
        TransferKey key = task.key;
        assertThat(task.error).isNull();
        try (StoreReader reader = store.openReader(1);
                ChunkScan aggregateRows = ChunkScan.open(AggregateRows.getColumns(key.definition()), task.chunks)) {
            String expectedSql = database.call(connection -> {
                ScanInputs inputs =
                        new ScanInputs(connection, 1, CATALOG, key.definition(), reader, task.getReferences());
                String newSql = inputs.getSnapshotAggregateRowsSql(key.toVersion(), key.dates());
                return key.isDiff()
                        ? new AggregateRowAlgebra(key.definition())
                                .getDiffSql(inputs.getSnapshotAggregateRowsSql(key.fromVersion(), key.dates()), newSql)
                        : newSql;
            });
            assertThat(queryRows("FROM " + aggregateRows.getRelationSql()))
                    .as("%s, %s", task.route, key)
                    .isEqualTo(queryRows(expectedSql));
        }
    }

    @Override
    public void close() {
        scanner.close();
        store.close();
        database.close();
    }

    private void openStore() {
        database = Database.open(new Database.Options(directory.resolve("site.duckdb"), 1, 512, null));
        store = VersionedStore.open(database, StoreOptions.of(directory, 1, CATALOG), (connection, table) -> {
            table.insertInitialRows(
                    connection,
                    table.getSchema().name().equals("stock")
                            ? "(SELECT 1 AS site_id, range AS product_id, range % 3 AS on_hand FROM range(30))"
                            : """
                            (SELECT 1 AS site_id, range // 3 AS receipt_id, range %% 3 AS line_number,
                                DATE '1970-01-01' + CAST(receipt_id * %d // %d AS INTEGER) AS sale_date,
                                sale_date + to_minutes(receipt_id %% 200) AS sold_at,
                                nullif(hash(range) %% %d, 7) AS product_id,
                                CASE WHEN receipt_id %% 3 > 0 THEN hash(receipt_id) %% 3000 END AS customer_id,
                                ['till', 'self-checkout terminal'][receipt_id %% 2 + 1] AS channel,
                                nullif(CAST(hash(range, 1) %% 60 AS INTEGER) - 5, 9) AS amount
                            FROM range(%d))""".formatted(DAY_COUNT, RECEIPT_COUNT, PRODUCT_COUNT, 3 * RECEIPT_COUNT));
        });
        products =
                database.call(connection -> new HistorySchema(database).createTable(connection, getProductColumns()));
        addProductChanges(
                "(SELECT 1 AS \"$version\", 1 AS \"$weight\", range AS product_id, range % 3 AS category FROM range(36))");
        movedProductIds.forEach(this::addMove);
        segments = new SiteSegments(
                database,
                store,
                new SiteSegments.Options(CATALOG, directory.resolve("segments"), LIMITS, () -> false),
                () -> {});
        scanner = new SiteScanner(
                database,
                CATALOG,
                store,
                segments,
                new KeyDictionaries(segments::findStatistics, 0),
                new SiteScanner.Options(1, Compression.FAST, 2, poolBytes, NativeMemoryGuard.create(512)));
    }

    private void addMove(long version, int productId) {
        int category = productId % 3
                + Collections.frequency(movedProductIds.headMap(version).values(), productId);
        addProductChanges(
                "(FROM (VALUES (%1$d, -1, %2$d, %3$d), (%1$d, 1, %2$d, %3$d + 1)) t(\"$version\", \"$weight\", product_id, category))"
                        .formatted(version, productId, category));
    }

    private void addProductChanges(String signedSql) {
        List<byte[]> chunks = HistoryTable.exportNetChanges(database, signedSql, getProductColumns(), Compression.FAST);
        database.run(connection -> products.applyChanges(connection, chunks, 0));
    }

    private static List<ColumnSchema> getProductColumns() {
        return CATALOG.getTable("products").columns();
    }

    private long commit(List<Change> changes) {
        long version = store.getCommitter().commit(new Transaction(null, 0, changes));
        store.closeVersion(version);
        return version;
    }

    private Change createSale(int receiptId, LocalDate otherDate) {
        LocalDate date =
                otherDate != null ? otherDate : LocalDate.ofEpochDay((long) receiptId * DAY_COUNT / RECEIPT_COUNT);
        boolean isDelete = otherDate == null && random.nextInt(3) == 0;
        Stream<String> values = Stream.of(
                "1",
                Integer.toString(receiptId),
                Integer.toString(otherDate != null ? 9 : random.nextInt(4)),
                date.toString(),
                random.nextInt(20) == 0 ? null : "%s 0%d:30:00".formatted(date, random.nextInt(5)),
                chooseValue(0, PRODUCT_COUNT),
                chooseValue(0, 3000),
                random.nextInt(20) == 0 ? null : CHANNELS.get(random.nextInt(CHANNELS.size())),
                chooseValue(-9, 70));
        return new Change("sales", isDelete ? Change.Operation.DELETE : Change.Operation.UPSERT, values.toList());
    }

    private String chooseValue(int origin, int bound) {
        return random.nextInt(10) == 0 ? null : Integer.toString(random.nextInt(origin, bound));
    }

    private <T> List<T> chooseSubset(List<T> values, int inverseProbability) {
        return values.stream()
                .filter(_ -> random.nextInt(inverseProbability) == 0)
                .toList();
    }

    private List<List<String>> queryRows(String sql) {
        return database.query("FROM (%s) ORDER BY ALL".formatted(sql), row -> Database.getTexts(row, 1));
    }
}
