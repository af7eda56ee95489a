package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.DATETIME_FIELD_OVERFLOW;
import static dev.carpool.sql.value.SqlErrors.fail;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Map;

/** Converts and formats dates and timestamps. A timestamptz is a LocalDateTime in UTC. */
public final class DateTimes {
    public static final LocalDateTime EPOCH = LocalDateTime.of(1970, 1, 1, 0, 0);

    /** The origin of PostgreSQL's timestamps, which decides how they round. */
    public static final LocalDateTime POSTGRES_EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);

    private static final int MAX_YEAR = 9999;

    /** DuckDB's texts of the two dates outside the supported years on which a supported time can fall in another zone. */
    private static final Map<LocalDate, String> BOUNDARY_DATE_TEXTS =
            Map.of(LocalDate.of(0, 12, 31), "0001-12-31 (BC)", LocalDate.of(MAX_YEAR + 1, 1, 1), "10000-01-01");

    private DateTimes() {}

    public static LocalDateTime toLocal(LocalDateTime utc, ZoneId zone) {
        return LocalDateTime.ofInstant(utc.toInstant(ZoneOffset.UTC), zone);
    }

    /** A skipped local time takes the offset before the transition, and a repeated one the offset after it. */
    public static LocalDateTime toUtc(LocalDateTime local, ZoneId zone) {
        return LocalDateTime.ofInstant(
                local.atZone(zone).withLaterOffsetAtOverlap().toInstant(), ZoneOffset.UTC);
    }

    public static ZoneOffset getOffset(LocalDateTime utc, ZoneId zone) {
        return zone.getRules().getOffset(utc.toInstant(ZoneOffset.UTC));
    }

    public static LocalDateTime ofEpochMicros(long micros) {
        return EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    public static long toEpochMicros(LocalDateTime timestamp) {
        return ChronoUnit.MICROS.between(EPOCH, timestamp);
    }

    public static long toMicros(LocalTime time) {
        return time.toNanoOfDay() / 1000;
    }

    /** Adds months and days to the local time in zone, and the time field to the instant. */
    public static LocalDateTime add(LocalDateTime utc, Interval interval, ZoneId zone) {
        LocalDateTime result = utc;
        if (interval.months() != 0) {
            result = toUtc(toLocal(result, zone).plusMonths(interval.months()), zone);
        }
        if (interval.days() != 0) {
            result = toUtc(toLocal(result, zone).plusDays(interval.days()), zone);
        }
        return result.plus(interval.micros(), ChronoUnit.MICROS);
    }

    /** Subtracts field by field, as {@code age} does; a borrowed month has the length of the earlier month. */
    public static Interval computeAge(LocalDateTime end, LocalDateTime start) {
        if (end.isBefore(start)) {
            return computeOrderedAge(start, end).negate();
        }
        return computeOrderedAge(end, start);
    }

    private static Interval computeOrderedAge(LocalDateTime later, LocalDateTime earlier) {
        long micros = toMicros(later.toLocalTime()) - toMicros(earlier.toLocalTime());
        long days = later.getDayOfMonth() - earlier.getDayOfMonth() + Math.floorDiv(micros, Interval.MICROS_PER_DAY);
        long months = later.getLong(ChronoField.PROLEPTIC_MONTH) - earlier.getLong(ChronoField.PROLEPTIC_MONTH);
        if (days < 0) {
            days += earlier.toLocalDate().lengthOfMonth();
            months--;
        }
        return Interval.of(months, days, Math.floorMod(micros, Interval.MICROS_PER_DAY));
    }

    public static String formatDate(LocalDate date) {
        if (!isSupportedYear(date.getYear())) {
            throw fail(DATETIME_FIELD_OVERFLOW, "date %s is outside the supported years 1 to %d", date, MAX_YEAR);
        }
        return date.toString();
    }

    /** Formats the magnitude of a duration as hours, minutes and seconds, without trailing fractional zeros. */
    public static String formatTime(long micros) {
        long seconds = Math.abs(micros / Interval.MICROS_PER_SECOND);
        String text =
                padNumber(seconds / 3600, 2) + ":" + padNumber(seconds / 60 % 60, 2) + ":" + padNumber(seconds % 60, 2);
        long fraction = Math.abs(micros % Interval.MICROS_PER_SECOND);
        return fraction == 0
                ? text
                : text
                        + BigDecimal.valueOf(fraction, 6)
                                .stripTrailingZeros()
                                .toPlainString()
                                .substring(1);
    }

    public static String formatTimestamp(LocalDateTime timestamp) {
        return formatDate(timestamp.toLocalDate()) + " " + formatTime(toMicros(timestamp.toLocalTime()));
    }

    /** Formats a timestamptz as PostgreSQL does. An instant of the supported years can have a local date just outside them. */
    static String formatInstant(LocalDateTime utc, ZoneId zone) {
        LocalDateTime local = toLocal(utc, zone);
        String dateText = BOUNDARY_DATE_TEXTS.get(local.toLocalDate());
        String offset = formatOffset(getOffset(utc, zone));
        if (dateText == null || !isSupportedYear(utc.getYear())) {
            return formatTimestamp(local) + offset;
        }
        return dateText.replace(" (BC)", "") + " " + formatTime(toMicros(local.toLocalTime())) + offset
                + (local.getYear() < 1 ? " BC" : "");
    }

    private static boolean isSupportedYear(int year) {
        return year >= 1 && year <= MAX_YEAR;
    }

    /** Formats a timestamptz as DuckDB does. */
    static String formatStoredInstant(LocalDateTime utc) {
        String dateText = BOUNDARY_DATE_TEXTS.get(utc.toLocalDate());
        return dateText == null ? formatTimestamp(utc) : dateText + " " + formatTime(toMicros(utc.toLocalTime()));
    }

    /** Converts a year of the ISO calendar, in which 1 BC is 0, to PostgreSQL's numbering, in which it is -1. */
    static int skipYearZero(int year) {
        return year < 1 ? year - 1 : year;
    }

    /** Formats an offset without trailing zero fields, as in {@code +05:30} and {@code -08}. */
    public static String formatOffset(ZoneOffset offset) {
        String id = offset.getTotalSeconds() == 0 ? "+00" : offset.getId();
        return id.endsWith(":00") ? id.substring(0, id.length() - 3) : id;
    }

    /** Pads the digits of a number with zeros to {@code width}, after any sign. */
    static String padNumber(long number, int width) {
        String digits = Long.toString(Math.abs(number));
        return (number < 0 ? "-" : "") + "0".repeat(Math.max(0, width - digits.length())) + digits;
    }
}
