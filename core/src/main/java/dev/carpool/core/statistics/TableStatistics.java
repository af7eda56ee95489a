package dev.carpool.core.statistics;

import dev.carpool.core.IntRanges;
import java.util.List;
import java.util.Map;

/**
 * What the planner knows about one table at one site. Only cost estimates depend on it.
 *
 * @param dates the span of the date column; ALL if the table has none
 * @param determinedColumns the columns that appear to be determined by {@code determinant}
 * @param determinant the primary key without the site column and without its last column; may be empty
 */
public record TableStatistics(
        long rowCount,
        IntRanges dates,
        Map<String, ColumnStatistics> columns,
        List<String> determinant,
        List<String> determinedColumns) {
    /**
     * The distribution of one column, with NULL counted as a value.
     *
     * @param entropyBits the Shannon entropy of the values, which captures their skew
     */
    public record ColumnStatistics(long distinctCount, double entropyBits, double nullFraction) {}
}
