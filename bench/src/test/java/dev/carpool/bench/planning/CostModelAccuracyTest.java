package dev.carpool.bench.planning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadGenerator;
import dev.carpool.bench.workload.WorkloadSpec;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.QueryContext;
import dev.carpool.planner.Planner;
import dev.carpool.planner.QueryDemand;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.Compression;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the planner's uncalibrated estimates with the bytes that a site encodes for a generated workload. */
class CostModelAccuracyTest {
    private static final IntRanges STORE = IntRanges.of(1);
    private static final int MIN_COMPARED_BYTES = 500;

    @TempDir
    private static Path directory;

    private static SimulatedChain chain;
    private static Database database;

    private record Size(long estimatedBytes, long encodedBytes) {
        double getRatio() {
            return (double) estimatedBytes / (double) encodedBytes;
        }
    }

    @BeforeAll
    static void loadStore() throws Exception {
        new DataGenerator(new ChainSpec(1, 1, 120, 2000, 1500, ChainSpec.DEFAULT_END_DATE, 1), directory)
                .generateSites(Set.of(), _ -> {});
        chain = new SimulatedChain(directory, 0, 100);
        database = Database.openInMemory();
        database.run(PostgresFunctions::install);
        loadTables(chain.getCatalog());
    }

    @AfterAll
    static void closeStore() {
        database.close();
        chain.close();
    }

    @Test
    void estimatesAreNearTheEncodedBytes() throws Exception {
        WorkloadSpec workload =
                new WorkloadSpec(WorkloadSpec.Kind.COLD_BURST, QueryTemplate.Group.STANDARD, 1, 1000, 400, 1);
        List<Size> sizes = measureSizes(WorkloadGenerator.generate(directory, workload).stream()
                .map(TraceQuery::sql)
                .toList());
        List<Double> ratios = sizes.stream()
                .filter(size -> size.encodedBytes() >= MIN_COMPARED_BYTES)
                .map(Size::getRatio)
                .sorted()
                .toList();
        Size total = new Size(
                sizes.stream().mapToLong(Size::estimatedBytes).sum(),
                sizes.stream().mapToLong(Size::encodedBytes).sum());
        assertThat(ratios).hasSizeGreaterThan(20);
        assertThat(total.getRatio()).isBetween(0.5, 2.0);
        assertThat(ratios.get(ratios.size() / 2)).isBetween(0.67, 1.5);
        assertThat(ratios.subList(ratios.size() / 10, ratios.size() * 9 / 10))
                .allMatch(ratio -> ratio > 0.25 && ratio < 4);
    }

    /** Sets of customers are most of the unshared bytes, which are the budget of the copy policy. */
    @ParameterizedTest
    @ValueSource(strings = {"s.customer_id IS NOT NULL", "s.promotion_id IS NOT NULL", "p.is_perishable"})
    void filteredSetOfCustomersIsEstimatedByItsReceipts(String conjunct) {
        String sql =
                "SELECT s.customer_id, count(*) FROM sales s JOIN products p USING (product_id) WHERE s.sale_date > DATE '%s' - 14 AND %s GROUP BY 1"
                        .formatted(ChainSpec.DEFAULT_END_DATE, conjunct);
        assertThat(measureSizes(List.of(sql)))
                .singleElement()
                .satisfies(size -> assertThat(size.getRatio()).isBetween(0.75, 1.33));
    }

    /** Returns the size of each grouped transfer of the store's sales that the queries need without sharing. */
    private static List<Size> measureSizes(List<String> queries) {
        Catalog catalog = chain.getCatalog();
        SqlCompiler compiler = new SqlCompiler(catalog);
        List<Slice> fragments = queries.stream()
                .flatMap(sql ->
                        chain.resolveFragments(compiler.compile(sql, new QueryContext(0, "UTC", List.of()))).stream())
                .filter(fragment -> fragment.definition().source().equals(new Source.Table("sales"))
                        && !fragment.definition().keys().isEmpty())
                .map(fragment -> new Slice(fragment.definition(), STORE, fragment.dates()))
                .toList();
        return new Planner(catalog, SharingMode.NONE)
                        .plan(List.of(new QueryDemand(1, fragments)), chain.getView(), Duration.ZERO)
                        .sharedAggregates()
                        .stream()
                        .map(aggregate ->
                                new Size(aggregate.estimatedBytes(), countEncodedBytes(catalog, aggregate.slice())))
                        .toList();
    }

    private static void loadTables(Catalog catalog) {
        for (TableSchema table : catalog.tables()) {
            Path file =
                    directory.resolve(table.isReference() ? "site_0" : "site_1").resolve(table.name() + ".parquet");
            if (Files.exists(file)) {
                database.execute("CREATE TABLE %s AS FROM read_parquet(%s)"
                        .formatted(table.name(), SqlText.quoteLiteral(file.toString())));
            }
        }
    }

    private static long countEncodedBytes(Catalog catalog, Slice sharedAggregate) {
        String rowsSql = "(SELECT *, 1 AS %s FROM sales WHERE %s)"
                .formatted(
                        SqlText.quoteIdentifier(AggregateRows.SITE.name()),
                        DateRanges.toPredicateSql(
                                catalog.getTable("sales").findDateColumn().orElseThrow(), sharedAggregate.dates()));
        String aggregateRowsSql =
                Rollup.fromRows(sharedAggregate.definition(), null).toSql(rowsSql, catalog, SqlText::quoteIdentifier);
        List<byte[]> chunks = new ArrayList<>();
        database.run(connection -> ChunkIo.exportAggregateRows(
                connection, aggregateRowsSql, sharedAggregate.definition(), Compression.COMPACT, chunks::add));
        return ChunkCodec.getByteCount(chunks);
    }
}
