package dev.carpool.storage.value;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses dates and times whose year comes first, and intervals in PostgreSQL's default output style. */
final class DateTimeParser {
    private static final String TIME_REGEX =
            "(?<hour>\\d{1,2}):(?<minute>\\d{2})(?::(?<second>\\d{2})(?<fraction>\\.\\d{1,20})?)?"
                    + "\\s*+(?<meridiem>[AP]M)?\\s*+(?<zone>Z|UTC|GMT|[+-]\\d{2}(?::?\\d{2}){0,2})?";
    private static final Pattern TIME = Pattern.compile(TIME_REGEX, Pattern.CASE_INSENSITIVE);
    private static final Pattern TIMESTAMP = Pattern.compile(
            "(?<year>\\d{4})(?:([-/.])(?<month>\\d{1,2})\\2(?<day>\\d{1,2})|(?<packed>\\d{4}))(?:(?:T|\\s++)"
                    + TIME_REGEX + ")?",
            Pattern.CASE_INSENSITIVE);
    private static final Pattern INTERVAL_PART = Pattern.compile(
            "\\G\\s*+(?:(?<sign>[+-]?)(?<hour>\\d{1,10}):(?<minute>[0-5]\\d)(?::(?<second>[0-5]\\d)(?<fraction>\\.\\d{1,20})?)?"
                    + "|(?<count>[+-]?\\d{1,18})\\s*+(?<unit>[a-z]+?)s?\\b)");
    private static final DateTimeFormatter TIMESTAMP_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);
    private static final long SECOND_MICROS = 1_000_000;
    private static final long DAY_MICROS = 86_400 * SECOND_MICROS;
    private static final int MAX_YEAR = 9999;

    private DateTimeParser() {}

    /** A timestamp with time zone is converted to UTC, which is also the zone of one that has no offset. */
    static String parseDateTime(String text, SqlType type, boolean isLossless) {
        SqlType.Kind kind = type.kind();
        Matcher fields = (kind == SqlType.Kind.TIME ? TIME : TIMESTAMP).matcher(text);
        if (!fields.matches()) {
            throw createFormatError(
                    text,
                    type,
                    kind == SqlType.Kind.TIME
                            ? "HH:MM:SS"
                            : kind == SqlType.Kind.DATE ? "YYYY-MM-DD" : "YYYY-MM-DD HH:MM:SS");
        }
        try {
            long micros = getTimeMicros(fields);
            int offsetSeconds = getOffsetSeconds(fields);
            if (isLossless
                    && ((kind != SqlType.Kind.TIMESTAMPTZ && offsetSeconds != 0)
                            || (kind == SqlType.Kind.DATE && micros != 0)
                            || hasSubMicroseconds(fields))) {
                throw ValueParser.createLossError(text, type.getPostgresName());
            }
            if (kind == SqlType.Kind.TIME) {
                long seconds = micros / SECOND_MICROS;
                return String.format(
                        Locale.ROOT,
                        "%02d:%02d:%02d.%06d",
                        seconds / 3600,
                        seconds / 60 % 60,
                        seconds % 60,
                        micros % SECOND_MICROS);
            }
            LocalDate date = getDate(fields);
            if (kind == SqlType.Kind.DATE) {
                return date.toString();
            }
            LocalDateTime timestamp = date.atStartOfDay()
                    .plus(micros, ChronoUnit.MICROS)
                    .minusSeconds(kind == SqlType.Kind.TIMESTAMPTZ ? offsetSeconds : 0);
            checkRange(timestamp.getYear(), 1, MAX_YEAR);
            return TIMESTAMP_FORMAT.format(timestamp);
        } catch (DateTimeException e) {
            throw createOverflowError(text, e);
        }
    }

    static String parseInterval(String text, SqlType type) {
        Matcher part = INTERVAL_PART.matcher(text.toLowerCase(Locale.ROOT));
        long months = 0;
        long days = 0;
        long micros = 0;
        int end = 0;
        try {
            while (part.find()) {
                end = part.end();
                if (part.group("unit") == null) {
                    long magnitude = toMicros(getField(part, "hour"), part);
                    micros = Math.addExact(micros, part.group("sign").equals("-") ? -magnitude : magnitude);
                    continue;
                }
                long count = getField(part, "count");
                switch (part.group("unit")) {
                    case "year" -> months += Math.multiplyExact(Math.toIntExact(count), 12);
                    case "mon", "month" -> months += Math.toIntExact(count);
                    case "week" -> days += Math.multiplyExact(Math.toIntExact(count), 7);
                    case "day" -> days += Math.toIntExact(count);
                    case "hour" -> micros = Math.addExact(micros, Math.multiplyExact(count, 3600 * SECOND_MICROS));
                    case "min", "minute" ->
                        micros = Math.addExact(micros, Math.multiplyExact(count, 60 * SECOND_MICROS));
                    case "sec", "second" -> micros = Math.addExact(micros, Math.multiplyExact(count, SECOND_MICROS));
                    default -> throw createFormatError(text, type, "1 year 2 mons 3 days 04:05:06");
                }
            }
            if (end == 0 || end < text.length()) {
                throw createFormatError(text, type, "1 year 2 mons 3 days 04:05:06");
            }
            return Math.toIntExact(months) + " months " + Math.toIntExact(days) + " days " + micros + " microseconds";
        } catch (ArithmeticException e) {
            throw createOverflowError(text, e);
        }
    }

    private static boolean hasSubMicroseconds(Matcher fields) {
        String fraction = fields.group("fraction");
        return fraction != null && fraction.chars().skip(".123456".length()).anyMatch(digit -> digit != '0');
    }

    private static LocalDate getDate(Matcher fields) {
        int year = (int) checkRange(getField(fields, "year"), 1, MAX_YEAR);
        int packed = (int) getField(fields, "packed");
        return fields.group("packed") != null
                ? LocalDate.of(year, packed / 100, packed % 100)
                : LocalDate.of(year, (int) getField(fields, "month"), (int) getField(fields, "day"));
    }

    private static long getTimeMicros(Matcher fields) {
        long hour = getField(fields, "hour");
        String meridiem = fields.group("meridiem");
        if (meridiem != null) {
            hour = checkRange(hour, 0, 12) % 12 + (meridiem.equalsIgnoreCase("PM") ? 12 : 0);
        }
        checkRange(getField(fields, "minute"), 0, 59);
        checkRange(getField(fields, "second"), 0, 60);
        return checkRange(toMicros(hour, fields), 0, DAY_MICROS);
    }

    /** PostgreSQL rounds the fraction in floating point. */
    private static long toMicros(long hours, Matcher fields) {
        String fraction = fields.group("fraction");
        long seconds = hours * 3600 + getField(fields, "minute") * 60 + getField(fields, "second");
        return Math.addExact(
                Math.multiplyExact(seconds, SECOND_MICROS),
                fraction == null ? 0 : (long) Math.rint(Double.parseDouble(fraction) * 1e6));
    }

    private static int getOffsetSeconds(Matcher fields) {
        String zone = fields.group("zone");
        return zone == null || Character.isLetter(zone.charAt(0))
                ? 0
                : ZoneOffset.of(zone).getTotalSeconds();
    }

    private static long getField(Matcher fields, String name) {
        String digits = fields.group(name);
        return digits == null ? 0 : Long.parseLong(digits);
    }

    private static long checkRange(long value, long min, long max) {
        if (value < min || value > max) {
            throw new DateTimeException("%d is not between %d and %d".formatted(value, min, max));
        }
        return value;
    }

    private static CarpoolException createFormatError(String text, SqlType type, String expectedFormat) {
        return new CarpoolException(
                ErrorCode.INVALID_DATETIME_FORMAT,
                "invalid input syntax for type %s: %s; expected the form %s"
                        .formatted(type.getPostgresName(), ValueParser.quote(text), expectedFormat));
    }

    private static CarpoolException createOverflowError(String text, Exception cause) {
        return new CarpoolException(
                ErrorCode.DATETIME_FIELD_OVERFLOW,
                "date/time field value out of range: " + ValueParser.quote(text),
                cause);
    }
}
