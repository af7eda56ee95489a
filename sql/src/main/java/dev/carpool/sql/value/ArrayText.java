package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.INVALID_TEXT_REPRESENTATION;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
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

    private ArrayText() {}

    static List<@Nullable Object> parse(String text, Function<String, Object> elementParser) {
        String input = text.strip();
        List<@Nullable Object> elements = new ArrayList<>();
        if (input.matches("\\{\\s*}")) {
            return elements;
        }
        if (input.startsWith("{{") || input.startsWith("[")) {
            throw unsupported("an array with several dimensions or explicit bounds");
        }
        String body = input.startsWith("{") ? input.substring(1) : "";
        Matcher element = ELEMENT.matcher(body);
        while (element.find()) {
            boolean isQuoted = element.group(1) != null;
            String value = isQuoted ? element.group(1) : element.group(2).strip();
            boolean isNull = !isQuoted && value.equalsIgnoreCase("null");
            elements.add(
                    isNull ? null : elementParser.apply(ESCAPE.matcher(value).replaceAll("$1")));
            if (element.end() == body.length() && body.endsWith("}")) {
                return elements;
            }
        }
        throw fail(INVALID_TEXT_REPRESENTATION, "malformed array literal: \"%s\"", text);
    }

    static String format(List<?> elements, Function<Object, String> elementFormatter) {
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
