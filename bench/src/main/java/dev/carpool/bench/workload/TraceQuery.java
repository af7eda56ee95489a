package dev.carpool.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.carpool.bench.JsonLinesFormat;
import java.util.Objects;

/** One line of a trace: a query that is due timeMs after the start. A line may leave out the phase. */
public record TraceQuery(
        long timeMs, String template, @JsonProperty("class") QueryClass queryClass, String sql, TracePhase phase) {
    public static final JsonLinesFormat<TraceQuery> FILE_FORMAT =
            new JsonLinesFormat<>("carpool-trace", 1, TraceQuery.class);

    public TraceQuery {
        Objects.requireNonNull(template, "template is missing");
        Objects.requireNonNull(queryClass, "class is missing");
        Objects.requireNonNull(sql, "sql is missing");
        phase = Objects.requireNonNullElse(phase, TracePhase.BETWEEN_BURSTS);
    }

    public TraceQuery(long timeMs, String template, QueryClass queryClass, String sql) {
        this(timeMs, template, queryClass, sql, TracePhase.BETWEEN_BURSTS);
    }

    /** The template and the class: the unit that a sampled check must cover. */
    public String getShape() {
        return template + " (" + queryClass.getLabel() + ")";
    }

    public TraceQuery withTime(long newTimeMs) {
        return withArrival(newTimeMs, phase);
    }

    TraceQuery withArrival(long newTimeMs, TracePhase newPhase) {
        return new TraceQuery(newTimeMs, template, queryClass, sql, newPhase);
    }
}
