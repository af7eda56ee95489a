package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.planner.ReductionAdvisor;
import dev.carpool.protocol.Failure;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of each query: its membership in attempts, its retries, its timeout and its outcome. */
final class QueryTracker {
    private static final Logger LOG = LoggerFactory.getLogger(QueryTracker.class);
    private static final int MAX_RERUN_COUNT = 2;
    /** With retention, a failed attempt keeps its transfers running for this long, so that the next can attach. */
    private static final Duration FAILED_RELEASE_DELAY = Duration.ofSeconds(5);
    /** With retention, a waiting query is retried this often, because a hub may have obtained the sites' data. */
    private static final Duration SITE_RETRY_INTERVAL = Duration.ofSeconds(10);

    private static final Duration SITE_POLL_INTERVAL = Duration.ofMillis(500);
    /** Bounds the reusable results while only pinned queries arrive, which do not advance the version. */
    private static final Duration MAX_RESULT_REUSE_AGE = Duration.ofMinutes(1);

    private final EventLoop loop;
    private final SharingMode sharing;
    private final HubMonitor monitor;
    private final VersionSequence versions;
    private final WindowGatherer gatherer;
    private final KeyRounds rounds;
    private final LargeResultSlots largeResultSlots = new LargeResultSlots();
    /** The attempts that an identical query may join: those running, and those completed at the current version. */
    private final Map<Attempt.Key, Attempt> sharedAttempts = new HashMap<>();

    private final AtomicLong answerCount = new AtomicLong();
    private final AtomicLong unsharedBytes = new AtomicLong();

    private long sharedVersion;
    private long sharedAtNanos;
    private int runningAttemptCount;

    QueryTracker(
            EventLoop loop,
            SharingMode sharing,
            HubMonitor monitor,
            VersionSequence versions,
            WindowGatherer gatherer,
            KeyRounds rounds) {
        this.rounds = rounds;
        this.loop = loop;
        this.sharing = sharing;
        this.monitor = monitor;
        this.versions = versions;
        this.gatherer = gatherer;
        sharedAtNanos = loop.getNanos();
    }

    void submit(PendingQuery query) {
        EventLoop.Timer timeout = loop.schedule(
                query.request.timeout(), () -> query.outcome.completeExceptionally(createTimeoutError(query)));
        var _ = query.outcome.whenComplete((_, _) -> loop.execute(() -> {
            timeout.cancel();
            removeQuery(query);
        }));
        enqueue(query);
    }

    /** Any thread may call it. */
    Set<String> getSaturatedUsers() {
        return largeResultSlots.getSaturatedUsers();
    }

    int getRunningAttemptCount() {
        return runningAttemptCount;
    }

    /** Any thread may call it. */
    long getAnswerCount() {
        return answerCount.get();
    }

    /** Returns the estimated bytes that the answered queries would have transferred alone. Any thread may call it. */
    long getUnsharedBytes() {
        return unsharedBytes.get();
    }

    /** Gives each query an attempt, and returns the new attempts: one window for each version, and EXPLAIN apart. */
    List<Window> createWindows(List<PendingQuery> queries) {
        record Group(long version, boolean isPlanOnly) {}
        long newestVersion = queries.stream()
                .filter(query -> query.getFixedVersion() == 0)
                .map(query -> query.minVersion)
                .max(Comparator.naturalOrder())
                .map(versions::chooseVersion)
                .orElse(0L);
        if (sharing != SharingMode.FULL) {
            sharedAttempts.clear();
        } else if (sharedVersion != versions.getCurrentVersion()
                || loop.getNanos() - sharedAtNanos > MAX_RESULT_REUSE_AGE.toNanos()) {
            sharedAtNanos = loop.getNanos();
            sharedVersion = versions.getCurrentVersion();
            sharedAttempts.values().removeIf(attempt -> attempt.isFinished);
        }
        return queries.stream()
                .filter(query -> !query.outcome.isDone())
                .collect(Collectors.groupingBy(
                        query -> new Group(
                                query.getFixedVersion() == 0 ? newestVersion : query.getFixedVersion(),
                                query.explainMode == ExplainMode.PLAN),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> createWindow(group.getKey().version, group.getValue()))
                .toList();
    }

    private Window createWindow(long version, List<PendingQuery> queries) {
        List<Attempt> attempts = new ArrayList<>();
        int reusedQueryCount = 0;
        for (PendingQuery query : queries) {
            boolean allowsRerun = query.canAdvanceVersion() && query.rerunCount < MAX_RERUN_COUNT;
            Attempt.Key key = new Attempt.Key(query.compiled, query.explainMode, version, allowsRerun);
            boolean isShared = sharing != SharingMode.NONE && query.explainMode == ExplainMode.NONE;
            Attempt attempt = isShared ? sharedAttempts.get(key) : null;
            if (attempt == null) {
                attempt = new Attempt(key, query.request.queryId(), versions.getChosenAtNanos(version));
                attempts.add(attempt);
                runningAttemptCount++;
                if (isShared) {
                    sharedAttempts.put(key, attempt);
                }
            } else if (attempt.window != null || attempt.result != null) {
                reusedQueryCount++;
            }
            if (attempt.result != null) {
                completeQuery(query, attempt, attempt.result);
            } else {
                attempt.members.add(query);
                query.attempt = attempt;
            }
        }
        return new Window(version, loop.getNanos(), List.copyOf(attempts), reusedQueryCount);
    }

    void completeAttempt(Attempt attempt, ResultHandle result) {
        attempt.result = result;
        finishAttempt(attempt, Duration.ZERO).forEach(query -> completeQuery(query, attempt, result));
    }

    /** Ends the attempt of an EXPLAIN, and runs the query that returns the plan's text in its stead. */
    void replaceQuery(Attempt attempt, CompiledQuery replacement) {
        for (PendingQuery query : finishAttempt(attempt, Duration.ZERO)) {
            query.rounds = null;
            query.compiled = replacement;
            query.explainMode = ExplainMode.NONE;
            enqueue(query);
        }
    }

    /** Ends an attempt that may be too large, or that a key query makes smaller, before it is planned. */
    void applyVerdict(Attempt attempt, TransferLimit.Verdict verdict) {
        switch (verdict) {
            case TransferLimit.Refuse(Failure failure) -> failAttempt(attempt, failure);
            case TransferLimit.KeysFirst(ReductionAdvisor.Choice choice) -> {
                for (PendingQuery query : finishAttempt(attempt, Duration.ZERO)) {
                    rounds.startRound(query, choice, attempt.key.version());
                    enqueue(query);
                }
            }
            case TransferLimit.AwaitSlot(CompiledQuery original) -> {
                for (PendingQuery query : finishAttempt(attempt, Duration.ZERO)) {
                    query.compiled = original;
                    query.needsLargeResultSlot = true;
                    enqueue(query);
                }
            }
            case TransferLimit.CountFirst(CompiledQuery countQuery, CompiledQuery original) -> {
                for (PendingQuery query : finishAttempt(attempt, Duration.ZERO)) {
                    query.deferred = original;
                    query.compiled = countQuery;
                    query.explainMode = ExplainMode.NONE;
                    enqueue(query);
                }
            }
        }
    }

    /** Runs the queries of an outdated attempt again, at a newer version. */
    void rerunAttempt(Attempt attempt, long latestCommitVersion) {
        Metrics.counter("carpool.scheduler.reruns").increment();
        for (PendingQuery query : finishAttempt(attempt, getFailedReleaseDelay())) {
            KeyRounds.restartQuery(query, false);
            query.rerunCount++;
            query.minVersion = Math.max(attempt.key.version() + 1, latestCommitVersion);
            enqueue(query);
        }
    }

    void failAttempt(Attempt attempt, Failure failure) {
        Metrics.counter(
                        "carpool.scheduler.failed_attempts",
                        "code",
                        failure.code().name())
                .increment();
        LOG.debug("Attempt failed: query_id={}, failure={}", attempt.queryId, failure);
        IntRanges connectedSites = monitor.getConnectedSites();
        for (PendingQuery query : finishAttempt(attempt, getFailedReleaseDelay())) {
            RetryPolicy.Decision decision = RetryPolicy.decide(query, attempt.key.version(), failure, connectedSites);
            boolean dropsReductions = decision instanceof RetryPolicy.Fail && KeyRounds.canCauseFailure(query, failure);
            KeyRounds.restartQuery(query, dropsReductions);
            switch (dropsReductions ? new RetryPolicy.Retry(Duration.ZERO) : decision) {
                case RetryPolicy.Retry retry -> loop.schedule(retry.delay(), () -> enqueue(query));
                case RetryPolicy.WaitForSites _ -> waitForSites(query, loop.getNanos());
                case RetryPolicy.Fail _ -> query.outcome.completeExceptionally(failure.toException());
            }
        }
    }

    /** Stops reusing the results that a failed hub holds, since they no longer have two copies. */
    void forgetResults(String hub) {
        sharedAttempts
                .values()
                .removeIf(attempt ->
                        attempt.result != null && attempt.result.hubs().contains(hub));
    }

    private Duration getFailedReleaseDelay() {
        return sharing == SharingMode.FULL ? FAILED_RELEASE_DELAY : Duration.ZERO;
    }

    /** Ends an attempt, and returns its members. */
    private List<PendingQuery> finishAttempt(Attempt attempt, Duration releaseDelay) {
        if (attempt.isFinished) {
            return List.of();
        }
        attempt.isFinished = true;
        runningAttemptCount--;
        if (attempt.result == null) {
            sharedAttempts.remove(attempt.key, attempt);
        }
        DispatchedWindow window = attempt.window;
        attempt.window = null;
        if (window != null) {
            window.cancel(attempt);
            loop.schedule(releaseDelay, () -> window.release(attempt));
        }
        List<PendingQuery> members = List.copyOf(attempt.members);
        attempt.members.clear();
        members.forEach(query -> query.attempt = null);
        return members;
    }

    private void completeQuery(PendingQuery query, Attempt attempt, ResultHandle result) {
        if (KeyRounds.isRunningKeyQuery(query)) {
            unsharedBytes.addAndGet(attempt.unsharedBytes);
            rounds.applyKeys(query, attempt, result, () -> enqueue(query));
            return;
        }
        if (query.deferred != null) {
            query.compiled = query.deferred;
            query.explainMode = query.request.explainMode();
            query.deferred = null;
            query.needsLargeResultSlot = true;
            enqueue(query);
            return;
        }
        answerCount.incrementAndGet();
        unsharedBytes.addAndGet(attempt.unsharedBytes);
        Metrics.counter("carpool.links.estimated_unshared.bytes").increment((double) attempt.unsharedBytes);
        IntRanges laggingSites = query.fallbackVersion == 0 ? IntRanges.EMPTY : query.laggingSites;
        long ageNanos = 0;
        for (Attempt round : KeyRounds.listAttempts(query, attempt)) {
            ageNanos = Math.max(ageNanos, loop.getNanos() - round.completeAtNanos);
            laggingSites = laggingSites.union(round.unreachableSites);
        }
        query.outcome.complete(new QueryOutcome(
                attempt.key.version(), Math.ceilDiv(ageNanos, TimeUnit.MILLISECONDS.toNanos(1)), laggingSites, result));
    }

    private void enqueue(PendingQuery query) {
        query.isBlocked = !query.outcome.isDone() && query.needsLargeResultSlot && !largeResultSlots.tryAcquire(query);
        if (!query.outcome.isDone() && !query.isBlocked) {
            gatherer.add(query);
        }
    }

    private void waitForSites(PendingQuery query, long startNanos) {
        query.isBlocked = true;
        largeResultSlots.release(query).ifPresent(this::enqueue);
        loop.schedule(SITE_POLL_INTERVAL, () -> {
            if (monitor.getConnectedSites().containsAll(query.laggingSites)
                    || (sharing == SharingMode.FULL && loop.getNanos() - startNanos >= SITE_RETRY_INTERVAL.toNanos())) {
                enqueue(query);
            } else if (!query.outcome.isDone()) {
                waitForSites(query, startNanos);
            }
        });
    }

    /** Drops a query that has its outcome. An attempt runs on while it has another member. */
    private void removeQuery(PendingQuery query) {
        gatherer.remove(query);
        largeResultSlots.release(query).ifPresent(this::enqueue);
        Attempt attempt = query.attempt;
        query.attempt = null;
        if (attempt != null && attempt.members.remove(query) && attempt.members.isEmpty()) {
            finishAttempt(attempt, Duration.ZERO);
        }
    }

    private CarpoolException createTimeoutError(PendingQuery query) {
        String prefix =
                "Query timed out after timeout_ms=" + query.request.timeout().toMillis();
        if (monitor.getLiveHubs().isEmpty()) {
            return new CarpoolException(ErrorCode.CONNECTION_FAILURE, prefix + ". No hub is reachable");
        }
        ClusterStatus status = monitor.getStatus();
        IntRanges sites = query.requiredSites.union(query.laggingSites);
        IntRanges missingSites = sites.subtract(monitor.getConnectedSites()).subtract(status.getStalledSites());
        List<String> causes = new ArrayList<>();
        if (!missingSites.isEmpty()) {
            causes.add(Failure.ofUnavailableSites(missingSites, 0).message());
        }
        status.describeStalls(sites).ifPresent(causes::add);
        if (!causes.isEmpty()) {
            return new CarpoolException(ErrorCode.CONNECTION_FAILURE, prefix + ". " + String.join(". ", causes));
        }
        Failure failure = query.lastFailure;
        return new CarpoolException(
                ErrorCode.QUERY_CANCELED,
                failure == null ? prefix : prefix + ". Its last failed attempt reported: " + failure.message());
    }
}
