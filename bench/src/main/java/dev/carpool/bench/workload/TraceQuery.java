package dev.carpool.bench.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.bench.JsonLinesFormat;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One line of a trace: a query that is due timeMs after the start. A line may leave out the phase and the kind.
 *
 * @param kind the sort of dashboard or user that sends the query; only the dashboards workload has it
 * @param excludesSites whether the query leaves out unavailable sites
 */
public record TraceQuery(
        long timeMs,
        String template,
        @JsonProperty("class") QueryClass queryClass,
        String sql,
        TracePhase phase,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String kind,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean excludesSites) {
    public static final JsonLinesFormat<TraceQuery> FILE_FORMAT =
            new JsonLinesFormat<>("carpool-trace", 1, TraceQuery.class);

    public TraceQuery {
        Objects.requireNonNull(template, "template is missing");
        Objects.requireNonNull(queryClass, "class is missing");
        Objects.requireNonNull(sql, "sql is missing");
        phase = Objects.requireNonNullElse(phase, TracePhase.BETWEEN_BURSTS);
    }

    public TraceQuery(long timeMs, String template, QueryClass queryClass, String sql) {
        this(timeMs, template, queryClass, sql, TracePhase.BETWEEN_BURSTS, null, false);
    }

    /** The template and the class: the unit that a sampled check must cover. */
    public String getShape() {
        return template + " (" + queryClass.getLabel() + ")";
    }

    /** Returns the kind, or the class if the query has no kind. */
    public String getReportedKind() {
        return Objects.requireNonNullElse(kind, queryClass.getLabel());
    }

    /**
     * Returns the query that a replay sends, in which {@code current_date} and {@code now()} are shifted to the live
     * writer's time. At speed 1, all refreshes within a UTC day have one text.
     */
    public TraceQuery bindClock(long writerStartedAtMs, long scheduledAtMs, double speed) {
        Instant dueAt = Instant.ofEpochMilli(scheduledAtMs);
        Instant origin = dueAt.minusMillis((long) ((scheduledAtMs - writerStartedAtMs) * speed));
        String boundSql = ClockLiterals.bindTimestamps(ClockLiterals.bindDates(sql, dueAt), origin);
        return new TraceQuery(timeMs, template, queryClass, boundSql, phase, kind, excludesSites);
    }

    TraceQuery withKind(String newKind) {
        return new TraceQuery(timeMs, template, queryClass, sql, phase, newKind, excludesSites);
    }

    public TraceQuery withTime(long newTimeMs) {
        return withArrival(newTimeMs, phase);
    }

    TraceQuery withArrival(long newTimeMs, TracePhase newPhase) {
        return new TraceQuery(newTimeMs, template, queryClass, sql, newPhase, kind, excludesSites);
    }
}
