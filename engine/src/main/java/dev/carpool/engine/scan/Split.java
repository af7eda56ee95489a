package dev.carpool.engine.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.storage.columnar.ValueRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one block on some dates.
 *
 * @param blockId equal for blocks with the same multiset of rows
 * @param block may compute the block when it is called
 */
public record Split(Object blockId, Supplier<Block> block, IntRanges dates) {
    static Split of(CachedBlock block, IntRanges dates, IntRanges patchedDates) {
        return new Split(
                block.id,
                () -> block,
                block.getDateRuns().getSpan().intersect(dates).subtract(patchedDates));
    }

    /**
     * Returns whether one of the expressions is a column whose values are each known to be on one date of one split.
     *
     * @param includesNull whether NULL is a value, as it is for a grouping key but not for a distinct count
     */
    static boolean isAnyColumnLocal(
            List<Split> splits, List<Expression> expressions, @Nullable Column date, boolean includesNull) {
        return expressions.stream()
                .anyMatch(expression ->
                        expression instanceof Column column && areValuesLocal(splits, column, date, includesNull));
    }

    private static boolean areValuesLocal(
            List<Split> splits, Column column, @Nullable Column date, boolean includesNull) {
        if (!ValueDictionary.isOrderedInteger(column.type()) || column.equals(AggregateRows.SITE)) {
            return false;
        }
        List<ValueRanges.Range> ranges = new ArrayList<>();
        long nullDateCount = 0;
        for (Split split : splits) {
            Block block = split.block.get();
            ValueRanges values = column.equals(date)
                    ? ValueRanges.ofDates(block.getDateRuns())
                    : block.getValueRanges(column.name());
            values.collectRanges(split.dates, ranges);
            nullDateCount += includesNull ? values.countDatesWithNull(split.dates) : 0;
        }
        return nullDateCount <= 1 && ValueRanges.areDisjoint(ranges);
    }
}
