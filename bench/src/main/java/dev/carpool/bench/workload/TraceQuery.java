package dev.carpool.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.carpool.bench.JsonLinesFormat;
import java.util.Objects;

/** One line of a trace: a query that is due timeMs after the start. */
public record TraceQuery(
        long timeMs, String template, @JsonProperty("class") QueryClass queryClass, String sql) {
    public static final JsonLinesFormat<TraceQuery> FILE_FORMAT =
            new JsonLinesFormat<>("carpool-trace", 1, TraceQuery.class);

    public TraceQuery {
        Objects.requireNonNull(template, "template is missing");
        Objects.requireNonNull(queryClass, "class is missing");
        Objects.requireNonNull(sql, "sql is missing");
    }

    public TraceQuery withTime(long newTimeMs) {
        return new TraceQuery(newTimeMs, template, queryClass, sql);
    }
}
