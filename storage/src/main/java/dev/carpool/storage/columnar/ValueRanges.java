package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * The least and greatest value of a column on each date of a block. Where the ranges are disjoint, as receipt numbers
 * usually are, no value occurs on two dates, so the distinct counts of the dates add up.
 */
public final class ValueRanges implements Sized {
    private final DateRuns dateRuns;
    private final List<Range> ranges;
    private final BitSet runsWithNull;
    private final boolean isClustered;

    /** Both bounds are inclusive. */
    public record Range(long minimum, long maximum) {}

    private ValueRanges(DateRuns dateRuns, List<Range> ranges, BitSet runsWithNull, boolean isClustered) {
        this.dateRuns = dateRuns;
        this.ranges = ranges;
        this.runsWithNull = runsWithNull;
        this.isClustered = isClustered;
    }

    /** Reads the column of numbers with a name. */
    public static ValueRanges compute(Block block, String name) {
        PackedColumn column = block.getColumn(new ColumnForm(name, null, null));
        DateRuns dateRuns = block.getDateRuns();
        long[] values = column.getStoredValues();
        List<Range> ranges = new ArrayList<>();
        BitSet runsWithNull = new BitSet();
        boolean isClustered = true;
        for (int run = 0; run < dateRuns.getRunCount(); run++) {
            int start = column.getIndex(dateRuns.getStart(run));
            int end = column.getIndex(dateRuns.getStart(run + 1) - 1) + 1;
            LongSummaryStatistics statistics = Arrays.stream(values, start, end)
                    .filter(value -> value != PackedColumn.NULL)
                    .summaryStatistics();
            ranges.add(new Range(statistics.getMin(), statistics.getMax()));
            runsWithNull.set(run, statistics.getCount() < end - start);
            isClustered = isClustered && RowOrder.isSorted(values, start, end);
        }
        return new ValueRanges(dateRuns, ranges, runsWithNull, isClustered);
    }

    /** Returns the ranges of the date column itself. */
    public static ValueRanges ofDates(DateRuns dateRuns) {
        return new ValueRanges(
                dateRuns,
                IntStream.range(0, dateRuns.getRunCount())
                        .mapToObj(run -> new Range(dateRuns.getDate(run), dateRuns.getDate(run)))
                        .toList(),
                new BitSet(),
                true);
    }

    /** Returns whether no value is in two of the ranges. It sorts the list. */
    public static boolean areDisjoint(List<Range> ranges) {
        ranges.sort(Comparator.comparingLong(Range::minimum));
        for (int index = 1; index < ranges.size(); index++) {
            if (ranges.get(index).minimum() <= ranges.get(index - 1).maximum()) {
                return false;
            }
        }
        return true;
    }

    /** Appends the range of each selected date that has a value. */
    public void collectRanges(IntRanges dates, List<Range> output) {
        for (int run = 0; run < ranges.size(); run++) {
            Range range = ranges.get(run);
            if (dateRuns.isSelected(run, dates) && range.minimum() <= range.maximum()) {
                output.add(range);
            }
        }
    }

    /** Returns the number of selected dates on which the column has a NULL, which no range includes. */
    public long countDatesWithNull(IntRanges dates) {
        return runsWithNull.stream()
                .filter(run -> dateRuns.isSelected(run, dates))
                .count();
    }

    /** Returns whether the rows with equal values are adjacent within each date. */
    public boolean isClustered() {
        return isClustered;
    }

    @Override
    public long getByteCount() {
        return 64 + 40L * ranges.size();
    }
}
