package dev.carpool.storage.segment;

import dev.carpool.storage.columnar.RowOrder;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the columns by which to sort the rows of each date, so that as many bits as possible fall into runs. */
final class ClusterSearch {
    private static final int MAX_SAMPLE_ROWS = 16_384;

    /** A column counts as determined by another if at most this share of the rows contradicts that. */
    private static final double MAX_VIOLATION_SHARE = 0.1;

    private final List<long[]> columns;
    private final int[] sample;

    /** For each column that has been examined, the index of each sampled row's value among the distinct values. */
    private final long[][] valueIndexes;

    private final int[] valueCounts;

    /** {@code rows} are sorted by date. The sample is their start. */
    ClusterSearch(List<long[]> columns, int[] rows) {
        this.columns = columns;
        sample = Arrays.copyOf(rows, Math.min(rows.length, MAX_SAMPLE_ROWS));
        valueIndexes = new long[columns.size()][];
        valueCounts = new int[columns.size()];
    }

    /** Returns the number of distinct values of a column in the sample. */
    int getValueCount(int column) {
        if (valueCounts[column] == 0) {
            valueIndexes[column] = RowOrder.selectValues(columns.get(column), sample);
            valueCounts[column] = LongIndex.replaceWithIndexes(valueIndexes[column]).length;
        }
        return valueCounts[column];
    }

    /** Estimates the bits of a row that sorting by a column saves: those of the columns that it determines. */
    double estimateSavedBits(int column) {
        double repeatedShare = 1 - (double) getValueCount(column) / sample.length;
        return repeatedShare < 0.5
                ? 0
                : repeatedShare
                        * IntStream.range(0, valueCounts.length)
                                .filter(other -> determines(column, other))
                                .mapToDouble(other -> Math.log(getValueCount(other)) / Math.log(2))
                                .sum();
    }

    private boolean determines(int column, int other) {
        long[] firstValues = new long[valueCounts[column]];
        int seenCount = 0;
        int remainingViolations = (int) (MAX_VIOLATION_SHARE * valueIndexes[column].length);
        for (int row = 0; row < valueIndexes[column].length && remainingViolations >= 0; row++) {
            int index = (int) valueIndexes[column][row];
            if (index == seenCount) {
                firstValues[seenCount++] = columns.get(other)[sample[row]];
            } else if (firstValues[index] != columns.get(other)[sample[row]]) {
                remainingViolations--;
            }
        }
        return remainingViolations >= 0;
    }
}
