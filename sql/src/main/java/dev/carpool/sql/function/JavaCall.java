package dev.carpool.sql.function;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.SqlErrors;
import dev.carpool.sql.value.TimeZones;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import dev.carpool.sql.value.ZoneDatabase;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A function with the types and the time zone of one call site. Its id is the first argument of {@code pg_call}. The id
 * names all time zone rules that the result depends on, so only a node with the same rules evaluates the call, and an
 * aggregate with other rules never matches it.
 *
 * @param argumentDigest see {@link ZoneDependencies#findArgumentDigest}
 */
record JavaCall(
        ScalarFunction function,
        List<SqlType> argumentTypes,
        SqlType resultType,
        ZoneId zone,
        Optional<String> argumentDigest) {
    static final String SQL_FUNCTION_NAME = "pg_call";

    /** The id lists the function's key, the time zone with any argumentDigest after "@", the result type and the argument types. */
    static JavaCall parseId(String id) {
        List<String> parts = List.of(id.split(" ", -1));
        List<SqlType> types = parts.stream()
                .skip(2)
                .map(name -> Types.findByName(name)
                        .orElseGet(() -> Json.fromText(URLDecoder.decode(name, StandardCharsets.UTF_8), SqlType.class)))
                .toList();
        List<String> zoneParts = List.of(parts.get(1).split("@", -1));
        Optional<ZoneId> zone = TimeZones.findZoneById(zoneParts.getFirst());
        Optional<String> argumentDigest = zoneParts.stream().skip(1).findFirst();
        if (zone.isEmpty() || !argumentDigest.map(ZoneDatabase::hasDigest).orElse(true)) {
            throw SqlErrors.fail(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the query was compiled with time zone rules (%s) that a node lacks; run the same release on all nodes, and submit it again",
                    parts.get(1));
        }
        return new JavaCall(
                FunctionRegistry.BUILT_IN.getByKey(parts.get(0)),
                types.subList(1, types.size()),
                types.getFirst(),
                zone.get(),
                argumentDigest);
    }

    String toTemplate() {
        List<String> typeNames = Stream.concat(Stream.of(resultType), argumentTypes.stream())
                .map(JavaCall::toTypeId)
                .toList();
        // Calls that cannot depend on the zone are identical in all sessions, and so share transfers.
        ZoneId relevantZone =
                typeNames.stream().anyMatch(name -> name.startsWith("timestamptz")) ? zone : ZoneOffset.UTC;
        String id = function.getKey() + " " + relevantZone.getId()
                + argumentDigest.map("@"::concat).orElse("") + " " + String.join(" ", typeNames);
        StringBuilder sql = new StringBuilder(SQL_FUNCTION_NAME + "(").append(SqlText.quoteLiteral(id));
        for (int index = 0; index < argumentTypes.size(); index++) {
            sql.append(
                    isHeldAsText(argumentTypes.get(index))
                            ? ", {" + index + "}"
                            : ", CAST({" + index + "} AS VARCHAR)");
        }
        sql.append(')');
        // An operator's own output counts against DuckDB's memory limit, and the driver aborts the process if Java
        // writes text past that limit. The concatenation makes the call's result an intermediate vector, which does
        // not count.
        return isHeldAsText(resultType)
                ? "(" + sql + " || '')"
                : "CAST(" + sql + " AS " + resultType.getDuckDbType() + ")";
    }

    /** The id of an enum includes its labels, since the node that evaluates a call may have another catalog version. */
    private static String toTypeId(SqlType type) {
        return type.encodedType() != null
                        && !Types.findByName(Types.getName(type)).equals(Optional.of(type))
                ? URLEncoder.encode(Json.toText(type), StandardCharsets.UTF_8)
                : Types.getName(type);
    }

    private static boolean isHeldAsText(SqlType type) {
        return type.getDuckDbType().equals("VARCHAR");
    }

    /** Evaluates the function over stored texts. */
    @Nullable
    Object evaluate(List<@Nullable String> texts) {
        ArgumentMemory.reserveMemory(this, texts);
        List<@Nullable Object> values = new ArrayList<>(texts.size());
        for (int index = 0; index < texts.size(); index++) {
            String text = texts.get(index);
            values.add(text == null ? null : Values.parseStored(text, argumentTypes.get(index)));
        }
        return function.evaluate(new Arguments(values, argumentTypes, resultType, zone));
    }
}
