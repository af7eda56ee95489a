package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.DATETIME_FIELD_OVERFLOW;
import static dev.carpool.core.ErrorCode.INVALID_DATETIME_FORMAT;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parses date and time input under {@code DateStyle = ISO, MDY}. */
public final class DateTimeParser {
    private static final String TIME =
            "(?<hour>\\d{1,2}):(?<minute>\\d{1,2})(?::(?<second>\\d{1,2}(?:\\.\\d*)?))?" + "\\s*(?<meridiem>[ap]m\\b)?";
    private static final String SUFFIX = "(?:(?:t|,?\\s+)" + TIME + ")?\\s*(?<zone>[-+a-z]\\S*)?";
    private static final Pattern TIME_ONLY =
            Pattern.compile("(?:\\d{4}-\\d{2}-\\d{2}\\s+)?" + TIME + "\\s*(?:z|[-+][\\d:]+)?");
    private static final List<Pattern> FORMATS = Stream.of(
                    "(?<year>\\d{4,6})[-/.](?<month>\\d{1,2}|[a-z]{3,9})[-/.](?<day>\\d{1,2})(?!\\d)",
                    "(?<year>\\d{4})(?<month>\\d{2})(?<day>\\d{2})",
                    "(?<month>\\d{1,2})[-/.](?<day>\\d{1,2})[-/.](?<year>\\d{4}|\\d{2})",
                    "(?<month>[a-z]{3,9})[- ]+(?<day>\\d{1,2})[-, ]+(?<year>\\d{4})",
                    "(?<day>\\d{1,2})[- ]+(?<month>[a-z]{3,9})[-, ]+(?<year>\\d{4})")
            .map(date -> Pattern.compile(date + SUFFIX))
            .toList();

    private DateTimeParser() {}

    /** Returns the instant in UTC for timestamptz, and the local fields for the other types. */
    public static LocalDateTime parse(String text, SqlType type, ZoneId sessionZone) {
        String input = text.strip().toLowerCase(Locale.ROOT);
        if (input.equals("epoch")) {
            return DateTimes.EPOCH;
        }
        if (input.endsWith("infinity") || input.endsWith(" bc")) {
            throw unsupported("the date \"" + text + "\"");
        }
        Matcher fields = FORMATS.stream()
                .map(format -> format.matcher(input))
                .filter(Matcher::matches)
                .findFirst()
                .orElseThrow(() -> createSyntaxError(text, type));
        String zoneName = fields.group("zone");
        ZoneId zone = zoneName == null
                ? sessionZone
                : DateTimes.findOffset(zoneName)
                        .or(() -> DateTimes.findZone(zoneName))
                        .orElseThrow(() -> createSyntaxError(text, type));
        int year = Integer.parseInt(fields.group("year"));
        if (fields.group("year").length() == 2) {
            year += year < 70 ? 2000 : 1900;
        }
        int month = findMonth(fields.group("month")).orElseThrow(() -> createSyntaxError(text, type));
        int day = Integer.parseInt(fields.group("day"));
        if (year < 1
                || month < 1
                || month > 12
                || day < 1
                || day > LocalDate.of(year, month, 1).lengthOfMonth()) {
            throw createRangeError(text);
        }
        long micros = fields.group("hour") == null ? 0 : parseMicros(fields, text);
        LocalDateTime local = LocalDate.of(year, month, day)
                .atStartOfDay()
                .plus(type.kind() == Kind.DATE ? 0 : micros, ChronoUnit.MICROS);
        return type.kind() == Kind.TIMESTAMPTZ ? DateTimes.toUtc(local, zone) : local;
    }

    /** Parses DuckDB's text, whose fields have fixed positions in the years 1 to 9999. */
    static LocalDateTime parseStored(String text) {
        if (text.length() < 10 || text.charAt(4) != '-' || text.contains("(BC)")) {
            throw createRangeError(text);
        }
        LocalDate date = LocalDate.of(
                Integer.parseInt(text, 0, 4, 10), Integer.parseInt(text, 5, 7, 10), Integer.parseInt(text, 8, 10, 10));
        if (text.length() == 10) {
            return date.atStartOfDay();
        }
        int nanos = text.length() > 20
                ? Integer.parseInt(text, 20, text.length(), 10) * Math.powExact(10, 29 - text.length())
                : 0;
        return date.atTime(
                Integer.parseInt(text, 11, 13, 10),
                Integer.parseInt(text, 14, 16, 10),
                Integer.parseInt(text, 17, 19, 10),
                nanos);
    }

    public static LocalTime parseTime(String text) {
        Matcher fields = TIME_ONLY.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!fields.matches()) {
            throw createSyntaxError(text, Types.TIME);
        }
        long micros = parseMicros(fields, text);
        if (micros == Interval.MICROS_PER_DAY) {
            throw unsupported("the time 24:00:00");
        }
        return LocalTime.ofNanoOfDay(micros * 1000);
    }

    private static Optional<Integer> findMonth(String text) {
        if (Character.isDigit(text.charAt(0))) {
            return Optional.of(Integer.parseInt(text));
        }
        String name = text.toUpperCase(Locale.ROOT);
        return Arrays.stream(Month.values())
                .filter(month -> month.name().equals(name)
                        || (name.length() == 3 && month.name().startsWith(name)))
                .map(Month::getValue)
                .findFirst();
    }

    private static long parseMicros(Matcher fields, String text) {
        int hour = Integer.parseInt(fields.group("hour"));
        int minute = Integer.parseInt(fields.group("minute"));
        double second = fields.group("second") == null ? 0 : Double.parseDouble(fields.group("second"));
        String meridiem = fields.group("meridiem");
        if (meridiem != null) {
            if (hour > 12) {
                throw createRangeError(text);
            }
            hour = hour % 12 + (meridiem.equals("pm") ? 12 : 0);
        }
        long micros = hour * Interval.MICROS_PER_HOUR
                + minute * Interval.MICROS_PER_MINUTE
                + (long) Math.rint(second * Interval.MICROS_PER_SECOND);
        if (minute > 59 || second >= 61 || micros > Interval.MICROS_PER_DAY) {
            throw createRangeError(text);
        }
        return micros;
    }

    private static CarpoolException createSyntaxError(String text, SqlType type) {
        return fail(INVALID_DATETIME_FORMAT, "invalid input syntax for type %s: \"%s\"", type.getPostgresName(), text);
    }

    static CarpoolException createRangeError(String text) {
        return fail(DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"%s\"", text);
    }
}
