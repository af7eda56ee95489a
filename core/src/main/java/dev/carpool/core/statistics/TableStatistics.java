package dev.carpool.core.statistics;

import dev.carpool.core.IntRanges;
import java.util.List;
import java.util.Map;

/**
 * What the planner knows about one table at one site. Only cost estimates depend on it.
 *
 * @param dates the dates that have rows, with the short gaps between them; ALL without a date column
 * @param determinedColumns the columns that appear to be determined by {@code determinant}
 * @param determinant the primary key without the site column and without its last column; may be empty
 * @param pairCounts of one day's rows if the table has a date column
 */
public record TableStatistics(
        long rowCount,
        IntRanges dates,
        Map<String, ColumnStatistics> columns,
        List<String> determinant,
        List<String> determinedColumns,
        PairCounts pairCounts) {
    public TableStatistics(
            long rowCount,
            IntRanges dates,
            Map<String, ColumnStatistics> columns,
            List<String> determinant,
            List<String> determinedColumns) {
        this(rowCount, dates, columns, determinant, determinedColumns, PairCounts.NONE);
    }

    /**
     * The number of distinct values of each pair of columns in some adjacent rows. It shows hierarchies, and columns that
     * are nearly determined by another within a day.
     *
     * @param counts the lower triangle of the matrix over {@code columns}, by rows, with the diagonal
     */
    public record PairCounts(long rowCount, List<String> columns, List<Long> counts) {
        public static final PairCounts NONE = new PairCounts(0, List.of(), List.of());

        /** Returns the count of two of the columns, which may be the same. It is at least 1. */
        public long getCount(String first, String second) {
            int row = Math.max(columns.indexOf(first), columns.indexOf(second));
            int column = Math.min(columns.indexOf(first), columns.indexOf(second));
            return Math.max(1, counts.get(row * (row + 1) / 2 + column));
        }
    }

    /**
     * The distribution of one column, with NULL counted as a value.
     *
     * @param entropyBits the Shannon entropy of the values, which captures their skew
     * @param gapBits the mean base-2 logarithm of the gaps between successive values of an integer column, and otherwise
     *     0. A transfer pays it for each distinct value, so it is most of the size of a set of sparse identifiers.
     */
    public record ColumnStatistics(long distinctCount, double entropyBits, double nullFraction, double gapBits) {
        public ColumnStatistics(long distinctCount, double entropyBits, double nullFraction) {
            this(distinctCount, entropyBits, nullFraction, 0);
        }
    }
}
