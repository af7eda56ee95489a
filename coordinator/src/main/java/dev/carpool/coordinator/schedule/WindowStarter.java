package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.IndependentSteps;
import java.util.List;
import java.util.stream.Collectors;

/** Closes the windows that are due, and starts the resolution of their filters. */
final class WindowStarter {
    private final ClusterState cluster;
    private final QueryBatcher batcher;
    private final UserLoads loads;
    private final QueryTracker tracker;
    private final ExecutionRecovery executionRecovery;
    private final VersionAnnouncer announcer;
    private final SliceResolver resolver;
    private final Planners planners;
    private final WindowDispatcher dispatcher;

    /** The kind of window that takes free capacity first. The kinds alternate, so that neither starves the other. */
    private Window.Kind firstKind = Window.Kind.WARM;

    WindowStarter(
            ClusterState cluster,
            QueryBatcher batcher,
            UserLoads loads,
            QueryTracker tracker,
            ExecutionRecovery executionRecovery,
            VersionAnnouncer announcer,
            SliceResolver resolver,
            Planners planners,
            WindowDispatcher dispatcher) {
        this.cluster = cluster;
        this.batcher = batcher;
        this.loads = loads;
        this.tracker = tracker;
        this.executionRecovery = executionRecovery;
        this.announcer = announcer;
        this.resolver = resolver;
        this.planners = planners;
        this.dispatcher = dispatcher;
    }

    /** A due window keeps gathering while its planner is busy, no hub is live or too many attempts are running. */
    void closeWindowIfDue() {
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
                // Another user's burst shares no transfer with a flood, for whose queue it would wait.
                batcher.takeDueQueries(kind, true, tracker.getRunningAttemptCount()).stream()
                        .collect(Collectors.partitioningBy(query -> loads.isFlooding(query.request.userName())))
                        .values()
                        .forEach(queries -> startWindows(queries, kind));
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
        // The queries have left the batcher, so nothing else would start them.
        IndependentSteps.runAll(announcer::runStep, () -> resolveWindows(queries, kind));
    }

    private void resolveWindows(List<PendingQuery> queries, Window.Kind kind) {
        tracker.getWindowBuilder().createWindows(queries, kind, isBurst(queries, kind)).stream()
                .map(this::prioritizeDayQueries)
                .forEach(window -> tracker.runWindowStep(
                        window,
                        () -> resolver.resolve(
                                window,
                                resolved -> tracker.runWindowStep(resolved, () -> dispatcher.planWindow(resolved)),
                                tracker::failAttempt)));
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
                        + dispatcher.countOpenQueries(
                                placed -> placed.plan.fragments().isEmpty()));
        int queryCount = queries.size()
                + (kind == Window.Kind.WARM
                        ? dispatcher.countOpenQueries(placed -> placed.kind == kind && !placed.isBurst)
                        : 0);
        return !overtakesBurst
                && (loads.isBurst(queryCount)
                        || queries.stream()
                                .allMatch(query -> loads.isBurst(loads.getRunnableCount(query.request.userName()))));
    }
}
