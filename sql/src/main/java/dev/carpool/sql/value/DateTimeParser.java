package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.DATETIME_FIELD_OVERFLOW;
import static dev.carpool.core.ErrorCode.INVALID_DATETIME_FORMAT;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.syntax.DateTimeLiteral;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses date and time input under {@code DateStyle = ISO, MDY}. */
public final class DateTimeParser {
    private static final Pattern DATE_PREFIX = Pattern.compile("^\\s*+\\d{4}-\\d{2}-\\d{2}\\s++");

    private static final Pattern LABELLED_FIELD = Pattern.compile("[dhjmsty]\\d");
    private static final Pattern LABELLED_TIME =
            Pattern.compile("(?i)(?<=\\d)\\s*+t(\\d\\d|\\d(?=:)):?(\\d\\d)(?!\\d)");

    /** PostgreSQL reads "pm-8" as a POSIX zone, so the time has no meridiem. */
    private static final Pattern MERIDIEM_ZONE = Pattern.compile("(?i)(?<=[\\d\\s])[ap]m(-\\d\\d?(?::\\d\\d)?)\\s*+$");

    /** Matches an ISO 8601 offset with over 59 minutes or seconds. */
    private static final Pattern OVERFLOWING_OFFSET = Pattern.compile("[-+]\\d{1,2}(?::\\d\\d)?:?[6-9]\\d(?::\\d\\d)?");

    /** Only the binder has the clock that these need, so they are valid only as untyped literals. */
    private static final Pattern RELATIVE_DATE = Pattern.compile("now|today|yesterday|tomorrow");

    private static final Pattern DISTANT_DATE =
            Pattern.compile("(?<year>\\d{4,7})(?<day>-\\d\\d-\\d\\d)(?<era> \\(BC\\))?(?<time>.*)");

    private DateTimeParser() {}

    /** Returns the instant in UTC for timestamptz, and the local fields for the other types. */
    public static LocalDateTime parse(String text, SqlType type, ZoneId sessionZone) {
        String input = text.strip().toLowerCase(Locale.ROOT);
        if (input.equals("epoch")) {
            return DateTimes.EPOCH;
        }
        if (input.endsWith("infinity")
                || input.endsWith(" bc")
                || RELATIVE_DATE.matcher(input).matches()) {
            throw unsupported("the date \"" + text + "\"");
        }
        DateTimeLiteral literal =
                parseLiteral(text, type, value -> DateTimeLiteral.parseDateTime(normalizeTime(value)));
        String zoneName = literal.zone();
        // PostgreSQL reads "h10" as a field of the time, although it is a valid POSIX zone.
        if (type.kind() != Kind.DATE
                && zoneName != null
                && LABELLED_FIELD.matcher(zoneName).lookingAt()) {
            throw unsupported("the format of \"" + text + "\"");
        }
        if (zoneName != null) {
            checkOffset(zoneName, text, type);
        }
        ZoneId zone = zoneName == null
                ? sessionZone
                : DateTimes.findOffset(zoneName)
                        .or(() -> DateTimes.findZone(zoneName))
                        .orElseThrow(() -> createSyntaxError(text, type));
        LocalDateTime local =
                literal.date().atStartOfDay().plus(type.kind() == Kind.DATE ? 0 : literal.micros(), ChronoUnit.MICROS);
        return type.kind() == Kind.TIMESTAMPTZ ? DateTimes.toUtc(local, zone) : local;
    }

    private static void checkOffset(String zoneName, String text, SqlType type) {
        if (OVERFLOWING_OFFSET.matcher(zoneName).matches()) {
            throw createRangeError(text);
        }
        if (type.kind() == Kind.TIMESTAMPTZ && Character.isLetter(zoneName.charAt(0))) {
            DateTimes.checkPosixOffset(zoneName);
        }
    }

    /** Rewrites the forms in which {@link DateTimeLiteral} would divide the time and the zone differently from PostgreSQL. */
    private static String normalizeTime(String text) {
        return LABELLED_TIME
                .matcher(MERIDIEM_ZONE.matcher(text).replaceFirst("utc$1"))
                .replaceFirst("t$1:$2");
    }

    /** Parses DuckDB's text, whose fields have fixed positions in the years 1 to 9999. */
    static LocalDateTime parseStored(String text) {
        if (text.length() < 10 || text.charAt(4) != '-' || text.contains("(BC)")) {
            return parseDistantYear(text);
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

    /** Arithmetic can give a date before year 1 or after year 9999. */
    private static LocalDateTime parseDistantYear(String text) {
        Matcher parts = DISTANT_DATE.matcher(text);
        if (!parts.matches()) {
            throw createRangeError(text);
        }
        int year = Integer.parseInt(parts.group("year"));
        // 2000 is a leap year, so it has every month and day.
        return parseStored("2000" + parts.group("day") + parts.group("time"))
                .withYear(parts.group("era") == null ? year : 1 - year);
    }

    public static LocalTime parseTime(String text) {
        long micros = parseLiteral(
                        text,
                        Types.TIME,
                        input -> DateTimeLiteral.parseTime(DATE_PREFIX
                                .matcher(MERIDIEM_ZONE.matcher(input).replaceFirst(""))
                                .replaceFirst("")))
                .micros();
        if (micros == Interval.MICROS_PER_DAY) {
            throw unsupported("the time 24:00:00");
        }
        return LocalTime.ofNanoOfDay(micros * 1000);
    }

    private static DateTimeLiteral parseLiteral(
            String text, SqlType type, Function<String, Optional<DateTimeLiteral>> parser) {
        try {
            return parser.apply(text).orElseThrow(() -> createSyntaxError(text, type));
        } catch (DateTimeException _) {
            throw createRangeError(text);
        }
    }

    private static CarpoolException createSyntaxError(String text, SqlType type) {
        return fail(INVALID_DATETIME_FORMAT, "invalid input syntax for type %s: \"%s\"", type.getPostgresName(), text);
    }

    static CarpoolException createRangeError(String text) {
        return fail(DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"%s\"", text);
    }
}
