package dev.carpool.engine.table;

import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.LongStream;

/** The number of rows on each date. A table without a date column has all of its rows on date 0. */
public final class DateHistogram {
    private final int[] dates;

    /** The rows before each date, then all rows. */
    private final long[] cumulativeCounts;

    public DateHistogram(NavigableMap<Integer, Long> rowCounts) {
        dates = rowCounts.keySet().stream().mapToInt(date -> date).toArray();
        cumulativeCounts = LongStream.concat(
                        LongStream.of(0), rowCounts.values().stream().mapToLong(count -> count))
                .toArray();
        Arrays.parallelPrefix(cumulativeCounts, Long::sum);
    }

    public long countRows(IntRanges selectedDates) {
        long rowCount = 0;
        for (int range = 0; range < selectedDates.getRangeCount(); range++) {
            rowCount += countRowsBefore(selectedDates.getEnd(range)) - countRowsBefore(selectedDates.getStart(range));
        }
        return rowCount;
    }

    /** Divides all possible dates into ranges that each have at most maxRowCount rows, or one date with rows. */
    public List<IntRanges> splitDates(long maxRowCount) {
        List<IntRanges> ranges = new ArrayList<>();
        int start = Integer.MIN_VALUE;
        long startCount = 0;
        for (int index = 1; index < dates.length; index++) {
            if (cumulativeCounts[index + 1] - startCount > maxRowCount) {
                ranges.add(IntRanges.range(start, dates[index]));
                start = dates[index];
                startCount = cumulativeCounts[index];
            }
        }
        ranges.add(IntRanges.range(start, Integer.MAX_VALUE));
        return ranges;
    }

    private long countRowsBefore(int date) {
        int index = Arrays.binarySearch(dates, date);
        return cumulativeCounts[index >= 0 ? index : -index - 1];
    }
}
