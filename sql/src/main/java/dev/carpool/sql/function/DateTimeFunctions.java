package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.DATETIME_FIELD_OVERFLOW;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.value.DateTimeFields;
import dev.carpool.sql.value.DateTimePattern;
import dev.carpool.sql.value.DateTimeScanner;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.TimeZones;
import dev.carpool.sql.value.Types;
import dev.carpool.storage.value.TimeUnit;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The date and time functions. */
final class DateTimeFunctions {
    /** The fields that DuckDB extracts identically, with their maximum number of digits. */
    private static final Map<TimeUnit, Integer> NATIVE_FIELD_DIGITS = Map.of(
            TimeUnit.MINUTE,
            2,
            TimeUnit.HOUR,
            2,
            TimeUnit.DAY,
            2,
            TimeUnit.WEEK,
            2,
            TimeUnit.MONTH,
            2,
            TimeUnit.QUARTER,
            1,
            TimeUnit.YEAR,
            7,
            TimeUnit.DOW,
            1,
            TimeUnit.ISODOW,
            1,
            TimeUnit.DOY,
            3);

    private DateTimeFunctions() {}

    static void register(FunctionRegistry registry) {
        defineExtraction(registry, "date", call -> DateTimeFields.extract(getUnit(call), call.getDate(1)));
        defineExtraction(
                registry,
                "time",
                call -> DateTimeFields.extractTime(getUnit(call), DateTimes.toMicros(call.getTime(1))));
        defineExtraction(registry, "timestamp", call -> DateTimeFields.extract(getUnit(call), call.getTimestamp(1)));
        defineExtraction(
                registry,
                "timestamptz",
                call -> DateTimeFields.extract(getUnit(call), call.getTimestamp(1), call.zone()));
        defineExtraction(registry, "interval", call -> DateTimeFields.extract(getUnit(call), call.getInterval(1)));
        registerTruncation(registry);
        registerConstructors(registry);
        registerZones(registry);
        registerFormats(registry);
        registry.define(
                        "age(timestamp, timestamp) interval",
                        call -> DateTimes.computeAge(call.getTimestamp(0), call.getTimestamp(1)))
                .neverFails();
        registry.define(
                        "age(timestamptz, timestamptz) interval",
                        call -> DateTimes.computeAge(getLocal(call, 0), getLocal(call, 1)))
                .neverFails();
        registry.define(
                "justify_hours(interval) interval", call -> call.getInterval(0).justifyHours());
        registry.define(
                "justify_days(interval) interval", call -> call.getInterval(0).justifyDays());
        registry.define(
                "justify_interval(interval) interval",
                call -> call.getInterval(0).justify());
        for (String type : List.of("date", "timestamp", "timestamptz", "interval")) {
            registry.define("isfinite(" + type + ") bool", _ -> true).neverFails();
        }
    }

    private static TimeUnit getUnit(Arguments call) {
        return TimeUnit.parse(call.getText(0));
    }

    private static LocalDateTime getLocal(Arguments call, int index) {
        return DateTimes.toLocal(call.getTimestamp(index), call.zone());
    }

    /** Returns whether the function accepts its other arguments, all constant, with some value at valueIndex. */
    private static boolean acceptsConstants(String name, List<Expression> arguments, int valueIndex) {
        SqlType type = arguments.get(valueIndex).type();
        List<Expression> probe = new ArrayList<>(arguments);
        probe.set(
                valueIndex,
                new Literal(
                        type.kind() == Kind.TIME || type.kind() == Kind.INTERVAL ? "01:00:00" : "2000-01-01", type));
        return probe.stream().allMatch(Literal.class::isInstance)
                && FunctionRegistry.BUILT_IN.createCall(name, probe) instanceof Literal;
    }

    private static void defineExtraction(
            FunctionRegistry registry, String type, Function<Arguments, BigDecimal> extraction) {
        registry.define("extract(text, " + type + ") numeric", extraction::apply)
                .withSpecialization(DateTimeFunctions::specializeExtraction)
                .neverFailsIf(arguments -> acceptsConstants("extract", arguments, 1));
        boolean isDate = type.equals("date");
        registry.define(
                        "date_part(text, " + type + ") float8",
                        call -> toFloatField(
                                call,
                                isDate
                                        ? DateTimeFields.extract(
                                                getUnit(call), call.getDate(1).atStartOfDay())
                                        : extraction.apply(call)))
                .neverFailsIf(arguments -> acceptsConstants("date_part", arguments, 1))
                .withSpecialization(DateTimeFunctions::specializeFloatField);
    }

    private static @Nullable Expression specializeFloatField(List<Expression> arguments) {
        TimeUnit unit = findUnit(arguments.getFirst()).orElse(null);
        Expression value = arguments.getLast();
        Kind kind = value.type().kind();
        if (unit == null || isFloatSum(unit, value.type())) {
            return null;
        }
        if (unit == TimeUnit.EPOCH && (kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ)) {
            return new Call(
                    "date_part_epoch",
                    "(CAST(epoch_us({0}) AS DOUBLE) / 1000000)",
                    List.of(value),
                    SqlType.DOUBLE,
                    false);
        }
        return cast(
                call("extract", arguments.getFirst(), kind == Kind.DATE ? cast(value, SqlType.TIMESTAMP) : value),
                SqlType.DOUBLE);
    }

    /** Returns whether date_part adds the parts of the field as floats, which can change the last digit. */
    private static boolean isFloatSum(TimeUnit unit, SqlType type) {
        return unit == TimeUnit.SECOND
                || unit == TimeUnit.MILLISECOND
                || (unit == TimeUnit.EPOCH && type.kind() == Kind.INTERVAL);
    }

    private static double toFloatField(Arguments call, BigDecimal field) {
        if (!isFloatSum(getUnit(call), call.types().getLast())) {
            // The microseconds of an epoch are rounded to a float before the division.
            return getUnit(call) == TimeUnit.EPOCH ? field.movePointRight(6).doubleValue() / 1e6 : field.doubleValue();
        }
        if (getUnit(call) == TimeUnit.EPOCH) {
            Interval interval = call.getInterval(1);
            int yearCount = interval.months() / 12;
            return (double) interval.micros() / 1e6
                    + 365.25 * 86_400 * yearCount
                    + 30.0 * 86_400 * (interval.months() % 12)
                    + 86_400.0 * interval.days();
        }
        BigDecimal wholeSeconds = field.setScale(getUnit(call) == TimeUnit.SECOND ? 0 : -3, RoundingMode.DOWN);
        return wholeSeconds.doubleValue() + field.subtract(wholeSeconds).doubleValue();
    }

    private static Optional<TimeUnit> findUnit(Expression argument) {
        return Literals.findValue(argument) instanceof String name ? TimeUnit.find(name) : Optional.empty();
    }

    /** Returns the date that a timestamp was cast from, or else the timestamp. */
    private static Expression removeDateCast(Expression value) {
        return Casts.isCast(value) && value.getChildren().getFirst().type().equals(SqlType.DATE)
                ? value.getChildren().getFirst()
                : value;
    }

    private static @Nullable Expression specializeExtraction(List<Expression> arguments) {
        TimeUnit unit = findUnit(arguments.getFirst()).orElse(null);
        Expression value = arguments.getLast();
        Kind kind = value.type().kind();
        if (unit == null || kind == Kind.TIME || kind == Kind.INTERVAL || (kind == Kind.DATE && unit.isTimeOfDay())) {
            return null;
        }
        String name = "extract_" + unit.getName();
        if (unit == TimeUnit.EPOCH) {
            return kind == Kind.DATE
                    ? new Call(
                            name,
                            "CAST(epoch_us({0}) // 1000000 AS DECIMAL(14,0))",
                            List.of(value),
                            SqlType.numeric(14, 0),
                            false)
                    : new Call(
                            name,
                            "CAST(CAST(epoch_us({0}) AS DECIMAL(18,0)) * 0.000001 AS DECIMAL(18,6))",
                            List.of(value),
                            SqlType.numeric(18, 6),
                            false);
        }
        Integer digits = NATIVE_FIELD_DIGITS.get(unit == TimeUnit.ISOYEAR ? TimeUnit.YEAR : unit);
        if (digits == null) {
            return null;
        }
        Expression local = kind == Kind.TIMESTAMPTZ ? cast(value, SqlType.TIMESTAMP) : value;
        SqlType type = SqlType.numeric(digits, 0);
        String fieldSql = "date_part('" + unit.getName() + "', {0})";
        if (unit == TimeUnit.YEAR || unit == TimeUnit.ISOYEAR) {
            // 1 BC is year 0 in DuckDB, and year -1 in PostgreSQL.
            fieldSql = "%1$s - CAST(%1$s < 1 AS BIGINT)".formatted(fieldSql);
        }
        String template = "CAST(" + fieldSql + " AS " + type.getDuckDbType() + ")";
        return new Call(name, template, List.of(unit.isTimeOfDay() ? local : removeDateCast(local)), type, false);
    }

    private static void registerTruncation(FunctionRegistry registry) {
        Predicate<List<Expression>> hasValidUnit = arguments -> acceptsConstants("date_trunc", arguments, 1);
        registry.define(
                        "date_trunc(text, timestamp) timestamp",
                        call -> DateTimeFields.truncate(getUnit(call), call.getTimestamp(1)))
                .withSpecialization(DateTimeFunctions::specializeTruncation)
                .neverFailsIf(hasValidUnit);
        registry.define(
                        "date_trunc(text, timestamptz) timestamptz",
                        call -> DateTimeFields.truncate(getUnit(call), call.getTimestamp(1), call.zone()))
                .withSpecialization(arguments -> BindingSession.isUtc()
                                || findUnit(arguments.getFirst())
                                        .filter(unit -> !unit.isTimeOfDay())
                                        .isPresent()
                        ? cast(
                                call("date_trunc", arguments.getFirst(), cast(arguments.getLast(), SqlType.TIMESTAMP)),
                                Types.TIMESTAMPTZ)
                        : null)
                .neverFailsIf(hasValidUnit);
        registry.define(
                        "date_trunc(text, timestamptz, text) timestamptz",
                        call -> DateTimeFields.truncate(
                                getUnit(call), call.getTimestamp(1), TimeZones.parseZone(call.getText(2))))
                .neverFailsIf(hasValidUnit);
        registry.define(
                        "date_trunc(text, interval) interval",
                        call -> DateTimeFields.truncate(getUnit(call), call.getInterval(1)))
                .neverFailsIf(hasValidUnit);
        for (String type : List.of("timestamp", "timestamptz")) {
            registry.define("date_bin(interval, %1$s, %1$s) %1$s".formatted(type), DateTimeFunctions::computeBin)
                    .neverFailsIf(arguments -> acceptsConstants("date_bin", arguments, 1));
        }
    }

    private static @Nullable Expression specializeTruncation(List<Expression> arguments) {
        TimeUnit unit = findUnit(arguments.getFirst()).orElse(null);
        if (unit == null || unit.compareTo(TimeUnit.YEAR) > 0) {
            return null;
        }
        Expression value = arguments.getLast();
        if (unit == TimeUnit.DAY) {
            return cast(cast(value, SqlType.DATE), SqlType.TIMESTAMP);
        }
        // Without least(), DuckDB folds an equality with an untruncated constant to a boolean, even for NULL.
        String template = "least(CAST(date_trunc('" + unit.getName() + "', {0}) AS TIMESTAMP))";
        return new Call(
                "date_trunc_" + unit.getName(),
                template,
                List.of(unit.isTimeOfDay() ? value : removeDateCast(value)),
                SqlType.TIMESTAMP,
                false);
    }

    private static LocalDateTime computeBin(Arguments call) {
        if (call.getInterval(0).months() != 0) {
            throw unsupported("a date_bin stride with months or years");
        }
        long stride = call.getInterval(0).getSpanMicros().longValueExact();
        if (stride <= 0) {
            throw fail(DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
        }
        return call.getTimestamp(1)
                .minus(
                        Math.floorMod(ChronoUnit.MICROS.between(call.getTimestamp(2), call.getTimestamp(1)), stride),
                        ChronoUnit.MICROS);
    }

    private static void registerConstructors(FunctionRegistry registry) {
        registry.define("make_date(int4, int4, int4) date", DateTimeFunctions::makeDate);
        registry.define("make_time(int4, int4, float8) time", call -> makeTime(call, 0));
        String fields = "(int4, int4, int4, int4, int4, float8";
        registry.define(
                "make_timestamp" + fields + ") timestamp",
                call -> makeDate(call).atTime(makeTime(call, 3)));
        registry.define(
                "make_timestamptz" + fields + ") timestamptz",
                call -> DateTimes.toUtc(makeDate(call).atTime(makeTime(call, 3)), call.zone()));
        registry.defineUnsupported("make_timestamptz" + fields + ", text) timestamptz");
        registry.define(
                "make_interval(int4, int4, int4, int4, int4, int4, float8) interval",
                call -> Interval.of(
                        12 * call.getLong(0) + call.getLong(1),
                        7 * call.getLong(2) + call.getLong(3),
                        Math.addExact(
                                call.getLong(4) * Interval.MICROS_PER_HOUR
                                        + call.getLong(5) * Interval.MICROS_PER_MINUTE,
                                toMicros(call.getDouble(6)))));
        registry.define("to_timestamp(float8) timestamptz", call -> {
            LocalDateTime origin = DateTimes.POSTGRES_EPOCH;
            return origin.plus(
                    toMicros(call.getDouble(0) - (double) origin.toEpochSecond(ZoneOffset.UTC)), ChronoUnit.MICROS);
        });
    }

    private static long toMicros(double seconds) {
        if (!Double.isFinite(seconds)) {
            throw new ArithmeticException("seconds is " + seconds);
        }
        return new BigDecimal(Math.rint(seconds * Interval.MICROS_PER_SECOND)).longValueExact();
    }

    private static LocalDate makeDate(Arguments call) {
        return LocalDate.of(call.getInt(0), call.getInt(1), call.getInt(2));
    }

    private static LocalTime makeTime(Arguments call, int startIndex) {
        long micros = toMicros(call.getDouble(startIndex + 2));
        return LocalTime.of(
                call.getInt(startIndex),
                call.getInt(startIndex + 1),
                Math.toIntExact(micros / 1_000_000),
                (int) (micros % 1_000_000) * 1000);
    }

    /** {@code AT TIME ZONE 'UTC'} changes only the type. */
    private static @Nullable Expression specializeUtc(List<Expression> arguments, SqlType type) {
        if (!(Literals.findValue(arguments.getFirst()) instanceof String zone) || !zone.equalsIgnoreCase("UTC")) {
            return null;
        }
        return BindingSession.isUtc()
                ? cast(arguments.getLast(), type)
                : new Call("at_utc", "{0}", List.of(arguments.getLast()), type, false);
    }

    private static void registerZones(FunctionRegistry registry) {
        for (String zoneType : List.of("text", "interval")) {
            Function<Arguments, ZoneId> zone = call -> call.get(0) instanceof Interval offset
                    ? ZoneOffset.ofTotalSeconds(offset.getSpanMicros()
                            .divide(BigInteger.valueOf(Interval.MICROS_PER_SECOND))
                            .intValueExact())
                    : TimeZones.parseZone(call.getText(0));
            registry.define(
                            "timezone(" + zoneType + ", timestamptz) timestamp",
                            call -> DateTimes.toLocal(call.getTimestamp(1), zone.apply(call)))
                    .withSpecialization(arguments -> specializeUtc(arguments, SqlType.TIMESTAMP))
                    .neverFailsIf(arguments -> acceptsConstants("timezone", arguments, 1));
            registry.define(
                            "timezone(" + zoneType + ", timestamp) timestamptz",
                            call -> DateTimes.toUtc(call.getTimestamp(1), zone.apply(call)))
                    .withSpecialization(arguments -> specializeUtc(arguments, Types.TIMESTAMPTZ))
                    .neverFailsIf(arguments -> acceptsConstants("timezone", arguments, 1));
        }
    }

    private static @Nullable Expression specializeFormat(List<Expression> arguments) {
        if (!(Literals.findValue(arguments.getLast()) instanceof String format)) {
            return null;
        }
        DateTimePattern pattern = DateTimePattern.parse(format);
        Expression local = cast(arguments.getFirst(), SqlType.TIMESTAMP);
        Expression value = pattern.hasOnlyDateFields() ? cast(cast(local, SqlType.DATE), SqlType.TIMESTAMP) : local;
        // A value per day makes the calls repeat, and lets a transfer by date answer the query.
        if (pattern.hasOnlyDateFields() && !value.equals(arguments.getFirst())) {
            return call("to_char", value, arguments.getLast());
        }
        return pattern.findStrftimeFormat()
                .map(strftime -> new Call(
                        "strftime",
                        createStrftimeTemplate(strftime),
                        List.of(removeDateCast(value), arguments.getLast(), literal(strftime)),
                        SqlType.TEXT,
                        false))
                .orElse(null);
    }

    /** The arguments are the value and both formats. DuckDB writes the years before 1 and after 9999 differently. */
    private static String createStrftimeTemplate(String strftimeFormat) {
        String nativeSql = "strftime({0}, {2})";
        if (!strftimeFormat.contains("%Y") && !strftimeFormat.contains("%G")) {
            return nativeSql;
        }
        JavaCall javaCall = new JavaCall(
                FunctionRegistry.BUILT_IN.getByKey("to_char(timestamp,text)"),
                List.of(SqlType.TIMESTAMP, SqlType.TEXT),
                SqlType.TEXT,
                ZoneOffset.UTC,
                Optional.empty());
        return "(CASE WHEN {0} NOT BETWEEN DATE '0001-01-01' AND DATE '9999-12-31' THEN %s ELSE %s END)"
                .formatted(javaCall.toTemplate(), nativeSql);
    }

    private static void registerFormats(FunctionRegistry registry) {
        Predicate<List<Expression>> hasValidFormat = arguments -> acceptsConstants("to_char", arguments, 0);
        registry.define(
                        "to_char(timestamp, text) text",
                        call -> DateTimePattern.parse(call.getText(1)).format(call.getTimestamp(0), null))
                .withSpecialization(DateTimeFunctions::specializeFormat)
                .neverFailsIf(hasValidFormat);
        registry.define(
                        "to_char(timestamptz, text) text",
                        call -> DateTimePattern.parse(call.getText(1))
                                .format(getLocal(call, 0), DateTimes.getOffset(call.getTimestamp(0), call.zone())))
                .withSpecialization(DateTimeFunctions::specializeFormat)
                .neverFailsIf(hasValidFormat);
        registry.define(
                        "to_char(interval, text) text",
                        call -> DateTimePattern.parse(call.getText(1)).format(call.getInterval(0)))
                .neverFailsIf(hasValidFormat);
        registry.define(
                "to_date(text, text) date",
                call -> DateTimeScanner.scan(call.getText(0), call.getText(1), call.zone())
                        .toLocalDate());
        registry.define("to_timestamp(text, text) timestamptz", call -> {
            ZonedDateTime scanned = DateTimeScanner.scan(call.getText(0), call.getText(1), call.zone());
            return LocalDateTime.ofInstant(scanned.toInstant(), ZoneOffset.UTC);
        });
    }
}
