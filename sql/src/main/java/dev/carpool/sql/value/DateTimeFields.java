package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.storage.value.TimeUnit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;

/** The semantics of {@code extract} and {@code date_trunc}. */
public final class DateTimeFields {
    private DateTimeFields() {}

    /** Extracts a field of a local timestamp. */
    public static BigDecimal extract(TimeUnit unit, LocalDateTime timestamp) {
        int year = timestamp.getYear();
        return switch (unit) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR ->
                extractTime(unit, DateTimes.toMicros(timestamp.toLocalTime()));
            case EPOCH -> BigDecimal.valueOf(DateTimes.toEpochMicros(timestamp), 6);
            case DAY -> BigDecimal.valueOf(timestamp.getDayOfMonth());
            case WEEK -> BigDecimal.valueOf(timestamp.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
            case MONTH -> BigDecimal.valueOf(timestamp.getMonthValue());
            case QUARTER -> BigDecimal.valueOf(timestamp.get(IsoFields.QUARTER_OF_YEAR));
            case YEAR -> BigDecimal.valueOf(DateTimes.skipYearZero(year));
            case DECADE -> BigDecimal.valueOf(Math.floorDiv(year, 10));
            case CENTURY -> BigDecimal.valueOf(DateTimes.skipYearZero(Math.ceilDiv(year, 100)));
            case MILLENNIUM -> BigDecimal.valueOf(DateTimes.skipYearZero(Math.ceilDiv(year, 1000)));
            case DOW -> BigDecimal.valueOf(timestamp.getDayOfWeek().getValue() % 7);
            case ISODOW -> BigDecimal.valueOf(timestamp.getDayOfWeek().getValue());
            case DOY -> BigDecimal.valueOf(timestamp.getDayOfYear());
            case ISOYEAR -> BigDecimal.valueOf(DateTimes.skipYearZero(timestamp.get(IsoFields.WEEK_BASED_YEAR)));
            case JULIAN ->
                Numerics.divide(
                                BigDecimal.valueOf(DateTimes.toMicros(timestamp.toLocalTime())),
                                BigDecimal.valueOf(Interval.MICROS_PER_DAY))
                        .add(BigDecimal.valueOf(timestamp.getLong(JulianFields.JULIAN_DAY)));
            default -> throw unit.createUnsupportedError("timestamp without time zone");
        };
    }

    public static BigDecimal extract(TimeUnit unit, LocalDateTime utc, ZoneId zone) {
        int offsetSeconds = DateTimes.getOffset(utc, zone).getTotalSeconds();
        return switch (unit) {
            case EPOCH -> extract(unit, utc);
            case TIMEZONE -> BigDecimal.valueOf(offsetSeconds);
            case TIMEZONE_HOUR -> BigDecimal.valueOf(offsetSeconds / 3600);
            case TIMEZONE_MINUTE -> BigDecimal.valueOf(offsetSeconds / 60 % 60);
            default -> extract(unit, DateTimes.toLocal(utc, zone));
        };
    }

    public static BigDecimal extract(TimeUnit unit, LocalDate date) {
        if (unit.isTimeOfDay()) {
            throw unit.createUnsupportedError("date");
        }
        return extract(unit, date.atStartOfDay()).setScale(0, RoundingMode.UNNECESSARY);
    }

    public static BigDecimal extract(TimeUnit unit, Interval interval) {
        int years = interval.months() / 12;
        int months = interval.months() % 12;
        return switch (unit) {
            case DAY -> BigDecimal.valueOf(interval.days());
            case MONTH -> BigDecimal.valueOf(months);
            case QUARTER -> BigDecimal.valueOf(months / 3 + 1);
            case YEAR -> BigDecimal.valueOf(years);
            case DECADE -> BigDecimal.valueOf(years / 10);
            case CENTURY -> BigDecimal.valueOf(years / 100);
            case MILLENNIUM -> BigDecimal.valueOf(years / 1000);
            // A year has 365.25 days here.
            case EPOCH ->
                BigDecimal.valueOf(interval.micros(), 6)
                        .add(BigDecimal.valueOf((1461L * years + 120L * months + 4L * interval.days()) * (86400 / 4)));
            default -> extractTime(unit, interval.micros());
        };
    }

    /** Extracts a field of a time of day or of an interval's time part. */
    public static BigDecimal extractTime(TimeUnit unit, long micros) {
        long microsOfMinute = micros % Interval.MICROS_PER_MINUTE;
        return switch (unit) {
            case MICROSECOND -> BigDecimal.valueOf(microsOfMinute);
            case MILLISECOND -> BigDecimal.valueOf(microsOfMinute, 3);
            case SECOND -> BigDecimal.valueOf(microsOfMinute, 6);
            case MINUTE -> BigDecimal.valueOf(micros / Interval.MICROS_PER_MINUTE % 60);
            case HOUR -> BigDecimal.valueOf(micros / Interval.MICROS_PER_HOUR);
            case EPOCH -> BigDecimal.valueOf(micros, 6);
            default -> throw unit.createUnsupportedError("time or interval");
        };
    }

    public static LocalDateTime truncate(TimeUnit unit, LocalDateTime timestamp) {
        if (unit.isTimeOfDay()) {
            long micros = DateTimes.toMicros(timestamp.toLocalTime());
            return timestamp.minus(micros % getMicros(unit), ChronoUnit.MICROS);
        }
        LocalDate date = timestamp.toLocalDate();
        int year = date.getYear();
        LocalDate start = switch (unit) {
            case DAY -> date;
            case WEEK -> date.with(DayOfWeek.MONDAY);
            case MONTH -> date.withDayOfMonth(1);
            case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case YEAR -> date.withDayOfYear(1);
            case DECADE -> LocalDate.of(Math.floorDiv(year, 10) * 10, 1, 1);
            case CENTURY -> LocalDate.of(Math.floorDiv(year - 1, 100) * 100 + 1, 1, 1);
            case MILLENNIUM -> LocalDate.of(Math.floorDiv(year - 1, 1000) * 1000 + 1, 1, 1);
            default -> throw fail(INVALID_PARAMETER_VALUE, "unit \"%s\" not recognized", unit.getName());
        };
        return start.atStartOfDay();
    }

    /** Units below a day keep the offset of the input. */
    public static LocalDateTime truncate(TimeUnit unit, LocalDateTime utc, ZoneId zone) {
        return DateTimes.toUtc(
                truncate(unit, DateTimes.toLocal(utc, zone)),
                unit.isTimeOfDay() ? DateTimes.getOffset(utc, zone) : zone);
    }

    public static Interval truncate(TimeUnit unit, Interval interval) {
        if (unit.isTimeOfDay()) {
            return new Interval(
                    interval.months(), interval.days(), interval.micros() - interval.micros() % getMicros(unit));
        }
        int months = switch (unit) {
            case DAY, MONTH -> 1;
            case QUARTER -> 3;
            case YEAR -> 12;
            case DECADE -> 120;
            case CENTURY -> 1200;
            case MILLENNIUM -> 12000;
            default -> throw unit.createUnsupportedError("interval");
        };
        return new Interval(interval.months() / months * months, unit == TimeUnit.DAY ? interval.days() : 0, 0);
    }

    private static long getMicros(TimeUnit unit) {
        return switch (unit) {
            case MILLISECOND -> 1000;
            case SECOND -> Interval.MICROS_PER_SECOND;
            case MINUTE -> Interval.MICROS_PER_MINUTE;
            case HOUR -> Interval.MICROS_PER_HOUR;
            default -> 1;
        };
    }
}
