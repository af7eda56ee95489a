package dev.carpool.storage.value;

import static dev.carpool.storage.value.TemporalErrors.createOverflowError;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Converts written dates, times and intervals to canonical text, if they have one meaning in every locale and session. */
final class TemporalValues {
    private static final Set<String> UTC_NAMES = Set.of("z", "utc", "gmt");
    private static final Pattern UNIT_OR_CLOCK = Pattern.compile("[a-zA-Z:]");
    static final Pattern LONG_CLOCK_FIELD = Pattern.compile(":\\d{3}");
    /** PostgreSQL ends a field at a decimal comma, and at the colon of .NET's {@code 1.02:03:04}. It applies the sign of
     * Go's {@code -1h30m} only to the hours. */
    private static final Pattern MISREAD_SEPARATOR =
            Pattern.compile("(?<![a-zA-Z]),\\d|\\.\\d*+:|^\\s*+-[\\d.]++[a-zA-Z]++\\d");
    /**
     * A number that is followed neither by a unit nor, as whole days, by a time. A minus before such days may or may not
     * apply to an unsigned time.
     */
    private static final Pattern NUMBER_WITHOUT_UNIT = Pattern.compile(
            "(?i)(?<![\\d.:])(?!(?<!-)\\d++\\s++\\d++:|\\d++\\s++[-+]\\d++:|\\d++-\\d|(?<=\\d-)\\d)[\\d.]++(?!:|\\s*+(?!ago)[a-z])");

    private static final DateTimeFormatter TIMESTAMP_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);
    private static final long SECOND_MICROS = 1_000_000;
    private static final int MAX_YEAR = 9999;

    /** DuckDB cannot parse the text of an interval with ten digits of hours. */
    private static final long MAX_INTERVAL_HOURS = 999_999_999;

    private TemporalValues() {}

    /** A timestamp with time zone is converted to UTC, which is also the zone of one that has no offset. */
    static String parseDateTime(String text, SqlType type) {
        Kind kind = type.kind();
        DateTimeLiteral literal = parseLiteral(text, type, () -> DateTimeLiteral.parse(text, type));
        boolean hasZone = literal.offset() != null || literal.zoneName() != null;
        if (!literal.isYearFirst()
                || ((hasZone || literal.micros() != 0) && !literal.hasTime())
                || (literal.zoneName() != null && !UTC_NAMES.contains(literal.zoneName()))) {
            throw createFormatError(text, type);
        }
        long micros = literal.micros();
        int offsetSeconds = literal.offset() == null ? 0 : literal.offset().getTotalSeconds();
        if ((kind != Kind.TIMESTAMPTZ && offsetSeconds != 0)
                || (kind == Kind.DATE && micros != 0)
                || (kind == Kind.TIME && literal.date().toEpochDay() != 0)
                || literal.isRounded()) {
            throw ValueParser.createLossError(text, type.getPostgresName());
        }
        if (kind == Kind.TIME) {
            long seconds = micros / SECOND_MICROS;
            return String.format(
                    Locale.ROOT,
                    "%02d:%02d:%02d.%06d",
                    seconds / 3600,
                    seconds / 60 % 60,
                    seconds % 60,
                    micros % SECOND_MICROS);
        }
        checkYear(literal.date().getYear(), text);
        if (kind == Kind.DATE) {
            return literal.date().toString();
        }
        LocalDateTime timestamp =
                literal.date().atStartOfDay().plus(micros, ChronoUnit.MICROS).minusSeconds(offsetSeconds);
        checkYear(timestamp.getYear(), text);
        return TIMESTAMP_FORMAT.format(timestamp);
    }

    /** Refuses a number without a unit, a decimal comma and a clock field of three digits, since their writer may mean another value. */
    static String parseInterval(String text, SqlType type) {
        IntervalLiteral literal = parseLiteral(text, type, () -> IntervalLiteral.parse(text, TimeUnit.SECOND));
        boolean hasUnits = (UNIT_OR_CLOCK.matcher(text).find()
                        && !NUMBER_WITHOUT_UNIT.matcher(text).find())
                || InputText.stripWhitespace(text).equals("0");
        if (!hasUnits
                || MISREAD_SEPARATOR.matcher(text).find()
                || LONG_CLOCK_FIELD.matcher(text).find()) {
            throw createFormatError(text, type);
        }
        if (literal.isRounded()) {
            throw ValueParser.createLossError(text, type.getPostgresName());
        }
        if (Math.abs(literal.micros() / (3600 * SECOND_MICROS)) > MAX_INTERVAL_HOURS) {
            throw createOverflowError(text);
        }
        return formatInterval(literal);
    }

    static String formatInterval(IntervalLiteral literal) {
        return literal.months() + " months " + literal.days() + " days " + literal.micros() + " microseconds";
    }

    /** Runs parser, and adds the expected form to its syntax error. */
    private static <T> T parseLiteral(String text, SqlType type, Supplier<T> parser) {
        try {
            return parser.get();
        } catch (CarpoolException e) {
            throw e.getCode() == ErrorCode.INVALID_DATETIME_FORMAT ? createFormatError(text, type) : e;
        }
    }

    private static void checkYear(int year, String text) {
        if (year < 1 || year > MAX_YEAR) {
            throw createOverflowError(text);
        }
    }

    private static CarpoolException createFormatError(String text, SqlType type) {
        String expectedFormat = switch (type.kind()) {
            case TIME -> "HH:MM:SS";
            case DATE -> "YYYY-MM-DD";
            case INTERVAL -> "1 year 2 mons 3 days 04:05:06";
            default -> "YYYY-MM-DD HH:MM:SS";
        };
        return new CarpoolException(
                ErrorCode.INVALID_DATETIME_FORMAT,
                "invalid input syntax for type %s: %s; expected the form %s"
                        .formatted(type.getPostgresName(), ValueParser.quote(text), expectedFormat));
    }
}
