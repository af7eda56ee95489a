package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The runs of equal dates in rows that are sorted by date. */
final class DateRuns {
    static final DateRuns NONE = new DateRuns(new int[0], new int[] {0});

    /** Ascending days since 1970-01-01. */
    final int[] dates;

    /** The first row of each run, then the row count. */
    final int[] starts;

    DateRuns(int[] dates, int[] starts) {
        this.dates = dates;
        this.starts = starts;
    }

    /** Returns the runs of dates that are in ascending order and not NULL, and otherwise null. */
    static @Nullable DateRuns findSorted(ColumnVector vector) {
        if (!(vector instanceof ColumnVector.Longs days) || days.findNextNull(0) >= 0) {
            return null;
        }
        IntStream.Builder dates = IntStream.builder();
        IntStream.Builder starts = IntStream.builder();
        long previous = Long.MIN_VALUE;
        for (int row = 0; row < days.size(); row++) {
            long day = days.get(row);
            if (day < previous) {
                return null;
            }
            if (day > previous) {
                dates.add(Math.toIntExact(day));
                starts.add(row);
                previous = day;
            }
        }
        return new DateRuns(
                dates.build().toArray(), starts.add(days.size()).build().toArray());
    }

    /** Sorts by counting, which keeps the order within a date. It fills sortedRows with the input row of each row. */
    static DateRuns sort(ColumnVector vector, int[] sortedRows) {
        if (!(vector instanceof ColumnVector.Longs days) || days.findNextNull(0) >= 0) {
            throw new IllegalArgumentException("The date column of a block must hold dates without NULLs");
        }
        LongIndex index = new LongIndex();
        int[] dateIndexes = new int[days.size()];
        for (int row = 0; row < dateIndexes.length; row++) {
            dateIndexes[row] = index.add(days.get(row));
        }
        int[] nextRows = new int[index.size()];
        for (int dateIndex : dateIndexes) {
            nextRows[dateIndex]++;
        }
        int[] dates = new int[index.size()];
        Arrays.setAll(dates, dateIndex -> Math.toIntExact(index.getKey(dateIndex)));
        Arrays.sort(dates);
        int[] starts = new int[dates.length + 1];
        for (int run = 0; run < dates.length; run++) {
            int dateIndex = index.add(dates[run]);
            starts[run + 1] = starts[run] + nextRows[dateIndex];
            nextRows[dateIndex] = starts[run];
        }
        for (int row = 0; row < dateIndexes.length; row++) {
            sortedRows[nextRows[dateIndexes[row]]++] = row;
        }
        return new DateRuns(dates, starts);
    }

    /** Returns the code of each row's date. */
    long[] encodeDates(ValueDictionary dictionary) {
        long[] runCodes = dictionary.encode(
                ColumnVector.Longs.of(Arrays.stream(dates).asLongStream().toArray()));
        long[] codes = new long[starts[dates.length]];
        for (int run = 0; run < dates.length; run++) {
            Arrays.fill(codes, starts[run], starts[run + 1], runCodes[run]);
        }
        return codes;
    }

    /** Returns the first run in a range of {@code ranges}. */
    int findStartRun(IntRanges ranges, int rangeIndex) {
        return findRun(ranges.getStart(rangeIndex));
    }

    /** Returns the run after a range. The greatest bound is an open end, which includes the date infinity. */
    int findEndRun(IntRanges ranges, int rangeIndex) {
        int end = ranges.getEnd(rangeIndex);
        return end == Integer.MAX_VALUE ? dates.length : findRun(end);
    }

    private int findRun(int date) {
        int index = Arrays.binarySearch(dates, date);
        return index >= 0 ? index : -index - 1;
    }
}
