package dev.carpool.hub.residual;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Counts the distinct values of each group in one partition of {@link DistinctPartitioner}. It links the lists of groups
 * that have the same value, and visits them together, so it hashes each value of a chunk but no pair of value and group.
 */
final class DistinctCounter {
    private static final int BATCH_ROWS = 131_072;

    private final GroupDictionary groups;

    private final LongIndex values = new LongIndex();

    /** The groups of all lists. */
    private final int[] listedGroups;

    /** The end of each list in {@link #listedGroups}. Lists are numbered from 1, so that 0 means none. */
    private final int[] listEnds;

    /** For each list, the preceding one with the same value. */
    private final int[] previousLists;

    /** For each value, its last list. */
    private final int[] lastLists;

    private int listCount;

    private DistinctCounter(List<SqlType> groupTypes, int maxListCount, int pairCount) {
        groups = new GroupDictionary(groupTypes);
        listedGroups = new int[pairCount];
        listEnds = new int[maxListCount + 1];
        previousLists = new int[maxListCount + 1];
        lastLists = new int[maxListCount];
    }

    /** Passes on one row for each group, with the count as its last column. */
    static void countValues(List<byte[]> chunks, List<SqlType> groupTypes, Consumer<ColumnBatch> output) {
        List<List<byte[]>> inputs = chunks.stream()
                .gather(Gatherers.windowFixed(DistinctPartitioner.CHUNKS_PER_PARTITION))
                .toList();
        DistinctCounter counter = new DistinctCounter(groupTypes, countRows(inputs, 1), countRows(inputs, 2));
        for (List<byte[]> input : inputs) {
            List<ColumnBatch> batches = ChunkCodec.decodeAll(input);
            counter.addLists(
                    batches.getFirst(),
                    getNumbers(batches.get(1), 0),
                    getNumbers(batches.get(1), 1),
                    getNumbers(batches.get(2), 0));
        }
        long[] counts = counter.computeCounts();
        for (int start = 0; start < counts.length; start += BATCH_ROWS) {
            int end = Math.min(counts.length, start + BATCH_ROWS);
            List<ColumnVector> columns = new ArrayList<>(counter.groups
                    .decodeGroups(IntStream.range(start, end).toArray())
                    .columns());
            columns.add(ColumnVector.Longs.of(Arrays.copyOfRange(counts, start, end)));
            output.accept(new ColumnBatch(end - start, columns));
        }
    }

    private static int countRows(List<List<byte[]>> inputs, int chunkIndex) {
        return Math.toIntExact(inputs.stream()
                .mapToLong(input -> ChunkCodec.getRowCount(input.get(chunkIndex)))
                .sum());
    }

    private static long[] getNumbers(ColumnBatch batch, int columnIndex) {
        return ((ColumnVector.Longs) batch.columns().get(columnIndex)).getValues();
    }

    private void addLists(ColumnBatch groupRows, long[] ids, long[] groupCounts, long[] differences) {
        int[] rowGroups = groups.encodeRows(groupRows);
        int offset = listEnds[listCount];
        int pair = 0;
        for (int index = 0; index < ids.length; index++) {
            for (int end = pair + (int) groupCounts[index], row = 0; pair < end; pair++) {
                row += (int) differences[pair];
                listedGroups[offset + pair] = rowGroups[row];
            }
            listEnds[listCount + index + 1] = offset + pair;
        }
        for (long id : ids) {
            int value = values.add(id);
            previousLists[++listCount] = lastLists[value];
            lastLists[value] = listCount;
        }
    }

    private long[] computeCounts() {
        long[] counts = new long[groups.getSize()];
        int[] lastValues = new int[counts.length];
        Arrays.fill(lastValues, -1);
        for (int value = 0; value < values.getSize(); value++) {
            for (int list = lastLists[value]; list != 0; list = previousLists[list]) {
                for (int pair = listEnds[list - 1]; pair < listEnds[list]; pair++) {
                    int group = listedGroups[pair];
                    counts[group] += (lastValues[group] - value) >>> (Integer.SIZE - 1);
                    lastValues[group] = value;
                }
            }
        }
        return counts;
    }
}
