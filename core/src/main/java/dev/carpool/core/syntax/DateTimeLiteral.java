package dev.carpool.core.syntax;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of PostgreSQL's date and time input. Each parser returns nothing for text of another form, and throws
 * {@link DateTimeException} for a field that is out of range.
 *
 * @param date the epoch if the text is a time
 * @param micros the time of day, rounded, up to and including 24:00:00
 * @param isRounded whether the text has a nonzero digit beyond microseconds
 * @param zone in lower case, and not validated
 */
public record DateTimeLiteral(
        LocalDate date,
        long micros,
        boolean isRounded,
        @Nullable String zone) {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long DAY_MICROS = 86_400 * SECOND_MICROS;
    private static final String TIME =
            "(?<hour>\\d{1,2}):(?<minute>\\d{1,2})(?::(?<second>\\d{1,2})(?<fraction>\\.\\d*)?)?\\s*+(?<meridiem>[ap]m\\b)?";
    private static final Pattern TIME_FORMAT = Pattern.compile(TIME + "\\s*+(?<zone>z|utc|gmt|[-+][\\d:]+)?");
    private static final List<Pattern> DATE_FORMATS = Stream.of(
                    "(?<year>\\d{4,6})[-/.](?<month>\\d{1,2}|[a-z]{3,9})[-/.](?<day>\\d{1,2})(?!\\d)",
                    "(?<year>\\d{4})(?<month>\\d{2})(?<day>\\d{2})",
                    "(?<month>\\d{1,2})[-/.](?<day>\\d{1,2})[-/.](?<year>\\d{4}|\\d{2})",
                    "(?<month>[a-z]{3,9})[- ]+(?<day>\\d{1,2})[-, ]+(?<year>\\d{4})",
                    "(?<day>\\d{1,2})[- ]+(?<month>[a-z]{3,9})[-, ]+(?<year>\\d{4})")
            .map(date -> Pattern.compile(date + "(?:(?:t|,?\\s++)" + TIME + ")?\\s*+(?<zone>[-+a-z]\\S*)?"))
            .toList();
    private static final List<Pattern> YEAR_FIRST_FORMATS = DATE_FORMATS.subList(0, 2);

    /** Parses a date with an optional time and zone, under {@code DateStyle = ISO, MDY}. */
    public static Optional<DateTimeLiteral> parseDateTime(String text) {
        return findFields(text, DATE_FORMATS).flatMap(DateTimeLiteral::toDateTime);
    }

    /** Accepts only what has one meaning in every locale: the year comes first, and a zone follows a time. */
    public static Optional<DateTimeLiteral> parseYearFirst(String text) {
        return findFields(text, YEAR_FIRST_FORMATS)
                .filter(fields -> fields.group("zone") == null || fields.group("hour") != null)
                .flatMap(DateTimeLiteral::toDateTime);
    }

    public static Optional<DateTimeLiteral> parseTime(String text) {
        return findFields(text, List.of(TIME_FORMAT)).map(fields -> toLiteral(LocalDate.EPOCH, fields));
    }

    /** Rounds a fraction of a second such as ".5", which PostgreSQL does in floating point. */
    public static long parseFractionMicros(@Nullable String fraction) {
        return fraction == null ? 0 : (long) Math.rint(Double.parseDouble("0" + fraction) * SECOND_MICROS);
    }

    private static Optional<Matcher> findFields(String text, List<Pattern> formats) {
        String input = text.strip().toLowerCase(Locale.ROOT);
        for (Pattern format : formats) {
            Matcher fields = format.matcher(input);
            if (fields.matches()) {
                return Optional.of(fields);
            }
        }
        return Optional.empty();
    }

    private static Optional<DateTimeLiteral> toDateTime(Matcher fields) {
        int digits = parseField(fields, "year");
        int year = fields.group("year").length() == 2 ? digits + (digits < 70 ? 2000 : 1900) : digits;
        if (year < 1) {
            throw new DateTimeException("There is no year 0");
        }
        return findMonth(fields.group("month"))
                .map(month -> toLiteral(LocalDate.of(year, month, parseField(fields, "day")), fields));
    }

    private static DateTimeLiteral toLiteral(LocalDate date, Matcher fields) {
        int hour = parseField(fields, "hour");
        int minute = parseField(fields, "minute");
        int second = parseField(fields, "second");
        String fraction = fields.group("fraction");
        String meridiem = fields.group("meridiem");
        int hourOfDay = meridiem == null ? hour : hour % 12 + (meridiem.equals("pm") ? 12 : 0);
        long micros = (hourOfDay * 3600L + minute * 60L + second) * SECOND_MICROS + parseFractionMicros(fraction);
        if ((meridiem != null && hour > 12) || minute > 59 || second > 60 || micros > DAY_MICROS) {
            throw new DateTimeException("Invalid time: hour=%d, minute=%d, second=%d".formatted(hour, minute, second));
        }
        boolean isRounded =
                fraction != null && fraction.chars().skip(".123456".length()).anyMatch(digit -> digit != '0');
        return new DateTimeLiteral(date, micros, isRounded, fields.group("zone"));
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

    private static int parseField(Matcher fields, String name) {
        String digits = fields.group(name);
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
