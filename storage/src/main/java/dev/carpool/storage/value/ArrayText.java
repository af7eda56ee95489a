package dev.carpool.storage.value;

import static dev.carpool.core.ErrorCode.INVALID_TEXT_REPRESENTATION;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text syntax of one-dimensional arrays. */
public final class ArrayText {
    private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[{},\"\\\\\\s]");
    private static final Pattern ELEMENT = Pattern.compile(
            "\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|((?:[^{},\"\\\\]++|\\\\.)++))(?:,(?!\\s*}\\z)|}\\z)",
            Pattern.DOTALL);
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    /** Also matches escapes and inner spaces, as group 1, so that an escaped space is never taken for a trailing one. */
    private static final Pattern TRAILING_SPACE = Pattern.compile("\\s++\\z|(\\\\.|\\s++)", Pattern.DOTALL);

    private ArrayText() {}

    public static List<@Nullable Object> parse(String text, Function<String, Object> elementParser) {
        List<@Nullable Object> elements = new ArrayList<>();
        readElements(text, element -> elements.add(element == null ? null : elementParser.apply(element)));
        return elements;
    }

    /** Returns the text of an array with converted elements. It holds one element at a time. */
    public static String convertElements(String text, UnaryOperator<String> converter) {
        StringBuilder output = new StringBuilder("{");
        readElements(text, element -> {
            output.append(output.length() > 1 ? "," : "")
                    .append(element == null ? "NULL" : quoteElement(converter.apply(element)));
            ValueParser.checkCanonicalLength(output.length());
        });
        return output.append('}').toString();
    }

    private static void readElements(String text, Consumer<@Nullable String> consumer) {
        String input = InputText.stripWhitespace(text);
        if (input.matches("\\{\\s*}")) {
            return;
        }
        if (input.startsWith("{{") || input.startsWith("[")) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "an array with several dimensions or explicit bounds is not supported");
        }
        String body = input.startsWith("{") ? input.substring(1) : "";
        Matcher element = ELEMENT.matcher(body);
        while (element.find()) {
            boolean isQuoted = element.group(1) != null;
            String value = isQuoted
                    ? element.group(1)
                    : TRAILING_SPACE.matcher(element.group(2)).replaceAll("$1");
            boolean isNull = !isQuoted && value.equalsIgnoreCase("null");
            consumer.accept(isNull ? null : ESCAPE.matcher(value).replaceAll("$1"));
            if (element.end() == body.length() && body.endsWith("}")) {
                return;
            }
        }
        throw new CarpoolException(INVALID_TEXT_REPRESENTATION, "malformed array literal: " + ValueParser.quote(text));
    }

    public static String format(List<?> elements, Function<Object, String> elementFormatter) {
        return elements.stream()
                .map(element -> element == null ? "NULL" : quoteElement(elementFormatter.apply(element)))
                .collect(Collectors.joining(",", "{", "}"));
    }

    public static String quoteElement(String text) {
        if (text.isEmpty()
                || text.equalsIgnoreCase("null")
                || SPECIAL_CHARACTER.matcher(text).find()) {
            return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
        }
        return text;
    }
}
