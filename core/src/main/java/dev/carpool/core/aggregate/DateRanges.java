package dev.carpool.core.aggregate;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Maps each value of a table's date column to a member of {@link IntRanges#ALL}, which is called the row's date. The date
 * of a {@code date} is its number of days since 1970-01-01, and that of an integer key is the key itself.
 *
 * <p>The mapping is total and preserves order, so ranges of dates partition any table. Each date stands for one value,
 * except that {@link #FIRST_DATE} and {@link #LAST_DATE} also stand for all values beyond them.
 */
public final class DateRanges {
    public static final int NULL_DATE = Integer.MIN_VALUE;
    public static final int FIRST_DATE = Integer.MIN_VALUE + 1;
    public static final int LAST_DATE = Integer.MAX_VALUE - 1;

    /** A predicate with more ranges becomes a binary search. */
    private static final int MAX_DISJUNCT_COUNT = 64;

    /** DuckDB converts the dates up to this distance from 1970 to timestamps. */
    private static final int MAX_TIMESTAMP_DAY = 100_000_000;

    private DateRanges() {}

    /** Returns the date of a key, or of a number of days. */
    public static int toDate(long value) {
        return Math.clamp(value, FIRST_DATE, LAST_DATE);
    }

    /** Returns whether several values have this date. */
    public static boolean isAmbiguous(int date) {
        return date == FIRST_DATE || date == LAST_DATE;
    }

    /** Returns the date that selects exactly one value. Throws DATE_KEY_OUT_OF_RANGE if there is none. */
    public static int toExactDate(long value) {
        if (isAmbiguous(toDate(value))) {
            throw new CarpoolException(
                    ErrorCode.DATE_KEY_OUT_OF_RANGE,
                    "A date key is not between %d and %d".formatted(FIRST_DATE + 1, LAST_DATE - 1));
        }
        return (int) value;
    }

    /** Returns the dates of the rows in which a column is NULL. */
    public static IntRanges getNullDates(ColumnSchema column) {
        return column.isNullable() ? IntRanges.of(NULL_DATE) : IntRanges.EMPTY;
    }

    /** Returns an expression for the date of each row. */
    public static String toDateSql(ColumnSchema column) {
        String columnSql = SqlText.quoteIdentifier(column.name());
        String dateSql = column.type().isInteger()
                ? "CAST(least(greatest(%s, %d), %d) AS INTEGER)".formatted(columnSql, FIRST_DATE, LAST_DATE)
                : toNumberSql(columnSql, column.type());
        return column.isNullable()
                ? "(CASE WHEN %s IS NULL THEN %d ELSE %s END)".formatted(columnSql, NULL_DATE, dateSql)
                : dateSql;
    }

    /** Returns an expression for the argument of {@link #toDate}, which is NULL for NULL. */
    public static String toNumberSql(String valueSql, SqlType type) {
        return type.isInteger() ? valueSql : "(" + valueSql + " - DATE '1970-01-01')";
    }

    /** Returns an expression for the value that has a date. */
    public static String toValueSql(int date, SqlType type) {
        return type.isInteger() ? Integer.toString(date) : "DATE '1970-01-01' + " + date;
    }

    /** Returns a parenthesized predicate that is true for the rows with one of the dates. */
    public static String toPredicateSql(ColumnSchema column, IntRanges dates) {
        if (dates.isEmpty()) {
            return "(false)";
        }
        String hull = toRangeSql(column, dates.getStart(0), dates.getEnd(dates.getRangeCount() - 1));
        // The hull lets DuckDB skip row groups.
        return dates.getRangeCount() == 1
                ? hull
                : "(" + hull + " AND " + toSearchSql(column, dates, 0, dates.getRangeCount()) + ")";
    }

    /** Adds any hidden date to a relation with the columns that a site stores. Both are valid after FROM. */
    public static String addHiddenDate(TableSchema table, String relationSql) {
        return table.findDateTimestamp()
                .map(timestamp -> "(SELECT *, CAST(%s AS DATE) AS %s FROM %s)"
                        .formatted(
                                SqlText.quoteIdentifier(timestamp.name()),
                                SqlText.quoteIdentifier(TableSchema.HIDDEN_DATE),
                                relationSql))
                .orElse(relationSql);
    }

    /**
     * Returns a predicate on the result of {@link #addHiddenDate} that is true for the rows with one of the dates, or for all rows of
     * an undated table. DuckDB skips row groups only by a stored column, so it also bounds a hidden date's timestamp.
     */
    public static String toStoredPredicateSql(TableSchema table, IntRanges dates) {
        String sql =
                table.findDateColumn().map(date -> toPredicateSql(date, dates)).orElse("true");
        ColumnSchema timestamp = table.findDateTimestamp().orElse(null);
        if (timestamp == null || dates.isEmpty()) {
            return sql;
        }
        int start = dates.getStart(0);
        int end = dates.getEnd(dates.getRangeCount() - 1);
        return "(%s AND %s)"
                .formatted(
                        sql,
                        toRangeSql(
                                timestamp,
                                start < -MAX_TIMESTAMP_DAY ? NULL_DATE : Math.min(start, MAX_TIMESTAMP_DAY),
                                end > MAX_TIMESTAMP_DAY ? Integer.MAX_VALUE : Math.max(end, -MAX_TIMESTAMP_DAY)));
    }

    /** Returns the last dateCount of some dates, which must not be empty, as one range with all later dates. */
    public static IntRanges selectLatest(IntRanges dates, long dateCount) {
        int index = dates.getRangeCount() - 1;
        long remainingCount = dateCount;
        while (index > 0 && remainingCount > (long) dates.getEnd(index) - dates.getStart(index)) {
            remainingCount -= (long) dates.getEnd(index) - dates.getStart(index);
            index--;
        }
        return IntRanges.range(
                (int) Math.max(dates.getStart(index), dates.getEnd(index) - remainingCount), Integer.MAX_VALUE);
    }

    private static String toSearchSql(ColumnSchema column, IntRanges dates, int fromIndex, int toIndex) {
        if (toIndex - fromIndex <= MAX_DISJUNCT_COUNT) {
            return IntStream.range(fromIndex, toIndex)
                    .mapToObj(index -> toRangeSql(column, dates.getStart(index), dates.getEnd(index)))
                    .collect(Collectors.joining(" OR ", "(", ")"));
        }
        int middleIndex = (fromIndex + toIndex) / 2;
        return "(CASE WHEN %s THEN %s ELSE %s END)"
                .formatted(
                        toRangeSql(column, dates.getStart(middleIndex), Integer.MAX_VALUE),
                        toSearchSql(column, dates, middleIndex, toIndex),
                        toSearchSql(column, dates, fromIndex, middleIndex));
    }

    private static String toRangeSql(ColumnSchema column, int start, int end) {
        String columnSql = SqlText.quoteIdentifier(column.name());
        if (end == FIRST_DATE) {
            return "(" + columnSql + " IS NULL)";
        }
        String upper = end == Integer.MAX_VALUE ? "true" : columnSql + " < " + toValueSql(end, column.type());
        if (start == NULL_DATE) {
            return "(" + upper + (column.isNullable() ? " OR " + columnSql + " IS NULL)" : ")");
        }
        String lower = start == FIRST_DATE ? " IS NOT NULL" : " >= " + toValueSql(start, column.type());
        return "(" + columnSql + lower + " AND " + upper + ")";
    }
}
