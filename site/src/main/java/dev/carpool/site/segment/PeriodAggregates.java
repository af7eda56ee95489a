package dev.carpool.site.segment;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.storage.segment.Segment;
import java.util.Map;
import java.util.Set;

/**
 * The base aggregates of a month, summed over its dates. They are computed from partitions alone, so they are valid while
 * those exist, and the changes that the partitions lack also apply to them.
 *
 * @param dates all dates of the period
 * @param rowDates the dates on which the partitions have rows. Each aggregate row has the first of them as its date.
 * @param partitionIds the ids of the rows of the partitions that have the dates
 * @param aggregates by their index in {@link SegmentedTable#getBaseAggregates}. One that would not be much smaller is absent.
 */
public record PeriodAggregates(
        IntRanges dates, IntRanges rowDates, Set<Long> partitionIds, Map<Integer, Segment> aggregates) {
    /** Returns whether the aggregates are also summed over a key, which is then a constant. An hour implies its date. */
    public static boolean omitsKey(Expression key) {
        return key.type().equals(SqlType.TIMESTAMP);
    }
}
