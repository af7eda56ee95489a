package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.FragmentScan;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.KeySample;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns the partial aggregate rows of a request into its chunks. It adds up aggregate rows with equal keys, unless a
 * sample shows that few keys repeat.
 *
 * @param plan yields aggregate rows like those to merge
 * @param encoder converts a batch of aggregate rows to a chunk
 */
public record AggregateRowMerge(
        ComputeContext context,
        AggregationPlan plan,
        RequestTasks tasks,
        int partitionAggregateRows,
        Function<ColumnBatch, byte[]> encoder) {

    /** A merge that keeps a greater share of the aggregate rows costs more than it saves their reader. */
    private static final double MAX_KEPT_SHARE = 0.8;

    /** Blocks until the workers have merged the aggregate rows. The keys of signedAggregateRows are always merged. */
    List<byte[]> mergeOnWorkers(List<ColumnBlock> aggregateRows, List<ColumnBlock> signedAggregateRows) {
        List<ColumnBlock> allAggregateRows = concatenateLists(aggregateRows, signedAggregateRows);
        if (allAggregateRows.isEmpty()) {
            return List.of();
        }
        if (countAggregateRows(allAggregateRows) <= partitionAggregateRows
                || plan.getRollup().keys().isEmpty()) {
            return tasks.runStageFirst(List.of(allAggregateRows), this::mergeBlocks)
                    .getFirst();
        }
        int keyIndex = chooseKeyIndex(allAggregateRows);
        KeySample sample = new KeySample(keyIndex, signedAggregateRows);
        List<ColumnBlock> sampledAggregateRows =
                tasks.runStageFirst(aggregateRows, block -> sample.selectRows(block, true));
        List<byte[]> sampledChunks =
                mergePartitions(concatenateLists(sampledAggregateRows, signedAggregateRows), keyIndex);
        boolean hasFewRepetitions = countAggregateRows(sampledAggregateRows) > countAggregateRows(signedAggregateRows)
                && (double) ChunkCodec.getRowCount(sampledChunks)
                        > MAX_KEPT_SHARE * (double) countAggregateRows(sampledAggregateRows);
        return concatenateLists(
                sampledChunks,
                hasFewRepetitions
                        ? flattenChunks(tasks.runStageFirst(
                                aggregateRows, block -> mergeBlocks(List.of(sample.selectRows(block, false)))))
                        : mergePartitions(
                                tasks.runStageFirst(aggregateRows, block -> sample.selectRows(block, false)),
                                keyIndex));
    }

    /** Returns one aggregate row for each key. It runs on the calling thread. */
    List<byte[]> mergeBlocks(List<ColumnBlock> aggregateRows) {
        if (aggregateRows.size() <= 1) {
            return aggregateRows.stream()
                    .filter(block -> block.getRowCount() > 0)
                    .map(block -> encoder.apply(block.toBatch()))
                    .toList();
        }
        Aggregation merge = FragmentScan.planMerge(context, plan).start();
        aggregateRows.forEach(block -> merge.add(block, IntRanges.ALL));
        return merge.finish().stream().map(encoder).toList();
    }

    static long countAggregateRows(List<ColumnBlock> blocks) {
        return blocks.stream().mapToLong(ColumnBlock::getRowCount).sum();
    }

    public static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Returns the index of the key with the most values. */
    private int chooseKeyIndex(List<ColumnBlock> aggregateRows) {
        ColumnBlock largest = Collections.max(aggregateRows, Comparator.comparingInt(ColumnBlock::getRowCount));
        return IntStream.range(0, plan.getRollup().keys().size())
                .boxed()
                .max(Comparator.comparingInt(largest::countSampledValues))
                .orElseThrow();
    }

    private List<byte[]> mergePartitions(List<ColumnBlock> aggregateRows, int keyIndex) {
        int partitionCount = (int) Math.ceilDiv(countAggregateRows(aggregateRows), partitionAggregateRows);
        List<List<ColumnBlock>> partitions = List.of(aggregateRows);
        if (partitionCount > 1) {
            List<List<ColumnBlock>> partitioned =
                    tasks.runStageFirst(aggregateRows, block -> block.partition(keyIndex, partitionCount));
            partitions = IntStream.range(0, partitionCount)
                    .mapToObj(index -> partitioned.stream()
                            .map(blocks -> blocks.get(index))
                            .toList())
                    .toList();
        }
        return flattenChunks(tasks.runStageFirst(partitions, this::mergeBlocks));
    }

    private static List<byte[]> flattenChunks(List<List<byte[]>> chunks) {
        return chunks.stream().flatMap(List::stream).toList();
    }
}
