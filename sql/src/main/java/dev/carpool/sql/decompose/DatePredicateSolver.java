package dev.carpool.sql.decompose;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateBound;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.value.Types;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts comparisons between a literal and a non-decreasing function of a date column into ranges of dates.
 * A binary search finds the bounds, so each function is only ever evaluated forwards.
 */
record DatePredicateSolver(ColumnSchema dateColumn) {
    private static final int MIN_DAY = (int) LocalDate.of(2, 1, 1).toEpochDay();
    private static final int MAX_DAY = (int) LocalDate.of(99_999, 12, 31).toEpochDay();
    private static final long SECONDS_PER_DAY = 86_400;

    /** Returns exactly the dates for which predicate is true, if it has a supported form. */
    Optional<IntRanges> findDates(Expression predicate) {
        return findDates(predicate, true);
    }

    /** Returns the dates for which predicate has a result. A comparison with NULL has neither result. */
    private Optional<IntRanges> findDates(Expression predicate, boolean result) {
        if (predicate.equals(ExpressionFactory.TRUE) || predicate.equals(ExpressionFactory.FALSE)) {
            return Optional.of(predicate.equals(ExpressionFactory.TRUE) == result ? IntRanges.ALL : IntRanges.EMPTY);
        }
        if (!(predicate instanceof Call call)) {
            return Optional.empty();
        }
        List<Expression> arguments = call.arguments();
        IntRanges nullDates = DateRanges.getNullDates(dateColumn);
        return switch (call.name()) {
            case "and", "or" ->
                combine(
                        arguments.stream().map(argument -> findDates(argument, result)),
                        call.name().equals("and") == result ? IntRanges::intersect : IntRanges::union);
            case "not" -> findDates(arguments.getFirst(), !result);
            case "is_null", "is_not_null" ->
                Optional.of(call.name().equals("is_null") == result ? nullDates : IntRanges.ALL.subtract(nullDates))
                        .filter(_ -> isDateColumn(arguments.getFirst()));
            default ->
                solveComparison(call)
                        .map(dates -> (result ? dates : IntRanges.ALL.subtract(dates)).subtract(nullDates));
        };
    }

    private Optional<IntRanges> solveComparison(Call call) {
        List<Expression> arguments = call.arguments();
        if (call.name().equals("in")) {
            return combine(
                    arguments.stream().skip(1).map(bound -> compare("=", arguments.getFirst(), bound)),
                    IntRanges::union);
        }
        return Comparisons.isComparison(call.name())
                ? compare(call.name(), arguments.getFirst(), arguments.getLast())
                : Optional.empty();
    }

    private boolean isDateColumn(Expression value) {
        return value.equals(new Column(dateColumn.name(), dateColumn.type()));
    }

    /** Returns whether a cast is independent of the time zone. */
    static boolean isNativeCast(Call call) {
        return call.template().equals("CAST({0} AS " + call.type().getDuckDbType() + ")");
    }

    private static Optional<IntRanges> combine(Stream<Optional<IntRanges>> terms, BinaryOperator<IntRanges> operator) {
        return terms.reduce((left, right) -> left.flatMap(first -> right.map(second -> operator.apply(first, second))))
                .orElseThrow();
    }

    private Optional<IntRanges> compare(String operator, Expression value, Expression bound) {
        IntFunction<Object> function = findFunction(value);
        Object boundValue = function == null || !(bound instanceof Literal) ? null : Literals.findValue(bound);
        if (function == null || boundValue == null) {
            return Optional.empty();
        }
        IntPredicate isAtLeast = day -> toNumber(function.apply(day)).compareTo(toNumber(boundValue)) >= 0;
        IntPredicate isAbove = day -> toNumber(function.apply(day)).compareTo(toNumber(boundValue)) > 0;
        // The values beyond the searched dates compare like the first or the last of them.
        int firstDate = dateColumn.type().isInteger() ? DateRanges.FIRST_DATE : MIN_DAY;
        int lastDate = dateColumn.type().isInteger() ? DateRanges.LAST_DATE : MAX_DAY;
        if ((boundValue instanceof Double number && !Double.isFinite(number))
                || isAtLeast.test(firstDate)
                || !isAbove.test(lastDate)) {
            return Optional.empty();
        }
        int start = findFirstDate(isAtLeast, firstDate, lastDate);
        int end = findFirstDate(isAbove, firstDate, lastDate);
        return Optional.of(DateBound.selectDates(operator, start, end));
    }

    private static int findFirstDate(IntPredicate condition, int firstDate, int lastDate) {
        int low = firstDate;
        int high = lastDate;
        while (low < high) {
            int middle = (int) (((long) low + high) >> 1);
            if (condition.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns value as a function from a day to a date or a number. A timestamp at midnight is held as its date. */
    private @Nullable IntFunction<Object> findFunction(Expression value) {
        if (isDateColumn(value)) {
            return dateColumn.type().isInteger() ? date -> (long) date : LocalDate::ofEpochDay;
        }
        // The year or the month of a yyyymmdd key.
        if (value instanceof Call call
                && call.name().equals("/")
                && call.type().isInteger()
                && isDateColumn(call.arguments().getFirst())
                && Literals.findValue(call.arguments().getLast()) instanceof Long divisor
                && divisor > 0) {
            return date -> date / divisor;
        }
        if (!(value instanceof Call call) || call.arguments().size() != 1) {
            return null;
        }
        IntFunction<Object> input = findFunction(call.arguments().getFirst());
        if (call.name().equals("cast")) {
            boolean keepsValue = Types.getCategory(call.type()) == Types.Category.DATETIME
                    ? call.type().kind() != SqlType.Kind.TIME
                    : call.type().isExactNumber() || call.type().equals(SqlType.DOUBLE);
            return keepsValue && isNativeCast(call) ? input : null;
        }
        Function<LocalDate, Object> step = switch (call.name()) {
            case "extract_year" -> date -> (long) date.getYear();
            case "extract_isoyear" -> date -> (long) date.get(IsoFields.WEEK_BASED_YEAR);
            case "extract_epoch" -> date -> date.toEpochDay() * SECONDS_PER_DAY;
            case "date_trunc_year" -> date -> date.withDayOfYear(1);
            case "date_trunc_quarter" -> date -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case "date_trunc_month" -> date -> date.withDayOfMonth(1);
            case "date_trunc_week" -> date -> date.with(DayOfWeek.MONDAY);
            default -> null;
        };
        return input == null || step == null ? null : day -> step.apply((LocalDate) input.apply(day));
    }

    private static BigDecimal toNumber(Object value) {
        return switch (value) {
            case LocalDate date -> BigDecimal.valueOf(date.toEpochDay() * SECONDS_PER_DAY);
            case LocalDateTime timestamp ->
                toNumber(timestamp.toLocalDate())
                        .add(BigDecimal.valueOf(timestamp.toLocalTime().toNanoOfDay(), 9));
            default -> new BigDecimal(value.toString());
        };
    }
}
