package dev.carpool.coordinator.schedule;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Describes the unfinished queries that are older than {@link #INTERVAL}. */
final class StalledQueries {
    static final Duration INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_DESCRIBED_COUNT = 3;

    private StalledQueries() {}

    /** Returns their number and what the oldest wait for, or nothing if there is none. */
    static Optional<String> describeQueries(Collection<PendingQuery> queries, long nowNanos) {
        List<PendingQuery> stalled = queries.stream()
                .filter(query -> nowNanos - query.submittedAtNanos >= INTERVAL.toNanos())
                .toList();
        List<String> oldest = stalled.stream()
                .sorted(Comparator.comparingLong(query -> query.request.queryId()))
                .limit(MAX_DESCRIBED_COUNT)
                .map(query -> describeQuery(query, nowNanos))
                .toList();
        return stalled.isEmpty()
                ? Optional.empty()
                : Optional.of("query_count=%d, oldest=%s".formatted(stalled.size(), oldest));
    }

    private static String describeQuery(PendingQuery query, long nowNanos) {
        return "{query_id=%d, age_s=%d, stage=%s, %s, last_failure=%s, waits=%s}"
                .formatted(
                        query.request.queryId(),
                        Duration.ofNanos(nowNanos - query.submittedAtNanos).toSeconds(),
                        query.stages.getCurrent().purpose().getClass().getSimpleName(),
                        query.getState() instanceof QueryState.Running(Attempt attempt)
                                ? describeAttempt(attempt)
                                : "state=" + query.getState(),
                        query.retries
                                .findLastFailure()
                                .map(failure -> failure.code().name())
                                .orElse("none"),
                        query.request.meter().waits().getWaits());
    }

    private static String describeAttempt(Attempt attempt) {
        if (attempt.execution != null) {
            return "state=Executing, " + attempt.execution.describeRun(attempt);
        }
        return attempt.slices.isEmpty() ? "state=ResolvingFilters" : "state=Planning";
    }
}
