package dev.carpool.bench.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.bench.JsonLinesFormat;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.workload.TraceQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client sent or got back. Times are Unix milliseconds on the client's clock, unless stated otherwise. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface HistoryEvent {
    JsonLinesFormat<HistoryEvent> FILE_FORMAT = new JsonLinesFormat<>("carpool-history", 1, HistoryEvent.class);

    /** Starts the events of one replay. A history holds every replay against one cluster. The chain is null for any other data. */
    record RunStart(@Nullable ChainSpec chain, long startedAtMs, double speed) implements HistoryEvent {}

    /** A query that is about to be sent for the first time. The other events name it by its idempotency key. */
    record Submission(String key, TraceQuery query, long minVersion, long scheduledAtMs) implements HistoryEvent {}

    record Acknowledgement(String key, String queryId, long receivedAtMs) implements HistoryEvent {}

    /** The client gave up on a query. The status is that of the last response, or 0 if there was none. */
    record RequestFailure(String key, int status, String message) implements HistoryEvent {}

    /** The query ended in the state failed or cancelled. */
    record QueryError(String key, String code, String message, long receivedAtMs) implements HistoryEvent {}

    /** The query succeeded. The rows are those of all pages, and completedAtMs is on the cluster's clock. */
    record Answer(
            String key,
            long snapshotVersion,
            long completedAtMs,
            long stalenessMs,
            boolean stale,
            List<Integer> laggingSites,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Integer> excludedSites,

            long rowCount,
            List<List<@Nullable String>> rows,
            long receivedAtMs)
            implements HistoryEvent {}

    /** A transaction that is about to be sent for the first time. */
    record Write(String key, int siteId, long minVersion, List<RecordedChange> changes, long submittedAtMs)
            implements HistoryEvent {}

    record Commit(String key, long version, long receivedAtMs) implements HistoryEvent {}
}
