package dev.carpool.storage.value;

import static dev.carpool.storage.value.InputText.isDigit;
import static dev.carpool.storage.value.InputText.isLowerCaseLetter;

import java.time.Month;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Divides date, time and interval input into the same fields as PostgreSQL. The division decides the value: {@code PM-08}
 * is one field, a POSIX zone, while {@code PM+08} is two.
 */
final class TemporalLexer {
    private static final int MAX_FIELD_COUNT = 25;
    private static final Map<String, Month> MONTHS = new HashMap<>(Map.of("sept", Month.SEPTEMBER));
    private static final Set<String> WEEKDAYS = splitWords(
            "sun sunday mon monday tue tues tuesday wed weds wednesday thu thur thurs thursday fri friday sat saturday");

    /** PostgreSQL's keywords besides months and weekdays. */
    private static final Set<String> KEYWORDS = splitWords(
            "ad allballs am at bc d dow doy dst epoch h infinity isodow isoyear j jd julian m mm now on pm s t today tomorrow y yesterday");

    static {
        for (Month month : Month.values()) {
            String name = InputText.toLowerCase(month.name());
            MONTHS.put(name, month);
            MONTHS.put(name.substring(0, 3), month);
        }
    }

    enum Kind {
        /** Digits with at most one decimal point. */
        NUMBER,
        /** Starts with digits and a colon. */
        CLOCK,
        /** A sign before digits, such as an offset. */
        SIGNED,
        /** Only letters. */
        WORD,
        /** Several parts, such as a date or a zone's name. */
        COMPOUND
    }

    /** A field, in lower case and without whitespace. */
    record Field(Kind kind, String text) {}

    private final String input;
    private int position;

    private TemporalLexer(String text) {
        input = InputText.toLowerCase(text);
    }

    /**
     * Returns the fields of text, or none if it is invalid.
     *
     * @param bufferLength the size of PostgreSQL's buffer for the type, which holds each field and a terminator
     */
    static List<Field> splitFields(String text, int bufferLength) {
        return new TemporalLexer(text).readFields(bufferLength);
    }

    static Optional<Month> findMonth(String word) {
        return Optional.ofNullable(MONTHS.get(word));
    }

    static boolean isWeekday(String word) {
        return WEEKDAYS.contains(word);
    }

    static boolean isKeyword(String word) {
        return KEYWORDS.contains(word) || MONTHS.containsKey(word) || isWeekday(word);
    }

    private List<Field> readFields(int bufferLength) {
        List<Field> fields = new ArrayList<>();
        int usedLength = 0;
        for (skipWhile(InputText::isWhitespace); position < input.length(); skipWhile(InputText::isWhitespace)) {
            int start = position;
            char first = input.charAt(position++);
            if (first < ' ' || first > '~' || fields.size() == MAX_FIELD_COUNT) {
                return List.of();
            }
            if (first == '+' || first == '-') {
                skipWhile(InputText::isWhitespace);
                int digitsStart = position;
                if (!isDigit(peek())) {
                    return List.of();
                }
                skipWhile(next -> isDigit(next) || isAnyOf(next, ":.-"));
                fields.add(new Field(Kind.SIGNED, first + input.substring(digitsStart, position)));
            } else if (first == '.') {
                skipWhile(InputText::isDigit);
                fields.add(new Field(Kind.NUMBER, input.substring(start, position)));
            } else if (isDigit(first) || isLowerCaseLetter(first)) {
                Kind kind = isDigit(first) ? readAfterDigit() : readAfterLetter(start);
                fields.add(new Field(kind, input.substring(start, position)));
            } else {
                // Other punctuation only separates fields.
                continue;
            }
            usedLength += fields.getLast().text().length() + 1;
        }
        return usedLength > bufferLength ? List.of() : fields;
    }

    private Kind readAfterDigit() {
        skipWhile(InputText::isDigit);
        char delimiter = peek();
        if (delimiter == ':') {
            skipWhile(next -> isDigit(next) || isAnyOf(next, ":."));
            return Kind.CLOCK;
        }
        if (!isAnyOf(delimiter, "-/.")) {
            return Kind.NUMBER;
        }
        position++;
        if (!isDigit(peek())) {
            skipWhile(next -> isDigit(next) || isLowerCaseLetter(next) || next == delimiter);
            return Kind.COMPOUND;
        }
        skipWhile(InputText::isDigit);
        if (peek() != delimiter) {
            return delimiter == '.' ? Kind.NUMBER : Kind.COMPOUND;
        }
        skipWhile(next -> isDigit(next) || next == delimiter);
        return Kind.COMPOUND;
    }

    private Kind readAfterLetter(int start) {
        skipWhile(InputText::isLowerCaseLetter);
        boolean isCompound = isAnyOf(peek(), "-/.")
                || ((peek() == '+' || isDigit(peek())) && !isKeyword(input.substring(start, position)));
        if (!isCompound) {
            return Kind.WORD;
        }
        skipWhile(next -> isDigit(next) || isLowerCaseLetter(next) || isAnyOf(next, "+-/_.:"));
        return Kind.COMPOUND;
    }

    private void skipWhile(IntPredicate condition) {
        while (position < input.length() && condition.test(input.charAt(position))) {
            position++;
        }
    }

    /** Returns the next character, or NUL at the end. */
    private char peek() {
        return position < input.length() ? input.charAt(position) : '\0';
    }

    private static Set<String> splitWords(String words) {
        return Set.of(words.split(" ", -1));
    }

    private static boolean isAnyOf(int character, String characters) {
        return characters.indexOf(character) >= 0;
    }
}
