package dev.carpool.hub.residual;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.protocol.PartialResult;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ChunkPartitioner;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Times one hub's share of a distinct count on 20 hubs, on one thread: as aggregate rows that DuckDB counts, and as
 * lists of groups. The hub has 32 sites, and the arguments are the number of groups and the aggregate rows of each
 * site.
 */
public final class TestingExchangeBenchmark {
    private static final List<Column> COLUMNS =
            List.of(new Column("x", SqlType.BIGINT), new Column("g", SqlType.BIGINT));

    private static final List<SqlType> TYPES = List.of(SqlType.BIGINT, SqlType.BIGINT);

    private TestingExchangeBenchmark() {}

    public static void main(String[] arguments) {
        List<byte[]> aggregateRows =
                createAggregateRows(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
        long aggregateRowCount = ChunkCodec.getRowCount(aggregateRows);
        int sqlCount = 20 * Math.clamp(Math.ceilDiv(aggregateRowCount, 1_000_000), 1, 8);
        PartialResult.Partition lists = new PartialResult.Partition(
                PartialResult.Format.DISTINCT_VALUES,
                List.of(0),
                List.of(0, 1),
                null,
                0,
                20 * Math.clamp(Math.ceilDiv(aggregateRowCount, 3_000_000), 1, 8));
        try (Database database = Database.open(new Database.Options(null, 1, 4096, null))) {
            for (int round = 0; round < 4; round++) {
                timeExchange(
                        "cells",
                        ChunkPartitioner.groupChunks(aggregateRows, sqlCount, 0),
                        chunks -> ChunkPartitioner.partitionBatches(
                                ChunkCodec.decodeAll(chunks), List.of(0), List.of(0, 1), sqlCount),
                        (chunks, output) -> {
                            try (ChunkScan scan = ChunkScan.open(COLUMNS, chunks)) {
                                database.run(connection -> ChunkIo.exportBatches(
                                        connection,
                                        "SELECT g, count(DISTINCT x) FROM %s GROUP BY g"
                                                .formatted(scan.getRelationSql()),
                                        TYPES,
                                        output));
                            }
                        });
                timeExchange(
                        "lists",
                        ChunkPartitioner.groupChunks(aggregateRows, lists.count(), 500_000),
                        chunks -> DistinctPartitioner.partitionChunks(chunks, TYPES, lists),
                        (chunks, output) -> DistinctCounter.countValues(chunks, List.of(SqlType.BIGINT), output));
            }
        }
    }

    private static void timeExchange(
            String name,
            List<List<byte[]>> tasks,
            Function<List<byte[]>, List<List<byte[]>>> partitioner,
            BiConsumer<List<byte[]>, Consumer<ColumnBatch>> counter) {
        long startNanos = System.nanoTime();
        List<List<List<byte[]>>> results = tasks.stream().map(partitioner).toList();
        long partitionedNanos = System.nanoTime();
        LongAdder total = new LongAdder();
        IntStream.range(0, results.getFirst().size())
                .forEach(index -> counter.accept(
                        results.stream()
                                .flatMap(result -> result.get(index).stream())
                                .toList(),
                        batch -> total.add(Arrays.stream(
                                        ((ColumnVector.Longs) batch.columns().getLast()).getValues())
                                .sum())));
        double aggregateRowCount =
                (double) tasks.stream().mapToLong(ChunkCodec::getRowCount).sum();
        System.out.printf(
                "%s cells=%.0f partition_ns=%.0f count_ns=%.0f bytes=%.2f total=%d%n",
                name,
                aggregateRowCount,
                (partitionedNanos - startNanos) / aggregateRowCount,
                (System.nanoTime() - partitionedNanos) / aggregateRowCount,
                results.stream()
                                .flatMap(List::stream)
                                .mapToLong(ChunkCodec::getByteCount)
                                .sum()
                        / aggregateRowCount,
                total.sum());
    }

    private static List<byte[]> createAggregateRows(int groupCount, int siteAggregateRowCount) {
        Random random = new Random(1);
        List<byte[]> chunks = new ArrayList<>();
        for (int site = 0; site < 32; site++) {
            long homeSite = site;
            List<ColumnBatch> groups = new ArrayList<>();
            for (int group = 0; group < groupCount; group++) {
                long[] values = random.doubles()
                        .mapToLong(uniform -> ((long) (25_000 * uniform * uniform)) * 600
                                + (homeSite
                                                + (random.nextInt(100) < 85
                                                        ? 0
                                                        : (long) Math.pow(600, random.nextDouble())))
                                        % 600)
                        .map(index -> 6_000_000_000L + index * 387_420_489 % 1_000_000_007)
                        .distinct()
                        .limit(siteAggregateRowCount / groupCount)
                        .toArray();
                long[] keys = new long[values.length];
                Arrays.fill(keys, group);
                groups.add(new ColumnBatch(
                        values.length, List.of(ColumnVector.Longs.of(values), ColumnVector.Longs.of(keys))));
            }
            chunks.add(ChunkCodec.encode(ColumnBatch.concatenate(groups), Compression.FAST));
        }
        return chunks;
    }
}
