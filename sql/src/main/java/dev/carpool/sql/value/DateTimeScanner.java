package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.INVALID_DATETIME_FORMAT;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.CarpoolException;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads text by a {@link DateTimePattern}, as {@code to_date} and {@code to_timestamp} do. */
public final class DateTimeScanner {
    private static final Map<String, Integer> FIELD_WIDTHS = Map.ofEntries(
            Map.entry("YYYY", 4),
            Map.entry("YY", 2),
            Map.entry("IYYY", 4),
            Map.entry("MM", 2),
            Map.entry("DD", 2),
            Map.entry("DDD", 3),
            Map.entry("IW", 2),
            Map.entry("ID", 1),
            Map.entry("Q", 1),
            Map.entry("HH24", 2),
            Map.entry("HH12", 2),
            Map.entry("HH", 2),
            Map.entry("MI", 2),
            Map.entry("SS", 2),
            Map.entry("MS", 3),
            Map.entry("US", 6),
            Map.entry("TZH", 2),
            Map.entry("TZM", 2));

    private final String text;
    private final Map<String, Integer> fields = new HashMap<>();
    private int position;
    private int offsetSign = 1;

    private DateTimeScanner(String text) {
        this.text = text;
    }

    public static ZonedDateTime scan(String text, String format, ZoneId sessionZone) {
        DateTimeScanner scanner = new DateTimeScanner(text);
        List<DateTimePattern.Element> elements = DateTimePattern.parse(format).elements();
        for (int index = 0; index < elements.size() && scanner.position < text.length(); index++) {
            DateTimePattern.Element element = elements.get(index);
            if (element.field().isEmpty()) {
                element.text().chars().forEach(scanner::skipLiteral);
            } else {
                boolean precedesDigits = index + 1 < elements.size()
                        && FIELD_WIDTHS.containsKey(elements.get(index + 1).field());
                scanner.readField(
                        element,
                        precedesDigits
                                && element.isPadded()
                                && element.ordinalSuffix().isEmpty());
            }
        }
        try {
            return scanner.toDateTime(sessionZone);
        } catch (DateTimeException _) {
            throw DateTimeParser.createRangeError(text);
        }
    }

    /** A separator in the format matches any one separator, or none. Another character matches any character. */
    private void skipLiteral(int expected) {
        if (position < text.length()
                && (Character.isLetterOrDigit(expected) || !Character.isLetterOrDigit(text.charAt(position)))) {
            position++;
        }
    }

    private void skipSpaces() {
        while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
            position++;
        }
    }

    private void readField(DateTimePattern.Element element, boolean hasFixedWidth) {
        skipSpaces();
        String field = element.field();
        switch (field) {
            case "MONTH", "MON" ->
                setField(
                        "MM", 1 + readName(field, Arrays.stream(Month.values()).map(Month::name), field.equals("MON")));
            case "DAY", "DY" ->
                readName(field, Arrays.stream(DayOfWeek.values()).map(DayOfWeek::name), field.equals("DY"));
            case "AM", "PM" -> setField("PM", readName(field, Stream.of("AM", "PM"), false));
            default -> readNumber(field, hasFixedWidth);
        }
        position = Math.min(text.length(), position + element.ordinalSuffix().length());
        skipSpaces();
    }

    private int readName(String field, Stream<String> names, boolean isAbbreviated) {
        List<String> spellings =
                names.map(name -> isAbbreviated ? name.substring(0, 3) : name).toList();
        for (int index = 0; index < spellings.size(); index++) {
            String spelling = spellings.get(index);
            if (text.regionMatches(true, position, spelling, 0, spelling.length())) {
                position += spelling.length();
                return index;
            }
        }
        throw createValueError(field);
    }

    private void readNumber(String field, boolean hasFixedWidth) {
        Integer width = FIELD_WIDTHS.get(field);
        if (width == null) {
            throw unsupported("the input format field " + field);
        }
        if (field.equals("TZH")) {
            position += text.startsWith("+", position) || text.startsWith("-", position) ? 1 : 0;
            offsetSign = text.startsWith("-", position - 1) ? -1 : 1;
        }
        int start = position;
        while (position < text.length()
                && position - start < (hasFixedWidth ? width : 9)
                && Character.isDigit(text.charAt(position))) {
            position++;
        }
        int digitCount = position - start;
        if (digitCount == 0 || (hasFixedWidth && digitCount < width)) {
            throw createValueError(field);
        }
        int value = Integer.parseInt(text, start, position, 10);
        switch (field) {
            case "YY" -> setField("YYYY", digitCount < 4 && value < 100 ? value + (value < 70 ? 2000 : 1900) : value);
            case "MS", "US" -> setField(field, value * Math.powExact(10, Math.max(0, width - digitCount)));
            default -> setField(field.equals("HH") ? "HH12" : field, value);
        }
    }

    private void setField(String field, int value) {
        Integer previous = fields.put(field, value);
        if (previous != null && previous != value) {
            throw fail(INVALID_DATETIME_FORMAT, "conflicting values for \"%s\" field in formatting string", field);
        }
    }

    private int getField(String field) {
        return fields.getOrDefault(field, 0);
    }

    private ZonedDateTime toDateTime(ZoneId sessionZone) {
        int hour = fields.getOrDefault("HH12", getField("HH24"));
        if (fields.containsKey("HH12") || fields.containsKey("PM")) {
            if (hour < 1 || hour > 12) {
                throw fail(INVALID_DATETIME_FORMAT, "hour \"%d\" is invalid for the 12-hour clock", hour);
            }
            hour = hour % 12 + 12 * getField("PM");
        }
        LocalTime time = LocalTime.of(hour, getField("MI"), getField("SS"))
                .with(ChronoField.MICRO_OF_SECOND, getField("MS") * 1000L + getField("US"));
        ZoneId zone = fields.containsKey("TZH")
                ? ZoneOffset.ofHoursMinutes(offsetSign * getField("TZH"), offsetSign * getField("TZM"))
                : sessionZone;
        return toDate().atTime(time).atZone(zone).withLaterOffsetAtOverlap();
    }

    private LocalDate toDate() {
        if (fields.containsKey("IYYY") || fields.containsKey("IW")) {
            if (Stream.of("YYYY", "MM", "DD", "DDD").anyMatch(fields::containsKey)) {
                throw fail(INVALID_DATETIME_FORMAT, "invalid combination of date conventions");
            }
            if (!fields.containsKey("IW")) {
                return LocalDate.of(getField("IYYY"), 1, 1);
            }
            return LocalDate.of(getField("IYYY"), 1, 4)
                    .with(DayOfWeek.of(Math.max(1, getField("ID"))))
                    .plusWeeks(getField("IW") - 1L);
        }
        if (fields.containsKey("DDD")) {
            return LocalDate.ofYearDay(getField("YYYY"), getField("DDD"));
        }
        return LocalDate.of(getField("YYYY"), Math.max(1, getField("MM")), Math.max(1, getField("DD")));
    }

    private CarpoolException createValueError(String field) {
        return fail(INVALID_DATETIME_FORMAT, "invalid value \"%s\" for \"%s\"", text.substring(position), field);
    }
}
