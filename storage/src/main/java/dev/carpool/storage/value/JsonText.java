package dev.carpool.storage.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes JSON as text. A json value is its input text. A jsonb value is its normalized text, as PostgreSQL
 * prints it, and so is each of its parts. The parts that these methods return are substrings of their argument.
 */
public final class JsonText {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(ValueParser.MAX_TEXT_LENGTH)
                    // A normalized number has up to 1,000 digits on each side of its point.
                    .maxNumberLength(2 * ValueParser.MAX_NUMERIC_DIGITS + 2)
                    .build())
            .build();
    /** Sorting takes several objects for each member. */
    private static final long MAX_UNSORTED_MEMBER_COUNT = Runtime.getRuntime().maxMemory() / 1024;

    private static final SqlType NUMERIC = SqlType.numeric(0, SqlType.VARIABLE_SCALE);
    private static final Comparator<String> JSONB_KEY_ORDER = Comparator.comparing(
            key -> key.getBytes(StandardCharsets.UTF_8),
            Comparator.<byte[]>comparingInt(bytes -> bytes.length).thenComparing(Arrays::compareUnsigned));

    /** The types of values, in jsonb's sort order. */
    public enum Type {
        NULL,
        STRING,
        NUMBER,
        BOOLEAN,
        ARRAY,
        OBJECT
    }

    /** A member of an object, or an element of an array, which has an empty key. */
    public record Member(String key, String value) {}

    private interface ValueReader<T> {
        T readValue(JsonParser parser) throws IOException;
    }

    private JsonText() {}

    /** Returns text, or throws INVALID_TEXT_REPRESENTATION. */
    public static String checkSyntax(String text) {
        parseText(text, parser -> readSubstring(parser, text));
        return text;
    }

    public static String toJsonb(String text) {
        return parseText(text, parser -> {
            StringBuilder output = new StringBuilder();
            appendNormalized(parser, output);
            return output.toString();
        });
    }

    public static Type getType(String text) {
        return switch (text.stripLeading().charAt(0)) {
            case '{' -> Type.OBJECT;
            case '[' -> Type.ARRAY;
            case '"' -> Type.STRING;
            case 't', 'f' -> Type.BOOLEAN;
            case 'n' -> Type.NULL;
            default -> Type.NUMBER;
        };
    }

    /** Returns the members of an object or the elements of an array, and nothing for a scalar. */
    public static List<Member> getMembers(String text) {
        return parseText(text, parser -> {
            List<Member> members = new ArrayList<>();
            boolean isContainer = parser.currentToken().isStructStart();
            while (isContainer && !parser.nextToken().isStructEnd()) {
                members.add(new Member(readKey(parser), readSubstring(parser, text)));
            }
            return members;
        });
    }

    /** Returns the content of a string, null for JSON's null, and the text of any other value. */
    public static @Nullable String toSqlText(String text) {
        return switch (getType(text)) {
            case NULL -> null;
            case STRING -> parseText(text, JsonText::readString);
            default -> text.strip();
        };
    }

    public static String quoteString(String content) {
        StringBuilder text = new StringBuilder("\"");
        content.chars().forEach(character -> {
            int escapeIndex = "\"\\\b\f\n\r\t".indexOf(character);
            if (escapeIndex >= 0) {
                text.append('\\').append("\"\\bfnrt".charAt(escapeIndex));
            } else if (character < ' ') {
                text.append("\\u%04x".formatted(character));
            } else {
                text.append((char) character);
            }
        });
        return text.append('"').toString();
    }

    public static String formatArray(List<String> elements) {
        return "[" + String.join(", ", elements) + "]";
    }

    /** Sorts the members, and keeps the last one of each key. */
    public static String formatJsonbObject(List<Member> members) {
        Map<String, String> values = new TreeMap<>(JSONB_KEY_ORDER);
        members.forEach(member -> values.put(member.key(), member.value()));
        return values.entrySet().stream()
                .map(entry -> quoteString(entry.getKey()) + ": " + entry.getValue())
                .collect(Collectors.joining(", ", "{", "}"));
    }

    private static <T> T parseText(String text, ValueReader<T> reader) {
        try (JsonParser parser = FACTORY.createParser(text.toCharArray())) {
            if (parser.nextToken() == null) {
                throw new JsonParseException(parser, "The input is empty");
            }
            T result = reader.readValue(parser);
            if (parser.nextToken() != null) {
                throw new JsonParseException(parser, "The input has several values");
            }
            return result;
        } catch (StreamConstraintsException e) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "JSON value %s exceeds a limit: %s".formatted(ValueParser.quote(text), e.getOriginalMessage()),
                    e);
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.INVALID_TEXT_REPRESENTATION,
                    "invalid input syntax for type json: " + ValueParser.quote(text),
                    e);
        }
    }

    private static String readKey(JsonParser parser) throws IOException {
        if (parser.currentToken() != JsonToken.FIELD_NAME) {
            return "";
        }
        String key = readString(parser);
        parser.nextToken();
        return key;
    }

    private static String readSubstring(JsonParser parser, String text) throws IOException {
        int startOffset = (int) parser.currentTokenLocation().getCharOffset();
        if (parser.currentToken().isScalarValue() && parser.currentToken() != JsonToken.VALUE_STRING) {
            return parser.getText();
        }
        parser.skipChildren().finishToken();
        return text.substring(startOffset, (int) parser.currentLocation().getCharOffset());
    }

    private static String readString(JsonParser parser) throws IOException {
        String content = parser.getText();
        if (content.indexOf('\0') >= 0) {
            throw new CarpoolException(
                    ErrorCode.UNTRANSLATABLE_CHARACTER,
                    "unsupported Unicode escape sequence: U+0000 cannot be converted to text");
        }
        if (content.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw new JsonParseException(parser, "A string has an unpaired surrogate");
        }
        return content;
    }

    private static void appendNormalized(JsonParser parser, StringBuilder output) throws IOException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.START_OBJECT) {
            appendObject(parser, output);
        } else if (token == JsonToken.START_ARRAY) {
            output.append('[');
            for (String separator = ""; !parser.nextToken().isStructEnd(); separator = ", ") {
                appendNormalized(parser, output.append(separator));
            }
            output.append(']');
        } else if (token == JsonToken.VALUE_STRING) {
            output.append(quoteString(readString(parser)));
        } else {
            output.append(token.isNumeric() ? ValueParser.parse(parser.getText(), NUMERIC) : parser.getText());
        }
        ValueParser.checkCanonicalLength(output.length());
    }

    /** An object whose keys are in order, as PostgreSQL sends them, needs no memory for its members. */
    private static void appendObject(JsonParser parser, StringBuilder output) throws IOException {
        int startIndex = output.length();
        output.append('{');
        String previousKey = null;
        boolean isSorted = true;
        for (long memberCount = 1; !parser.nextToken().isStructEnd(); memberCount++) {
            String key = readKey(parser);
            if (previousKey != null) {
                isSorted = isSorted && JSONB_KEY_ORDER.compare(previousKey, key) < 0;
                output.append(", ");
            }
            if (!isSorted && memberCount > MAX_UNSORTED_MEMBER_COUNT) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "a jsonb object has over %d members, the limit for this node's heap"
                                .formatted(MAX_UNSORTED_MEMBER_COUNT));
            }
            appendNormalized(parser, output.append(quoteString(key)).append(": "));
            previousKey = key;
        }
        output.append('}');
        if (!isSorted) {
            output.replace(startIndex, output.length(), formatJsonbObject(getMembers(output.substring(startIndex))));
        }
    }
}
