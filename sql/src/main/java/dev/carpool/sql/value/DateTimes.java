package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.DATETIME_FIELD_OVERFLOW;
import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Dates, timestamps and time zones. A timestamptz is a LocalDateTime in UTC. */
public final class DateTimes {
    public static final LocalDateTime EPOCH = LocalDateTime.of(1970, 1, 1, 0, 0);

    /** The origin of PostgreSQL's timestamps, which decides how they round. */
    public static final LocalDateTime POSTGRES_EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);

    private static final int MAX_YEAR = 9999;

    /** DuckDB's texts of the two dates in UTC outside the supported years on which a supported local time can fall. */
    private static final Map<LocalDate, String> BOUNDARY_DATE_TEXTS =
            Map.of(LocalDate.of(0, 12, 31), "0001-12-31 (BC)", LocalDate.of(MAX_YEAR + 1, 1, 1), "10000-01-01");

    private static final Pattern OFFSET = Pattern.compile("([-+]?)(\\d{1,2})(?::?(\\d{2}))?(?::(\\d{2}))?");
    private static final Pattern POSIX_ZONE = Pattern.compile("(?:[a-z]*|<[^>]*>)([-+]?\\d[\\d:]*)");

    /** Abbreviations denote fixed offsets, in minutes, also where an IANA zone has the same name. */
    private static final Map<String, Integer> ABBREVIATIONS = Map.ofEntries(
            Map.entry("z", 0),
            Map.entry("utc", 0),
            Map.entry("gmt", 0),
            Map.entry("wet", 0),
            Map.entry("bst", 60),
            Map.entry("cet", 60),
            Map.entry("met", 60),
            Map.entry("cest", 120),
            Map.entry("eet", 120),
            Map.entry("eest", 180),
            Map.entry("jst", 540),
            Map.entry("aest", 600),
            Map.entry("edt", -240),
            Map.entry("est", -300),
            Map.entry("cdt", -300),
            Map.entry("cst", -360),
            Map.entry("mdt", -360),
            Map.entry("mst", -420),
            Map.entry("pdt", -420),
            Map.entry("pst", -480),
            Map.entry("hst", -600));

    /** Loads the time zone database on first use. */
    private static final class Regions {
        static final Map<String, String> BY_LOWER_CASE_NAME = ZoneId.getAvailableZoneIds().stream()
                .collect(Collectors.toMap(name -> name.toLowerCase(Locale.ROOT), name -> name));
    }

    private DateTimes() {}

    /** Resolves the value of the TimeZone setting, in which a bare number counts hours east of Greenwich. */
    public static ZoneId parseSessionZone(String name) {
        if (name.equals("UTC")) {
            return ZoneOffset.UTC;
        }
        String region = Regions.BY_LOWER_CASE_NAME.get(name.toLowerCase(Locale.ROOT));
        if (region != null) {
            return ZoneId.of(region).normalized();
        }
        if (name.matches("[-+]?(\\d|1[0-5])\\.\\d{1,9}")) {
            return ZoneOffset.ofTotalSeconds((int) (Double.parseDouble(name) * 3600));
        }
        return name.contains(":") ? parseZone(name) : findOffset(name).orElseGet(() -> parseZone(name));
    }

    /** Resolves an abbreviation, an IANA name, or a POSIX zone, whose offset counts west of Greenwich. */
    public static ZoneId parseZone(String name) {
        return findZone(name).orElseThrow(() -> fail(INVALID_PARAMETER_VALUE, "time zone \"%s\" not recognized", name));
    }

    /** Refuses a POSIX zone such as GMT+0100, whose offset PostgreSQL reads as 100 hours. */
    public static void checkPosixOffset(String name) {
        Matcher posix = POSIX_ZONE.matcher(name.toLowerCase(Locale.ROOT));
        if (posix.matches() && posix.group(1).matches("[-+]?(?![0:]+$)\\d{3}.*")) {
            throw unsupported("the time zone \"%s\", which has no colon after its hours,".formatted(name));
        }
    }

    static Optional<ZoneId> findZone(String name) {
        String lowerCase = name.toLowerCase(Locale.ROOT);
        Integer minutes = ABBREVIATIONS.get(lowerCase);
        if (minutes != null) {
            return Optional.of(ZoneOffset.ofTotalSeconds(minutes * 60));
        }
        String region = Regions.BY_LOWER_CASE_NAME.get(lowerCase);
        if (region != null) {
            return Optional.of(ZoneId.of(region).normalized());
        }
        Matcher posix = POSIX_ZONE.matcher(lowerCase);
        return posix.matches() ? findOffset(posix.group(1), -1) : PosixZones.findZone(lowerCase);
    }

    /** Parses an ISO 8601 offset. */
    static Optional<ZoneId> findOffset(String text) {
        return findOffset(text, 1);
    }

    static Optional<ZoneId> findOffset(String text, int direction) {
        Matcher offset = OFFSET.matcher(text);
        if (!offset.matches()) {
            return Optional.empty();
        }
        int seconds = 0;
        for (int group = 2; group <= 4; group++) {
            seconds = seconds * 60 + (offset.group(group) == null ? 0 : Integer.parseInt(offset.group(group)));
        }
        int sign = offset.group(1).equals("-") ? -direction : direction;
        return seconds < 16 * 3600 ? Optional.of(ZoneOffset.ofTotalSeconds(sign * seconds)) : Optional.empty();
    }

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
        if (date.getYear() < 1 || date.getYear() > MAX_YEAR) {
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
