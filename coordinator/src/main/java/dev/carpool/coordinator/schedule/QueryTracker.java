package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.SharingMode;
import dev.carpool.core.config.Membership;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.planner.ReductionAdvisor;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.ResultPage;
import dev.carpool.protocol.RunQuery;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves each query through its states and stages. */
final class QueryTracker {
    private static final Logger LOG = LoggerFactory.getLogger(QueryTracker.class);
    private static final Duration SITE_POLL_INTERVAL = Duration.ofMillis(500);

    private final EventLoop loop;
    private final ClusterState cluster;
    private final VersionSequence versions;
    private final QueryBatcher batcher;
    private final KeyReader keyReader;
    private final DayQueries dayQueries;
    private final WindowBuilder windowBuilder;
    private final AnswerWriter answers;
    private final ExecutionRecovery executionRecovery;
    private final CopyBarriers copyBarriers;
    private final MeterRegistry metrics;
    private final RetryPolicy.Context retryContext;
    private final AttemptTable attempts;
    private final RawRowQuota rawRowQuota;
    private final PoisonQueryDetector poisonQueryDetector;
    private final LargeResultSlots largeResultSlots = new LargeResultSlots();
    private final KeyedVersions keyedVersions = new KeyedVersions();
    private Membership membership;

    QueryTracker(
            RetryPolicy.Context context,
            Membership membership,
            ClusterState cluster,
            QueryBatcher batcher,
            KeyReader keyReader,
            ExecutionRecovery executionRecovery,
            CopyBarriers copyBarriers,
            MeterRegistry metrics) {
        this.metrics = metrics;
        this.membership = membership;
        this.cluster = cluster;
        this.batcher = batcher;
        this.keyReader = keyReader;
        this.executionRecovery = executionRecovery;
        this.copyBarriers = copyBarriers;
        retryContext = context;
        loop = context.loop();
        versions = context.versions();
        attempts = new AttemptTable(loop, context.sharing(), versions);
        dayQueries = new DayQueries(
                context.sharing(), new TimestampDaysCache(loop), keyReader, this::getMembership, metrics);
        windowBuilder =
                new WindowBuilder(loop, cluster, versions, attempts, dayQueries, executionRecovery, copyBarriers, this);
        answers = new AnswerWriter(loop, cluster, versions, metrics);
        rawRowQuota = new RawRowQuota(loop);
        poisonQueryDetector = new PoisonQueryDetector(loop, cluster);
    }

    void submit(PendingQuery query) {
        EventLoop.Timer timeout = loop.schedule(
                query.request.timeout(),
                () -> query.outcome.completeExceptionally(TimeoutErrors.createError(query, cluster)));
        var _ = query.outcome.whenComplete((_, _) -> loop.execute(() -> {
            timeout.cancel();
            finishQuery(query);
        }));
        rawRowQuota.addQuery(query);
        dayQueries.enableFor(query);
        startStage(query);
    }

    Membership getMembership() {
        return membership;
    }

    WindowBuilder getWindowBuilder() {
        return windowBuilder;
    }

    AnswerWriter getAnswers() {
        return answers;
    }

    RawRowQuota getRawRowQuota() {
        return rawRowQuota;
    }

    int getRunningAttemptCount() {
        return attempts.getRunningCount();
    }

    boolean hasTentativeAttempts() {
        return attempts.hasTentativeAttempts();
    }

    /** Restarts only the attempts whose sites the change affects. */
    void updateMembership(Membership newMembership) {
        if (!newMembership.restores().equals(membership.restores())) {
            versions.expireVersions();
        }
        membership = newMembership;
        attempts.applyMembership(membership).forEach(this::restartAttempt);
    }

    /** An earlier leader's runs start again, because this leader does not have their plans. */
    void handleHubFailure(String hub) {
        attempts.forgetResults(hub);
        executionRecovery.getAttempts().forEach(this::restartAttempt);
    }

    /** Starts the attempts again that a lost hub makes suspects. The map tells which of them the hub was to merge. */
    void recordHubLoss(String hub, Map<Attempt, Boolean> isMergedByAttempt) {
        poisonQueryDetector.recordLoss(hub, isMergedByAttempt).forEach(this::restartAttempt);
    }

    /** The owner calls it periodically. */
    void releaseSuspects() {
        poisonQueryDetector.releaseQueries(this::gatherQuery, (query, error) -> {
            LOG.warn("A query has ended several hubs: query_id={}", query.request.queryId());
            finishQuery(query);
            query.outcome.completeExceptionally(error);
        });
    }

    void markPlanned(Attempt attempt) {
        attempts.setTentative(attempt, false);
        attempt.members.forEach(rawRowQuota::markPlanned);
        attempt.members.forEach(query -> query.request.meter().waits().startPhase(WaitTimer.Phase.EXECUTION));
    }

    void completeAttempt(Attempt attempt, RunQuery.Completed completed, String resultId, long sentAtNanos) {
        attempt.chargeProfile(completed.profile());
        long siteWaitNanos = completed.profile().getSiteWaitNanos();
        attempt.members.forEach(query -> query.request.meter().waits().recordTransfer(siteWaitNanos));
        if (completed.confirmation() != null) {
            versions.observeCommit(completed.confirmation().latestCommitVersion());
            // A later copy barrier must be above this answer, also before a heartbeat reports the version as closed.
            versions.observeCommit(attempt.key.version());
            attempt.applyConfirmation(completed.confirmation(), sentAtNanos);
        }
        Failure orderFailure = copyBarriers
                .findFailure(attempt.getSourceSites(), attempt.key.version())
                .orElse(null);
        if (orderFailure != null) {
            rejectUnorderedAttempt(attempt, orderFailure);
            return;
        }
        ResultHandle result = new ResultHandle(
                resultId,
                completed.hubs(),
                completed.rowCount(),
                completed.pageCount(),
                completed.maxPageBytes(),
                completed.digest());
        attempt.result = result;
        long chargedBytes = completed.profile().inputs().stream()
                .mapToLong(RunQuery.InputProfile::chargedBytes)
                .sum();
        attempt.members.forEach(query -> query.siteLinkBytes += attempt.lateMembers.contains(query) ? 0 : chargedBytes);
        attempt.lateMembers.clear();
        if (attempt.key.explainMode() == ExplainMode.NONE) {
            attempts.finish(attempt).forEach(query -> completeStage(query, attempt, result, completed.firstPage()));
        }
    }

    /** Ends the attempt of an EXPLAIN, and runs the query that returns the plan's text. */
    void completeExplain(Attempt attempt, CompiledQuery textQuery) {
        for (PendingQuery query : attempts.finish(attempt)) {
            query.stages.finishExplain(textQuery);
            startStage(query);
        }
    }

    /** Ends an attempt that the planner has not planned. */
    void applyDecision(Attempt attempt, PlanDecision decision) {
        for (PendingQuery query : attempts.finish(attempt)) {
            switch (decision) {
                case PlanDecision.Refuse(Failure failure) -> {
                    handleFailure(query, attempt.key.version(), failure, 1);
                    continue;
                }
                case PlanDecision.NeedsTransfer _ -> {
                    gatherQuery(query, Window.Kind.COLD);
                    continue;
                }
                case PlanDecision.KeysFirst(ReductionAdvisor.Choice choice) ->
                    query.stages.addKeyQuery(choice, attempt.key.version());
                case PlanDecision.AwaitSlot _ -> requireSlot(query);
                case PlanDecision.CountFirst(CompiledQuery countQuery) -> {
                    requireSlot(query);
                    query.stages.addRowCount(countQuery);
                }
            }
            startStage(query);
        }
    }

    /** Runs the queries of an outdated attempt again, at a newer version. */
    void rerunAttempt(Attempt attempt, long latestCommitVersion) {
        metrics.counter("carpool.scheduler.reruns").increment();
        if (versions.observeCommit(latestCommitVersion)) {
            attempt.members.forEach(
                    query -> query.retries.recordRerun(Math.max(attempt.key.version() + 1, latestCommitVersion)));
        } else {
            // No version will include that commit, so the answer is stale at any.
            attempt.members.forEach(query -> query.retries.disableReruns());
        }
        restartAttempt(attempt);
    }

    void failAttempt(Attempt attempt, Failure failure) {
        failAttempt(attempt, failure, 1);
    }

    /** Runs one step of a window. If it throws, the window's queries run again in smaller windows, until the cause is alone. */
    void runWindowStep(Window window, Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | StackOverflowError e) {
            failWindow(window, e);
        }
    }

    void failWindow(Window window, Throwable error) {
        LOG.error("Window failed: attempt_count={}", window.attempts().size(), error);
        Failure failure = Failure.from(error);
        window.attempts()
                .forEach(attempt ->
                        failAttempt(attempt, failure, window.attempts().size()));
    }

    /** Any of suspectCount attempts may have caused the failure. */
    void failAttempt(Attempt attempt, Failure failure, int suspectCount) {
        metrics.counter(
                        "carpool.scheduler.failed_attempts",
                        "code",
                        failure.code().name())
                .increment();
        LOG.debug("Attempt failed: query_id={}, failure={}", attempt.queryId, failure);
        long version = attempt.key.version();
        for (PendingQuery query : attempts.finish(attempt)) {
            if (query.retries.tryExcludeRemovedSites(version, attempt.removedSites)) {
                query.stages.discardKeys();
                startStage(query);
            } else {
                handleFailure(query, version, keyedVersions.addReadableVersion(query, version, failure), suspectCount);
            }
        }
    }

    /** Copies may keep arriving, so a query that can move to a readable version does not count this as an error. */
    private void rejectUnorderedAttempt(Attempt attempt, Failure failure) {
        boolean isLaterVersionReadable = copyBarriers.advancePastGaps(attempt.key.version());
        for (PendingQuery query : attempts.finish(attempt)) {
            if (isLaterVersionReadable && query.retries.getFixedVersion() == 0) {
                query.stages.discardKeys();
                startStage(query);
            } else {
                handleFailure(query, attempt.key.version(), failure, 1);
            }
        }
    }

    void restartAttempt(Attempt attempt) {
        for (PendingQuery query : attempts.finish(attempt)) {
            query.stages.discardKeys();
            startStage(query);
        }
    }

    private void requireSlot(PendingQuery query) {
        rawRowQuota.markLarge(query);
        query.stages.addSlotWait();
    }

    /** Starts the query's current stage, unless the query has finished during a wait. */
    private void startStage(PendingQuery query) {
        if (query.getState() instanceof QueryState.Finished) {
            return;
        }
        if (query.stages.getCurrent().purpose() instanceof Stage.AcquireSlot) {
            if (!largeResultSlots.tryAcquire(query)) {
                query.transitionTo(new QueryState.WaitingForSlot());
                return;
            }
            query.stages.finishCurrent();
        }
        if (poisonQueryDetector.holdIfSuspect(query)) {
            query.transitionTo(new QueryState.Suspected());
        } else {
            gatherQuery(query);
        }
    }

    private void gatherQuery(PendingQuery query) {
        gatherQuery(query, retryContext.sharing() == SharingMode.FULL ? Window.Kind.WARM : Window.Kind.COLD);
    }

    private void gatherQuery(PendingQuery query, Window.Kind kind) {
        query.transitionTo(new QueryState.Gathering());
        batcher.add(query, kind);
    }

    void completeStage(PendingQuery query, Attempt attempt, ResultHandle result, @Nullable ResultPage firstPage) {
        switch (query.stages.getCurrent().purpose()) {
            case Stage.FindKeys(ReductionAdvisor.Choice choice) -> {
                answers.recordKeyQuery(attempt);
                query.transitionTo(new QueryState.ReadingKeys());
                keyReader.applyKeys(query, choice, attempt, result, firstPage, () -> startStage(query));
            }
            case Stage.FindDays _ -> dayQueries.readDays(query, attempt, result, firstPage, () -> startStage(query));
            case Stage.CountRows _ -> {
                query.stages.finishCurrent();
                startStage(query);
            }
            case Stage.Answer _ -> {
                keyedVersions.recordAnswer(query, attempt);
                QueryScheduler.Completion completion =
                        answers.createCompletion(query, attempt, result, firstPage, membership);
                finishQuery(query);
                query.outcome.complete(completion);
            }
            case Stage.AcquireSlot _, Stage.Explain _ ->
                throw new IllegalStateException("The stage has no result: query_id=" + query.request.queryId());
        }
    }

    /** A hub that has missed the restore of an offline site holds that site's lost history, at a version before the restore. */
    private Failure discardLostVersion(Failure failure) {
        if (failure.unavailableSites().isEmpty() || failure.readableVersion() == 0) {
            return failure;
        }
        // A version in the future comes from a fast clock at the confirmation, and would rule out every present one.
        long restoreVersion = membership.getRestoreVersion(
                failure.unavailableSites().union(cluster.getOutages().getUnavailableSites()),
                cluster.getClock().getVersionMicros());
        return failure.readableVersion() < restoreVersion
                ? Failure.ofUnavailableSites(failure.unavailableSites(), 0)
                : failure;
    }

    private void handleFailure(PendingQuery query, long version, Failure failure, int suspectCount) {
        if (!failure.unavailableSites().isEmpty()) {
            query.request.meter().waits().recordUnavailableSites(failure.unavailableSites());
        }
        RetryPolicy.Decision decision =
                query.retries.decide(version, discardLostVersion(failure), suspectCount, retryContext);
        if (query.stages.getCurrent().purpose() instanceof Stage.FindDays && !(decision instanceof RetryPolicy.Retry)) {
            // The hubs may hold the query's own aggregates of an offline site.
            query.stages.setUsesDays(false);
            startStage(query);
            return;
        }
        switch (decision) {
            case RetryPolicy.Retry(Duration delay) -> {
                query.stages.discardKeys();
                query.transitionTo(new QueryState.BackingOff());
                loop.schedule(delay, () -> startStage(query));
            }
            case RetryPolicy.WaitForSites wait -> waitForSites(query, wait, failure.readableVersion() > 0);
            case RetryPolicy.Fail _
            when query.stages.canKeysCause(failure) -> {
                query.stages.disableReductions();
                startStage(query);
            }
            case RetryPolicy.Fail _
            when query.stages.isAlternative() -> waitForSites(query, query.retries.createLongWait(retryContext), false);
            case RetryPolicy.Fail _ -> {
                finishQuery(query);
                query.outcome.completeExceptionally(failure.toException());
            }
        }
    }

    /** Unless the hubs hold an older version of the query's aggregates, it first tries its alternative, once for each wait. */
    private void waitForSites(PendingQuery query, RetryPolicy.WaitForSites wait, boolean isRetained) {
        boolean wasAlternative = query.stages.isAlternative();
        if (!isRetained) {
            query.stages.discardAlternative();
        }
        dayQueries.enableFor(query);
        query.stages.discardKeys();
        query.transitionTo(new QueryState.WaitingForSites(wait.sites()));
        if (largeResultSlots.contains(query)) {
            query.stages.addSlotWait();
            largeResultSlots.release(query).ifPresent(this::startStage);
        }
        long startNanos = loop.getNanos();
        Supplier<CompletableFuture<CompiledQuery>> alternative = query.request.alternative();
        if (isRetained || wasAlternative || alternative == null || retryContext.sharing() != SharingMode.FULL) {
            pollSites(query, wait, startNanos);
            return;
        }
        var _ = alternative
                .get()
                .whenComplete((compiled, error) -> loop.execute(() -> {
                    if (error == null && query.stages.tryStartAlternative(compiled)) {
                        startStage(query);
                    } else {
                        pollSites(query, wait, startNanos);
                    }
                }));
    }

    private void pollSites(PendingQuery query, RetryPolicy.WaitForSites wait, long startNanos) {
        loop.schedule(Collections.min(List.of(SITE_POLL_INTERVAL, wait.maxWait())), () -> {
            if (cluster.getConnectedSites().containsAll(wait.sites().intersect(membership.getSites()))
                    || loop.getNanos() - startNanos >= TimeUnit.NANOSECONDS.convert(wait.maxWait())) {
                startStage(query);
            } else if (!query.outcome.isDone()) {
                pollSites(query, wait, startNanos);
            }
        });
    }

    /** Releases what a query holds. Its attempt runs on while it has another member. */
    private void finishQuery(PendingQuery query) {
        QueryState state = query.getState();
        if (state instanceof QueryState.Finished) {
            return;
        }
        query.transitionTo(new QueryState.Finished());
        batcher.remove(query);
        rawRowQuota.removeQuery(query);
        poisonQueryDetector.removeQuery(query);
        largeResultSlots.release(query).ifPresent(this::startStage);
        if (state instanceof QueryState.Running(Attempt attempt)
                && attempt.members.remove(query)
                && attempt.members.isEmpty()) {
            attempts.finish(attempt);
        }
    }
}
