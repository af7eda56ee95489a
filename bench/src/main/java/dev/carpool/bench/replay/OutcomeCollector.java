package dev.carpool.bench.replay;

import dev.carpool.bench.history.HistoryEvent;
import dev.carpool.bench.workload.TraceQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives each query's first outcome from the events of a history. */
final class OutcomeCollector {
    private record PendingQuery(TraceQuery query, long startedAtMs) {}

    private final Map<String, PendingQuery> pendingQueries = new HashMap<>();
    private final List<QueryOutcome> outcomes = new ArrayList<>();
    private final long timeoutMs;
    private final boolean isClosedLoop;

    /** A wait starts when the query is due, or with isClosedLoop when it is sent. */
    OutcomeCollector(Duration queryTimeout, boolean isClosedLoop) {
        timeoutMs = queryTimeout.toMillis();
        this.isClosedLoop = isClosedLoop;
    }

    synchronized void addEvent(HistoryEvent event) {
        switch (event) {
            case HistoryEvent.Submission submission ->
                pendingQueries.put(
                        submission.key(),
                        new PendingQuery(
                                submission.query(),
                                isClosedLoop ? System.currentTimeMillis() : submission.scheduledAtMs()));
            case HistoryEvent.Answer answer ->
                addOutcome(answer.key(), answer.receivedAtMs(), answer.stalenessMs(), answer.stale() ? "stale" : null);
            case HistoryEvent.QueryError error ->
                addOutcome(error.key(), error.receivedAtMs(), null, "SQLSTATE " + error.code());
            case HistoryEvent.RequestFailure failure -> addOutcome(failure.key(), 0, null, "HTTP " + failure.status());
            default -> {}
        }
    }

    synchronized List<QueryOutcome> getOutcomes() {
        return List.copyOf(outcomes);
    }

    private void addOutcome(String key, long receivedAtMs, @Nullable Long snapshotAgeMs, @Nullable String missCause) {
        PendingQuery pending = pendingQueries.remove(key);
        if (pending != null) {
            long waitMs = Math.max(missCause == null ? 0 : timeoutMs, receivedAtMs - pending.startedAtMs());
            outcomes.add(new QueryOutcome(pending.query(), waitMs, snapshotAgeMs, missCause));
        }
    }
}
