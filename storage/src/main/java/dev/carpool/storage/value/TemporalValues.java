package dev.carpool.storage.value;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.syntax.DateTimeLiteral;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Normalizes written dates and times whose year comes first, and intervals in PostgreSQL's default output style. */
final class TemporalValues {
    private static final Pattern OFFSET = Pattern.compile("[+-]\\d{2}(?::?\\d{2}){0,2}");
    private static final Set<String> UTC_NAMES = Set.of("z", "utc", "gmt");
    private static final Pattern INTERVAL_PART = Pattern.compile(
            "\\G\\s*+(?:(?<sign>[+-]?)(?<hour>\\d{1,10}):(?<minute>[0-5]\\d)(?::(?<second>[0-5]\\d)(?<fraction>\\.\\d{1,20})?)?"
                    + "|(?<count>[+-]?\\d{1,18})\\s*+(?<unit>[a-z]+?)s?\\b)");
    private static final DateTimeFormatter TIMESTAMP_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);
    private static final long SECOND_MICROS = 1_000_000;
    private static final int MAX_YEAR = 9999;

    private TemporalValues() {}

    /** A timestamp with time zone is converted to UTC, which is also the zone of one that has no offset. */
    static String parseDateTime(String text, SqlType type) {
        SqlType.Kind kind = type.kind();
        try {
            DateTimeLiteral literal = (kind == SqlType.Kind.TIME
                            ? DateTimeLiteral.parseTime(text)
                            : DateTimeLiteral.parseYearFirst(text))
                    .filter(parsed -> parsed.zone() == null
                            || UTC_NAMES.contains(parsed.zone())
                            || OFFSET.matcher(parsed.zone()).matches())
                    .orElseThrow(() -> createFormatError(
                            text,
                            type,
                            kind == SqlType.Kind.TIME
                                    ? "HH:MM:SS"
                                    : kind == SqlType.Kind.DATE ? "YYYY-MM-DD" : "YYYY-MM-DD HH:MM:SS"));
            long micros = literal.micros();
            String zone = literal.zone();
            int offsetSeconds = zone == null || UTC_NAMES.contains(zone)
                    ? 0
                    : ZoneOffset.of(zone).getTotalSeconds();
            if ((kind != SqlType.Kind.TIMESTAMPTZ && offsetSeconds != 0)
                    || (kind == SqlType.Kind.DATE && micros != 0)
                    || literal.isRounded()) {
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
            LocalDate date = literal.date();
            checkYear(date.getYear());
            if (kind == SqlType.Kind.DATE) {
                return date.toString();
            }
            LocalDateTime timestamp = date.atStartOfDay()
                    .plus(micros, ChronoUnit.MICROS)
                    .minusSeconds(kind == SqlType.Kind.TIMESTAMPTZ ? offsetSeconds : 0);
            checkYear(timestamp.getYear());
            return TIMESTAMP_FORMAT.format(timestamp);
        } catch (DateTimeException e) {
            throw createOverflowError(text, e);
        }
    }

    static String parseInterval(String text, SqlType type) {
        Matcher part = INTERVAL_PART.matcher(text.equals("0") ? "0 days" : text.toLowerCase(Locale.ROOT));
        long months = 0;
        long days = 0;
        long micros = 0;
        int end = 0;
        try {
            while (part.find()) {
                end = part.end();
                if (part.group("unit") == null) {
                    if (part.group("fraction") != null
                            && !part.group("fraction").matches("\\.\\d{1,6}0*")) {
                        throw ValueParser.createLossError(text, type.getPostgresName());
                    }
                    long magnitude = toMicros(part);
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
            // DuckDB cannot parse the text of an interval with ten digits of hours.
            if (Math.absExact(micros) / (3600 * SECOND_MICROS) >= 1_000_000_000) {
                throw new ArithmeticException("An interval has 1,000,000,000 hours or more");
            }
            return Math.toIntExact(months) + " months " + Math.toIntExact(days) + " days " + micros + " microseconds";
        } catch (ArithmeticException e) {
            throw createOverflowError(text, e);
        }
    }

    private static long toMicros(Matcher fields) {
        long seconds = getField(fields, "hour") * 3600 + getField(fields, "minute") * 60 + getField(fields, "second");
        return Math.addExact(
                Math.multiplyExact(seconds, SECOND_MICROS),
                DateTimeLiteral.parseFractionMicros(fields.group("fraction")));
    }

    private static long getField(Matcher fields, String name) {
        String digits = fields.group(name);
        return digits == null ? 0 : Long.parseLong(digits);
    }

    private static void checkYear(int year) {
        if (year < 1 || year > MAX_YEAR) {
            throw new DateTimeException("year=%d is not between 1 and %d".formatted(year, MAX_YEAR));
        }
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
