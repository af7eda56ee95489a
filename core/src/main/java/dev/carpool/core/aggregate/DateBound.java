package dev.carpool.core.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of a table's date column with a value that the reference tables determine, as in {@code sale_date >=
 * (SELECT max(week_start) FROM calendar)}. A hub evaluates it before the transfer, so it selects dates like a constant.
 *
 * @param operator one of {@code = <> < <= > >=}, with the date column on its left
 * @param sql a DuckDB SELECT of one date, timestamp or date key, which reads reference tables by their quoted names
 * @param inputs a lookup without a key for each column that sql reads, and at least one for each table
 * @param isInteger whether the date column and the bound are integers
 */
public record DateBound(String operator, String sql, List<Lookup> inputs, boolean isInteger) {
    private static final String CALL_NAME = "date_bound";
    private static final long MICROS_PER_DAY = 86_400_000_000L;

    /** Returns the bound that {@link #toConjunct} put into a conjunct, if it is one. */
    public static Optional<DateBound> fromConjunct(Expression conjunct) {
        if (!(conjunct instanceof Call call) || !call.name().equals(CALL_NAME)) {
            return Optional.empty();
        }
        return Optional.of(new DateBound(
                getText(call, 1),
                getText(call, 2),
                Expressions.streamLookups(call).toList(),
                call.arguments().getFirst().type().isInteger()));
    }

    /** Returns a conjunct for {@link Fragment#dateFilter}. Anywhere else, its evaluation fails. */
    public Expression toConjunct(Expression.Column dateColumn) {
        List<Expression> arguments = new ArrayList<>(
                List.of(dateColumn, new Literal(operator, SqlType.TEXT), new Literal(sql, SqlType.TEXT)));
        arguments.addAll(inputs);
        return new Call(
                CALL_NAME,
                "error('XX000: unresolved date bound: ' || {0} || {1} || {2})",
                arguments,
                SqlType.BOOLEAN,
                false);
    }

    /** Returns a SELECT of a key, or of epoch microseconds that are clamped to just outside the dates that a table can hold. */
    public String toSql(UnaryOperator<String> tableSql) {
        String tablesSql = inputs.stream()
                .map(Lookup::table)
                .distinct()
                .map(table -> "%s AS (FROM %s)".formatted(SqlText.quoteIdentifier(table), tableSql.apply(table)))
                .collect(Collectors.joining(", "));
        if (isInteger) {
            return "WITH %s SELECT CAST(bound AS BIGINT) FROM (%s) AS t(bound)".formatted(tablesSql, sql);
        }
        return """
                WITH %s SELECT epoch_us(CAST(CASE
                WHEN bound < DATE '0001-01-01' THEN DATE '0001-01-01' - 1
                WHEN bound > DATE '10000-01-01' THEN DATE '10000-01-01' ELSE bound END AS TIMESTAMP))
                FROM (%s) AS t(bound)""".formatted(tablesSql, sql);
    }

    /** Returns the dates that pass, given the result of {@link #toSql}. {@link Fragment#dates} excludes that of NULL. */
    public IntRanges selectDates(@Nullable Long bound) {
        if (bound == null) {
            return IntRanges.EMPTY;
        }
        long unitsPerDate = isInteger ? 1 : MICROS_PER_DAY;
        return selectDates(
                operator,
                DateRanges.toExactDate(Math.ceilDiv(bound, unitsPerDate)),
                DateRanges.toExactDate(Math.floorDiv(bound, unitsPerDate)) + 1);
    }

    /** Returns the days that pass a comparison with a value that equals the days from start to before end. */
    public static IntRanges selectDates(String operator, int start, int end) {
        return switch (operator) {
            case "=" -> IntRanges.range(start, end);
            case "<>" -> IntRanges.ALL.subtract(IntRanges.range(start, end));
            case "<" -> IntRanges.range(Integer.MIN_VALUE, start);
            case "<=" -> IntRanges.range(Integer.MIN_VALUE, end);
            case ">" -> IntRanges.range(end, Integer.MAX_VALUE);
            default -> IntRanges.range(start, Integer.MAX_VALUE);
        };
    }

    private static String getText(Call call, int index) {
        return Objects.requireNonNull(((Literal) call.arguments().get(index)).text());
    }
}
