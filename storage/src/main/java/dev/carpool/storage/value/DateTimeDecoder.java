package dev.carpool.storage.value;

import static dev.carpool.storage.value.InputText.isDigit;
import static dev.carpool.storage.value.ValueParser.quote;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.value.TemporalLexer.Field;
import dev.carpool.storage.value.TemporalLexer.Kind;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes the fields of one {@link DateTimeLiteral} from left to right. Each part of it may be set only once. */
final class DateTimeDecoder {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long DAY_MICROS = 86_400 * SECOND_MICROS;
    private static final int BUFFER_LENGTH = 129;
    private static final int TIMESTAMP_BUFFER_LENGTH = 153;

    /** PostgreSQL ignores a "z" in the field of a date. */
    private static final Pattern DATE =
            Pattern.compile("(\\d++|[a-z]++)[-/.]++(\\d++|[a-z]++)(?:[-/.]++(\\d++|[a-z]++))?z?");

    private static final Pattern CLOCK = Pattern.compile("(\\d\\d?):(\\d\\d?)(?::(\\d\\d?)(\\.\\d*+)?)?");
    private static final Pattern COMPACT_CLOCK = Pattern.compile("(\\d\\d)(\\d\\d)(?:(\\d\\d)(\\.\\d++)?)?");

    private static final Pattern OFFSET = Pattern.compile("[-+](\\d++)(?::(\\d*+)(?::(\\d*+))?)?");

    /** Excludes extra zeros, as in +001500, which is 15 minutes in ISO 8601 and 15 hours in PostgreSQL. */
    private static final Pattern UNAMBIGUOUS_OFFSET =
            Pattern.compile("[-+](?:\\d{3,4}|\\d\\d?(?::\\d\\d?|:0++)*|[0:]++)");

    private final String text;
    private final SqlType type;
    private @Nullable String year;
    private @Nullable String month;
    private @Nullable String day;
    private boolean isYearFirst;
    private boolean hasMonthWord;
    private boolean hasWeekday;
    private @Nullable Matcher clock;
    private @Nullable String meridiem;
    private @Nullable ZoneOffset offset;
    private @Nullable String zoneName;

    DateTimeDecoder(String text, SqlType type) {
        this.text = text;
        this.type = type;
    }

    /** Rounds a fraction of a second such as ".5", which PostgreSQL does in floating point. */
    static long parseFractionMicros(@Nullable String fraction) {
        return fraction == null ? 0 : (long) Math.rint(Double.parseDouble("0" + fraction) * SECOND_MICROS);
    }

    /** Returns whether a fraction of a second such as ".5" has a nonzero digit beyond microseconds. */
    static boolean exceedsMicros(@Nullable String fraction) {
        return fraction != null && fraction.chars().skip(".123456".length()).anyMatch(digit -> digit != '0');
    }

    DateTimeLiteral decodeFields() {
        boolean isTime = type.kind() == SqlType.Kind.TIME;
        List<Field> fields = TemporalLexer.splitFields(
                text, isTime || type.kind() == SqlType.Kind.DATE ? BUFFER_LENGTH : TIMESTAMP_BUFFER_LENGTH);
        checkSyntax(!fields.isEmpty());
        if (isTime && fields.getFirst().kind() == Kind.CLOCK) {
            decodeDate(LocalDate.EPOCH.toString());
        } else if (isTime) {
            checkSyntax(fields.size() > 1
                    && fields.get(0).kind() == Kind.COMPOUND
                    && fields.get(1).kind() == Kind.CLOCK);
        }
        for (int index = 0; index < fields.size(); index++) {
            if (fields.get(index).text().equals("t")) {
                checkSyntax(hasDate() && index + 1 < fields.size());
                decodeLabelledTime(fields.get(++index));
            } else {
                decodeField(fields.get(index));
            }
        }
        checkSyntax(!(isTime && hasWeekday));
        return new DateTimeLiteral(
                toDate(),
                isYearFirst,
                clock != null,
                toMicros(),
                clock != null && exceedsMicros(clock.group(4)),
                offset,
                zoneName);
    }

    private void decodeField(Field field) {
        switch (field.kind()) {
            case NUMBER -> decodeNumber(field.text());
            case CLOCK -> setClock(CLOCK, field.text());
            case SIGNED -> decodeOffset(field.text());
            case WORD -> decodeWord(field.text());
            case COMPOUND -> {
                if (month == null || day == null) {
                    decodeDate(field.text());
                } else {
                    setZoneName(field.text());
                }
            }
        }
    }

    /** Decodes the time after ISO 8601's "T". One without colons is in the same field as its negative offset. */
    private void decodeLabelledTime(Field field) {
        String time = field.text();
        if (field.kind() == Kind.NUMBER && time.length() < "hhmm".length()) {
            throw createLabelError();
        }
        int offsetIndex = time.indexOf('-');
        setClock(
                field.kind() == Kind.CLOCK ? CLOCK : COMPACT_CLOCK,
                offsetIndex < 0 ? time : time.substring(0, offsetIndex));
        if (offsetIndex >= 0) {
            decodeOffset(time.substring(offsetIndex));
        }
    }

    private void decodeNumber(String digits) {
        if (hasDate()) {
            setClock(COMPACT_CLOCK, digits);
            return;
        }
        checkSyntax(!digits.contains("."));
        if (digits.length() == "yyyymmdd".length() && year == null && month == null) {
            decodeDate(digits.substring(0, 4) + "-" + digits.substring(4, 6) + "-" + digits.substring(6));
        } else {
            checkSyntax(digits.length() < "yymmdd".length());
            addDatePart(digits, hasMonthWord);
        }
    }

    /** Decodes a field that completes the date. The name of a month is read before its numbers. */
    private void decodeDate(String field) {
        Matcher parts = DATE.matcher(field);
        checkSyntax(parts.matches() && clock == null && meridiem == null && !hasWeekday && zoneName == null);
        int partCount = parts.group(3) == null ? 2 : 3;
        boolean hasMonthName = false;
        for (int group = 1; group <= partCount; group++) {
            if (!isDigit(field.charAt(parts.start(group)))) {
                setMonth(TemporalLexer.findMonth(parts.group(group)).orElseThrow(this::createSyntaxError));
                hasMonthName = true;
            }
        }
        for (int group = 1; group <= partCount; group++) {
            if (isDigit(field.charAt(parts.start(group)))) {
                addDatePart(parts.group(group), hasMonthName);
            }
        }
        checkSyntax(hasDate());
    }

    /** Assigns a number in the order year, month, day if the date starts with over two digits, or else month, day, year. */
    private void addDatePart(String digits, boolean hasMonthName) {
        checkSyntax(!hasDate());
        if (year == null && day == null && digits.length() > 2 && (month == null || hasMonthName)) {
            year = digits;
            isYearFirst = digits.length() >= 4;
        } else if (month == null) {
            // PostgreSQL reads three digits after a year as the day of that year.
            checkSyntax(digits.length() != 3);
            month = digits;
        } else if (day == null) {
            // PostgreSQL can take a longer number for the year.
            checkSyntax(digits.length() <= 2);
            day = digits;
        } else {
            year = digits;
        }
    }

    private void decodeWord(String word) {
        Optional<Month> namedMonth = TemporalLexer.findMonth(word);
        if (namedMonth.isPresent()) {
            // The number before the name of a month was the day.
            if (!hasMonthWord && day == null) {
                day = month;
                month = null;
            }
            setMonth(namedMonth.get());
            hasMonthWord = true;
        } else if (word.equals("am") || word.equals("pm")) {
            checkSyntax(meridiem == null);
            meridiem = word;
        } else if (TemporalLexer.isWeekday(word)) {
            checkSyntax(!hasWeekday);
            hasWeekday = true;
        } else if (hasDate() && word.length() == 1 && "dhjmsy".contains(word)) {
            throw createLabelError();
        } else if (!word.equals("at") && !word.equals("on")) {
            checkSyntax(!TemporalLexer.isKeyword(word));
            setZoneName(word);
        }
    }

    private void decodeOffset(String field) {
        Matcher parts = OFFSET.matcher(field);
        checkSyntax(parts.matches() && offset == null && zoneName == null);
        checkSyntax(type.kind() != SqlType.Kind.TIMESTAMPTZ
                || UNAMBIGUOUS_OFFSET.matcher(field).matches());
        int number = parseNumber(parts.group(1));
        boolean isCompact = parts.group(2) == null && parts.group(1).length() > 2;
        int hours = isCompact ? number / 100 : number;
        int minutes = isCompact ? number % 100 : parseNumber(parts.group(2));
        int seconds = parseNumber(parts.group(3));
        if (hours > 15 || minutes > 59 || seconds > 59) {
            throw new CarpoolException(
                    ErrorCode.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                    "time zone displacement out of range: " + quote(text));
        }
        offset = ZoneOffset.ofTotalSeconds((field.startsWith("-") ? -1 : 1) * (hours * 3600 + minutes * 60 + seconds));
    }

    private void setMonth(Month value) {
        checkSyntax(month == null);
        month = Integer.toString(value.getValue());
    }

    private void setClock(Pattern format, String field) {
        Matcher parts = format.matcher(field);
        checkSyntax(clock == null && parts.matches());
        clock = parts;
    }

    private void setZoneName(String name) {
        checkSyntax(offset == null && zoneName == null && !isDigit(name.charAt(0)));
        zoneName = name;
    }

    private boolean hasDate() {
        return year != null && month != null && day != null;
    }

    /** A year of one or two digits lies from 1970 to 2069. */
    private LocalDate toDate() {
        if (year == null || month == null || day == null) {
            throw createSyntaxError();
        }
        int number = parseNumber(year);
        int fullYear = year.length() > 2 ? number : number + (number < 70 ? 2000 : 1900);
        if (fullYear == 0) {
            throw TemporalErrors.createOverflowError(text);
        }
        try {
            return LocalDate.of(fullYear, parseNumber(month), parseNumber(day));
        } catch (DateTimeException _) {
            throw TemporalErrors.createOverflowError(text);
        }
    }

    private long toMicros() {
        if (clock == null) {
            return "pm".equals(meridiem) ? DAY_MICROS / 2 : 0;
        }
        int hour = parseNumber(clock.group(1));
        int minute = parseNumber(clock.group(2));
        int second = parseNumber(clock.group(3));
        int hourOfDay = meridiem == null ? hour : hour % 12 + (meridiem.equals("pm") ? 12 : 0);
        long micros = (hourOfDay * 3600L + minute * 60L + second) * SECOND_MICROS + parseFractionMicros(clock.group(4));
        if ((meridiem != null && hour > 12) || minute > 59 || second > 60 || micros > DAY_MICROS) {
            throw TemporalErrors.createOverflowError(text);
        }
        return micros;
    }

    private int parseNumber(@Nullable String digits) {
        try {
            return digits == null || digits.isEmpty() ? 0 : Integer.parseInt(digits);
        } catch (NumberFormatException _) {
            throw TemporalErrors.createOverflowError(text);
        }
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
    }

    private CarpoolException createLabelError() {
        return new CarpoolException(
                ErrorCode.FEATURE_NOT_SUPPORTED, "the labelled field in %s is not supported".formatted(quote(text)));
    }

    private CarpoolException createSyntaxError() {
        return TemporalErrors.createSyntaxError(text, type);
    }
}
