package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.cluster.ClusterStatus;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.config.Membership;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.TimestampDays;
import dev.carpool.planner.ReductionAdvisor;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.ResultPage;
import dev.carpool.protocol.RunQuery;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves each query through its states and stages. Every transition of a {@link QueryState} is made here. */
final class QueryTracker {
    private static final Logger LOG = LoggerFactory.getLogger(QueryTracker.class);
    private static final Duration SITE_POLL_INTERVAL = Duration.ofMillis(500);

    private final EventLoop loop;
    private final ClusterState cluster;
    private final VersionSequence versions;
    private final QueryBatcher batcher;
    private final KeyReader keyReader;
    private final TimestampDaysCache timestampDays;
    private final ExecutionRecovery executionRecovery;
    private final CopyBarriers copyBarriers;
    private final MeterRegistry metrics;
    private final RetryPolicy.Context retryContext;
    private final AttemptTable attempts;
    private final RawRowQuota rawRowQuota;
    private final PoisonQueryDetector poisonQueryDetector;
    private final LargeResultSlots largeResultSlots = new LargeResultSlots();
    private final AtomicLong answerCount = new AtomicLong();
    private final AtomicLong unsharedBytes = new AtomicLong();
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
        timestampDays = new TimestampDaysCache(loop);
        rawRowQuota = new RawRowQuota(loop);
        poisonQueryDetector = new PoisonQueryDetector(loop, cluster);
    }

    void submit(PendingQuery query) {
        EventLoop.Timer timeout = loop.schedule(
                query.request.timeout(), () -> query.outcome.completeExceptionally(createTimeoutError(query)));
        var _ = query.outcome.whenComplete((_, _) -> loop.execute(() -> {
            timeout.cancel();
            finishQuery(query);
        }));
        rawRowQuota.addQuery(query);
        resumeDayQueries(query);
        startStage(query);
    }

    Membership getMembership() {
        return membership;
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

    /** Any thread may call it. */
    long getAnswerCount() {
        return answerCount.get();
    }

    /** Returns the estimated bytes that the answered queries would have transferred alone. Any thread may call it. */
    long getUnsharedBytes() {
        return unsharedBytes.get();
    }

    /** Restarts only the attempts whose sites the change affects. */
    void updateMembership(Membership newMembership) {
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

    /** Gives each query an attempt, and returns those to plan: one window for each version, and EXPLAIN apart. */
    List<Window> createWindows(List<PendingQuery> queries, Window.Kind kind, boolean isBurst) {
        record Group(long version, boolean isPlanOnly) {}
        List<PendingQuery> planned = new ArrayList<>();
        for (PendingQuery query : queries) {
            if (!query.stages.getKeyAttempts().stream().allMatch(attempt -> attempt.isValidUnder(membership))) {
                query.stages.discardKeys();
            }
            // An EXPLAIN starts again, because its stage ends with a plan, which an inherited run lacks.
            executionRecovery
                    .takeRun(query.request.queryId(), membership)
                    .filter(_ -> query.stages.isAnswerNext())
                    .ifPresentOrElse(run -> awaitEarlierRun(query, run), () -> planned.add(query));
        }
        long newestVersion = planned.stream()
                .filter(query -> query.getFixedVersion() == 0)
                .map(query -> Math.max(query.retries.getMinVersion(), membership.getSitesVersion()))
                .max(Comparator.naturalOrder())
                .map(versions::chooseVersion)
                .orElse(0L);
        attempts.startWindow();
        return planned.stream()
                .collect(Collectors.groupingBy(
                        query -> new Group(
                                query.getFixedVersion() == 0 ? newestVersion : query.getFixedVersion(),
                                query.stages.getCurrent().getExplainMode() == ExplainMode.PLAN),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> createWindow(group.getKey().version, group.getValue(), kind, isBurst))
                .toList();
    }

    void markPlanned(Attempt attempt) {
        attempts.setTentative(attempt, false);
        attempt.members.forEach(rawRowQuota::markPlanned);
    }

    void completeAttempt(Attempt attempt, RunQuery.Completed completed, String resultId, long sentAtNanos) {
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
                resultId, completed.hubs(), completed.rowCount(), completed.pageCount(), completed.digest());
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
                    handleFailure(query, attempt.key.version(), failure);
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
        metrics.counter(
                        "carpool.scheduler.failed_attempts",
                        "code",
                        failure.code().name())
                .increment();
        LOG.debug("Attempt failed: query_id={}, failure={}", attempt.queryId, failure);
        attempts.finish(attempt).forEach(query -> handleFailure(query, attempt.key.version(), failure));
    }

    /** Copies may keep arriving, so a query that can move to a readable version does not count this as an error. */
    private void rejectUnorderedAttempt(Attempt attempt, Failure failure) {
        boolean isLaterVersionReadable = copyBarriers.advancePastGaps(attempt.key.version());
        for (PendingQuery query : attempts.finish(attempt)) {
            if (isLaterVersionReadable && query.retries.getFixedVersion() == 0) {
                query.stages.discardKeys();
                startStage(query);
            } else {
                handleFailure(query, attempt.key.version(), failure);
            }
        }
    }

    private void restartAttempt(Attempt attempt) {
        for (PendingQuery query : attempts.finish(attempt)) {
            query.stages.discardKeys();
            startStage(query);
        }
    }

    private void requireSlot(PendingQuery query) {
        rawRowQuota.markLarge(query);
        query.stages.addSlotWait();
    }

    private void awaitEarlierRun(PendingQuery query, ExecutionRecovery.HubRun found) {
        query.excludedSites = found.run().handover().excludedSites();
        query.stages.skipDayQueries(found.run().version());
        Attempt attempt = attempts.add(createKey(query, found.run().version()), query.request.queryId(), membership);
        attempt.members.add(query);
        query.transitionTo(new QueryState.Running(attempt));
        executionRecovery.awaitRun(
                attempt,
                found,
                (_, completed, resultId, sentAtNanos) -> {
                    // A hub may have failed, with its copy of the result, while there was no leader.
                    // This leader does not know which sites the run has read.
                    if (completed.hubs().stream().allMatch(cluster::isLive)
                            && copyBarriers
                                    .findFailure(membership.topology().getSiteIds(), attempt.key.version())
                                    .isEmpty()) {
                        completeAttempt(attempt, completed, resultId, sentAtNanos);
                    } else {
                        restartAttempt(attempt);
                    }
                },
                this::restartAttempt);
    }

    private Window createWindow(long version, List<PendingQuery> queries, Window.Kind kind, boolean isBurst) {
        List<Attempt> added = new ArrayList<>();
        List<Long> reusedQueryIds = new ArrayList<>();
        for (PendingQuery query : queries) {
            if (query.stages.getKeyVersion() == 0) {
                query.excludedSites = query.retries.chooseExcludedSites(cluster.getOutages(), loop.getNanos());
            }
            applyCachedDays(query, version);
            Attempt attempt = attempts.joinOrAdd(
                    createKey(query, version), kind, query.request.queryId(), membership, added::add);
            query.transitionTo(new QueryState.Running(attempt));
            if (attempt.result != null) {
                reusedQueryIds.add(query.request.queryId());
                completeStage(query, attempt, attempt.result, null);
                continue;
            }
            attempt.members.add(query);
            if (attempt.execution != null) {
                reusedQueryIds.add(query.request.queryId());
                attempt.lateMembers.add(query);
                rawRowQuota.markPlanned(query);
            }
        }
        return new Window(version, loop.getNanos(), List.copyOf(added), List.copyOf(reusedQueryIds), kind, isBurst);
    }

    /** Ends the day queries of a query whose results at the version are known. */
    private void applyCachedDays(PendingQuery query, long version) {
        while (query.stages.getCurrent().purpose() instanceof Stage.FindDays) {
            TimestampDaysCache.Entry entry = findDays(query, version).orElse(null);
            if (entry == null) {
                return;
            }
            query.stages.applyDays(entry.attempt(), entry.days());
        }
    }

    private Optional<TimestampDaysCache.Entry> findDays(PendingQuery query, long version) {
        return timestampDays
                .findEntry(
                        query.stages.getCurrent().query(),
                        version,
                        query.excludedSites,
                        !query.retries.getLaggingSites().isEmpty())
                .filter(entry -> entry.attempt().isValidUnder(membership));
    }

    /** Ends a day query. Its members after the first find the result in the cache. */
    private void readDays(PendingQuery query, Attempt attempt, ResultHandle result, @Nullable ResultPage firstPage) {
        query.transitionTo(new QueryState.ReadingKeys());
        metrics.counter("carpool.scheduler.day_query_waits").increment();
        Consumer<Optional<TimestampDaysCache.Entry>> onEntry = entry -> {
            entry.ifPresentOrElse(
                    found -> query.stages.applyDays(found.attempt(), found.days()),
                    () -> query.stages.applyDays(attempt, null));
            startStage(query);
        };
        Optional<TimestampDaysCache.Entry> cached = findDays(query, attempt.key.version());
        if (cached.isPresent()) {
            onEntry.accept(cached);
        } else if (result.pageCount() > 1) {
            onEntry.accept(Optional.of(timestampDays.addEntry(attempt, null)));
        } else {
            keyReader.readRows(
                    result,
                    firstPage,
                    rows -> onEntry.accept(rows.map(values -> timestampDays.addEntry(
                            attempt, TimestampDays.parse(values).orElse(null)))));
        }
    }

    /** Without retention, a day query would read the whole history for each query. */
    private void resumeDayQueries(PendingQuery query) {
        query.stages.setUsesDays(retryContext.sharing() == SharingMode.FULL);
    }

    private static Attempt.Key createKey(PendingQuery query, long version) {
        Stage stage = query.stages.getCurrent();
        return new Attempt.Key(
                stage.query(),
                stage.getExplainMode(),
                stage.isSizeChecked(),
                version,
                query.excludedSites,
                query.retries.allowsRerun());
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

    private void completeStage(
            PendingQuery query, Attempt attempt, ResultHandle result, @Nullable ResultPage firstPage) {
        switch (query.stages.getCurrent().purpose()) {
            case Stage.FindKeys(ReductionAdvisor.Choice choice) -> {
                unsharedBytes.addAndGet(attempt.unsharedBytes);
                query.transitionTo(new QueryState.ReadingKeys());
                keyReader.applyKeys(query.stages, choice, attempt, result, firstPage, () -> startStage(query));
            }
            case Stage.FindDays _ -> readDays(query, attempt, result, firstPage);
            case Stage.CountRows _ -> {
                query.stages.finishCurrent();
                startStage(query);
            }
            case Stage.Answer _ -> answerQuery(query, attempt, result, firstPage);
            case Stage.AcquireSlot _, Stage.Explain _ ->
                throw new IllegalStateException("The stage has no result: query_id=" + query.request.queryId());
        }
    }

    private void answerQuery(PendingQuery query, Attempt attempt, ResultHandle result, @Nullable ResultPage firstPage) {
        answerCount.incrementAndGet();
        unsharedBytes.addAndGet(attempt.unsharedBytes);
        metrics.counter("carpool.links.estimated_unshared.bytes").increment((double) attempt.unsharedBytes);
        // The age is measured after the completion time, so that it holds at that time whatever pauses in between.
        long completedAtMs = loop.getEpochMicros() / 1000;
        long stalenessMs = Math.ceilDiv(attempt.getAgeNanos(query, loop.getNanos()), TimeUnit.MILLISECONDS.toNanos(1));
        finishQuery(query);
        query.outcome.complete(new QueryScheduler.Completion(
                new QueryOutcome(
                        attempt.key.version(),
                        stalenessMs,
                        attempt.getLaggingSites(query)
                                .union(cluster.getClock().getSitesAhead().intersect(attempt.getSites())),
                        attempt.key.excludedSites(),
                        result,
                        query.siteLinkBytes),
                completedAtMs,
                membership.version(),
                firstPage));
    }

    private void handleFailure(PendingQuery query, long version, Failure failure) {
        RetryPolicy.Decision decision = query.retries.decide(version, failure, retryContext);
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
            case RetryPolicy.WaitForSites wait -> {
                resumeDayQueries(query);
                query.stages.discardKeys();
                query.transitionTo(new QueryState.WaitingForSites(wait.sites()));
                if (largeResultSlots.contains(query)) {
                    query.stages.addSlotWait();
                    largeResultSlots.release(query).ifPresent(this::startStage);
                }
                pollSites(query, wait, loop.getNanos());
            }
            case RetryPolicy.Fail _
            when query.stages.canKeysCause(failure) -> {
                query.stages.disableReductions();
                startStage(query);
            }
            case RetryPolicy.Fail _ -> {
                finishQuery(query);
                query.outcome.completeExceptionally(failure.toException());
            }
        }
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

    private CarpoolException createTimeoutError(PendingQuery query) {
        String prefix = "Query timed out after timeout_ms="
                + query.request.requestedTimeout().toMillis();
        if (cluster.getLiveHubs().isEmpty()) {
            return new CarpoolException(ErrorCode.CONNECTION_FAILURE, prefix + ". No hub is reachable");
        }
        ClusterStatus status = cluster.getStatus();
        IntRanges sites = query.requiredSites.union(query.retries.getUnavailableSites());
        IntRanges missingSites = sites.subtract(cluster.getConnectedSites()).subtract(status.getStalledSites());
        List<String> causes = new ArrayList<>();
        if (!missingSites.isEmpty()) {
            causes.add(Failure.ofUnavailableSites(missingSites, 0).message());
        }
        status.describeStalls(sites).ifPresent(causes::add);
        if (!cluster.getLiveStalledHubs().isEmpty()) {
            causes.add("Disks have stalled: hubs=" + cluster.getLiveStalledHubs());
        }
        if (!causes.isEmpty()) {
            return new CarpoolException(ErrorCode.CONNECTION_FAILURE, prefix + ". " + String.join(". ", causes));
        }
        Failure failure = query.retries.findLastFailure().orElse(null);
        return new CarpoolException(
                ErrorCode.QUERY_CANCELED,
                failure == null ? prefix : prefix + ". Its last failed attempt reported: " + failure.message());
    }
}
