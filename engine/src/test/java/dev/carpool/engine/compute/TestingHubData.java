package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.table.ChangeLog;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The data of {@link TestingEvaluatorBenchmark}: the segments of several copies of a generated chain's sites, with the
 * commits of a peak hour. A store, and a product that is drawn by its sales, are reassigned every 15 seconds.
 */
final class TestingHubData implements ReplicaSource {
    private static final Set<String> REFERENCE_TABLES =
            Set.of("sites", "products", "suppliers", "promotions", "calendar");
    private static final int COPY_ID_STEP = 1000;
    private static final int SEGMENT_ROWS = 150_000;
    private static final int OPEN_SECONDS_PER_DAY = 12 * 3600;
    static final int REASSIGNMENT_INTERVAL_S = 15;

    final Catalog catalog;
    final Database database;
    final IntRanges siteIds;
    final Map<SiteTable, List<Segment>> segments = new ConcurrentHashMap<>();

    private final Path dataDirectory;

    /** The second of each change, its weight, and the table's columns. */
    private final Map<SiteTable, ColumnBatch> changeLogs = new ConcurrentHashMap<>();

    private final Map<SiteTable, TableReplica> replicas = new HashMap<>();
    private volatile Map<Integer, SiteSnapshot> heads = Map.of();
    private long second;

    record SiteTable(int siteId, String table) {}

    /** The reference tables after some reassignments. */
    record References(long reassignmentCount) implements LookupTables {
        /** Each reassignment moves a store. The odd ones change a supplier, and the even ones a category. */
        private long findLastReassignment(String table, String column) {
            boolean isChangedByLast =
                    table.equals("sites") || column.equals("supplier_id") == (reassignmentCount % 2 == 1);
            return isChangedByLast ? reassignmentCount : Math.max(0, reassignmentCount - 1);
        }

        @Override
        public String getRelationSql(String table) {
            return switch (table) {
                case "products" -> """
                        (SELECT * REPLACE (if(step < %1$d AND step %% 2 = 0, 1 + product_id %% 50, supplier_id) AS supplier_id,
                            if(step < %1$d AND step %% 2 = 1, next_category, category) AS category,
                            if(step < %1$d AND step %% 2 = 1, next_subcategory, subcategory) AS subcategory,
                            if(step < %1$d AND step %% 2 = 1, next_department, department) AS department) FROM products)""".formatted(reassignmentCount);
                case "sites" ->
                    "(SELECT * REPLACE (if(hash(site_id) %% 600 < %d, next_cluster, store_cluster) AS store_cluster) FROM sites)"
                            .formatted(reassignmentCount);
                default -> table;
            };
        }

        @Override
        public long getLastChangeVersion(String table, String column) {
            return Set.of(
                                    "products.supplier_id",
                                    "products.category",
                                    "products.subcategory",
                                    "products.department",
                                    "sites.store_cluster")
                            .contains(table + "." + column)
                    ? 1 + findLastReassignment(table, column)
                    : 1;
        }
    }

    /** Segment files in workDirectory are reused. */
    TestingHubData(Path dataDirectory, Path workDirectory, int copyCount) throws IOException {
        this.dataDirectory = dataDirectory;
        catalog = SchemaParser.parse(
                Files.readString(dataDirectory.resolve("schema.sql")), REFERENCE_TABLES, Settings.EMPTY);
        database = Database.open(new Database.Options(null, 1, 8192, workDirectory.resolve("spill")));
        database.run(PostgresFunctions::install);
        REFERENCE_TABLES.forEach(table ->
                database.execute("CREATE TABLE %s AS FROM %s".formatted(table, getFileSql(new SiteTable(0, table)))));
        database.execute("""
                CREATE OR REPLACE TABLE sites AS
                SELECT sites.* REPLACE (CAST(site_id + %d * range AS INTEGER) AS site_id), lead(store_cluster) OVER (ORDER BY range, site_id) AS next_cluster FROM sites, range(%d);
                CREATE OR REPLACE TABLE products AS
                SELECT *, row_number() OVER w - 1 AS step, lead(category) OVER w AS next_category,
                    lead(subcategory) OVER w AS next_subcategory, lead(department) OVER w AS next_department
                FROM products LEFT JOIN (SELECT product_id, count(*) AS sale_count FROM %s GROUP BY 1) USING (product_id)
                WINDOW w AS (ORDER BY -ln((1 + hash(product_id) %% 1000000) / 1e6) / sale_count)""".formatted(COPY_ID_STEP, copyCount, getFileSql(new SiteTable(1, "sales"))));
        siteIds = IntRanges.from(database.query("SELECT site_id FROM sites", row -> row.getInt(1)).stream()
                .mapToInt(siteId -> siteId));
        siteIds.stream()
                .boxed()
                .flatMap(siteId -> catalog.tables().stream().map(table -> new SiteTable(siteId, table.name())))
                .filter(key -> Files.exists(getFile(key)))
                .toList()
                .parallelStream()
                .forEach(key -> {
                    segments.put(key, mapSegments(key, workDirectory.resolve(key.siteId() + "-" + key.table())));
                    changeLogs.put(key, createChangeLog(key));
                });
    }

    /** Appends the commits up to a time since the start to the logs, and returns the version, which is the time plus 1. */
    long advance(long newSecond) {
        Map<Integer, Map<String, TableReplica>> tablesBySite = new HashMap<>();
        siteIds.stream()
                .forEach(siteId -> catalog.tables().stream()
                        .filter(table -> !table.isReference())
                        .forEach(table -> {
                            SiteTable key = new SiteTable(siteId, table.name());
                            TableReplica replica = replicas.computeIfAbsent(key, this::createReplica);
                            ColumnBatch log = changeLogs.getOrDefault(key, new ColumnBatch(0, List.of()));
                            int[] rows = IntStream.range(0, log.rowCount())
                                    .filter(row -> {
                                        long rowSecond = ((ColumnVector.Longs)
                                                        log.columns().getFirst())
                                                .get(row);
                                        return rowSecond >= second && rowSecond < newSecond;
                                    })
                                    .toArray();
                            if (rows.length > 0) {
                                List<ColumnVector> vectors =
                                        new ArrayList<>(log.selectRows(rows).columns());
                                vectors.set(
                                        0,
                                        ColumnVector.Longs.of(Arrays.stream(rows)
                                                .mapToLong(_ -> newSecond + 1)
                                                .toArray()));
                                replica = replica.withLog(
                                        replica.getLog()
                                                .appendRows(
                                                        table,
                                                        second + 1,
                                                        getColumnNames(key),
                                                        List.of(new ColumnBatch(rows.length, vectors))),
                                        newSecond + 1);
                                replicas.put(key, replica);
                            }
                            replica.findChanges(table, newSecond + 1);
                            tablesBySite
                                    .computeIfAbsent(siteId, _ -> new HashMap<>())
                                    .put(table.name(), replica);
                        }));
        second = newSecond;
        heads = tablesBySite.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        entry -> new SiteSnapshot(
                                entry.getKey(), 1, second + 1, MergeIntervals.EMPTY, entry.getValue())));
        return second + 1;
    }

    @Override
    public List<IntRanges> getShards() {
        return List.of(siteIds);
    }

    @Override
    public SiteSnapshot findSite(int siteId, long version) {
        SiteSnapshot head = heads.get(siteId);
        return new SiteSnapshot(
                siteId, 1, Math.min(version, head.version()), head.version(), head.merges(), head.tables());
    }

    @Override
    public References findReferences(long version) {
        return new References(version / REASSIGNMENT_INTERVAL_S);
    }

    /** The segments extend to the next one, and an empty one stands for a table without a file. */
    private TableReplica createReplica(SiteTable key) {
        List<Segment> held = segments.getOrDefault(key, List.of());
        List<Segment> rows = held.isEmpty()
                ? List.of(Segment.of(getColumns(key), findDateName(key).orElse(null), List.of()))
                : held;
        IntUnaryOperator getStart = index -> index == 0
                ? Integer.MIN_VALUE
                : index == rows.size()
                        ? Integer.MAX_VALUE
                        : rows.get(index).getDateRuns(0).getDate(0);
        return new TableReplica(
                IntStream.range(0, rows.size())
                        .mapToObj(index -> new ColumnSegment(
                                IntRanges.range(getStart.applyAsInt(index), getStart.applyAsInt(index + 1)),
                                1,
                                rows.get(index)))
                        .toList(),
                ChangeLog.EMPTY.appendRows(catalog.getTable(key.table()), 0, getColumnNames(key), List.of()),
                1);
    }

    private List<String> getColumnNames(SiteTable key) {
        return getColumns(key).stream().map(Column::name).toList();
    }

    private List<Segment> mapSegments(SiteTable key, Path directory) {
        try {
            if (!Files.exists(directory)) {
                writeSegments(key, Files.createDirectories(directory));
            }
            List<Segment> mapped = new ArrayList<>();
            while (Files.exists(directory.resolve(Integer.toString(mapped.size())))) {
                try (FileChannel channel = FileChannel.open(directory.resolve(Integer.toString(mapped.size())))) {
                    mapped.add(Segment.open(
                            channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto())));
                }
            }
            return mapped;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeSegments(SiteTable key, Path directory) throws IOException {
        String daySql = findDateName(key)
                .map(name -> "(" + name + " - DATE '1970-01-01')")
                .orElse("0");
        long dayCount = database.queryLong("SELECT greatest(1, round(%d * count(DISTINCT %s) / count(*))) FROM %s"
                .formatted(SEGMENT_ROWS, daySql, getFileSql(key)));
        List<Integer> starts = database.query(
                "SELECT DISTINCT %s // %d * %2$d FROM %s ORDER BY 1".formatted(daySql, dayCount, getFileSql(key)),
                row -> row.getInt(1));
        for (int index = 0; index < starts.size(); index++) {
            IntRanges dates = IntRanges.range(starts.get(index), starts.get(index) + (int) dayCount);
            SegmentWriter writer = new SegmentWriter(getColumns(key), catalog.getTable(key.table()));
            writer.add(readRows(
                    key,
                    0,
                    "SELECT * EXCLUDE (site_id) FROM %s WHERE %s"
                            .formatted(
                                    getFileSql(key),
                                    findDateName(key)
                                            .map(name -> DateRanges.toPredicateSql(
                                                    new ColumnSchema(name, SqlType.DATE, false), dates))
                                            .orElse("true"))));
            Files.write(
                    directory.resolve(Integer.toString(index)),
                    writer.finish().getBytes().toArray(ValueLayout.JAVA_BYTE));
        }
    }

    /** The last day's receipts recur on the next. One commit in 30 voids or corrects an older receipt, mostly a recent one. */
    private ColumnBatch createChangeLog(SiteTable key) {
        return switch (key.table()) {
            case "sales" -> readRows(key, 2, """
                    WITH last_day AS (FROM %1$s WHERE sale_date = (SELECT max(sale_date) FROM %1$s)),
                    ids AS (SELECT min(receipt_id) AS first_id, count(DISTINCT receipt_id) AS id_count FROM last_day),
                    steps AS (SELECT *, unnest(range(id_count // 30)) AS step FROM ids),
                    old AS (
                        SELECT min(step) AS step, min(step * 30 * %2$d // id_count) AS second,
                            first_id - CAST(id_count * (pow(first_id / id_count, hash(step, %3$d) %% 1000 / 1000) - 1) AS BIGINT) - 1 AS receipt_id
                        FROM steps GROUP BY 3)
                    SELECT (receipt_id - first_id) * %2$d // id_count, 1, s.* EXCLUDE (site_id)
                        REPLACE (receipt_id + id_count AS receipt_id, sale_date + 1 AS sale_date, sold_at + INTERVAL 1 DAY AS sold_at)
                    FROM last_day s, ids
                    UNION ALL
                    SELECT second, weight, s.* EXCLUDE (site_id) REPLACE (cost_amount + weight + 1 AS cost_amount)
                    FROM %1$s s JOIN old USING (receipt_id), (VALUES (-1), (1)) w(weight) WHERE weight < 0 OR step %% 4 > 0""".formatted(getFileSql(key), OPEN_SECONDS_PER_DAY, key.siteId()));
            case "stock" -> readRows(key, 2, """
                    SELECT hash(product_id) %% %d, weight, s.* EXCLUDE (site_id) REPLACE (on_hand - (weight + 1) // 2 AS on_hand)
                    FROM %s s, (VALUES (-1), (1)) w(weight)""".formatted(2 * OPEN_SECONDS_PER_DAY, getFileSql(key)));
            default -> new ColumnBatch(0, List.of());
        };
    }

    private ColumnBatch readRows(SiteTable key, int leadingIntegerCount, String sql) {
        List<SqlType> types = Stream.concat(
                        Collections.nCopies(leadingIntegerCount, SqlType.BIGINT).stream(),
                        getColumns(key).stream().map(Column::type))
                .toList();
        List<ColumnBatch> batches = new ArrayList<>();
        database.run(connection -> ChunkIo.exportBatches(connection, sql, types, batches::add));
        return ColumnBatches.concatenate(batches);
    }

    private List<Column> getColumns(SiteTable key) {
        return catalog.getTable(key.table()).columns().stream()
                .filter(column -> !Set.of("site_id", "line_number").contains(column.name()))
                .map(column -> new Column(column.name(), column.type()))
                .toList();
    }

    private Optional<String> findDateName(SiteTable key) {
        return catalog.getTable(key.table()).findDateColumn().map(ColumnSchema::name);
    }

    private Path getFile(SiteTable key) {
        return dataDirectory.resolve("site_%d/%s.parquet".formatted(key.siteId() % COPY_ID_STEP, key.table()));
    }

    /** Each copy has customers of its own. */
    private String getFileSql(SiteTable key) {
        return "(SELECT * %s FROM read_parquet(%s))"
                .formatted(
                        key.table().equals("sales")
                                ? "EXCLUDE (line_number) REPLACE (customer_id + %d AS customer_id)"
                                        .formatted(key.siteId() / COPY_ID_STEP)
                                : "",
                        SqlText.quoteLiteral(getFile(key).toString()));
    }
}
