package dev.carpool.bench.planning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.workload.QueryTemplate;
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
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.WindowPlan;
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
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the planner's uncalibrated estimates with the bytes that a site encodes for a generated workload. */
class CostModelAccuracyTest {
    private static final IntRanges STORE = IntRanges.of(1);
    private static final Column CUSTOMER = new Column("customer_id", SqlType.BIGINT);
    private static final int MIN_COMPARED_BYTES = 500;

    @Test
    void estimatesAreNearTheEncodedBytes(@TempDir Path directory) throws Exception {
        new DataGenerator(new ChainSpec(1, 1, 120, 2000, 1500, ChainSpec.DEFAULT_END_DATE, 1), directory)
                .generateSites(Set.of(), _ -> {});
        WorkloadSpec workload =
                new WorkloadSpec(WorkloadSpec.Kind.COLD_BURST, QueryTemplate.Group.STANDARD, 1, 1000, 400, 1);
        List<Double> ratios = new ArrayList<>();
        double totalEstimate = 0;
        long totalBytes = 0;
        long customerEstimate = 0;
        long customerBytes = 0;

        try (SimulatedChain chain = new SimulatedChain(directory, 0, 100);
                Database database = Database.openInMemory()) {
            database.run(PostgresFunctions::install);
            Catalog catalog = chain.getCatalog();
            loadTables(database, catalog, directory);
            Planner planner = new Planner(catalog, SharingMode.NONE);
            SqlCompiler compiler = new SqlCompiler(catalog);
            List<Slice> fragments = WorkloadGenerator.generate(directory, workload).stream()
                    .flatMap(query ->
                            chain
                                    .resolveFragments(
                                            compiler.compile(query.sql(), new QueryContext(0, "UTC", List.of())))
                                    .stream())
                    .filter(fragment -> fragment.definition().source().equals(new Source.Table("sales"))
                            && !fragment.definition().keys().isEmpty())
                    .map(fragment -> new Slice(fragment.definition(), STORE, fragment.dates()))
                    .toList();
            for (WindowPlan.SharedAggregate sharedAggregate : planner.plan(
                            List.of(new QueryDemand(1, fragments)), chain.getView(), Duration.ZERO)
                    .sharedAggregates()) {
                long byteCount = countEncodedBytes(database, catalog, sharedAggregate.slice());
                totalEstimate += (double) sharedAggregate.estimatedBytes();
                totalBytes += byteCount;
                if (sharedAggregate.slice().definition().keys().contains(CUSTOMER)) {
                    customerEstimate += sharedAggregate.estimatedBytes();
                    customerBytes += byteCount;
                }
                if (byteCount >= MIN_COMPARED_BYTES) {
                    ratios.add((double) sharedAggregate.estimatedBytes() / (double) byteCount);
                }
            }
        }

        Collections.sort(ratios);
        assertThat(ratios).hasSizeGreaterThan(20);
        assertThat(totalEstimate / (double) totalBytes).isBetween(0.5, 2.0);
        assertThat((double) customerEstimate / (double) customerBytes)
                .as("sets of customers, which are most of the unshared bytes")
                .isBetween(0.85, 1.25);
        assertThat(ratios.get(ratios.size() / 2)).isBetween(0.67, 1.5);
        assertThat(ratios.subList(ratios.size() / 10, ratios.size() * 9 / 10))
                .allMatch(ratio -> ratio > 0.25 && ratio < 4);
    }

    private static void loadTables(Database database, Catalog catalog, Path directory) {
        for (TableSchema table : catalog.tables()) {
            Path file =
                    directory.resolve(table.isReference() ? "site_0" : "site_1").resolve(table.name() + ".parquet");
            if (Files.exists(file)) {
                database.execute("CREATE TABLE %s AS FROM read_parquet(%s)"
                        .formatted(table.name(), SqlText.quoteLiteral(file.toString())));
            }
        }
    }

    private static long countEncodedBytes(Database database, Catalog catalog, Slice sharedAggregate) {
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
