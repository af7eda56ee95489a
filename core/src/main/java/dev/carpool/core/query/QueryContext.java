package dev.carpool.core.query;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.core.catalog.SqlType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The values that are fixed once per query, at submission.
 *
 * @param nowMicros the value of {@code now()}, in microseconds since the Unix epoch
 * @param timeZone the session's IANA time zone
 * @param parameters the values of {@code $1..}
 * @param literalTimeZone the zone of timestamptz literals, if the statement was prepared in another one than timeZone
 * @param literalMicros the time of the literals {@code 'now'} and {@code 'today'} in a prepared statement; 0 for nowMicros
 * @param escapesBytea whether {@code bytea_output} is {@code escape}
 */
public record QueryContext(
        long nowMicros,
        String timeZone,
        List<Parameter> parameters,
        Namespace namespace,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String literalTimeZone,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long literalMicros,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean escapesBytea) {
    public QueryContext {
        // Submissions in version 1 of the query log have no namespace.
        namespace = Objects.requireNonNullElse(namespace, Namespace.TABLES);
    }

    public QueryContext(long nowMicros, String timeZone, List<Parameter> parameters) {
        this(nowMicros, timeZone, parameters, Namespace.TABLES);
    }

    public QueryContext(long nowMicros, String timeZone, List<Parameter> parameters, Namespace namespace) {
        this(nowMicros, timeZone, parameters, namespace, null, 0, false);
    }

    public QueryContext withNamespace(Namespace newNamespace) {
        return new QueryContext(
                nowMicros, timeZone, parameters, newNamespace, literalTimeZone, literalMicros, escapesBytea);
    }

    public QueryContext withoutTimestamps() {
        return new QueryContext(0, timeZone, parameters, namespace, literalTimeZone, 0, escapesBytea);
    }

    /** Returns a context with only the session's settings. */
    public QueryContext getSettings() {
        return new QueryContext(0, timeZone, List.of(), Namespace.TABLES, literalTimeZone, 0, escapesBytea);
    }

    /**
     * A parameter value.
     *
     * @param text the value in PostgreSQL's text format; null is SQL NULL
     * @param type null if the client declared none, so that the compiler infers it
     */
    public record Parameter(@Nullable String text, @Nullable SqlType type) {}
}
