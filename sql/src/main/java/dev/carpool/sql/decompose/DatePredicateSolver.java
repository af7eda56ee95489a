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
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.value.Interval;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts comparisons between a literal and a non-decreasing function of a date column into ranges of dates.
 * A binary search finds the bounds, so each function is only ever evaluated forwards.
 *
 * <p>The column can also be a timestamp. Its date is then its day, in UTC for a timestamptz, and a predicate can have
 * both results on one date.
 */
record DatePredicateSolver(ColumnSchema dateColumn) {
    private static final int MIN_DAY = (int) LocalDate.of(2, 1, 1).toEpochDay();
    private static final int MAX_DAY = (int) LocalDate.of(99_999, 12, 31).toEpochDay();
    private static final int MAX_LITERAL_DAY = (int) LocalDate.of(9999, 12, 31).toEpochDay();
    private static final long SECONDS_PER_DAY = 86_400;

    /** Exceeds the offset of every time zone, so that a conversion is bounded without the zone's rules. */
    private static final Duration MAX_ZONE_SHIFT = Duration.ofHours(19);

    /** Returns the dates on which predicate is true for every row, if it has a supported form. That is exact for a date column. */
    Optional<IntRanges> findDates(Expression predicate) {
        return findDates(predicate, true);
    }

    /** Returns the dates on which predicate may be true for some row, if it has a supported form. */
    Optional<IntRanges> findPossibleDates(Expression predicate) {
        IntRanges nonNullDates = IntRanges.range(DateRanges.FIRST_DATE, Integer.MAX_VALUE);
        return findDates(predicate, false)
                .flatMap(falseDates -> findDates(predicate, true).map(nonNullDates.subtract(falseDates)::union));
    }

    /** Returns the dates on which predicate has a result for every row. A comparison with NULL has neither result. */
    Optional<IntRanges> findDates(Expression predicate, boolean result) {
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
                solveComparison(call, result)
                        .map(dates -> (result ? dates : IntRanges.ALL.subtract(dates)).subtract(nullDates));
        };
    }

    /** Returns the dates on which a comparison is true for every row if isCertain is set, and else for any. */
    private Optional<IntRanges> solveComparison(Call call, boolean isCertain) {
        List<Expression> arguments = call.arguments();
        if (call.name().equals("in")) {
            return combine(
                    arguments.stream().skip(1).map(bound -> compare("=", arguments.getFirst(), bound, isCertain)),
                    IntRanges::union);
        }
        return Comparisons.isComparison(call.name())
                ? compare(call.name(), arguments.getFirst(), arguments.getLast(), isCertain)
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

    private Optional<IntRanges> compare(String operator, Expression value, Expression bound, boolean isCertain) {
        // An age in days is the only decreasing function.
        if (value.isCall("-")
                && dateColumn.type().equals(SqlType.DATE)
                && isDateColumn(value.getChildren().getLast())
                && Literals.findValue(value.getChildren().getFirst()) instanceof LocalDate today
                && Literals.findValue(bound) instanceof Long age) {
            return age >= today.toEpochDay() - MAX_LITERAL_DAY && age < today.toEpochDay() - MIN_DAY
                    ? compare(
                            Comparisons.mirror(operator),
                            value.getChildren().getLast(),
                            Literals.of(today.minusDays(age), SqlType.DATE),
                            isCertain)
                    : Optional.empty();
        }
        // Selects the dates whose values all equal the bound, rather than those on which any value does.
        boolean isNarrow = isCertain == Set.of("=", "<=", ">=").contains(operator);
        IntFunction<Object> startFunction = findFunction(value, !isNarrow);
        IntFunction<Object> endFunction = findFunction(value, isNarrow);
        Object boundValue = startFunction == null || !(bound instanceof Literal) ? null : Literals.findValue(bound);
        if (startFunction == null || endFunction == null || boundValue == null) {
            return Optional.empty();
        }
        if (isDateColumn(value)
                && dateColumn.type().equals(SqlType.DATE)
                && boundValue instanceof LocalDate date
                && date.toEpochDay() > MIN_DAY
                && date.toEpochDay() < MAX_DAY) {
            return Optional.of(DateBound.selectDates(operator, (int) date.toEpochDay(), (int) date.toEpochDay() + 1));
        }
        IntPredicate isAtLeast = day -> toNumber(startFunction.apply(day)).compareTo(toNumber(boundValue)) >= 0;
        IntPredicate isAbove = day -> toNumber(endFunction.apply(day)).compareTo(toNumber(boundValue)) > 0;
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

    /** Returns a function from a date to the upper or the lower bound of value on it, as a timestamp or a number. */
    private @Nullable IntFunction<Object> findFunction(Expression value, boolean isUpper) {
        if (isDateColumn(value)) {
            LocalTime time = isUpper && dateColumn.type().isTimestamp() ? LocalTime.MAX : LocalTime.MIDNIGHT;
            return dateColumn.type().isInteger()
                    ? date -> (long) date
                    : day -> LocalDate.ofEpochDay(day).atTime(time.truncatedTo(ChronoUnit.MICROS));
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
        Duration shift = findShift(value);
        if (shift != null) {
            IntFunction<Object> unshifted = findFunction(value.getChildren().getFirst(), isUpper);
            return unshifted == null ? null : day -> ((LocalDateTime) unshifted.apply(day)).plus(shift);
        }
        if (!(value instanceof Call call)
                || call.arguments().size() != (call.name().equals("timezone") ? 2 : 1)) {
            return null;
        }
        IntFunction<Object> input = findFunction(call.arguments().getLast(), isUpper);
        if (input == null) {
            return null;
        }
        if (call.name().equals("cast") && isNativeCast(call) && !call.type().equals(SqlType.DATE)) {
            boolean keepsValue = call.type().isTimestamp()
                    || call.type().isExactNumber()
                    || call.type().equals(SqlType.DOUBLE);
            return keepsValue ? input : null;
        }
        Function<LocalDateTime, Object> step = findStep(call, isUpper);
        return step == null ? null : day -> step.apply((LocalDateTime) input.apply(day));
    }

    /**
     * Returns the whole seconds that a call adds to a date or to a timestamp without a zone. Months have no constant length, and
     * a cast could round a fraction of a second.
     */
    private static @Nullable Duration findShift(Expression value) {
        if (!(value.isCall("+") || value.isCall("-"))
                || !(value.type().equals(SqlType.DATE) || value.type().equals(SqlType.TIMESTAMP))
                || !value.getChildren().getFirst().type().equals(value.type())
                || Expressions.canFail(value)) {
            return null;
        }
        Duration shift = switch (Literals.findValue(value.getChildren().getLast())) {
            case Long dayCount -> Duration.ofDays(dayCount);
            case Interval interval
            when interval.months() == 0 -> Duration.ofDays(interval.days()).plus(interval.micros(), ChronoUnit.MICROS);
            case null, default -> null;
        };
        if (shift == null || shift.toNanosPart() != 0) {
            return null;
        }
        return value.isCall("-") ? shift.negated() : shift;
    }

    private @Nullable Function<LocalDateTime, Object> findStep(Call call, boolean isUpper) {
        boolean hasTime = dateColumn.type().isTimestamp();
        SqlType inputType = call.arguments().getLast().type();
        if (call.type().isTimestamp()
                && inputType.isTimestamp()
                && call.type().kind() != inputType.kind()
                && (call.name().equals("cast") || call.name().equals("timezone"))) {
            return hasTime ? time -> isUpper ? time.plus(MAX_ZONE_SHIFT) : time.minus(MAX_ZONE_SHIFT) : null;
        }
        return switch (call.name()) {
            case "at_utc" -> time -> time;
            case "cast" -> isNativeCast(call) ? time -> time.truncatedTo(ChronoUnit.DAYS) : null;
            case "extract_year" -> time -> skipYearZero(time.getYear());
            case "extract_isoyear" -> time -> skipYearZero(time.get(IsoFields.WEEK_BASED_YEAR));
            // A cast above it could round a fraction of a second.
            case "extract_epoch" -> hasTime ? null : DatePredicateSolver::toNumber;
            case "date_trunc_year" -> time -> time.truncatedTo(ChronoUnit.DAYS).withDayOfYear(1);
            case "date_trunc_quarter" ->
                time -> time.truncatedTo(ChronoUnit.DAYS).with(IsoFields.DAY_OF_QUARTER, 1);
            case "date_trunc_month" -> time -> time.truncatedTo(ChronoUnit.DAYS).withDayOfMonth(1);
            case "date_trunc_week" -> time -> time.truncatedTo(ChronoUnit.DAYS).with(DayOfWeek.MONDAY);
            case "date_trunc_hour" -> time -> time.truncatedTo(ChronoUnit.HOURS);
            case "date_trunc_minute" -> time -> time.truncatedTo(ChronoUnit.MINUTES);
            default -> null;
        };
    }

    /** The year 1 BC is 0 in Java, and -1 in PostgreSQL. */
    private static long skipYearZero(int year) {
        return year > 0 ? year : year - 1L;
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
