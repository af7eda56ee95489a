package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.DateRuns;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides dates into periods, which are identified by their length. A week starts on a Monday. */
public final class Periods {
    public static final int DAY = 1;
    public static final int WEEK = 7;
    public static final int FOUR_WEEKS = 28;
    /** Stands for the months of the calendar, whose length varies. */
    public static final int MONTH = 31;

    /** The periods of aggregates. */
    public static final List<Integer> LENGTHS = List.of(DAY, WEEK, MONTH);

    /** The only date of a table without a date column. */
    public static final IntRanges UNDATED = IntRanges.of(0);

    private static final int FIRST_MONDAY = 4;

    /** The calendar repeats after 400 years. */
    private static final int CALENDAR_CYCLE_DAYS = 146_097;

    private Periods() {}

    /** Returns the first of the dates that share both their week and their month with a date. */
    public static int getSharedStart(int date) {
        return clampDate(Math.max(getStart(date, WEEK), getStart(date, MONTH)));
    }

    /** Returns the ascending lengths of the periods that consist of whole periods of a length. */
    public static List<Integer> listMultiples(int length) {
        return length == MONTH
                ? List.of(MONTH)
                : Stream.of(DAY, WEEK, FOUR_WEEKS)
                        .filter(other -> other >= length)
                        .toList();
    }

    /** Returns the dates of the periods that contain some of finitely many dates. */
    public static IntRanges widenDates(IntRanges dates, int length) {
        return listPeriods(dates, length).stream().reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns the dates of the period that contains a date. */
    public static IntRanges getPeriod(int date, int length) {
        return IntRanges.range(clampDate(getStart(date, length)), clampDate(getEnd(date, length)));
    }

    /** Returns the dates of the periods that lie within some dates. */
    public static IntRanges selectWhole(IntRanges dates, int length) {
        if (length == DAY) {
            return dates;
        }
        IntRanges whole = IntRanges.EMPTY;
        for (int range = 0; range < dates.getRangeCount(); range++) {
            long start = getEnd(Math.max(dates.getStart(range), DateRanges.FIRST_DATE + 1) - 1L, length);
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
        String numberSql = "CAST(%s AS BIGINT)".formatted(DateRanges.toNumberSql("{0}", date.type()));
        String offsetSql = length == MONTH
                ? "CAST(day(DATE '1970-01-01' + CAST(%s %% %d AS INTEGER)) - 1 AS INTEGER)"
                        .formatted(numberSql, CALENDAR_CYCLE_DAYS)
                : "CAST(((%s - %d) %% %3$d + %3$d) %% %3$d AS INTEGER)".formatted(numberSql, FIRST_MONDAY, length);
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
        return length == MONTH
                ? LocalDate.ofEpochDay(date).withDayOfMonth(1).toEpochDay()
                : date - Math.floorMod(date - FIRST_MONDAY, length);
    }

    private static long getEnd(long date, int length) {
        return getStart(getStart(date, length) + length, length);
    }

    private static int clampDate(long date) {
        return Math.clamp(date, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
