package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.QueryTable;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.coordinator.schedule.Waits;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Membership;
import dev.carpool.core.fairness.Cost;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.protocol.ResultPage;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of leadership: hands every active query to the scheduler, and commits its outcome. */
final class LeaderTerm implements AutoCloseable {
    /** The scheduler reports a timeout with its cause. After this much longer, the query fails without one. */
    private static final Duration TIMEOUT_GRACE_PERIOD = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);

    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private final long term;
    private volatile long membershipVersion;
    private final QueryScheduler scheduler;
    private final QueryLog log;
    private final CompilerPool compiler;
    private final InstantSource clock;
    private final BooleanSupplier isReconciled;
    private final RetentionLimit retentionLimit;
    private final Consumer<ResultPage> firstPageListener;
    private long lastStartedQueryId;
    private volatile boolean isClosed;

    /** Null until an outage needs it. */
    private @Nullable Map<QueryTable.UserRequest, Long> answerVersions;

    LeaderTerm(
            long term,
            long membershipVersion,
            QueryScheduler scheduler,
            QueryLog log,
            CompilerPool compiler,
            InstantSource clock,
            BooleanSupplier isReconciled,
            RetentionLimit retentionLimit,
            Consumer<ResultPage> firstPageListener) {
        this.firstPageListener = firstPageListener;
        this.retentionLimit = retentionLimit;
        this.isReconciled = isReconciled;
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

    void updateMembership(Membership membership) {
        if (membership.version() != membershipVersion) {
            scheduler.updateMembership(membership);
            membershipVersion = membership.version();
        }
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
        QueryScheduler.UsageMeter meter = new QueryScheduler.UsageMeter();
        long startNanos = System.nanoTime();
        Duration timeout = getRemainingTime(query, watch);
        var _ = compiler.compile(query.submission())
                .thenCompose(compiled -> executeQuery(query, compiled, true, watch, meter))
                .exceptionallyCompose(error -> CarpoolException.from(error).getCode() == ErrorCode.DATE_KEY_OUT_OF_RANGE
                        ? compiler.compileWithoutDateKeys(query.submission())
                                .thenCompose(compiled -> executeQuery(query, compiled, false, watch, meter))
                        : CompletableFuture.failedFuture(error))
                .orTimeout(timeout.plus(TIMEOUT_GRACE_PERIOD).toNanos(), TimeUnit.NANOSECONDS)
                .exceptionally(error -> {
                    CarpoolException failure = error instanceof TimeoutException
                            ? query.submission().createTimeoutError()
                            : CarpoolException.from(error);
                    if (failure.getCode() == ErrorCode.INTERNAL_ERROR && isRunning(watch)) {
                        LOG.warn("Query {} failed", query.queryId(), failure);
                    }
                    QueryScheduler.Usage usage = meter.getUsage();
                    return createFailure(
                            query, translateMissingFile(query.submission(), failure), usage.cost(), usage.waits());
                })
                .thenAccept(finish -> {
                    if (finish.outcome() instanceof Outcome.Failed
                            && isRunning(watch)
                            && hasTimedOutEarly(query, watch, timeout, startNanos)) {
                        RETRY_EXECUTOR.execute(() -> startQuery(query, watch));
                    } else {
                        commitOutcome(query, finish, watch);
                    }
                });
    }

    /** The replaced rows of a saved table are kept only within a limit. */
    private CarpoolException translateMissingFile(Submission submission, CarpoolException error) {
        return error.getCode() == ErrorCode.IO_ERROR
                        && submission.pinnedVersion() != 0
                        && log.getTable()
                                .getViews()
                                .hasReplacedRows(submission.context().namespace())
                ? new CarpoolException(
                        ErrorCode.SNAPSHOT_TOO_OLD,
                        "The rows of a saved table at snapshot version %d are no longer stored"
                                .formatted(submission.pinnedVersion()),
                        error)
                : error;
    }

    private Command.Finish createFailure(
            QueryRecord.Active query, CarpoolException error, @Nullable Cost cost, @Nullable Waits waits) {
        return createFinish(
                query,
                membershipVersion,
                new Outcome.Failed(
                        clock.millis(),
                        error.getCode(),
                        GrantedViews.formatError(query.submission(), error),
                        cost,
                        waits));
    }

    private Command.Finish createFinish(QueryRecord.Active query, long validMembershipVersion, Outcome outcome) {
        return new Command.Finish(
                query.queryId(),
                term,
                validMembershipVersion,
                outcome,
                query.submission().relationVersions().rerunCount());
    }

    private CompletableFuture<Command.Finish> executeQuery(
            QueryRecord.Active query,
            CompiledQuery compiled,
            boolean usesDateKeys,
            QueryLog.Watch watch,
            QueryScheduler.UsageMeter meter) {
        if (!isRunning(watch)) {
            return CompletableFuture.completedFuture(
                    createFinish(query, membershipVersion, new Outcome.Cancelled(clock.millis(), null, null)));
        }
        Submission submission = query.submission();
        if (submission.isPast()) {
            new PastVersionCheck(log.getTable().getRedefinitions(), compiler.getCatalog(), submission.pinnedVersion())
                    .checkQuery(submission.context().namespace(), compiled);
        }
        boolean hidesPlan =
                submission.explainMode() != QueryScheduler.ExplainMode.NONE && GrantedViews.hasGrantedView(submission);
        Namespace namespace = submission.context().namespace();
        // An earlier version has other rows under the name of a swapped table or a replaced view.
        long relationVersion = submission.pinnedVersion() != 0
                ? 0
                : Math.max(
                        namespace.getTableVersion(),
                        log.getTable()
                                .getRedefinitions()
                                .findLatestVersion(namespace.views().values()));
        // A query on saved tables alone does not move the cluster to a new version, which every hub would have to
        // reach.
        boolean needsSnapshot = !compiled.fragments().isEmpty()
                || !compiled.referenceColumns().isEmpty()
                || compiled.residualSql().contains(CompiledQuery.SNAPSHOT_VERSION_TOKEN);
        long preferredVersion = submission.relationVersions().preferredVersion();
        if (preferredVersion != 0) {
            scheduler.requireVersion(preferredVersion);
        }
        CompletableFuture<QueryScheduler.Completion> execution = scheduler.execute(new ScheduledQuery(
                query.queryId(),
                submission.userName(),
                hidesPlan ? GrantedViews.HIDDEN_PLAN : compiled,
                usesDateKeys && !submission.isPast() && submission.explainMode() == QueryScheduler.ExplainMode.NONE
                        ? () -> compiler.compileWithoutPeriods(submission)
                        : null,
                () -> findAnswerVersion(query),
                hidesPlan ? QueryScheduler.ExplainMode.NONE : submission.explainMode(),
                Math.max(submission.minVersion(), needsSnapshot ? relationVersion : 0),
                submission.pinnedVersion(),
                submission.isPast(),
                submission
                        .exclusion()
                        .restrictTo(submission.context().namespace().privileges()),
                getRemainingTime(query, watch),
                Duration.ofMillis(submission.timeoutMs()),
                submission.limits(),
                meter));
        var _ = watch.completion().thenRun(() -> execution.cancel(false));
        List<ResultColumn> columns = ExplainPrefix.getResultColumns(submission.explainMode(), compiled.columns());
        return execution.thenApply(completion -> {
            retentionLimit.checkOutcome(columns);
            Optional.ofNullable(completion.firstPage()).ifPresent(firstPageListener);
            QueryScheduler.Usage usage = meter.getUsage();
            return createFinish(
                    query,
                    completion.membershipVersion(),
                    new Outcome.Succeeded(
                            completion.completedAtMs(),
                            columns,
                            completion.answer().raiseVersion(relationVersion),
                            usage.cost(),
                            usage.waits()));
        });
    }

    /** The log ignores an outcome from before a membership change, or from other rows than a saved table has at its snapshot. The query then runs again, and reuses its result if that is still right. */
    private void commitOutcome(QueryRecord.Active query, Command.Finish command, QueryLog.Watch watch) {
        if (!isRunning(watch)) {
            return;
        }
        if (command.outcome() instanceof Outcome.Succeeded && !isReconciled.getAsBoolean()) {
            Command.Finish next = getRemainingTime(query, watch).isZero()
                    ? createFailure(
                            query,
                            query.submission().createTimeoutError(),
                            command.outcome().cost(),
                            command.outcome().waits())
                    : command;
            RETRY_EXECUTOR.execute(() -> commitOutcome(query, next, watch));
            return;
        }
        Duration duration = getAge(watch);
        var _ = log.append(command).whenComplete((_, error) -> {
            if (error != null) {
                // Any other error means that the log can never hold this outcome.
                CarpoolException cause = CarpoolException.from(error);
                Command.Finish next = cause.getCode() == ErrorCode.CANNOT_CONNECT_NOW
                        ? command
                        : createFailure(
                                query,
                                cause,
                                command.outcome().cost(),
                                command.outcome().waits());
                RETRY_EXECUTOR.execute(() -> commitOutcome(query, next, watch));
            } else if (log.getTable().findQuery(query.queryId()).orElse(null) instanceof QueryRecord.Active current) {
                RETRY_EXECUTOR.execute(() -> startQuery(current, watch));
            } else {
                QueryMetrics.recordOutcome(
                        command.outcome(), duration, query.submission().isPast());
            }
        });
    }

    /** The scheduler knows the answers of its own term, so one index serves the whole term. */
    private synchronized long findAnswerVersion(QueryRecord.Active query) {
        if (answerVersions == null) {
            answerVersions = log.getTable().indexAnswerVersions();
        }
        return answerVersions.getOrDefault(new QueryTable.UserRequest(query.getUserName(), query.requestDigest()), 0L);
    }

    private boolean isRunning(QueryLog.Watch watch) {
        return !isClosed && !watch.completion().isDone();
    }

    /** The submission is dated by the fastest credible clock and the present by the slowest, so an offset never shortens a timeout. */
    private Duration getAge(QueryLog.Watch watch) {
        return watch.getAge(clock.millis() - scheduler.getClockLead().toMillis());
    }

    /** A recovered query starts before the hubs have reported their clocks, which may show that it had more time than {@code timeout}. */
    private boolean hasTimedOutEarly(
            QueryRecord.Active query, QueryLog.Watch watch, Duration timeout, long startNanos) {
        long expectedNanos = Math.max(0, timeout.toNanos() - (System.nanoTime() - startNanos));
        return watch.isRecovered()
                && getRemainingTime(query, watch).minusNanos(expectedNanos).compareTo(TIMEOUT_GRACE_PERIOD) > 0;
    }

    private Duration getRemainingTime(QueryRecord.Active query, QueryLog.Watch watch) {
        Duration remaining = Duration.ofMillis(query.submission().timeoutMs()).minus(getAge(watch));
        return remaining.isNegative() ? Duration.ZERO : remaining;
    }
}
