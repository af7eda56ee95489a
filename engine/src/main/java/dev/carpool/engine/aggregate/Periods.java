package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.DateRuns;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Divides dates into periods of a fixed length. A week starts on a Monday, and each length divides the next. */
public final class Periods {
    public static final int DAY = 1;
    public static final int WEEK = 7;
    public static final int FOUR_WEEKS = 28;
    public static final List<Integer> LENGTHS = List.of(DAY, WEEK, FOUR_WEEKS);

    /** The only date of a table without a date column. */
    public static final IntRanges UNDATED = IntRanges.of(0);

    private static final int FIRST_MONDAY = 4;

    private Periods() {}

    public static int getIndex(int date, int length) {
        return (int) Math.floorDiv((long) date - FIRST_MONDAY, (long) length);
    }

    /** Returns the first date of the week with an index. */
    public static int getFirstDate(int week) {
        return clampDate((long) week * WEEK + FIRST_MONDAY);
    }

    /** Returns the dates of the periods that contain some of finitely many dates. */
    public static IntRanges widenDates(IntRanges dates, int length) {
        return listPeriods(dates, length).stream().reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns the dates of the period that contains a date. */
    public static IntRanges getPeriod(int date, int length) {
        long start = getStart(date, length);
        return IntRanges.range(clampDate(start), clampDate(start + length));
    }

    /** Returns the dates of the periods that lie within some dates. */
    public static IntRanges selectWhole(IntRanges dates, int length) {
        if (length == DAY) {
            return dates;
        }
        IntRanges whole = IntRanges.EMPTY;
        for (int range = 0; range < dates.getRangeCount(); range++) {
            long start = getStart(Math.max(dates.getStart(range), DateRanges.FIRST_DATE + 1) + length - 1L, length);
            long end = getStart(Math.min(dates.getEnd(range), DateRanges.LAST_DATE), length);
            whole = whole.union(IntRanges.range(clampDate(start), clampDate(end)));
        }
        return whole;
    }

    /** Returns the periods that contain some of finitely many dates, in ascending order. */
    public static List<IntRanges> listPeriods(IntRanges dates, int length) {
        List<IntRanges> periods = new ArrayList<>();
        dates.stream().forEach(date -> {
            if (periods.isEmpty() || date >= periods.getLast().getEnd(0)) {
                periods.add(getPeriod(date, length));
            }
        });
        return periods;
    }

    /** Returns the expression for the first date of the period that contains a date column's value. */
    static Expression createStart(Column date, int length) {
        if (length == DAY) {
            return date;
        }
        String offsetSql = "CAST(((CAST(%s AS BIGINT) - %d) %% %3$d + %3$d) %% %3$d AS INTEGER)"
                .formatted(DateRanges.toNumberSql("{0}", date.type()), FIRST_MONDAY, length);
        return new Call(
                "period_start",
                "CAST({0} - %s AS %s)".formatted(offsetSql, date.type().getDuckDbType()),
                List.of(date),
                date.type(),
                false);
    }

    /** Returns the dates of a block's rows. */
    public static IntRanges getDates(DateRuns runs) {
        return IntRanges.from(IntStream.range(0, runs.getRunCount()).map(runs::getDate));
    }

    private static long getStart(long date, int length) {
        return date - Math.floorMod(date - FIRST_MONDAY, length);
    }

    private static int clampDate(long date) {
        return Math.clamp(date, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
