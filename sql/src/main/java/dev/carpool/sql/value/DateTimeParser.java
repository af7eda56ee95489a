package dev.carpool.sql.value;

import static dev.carpool.sql.value.SqlErrors.unsupported;
import static dev.carpool.storage.value.TemporalErrors.createOverflowError;
import static dev.carpool.storage.value.TemporalErrors.createSyntaxError;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.storage.value.DateTimeLiteral;
import dev.carpool.storage.value.InputText;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the date and time input of queries, and DuckDB's text, to values. */
public final class DateTimeParser {
    private static final String PLAIN_LAYOUT = "0000-00-00 00:00:00";

    /** The last whole year of PostgreSQL's timestamps. */
    private static final int MAX_YEAR = 294_275;

    /** Only the binder has the clock that these need, so they are valid only as untyped literals. */
    private static final Pattern RELATIVE_DATE = Pattern.compile("now|today|yesterday|tomorrow");

    private static final Pattern DISTANT_DATE =
            Pattern.compile("(?<year>\\d{4,7})(?<day>-\\d\\d-\\d\\d)(?<era> \\(BC\\))?(?<time>.*)");

    private DateTimeParser() {}

    /** Returns the instant in UTC for timestamptz, and the local fields for the other types. */
    public static LocalDateTime parse(String text, SqlType type, ZoneId sessionZone) {
        LocalDateTime plain = findPlainValue(text);
        if (plain != null) {
            return switch (type.kind()) {
                case DATE -> plain.truncatedTo(ChronoUnit.DAYS);
                case TIMESTAMPTZ -> DateTimes.toUtc(plain, sessionZone);
                default -> plain;
            };
        }
        String input = InputText.toLowerCase(InputText.stripWhitespace(text));
        if (input.equals("epoch")) {
            return DateTimes.EPOCH;
        }
        if (type.kind() == Kind.TIMESTAMPTZ && input.startsWith("0001-12-31 ") && input.endsWith(" bc")) {
            // The first hours of the year 1 have this text west of UTC. The year 1 has 365 days.
            LocalDateTime utc = parse(input.substring(0, input.length() - " bc".length()), type, sessionZone)
                    .minusDays(365);
            if (utc.getYear() == 1) {
                return utc;
            }
        }
        if (input.endsWith("infinity")
                || input.endsWith(" bc")
                || RELATIVE_DATE.matcher(input).matches()) {
            throw unsupported("the date \"" + text + "\"");
        }
        DateTimeLiteral literal = DateTimeLiteral.parse(text, type);
        if (literal.date().getYear() > MAX_YEAR) {
            throw createOverflowError(text);
        }
        LocalDateTime local =
                literal.date().atStartOfDay().plus(type.kind() == Kind.DATE ? 0 : literal.micros(), ChronoUnit.MICROS);
        ZoneId zone = findZone(literal, text, type).orElse(sessionZone);
        return type.kind() == Kind.TIMESTAMPTZ ? DateTimes.toUtc(local, zone) : local;
    }

    /** Returns a valid "2026-01-31" or "2026-01-31 23:59:59", or null. Bulk loads have mostly these, and the general parser is ten times slower. */
    private static @Nullable LocalDateTime findPlainValue(String text) {
        if (text.length() != PLAIN_LAYOUT.indexOf(' ') && text.length() != PLAIN_LAYOUT.length()) {
            return null;
        }
        for (int index = 0; index < text.length(); index++) {
            char expected = PLAIN_LAYOUT.charAt(index);
            if (expected == '0'
                    ? text.charAt(index) < '0' || text.charAt(index) > '9'
                    : text.charAt(index) != expected) {
                return null;
            }
        }
        try {
            return text.startsWith("0000") ? null : parseStored(text);
        } catch (DateTimeException _) {
            return null;
        }
    }

    /** Validates the zone of a literal, and returns it. A type that ignores the zone needs no support for its offset. */
    private static Optional<ZoneId> findZone(DateTimeLiteral literal, String text, SqlType type) {
        String name = literal.zoneName();
        if (name == null || (type.kind() != Kind.TIMESTAMPTZ && PosixZones.isFixedZone(name))) {
            return Optional.ofNullable(literal.offset());
        }
        return Optional.of(TimeZones.findZone(name).orElseThrow(() -> createSyntaxError(text, type)));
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
            throw createOverflowError(text);
        }
        int year = Integer.parseInt(parts.group("year"));
        // 2000 is a leap year, so it has every month and day.
        return parseStored("2000" + parts.group("day") + parts.group("time"))
                .withYear(parts.group("era") == null ? year : 1 - year);
    }

    /** Parses the output text of a time. A source can store 24:00:00, which no LocalTime represents. */
    public static long parseTimeMicros(String text) {
        return DateTimeLiteral.parse(text, Types.TIME).micros();
    }

    public static LocalTime parseTime(String text) {
        DateTimeLiteral literal = DateTimeLiteral.parse(text, Types.TIME);
        // The offset of a zone with transitions depends on the date.
        if (!(findZone(literal, text, Types.TIME).orElse(ZoneOffset.UTC) instanceof ZoneOffset)) {
            throw createSyntaxError(text, Types.TIME);
        }
        long micros = literal.micros();
        if (micros == Interval.MICROS_PER_DAY) {
            throw unsupported("the time 24:00:00");
        }
        return LocalTime.ofNanoOfDay(micros * 1000);
    }
}
