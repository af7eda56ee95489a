package dev.carpool.gateway.session;

import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.query.QueryRequest;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.coordinator.query.SchedulerReports;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.User;
import dev.carpool.core.query.QueryContext;
import dev.carpool.gateway.types.Argument;
import dev.carpool.gateway.types.Field;
import dev.carpool.sql.QueryDescription;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs one session's queries on the cluster, one at a time. */
final class ClusterQueries {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_DESCRIBED_STALL_COUNT = 5;

    private final QueryService service;
    private final User user;
    private final SessionSettings settings;
    private final SessionTransaction transaction;
    private final BooleanSupplier isClientGone;
    private volatile boolean isCancelRequested;

    ClusterQueries(
            QueryService service,
            User user,
            SessionSettings settings,
            SessionTransaction transaction,
            BooleanSupplier isClientGone) {
        this.service = service;
        this.user = user;
        this.settings = settings;
        this.transaction = transaction;
        this.isClientGone = isClientGone;
    }

    void setCancelRequested(boolean isRequested) {
        isCancelRequested = isRequested;
    }

    QueryDescription describeQuery(String sql, List<Argument> arguments) {
        return service.describeQuery(transaction.getRequester(), sql, createContext(arguments));
    }

    Result executeQuery(String sql, List<Argument> arguments) {
        long queryId = service.submitQuery(
                transaction.getRequester(),
                new QueryRequest(
                        sql,
                        createContext(arguments),
                        null,
                        settings.getTimeoutMs(),
                        Long.parseLong(settings.getValue("carpool.min_version")),
                        transaction.getPinnedVersion()));
        return switch (awaitOutcome(queryId)) {
            case Outcome.Failed failure -> throw new CarpoolException(failure.code(), failure.message());
            case Outcome.Cancelled _ -> throw createCancellation();
            case Outcome.Succeeded success ->
                createResult(
                        queryId, success, () -> describeQuery(sql, arguments).selectsSnapshot());
        };
    }

    QueryContext createContext(List<Argument> arguments) {
        return new QueryContext(
                transaction.getNowMicros(service.getNowMicros()),
                settings.getValue("timezone"),
                arguments.stream().map(Argument::toParameter).toList());
    }

    private Outcome awaitOutcome(long queryId) {
        QueryRecord query = service.awaitQuery(user, queryId, POLL_INTERVAL);
        while (!(query instanceof QueryRecord.Finished finished)) {
            query = isCancelRequested || isClientGone.getAsBoolean()
                    ? service.cancelQuery(user, queryId)
                    : service.awaitQuery(user, queryId, POLL_INTERVAL);
        }
        return finished.outcome();
    }

    private Result createResult(long queryId, Outcome.Succeeded success, BooleanSupplier selectsSnapshot) {
        QueryOutcome answer = success.answer();
        String message = "snapshot version %d, query id %d".formatted(answer.snapshotVersion(), queryId);
        if (success.isStale()) {
            message = "stale answer: %s, age %d ms, lagging sites %s"
                    .formatted(
                            message,
                            answer.stalenessMs(),
                            answer.laggingSites().stream().boxed().toList());
            message += describeStalls(answer.laggingSites());
            if (settings.getValue("carpool.on_stale").equals("error") && !selectsSnapshot.getAsBoolean()) {
                throw new CarpoolException(
                        ErrorCode.SNAPSHOT_TOO_OLD,
                        message + ". To accept it, select snapshot_time() too, or SET carpool.on_stale = 'warning'");
            }
        }
        transaction.recordSnapshotVersion(answer.snapshotVersion());
        settings.setReadOnlyValue("carpool.snapshot_version", Long.toString(answer.snapshotVersion()));
        settings.setReadOnlyValue("carpool.query_id", Long.toString(queryId));
        // No setting hides the warning: a stale answer must say so.
        boolean isHidden =
                !success.isStale() && settings.getValue("client_min_messages").matches("warning|error|fatal|panic");
        return Result.ofSelect(
                Field.fromColumns(success.columns()),
                new RowIterator(success),
                isHidden ? List.of() : List.of(new Notice(success.isStale(), message)));
    }

    private String describeStalls(IntRanges siteIds) {
        try {
            return service.getReports()
                    .getReport(SchedulerReports.Topic.STATUS, 0)
                    .path("sites")
                    .valueStream()
                    .filter(site -> site.hasNonNull("stall_cause")
                            && siteIds.contains(site.path("site_id").asInt()))
                    .limit(MAX_DESCRIBED_STALL_COUNT)
                    .map(site -> " (site %s is stalled: %s)"
                            .formatted(
                                    site.path("site_id"),
                                    site.path("stall_cause").asText()))
                    .collect(Collectors.joining());
        } catch (CarpoolException e) {
            // Without a leader the causes are unknown, and the message still names the sites.
            return "";
        }
    }

    private static CarpoolException createCancellation() {
        return new CarpoolException(ErrorCode.QUERY_CANCELED, Outcome.Cancelled.MESSAGE);
    }

    private final class RowIterator implements Iterator<List<@Nullable String>> {
        private final Outcome.Succeeded success;
        private Iterator<List<@Nullable String>> page = Collections.emptyIterator();
        private int nextPageIndex;

        RowIterator(Outcome.Succeeded success) {
            this.success = success;
        }

        @Override
        public boolean hasNext() {
            while (!page.hasNext() && nextPageIndex < success.answer().result().pageCount()) {
                if (isCancelRequested) {
                    throw createCancellation();
                }
                page = service.readPage(success, nextPageIndex).iterator();
                nextPageIndex++;
            }
            return page.hasNext();
        }

        @Override
        public List<@Nullable String> next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            return page.next();
        }
    }
}
