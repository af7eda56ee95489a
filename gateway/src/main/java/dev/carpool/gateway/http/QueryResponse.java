package dev.carpool.gateway.http;

import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.core.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code GET /v1/queries/{query_id}}. Fields that do not apply to the state are null. */
record QueryResponse(
        String queryId,
        String state,
        @Nullable Long snapshotVersion,
        @Nullable Long completedAtMs,
        @Nullable Long stalenessMs,
        @Nullable Boolean stale,
        List<Integer> laggingSites,
        List<Integer> excludedSites,
        @Nullable List<Column> columns,
        @Nullable List<List<@Nullable String>> rows,
        @Nullable Long rowCount,
        @Nullable String nextUrl,
        @Nullable ErrorBody error) {
    record Column(String name, String type) {}

    record ErrorBody(String code, String message) {}

    static QueryResponse ofActive(long queryId, boolean hasLeader) {
        return ofState(queryId, hasLeader ? "running" : "queued", null, null);
    }

    static QueryResponse ofFailure(long queryId, Outcome.Failed failure) {
        ErrorBody error = new ErrorBody(failure.code().getSqlState(), failure.message());
        return ofState(queryId, "failed", failure.completedAtMs(), error);
    }

    static QueryResponse ofCancellation(long queryId, Outcome.Cancelled cancellation) {
        ErrorBody error = new ErrorBody(ErrorCode.QUERY_CANCELED.getSqlState(), Outcome.Cancelled.MESSAGE);
        return ofState(queryId, "cancelled", cancellation.completedAtMs(), error);
    }

    static QueryResponse ofPage(
            long queryId, Outcome.Succeeded success, int pageIndex, List<List<@Nullable String>> rows) {
        QueryOutcome answer = success.answer();
        boolean hasNextPage = pageIndex + 1 < answer.result().pageCount();
        return new QueryResponse(
                Long.toString(queryId),
                "succeeded",
                answer.snapshotVersion(),
                success.completedAtMs(),
                answer.stalenessMs(),
                success.isStale(),
                success.isStale() ? answer.laggingSites().stream().boxed().toList() : List.of(),
                answer.excludedSites().stream().boxed().toList(),
                success.columns().stream()
                        .map(column -> new Column(column.name(), column.type().getPostgresName()))
                        .toList(),
                rows,
                answer.result().rowCount(),
                hasNextPage ? "/v1/queries/%d?page=%d".formatted(queryId, pageIndex + 1) : null,
                null);
    }

    private static QueryResponse ofState(
            long queryId, String state, @Nullable Long completedAtMs, @Nullable ErrorBody error) {
        return new QueryResponse(
                Long.toString(queryId),
                state,
                null,
                completedAtMs,
                null,
                null,
                List.of(),
                List.of(),
                null,
                null,
                null,
                null,
                error);
    }
}
