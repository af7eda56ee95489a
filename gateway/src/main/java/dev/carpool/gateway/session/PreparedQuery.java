package dev.carpool.gateway.session;

import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that has been parsed and described.
 *
 * @param declaredTypes the client's type of each parameter, or null where it left the type open
 * @param parameterTypes the declared or inferred type of each parameter
 * @param fields null if the statement returns no rows
 * @param sqlLength the length of the statement's text, which counts towards the session's memory limit
 * @param timeZone the session's zone at preparation, which applies to the timestamptz literals
 */
public record PreparedQuery(
        SessionStatement statement,
        List<@Nullable WireType> declaredTypes,
        List<WireType> parameterTypes,
        @Nullable List<Field> fields,
        int sqlLength,
        String timeZone) {}
