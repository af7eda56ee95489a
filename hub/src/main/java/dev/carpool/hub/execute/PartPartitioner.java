package dev.carpool.hub.execute;

import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.hub.compute.WorkerPool;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.Part;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ChunkPartitioner;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Divides the cells of a window's parts into partitions, on the workers.
 *
 * @param keyHashFetcher returns the chunks of {@link KeyFilter#encodeHashes} from all hubs that have cells of a source
 */
record PartPartitioner(
        OpenWindow.Plan plan,
        WorkerPool workers,
        WorkerPool.Priority priority,
        Function<Part.KeySource, CompletableFuture<List<byte[]>>> keyHashFetcher) {
    /** The cells of a task whose output is much smaller than its input. With more, its arrays outgrow a core's cache. */
    private static final int LARGE_TASK_CELLS = 500_000;

    /** Returns all partitions that differ from the given one only in their index. */
    CompletableFuture<List<PartCells>> partitionCells(PartCells whole, Part.Partition partition) {
        List<SqlType> types = Cells.getTypes(
                plan.fragments().get(whole.part().fragmentIndex()).slice().definition());
        CompletableFuture<List<List<List<byte[]>>>> results = switch (partition.format()) {
            case CELLS -> partitionRows(whole, partition);
            case DISTINCT_VALUES ->
                runTasks(
                        whole,
                        partition,
                        LARGE_TASK_CELLS,
                        chunks -> DistinctPartitioner.partitionChunks(chunks, types, partition));
            case KEY_HASHES ->
                runTasks(
                        whole,
                        partition,
                        Integer.MAX_VALUE,
                        chunks -> List.of(List.of(KeyFilter.encodeHashes(chunks, partition.keyIndexes()))));
        };
        return results.thenApply(groups -> IntStream.range(0, partition.count())
                .mapToObj(index -> collectPartition(whole, partition.withIndex(index), groups))
                .toList());
    }

    private CompletableFuture<List<List<List<byte[]>>>> partitionRows(PartCells whole, Part.Partition partition) {
        Function<List<ColumnBatch>, List<List<byte[]>>> partitioner = batches -> ChunkPartitioner.partitionBatches(
                batches, partition.keyIndexes(), partition.readIndexes(), partition.count());
        Part.KeySource source = partition.filter();
        if (source == null) {
            return runTasks(whole, partition, 0, chunks -> partitioner.apply(ChunkCodec.decodeAll(chunks)));
        }
        return keyHashFetcher
                .apply(source)
                .thenCompose(hashes -> submitTask(0, () -> new KeyFilter(hashes, partition.keyIndexes())))
                .thenCompose(filter -> runTasks(
                        whole,
                        partition,
                        LARGE_TASK_CELLS,
                        chunks -> partitioner.apply(chunks.stream()
                                .map(chunk -> filter.filterRows(ChunkCodec.decode(chunk)))
                                .toList())));
    }

    private <T> CompletableFuture<List<T>> runTasks(
            PartCells whole, Part.Partition partition, int minCellCount, Function<List<byte[]>, T> work) {
        return Replies.collectAll(ChunkPartitioner.groupChunks(whole.chunks(), partition.count(), minCellCount).stream()
                .map(chunks -> submitTask(whole.profile().cellCount(), () -> work.apply(chunks)))
                .toList());
    }

    private <T> CompletableFuture<T> submitTask(long inputRowCount, Supplier<T> work) {
        return WorkerPool.callWithPriority(priority, () -> workers.submit(inputRowCount, work));
    }

    private static PartCells collectPartition(
            PartCells whole, Part.Partition partition, List<List<List<byte[]>>> groups) {
        List<byte[]> chunks = groups.stream()
                .flatMap(group -> group.get(partition.index()).stream())
                .toList();
        return PartCells.create(
                whole.part().withPartition(partition),
                chunks,
                whole.freshness(),
                new RunQuery.InputProfile(ChunkCodec.getRowCount(chunks), 0, 0, 0));
    }
}
