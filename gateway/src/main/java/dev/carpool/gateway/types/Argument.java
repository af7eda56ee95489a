package dev.carpool.gateway.types;

import dev.carpool.core.query.QueryContext;
import org.jspecify.annotations.Nullable;

/**
 * A bound parameter.
 *
 * @param text the value in PostgreSQL's text format; null is SQL NULL
 * @param declaredType null if the client left the type open
 */
public record Argument(@Nullable String text, @Nullable WireType declaredType) {
    public QueryContext.Parameter toParameter() {
        return new QueryContext.Parameter(text, declaredType == null ? null : declaredType.toSqlType());
    }
}
