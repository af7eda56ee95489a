package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.value.JsonText;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions that build json and jsonb from SQL values. */
final class JsonConstructors {
    private JsonConstructors() {}

    static void register(FunctionRegistry registry) {
        Map.<String, UnaryOperator<String>>of("json", UnaryOperator.identity(), "jsonb", JsonText::toJsonb)
                .forEach((type, conversion) -> {
                    registry.define("to_%1$s(any) %1$s".formatted(type), call -> conversion.apply(toJson(call, 0)));
                    for (String parameters : List.of("() ", "(any...) ")) {
                        registry.define(
                                        type + "_build_object" + parameters + type,
                                        call -> conversion.apply("{" + joinMembers(call) + "}"))
                                .acceptsNulls();
                        registry.define(
                                        type + "_build_array" + parameters + type,
                                        call -> conversion.apply(JsonText.formatArray(IntStream.range(0, call.size())
                                                .mapToObj(index -> toJson(call, index))
                                                .toList())))
                                .acceptsNulls();
                    }
                });
        registry.define("$json_element(any) text", call -> toJson(call, 0))
                .acceptsNulls()
                .neverFails();
        registry.define(
                        "$json_array(anyarray) json",
                        call -> JsonText.formatArray(call.getArray(0).stream()
                                .map(element -> toJson(
                                        element,
                                        Types.getElementType(call.types().getFirst()),
                                        call.zone()))
                                .toList()))
                .neverFails();
        registry.define("array_to_json(anyarray) json", call -> toJson(call, 0)).neverFails();
        registry.defineUnsupported("array_to_json(anyarray, bool) json");
        // The binder has converted the row.
        registry.define("row_to_json(json) json", call -> call.get(0)).withSql("{0}");
        // The first argument tells whether the row itself is NULL.
        registry.define(
                        "$json_row(bool, any...) json",
                        call -> call.getBoolean(0) ? null : "{" + joinMembers(call, 1, ":", ",") + "}")
                .acceptsNulls();
        registry.define("$json_member(any, any) text", JsonConstructors::joinMembers)
                .acceptsNulls();
    }

    private static String joinMembers(Arguments call) {
        return joinMembers(call, 0, " : ", ", ");
    }

    private static String joinMembers(Arguments call, int startIndex, String colon, String comma) {
        if ((call.size() - startIndex) % 2 != 0) {
            throw fail(
                    INVALID_PARAMETER_VALUE,
                    "argument list must have even number of elements, but has %d",
                    call.size());
        }
        List<String> members = new ArrayList<>();
        for (int index = startIndex; index < call.size(); index += 2) {
            SqlType keyType = call.types().get(index);
            if (call.isNull(index) || keyType.isArray() || Types.isJson(keyType)) {
                throw fail(
                        INVALID_PARAMETER_VALUE,
                        "argument %d is a key, so it must be a scalar that is not null",
                        index + 1);
            }
            String key = toJson(call, index);
            members.add((key.startsWith("\"") ? key : JsonText.quoteString(key)) + colon + toJson(call, index + 1));
        }
        return StringFunctions.join(members, comma);
    }

    private static String toJson(Arguments call, int index) {
        return toJson(call.values().get(index), call.types().get(index), call.zone());
    }

    private static String toJson(@Nullable Object value, SqlType type, ZoneId zone) {
        return switch (value) {
            case null -> "null";
            case Boolean flag -> flag.toString();
            case List<?> elements ->
                elements.stream()
                        .map(element -> toJson(element, Types.getElementType(type), zone))
                        .collect(Collectors.joining(",", "[", "]"));
            case Double number when !Double.isFinite(number) -> JsonText.quoteString(number.toString());
            case Number _ -> Values.formatOutput(value, type, zone);
            case LocalDateTime _ ->
                JsonText.quoteString(Values.formatOutput(value, type, zone)
                        .replaceFirst(" ", "T")
                        .replaceFirst("[-+]\\d\\d(?=( BC)?$)", "$0:00"));
            default ->
                Types.isJson(type) ? value.toString() : JsonText.quoteString(Values.formatOutput(value, type, zone));
        };
    }
}
