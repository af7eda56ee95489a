package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterListener;
import dev.carpool.coordinator.cluster.ClusterMonitor;
import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.cluster.ZoneStatus;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.coordinator.loop.IndependentSteps;
import dev.carpool.coordinator.loop.ThreadEventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.Topology;
import dev.carpool.planner.Planner;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubCaller;
import io.micrometer.core.instrument.MeterRegistry;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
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
    private final OfflineVersions offlineVersions;
    private final HubClocks hubClocks = new HubClocks();
    private final WindowStarter starter;
    private final WindowDispatcher dispatcher;
    private final SchedulerReporter reporter;
    private final Map<Long, PendingQuery> pendingQueries = new ConcurrentHashMap<>();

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
        calls = new HubCalls(loop, environment.hubs);
        monitor = new ClusterMonitor(
                loop, environment.controlLoop, calls, topology, options.monitorOptions(), new ClusterEvents());
        cluster = monitor;
        versions = new VersionSequence(loop, cluster.getClock(), options.versionInterval());
        versions.observeCommit(membership.getSitesVersion());
        copyBarriers = new CopyBarriers(loop, calls, cluster, versions, environment.copyLog);
        loads = new UserLoads(options.maxRunningQueries(), loop::getNanos);
        batcher = new QueryBatcher(loop, options, loads, this::hasTentativeAttempts, this::closeWindowIfDue);
        Catalog catalog = planner.getCatalog();
        Planners planners = new Planners(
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
        offlineVersions = new OfflineVersions(cluster, options.siteHistory());
        reporter = new SchedulerReporter(loop, options, versions, cluster, tracker, environment.metrics);
        dispatcher = new WindowDispatcher(
                listener -> new DispatchedWindow.Context(
                        term, options, loop, environment.random, calls, cluster, hubClocks, planners, listener),
                catalog,
                batcher,
                tracker,
                offlineVersions,
                reporter,
                this::closeWindowIfDue);
        SliceResolver resolver =
                new SliceResolver(loop, calls, cluster, versions, tracker::getMembership, dispatcher::recordHubLoss);
        announcer = new VersionAnnouncer(loop, options, versions, cluster, resolver, offlineVersions);
        starter = new WindowStarter(
                cluster, batcher, loads, tracker, executionRecovery, announcer, resolver, planners, dispatcher);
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
    public OptionalLong findVersionMicros() {
        return cluster.getClock().findVersionMicros();
    }

    @Override
    public Duration getClockLead() {
        return cluster.getClock().getLead();
    }

    @Override
    public void requireVersion(long minVersion) {
        loop.execute(() -> versions.requireVersion(minVersion));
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
            monitor.getOutages().recordMembershipChange(loop.getNanos());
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
    public Usage getUsage(long queryId) {
        PendingQuery query = pendingQueries.get(queryId);
        return query == null ? Usage.NONE : query.request.meter().getUsage();
    }

    @Override
    public Map<String, Double> getRelativeCosts() {
        return loads.costs.getRelativeCosts();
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

    /** Logs what the old queries wait for, once in each interval from now on. */
    void scheduleStallLog() {
        loop.schedule(StalledQueries.INTERVAL, () -> {
            scheduleStallLog();
            StalledQueries.describeQueries(pendingQueries.values(), loop.getNanos())
                    .ifPresent(description -> LOG.info("Queries are unfinished: {}", description));
        });
    }

    private void runTick() {
        loop.schedule(TICK_INTERVAL, this::runTick);
        IndependentSteps.runAll(
                reporter::recordSavingsIfDue,
                () -> copyBarriers.runStep(tracker.getMembership().topology().getSiteIds()),
                announcer::runStep,
                tracker.getRawRowQuota()::checkTimeouts,
                tracker::releaseSuspects,
                this::closeWindowIfDue);
    }

    private boolean hasTentativeAttempts() {
        return tracker.hasTentativeAttempts();
    }

    private void closeWindowIfDue() {
        starter.closeWindowIfDue();
    }

    private final class ClusterEvents implements ClusterListener {
        @Override
        public Heartbeat createHeartbeat(String hub, Heartbeat.Control control) {
            return new Heartbeat(
                    term,
                    Stream.concat(dispatcher.streamOpenWindowIds(hub), executionRecovery.streamWindowIds())
                            .toList(),
                    dispatcher.getNextWindowId(),
                    announcer.getAnnouncedVersion(),
                    announcer.getSites(hub),
                    control.withHeldVersions(offlineVersions.getHeldVersions(loop.getNanos())),
                    copyBarriers.getExpectedRevision(hub));
        }

        @Override
        public boolean isBurstRunning() {
            return loads.isBurstRunning();
        }

        @Override
        public boolean isReplacedInOpenWindow(String hub) {
            return dispatcher.isReplacedInOpenWindow(hub);
        }

        @Override
        public void onHeartbeatReply(String hub, Heartbeat.Reply reply) {
            reply.costs().forEach(report -> dispatcher.chargeCosts(hub, report));
            hubClocks.addReading(hub, reply.clock(), loop.getNanos());
            offlineVersions.setHeadVersions(hub, reply.headVersions());
            copyBarriers.handleReport(hub, reply.copies());
            versions.observeCommit(reply.latestCommitVersion());
            reply.futureCommitVersions().values().forEach(versions::observeCommit);
            versions.observeReferenceCommit(reply.referenceCommitVersion());
        }

        @Override
        public void onSiteRecovered() {
            versions.expireVersions();
        }

        @Override
        public void onHubFailure(String hub, Failure failure) {
            IndependentSteps.runAll(
                    () -> tracker.handleHubFailure(hub), () -> dispatcher.handleHubFailure(hub, failure));
        }
    }
}
