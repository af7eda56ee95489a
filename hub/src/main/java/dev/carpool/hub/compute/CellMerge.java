package dev.carpool.hub.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.Aggregation;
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
 * Turns the partial cells of a request into its chunks. It adds up cells with equal keys, unless a sample shows that few
 * keys repeat.
 *
 * @param encoder converts a batch of cells to a chunk
 */
record CellMerge(FragmentScan scan, RequestTasks tasks, int partitionCells, Function<ColumnBatch, byte[]> encoder) {

    /** A merge that keeps a greater share of the cells costs more than it saves their reader. */
    private static final double MAX_KEPT_SHARE = 0.8;

    /** Blocks until the workers have merged the cells. The keys of signedCells are always merged. */
    List<byte[]> mergeOnWorkers(List<ColumnBlock> cells, List<ColumnBlock> signedCells) {
        List<ColumnBlock> allCells = concatenateLists(cells, signedCells);
        if (allCells.isEmpty()) {
            return List.of();
        }
        if (countCells(allCells) <= partitionCells || scan.fragment.keys().isEmpty()) {
            return tasks.runStageFirst(List.of(allCells), this::mergeBlocks).getFirst();
        }
        int keyIndex = chooseKeyIndex(allCells);
        KeySample sample = new KeySample(keyIndex, signedCells);
        List<ColumnBlock> sampledCells = tasks.runStageFirst(cells, block -> sample.selectRows(block, true));
        List<byte[]> sampledChunks = mergePartitions(concatenateLists(sampledCells, signedCells), keyIndex);
        boolean hasFewRepetitions = countCells(sampledCells) > countCells(signedCells)
                && (double) ChunkCodec.getRowCount(sampledChunks) > MAX_KEPT_SHARE * (double) countCells(sampledCells);
        return concatenateLists(
                sampledChunks,
                hasFewRepetitions
                        ? flattenChunks(tasks.runStageFirst(
                                cells, block -> mergeBlocks(List.of(sample.selectRows(block, false)))))
                        : mergePartitions(
                                tasks.runStageFirst(cells, block -> sample.selectRows(block, false)), keyIndex));
    }

    /** Returns one cell for each key. It runs on the calling thread. */
    List<byte[]> mergeBlocks(List<ColumnBlock> cells) {
        if (cells.size() <= 1) {
            return cells.stream()
                    .filter(block -> block.getRowCount() > 0)
                    .map(block -> encoder.apply(block.toBatch()))
                    .toList();
        }
        Aggregation merge = scan.planMerge().start();
        cells.forEach(block -> merge.add(block, IntRanges.ALL));
        return merge.finish().stream().map(encoder).toList();
    }

    static long countCells(List<ColumnBlock> blocks) {
        return blocks.stream().mapToLong(ColumnBlock::getRowCount).sum();
    }

    static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Returns the index of the key with the most values. */
    private int chooseKeyIndex(List<ColumnBlock> cells) {
        ColumnBlock largest = Collections.max(cells, Comparator.comparingInt(ColumnBlock::getRowCount));
        return IntStream.range(0, scan.fragment.keys().size())
                .boxed()
                .max(Comparator.comparingInt(largest::countSampledValues))
                .orElseThrow();
    }

    private List<byte[]> mergePartitions(List<ColumnBlock> cells, int keyIndex) {
        int partitionCount = (int) Math.ceilDiv(countCells(cells), partitionCells);
        List<List<ColumnBlock>> partitions = List.of(cells);
        if (partitionCount > 1) {
            List<List<ColumnBlock>> partitioned =
                    tasks.runStageFirst(cells, block -> block.partition(keyIndex, partitionCount));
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
