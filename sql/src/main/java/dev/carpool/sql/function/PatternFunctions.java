package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_ESCAPE_SEQUENCE;
import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.value.EvaluationBudget;
import dev.carpool.sql.value.PosixRegex;
import dev.carpool.sql.value.RegexMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** LIKE, SIMILAR TO and the regular expression functions. */
final class PatternFunctions {
    /** A longer replacement can take much time for each match without lengthening the result. */
    private static final int MAX_UNCHECKED_LENGTH = 64;

    /** DuckDB takes up to the product of both lengths for a match, and cannot be interrupted during it. */
    private static final int MAX_NATIVE_PATTERN_LENGTH = 1000;

    private PatternFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String parameters : List.of("(text, text) bool", "(text, text, text) bool")) {
            registry.define(
                            "like" + parameters,
                            call -> new LikePattern(call.getText(1), checkEscape(call.getText(2, "\\")))
                                    .matchesText(call.getText(0)))
                    .withSpecialization(PatternFunctions::specializeLike)
                    .neverFailsIf(arguments -> hasValidPattern("like", arguments));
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
        registry.define("substring(text, text) text", call -> findFirstGroup(createMatcher(call, "")))
                .neverFailsIf(arguments -> hasValidPattern("substring", arguments));
        registry.define(
                        "substring(text, text, text) text",
                        call -> findFirstGroup(PosixRegex.compile(
                                        PosixRegex.translateSimilar(call.getText(1), checkEscape(call.getText(2))), "")
                                .createMatcher(call.getText(0))))
                .neverFailsIf(arguments -> hasValidPattern("substring", arguments));
        for (String options : List.of("", ", int4", ", int4, int4", ", int4, int4, text", ", int4, int4, text, int4")) {
            registry.define("regexp_substr(text, text" + options + ") text", PatternFunctions::findSubstring);
        }
        for (String options : List.of("", ", int4", ", int4, text")) {
            registry.define("regexp_count(text, text" + options + ") int4", call -> {
                RegexMatcher matcher = createMatcher(call, call.getText(3, ""), getOption(call, 2, 1));
                long count = 0;
                while (matcher.findNext()) {
                    count++;
                }
                return count;
            });
        }
        for (String options : List.of(", int4", ", int4, int4", ", int4, int4, text")) {
            registry.define(
                    "regexp_replace(text, text, text" + options + ") text",
                    call -> replace(
                            call,
                            call.getText(5, ""),
                            getOption(call, 3, 1),
                            call.size() > 4 ? getOption(call, 4, 0) : 1));
        }
        for (String flags : List.of("", ", text")) {
            registry.define(
                            "regexp_replace(text, text, text" + flags + ") text",
                            call -> replace(
                                    call,
                                    call.getText(3, ""),
                                    1,
                                    call.getText(3, "").contains("g") ? 0 : 1))
                    .neverFailsIf(arguments -> hasValidPattern("regexp_replace", arguments));
            registry.define("regexp_match(text, text" + flags + ") text[]", PatternFunctions::findGroups);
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
        if (!(Literals.findValue(arguments.get(1)) instanceof String text)
                || text.length() > MAX_NATIVE_PATTERN_LENGTH
                || !hasValidPattern("like", arguments)) {
            return null;
        }
        String escape = arguments.size() > 2 ? String.valueOf(Literals.findValue(arguments.getLast())) : "\\";
        LikePattern pattern = new LikePattern(text, escape);
        if (arguments.size() == 2 && !text.contains(escape) && pattern.isLinearInDuckDb()) {
            return new Call("like", "({0} LIKE {1})", arguments, SqlType.BOOLEAN, false);
        }
        return new Call(
                "like_regex",
                "regexp_full_match({0}, {1})",
                List.of(arguments.getFirst(), literal(pattern.toRegex())),
                SqlType.BOOLEAN,
                false);
    }

    private static String checkEscape(String escape) {
        if (escape.codePointCount(0, escape.length()) > 1) {
            throw fail(INVALID_ESCAPE_SEQUENCE, "invalid escape string \"%s\"", escape);
        }
        return escape;
    }

    private static RegexMatcher createMatcher(Arguments call, String flags) {
        return PosixRegex.compile(call.getText(1), flags).createMatcher(call.getText(0));
    }

    /** startPosition counts characters from 1. */
    private static RegexMatcher createMatcher(Arguments call, String flags, int startPosition) {
        RegexMatcher matcher = createMatcher(call, flags);
        matcher.skipCharacters(startPosition - 1);
        return matcher;
    }

    /** Returns an optional integer argument, whose default is its least valid value. */
    private static int getOption(Arguments call, int index, int minValue) {
        int value = index < call.size() ? call.getInt(index) : minValue;
        if (value < minValue) {
            throw fail(INVALID_PARAMETER_VALUE, "invalid value for argument %d: %d", index + 1, value);
        }
        return value;
    }

    /** Advances by matchCount matches, and returns whether there are so many. */
    private static boolean findMatch(RegexMatcher matcher, int matchCount) {
        return IntStream.range(0, matchCount).allMatch(_ -> matcher.findNext());
    }

    private static @Nullable String findFirstGroup(RegexMatcher matcher) {
        return matcher.findNext() ? matcher.getGroup(Math.min(1, matcher.getGroupCount())) : null;
    }

    private static @Nullable String findSubstring(Arguments call) {
        int matchNumber = getOption(call, 3, 1);
        int groupNumber = getOption(call, 5, 0);
        RegexMatcher matcher = createMatcher(call, call.getText(4, ""), getOption(call, 2, 1));
        // In a pattern without groups, number 1 is the whole match.
        return groupNumber <= Math.max(1, matcher.getGroupCount()) && findMatch(matcher, matchNumber)
                ? matcher.getGroup(Math.min(groupNumber, matcher.getGroupCount()))
                : null;
    }

    private static @Nullable List<@Nullable String> findGroups(Arguments call) {
        RegexMatcher matcher = createMatcher(call, call.getText(2, ""));
        if (!matcher.findNext()) {
            return null;
        }
        List<@Nullable String> groups = new ArrayList<>();
        long length = 0;
        for (int number = Math.min(1, matcher.getGroupCount()); number <= matcher.getGroupCount(); number++) {
            String group = matcher.getGroup(number);
            length += group == null ? 0 : group.length();
            StringFunctions.checkGrowth(length, call.getText(0).length());
            groups.add(group);
        }
        return groups;
    }

    /** Replaces the match with the number matchNumber, or all matches if that is 0. */
    private static String replace(Arguments call, String flags, int startPosition, int matchNumber) {
        String text = call.getText(0);
        RegexMatcher matcher = createMatcher(call, flags.replace("g", ""), startPosition);
        StringBuilder result = new StringBuilder();
        int end = 0;
        for (boolean hasMatch = findMatch(matcher, Math.max(1, matchNumber));
                hasMatch;
                hasMatch = matchNumber == 0 && matcher.findNext()) {
            result.append(text, end, matcher.getStart());
            appendReplacement(result, call.getText(2), matcher);
            end = matcher.getEnd();
        }
        return result.append(text, end, text.length()).toString();
    }

    private static void appendReplacement(StringBuilder result, String replacement, RegexMatcher matcher) {
        if (replacement.length() > MAX_UNCHECKED_LENGTH) {
            EvaluationBudget.checkDeadline();
        }
        for (int index = 0; index < replacement.length(); index++) {
            char symbol = replacement.charAt(index);
            boolean isEscape = symbol == '\\'
                    && index + 1 < replacement.length()
                    && "123456789&\\".indexOf(replacement.charAt(index + 1)) >= 0;
            symbol = isEscape ? replacement.charAt(++index) : symbol;
            int number = symbol == '&' ? 0 : symbol - '0';
            if (!isEscape || symbol == '\\') {
                result.append(symbol);
            } else if (number <= matcher.getGroupCount()) {
                result.append(Objects.requireNonNullElse(matcher.getGroup(number), ""));
            }
            StringFunctions.checkGrowth(result.length(), matcher.getEnd());
        }
    }

    /** Ignores empty matches at either end of the text and directly after another match. */
    private static List<String> split(Arguments call) {
        String text = call.getText(0);
        List<String> parts = new ArrayList<>();
        int end = 0;
        for (RegexMatcher matcher = createMatcher(call, call.getText(2, "")); matcher.findNext(); ) {
            if (matcher.getEnd() > end && matcher.getStart() < text.length()) {
                EvaluationBudget.reserveElements(parts.size());
                parts.add(text.substring(end, matcher.getStart()));
                end = matcher.getEnd();
            }
        }
        parts.add(text.substring(end));
        return parts;
    }
}
