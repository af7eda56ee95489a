package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The sites and reference tables of {@link TestingRollupBenchmark}. Every site has the sales of store 1 of a generated
 * chain, and repeats 7 lines of the last day in each version, which is a peak hour's rate.
 */
final class TestingChain implements SiteGateway, ReferenceStore {
    private static final Set<String> REFERENCE_TABLES =
            Set.of("sites", "products", "suppliers", "promotions", "calendar");
    private static final int LINES_PER_VERSION = 7;
    private static final String COVER_SQL = """
            SELECT sale_date, product_id, promotion_id, channel,
                sum(quantity), sum(net_amount), sum(discount_amount), sum(cost_amount)
            FROM sales GROUP BY 1, 2, 3, 4""";
    private static final QueryContext CONTEXT = new QueryContext(0, "UTC", List.of());

    final Catalog catalog;
    final Database database;
    final AggregateDefinition cover;

    /** The chunks are in the format between hubs, so that loading them does not measure the site links' decoder. */
    final List<byte[]> coverChunks = new ArrayList<>();

    private final IntRanges sites;
    private final String salesSql;
    private final IntRanges lastDay;
    private final SqlCompiler compiler;
    private final Map<String, List<byte[]>> chunksBySql = new ConcurrentHashMap<>();
    private volatile long moveVersion = Long.MAX_VALUE;

    TestingChain(Path data, Path directory, int siteCount) throws IOException {
        catalog = SchemaParser.parse(Files.readString(data.resolve("schema.sql")), REFERENCE_TABLES, Settings.EMPTY);
        database = Database.open(new Database.Options(null, 1, 12_288, directory.resolve("spill")));
        database.run(PostgresFunctions::install);
        sites = IntRanges.range(1, siteCount + 1);
        salesSql = "read_parquet(%s)".formatted(SqlText.quoteLiteral(data + "/site_1/sales.parquet"));
        REFERENCE_TABLES.forEach(table -> database.execute("CREATE TABLE %s AS FROM read_parquet(%s)"
                .formatted(table, SqlText.quoteLiteral(data + "/site_0/" + table + ".parquet"))));
        database.execute("""
                CREATE TABLE moved_products AS
                SELECT * REPLACE (supplier_id + (product_id = 77)::INTEGER AS supplier_id) FROM products""");
        database.execute("CREATE TABLE last_sales AS FROM %1$s WHERE sale_date = (SELECT max(sale_date) FROM %1$s)"
                .formatted(salesSql));
        lastDay = IntRanges.of((int) database.queryLong("SELECT max(sale_date) - DATE '1970-01-01' FROM last_sales"));
        compiler = new SqlCompiler(catalog);
        cover = compile(COVER_SQL).getFirst().definition();
        encodeCover();
    }

    List<Fragment> compile(String sql) {
        return compiler.compile(sql, CONTEXT).fragments();
    }

    private void encodeCover() {
        String sql = Rollup.fromRows(cover, null).toSql(salesSql, catalog, table -> table);
        database.execute("SET threads = 8");
        long cellCount = database.call(
                connection -> ChunkIo.exportCells(connection, sql, cover, Compression.FAST, coverChunks::add));
        database.execute("SET threads = 1");
        System.out.printf("cells: %d at each of %d sites%n", cellCount, sites.getSize());
    }

    void moveProduct(long version) {
        moveVersion = version;
    }

    @Override
    public IntRanges getConnectedSites() {
        return sites;
    }

    @Override
    public Map<Integer, Map<String, TableStatistics>> getStatistics() {
        return Map.of();
    }

    @Override
    public CompletableFuture<SiteAdvance> advance(
            int siteId,
            long fromVersion,
            long toVersion,
            Map<String, List<String>> changeColumns,
            List<Long> queryIds) {
        List<byte[]> chunks = List.of();
        List<String> columns = changeColumns.get("sales");
        if (columns != null && fromVersion < toVersion) {
            String columnsSql = columns.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(", "));
            List<SqlType> types = Stream.concat(
                            Stream.of(SqlType.BIGINT, SqlType.BIGINT),
                            columns.stream()
                                    .map(name -> catalog.getTable("sales")
                                            .getColumn(name)
                                            .type()))
                    .toList();
            chunks = export(
                    "SELECT commit_version, 1, %s FROM %s"
                            .formatted(columnsSql, selectNewLines(fromVersion, toVersion)),
                    types);
        }
        return CompletableFuture.completedFuture(new SiteAdvance(
                1,
                toVersion,
                System.nanoTime(),
                fromVersion < toVersion ? Map.of("sales", new TableChanges(lastDay, chunks)) : Map.of()));
    }

    @Override
    public CompletableFuture<Transfer> fetchColumns(int siteId, ColumnRequest request, List<Long> queryIds) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ColumnCosts> getColumnCosts(int siteId, String table) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Transfer> fetch(
            int siteId,
            AggregateDefinition definition,
            IntRanges dates,
            long fromVersion,
            long toVersion,
            List<Long> queryIds,
            LongPredicate shouldDownload) {
        return CompletableFuture.completedFuture(new Transfer(
                1,
                fromVersion == 0
                        ? coverChunks
                        : export(
                                Rollup.fromRows(definition, null)
                                        .toSql(selectNewLines(fromVersion, toVersion), catalog, table -> table),
                                Cells.getTypes(definition))));
    }

    @Override
    public CompletableFuture<ReferenceSnapshot> open(long version) {
        boolean isMoved = version >= moveVersion;
        return CompletableFuture.completedFuture(new ReferenceSnapshot() {
            @Override
            public String getRelationSql(String table) {
                return isMoved && table.equals("products") ? "moved_products" : table;
            }

            @Override
            public long getLastChangeVersion(String table, String column) {
                return isMoved && table.equals("products") && column.equals("supplier_id") ? moveVersion : 1;
            }

            @Override
            public Freshness getFreshness() {
                return new Freshness(System.nanoTime(), version, IntRanges.EMPTY);
            }
        });
    }

    private static String selectNewLines(long fromVersion, long toVersion) {
        return "(SELECT rowid // %1$d AS commit_version, * FROM last_sales WHERE rowid // %1$d BETWEEN %2$d AND %3$d)"
                .formatted(LINES_PER_VERSION, fromVersion + 1, toVersion);
    }

    private List<byte[]> export(String sql, List<SqlType> types) {
        return chunksBySql.computeIfAbsent(
                sql, _ -> database.call(connection -> ChunkIo.export(connection, sql, types)));
    }
}
