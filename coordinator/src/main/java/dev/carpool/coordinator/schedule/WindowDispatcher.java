package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.IndependentSteps;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.planner.QueryDemand;
import dev.carpool.protocol.CostReport;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.RunQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans resolved windows, dispatches them to the hubs, and passes their replies to the {@link QueryTracker}. */
final class WindowDispatcher implements DispatchedWindow.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(WindowDispatcher.class);

    private final Catalog catalog;
    private final QueryBatcher batcher;
    private final QueryTracker tracker;
    private final OfflineVersions offlineVersions;
    private final SchedulerReporter reporter;
    private final Runnable onPlanned;
    private final DispatchedWindow.Context context;
    private final EventLoop loop;
    private final ClusterState cluster;
    private final Planners planners;
    private final Map<Long, DispatchedWindow> openWindows = new LinkedHashMap<>();
    private long nextWindowId;

    WindowDispatcher(
            Function<DispatchedWindow.Listener, DispatchedWindow.Context> createContext,
            Catalog catalog,
            QueryBatcher batcher,
            QueryTracker tracker,
            OfflineVersions offlineVersions,
            SchedulerReporter reporter,
            Runnable onPlanned) {
        this.catalog = catalog;
        this.batcher = batcher;
        this.tracker = tracker;
        this.offlineVersions = offlineVersions;
        this.reporter = reporter;
        this.onPlanned = onPlanned;
        context = createContext.apply(this);
        loop = context.loop();
        cluster = context.cluster();
        planners = context.planners();
        // Ids that start from the clock do not repeat those of an earlier scheduler.
        nextWindowId = loop.getEpochMicros();
    }

    void planWindow(Window resolved) {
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
        planners.getPlanner(window.kind(), window.isPast())
                .plan(
                        demands,
                        window.isPast() ? cluster.getView().withoutHeldColumns() : cluster.getView(),
                        window.isPast() ? List.of() : cluster.getRetained(),
                        result -> tracker.runWindowStep(window, () -> applyPlan(window, result)),
                        error -> tracker.failWindow(window, error));
    }

    int countOpenQueries(Predicate<PlacedWindow> filter) {
        return openWindows.values().stream()
                .filter(window -> filter.test(window.placed))
                .mapToInt(window -> window.placed.plan.queries().size())
                .sum();
    }

    void recordHubLoss(String hub, List<Attempt> resolvingAttempts) {
        Map<Attempt, Boolean> isMergedByAttempt = new LinkedHashMap<>();
        resolvingAttempts.forEach(attempt -> isMergedByAttempt.put(attempt, true));
        openWindows.values().forEach(window -> isMergedByAttempt.putAll(window.getAttemptsAt(hub)));
        tracker.recordHubLoss(hub, isMergedByAttempt);
    }

    void chargeCosts(String hub, CostReport report) {
        Optional.ofNullable(openWindows.get(report.windowId())).ifPresent(window -> window.chargeCosts(hub, report));
    }

    long getNextWindowId() {
        return nextWindowId;
    }

    Stream<Long> streamOpenWindowIds(String hub) {
        return openWindows.values().stream()
                .filter(window -> window.shouldStayOpenAt(hub))
                .map(window -> window.placed.windowId);
    }

    boolean isReplacedInOpenWindow(String hub) {
        return openWindows.values().stream().anyMatch(window -> window.hasReplaced(hub));
    }

    void handleHubFailure(String hub, Failure failure) {
        IndependentSteps.runForEach(List.copyOf(openWindows.values()), window -> window.handleHubFailure(hub, failure));
    }

    @Override
    public void onReply(PlacedWindow placed, Attempt attempt, RunQuery.Reply reply, String resultId, long sentAtNanos) {
        List<PendingQuery> members = List.copyOf(attempt.members);
        try {
            applyReply(placed, attempt, reply, resultId, sentAtNanos);
        } catch (RuntimeException | StackOverflowError e) {
            // The attempt may have ended already, so only its queries can be reached.
            LOG.error("Cannot apply a hub's reply: query_id={}", attempt.queryId, e);
            members.forEach(query -> query.outcome.completeExceptionally(CarpoolException.from(e)));
        }
    }

    private void applyReply(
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
    public void onFailure(Attempt attempt, Failure failure, int suspectCount) {
        tracker.failAttempt(attempt, failure, suspectCount);
    }

    @Override
    public void onHubLost(String hub) {
        recordHubLoss(hub, List.of());
    }

    @Override
    public void onClosed(DispatchedWindow window) {
        openWindows.remove(window.placed.windowId);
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

    private void applyPlan(Window window, PlannerQueue.Result result) {
        if (window.kind() == Window.Kind.WARM && !window.isPast()) {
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
        // The plan may have run inside the call that closed its window.
        loop.execute(onPlanned);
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

    private void dispatchWindow(Window window, WindowPlan plan) {
        PlacedWindow placed = new PlacedWindow(nextWindowId++, window, plan, catalog, loop);
        if (window.attempts().getFirst().key.explainMode() == ExplainMode.PLAN) {
            window.attempts()
                    .forEach(attempt ->
                            tracker.completeExplain(attempt, ExplainText.createQuery(placed, attempt, null)));
            return;
        }
        DispatchedWindow dispatched = new DispatchedWindow(context, placed, window.attempts());
        reporter.recordWindow(placed);
        window.attempts().forEach(tracker::markPlanned);
        openWindows.put(placed.windowId, dispatched);
        batcher.observeDispatch(dispatched.getHubCount());
        dispatched.start();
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
}
