package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.ResultColumn;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of leadership under one membership: hands every active query to the scheduler, and commits its outcome. */
final class LeaderTerm implements AutoCloseable {
    /** The scheduler reports a timeout with its cause. After this much longer, the query fails without one. */
    private static final Duration TIMEOUT_GRACE_PERIOD = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);

    private final long term;
    private final long membershipVersion;
    private final QueryScheduler scheduler;
    private final QueryLog log;
    private final CompilerPool compiler;
    private final InstantSource clock;
    private long lastStartedQueryId;
    private volatile boolean isClosed;

    LeaderTerm(
            long term,
            long membershipVersion,
            QueryScheduler scheduler,
            QueryLog log,
            CompilerPool compiler,
            InstantSource clock) {
        this.term = term;
        this.membershipVersion = membershipVersion;
        this.scheduler = scheduler;
        this.log = log;
        this.compiler = compiler;
        this.clock = clock;
        if (log.getTable().getActiveCount() > 0) {
            scheduler.expectRecoveredQueries();
        }
    }

    long getMembershipVersion() {
        return membershipVersion;
    }

    long getTerm() {
        return term;
    }

    QueryScheduler getScheduler() {
        return scheduler;
    }

    /** Starts the active queries that this term has not started yet. */
    void startNewQueries() {
        for (QueryRecord.Active query : log.getTable().getActiveQueriesAfter(lastStartedQueryId)) {
            lastStartedQueryId = query.queryId();
            log.findWatch(query.queryId()).ifPresent(watch -> startQuery(query, watch));
        }
    }

    /** Abandons the running queries. The errors that this causes are not their outcomes. */
    @Override
    public void close() {
        isClosed = true;
        scheduler.close();
    }

    private void startQuery(QueryRecord.Active query, QueryLog.Watch watch) {
        long timeoutMs = query.submission().timeoutMs();
        var _ = compiler.compile(query.submission())
                .thenCompose(compiled -> executeQuery(query, compiled, watch))
                .orTimeout(
                        getRemainingTime(query, watch)
                                .plus(TIMEOUT_GRACE_PERIOD)
                                .toNanos(),
                        TimeUnit.NANOSECONDS)
                .exceptionally(error -> {
                    CarpoolException failure = error instanceof TimeoutException
                            ? new CarpoolException(
                                    ErrorCode.QUERY_CANCELED,
                                    "canceling statement due to statement timeout: timeout_ms=" + timeoutMs)
                            : CarpoolException.from(error);
                    if (failure.getCode() == ErrorCode.INTERNAL_ERROR && isRunning(watch)) {
                        LOG.warn("Query {} failed", query.queryId(), failure);
                    }
                    return new Outcome.Failed(clock.millis(), failure.getCode(), failure.getMessage());
                })
                .thenAccept(outcome -> {
                    if (isRunning(watch)) {
                        QueryMetrics.recordOutcome(
                                outcome, Duration.ofNanos(System.nanoTime() - watch.appliedAtNanos()));
                    }
                    commitOutcome(new Command.Finish(query.queryId(), term, membershipVersion, outcome), watch);
                });
    }

    private CompletableFuture<Outcome> executeQuery(
            QueryRecord.Active query, CompiledQuery compiled, QueryLog.Watch watch) {
        if (!isRunning(watch)) {
            return CompletableFuture.completedFuture(new Outcome.Cancelled(clock.millis()));
        }
        Submission submission = query.submission();
        CompletableFuture<QueryScheduler.QueryOutcome> execution = scheduler.execute(new ScheduledQuery(
                query.queryId(),
                submission.userName(),
                compiled,
                submission.explainMode(),
                submission.minVersion(),
                submission.pinnedVersion(),
                getRemainingTime(query, watch)));
        var _ = watch.completion().thenRun(() -> execution.cancel(false));
        List<ResultColumn> columns = ExplainPrefix.getResultColumns(submission.explainMode(), compiled.columns());
        return execution.thenApply(answer -> new Outcome.Succeeded(clock.millis(), columns, answer));
    }

    private void commitOutcome(Command.Finish command, QueryLog.Watch watch) {
        if (!isRunning(watch)) {
            return;
        }
        var _ = log.append(command)
                .exceptionallyAsync(
                        error -> {
                            commitOutcome(command, watch);
                            return null;
                        },
                        task -> CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS)
                                .execute(task));
    }

    private boolean isRunning(QueryLog.Watch watch) {
        return !isClosed && !watch.completion().isDone();
    }

    private static Duration getRemainingTime(QueryRecord.Active query, QueryLog.Watch watch) {
        Duration remaining = Duration.ofMillis(query.submission().timeoutMs())
                .minusNanos(System.nanoTime() - watch.appliedAtNanos());
        return remaining.isNegative() ? Duration.ZERO : remaining;
    }
}
