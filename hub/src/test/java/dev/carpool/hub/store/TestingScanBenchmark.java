package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.config.Settings;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.transport.codec.ChunkCodec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Measures the CPU time of one thread for each cell, in the columnar engine and in a DuckDB table. */
public final class TestingScanBenchmark {
    private static final int SITE_COUNT = 4;
    private static final String PRODUCTS_SQL = " FROM sales JOIN products USING (product_id) ";
    private static final String SUMS_SQL = "sum(net_amount), sum(quantity), sum(cost_amount)";
    private static final List<String> QUERIES = List.of(
            "SELECT " + SUMS_SQL + " FROM sales",
            "SELECT sale_date, " + SUMS_SQL + " FROM sales GROUP BY 1",
            "SELECT product_id, " + SUMS_SQL + " FROM sales GROUP BY 1",
            "SELECT department, " + SUMS_SQL + PRODUCTS_SQL + "GROUP BY 1",
            "SELECT sale_date, department, category, " + SUMS_SQL + PRODUCTS_SQL + "GROUP BY 1, 2, 3",
            "SELECT sale_date, " + SUMS_SQL + PRODUCTS_SQL + "WHERE supplier_id = 7 GROUP BY 1",
            "SELECT sale_date, " + SUMS_SQL + PRODUCTS_SQL + "WHERE is_perishable GROUP BY 1",
            "SELECT sale_date, " + SUMS_SQL + " FROM sales WHERE product_id = 77 GROUP BY 1");

    private TestingScanBenchmark() {}

    /** The arguments are the data directory and a work directory. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[1]);
        TestingChain chain = new TestingChain(Path.of(arguments[0]), directory, SITE_COUNT);
        ReferenceSnapshot references = chain.open(1).join();
        long cellCount = ChunkCodec.getRowCount(chain.coverChunks);
        try (StoreContext store = new StoreContext(
                        chain.catalog, StoreSettings.from(Settings.EMPTY), directory, chain.database, chain, chain);
                ChunkScan scan = ChunkScan.open(Cells.getColumns(chain.cover), chain.coverChunks)) {
            chain.database.execute("CREATE TABLE cells AS SELECT * REPLACE (%s) FROM %s ORDER BY %s"
                    .formatted(
                            "m0::DECIMAL(18,2) AS m0, m1::DECIMAL(18,2) AS m1, m2::DECIMAL(18,2) AS m2, m3::DECIMAL(18,3) AS m3",
                            scan.getRelationSql(),
                            "k3"));
            CellTable table = new CellTable(
                    store,
                    chain.cover,
                    DefinitionInputs.of(chain.cover, chain.catalog).dateKey());
            List<Segment> segments = new ArrayList<>();
            for (int siteId = 1; siteId <= SITE_COUNT; siteId++) {
                segments.add(Segment.create(siteId, siteId, IntRanges.ALL, true, cellCount));
                table.addTransfer(segments.getLast(), chain.coverChunks);
            }
            table.awaitDecoded(segments);
            int[] integers = new int[1 << 26];
            System.out.printf(
                    "%.1f bytes a cell; reading memory takes %.3f ns a byte%n",
                    table.streamBlocks()
                                    .mapToDouble(block -> block.readBlocks(IntRanges.ALL)
                                            .getFirst()
                                            .getByteCount())
                                    .sum()
                            / cellCount
                            / SITE_COUNT,
                    measureNanos(10, () -> sumIntegers(integers)) / integers.length / Integer.BYTES);
            for (String sql : QUERIES) {
                AggregateDefinition fragment = chain.compile(sql).getFirst().definition();
                Rollup rollup =
                        Rollup.fromCells(chain.cover, fragment, chain.catalog).orElseThrow();
                double javaNanos = measureNanos(
                        15,
                        () -> new PreparedRollup(store, rollup, table.layout, references)
                                .compute(table.selectRows(segments, IntRanges.ALL))
                                .size());
                String rollupSql = rollup.toSql("cells", chain.catalog, references::getRelationSql);
                double sqlNanos = measureNanos(
                        3,
                        () -> chain.database.call(connection ->
                                ChunkIo.exportBatches(connection, rollupSql, Cells.getTypes(fragment), _ -> {})));
                System.out.printf(
                        "java=%.2f duckdb=%.1f ns a cell: %s%n",
                        javaNanos / cellCount / SITE_COUNT, sqlNanos / cellCount, sql.replace(SUMS_SQL, "SUMS"));
            }
        }
    }

    /** Returns the least CPU time that the calling thread needs for the work. */
    private static double measureNanos(int runCount, LongSupplier work) {
        long leastNanos = Long.MAX_VALUE;
        for (int run = 0; run < runCount; run++) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            if (work.getAsLong() < 0) {
                throw new IllegalStateException("The measured work returned a negative result");
            }
            leastNanos =
                    Math.min(leastNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
        }
        return (double) leastNanos;
    }

    private static long sumIntegers(int[] integers) {
        int sum = 0;
        for (int integer : integers) {
            sum += integer;
        }
        return sum;
    }
}
