package dev.carpool.sql.function;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.EvaluationBudget;
import dev.carpool.sql.value.SystemTypes;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.value.ArrayText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions of one-dimensional arrays. */
final class ArrayFunctions {
    private ArrayFunctions() {}

    static void register(FunctionRegistry registry) {
        registry.define("$array(anyelement...) anyarray", Arguments::values)
                .acceptsNulls()
                .neverFails();
        registry.define(
                        "$array_element(any) text",
                        call -> call.isNull(0)
                                ? "NULL"
                                : ArrayText.quoteElement(
                                        call.get(0) instanceof SystemTypes.ObjectId object
                                                ? object.toString()
                                                : Values.formatOutput(
                                                        call.get(0),
                                                        call.types().getFirst(),
                                                        ZoneOffset.UTC)))
                .acceptsNulls()
                .neverFails();
        registry.define(
                        "$subscript(anyarray, int4) anyelement",
                        call -> call.getInt(1) < 1
                                        || call.getInt(1) > call.getArray(0).size()
                                ? null
                                : call.getArray(0).get(call.getInt(1) - 1))
                .neverFails();
        registry.define("$slice(anyarray, int4, int4) anyarray", call -> {
                    int start =
                            Math.clamp(call.getLong(1) - 1, 0, call.getArray(0).size());
                    return call.getArray(0)
                            .subList(
                                    start,
                                    Math.clamp(
                                            call.getLong(2),
                                            start,
                                            call.getArray(0).size()));
                })
                .neverFails();
        registry.define("$remove_repeats(anyarray) anyarray", call -> {
                    List<?> elements = call.getArray(0);
                    return IntStream.range(0, elements.size())
                            .filter(index -> index == 0 || !isSame(elements.get(index - 1), elements.get(index)))
                            .mapToObj(elements::get)
                            .toList();
                })
                .neverFails();
        registry.define("cardinality(anyarray) int4", call ->
                        (long) call.getArray(0).size())
                .neverFails();
        registry.define(
                        "array_length(anyarray, int4) int4",
                        call -> hasDimension(call)
                                ? (Object) (long) call.getArray(0).size()
                                : null)
                .neverFails();
        registry.define("array_lower(anyarray, int4) int4", call -> hasDimension(call) ? (Object) 1L : null)
                .neverFails();
        registry.define("array_ndims(anyarray) int4", call -> call.getArray(0).isEmpty() ? null : (Object) 1L)
                .neverFails();
        registry.defineAlias("array_upper", "array_length");
        registry.define(
                        "array_cat(anyarray, anyarray) anyarray",
                        call -> call.isNull(0) && call.isNull(1) ? null : concatenate(call))
                .acceptsNulls()
                .neverFails();
        registry.define("array_append(anyarray, anyelement) anyarray", ArrayFunctions::concatenate)
                .acceptsNulls()
                .neverFails();
        registry.define("array_prepend(anyelement, anyarray) anyarray", ArrayFunctions::concatenate)
                .acceptsNulls()
                .neverFails();
        registry.defineUnsupported("width_bucket(anyelement, anyarray) int4");
        registry.defineUnsupported("array_position(anyarray, anyelement, int4) int4");
        registry.define(
                        "array_position(anyarray, anyelement) int4",
                        call -> call.isNull(0)
                                ? null
                                : IntStream.range(0, call.getArray(0).size())
                                        .filter(index -> isSame(
                                                call.getArray(0).get(index),
                                                call.values().get(1)))
                                        .mapToObj(index -> index + 1L)
                                        .findFirst()
                                        .orElse(null))
                .acceptsNulls()
                .neverFails();
        registry.define(
                        "array_remove(anyarray, anyelement) anyarray",
                        call -> call.isNull(0)
                                ? null
                                : call.getArray(0).stream()
                                        .filter(element ->
                                                !isSame(element, call.values().get(1)))
                                        .toList())
                .acceptsNulls()
                .neverFails();
        registry.define(
                        "@>(anyarray, anyarray) bool",
                        call -> call.getArray(1).stream().allMatch(element -> contains(call.getArray(0), element)))
                .neverFails();
        registry.define(
                        "<@(anyarray, anyarray) bool",
                        call -> call.getArray(0).stream().allMatch(element -> contains(call.getArray(1), element)))
                .neverFails();
        registry.define(
                        "&&(anyarray, anyarray) bool",
                        call -> call.getArray(0).stream().anyMatch(element -> contains(call.getArray(1), element)))
                .neverFails();
        for (String nullText : List.of("", ", text")) {
            registry.define(
                            "array_to_string(anyarray, text" + nullText + ") text",
                            call -> call.isNull(0) || call.isNull(1) ? null : join(call))
                    .acceptsNulls()
                    .neverFails();
            registry.define(
                            "string_to_array(text, text" + nullText + ") text[]",
                            call -> call.isNull(0) ? null : split(call))
                    .acceptsNulls()
                    .neverFails();
        }
    }

    private static boolean hasDimension(Arguments call) {
        return call.getLong(1) == 1 && !call.getArray(0).isEmpty();
    }

    private static boolean isSame(@Nullable Object left, @Nullable Object right) {
        return (left == null || right == null) ? Objects.equals(left, right) : Values.compare(left, right) == 0;
    }

    private static boolean contains(List<?> array, @Nullable Object value) {
        EvaluationBudget.checkDeadline();
        return value != null && array.stream().anyMatch(element -> isSame(element, value));
    }

    private static List<@Nullable Object> concatenate(Arguments call) {
        List<@Nullable Object> elements = new ArrayList<>();
        for (int index = 0; index < call.size(); index++) {
            if (!call.types().get(index).isArray()) {
                elements.add(call.values().get(index));
            } else if (!call.isNull(index)) {
                elements.addAll(call.getArray(index));
            }
        }
        return elements;
    }

    private static @Nullable Object findNullText(Arguments call) {
        return call.size() > 2 ? call.values().get(2) : null;
    }

    private static String join(Arguments call) {
        SqlType elementType = Types.getElementType(call.types().getFirst());
        List<String> parts = call.getArray(0).stream()
                .map(element -> element == null
                        ? (String) findNullText(call)
                        : Values.formatOutput(element, elementType, call.zone()))
                .filter(Objects::nonNull)
                .toList();
        return StringFunctions.join(parts, call.getText(1));
    }

    private static List<?> split(Arguments call) {
        String text = call.getText(0);
        EvaluationBudget.reserveElements(call.isNull(1) ? text.length() : 0);
        List<String> parts = call.isNull(1) || text.isEmpty()
                ? text.codePoints().mapToObj(Character::toString).toList()
                : TextSearch.splitText(text, call.getText(1));
        return parts.stream()
                .map(part -> part.equals(findNullText(call)) ? null : part)
                .toList();
    }
}
