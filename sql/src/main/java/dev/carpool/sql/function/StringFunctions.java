package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.core.ErrorCode.NULL_VALUE_NOT_ALLOWED;
import static dev.carpool.core.ErrorCode.PROGRAM_LIMIT_EXCEEDED;
import static dev.carpool.core.ErrorCode.SUBSTRING_ERROR;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.sql.parser.Keywords;
import dev.carpool.sql.value.EvaluationBudget;
import dev.carpool.sql.value.NumberPattern;
import dev.carpool.sql.value.Types;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The string functions. Positions count code points, and only ASCII letters have case, as in the C locale. */
final class StringFunctions {
    private static final int MAX_RESULT_LENGTH = 1 << 24;
    private static final String LOWER_CASE = "abcdefghijklmnopqrstuvwxyz";
    private static final String UPPER_CASE = LOWER_CASE.toUpperCase(Locale.ROOT);
    private static final Pattern WORD = Pattern.compile("[a-z0-9]+");
    private static final Pattern FORMAT_SPECIFIER = Pattern.compile("%(?:([1-9]\\d{0,3})\\$)?(-?)(\\d{0,6})(.?)");

    private StringFunctions() {}

    static void register(FunctionRegistry registry) {
        registerInspection(registry);
        registerSlicing(registry);
        registry.define("||(text, text) text", call -> call.getText(0) + call.getText(1))
                .withSql("({0} || {1})");
        defineCaseMapping(registry, "lower", UPPER_CASE, LOWER_CASE);
        defineCaseMapping(registry, "upper", LOWER_CASE, UPPER_CASE);
        registry.define(
                        "initcap(text) text",
                        call -> WORD.matcher(translate(call.getText(0), UPPER_CASE, LOWER_CASE))
                                .replaceAll(word ->
                                        Character.toUpperCase(word.group().charAt(0))
                                                + word.group().substring(1)))
                .neverFails();
        registry.define(
                        "translate(text, text, text) text",
                        call -> translate(call.getText(0), call.getText(1), call.getText(2)))
                .neverFails();
        registry.define(
                        "replace(text, text, text) text",
                        call -> TextSearch.replaceText(call.getText(0), call.getText(1), call.getText(2)))
                .withSqlIf(TextGrowth::isReplacementBounded, "replace({0}, {1}, {2})");
        registry.define(
                        "reverse(text) text",
                        call -> new StringBuilder(call.getText(0)).reverse().toString())
                .neverFails();
        registry.define("repeat(text, int4) text", call -> {
            checkLength(call.getText(0).length() * call.getLong(1));
            return repeatText(call.getText(0), Math.max(0, call.getInt(1)));
        });
        for (String parameters : List.of("(text, int4) text", "(text, int4, text) text")) {
            registry.define(
                            "lpad" + parameters,
                            call -> createPadding(call) + slice(call.getText(0), 0, call.getLong(1)))
                    .neverFailsIf(StringFunctions::hasSmallCount);
            registry.define(
                            "rpad" + parameters,
                            call -> slice(call.getText(0), 0, call.getLong(1)) + createPadding(call))
                    .neverFailsIf(StringFunctions::hasSmallCount);
        }
        registry.define("chr(int4) text", call -> {
            int code = call.getInt(0);
            if (code <= 0 || !Character.isValidCodePoint(code) || Character.getType(code) == Character.SURROGATE) {
                throw fail(
                        code < 0 ? INVALID_PARAMETER_VALUE : PROGRAM_LIMIT_EXCEEDED,
                        "requested character not valid for encoding: %d",
                        code);
            }
            return Character.toString(code);
        });
        registry.define("concat(any...) text", call -> joinOutputs(call, 0, ""))
                .acceptsNulls()
                .neverFails();
        registry.define(
                        "concat_ws(text, any...) text",
                        call -> call.isNull(0) ? null : joinOutputs(call, 1, call.getText(0)))
                .acceptsNulls()
                .neverFails();
        registry.define("format(any...) text", call -> call.isNull(0) ? null : format(call))
                .acceptsNulls();
        registry.define("quote_ident(text) text", call -> Keywords.quoteIfNeeded(call.getText(0)))
                .neverFails();
        registry.define("quote_literal(any) text", call -> quoteLiteral(call.getOutput(0)))
                .neverFails();
        registry.define("quote_nullable(any) text", call -> call.isNull(0) ? "NULL" : quoteLiteral(call.getOutput(0)))
                .acceptsNulls()
                .neverFails();
        registry.define(
                        "md5(text) text",
                        call -> HexFormat.of()
                                .formatHex(ByteaFunctions.computeDigest(
                                        "MD5", call.getText(0).getBytes(StandardCharsets.UTF_8))))
                .withSql("md5({0})");
        for (String type : List.of("int4", "int8", "numeric", "float4", "float8")) {
            registry.define(
                            "to_char(" + type + ", text) text",
                            call -> NumberPattern.parse(call.getText(1))
                                    .format(call.get(0), call.types().getFirst()))
                    .neverFailsIf(
                            arguments -> !Types.isFloat(arguments.getFirst().type())
                                    && NumericFunctions.succeedsForZero("to_char", arguments));
        }
    }

    private static void registerInspection(FunctionRegistry registry) {
        registry.define("length(text) int4", call -> countCodePoints(call.getText(0)))
                .withSql("CAST(length({0}) AS INTEGER)");
        registry.define("octet_length(text) int4", call ->
                        (long) call.getText(0).getBytes(StandardCharsets.UTF_8).length)
                .withSql("CAST(strlen({0}) AS INTEGER)");
        registry.define("bit_length(text) int4", call -> 8L * call.getText(0).getBytes(StandardCharsets.UTF_8).length);
        registry.define(
                        "ascii(text) int4",
                        call -> call.getText(0).isEmpty() ? 0L : call.getText(0).codePointAt(0))
                .withSql("ascii({0})");
        registry.define("strpos(text, text) int4", call -> {
                    int index = TextSearch.findIndex(call.getText(0), call.getText(1), 0);
                    return index < 0 ? 0L : call.getText(0).codePointCount(0, index) + 1L;
                })
                .withSqlIf(
                        arguments -> TextGrowth.areBounded(arguments.subList(1, 2)),
                        "CAST(strpos({0}, {1}) AS INTEGER)");
        registry.define("starts_with(text, text) bool", call -> call.getText(0).startsWith(call.getText(1)))
                .withSql("starts_with({0}, {1})");
        registry.defineAlias("char_length", "length");
        registry.defineAlias("character_length", "length");
        registry.defineAlias("^@", "starts_with");
    }

    private static void registerSlicing(FunctionRegistry registry) {
        registry.define(
                        "substring(text, int4) text",
                        call -> slice(call.getText(0), call.getLong(1) - 1, Integer.MAX_VALUE))
                .withSql("substring({0}, greatest({1}, {1} * 0 + 1))");
        registry.define(
                        "substring(text, int4, int4) text",
                        call -> getSubstring(call.getText(0), call.getLong(1), call.getLong(2)))
                .withSpecialization(arguments -> Literals.findValue(arguments.get(1)) instanceof Long start
                                && start > 0
                                && Literals.findValue(arguments.get(2)) instanceof Long count
                                && count >= 0
                        ? new Call("substring", "substring({0}, {1}, {2})", arguments, SqlType.TEXT, false)
                        : null);
        registry.define(
                        "substr(text, int4) text",
                        call -> slice(call.getText(0), call.getLong(1) - 1, Integer.MAX_VALUE))
                .withSpecialization(arguments -> FunctionRegistry.BUILT_IN.createCall("substring", arguments));
        registry.define(
                        "substr(text, int4, int4) text",
                        call -> getSubstring(call.getText(0), call.getLong(1), call.getLong(2)))
                .withSpecialization(arguments -> FunctionRegistry.BUILT_IN.createCall("substring", arguments));
        registry.define(
                        "left(text, int4) text",
                        call -> slice(
                                call.getText(0),
                                0,
                                call.getLong(1) + (call.getLong(1) < 0 ? countCodePoints(call.getText(0)) : 0)))
                .withSql("left({0}, {1})");
        registry.define(
                        "right(text, int4) text",
                        call -> slice(
                                call.getText(0),
                                (call.getLong(1) < 0 ? 0 : countCodePoints(call.getText(0))) - call.getLong(1),
                                Integer.MAX_VALUE))
                .withSql("right({0}, {1})");
        for (String parameters : List.of("(text, text, int4) text", "(text, text, int4, int4) text")) {
            registry.define("overlay" + parameters, call -> {
                long count = call.size() > 3 ? call.getLong(3) : countCodePoints(call.getText(1));
                return getSubstring(call.getText(0), 1, call.getLong(2) - 1)
                        + call.getText(1)
                        + slice(call.getText(0), call.getLong(2) + count - 1, Integer.MAX_VALUE);
            });
        }
        Map.of("btrim", "trim", "ltrim", "ltrim", "rtrim", "rtrim").forEach((name, duckDbName) -> {
            ScalarFunction.Implementation implementation =
                    call -> trim(call.getText(0), call.getText(1, " "), !name.equals("rtrim"), !name.equals("ltrim"));
            registry.define(name + "(text) text", implementation).withSql(duckDbName + "({0}, ' ')");
            registry.define(name + "(text, text) text", implementation).withSql(duckDbName + "({0}, {1})");
        });
        registry.define(
                        "split_part(text, text, int4) text",
                        call -> getField(call.getText(0), call.getText(1), call.getLong(2)))
                .neverFailsIf(arguments -> Literals.isNonZeroNumber(arguments.getLast()));
    }

    private static void defineCaseMapping(FunctionRegistry registry, String name, String from, String to) {
        registry.define(name + "(text) text", call -> translate(call.getText(0), from, to))
                .withSql(
                        "(CASE WHEN regexp_matches({0}, '[^[:ascii:]]') THEN translate({0}, '%s', '%s') ELSE %s({0}) END)"
                                .formatted(from, to, name));
    }

    /** A negative {@code position} counts from the end. */
    private static String getField(String text, String delimiter, long position) {
        if (position == 0) {
            throw fail(INVALID_PARAMETER_VALUE, "field position must not be zero");
        }
        long fieldIndex = position > 0
                ? position - 1
                : TextSearch.findOccurrences(text, delimiter).count() + 1 + position;
        if (fieldIndex < 0) {
            return "";
        }
        int[] bounds = IntStream.concat(IntStream.of(-delimiter.length()), TextSearch.findOccurrences(text, delimiter))
                .skip(fieldIndex)
                .limit(2)
                .toArray();
        return bounds.length == 0
                ? ""
                : text.substring(bounds[0] + delimiter.length(), bounds.length > 1 ? bounds[1] : text.length());
    }

    private static long countCodePoints(String text) {
        return text.codePointCount(0, text.length());
    }

    /** Returns the code points from start to before end, counted from 0 and clamped to the text. */
    private static String slice(String text, long start, long end) {
        int length = (int) countCodePoints(text);
        int from = Math.clamp(start, 0, length);
        return text.substring(
                text.offsetByCodePoints(0, from), text.offsetByCodePoints(0, Math.clamp(end, from, length)));
    }

    static String getSubstring(String text, long position, long count) {
        if (count < 0) {
            throw fail(SUBSTRING_ERROR, "negative substring length not allowed");
        }
        return slice(text, position - 1, position - 1 + count);
    }

    private static String trim(String text, String characters, boolean trimsStart, boolean trimsEnd) {
        IntPredicate isTrimmed = TextSearch.createMembershipTest(characters);
        int start = 0;
        int end = text.length();
        while (trimsStart && start < end && isTrimmed.test(text.codePointAt(start))) {
            start = text.offsetByCodePoints(start, 1);
        }
        while (trimsEnd && start < end && isTrimmed.test(text.codePointBefore(end))) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(start, end);
    }

    private static String translate(String text, String from, String to) {
        Map<Integer, Integer> replacements = new HashMap<>();
        var targets = to.codePoints().iterator();
        from.codePoints()
                .forEach(source -> replacements.putIfAbsent(source, targets.hasNext() ? targets.nextInt() : -1));
        StringBuilder result = new StringBuilder();
        text.codePoints()
                .map(codePoint -> replacements.getOrDefault(codePoint, codePoint))
                .filter(codePoint -> codePoint >= 0)
                .forEach(result::appendCodePoint);
        return result.toString();
    }

    private static boolean hasSmallCount(List<Expression> arguments) {
        return Literals.findValue(arguments.get(1)) instanceof Long count && count <= MAX_RESULT_LENGTH;
    }

    /** Joins the parts, unless the result would exceed the length limit. */
    static String join(List<String> parts, String separator) {
        checkLength(parts.stream()
                .mapToLong(part -> (long) part.length() + separator.length())
                .sum());
        return String.join(separator, parts);
    }

    static void checkLength(long length) {
        if (length > MAX_RESULT_LENGTH) {
            throw fail(
                    PROGRAM_LIMIT_EXCEEDED, "requested length %d exceeds the limit of %d", length, MAX_RESULT_LENGTH);
        }
        EvaluationBudget.reserveText(length);
    }

    /** Like {@link #checkLength}, but accepts a result that is no longer than the input that it was made from. */
    static void checkGrowth(long resultLength, long inputLength) {
        if (resultLength > inputLength) {
            checkLength(resultLength);
        }
    }

    private static String repeatText(String text, int count) {
        EvaluationBudget.reserveText(EvaluationBudget.countBytes(text) * count);
        return text.repeat(count);
    }

    private static String createPadding(Arguments call) {
        checkLength(call.getLong(1));
        String fill = call.getText(2, " ");
        long count = call.getLong(1) - countCodePoints(call.getText(0));
        return fill.isEmpty() || count <= 0
                ? ""
                : slice(repeatText(fill, (int) Math.ceilDiv(count, countCodePoints(fill))), 0, count);
    }

    private static String joinOutputs(Arguments call, int startIndex, String separator) {
        return join(
                IntStream.range(startIndex, call.size())
                        .filter(index -> !call.isNull(index))
                        .mapToObj(call::getOutput)
                        .toList(),
                separator);
    }

    private static String format(Arguments call) {
        Matcher specifier = FORMAT_SPECIFIER.matcher(call.getOutput(0));
        StringBuilder result = new StringBuilder();
        int index = 0;
        while (specifier.find()) {
            if (specifier.group().equals("%%")) {
                specifier.appendReplacement(result, "%");
                continue;
            }
            index = specifier.group(1) == null ? index + 1 : Integer.parseInt(specifier.group(1));
            String text = formatArgument(call, index, specifier.group(4));
            String padding =
                    " ".repeat((int) Math.max(0, Integer.parseInt("0" + specifier.group(3)) - countCodePoints(text)));
            specifier.appendReplacement(
                    result, Matcher.quoteReplacement(specifier.group(2).isEmpty() ? padding + text : text + padding));
            checkLength(result.length());
        }
        return specifier.appendTail(result).toString();
    }

    private static String formatArgument(Arguments call, int index, String conversion) {
        if (index >= call.size()) {
            throw fail(INVALID_PARAMETER_VALUE, "too few arguments for format()");
        }
        return switch (conversion) {
            case "s" -> call.isNull(index) ? "" : call.getOutput(index);
            case "L" -> call.isNull(index) ? "NULL" : quoteLiteral(call.getOutput(index));
            case "I" -> {
                if (call.isNull(index)) {
                    throw fail(NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
                }
                yield Keywords.quoteIfNeeded(call.getOutput(index));
            }
            default -> throw fail(INVALID_PARAMETER_VALUE, "unrecognized format() type specifier \"%s\"", conversion);
        };
    }

    private static String quoteLiteral(String text) {
        return (text.contains("\\") ? "E" : "") + SqlText.quoteLiteral(text.replace("\\", "\\\\"));
    }
}
