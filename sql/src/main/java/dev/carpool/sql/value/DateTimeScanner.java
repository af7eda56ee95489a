package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.INVALID_DATETIME_FORMAT;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.CarpoolException;
import dev.carpool.sql.value.DateTimePattern.Element;
import dev.carpool.storage.value.TemporalErrors;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads text by a {@link DateTimePattern}, as {@code to_date} and {@code to_timestamp} do. */
public final class DateTimeScanner {
    private static final Pattern INTEGER = Pattern.compile("[-+]?\\d++");
    private static final Pattern GROUPED_YEAR = Pattern.compile("(\\d{1,4}),(\\d{1,3})");
    private static final Pattern NUMERIC_FIELD = Pattern.compile(DateTimePattern.NUMERIC_FIELDS + "|TZM");
    private static final Set<String> GREGORIAN_FIELDS =
            Set.of("YYYY", "YYY", "YY", "Y", "Y,YYY", "MONTH", "MON", "MM", "RM", "DDD", "DD", "D", "WW", "W");

    private final String text;
    private final ScannedFields fields = new ScannedFields();
    private int position;

    /** Set by FX, after which each literal of the format takes exactly one character. */
    private boolean isFixed;

    /** The characters that were skipped since the last field, less the separators of the format. */
    private int extraSkipCount;

    private DateTimeScanner(String text) {
        this.text = text;
    }

    public static ZonedDateTime scan(String text, String format, ZoneId sessionZone) {
        DateTimeScanner scanner = new DateTimeScanner(text);
        try {
            scanner.readElements(DateTimePattern.parse(format).elements());
            return scanner.fields.toDateTime(sessionZone);
        } catch (DateTimeException | NumberFormatException _) {
            throw TemporalErrors.createOverflowError(text);
        }
    }

    private void readElements(List<Element> elements) {
        for (int index = 0; index < elements.size() && position < text.length(); index++) {
            Element element = elements.get(index);
            isFixed |= element.field().equals("FX");
            if (index == 0 || !element.field().isEmpty()) {
                skipSpaces();
            }
            if (element.field().isEmpty()) {
                element.text().codePoints().forEach(code -> skipLiteral(!element.isQuoted() && isSeparator(code)));
            } else {
                boolean precedesDigits = index + 1 < elements.size() && startsWithDigit(elements.get(index + 1));
                readField(
                        element.field(),
                        precedesDigits
                                && element.isPadded()
                                && element.ordinalSuffix().isEmpty());
                if (NUMERIC_FIELD.matcher(element.field()).matches()) {
                    element.ordinalSuffix().chars().forEach(_ -> skipCharacter());
                }
                extraSkipCount = 0;
                skipSpaces();
            }
        }
    }

    private static boolean startsWithDigit(Element element) {
        return element.field().isEmpty()
                ? element.text().matches("(?s)\\d.*")
                : NUMERIC_FIELD.matcher(element.field()).matches();
    }

    private static boolean isSeparator(int code) {
        return code < 0x7F && !Character.isLetterOrDigit(code);
    }

    /** A separator in the format matches any one separator, or none. Another character matches any character. */
    private void skipLiteral(boolean isSeparator) {
        if (isFixed) {
            skipCharacter();
        } else if (isSeparator && position < text.length() && isSeparator(text.charAt(position))) {
            position++;
        } else if (isSeparator || extraSkipCount > 0) {
            extraSkipCount--;
        } else {
            skipCharacter();
        }
    }

    private void skipCharacter() {
        position = position < text.length() ? text.offsetByCodePoints(position, 1) : position;
    }

    private void skipSpaces() {
        for (; !isFixed && isAtSpace(); extraSkipCount++) {
            position++;
        }
    }

    private boolean isAtSpace() {
        return position < text.length() && " \t\n\r\f\013".indexOf(text.charAt(position)) >= 0;
    }

    private void readField(String field, boolean hasFixedWidth) {
        if (field.startsWith("I") || GREGORIAN_FIELDS.contains(field)) {
            fields.setCalendar(field.startsWith("I"));
        }
        switch (field) {
            case "FX" -> {}
            case "TZ", "OF" -> throw unsupported("the input format field " + field);
            case "MONTH", "MON" ->
                fields.setValue("MM", 1 + readName(field, listNames(Month.values(), field.equals("MON"))));
            case "RM" -> fields.setValue("MM", 1 + readName(field, DateTimePattern.ROMAN_MONTHS));
            case "DAY", "DY" ->
                fields.setWeekday((1 + readName(field, listNames(DayOfWeek.values(), field.equals("DY")))) % 7);
            case "AM", "PM", "A.M.", "P.M." -> {
                fields.setValue("PM", readName(field, List.of(field.replace('P', 'A'), field.replace('A', 'P'))));
                fields.setValue("HH12", 1);
            }
            case "AD", "BC" -> fields.setValue("BC", readName(field, List.of("AD", "BC")));
            case "A.D.", "B.C." -> fields.setValue("BC", readName(field, List.of("A.D.", "B.C.")));
            case "Y,YYY" -> {
                Matcher year = GROUPED_YEAR.matcher(text).region(position, text.length());
                if (!year.lookingAt()) {
                    throw createValueError(field);
                }
                position = year.end();
                fields.setYear(Integer.parseInt(year.group(1)) * 1000 + Integer.parseInt(year.group(2)), 4, 4);
            }
            default -> readNumericField(field, hasFixedWidth);
        }
    }

    private static List<String> listNames(Enum<?>[] values, boolean isAbbreviated) {
        return Arrays.stream(values)
                .map(value -> isAbbreviated ? value.name().substring(0, 3) : value.name())
                .toList();
    }

    /** Returns the index of the longest of names that comes next. */
    private int readName(String field, List<String> names) {
        String longest = names.stream()
                .filter(name -> text.regionMatches(true, position, name, 0, name.length()))
                .max(Comparator.comparingInt(String::length))
                .orElseThrow(() -> createValueError(field));
        position += longest.length();
        return names.indexOf(longest);
    }

    private void readNumericField(String field, boolean hasFixedWidth) {
        if (field.equals("TZH")) {
            readOffsetSign();
        }
        int width = switch (field) {
            case "HH12", "HH24", "TZH", "TZM" -> 2;
            case "MS", "IDDD" -> 3;
            case "US" -> 6;
            case "ID" -> 1;
            default -> field.startsWith("FF") ? field.charAt(2) - '0' : field.length();
        };
        int start = position;
        int value = readInteger(field, hasFixedWidth ? width : 0);
        int length = position - start;
        switch (field) {
            case "Q" -> {}
            case "YYYY", "YYY", "YY", "Y", "IYYY", "IYY", "IY", "I" -> fields.setYear(value, width, length);
            case "HH", "HH12" -> {
                fields.setValue("HH24", value);
                fields.setValue("HH12", 1);
            }
            case "MS" -> fields.setConvertedValue(field, value, scaleFraction(value, 3 - length));
            case "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
                fields.setConvertedValue("US", value, scaleFraction(value, 6 - length));
                fields.setValue("FF", field.equals("US") ? fields.getValue("FF") : width);
            }
            case "SSSSS" -> fields.setValue("SSSS", value);
            case "IDDD" -> fields.setValue("DDD", value);
            case "IW" -> fields.setValue("WW", value);
            case "ID" -> fields.setWeekday(value);
            case "TZM" -> {
                fields.setValue(field, value);
                fields.setOffsetSign(fields.getOffsetSign() < 0 ? -1 : 1);
            }
            default -> fields.setValue(field, value);
        }
    }

    private static int scaleFraction(int value, int missingDigitCount) {
        return value * Math.powExact(10, Math.max(0, missingDigitCount));
    }

    /** A minus sign that a separator of the format has skipped counts only if the text had a separator to spare. */
    private void readOffsetSign() {
        boolean hasSign = Stream.of("+", "-", " ").anyMatch(sign -> text.startsWith(sign, position));
        position += hasSign ? 1 : 0;
        fields.setOffsetSign((hasSign || extraSkipCount > 0) && text.startsWith("-", position - 1) ? -1 : 1);
    }

    /** Reads exactly width characters, or any number of digits if width is 0. */
    private int readInteger(String field, int width) {
        while (isAtSpace()) {
            position++;
        }
        int end = width == 0 ? text.length() : Math.min(text.length(), position + width);
        Matcher integer = INTEGER.matcher(text).region(position, end);
        if (!integer.lookingAt() || integer.end() < position + width) {
            throw createValueError(field);
        }
        position = integer.end();
        return Integer.parseInt(integer.group());
    }

    private CarpoolException createValueError(String field) {
        return fail(INVALID_DATETIME_FORMAT, "invalid value \"%s\" for \"%s\"", text.substring(position), field);
    }
}
