package dev.carpool.engine.table;

import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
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

    /** Adds the rows of several histograms. */
    public static DateHistogram sum(List<DateHistogram> histograms) {
        NavigableMap<Integer, Long> rowCounts = new TreeMap<>();
        for (DateHistogram histogram : histograms) {
            for (int index = 0; index < histogram.dates.length; index++) {
                rowCounts.merge(
                        histogram.dates[index],
                        histogram.cumulativeCounts[index + 1] - histogram.cumulativeCounts[index],
                        Long::sum);
            }
        }
        return new DateHistogram(rowCounts);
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

    /**
     * Divides all possible dates into ranges, latest first. A range ends once it has the rows that getMinRowCount returns
     * for the number of later rows.
     */
    public List<IntRanges> splitFromLatest(LongUnaryOperator getMinRowCount) {
        List<IntRanges> ranges = new ArrayList<>();
        int end = Integer.MAX_VALUE;
        long laterCount = 0;
        for (int index = dates.length - 1; index > 0; index--) {
            long count = cumulativeCounts[dates.length] - cumulativeCounts[index];
            if (count - laterCount >= getMinRowCount.applyAsLong(laterCount)) {
                ranges.add(IntRanges.range(dates[index], end));
                end = dates[index];
                laterCount = count;
            }
        }
        ranges.add(IntRanges.range(Integer.MIN_VALUE, end));
        return ranges;
    }

    /** Divides some dates into parts of similar size, of about maxRowCount rows at most, or one date with rows. */
    public List<IntRanges> splitEvenly(IntRanges selectedDates, long maxRowCount) {
        long rowCount = countRows(selectedDates);
        long partRowCount = Math.ceilDiv(rowCount, Math.max(1, Math.ceilDiv(rowCount, maxRowCount)));
        List<IntRanges> parts = new ArrayList<>();
        IntRanges remaining = selectedDates;
        long count = 0;
        for (int index = remaining.isEmpty() ? dates.length : findIndex(remaining.getStart(0));
                index < dates.length && count < rowCount;
                index++) {
            if (remaining.contains(dates[index])) {
                if (count >= (parts.size() + 1) * partRowCount) {
                    parts.add(remaining.intersect(IntRanges.range(Integer.MIN_VALUE, dates[index])));
                    remaining = remaining.subtract(parts.getLast());
                }
                count += cumulativeCounts[index + 1] - cumulativeCounts[index];
            }
        }
        if (!remaining.isEmpty()) {
            parts.add(remaining);
        }
        return parts;
    }

    private long countRowsBefore(int date) {
        return cumulativeCounts[findIndex(date)];
    }

    /** Returns the number of dates before a date. */
    private int findIndex(int date) {
        int index = Arrays.binarySearch(dates, date);
        return index >= 0 ? index : -index - 1;
    }
}
