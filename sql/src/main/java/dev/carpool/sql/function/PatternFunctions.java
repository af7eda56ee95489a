package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_ESCAPE_SEQUENCE;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.value.PosixRegex;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** LIKE, SIMILAR TO and the regular expression functions. */
final class PatternFunctions {
    private static final Pattern REPLACEMENT_ESCAPE = Pattern.compile("\\\\([1-9&\\\\])");

    private PatternFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String parameters : List.of("(text, text) bool", "(text, text, text) bool")) {
            registry.define(
                            "like" + parameters,
                            call -> matchesLike(call.getText(0), call.getText(1), call.getText(2, "\\")))
                    .withSpecialization(PatternFunctions::specializeLike);
            registry.define(
                            "$similar" + parameters,
                            call -> PosixRegex.compile(
                                            PosixRegex.translateSimilar(
                                                    call.getText(1), checkEscape(call.getText(2, "\\"))),
                                            "")
                                    .test(call.getText(0)))
                    .neverFailsIf(arguments -> hasValidPattern("$similar", arguments));
            registry.define(
                            "regexp_like" + parameters,
                            call -> PosixRegex.compile(call.getText(1), call.getText(2, ""))
                                    .test(call.getText(0)))
                    .neverFailsIf(arguments -> hasValidPattern("regexp_like", arguments));
        }
        registry.define(
                        "~(text, text) bool",
                        call -> PosixRegex.compile(call.getText(1), "").test(call.getText(0)))
                .withSpecialization(arguments -> FunctionRegistry.BUILT_IN.createCall("regexp_like", arguments));
        registry.define(
                        "substring(text, text) text",
                        call -> findAll(call, "").stream()
                                .findFirst()
                                .map(match -> match.group(Math.min(1, match.groupCount())))
                                .orElse(null))
                .neverFailsIf(arguments -> hasValidPattern("substring", arguments));
        registry.define(
                "regexp_substr(text, text) text",
                call -> findAll(call, "").stream()
                        .findFirst()
                        .map(MatchResult::group)
                        .orElse(null));
        registry.define("regexp_count(text, text) int4", call ->
                (long) findAll(call, "g").size());
        for (String flags : List.of("", ", text")) {
            registry.define("regexp_replace(text, text, text" + flags + ") text", PatternFunctions::replace)
                    .neverFailsIf(arguments -> hasValidPattern("regexp_replace", arguments));
            registry.define(
                    "regexp_match(text, text" + flags + ") text[]",
                    call -> findAll(call, call.getText(2, "")).stream()
                            .findFirst()
                            .map(match -> IntStream.rangeClosed(Math.min(1, match.groupCount()), match.groupCount())
                                    .mapToObj(match::group)
                                    .toList())
                            .orElse(null));
            registry.define("regexp_split_to_array(text, text" + flags + ") text[]", PatternFunctions::split);
        }
    }

    /** Returns whether the arguments after the subject are constants that the function accepts. */
    private static boolean hasValidPattern(String name, List<Expression> arguments) {
        List<Expression> probe = new ArrayList<>(arguments);
        probe.set(0, literal("a"));
        return !(arguments.getFirst() instanceof Literal)
                && probe.stream().allMatch(Literal.class::isInstance)
                && FunctionRegistry.BUILT_IN.createCall(name, probe) instanceof Literal;
    }

    private static @Nullable Expression specializeLike(List<Expression> arguments) {
        if (arguments.size() == 2
                && Literals.findValue(arguments.getLast()) instanceof String pattern
                && !pattern.contains("\\")) {
            return new Call("like", "({0} LIKE {1})", arguments, SqlType.BOOLEAN, false);
        }
        if (!hasValidPattern("like", arguments)) {
            return null;
        }
        String escape = arguments.size() > 2 ? String.valueOf(Literals.findValue(arguments.getLast())) : "\\";
        Literal regex = literal("(?s)" + translateLike(String.valueOf(Literals.findValue(arguments.get(1))), escape));
        return new Call(
                "like_regex",
                "regexp_full_match({0}, {1})",
                List.of(arguments.getFirst(), regex),
                SqlType.BOOLEAN,
                false);
    }

    private static String checkEscape(String escape) {
        if (escape.codePointCount(0, escape.length()) > 1) {
            throw fail(INVALID_ESCAPE_SEQUENCE, "invalid escape string \"%s\"", escape);
        }
        return escape;
    }

    private static boolean matchesLike(String text, String pattern, String escape) {
        return PosixRegex.compile("^" + translateLike(pattern, escape) + "$", "")
                .test(text);
    }

    /** Returns a regular expression that is valid in PostgreSQL and in DuckDB. */
    private static String translateLike(String pattern, String escape) {
        int escapeCode = checkEscape(escape).isEmpty() ? -1 : escape.codePointAt(0);
        StringBuilder regex = new StringBuilder();
        boolean isEscaped = false;
        for (int code : pattern.codePoints().toArray()) {
            if (!isEscaped && code == escapeCode) {
                isEscaped = true;
                continue;
            }
            boolean isWildcard = !isEscaped && (code == '%' || code == '_');
            regex.append(isWildcard ? (code == '%' ? ".*" : ".") : PosixRegex.quote(code));
            isEscaped = false;
        }
        if (isEscaped) {
            throw fail(INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
        }
        return regex.toString();
    }

    private static List<MatchResult> findAll(Arguments call, String flags) {
        return PosixRegex.compile(call.getText(1), flags.replace("g", "")).find(call.getText(0), flags.contains("g"));
    }

    private static String replace(Arguments call) {
        String text = call.getText(0);
        StringBuilder result = new StringBuilder();
        int end = 0;
        for (MatchResult match : findAll(call, call.getText(3, ""))) {
            StringFunctions.checkLength(
                    result.length() + (long) call.getText(2).length() * Math.max(1, match.end() - match.start()));
            result.append(text, end, match.start())
                    .append(REPLACEMENT_ESCAPE.matcher(call.getText(2)).replaceAll(escape -> {
                        char symbol = escape.group(1).charAt(0);
                        int group = symbol == '&' ? 0 : symbol - '0';
                        String captured = group <= match.groupCount() ? match.group(group) : null;
                        return Matcher.quoteReplacement(
                                symbol == '\\' ? "\\" : Objects.requireNonNullElse(captured, ""));
                    }));
            end = match.end();
        }
        return result.append(text, end, text.length()).toString();
    }

    /** Ignores empty matches at either end of the text and directly after another match. */
    private static List<String> split(Arguments call) {
        String text = call.getText(0);
        List<String> parts = new ArrayList<>();
        int end = 0;
        for (MatchResult match : findAll(call, call.getText(2, "") + "g")) {
            if (match.end() > end && match.start() < text.length()) {
                parts.add(text.substring(end, match.start()));
                end = match.end();
            }
        }
        parts.add(text.substring(end));
        return parts;
    }
}
