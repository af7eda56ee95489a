package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.TypedText;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.value.JsonText;
import dev.carpool.storage.value.JsonText.Member;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The operators and functions that read json and jsonb. */
final class JsonFunctions {
    private static final Pattern ARRAY_INDEX = Pattern.compile("\\s*[-+]?0*\\d{1,10}");

    private JsonFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String type : List.of("json", "jsonb")) {
            defineExtraction(registry, "->", "->>", type, "text", call -> findMember(call.getText(0), call.getText(1)));
            defineExtraction(
                    registry,
                    "->",
                    "->>",
                    type,
                    "int4",
                    call -> findElement(
                            type.equals("jsonb") && isScalar(call.getText(0))
                                    ? "[" + call.getText(0) + "]"
                                    : call.getText(0),
                            call.getLong(1)));
            defineExtraction(
                    registry, "#>", "#>>", type, "text[]", call -> findPath(call.getText(0), call.getArray(1)));
            defineExtraction(
                    registry,
                    type + "_extract_path",
                    type + "_extract_path_text",
                    type,
                    "text...",
                    call -> findPath(call.getText(0), call.values().subList(1, call.size())));
            registry.define("%1$s_typeof(%1$s) text".formatted(type), call -> getTypeName(call.getText(0)))
                    .neverFails();
            registry.define("%1$s_array_length(%1$s) int4".formatted(type), call ->
                    (long) getMembers(call.getText(0), JsonText.Type.ARRAY).size());
            // The second argument of these is the type that the first must have.
            registry.define(
                    "$json_keys(%s, text) text[]".formatted(type),
                    call -> streamMembers(call).map(Member::key).toList());
            registry.define(
                    "$json_values(%1$s, text) %1$s[]".formatted(type),
                    call -> streamMembers(call).map(Member::value).toList());
            registry.define(
                    "$json_texts(%s, text) text[]".formatted(type),
                    call -> streamMembers(call)
                            .map(member -> JsonText.toSqlText(member.value()))
                            .toList());
        }
        registry.define("@>(jsonb, jsonb) bool", call -> containsAtTopLevel(call.getText(0), call.getText(1)))
                .neverFails();
        registry.define("<@(jsonb, jsonb) bool", call -> containsAtTopLevel(call.getText(1), call.getText(0)))
                .neverFails();
        registry.define("?(jsonb, text) bool", call -> getKeys(call.getText(0)).contains(call.getText(1)))
                .neverFails();
        registry.define(
                        "?|(jsonb, text[]) bool",
                        call -> call.getArray(1).stream()
                                .filter(Objects::nonNull)
                                .anyMatch(getKeys(call.getText(0))::contains))
                .neverFails();
        registry.define(
                        "?&(jsonb, text[]) bool",
                        call -> call.getArray(1).stream()
                                .filter(Objects::nonNull)
                                .allMatch(getKeys(call.getText(0))::contains))
                .neverFails();
        registry.defineAlias("jsonb_exists", "?");
        registry.define("||(jsonb, jsonb) jsonb", call -> concatenateValues(List.of(call.getText(0), call.getText(1))))
                .neverFails();
        registry.define("-(jsonb, text) jsonb", call -> removeKeys(call.getText(0), List.of(call.getText(1))));
        registry.define("-(jsonb, text[]) jsonb", call -> removeKeys(call.getText(0), call.getArray(1)));
    }

    /** Returns the text of a jsonb number or boolean that is cast to target. */
    static String getScalarText(String json, SqlType target) {
        if (JsonText.getType(json) != (target.equals(SqlType.BOOLEAN) ? JsonText.Type.BOOLEAN : JsonText.Type.NUMBER)) {
            throw fail(
                    INVALID_PARAMETER_VALUE,
                    "cannot cast jsonb %s to type %s",
                    getTypeName(json),
                    target.getPostgresName());
        }
        return json;
    }

    /** Reading json can fail, since only jsonb has validated the escapes in its strings. */
    private static void defineExtraction(
            FunctionRegistry registry,
            String name,
            String textName,
            String type,
            String selector,
            Function<Arguments, Optional<String>> extraction) {
        String parameters = "(" + type + ", " + selector + ") ";
        registry.define(name + parameters + type, call -> extraction.apply(call).orElse(null))
                .neverFailsIf(_ -> type.equals("jsonb"));
        registry.define(
                        textName + parameters + "text",
                        call -> extraction.apply(call).map(JsonText::toSqlText).orElse(null))
                .neverFailsIf(_ -> type.equals("jsonb"));
    }

    private static String getTypeName(String json) {
        return JsonText.getType(json).name().toLowerCase(Locale.ROOT);
    }

    private static boolean isScalar(String json) {
        return JsonText.getType(json).compareTo(JsonText.Type.ARRAY) < 0;
    }

    private static boolean isObject(String json) {
        return JsonText.getType(json) == JsonText.Type.OBJECT;
    }

    private static Stream<Member> streamMembers(Arguments call) {
        return getMembers(call.getText(0), JsonText.Type.valueOf(call.getText(1))).stream();
    }

    private static List<Member> getMembers(String json, JsonText.Type expectedType) {
        if (JsonText.getType(json) != expectedType) {
            throw fail(
                    INVALID_PARAMETER_VALUE,
                    "the function needs a JSON %s, but the value has type %s",
                    expectedType.name().toLowerCase(Locale.ROOT),
                    getTypeName(json));
        }
        return JsonText.getMembers(json);
    }

    /** Returns the elements of an array, or any other value as the only element. */
    private static List<String> toElements(String json) {
        return JsonText.getType(json) == JsonText.Type.ARRAY
                ? JsonText.getMembers(json).stream().map(Member::value).toList()
                : List.of(json);
    }

    private static Optional<String> findMember(String json, String key) {
        return streamValues(json, key).reduce((_, last) -> last);
    }

    private static Stream<String> streamValues(String json, String key) {
        return isObject(json)
                ? JsonText.getMembers(json).stream()
                        .filter(member -> member.key().equals(key))
                        .map(Member::value)
                : Stream.empty();
    }

    private static Optional<String> findElement(String json, long signedIndex) {
        List<String> elements = JsonText.getType(json) == JsonText.Type.ARRAY ? toElements(json) : List.of();
        long index = signedIndex < 0 ? signedIndex + elements.size() : signedIndex;
        return index >= 0 && index < elements.size() ? Optional.of(elements.get((int) index)) : Optional.empty();
    }

    /** A json object can repeat a key. The last member that has the rest of the path wins. */
    private static Optional<String> findPath(String json, List<?> path) {
        List<String> values = List.of(json.strip());
        for (Object element : path) {
            if (!(element instanceof String step)) {
                return Optional.empty();
            }
            values = values.stream()
                    .flatMap(value ->
                            !isObject(value) && ARRAY_INDEX.matcher(step).matches()
                                    ? findElement(value, Long.parseLong(step.strip())).stream()
                                    : streamValues(value, step))
                    .toList();
        }
        return values.reversed().stream().findFirst();
    }

    /** Returns the keys of an object, the strings of an array, or a string itself. */
    private static List<String> getKeys(String json) {
        return isObject(json)
                ? JsonText.getMembers(json).stream().map(Member::key).toList()
                : toElements(json).stream()
                        .filter(element -> JsonText.getType(element) == JsonText.Type.STRING)
                        .map(JsonText::toSqlText)
                        .toList();
    }

    /** Only at the top level does an array contain a scalar. */
    private static boolean containsAtTopLevel(String container, String part) {
        return (isScalar(part) && JsonText.getType(container) == JsonText.Type.ARRAY)
                ? containsValue(container, "[" + part + "]")
                : containsValue(container, part);
    }

    private static boolean containsValue(String container, String part) {
        if (isScalar(part) || JsonText.getType(container) != JsonText.getType(part)) {
            return Values.compare(new TypedText(container, SqlType.JSONB), part) == 0;
        }
        List<Member> members = JsonText.getMembers(container);
        return JsonText.getMembers(part).stream()
                .allMatch(expected -> members.stream()
                        .anyMatch(member -> member.key().equals(expected.key())
                                && containsValue(member.value(), expected.value())));
    }

    private static String concatenateValues(List<String> values) {
        return values.stream().allMatch(JsonFunctions::isObject)
                ? JsonText.formatJsonbObject(values.stream()
                        .flatMap(value -> JsonText.getMembers(value).stream())
                        .toList())
                : JsonText.formatArray(values.stream()
                        .flatMap(value -> toElements(value).stream())
                        .toList());
    }

    private static String removeKeys(String json, List<?> keys) {
        if (isScalar(json)) {
            throw fail(INVALID_PARAMETER_VALUE, "cannot delete from scalar");
        }
        return isObject(json)
                ? JsonText.formatJsonbObject(JsonText.getMembers(json).stream()
                        .filter(member -> !keys.contains(member.key()))
                        .toList())
                : JsonText.formatArray(toElements(json).stream()
                        .filter(element -> JsonText.getType(element) != JsonText.Type.STRING
                                || !keys.contains(JsonText.toSqlText(element)))
                        .toList());
    }
}
