package dev.carpool.core.aggregate;

import dev.carpool.core.IntRanges;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Renders sets of dates, given as days since 1970-01-01, as DuckDB predicates. */
public final class DateRanges {
    private DateRanges() {}

    /** Returns a parenthesized predicate. The extreme bounds of {@link IntRanges#ALL} are open ends. */
    public static String toPredicateSql(String columnSql, IntRanges dates) {
        if (dates.isEmpty()) {
            return "(false)";
        }
        String hull = toRangeSql(columnSql, dates.getStart(0), dates.getEnd(dates.getRangeCount() - 1));
        // The hull lets DuckDB skip row groups.
        return dates.getRangeCount() == 1
                ? hull
                : IntStream.range(0, dates.getRangeCount())
                        .mapToObj(index -> toRangeSql(columnSql, dates.getStart(index), dates.getEnd(index)))
                        .collect(Collectors.joining(" OR ", "(" + hull + " AND (", "))"));
    }

    private static String toRangeSql(String columnSql, int start, int end) {
        String lower = start == Integer.MIN_VALUE ? "true" : columnSql + " >= DATE '1970-01-01' + " + start;
        String upper = end == Integer.MAX_VALUE ? "true" : columnSql + " < DATE '1970-01-01' + " + end;
        return "(" + lower + " AND " + upper + ")";
    }
}
