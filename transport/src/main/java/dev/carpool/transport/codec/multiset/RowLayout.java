package dev.carpool.transport.codec.multiset;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An order of a chunk's rows in which those that are equal on some columns are adjacent, and form a partition. Encoder
 * and decoder have the same partitions in the same order. The order within a partition is arbitrary.
 */
final class RowLayout {
    /** The JIT compiler optimizes a method that is called often sooner than one long loop. */
    private static final int BLOCK_ROWS = 512;

    /** The row at each position. */
    final int[] rows;

    /** After {@link #sortPartitions}, the sort key at each position. */
    final long[] keys;

    final PairSorter sorter = new PairSorter();

    private final int[] startBuffer;
    private final byte[] boundaries;
    private final List<Integer> sortColumns = new ArrayList<>();

    /** For each prefix of the sort columns, the first position of each partition, and then the row count. */
    private final List<int[]> levels = new ArrayList<>();

    /** The partitions with several values, numbered from 1, in order and with repetitions. */
    private final int[] mixedPartitions;

    private int mixedCount;
    private int partitionCount;

    private long[][] columns = {};
    private int rowCount;
    private int descendingColumn;

    RowLayout(int capacity) {
        rows = new int[capacity];
        keys = new long[capacity];
        startBuffer = new int[capacity + 1];
        boundaries = new byte[capacity + 1];
        mixedPartitions = new int[capacity];
    }

    /** The partitions by descendingColumn are in descending order, and all others in ascending order. */
    void startChunk(long[][] chunkColumns, int descendingColumn) {
        columns = chunkColumns;
        this.descendingColumn = descendingColumn;
        rowCount = columns[0].length;
        for (int row = 0; row < rowCount; row++) {
            rows[row] = row;
        }
        sortColumns.clear();
        levels.clear();
        levels.add(new int[] {0, rowCount});
    }

    long[] getColumn(int column) {
        return columns[column];
    }

    /** Returns the starts of the partitions by some columns. It reuses the sorts by a common prefix. */
    int[] partitionBy(List<Integer> partitionColumns) {
        int depth = 0;
        while (depth < sortColumns.size()
                && depth < partitionColumns.size()
                && sortColumns.get(depth).equals(partitionColumns.get(depth))) {
            depth++;
        }
        sortColumns.subList(depth, sortColumns.size()).clear();
        levels.subList(depth + 1, levels.size()).clear();
        for (int column : partitionColumns.subList(depth, partitionColumns.size())) {
            levels.add(sortPartitions(columns[column], column == descendingColumn ? -1 : 0));
            sortColumns.add(column);
        }
        return levels.getLast();
    }

    /** Records that the current partitions have been divided by a further column, in ascending order. */
    void addLevel(int column, int[] starts) {
        sortColumns.add(column == descendingColumn ? Stage.NONE : column);
        levels.add(starts);
    }

    /** Sorts each current partition by the rows' values, and returns the starts of the runs of equal values. */
    int[] sortPartitions(long[] values) {
        return sortPartitions(values, 0);
    }

    /** A flipMask of -1 reverses the order. */
    private int[] sortPartitions(long[] values, long flipMask) {
        int[] starts = levels.getLast();
        markBoundaries(starts);
        mixedCount = 0;
        partitionCount = 0;
        for (int start = 0; start < rowCount; start += BLOCK_ROWS) {
            gatherKeys(values, flipMask, start, Math.min(rowCount, start + BLOCK_ROWS));
        }
        if (mixedCount == 0) {
            return starts;
        }
        int runCount = 0;
        int copiedCount = 0;
        for (int index = 0; index < mixedCount; index++) {
            int next = mixedPartitions[index];
            if (next > copiedCount) {
                System.arraycopy(starts, copiedCount, startBuffer, runCount, next - copiedCount);
                runCount = splitPartition(starts[next - 1], starts[next], runCount + next - copiedCount);
                copiedCount = next;
            }
        }
        System.arraycopy(starts, copiedCount, startBuffer, runCount, starts.length - copiedCount);
        return Arrays.copyOf(startBuffer, runCount + starts.length - copiedCount);
    }

    private void markBoundaries(int[] starts) {
        Arrays.fill(boundaries, (byte) 0);
        for (int start : starts) {
            boundaries[start] = 1;
        }
    }

    /** Most partitions are short and have one value, so one loop without branches finds the others. */
    private void gatherKeys(long[] values, long flipMask, int start, int end) {
        int count = mixedCount;
        int partition = partitionCount;
        long previous = keys[Math.max(0, start - 1)];
        for (int position = start; position < end; position++) {
            keys[position] = values[rows[position]] ^ flipMask;
        }
        for (int position = start; position < end; position++) {
            long difference = keys[position] ^ previous;
            previous = keys[position];
            partition += boundaries[position];
            mixedPartitions[count] = partition;
            count += (int) ((difference | -difference) >>> 63) & ~boundaries[position];
        }
        mixedCount = count;
        partitionCount = partition;
    }

    /** Appends the start of each run but the first to the buffer, and returns its new size. */
    private int splitPartition(int start, int end, int runCount) {
        sorter.sort(keys, rows, start, end);
        int count = runCount;
        for (int position = start + 1; position < end; position++) {
            long difference = keys[position] ^ keys[position - 1];
            startBuffer[count] = position;
            count += (int) ((difference | -difference) >>> 63);
        }
        return count;
    }
}
