package dev.carpool.hub.execute;

import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.ChunkBudget;
import dev.carpool.engine.memory.DecodingLimiter;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.residual.DistinctCounter;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ChunkPartitioner;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Divides the aggregate rows of a window's partial results into partitions, on the workers.
 *
 * @param keyHashFetcher returns the chunks of {@link KeyFilter#encodeHashes} from all hubs that have aggregate rows of a source
 */
record PartialResultPartitioner(
        WindowFragments fragments,
        WorkerPool workers,
        MemoryPool memory,
        WorkerPool.Priority priority,
        Function<PartialResult.KeySource, CompletableFuture<List<byte[]>>> keyHashFetcher) {
    /** The aggregate rows of a task whose output is much smaller than its input. With more, its arrays outgrow a core's cache. */
    private static final int LARGE_TASK_AGGREGATE_ROWS = 500_000;

    /** A chunk of which a filter keeps this share of the rows is sent whole, since encoding a row costs more than joining it. */
    private static final double MIN_UNCHANGED_SHARE = 0.7;

    /** A task holds its rows about three times. It has its own limiter, so that it delays no new version. */
    static final DecodingLimiter LIMITER =
            new DecodingLimiter(Runtime.getRuntime().maxMemory() / 16);

    /** Returns all partitions that differ from the given one only in their index. */
    CompletableFuture<List<PartialResultData>> partitionAggregateRows(
            PartialResultData whole, PartialResult.Partition partition) {
        List<SqlType> types = AggregateRows.getTypes(fragments
                .getFragment(whole.partialResult().fragmentIndex())
                .slice()
                .definition());
        CompletableFuture<List<List<List<byte[]>>>> results = switch (partition.format()) {
            case AGGREGATE_ROWS -> partitionRows(whole, partition, types.size());
            case DISTINCT_VALUES ->
                runTasks(
                        whole,
                        partition,
                        LARGE_TASK_AGGREGATE_ROWS,
                        chunks -> DistinctCounter.of(partition.keyIndexes(), partition.readIndexes(), types)
                                .partitionChunks(chunks, partition.count()));
            case KEY_HASHES ->
                runTasks(
                        whole,
                        partition,
                        Integer.MAX_VALUE,
                        chunks -> List.of(KeyFilter.encodeHashes(chunks, partition.keyIndexes())));
            case RESTRICTED_ROWS -> CompletableFuture.completedFuture(List.of(List.of(whole.chunks())));
        };
        // The caches make room for the rows and their partitions.
        MemoryPool.Reservation reservation = memory.account(2 * whole.byteCount());
        return results.whenComplete((_, _) -> reservation.close())
                .thenApply(groups -> IntStream.range(0, partition.count())
                        .mapToObj(index -> collectPartition(whole, partition.withIndex(index), groups))
                        .toList());
    }

    private CompletableFuture<List<List<List<byte[]>>>> partitionRows(
            PartialResultData whole, PartialResult.Partition partition, int columnCount) {
        Function<List<ColumnBatch>, List<List<byte[]>>> partitioner = batches -> ChunkPartitioner.partitionBatches(
                batches, partition.keyIndexes(), partition.readIndexes(), partition.count());
        PartialResult.KeySource source = partition.filter();
        if (source == null) {
            return runTasks(
                    whole,
                    partition,
                    0,
                    limitDecoding(columnCount, chunks -> partitioner.apply(ChunkCodec.decodeAll(chunks))));
        }
        return keyHashFetcher
                .apply(source)
                .thenCompose(hashes -> submitTask(0, () -> new KeyFilter(hashes, partition.keyIndexes())))
                .thenCompose(filter -> runTasks(
                        whole,
                        partition,
                        LARGE_TASK_AGGREGATE_ROWS,
                        limitDecoding(
                                columnCount,
                                chunks -> partition.count() == 1
                                        ? List.of(filterChunks(chunks, filter, partitioner))
                                        : partitioner.apply(chunks.stream()
                                                .map(chunk -> filter.filterRows(ChunkCodec.decode(chunk)))
                                                .toList()))));
    }

    private static <T> Function<List<byte[]>, T> limitDecoding(int columnCount, Function<List<byte[]>, T> work) {
        return chunks -> LIMITER.call(
                Long.BYTES * ChunkCodec.getRowCount(chunks) * columnCount + ChunkCodec.getByteCount(chunks),
                () -> work.apply(chunks));
    }

    /** Returns the chunks of a single partition. One that would lose few rows is not encoded again. */
    private static List<byte[]> filterChunks(
            List<byte[]> chunks, KeyFilter filter, Function<List<ColumnBatch>, List<List<byte[]>>> partitioner) {
        List<byte[]> result = new ArrayList<>();
        List<ColumnBatch> filtered = new ArrayList<>();
        for (byte[] chunk : chunks) {
            ColumnBatch kept = filter.filterRows(ChunkCodec.decode(chunk));
            if (kept.rowCount() >= MIN_UNCHANGED_SHARE * ChunkCodec.getRowCount(chunk)) {
                result.add(chunk);
            } else {
                filtered.add(kept);
            }
        }
        if (!filtered.isEmpty()) {
            result.addAll(partitioner.apply(filtered).getFirst());
        }
        return result;
    }

    private CompletableFuture<List<List<List<byte[]>>>> runTasks(
            PartialResultData whole,
            PartialResult.Partition partition,
            int minAggregateRowCount,
            Function<List<byte[]>, List<List<byte[]>>> work) {
        ChunkBudget.Account account = ChunkBudget.PROCESS.openAccount();
        AtomicBoolean hasEnded = new AtomicBoolean();
        Function<List<byte[]>, List<List<byte[]>>> countedWork = chunks -> {
            List<List<byte[]>> partitions = hasEnded.get() ? List.of() : work.apply(chunks);
            account.addBytes(partitions.stream()
                    .flatMap(List::stream)
                    .mapToLong(ChunkBudget::measureChunk)
                    .sum());
            return partitions;
        };
        return CompletableFuture.completedFuture(whole.chunks().stream()
                        .mapToLong(ChunkBudget::measureChunk)
                        .sum())
                .thenAccept(account::addBytes)
                .thenCompose(_ -> Replies.collectAll(
                        ChunkPartitioner.groupChunks(whole.chunks(), partition.count(), minAggregateRowCount).stream()
                                .map(chunks -> submitTask(
                                        whole.profile().aggregateRowCount(), () -> countedWork.apply(chunks)))
                                .toList()))
                .whenComplete((_, _) -> {
                    hasEnded.set(true);
                    account.close();
                });
    }

    <T> CompletableFuture<T> submitTask(long inputRowCount, Supplier<T> work) {
        return WorkerPool.callWithPriority(priority, () -> workers.submit(inputRowCount, work));
    }

    private static PartialResultData collectPartition(
            PartialResultData whole, PartialResult.Partition partition, List<List<List<byte[]>>> groups) {
        List<byte[]> chunks = groups.stream()
                .flatMap(group -> group.get(partition.index()).stream())
                .toList();
        return PartialResultData.create(
                whole.partialResult().withPartition(partition),
                chunks,
                whole.freshness(),
                new RunQuery.InputProfile(ChunkCodec.getRowCount(chunks), 0, 0, 0));
    }
}
