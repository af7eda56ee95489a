package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterListener;
import dev.carpool.coordinator.cluster.ClusterMonitor;
import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.cluster.ZoneStatus;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.coordinator.loop.ThreadEventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.Topology;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.planner.Planner;
import dev.carpool.planner.QueryDemand;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.RunQuery;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The scheduler of one leader term: gather a window, choose its version, resolve its filters, plan it, dispatch it.
 * It is a state machine on one event loop, and takes its clock, network and randomness from {@link Environment}.
 */
final class WindowScheduler implements QueryScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(WindowScheduler.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private final long term;
    private final Environment environment;
    private final EventLoop loop;
    private final HubCalls calls;
    private final ClusterMonitor monitor;
    private final ClusterState cluster;
    private final VersionSequence versions;
    private final CopyBarriers copyBarriers;
    private final QueryBatcher batcher;
    private final QueryTracker tracker;
    private final UserLoads loads;
    private final ExecutionRecovery executionRecovery;
    private final VersionAnnouncer announcer;
    private final SliceResolver resolver;
    private final OfflineVersions offlineVersions;
    private final HubClocks hubClocks = new HubClocks();
    private final Catalog catalog;
    private final Planners planners;

    private final DispatchedWindow.Context dispatchContext;
    private final SchedulerReporter reporter;
    private final Map<Long, DispatchedWindow> openWindows = new LinkedHashMap<>();
    private final Map<Long, PendingQuery> pendingQueries = new ConcurrentHashMap<>();
    private long nextWindowId;

    /** The kind of window that takes free capacity first. The kinds alternate, so that neither starves the other. */
    private Window.Kind firstKind = Window.Kind.WARM;

    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    /**
     * What the scheduler needs from outside.
     *
     * @param warmExecutor plans the warm windows, and runs tasks one at a time, in order
     * @param coldExecutor the same for the cold windows
     * @param onClose stops the loop and the executors
     */
    record Environment(
            EventLoop loop,
            EventLoop controlLoop,
            Executor warmExecutor,
            Executor coldExecutor,
            HubCaller hubs,
            CopyOrderLog copyLog,
            RandomGenerator random,
            MeterRegistry metrics,
            Runnable onClose) {
        static Environment startThreads(HubCaller hubs, CopyOrderLog copyLog, MeterRegistry metrics) {
            ThreadEventLoop loop = new ThreadEventLoop("scheduler");
            ThreadEventLoop controlLoop = new ThreadEventLoop("cluster-controller");
            ThreadEventLoop warmLoop = new ThreadEventLoop("warm-planner");
            ThreadEventLoop coldLoop = new ThreadEventLoop("cold-planner");
            return new Environment(
                    loop, controlLoop, warmLoop, coldLoop, hubs, copyLog, new SecureRandom(), metrics, () -> {
                        warmLoop.close();
                        coldLoop.close();
                        controlLoop.close();
                        loop.close();
                    });
        }
    }

    WindowScheduler(
            long term, Membership membership, SchedulerOptions options, Planner planner, Environment environment) {
        this.term = term;
        this.environment = environment;
        loop = environment.loop;
        Topology topology = membership.getPlannedTopology();
        Events events = new Events();
        calls = new HubCalls(loop, environment.hubs);
        monitor = new ClusterMonitor(loop, environment.controlLoop, calls, topology, options.monitorOptions(), events);
        cluster = monitor;
        versions = new VersionSequence(loop, cluster.getClock(), options.versionInterval());
        versions.observeCommit(membership.getSitesVersion());
        copyBarriers = new CopyBarriers(loop, calls, cluster, versions, environment.copyLog);
        loads = new UserLoads(options.maxRunningQueries());
        batcher = new QueryBatcher(loop, options, loads, this::hasTentativeAttempts, this::closeWindowIfDue);
        catalog = planner.getCatalog();
        planners = new Planners(
                new PlannerQueue(
                        loop,
                        environment.warmExecutor,
                        new Planner(catalog, options.sharing()),
                        Window.Kind.WARM,
                        options),
                new PlannerQueue(loop, environment.coldExecutor, planner, Window.Kind.COLD, options));
        executionRecovery = new ExecutionRecovery(term, loop, calls);
        tracker = new QueryTracker(
                new RetryPolicy.Context(loop, cluster.getOutages(), versions, options.sharing()),
                membership,
                cluster,
                batcher,
                new KeyReader(calls, planners),
                executionRecovery,
                copyBarriers,
                environment.metrics);
        resolver = new SliceResolver(loop, calls, cluster, versions, tracker::getMembership, this::recordHubLoss);
        offlineVersions = new OfflineVersions(cluster);
        announcer = new VersionAnnouncer(loop, options, versions, cluster, resolver);

        dispatchContext = new DispatchedWindow.Context(
                term, options, loop, environment.random, calls, cluster, hubClocks, planners, events);
        reporter = new SchedulerReporter(loop, options, versions, cluster, tracker, environment.metrics);
        // Ids that start from the clock do not repeat those of an earlier scheduler.
        nextWindowId = loop.getEpochMicros();
        loop.execute(() -> {
            monitor.start();
            executionRecovery.listRuns(topology);
            runTick();
        });
    }

    @Override
    public CompletableFuture<Completion> execute(ScheduledQuery request) {
        PendingQuery query = new PendingQuery(request, loads, loop.getNanos());
        pendingQueries.put(request.queryId(), query);
        var _ = query.outcome.whenComplete((_, _) -> pendingQueries.remove(request.queryId(), query));
        if (closed.isDone()) {
            query.outcome.cancel(false);
        } else {
            loop.execute(() -> tracker.submit(query));
        }
        return query.outcome;
    }

    @Override
    public void expectRecoveredQueries() {
        loop.execute(batcher::shortenNextWindow);
    }

    @Override
    public void setRunningLimit(int queryCount) {
        loads.setRunningLimit(queryCount);
    }

    @Override
    public CompletableFuture<Boolean> reserveRawRowQuery(String userName) {
        CompletableFuture<Boolean> isAdmitted = new CompletableFuture<>();
        loop.execute(() -> tracker.getRawRowQuota().reserve(userName, isAdmitted));
        return isAdmitted.applyToEither(closed, Function.identity());
    }

    @Override
    public void updateMembership(Membership membership) {
        loop.execute(() -> {
            versions.observeCommit(membership.getSitesVersion());
            tracker.updateMembership(membership);
            monitor.setTopology(membership.getPlannedTopology());
        });
    }

    @Override
    public IntRanges getAwaitedSites(long queryId) {
        PendingQuery query = pendingQueries.get(queryId);
        if (query == null) {
            return IntRanges.EMPTY;
        }
        return query.getState() instanceof QueryState.WaitingForSites(IntRanges sites)
                ? sites
                : query.requiredSites.intersect(cluster.getOutages().getUnavailableSites());
    }

    @Override
    public int getBlockedQueryCount() {
        return (int) pendingQueries.values().stream()
                .filter(query -> query.getState().isBlocked())
                .count();
    }

    @Override
    public List<PlacedWindow.Summary> getWindows(long queryId) {
        return reporter.getWindows(queryId);
    }

    @Override
    public List<SavingsHistory.Sample> getSavings() {
        return reporter.getSavings();
    }

    @Override
    public Optional<WindowDetail> findWindowPlan(long windowId) {
        return reporter.findWindowPlan(windowId);
    }

    @Override
    public Map<String, ?> getStatus() {
        return reporter.getStatus();
    }

    @Override
    public List<ZoneStatus> getZones(Collection<String> unreachableCoordinators) {
        return ZoneStatus.describeZones(cluster.getStatus(), unreachableCoordinators);
    }

    @Override
    public void close() {
        closed.complete(true);
        reporter.close();
        loop.execute(() -> {
            monitor.close();
            calls.abandonAll();
            environment.onClose.run();
        });
        pendingQueries.values().forEach(query -> query.outcome.cancel(false));
    }

    private void runTick() {
        loop.schedule(TICK_INTERVAL, this::runTick);
        reporter.recordSavingsIfDue();
        copyBarriers.runStep(tracker.getMembership().topology().getSiteIds());
        announcer.runStep();
        tracker.getRawRowQuota().checkTimeouts();
        tracker.releaseSuspects();
        closeWindowIfDue();
    }

    private boolean hasTentativeAttempts() {
        return tracker.hasTentativeAttempts();
    }

    /** A due window keeps gathering while its planner is busy, no hub is live or too many attempts are running. */
    private void closeWindowIfDue() {
        if (batcher.isEmpty() || !cluster.isReady() || !executionRecovery.isReady()) {
            return;
        }
        startWindows(batcher.takeQueriesWithoutFragments(tracker.getRunningAttemptCount()), Window.Kind.COLD);
        if (cluster.awaitStatistics()) {
            return;
        }
        startWindows(batcher.takeDayQueries(tracker.getRunningAttemptCount()), Window.Kind.WARM);
        for (Window.Kind kind : List.of(firstKind, firstKind.getOther())) {
            if (!planners.getPlanner(kind).isBusy()) {
                startWindows(batcher.takeDueQueries(kind, false, tracker.getRunningAttemptCount()), kind);
                startWindows(batcher.takeDueQueries(kind, true, tracker.getRunningAttemptCount()), kind);
            }
        }
        if (!planners.cold().isBusy()) {
            startWindows(
                    batcher.takeEarly(tracker.getRawRowQuota().getAwaitedQueries(), tracker.getRunningAttemptCount()),
                    Window.Kind.COLD);
        }
    }

    private void startWindows(List<PendingQuery> queries, Window.Kind kind) {
        if (queries.isEmpty()) {
            return;
        }
        if (queries.stream()
                .map(query -> query.request.compiled())
                .anyMatch(query -> !query.fragments().isEmpty()
                        || !query.referenceColumns().isEmpty())) {
            announcer.recordDemand();
        }
        firstKind = kind.getOther();
        announcer.runStep();

        tracker.createWindows(queries, kind, isBurst(queries, kind)).stream()
                .map(this::prioritizeDayQueries)
                .forEach(window -> resolver.resolve(window, this::planWindow, tracker::failAttempt));
    }

    /** A window of a few day queries overtakes a burst, since many queries wait for each.  */
    private Window prioritizeDayQueries(Window window) {
        boolean overtakesBurst = !loads.isBurst(window.attempts().size())
                && window.attempts().stream()
                        .flatMap(attempt -> attempt.members.stream())
                        .allMatch(query -> query.stages.getCurrent().purpose() instanceof Stage.FindDays);
        return overtakesBurst ? window.withoutBurst() : window;
    }

    /**
     * A few queries that read no site also overtake their own user's burst. A burst of many users arrives as many small warm
     * windows, so those count together.
     */
    private boolean isBurst(List<PendingQuery> queries, Window.Kind kind) {
        boolean overtakesBurst = queries.stream()
                        .allMatch(query ->
                                query.stages.getCurrent().query().fragments().isEmpty())
                && !loads.isBurst(queries.size()
                        + countOpenQueries(placed -> placed.plan.fragments().isEmpty()));
        int queryCount = queries.size()
                + (kind == Window.Kind.WARM ? countOpenQueries(placed -> placed.kind == kind && !placed.isBurst) : 0);
        return !overtakesBurst
                && (loads.isBurst(queryCount)
                        || queries.stream()
                                .allMatch(query -> loads.isBurst(loads.getRunnableCount(query.request.userName()))));
    }

    private int countOpenQueries(Predicate<PlacedWindow> filter) {
        return openWindows.values().stream()
                .filter(window -> filter.test(window.placed))
                .mapToInt(window -> window.placed.plan.queries().size())
                .sum();
    }

    /** Records what an attempt reads, and ends it if an offline site has not reached its version. */
    private void checkSites(Attempt attempt) {
        attempt.hasReferenceLookup = attempt.hasReferenceLookup
                || attempt.slices.stream()
                        .filter(Attempt::readsData)
                        .flatMap(slice -> slice.definition().getReadColumns().keySet().stream())
                        .anyMatch(table -> catalog.getTable(table).isReference());
        IntRanges sites = attempt.getSites();
        attempt.members.forEach(query -> query.requiredSites = sites);
        if (attempt.key.explainMode() != ExplainMode.PLAN) {
            offlineVersions
                    .findFailure(attempt.getSourceSites(), attempt.key.version())
                    .ifPresent(failure -> tracker.applyDecision(attempt, new PlanDecision.Refuse(failure)));
        }
    }

    private void planWindow(Window resolved) {
        resolved.attempts().forEach(this::checkSites);
        Window window = resolved.withAttempts(resolved.attempts().stream()
                .filter(attempt -> !attempt.isFinished)
                .toList());
        if (window.attempts().isEmpty()) {
            recordReuse(window);
            return;
        }
        if (cluster.getLiveHubs().isEmpty()) {
            Failure failure = Failure.of(ErrorCode.CONNECTION_FAILURE, "No hub is reachable");
            window.attempts().forEach(attempt -> tracker.failAttempt(attempt, failure));
            return;
        }
        if (window.attempts().stream().allMatch(attempt -> attempt.slices.isEmpty())) {
            dispatchWindow(window, createPlanWithoutFragments(window));
            return;
        }
        Map<Attempt, QueryDemand> demands = new LinkedHashMap<>();
        window.attempts().forEach(attempt -> demands.put(attempt, attempt.toDemand()));
        planners.getPlanner(window.kind())
                .plan(
                        demands,
                        cluster.getView(),
                        cluster.getRetained(),
                        result -> applyPlan(window, result),
                        error -> bisectWindow(window, error));
    }

    private void applyPlan(Window window, PlannerQueue.Result result) {
        if (window.kind() == Window.Kind.WARM) {
            batcher.observeWarmWindow(
                    window.attempts().size(),
                    result.decisions().values().stream()
                            .filter(PlanDecision.NeedsTransfer.class::isInstance)
                            .count());
        }
        result.decisions().forEach(tracker::applyDecision);
        Window planned = window.withAttempts(window.attempts().stream()
                .filter(attempt -> !result.decisions().containsKey(attempt))
                .toList());
        result.plan().ifPresentOrElse(plan -> dispatchWindow(planned, plan), () -> recordReuse(planned));
        closeWindowIfDue();
    }

    /** Reports a window without attempts, if it has queries that reused those of earlier windows. */
    private void recordReuse(Window window) {
        if (!window.reusedQueryIds().isEmpty()) {
            WindowPlan plan = new WindowPlan(List.of(), List.of(), List.of(), Map.of());
            reporter.recordWindow(new PlacedWindow(nextWindowId++, window, plan, catalog, loop));
        }
    }

    /** Spreads the residuals over the hubs, without waiting for the planner, which a burst may occupy. */
    private WindowPlan createPlanWithoutFragments(Window window) {
        List<String> hubs = cluster.getLiveHubs();
        List<WindowPlan.QueryPlan> queries = window.attempts().stream()
                .map(attempt -> new WindowPlan.QueryPlan(
                        attempt.queryId, List.of(), hubs.get(Math.floorMod(attempt.queryId, hubs.size())), 0))
                .toList();
        return new WindowPlan(
                List.of(),
                List.of(),
                queries,
                hubs.stream().collect(Collectors.toMap(hub -> hub, _ -> IntRanges.EMPTY)));
    }

    /** Isolates a query that the planner cannot handle, so that it fails alone. */
    private void bisectWindow(Window window, Throwable error) {
        List<Attempt> attempts = window.attempts();
        LOG.error("Planning failed: query_count={}", attempts.size(), error);
        if (attempts.size() == 1) {
            tracker.failAttempt(attempts.getFirst(), Failure.from(error));
        } else {
            planWindow(window.withAttempts(attempts.subList(0, attempts.size() / 2)));
            planWindow(window.split(attempts.subList(attempts.size() / 2, attempts.size())));
        }
    }

    private void dispatchWindow(Window window, WindowPlan plan) {
        PlacedWindow placed = new PlacedWindow(nextWindowId++, window, plan, catalog, loop);
        if (window.attempts().getFirst().key.explainMode() == ExplainMode.PLAN) {
            window.attempts()
                    .forEach(attempt ->
                            tracker.completeExplain(attempt, ExplainText.createQuery(placed, attempt, null)));
            return;
        }
        DispatchedWindow dispatched;
        try {
            dispatched = new DispatchedWindow(dispatchContext, placed, window.attempts());
        } catch (UncheckedIOException e) {
            bisectWindow(window, e);
            return;
        }
        reporter.recordWindow(placed);
        window.attempts().forEach(tracker::markPlanned);
        openWindows.put(placed.windowId, dispatched);
        dispatched.start();
    }

    private void recordHubLoss(String hub, List<Attempt> resolvingAttempts) {
        Map<Attempt, Boolean> isMergedByAttempt = new LinkedHashMap<>();
        resolvingAttempts.forEach(attempt -> isMergedByAttempt.put(attempt, true));
        openWindows.values().forEach(window -> isMergedByAttempt.putAll(window.getAttemptsAt(hub)));
        tracker.recordHubLoss(hub, isMergedByAttempt);
    }

    private void failRun(PlacedWindow placed, Attempt attempt, Failure failure) {
        if (failure.code() == ErrorCode.CHECK_VIOLATION && failure.fragmentIndex() != Failure.NO_FRAGMENT) {
            planners.rejectDeterminedKeys(placed.plan
                    .sharedAggregates()
                    .get(placed.getSharedAggregateIndex(failure.fragmentIndex()))
                    .slice()
                    .definition());
        }
        tracker.failAttempt(attempt, failure);
    }

    private final class Events implements ClusterListener, DispatchedWindow.Listener {
        @Override
        public Heartbeat createHeartbeat(String hub, Heartbeat.Control control) {
            Stream<Long> windowIds = openWindows.values().stream()
                    .filter(window -> window.shouldStayOpenAt(hub))
                    .map(window -> window.placed.windowId);
            return new Heartbeat(
                    term,
                    Stream.concat(windowIds, executionRecovery.streamWindowIds())
                            .toList(),
                    nextWindowId,
                    announcer.getAnnouncedVersion(),
                    announcer.getSites(hub),
                    control,
                    copyBarriers.getExpectedRevision(hub));
        }

        @Override
        public boolean isBurstRunning() {
            return loads.isBurstRunning();
        }

        @Override
        public boolean isReplacedInOpenWindow(String hub) {
            return openWindows.values().stream().anyMatch(window -> window.hasReplaced(hub));
        }

        @Override
        public void onHeartbeatReply(String hub, Heartbeat.Reply reply) {
            hubClocks.addReading(hub, reply.clock(), loop.getNanos());
            offlineVersions.setHeadVersions(hub, reply.headVersions());
            copyBarriers.handleReport(hub, reply.copies());
            versions.observeCommit(reply.latestCommitVersion());
            reply.futureCommitVersions().values().forEach(versions::observeCommit);
        }

        @Override
        public void onSiteRecovered() {
            versions.expireVersions();
        }

        @Override
        public void onHubFailure(String hub, Failure failure) {
            tracker.handleHubFailure(hub);
            List.copyOf(openWindows.values()).forEach(window -> window.handleHubFailure(hub, failure));
        }

        @Override
        public void onReply(
                PlacedWindow placed, Attempt attempt, RunQuery.Reply reply, String resultId, long sentAtNanos) {
            switch (reply) {
                case RunQuery.Completed completed -> {
                    reporter.recordCompletion(placed, attempt);
                    tracker.completeAttempt(attempt, completed, resultId, sentAtNanos);
                    if (attempt.key.explainMode() == ExplainMode.ANALYZE) {
                        tracker.completeExplain(attempt, ExplainText.createQuery(placed, attempt, completed));
                    }
                }
                case RunQuery.Outdated outdated -> tracker.rerunAttempt(attempt, outdated.latestCommitVersion());
                case RunQuery.Failed failed -> failRun(placed, attempt, failed.failure());
            }
        }

        @Override
        public void onFailure(Attempt attempt, Failure failure) {
            tracker.failAttempt(attempt, failure);
        }

        @Override
        public void onHubLost(String hub) {
            recordHubLoss(hub, List.of());
        }

        @Override
        public void onClosed(DispatchedWindow window) {
            openWindows.remove(window.placed.windowId);
        }
    }
}
