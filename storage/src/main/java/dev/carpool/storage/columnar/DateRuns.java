package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The runs of equal dates in rows that are sorted by date. Rows without a date column are one run, which any date selects. */
public final class DateRuns {
    /** Ascending {@link DateRanges dates}; empty without a date column. */
    private final int[] dates;

    /** The first row of each run, then the row count. */
    private final int[] starts;

    private final IntRanges span;
    private volatile @Nullable PackedColumn codes;

    public DateRuns(int[] dates, int[] starts) {
        this.dates = dates;
        this.starts = starts;
        span = !isDated()
                ? IntRanges.ALL
                : dates.length == 0 ? IntRanges.EMPTY : IntRanges.range(dates[0], dates[dates.length - 1] + 1);
    }

    public static DateRuns createUndated(int rowCount) {
        return new DateRuns(new int[0], new int[] {0, rowCount});
    }

    /** Returns the date of one row of a date column. */
    public static int readDate(ColumnVector column, int row) {
        return column.isNull(row) ? DateRanges.NULL_DATE : DateRanges.toDate(((ColumnVector.Longs) column).get(row));
    }

    /** Returns the runs of ascending dates. */
    public static DateRuns of(long[] sortedDates) {
        IntStream.Builder starts = IntStream.builder();
        IntStream.Builder dates = IntStream.builder();
        for (int row = 0; row < sortedDates.length; row++) {
            if (row == 0 || sortedDates[row] != sortedDates[row - 1]) {
                starts.add(row);
                dates.add(Math.toIntExact(sortedDates[row]));
            }
        }
        return new DateRuns(
                dates.build().toArray(), starts.add(sortedDates.length).build().toArray());
    }

    public boolean isDated() {
        return dates.length == getRunCount();
    }

    public int getRunCount() {
        return starts.length - 1;
    }

    public int getRowCount() {
        return starts[getRunCount()];
    }

    /** Returns 0 without a date column. */
    public int getDate(int run) {
        return isDated() ? dates[run] : 0;
    }

    /** Returns the first row of a run, or the row count for the index after the last run. */
    public int getStart(int run) {
        return starts[run];
    }

    /** Returns the dates from the first to the last; all dates without a date column. */
    public IntRanges getSpan() {
        return span;
    }

    /** Returns the dates that select one run. */
    public IntRanges getSpan(int run) {
        return isDated() ? IntRanges.range(dates[run], dates[run] + 1) : IntRanges.ALL;
    }

    /** Returns the run with a result of {@link #getDate}, or a negative number. */
    public int findRun(int date) {
        return isDated() ? Arrays.binarySearch(dates, date) : 0;
    }

    public boolean isSelected(int run, IntRanges selection) {
        return isDated() ? selection.contains(dates[run]) : !selection.isEmpty();
    }

    /** Returns the first run and the end of each sequence of selected runs, in ascending order. */
    int[] findSelectedRuns(IntRanges selection) {
        if (!isDated() || dates.length == 0) {
            return (selection.isEmpty() || getRunCount() == 0) ? new int[0] : new int[] {0, 1};
        }
        int[] bounds = new int[2 * Math.min(selection.getRangeCount(), dates.length)];
        int count = 0;
        for (int range = 0;
                range < selection.getRangeCount() && selection.getStart(range) <= dates[dates.length - 1];
                range++) {
            int first = selection.getEnd(range) <= dates[0] ? dates.length : findFirstRun(selection.getStart(range));
            int end = first == dates.length ? first : findFirstRun(selection.getEnd(range));
            if (first < end) {
                bounds[count++] = first;
                bounds[count++] = end;
            }
        }
        return count == bounds.length ? bounds : Arrays.copyOf(bounds, count);
    }

    private int findFirstRun(int minimumDate) {
        int index = Arrays.binarySearch(dates, minimumDate);
        return index >= 0 ? index : -index - 1;
    }

    public int countRows(IntRanges selection) {
        int[] bounds = findSelectedRuns(selection);
        int count = 0;
        for (int index = 0; index < bounds.length; index += 2) {
            count += starts[bounds[index + 1]] - starts[bounds[index]];
        }
        return count;
    }

    /** Returns the code of each run's value. It means nothing for an ambiguous date. */
    PackedColumn getCodes(ValueDictionary dictionary) {
        PackedColumn cached = codes;
        if (cached == null || !dictionary.equals(cached.dictionary)) {
            long[] values = Arrays.stream(dates)
                    .mapToLong(date -> date == DateRanges.NULL_DATE ? PackedColumn.NULL : date)
                    .toArray();
            dictionary.encodeNumbers(values);
            cached = PackedColumn.pack(values, dictionary, null);
            codes = cached;
        }
        return cached;
    }
}
