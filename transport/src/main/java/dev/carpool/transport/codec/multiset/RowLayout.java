package dev.carpool.transport.codec.multiset;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An order of a chunk's rows in which those that are equal on some columns are adjacent, and form a partition. Encoder
 * and decoder have the same partitions in the same order. The order within a partition is arbitrary.
 */
final class RowLayout {
    /** The row at each position. */
    final int[] rows;

    /** After {@link #sortPartitions}, the sort key at each position. */
    final long[] keys;

    final PairSorter sorter = new PairSorter();

    private final long[][] columns;
    private final int[] startBuffer;
    private final byte[] boundaries;
    private final List<Integer> sortColumns = new ArrayList<>();

    /** For each prefix of the sort columns, the first position of each partition, and then the row count. */
    private final List<int[]> levels = new ArrayList<>();

    RowLayout(long[][] columns, int rowCount) {
        this.columns = columns;
        rows = new int[rowCount];
        Arrays.setAll(rows, row -> row);
        keys = new long[rowCount];
        startBuffer = new int[rowCount + 1];
        boundaries = new byte[rowCount + 1];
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
            addLevel(column, sortPartitions(columns[column]));
        }
        return levels.getLast();
    }

    /** Records that the current partitions have been divided by a further column. */
    void addLevel(int column, int[] starts) {
        sortColumns.add(column);
        levels.add(starts);
    }

    /** Sorts each current partition by the rows' values, and returns the starts of the runs of equal values. */
    int[] sortPartitions(long[] values) {
        int[] starts = levels.getLast();
        gatherKeys(values);
        markBoundaries(starts);
        sortAtDescents(findDescents());
        int runCount = findRuns();
        return runCount + 1 == starts.length ? starts : Arrays.copyOf(startBuffer, runCount + 1);
    }

    /** Returns a column's value in each partition, within which it must be constant. */
    long[] getPartitionValues(int column, int[] starts) {
        long[] values = columns[column];
        long[] selected = new long[starts.length - 1];
        for (int partition = 0; partition < selected.length; partition++) {
            selected[partition] = values[rows[starts[partition]]];
        }
        return selected;
    }

    private void gatherKeys(long[] values) {
        for (int position = 0; position < rows.length; position++) {
            keys[position] = values[rows[position]];
        }
    }

    private void markBoundaries(int[] starts) {
        Arrays.fill(boundaries, (byte) 0);
        for (int start : starts) {
            boundaries[start] = 1;
        }
    }

    /** Most partitions are short and sorted, so one loop without branches is faster than a loop for each. */
    private int findDescents() {
        int count = 0;
        for (int position = 1; position < keys.length; position++) {
            startBuffer[count] = position;
            count += (keys[position] < keys[position - 1] ? 1 : 0) & ~boundaries[position];
        }
        return count;
    }

    private void sortAtDescents(int descentCount) {
        int end = 0;
        for (int index = 0; index < descentCount; index++) {
            if (startBuffer[index] >= end) {
                end = sortPartitionAt(startBuffer[index]);
            }
        }
    }

    /** Returns the partition's end. */
    private int sortPartitionAt(int position) {
        int start = position;
        int end = position;
        while (boundaries[start] == 0) {
            start--;
        }
        while (boundaries[end] == 0) {
            end++;
        }
        sorter.sort(keys, rows, start, end);
        return end;
    }

    private int findRuns() {
        int count = 1;
        startBuffer[0] = 0;
        for (int position = 1; position < keys.length; position++) {
            long difference = keys[position] ^ keys[position - 1];
            startBuffer[count] = position;
            count += (int) ((difference | -difference) >>> 63) | boundaries[position];
        }
        startBuffer[count] = keys.length;
        return count;
    }
}
