package dev.carpool.sql.function;

import static dev.carpool.sql.function.ExpressionFactory.arithmetic;
import static dev.carpool.sql.function.ExpressionFactory.cast;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Numerics;
import dev.carpool.sql.value.Types;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.UnaryOperator;

/** Arithmetic on dates, times, timestamps and intervals. */
final class DateTimeOperators {
    /** No date of the years 1 to 9999 overflows by an offset below this many days. */
    private static final long MAX_SAFE_DAYS = 1_000_000;

    /** The range of PostgreSQL's dates, which is smaller than DuckDB's. */
    private static final LocalDate MIN_DATE = LocalDate.of(-4713, 11, 24);

    private static final LocalDate MAX_DATE = LocalDate.of(5_874_897, 12, 31);

    /** Shifts a date so that DuckDB overflows outside that range. A comparison would repeat the operand, exponentially in a chain. */
    private static final String CHECKED_DATE_SQL = "((((%%s - %1$d) + %1$d) + %2$d) - %2$d)"
            .formatted(Integer.MAX_VALUE - 1 + MIN_DATE.toEpochDay(), Integer.MAX_VALUE - 1 - MAX_DATE.toEpochDay());

    private DateTimeOperators() {}

    static void register(FunctionRegistry registry) {
        for (String operator : List.of("+", "-")) {
            int sign = operator.equals("+") ? 1 : -1;
            String template = "({0} " + operator + " {1})";
            UnaryOperator<Interval> signed = interval -> sign > 0 ? interval : interval.negate();
            registry.define(
                            operator + "(date, int4) date",
                            call -> checkRange(call.getDate(0).plusDays(sign * call.getLong(1))))
                    .withFailingSql(template)
                    .neverFailsIf(DateTimeOperators::hasSafeDayCount)
                    .withSpecialization(arguments -> hasSafeDayCount(arguments)
                            ? null
                            : new Expression.Call(
                                    operator, CHECKED_DATE_SQL.formatted(template), arguments, SqlType.DATE, true));
            registry.define(
                            operator + "(date, interval) timestamp",
                            call -> DateTimes.add(
                                    call.getDate(0).atStartOfDay(), signed.apply(call.getInterval(1)), ZoneOffset.UTC))
                    .withSpecialization(arguments ->
                            arithmetic(operator, cast(arguments.getFirst(), SqlType.TIMESTAMP), arguments.getLast()));
            registry.define(
                            operator + "(timestamp, interval) timestamp",
                            call -> DateTimes.add(
                                    call.getTimestamp(0), signed.apply(call.getInterval(1)), ZoneOffset.UTC))
                    .withFailingSql(template)
                    .neverFailsIf(arguments -> isSmallInterval(arguments.getLast()));
            registry.define(
                            operator + "(timestamptz, interval) timestamptz",
                            call -> DateTimes.add(call.getTimestamp(0), signed.apply(call.getInterval(1)), call.zone()))
                    .withSpecialization(arguments -> BindingSession.isUtc()
                            ? cast(
                                    arithmetic(
                                            operator,
                                            cast(arguments.getFirst(), SqlType.TIMESTAMP),
                                            arguments.getLast()),
                                    Types.TIMESTAMPTZ)
                            : null)
                    .neverFailsIf(arguments -> isSmallInterval(arguments.getLast()));
            registry.define(
                            operator + "(time, interval) time",
                            call -> call.getTime(0)
                                    .plus(signed.apply(call.getInterval(1)).micros(), ChronoUnit.MICROS))
                    .neverFails();
            registry.define(
                            operator + "(interval, interval) interval",
                            call -> call.getInterval(0).plus(signed.apply(call.getInterval(1))))
                    .withFailingSql(template);
        }
        registry.define("+(date, time) timestamp", call -> call.getDate(0).atTime(call.getTime(1)))
                .withSql("({0} + {1})");
        registry.define("-(date, date) int4", call -> ChronoUnit.DAYS.between(call.getDate(1), call.getDate(0)))
                .withSql("CAST({0} - {1} AS INTEGER)");
        registry.define(
                        "-(time, time) interval",
                        call -> new Interval(0, 0, ChronoUnit.MICROS.between(call.getTime(1), call.getTime(0))))
                .neverFails();
        for (String type : List.of("timestamp", "timestamptz")) {
            registry.define(
                            "-(%1$s, %1$s) interval".formatted(type),
                            call -> new Interval(
                                            0, 0, ChronoUnit.MICROS.between(call.getTimestamp(1), call.getTimestamp(0)))
                                    .justifyHours())
                    .withSql("({0} - {1})");
        }
        registry.define("-(interval) interval", call -> call.getInterval(0).negate());
        registry.define(
                        "*(interval, float8) interval",
                        call -> call.getInterval(0).scale(field -> field * call.getDouble(1)))
                .neverFailsIf(DateTimeOperators::isSmallProduct);
        registry.define("/(interval, float8) interval", call -> {
            if (call.getDouble(1) == 0) {
                throw Numerics.createDivisionByZeroError();
            }
            return call.getInterval(0).scale(field -> field / call.getDouble(1));
        });
        defineCommuted(registry, "*", "float8", "interval", "interval");
        defineCommuted(registry, "+", "int4", "date", "date");
        defineCommuted(registry, "+", "time", "date", "timestamp");
        defineCommuted(registry, "+", "interval", "date", "timestamp");
        for (String type : List.of("time", "timestamp", "timestamptz")) {
            defineCommuted(registry, "+", "interval", type, type);
        }
    }

    private static void defineCommuted(
            FunctionRegistry registry, String operator, String left, String right, String result) {
        ScalarFunction original = registry.getByKey("%s(%s,%s)".formatted(operator, right, left));
        registry.define(
                        "%s(%s, %s) %s".formatted(operator, left, right, result),
                        call -> original.evaluate(new Arguments(
                                call.values().reversed(), call.types().reversed(), call.resultType(), call.zone())))
                .withSpecialization(arguments -> original.createCall(
                        arguments.reversed(), Types.findByName(result).orElseThrow()));
    }

    private static double estimateDays(Expression interval) {
        if (Literals.findValue(interval) instanceof Interval(int months, int days, long micros)) {
            return Math.abs(months * 31.0)
                    + Math.abs((double) days)
                    + Math.abs((double) micros) / Interval.MICROS_PER_DAY;
        }
        return Double.POSITIVE_INFINITY;
    }

    private static boolean isSmallProduct(List<Expression> factors) {
        return estimateDays(factors.getFirst()) * Magnitudes.estimate(factors.getLast()) < MAX_SAFE_DAYS;
    }

    private static boolean hasSafeDayCount(List<Expression> arguments) {
        return Magnitudes.estimate(arguments.getLast()) < MAX_SAFE_DAYS;
    }

    private static LocalDate checkRange(LocalDate date) {
        if (date.isBefore(MIN_DATE) || date.isAfter(MAX_DATE)) {
            throw new DateTimeException("date out of range");
        }
        return date;
    }

    private static boolean isSmallInterval(Expression interval) {
        return estimateDays(interval) < MAX_SAFE_DAYS
                || (interval.isCall("*") && isSmallProduct(interval.getChildren()));
    }
}
