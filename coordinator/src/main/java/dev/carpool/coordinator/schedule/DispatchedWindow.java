package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.core.query.WindowPlan.QueryPlan;
import dev.carpool.protocol.AwaitOutcomes;
import dev.carpool.protocol.CostReport;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ResultPage;
import dev.carpool.protocol.RunQuery;
import dev.carpool.protocol.RunTasks;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A window while the hubs execute it. Each hub gets its tasks in one request, and each attempt ends on its own.
 *
 * <p>A failed hub does not end an attempt. Its sites go to other hubs, which compute the partial results that it had
 * not delivered, and the residuals that it was to merge start again elsewhere, on the same plan and version.
 */
final class DispatchedWindow implements Attempt.Execution {
    private static final Logger LOG = LoggerFactory.getLogger(DispatchedWindow.class);

    /** A query whose inputs arrive with an older snapshot runs again at a newer version. */
    private static final Duration RERUN_AGE = Duration.ofSeconds(45);

    private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(60);

    private static final int MAX_REPLICA_CANDIDATES = 3;

    final PlacedWindow placed;

    private final Context context;
    private final Map<Attempt, Run> runs = new LinkedHashMap<>();
    private final FragmentDistribution fragments;
    private final WindowReleases releases;
    private final WindowCosts costs;
    private final long dispatchedAtNanos;

    /** The sites that each hub of an attempt read at the dispatch. */
    private final Map<String, IntRanges> initialAssignment = new TreeMap<>();

    /** The sites that each hub reads now. */
    private final Map<String, IntRanges> siteAssignment;

    /** For each hub that has failed during this window, where its sites went. Such a hub gets no work of this window again. */
    private final Map<String, Map<String, IntRanges>> replacements = new TreeMap<>();

    /** The hubs that have been sent tasks, and have not failed. */
    private final Map<String, HubTasks> tasksByHub = new TreeMap<>();

    /** The encoded groups for the hubs' next requests. */
    private Map<String, List<byte[]>> unsentGroups;

    /**
     * Whether a query is sent only after its hubs have acknowledged their fragments. It is set once a query has lost a hub, so that the
     * {@link PoisonQueryDetector} does not count a hub that had ended before the query arrived.
     */
    private boolean awaitsAcknowledgements;

    /** What the windows of one scheduler share. */
    record Context(
            long term,
            SchedulerOptions options,
            EventLoop loop,
            RandomGenerator random,
            HubCalls calls,
            ClusterState cluster,
            HubClocks clocks,
            Planners planners,
            Listener listener) {}

    /** Receives the end of each attempt that was not cancelled, and then of the window. */
    interface Listener {
        void onReply(
                PlacedWindow window, Attempt attempt, RunQuery.Reply reply, String resultId, long dispatchedAtNanos);

        /** Any of suspectCount attempts may have caused the failure. */
        void onFailure(Attempt attempt, Failure failure, int suspectCount);

        /** The hub may have crashed. Its runs have not been moved yet. */
        void onHubLost(String hub);

        void onClosed(DispatchedWindow window);
    }

    private static final class Run {
        final Attempt attempt;
        final QueryPlan plan;
        final List<RunQuery.Input> inputs = new ArrayList<>();
        final IntRanges sites;
        final Set<String> hubs = new LinkedHashSet<>();
        String mergeHub;
        List<String> replicaHubs = List.of();

        /** Null until the run has been sent to its present merge hub. */
        @Nullable
        String resultId;

        Run(Attempt attempt, QueryPlan plan) {
            this.attempt = attempt;
            this.plan = plan;
            sites = attempt.getSites();
            mergeHub = attempt.members.stream()
                    .flatMap(query -> Stream.ofNullable(query.quarantineHub))
                    .findFirst()
                    .orElse(plan.mergeHub());
        }
    }

    /** What the leader awaits from one hub. */
    private static final class HubTasks {
        final Map<String, Run> runsByResultId = new LinkedHashMap<>();

        /** The outstanding calls that return outcomes. */
        int awaitingCallCount;

        /** The number of replacements that the hub has acknowledged; -1 before its first acknowledgement. */
        int knownReplacementCount = -1;
    }

    /** Throws if a definition cannot be encoded. It has then changed no attempt. */
    DispatchedWindow(Context context, PlacedWindow placed, List<Attempt> attempts) {
        this.context = context;
        this.placed = placed;
        dispatchedAtNanos = context.loop.getNanos();
        siteAssignment = new TreeMap<>(placed.plan.siteAssignment());
        fragments = new FragmentDistribution(placed.createFragmentGroups());
        costs = new WindowCosts(placed, attempts);
        releases = new WindowReleases(context, placed, tasksByHub::keySet, () -> context.listener.onClosed(this));
        for (Attempt attempt : attempts) {
            Run run = createRun(attempt);
            runs.put(attempt, run);
            awaitsAcknowledgements |= attempt.members.stream().anyMatch(query -> !query.hubLosses.isEmpty());
            run.hubs.forEach(hub -> initialAssignment.put(hub, siteAssignment.getOrDefault(hub, IntRanges.EMPTY)));
        }
        unsentGroups = takeUnsentGroups();
    }

    void start() {
        for (Run run : List.copyOf(runs.values())) {
            run.attempt.execution = this;
            run.attempt.unsharedBytes = run.plan.unsharedBytes();
            if (run.attempt.isFinished) {
                release(run.attempt);
            }
        }
        checkAssignment();
        for (String hub : initialAssignment.keySet()) {
            if (!context.cluster.isLive(hub)) {
                replaceHub(hub, Failure.of(ErrorCode.CONNECTION_FAILURE, "Hub is unreachable: hub=" + hub));
            }
        }
        sendTasks();
    }

    void chargeCosts(String hub, CostReport report) {
        costs.chargeSharedCosts(report);
        HubTasks tasks = tasksByHub.get(hub);
        report.byResultId()
                .forEach((resultId, cost) -> Optional.ofNullable(
                                tasks == null ? null : tasks.runsByResultId.get(resultId))
                        .ifPresent(run -> run.attempt.chargeReportedCost(cost)));
    }

    int getHubCount() {
        return initialAssignment.size();
    }

    boolean hasReplaced(String hub) {
        return replacements.containsKey(hub);
    }

    /** A replaced hub would go on with the transfers that its standbys repeat, so it closes the window once no hub reads from it. */
    boolean shouldStayOpenAt(String hub) {
        return !hasReplaced(hub) || !tasksByHub.values().stream().allMatch(this::isInformed);
    }

    /** Returns the started attempts in which a hub takes part, each with whether it is their merge hub. */
    Map<Attempt, Boolean> getAttemptsAt(String hub) {
        Map<Attempt, Boolean> isMergedByAttempt = new LinkedHashMap<>();
        runs.forEach((attempt, run) -> {
            if (run.resultId != null && !attempt.isFinished && run.hubs.contains(hub)) {
                isMergedByAttempt.put(attempt, run.mergeHub.equals(hub));
            }
        });
        return isMergedByAttempt;
    }

    /** Moves a hub's sites and residuals to other hubs. If none is left, the attempts fail. */
    void handleHubFailure(String hub, Failure failure) {
        if (hasReplaced(hub)) {
            return;
        }
        runStep(() -> {
            if (failure.code() == ErrorCode.CONNECTION_FAILURE
                    && !getAttemptsAt(hub).isEmpty()) {
                context.listener.onHubLost(hub);
            }
            replaceHub(hub, failure);
            sendTasks();
        });
    }

    @Override
    public void cancel(Attempt attempt) {
        Run run = runs.get(attempt);
        HubTasks tasks = run == null ? null : tasksByHub.get(run.mergeHub);
        if (run != null && run.resultId != null && tasks != null && tasks.runsByResultId.remove(run.resultId) != null) {
            releases.cancelQuery(run.mergeHub, run.resultId);
        }
    }

    @Override
    public void release(Attempt attempt) {
        Run run = runs.remove(attempt);
        if (run != null) {
            releases.releaseQuery(run.plan, attempt.result != null);
        }
    }

    @Override
    public String describeRun(Attempt attempt) {
        Run run = runs.get(attempt);
        return run == null
                ? "window_id=" + placed.windowId
                : "window_id=%d, kind=%s, merge_hub=%s, result_id=%s, replaced_hubs=%s"
                        .formatted(placed.windowId, placed.kind, run.mergeHub, run.resultId, replacements.keySet());
    }

    private void replaceHub(String hub, Failure failure) {
        tasksByHub.remove(hub);
        awaitsAcknowledgements = true;
        Map<String, IntRanges> replacement = replacements.computeIfAbsent(hub, _ -> new TreeMap<>());
        Map<String, IntRanges> candidates = context.cluster
                .getShardAssignment()
                .withoutHubs(replacements.keySet())
                .getSitesByHub();
        if (candidates.isEmpty()) {
            failRuns(_ -> true, failure);
            return;
        }
        IntRanges movedSites = Objects.requireNonNullElse(siteAssignment.remove(hub), IntRanges.EMPTY);
        candidates.forEach((candidate, sites) -> {
            if (sites.intersects(movedSites)) {
                replacement.put(candidate, sites.intersect(movedSites));
                siteAssignment.merge(candidate, sites.intersect(movedSites), IntRanges::union);
            }
        });
        checkAssignment();
        List<String> mergeHubs = List.copyOf(candidates.keySet());
        runs.forEach((attempt, run) -> {
            if (run.mergeHub.equals(hub)
                    || (run.replicaHubs.contains(hub)
                            && run.replicaHubs.stream().noneMatch(context.cluster::isLive))) {
                cancel(attempt);
                run.resultId = null;
                run.mergeHub = mergeHubs.get(context.random.nextInt(mergeHubs.size()));
            }
            updateHubs(run);
        });
    }

    private Run createRun(Attempt attempt) {
        Run run = new Run(attempt, placed.getQueryPlan(attempt.queryId));
        updateHubs(run);
        run.inputs.addAll(attempt.createInputs(run.plan));
        return run;
    }

    private void updateHubs(Run run) {
        run.hubs.clear();
        run.hubs.add(run.mergeHub);
        siteAssignment.forEach((hub, sites) -> {
            if (sites.intersects(run.sites)) {
                run.hubs.add(hub);
            }
        });
    }

    /** Fails each attempt unless exactly one hub reads each of its sites. */
    private void checkAssignment() {
        IntRanges assigned = IntRanges.unionAll(siteAssignment.values());
        boolean isDisjoint =
                siteAssignment.values().stream().mapToLong(IntRanges::getSize).sum() == assigned.getSize();
        failRuns(
                run -> !isDisjoint || !assigned.containsAll(run.sites),
                Failure.of(
                        ErrorCode.INTERNAL_ERROR, "Site assignment is not a partition: window_id=" + placed.windowId));
    }

    /** Returns the groups that the hubs of the unfinished attempts lack. */
    private Map<String, List<byte[]>> takeUnsentGroups() {
        for (Run run : runs.values()) {
            for (int fragmentIndex : run.attempt.isFinished ? List.<Integer>of() : run.plan.getFragmentIndexes()) {
                int sharedAggregateIndex = placed.getSharedAggregateIndex(fragmentIndex);
                run.hubs.forEach(hub -> fragments.requireGroup(hub, sharedAggregateIndex));
            }
        }
        return fragments.takeUnsentGroups();
    }

    /** Sends each hub the fragments that it lacks and the replacements, and its queries unless they await acknowledgements. */
    private void sendTasks() {
        if (!replacements.isEmpty()) {
            takeUnsentGroups()
                    .forEach((hub, groups) -> unsentGroups
                            .computeIfAbsent(hub, _ -> new ArrayList<>())
                            .addAll(groups));
        }
        for (Run run : runs.values()) {
            if (!run.attempt.isFinished) {
                run.hubs.forEach(hub -> tasksByHub.computeIfAbsent(hub, _ -> new HubTasks()));
            }
        }
        Map<String, List<RunQuery>> queriesByHub = takeReadyQueries();
        tasksByHub.forEach((hub, tasks) -> sendRequest(
                hub, tasks, unsentGroups.getOrDefault(hub, List.of()), queriesByHub.getOrDefault(hub, List.of())));
        unsentGroups = new HashMap<>();
    }

    /** Returns the unsent queries that may start, by merge hub. */
    private Map<String, List<RunQuery>> takeReadyQueries() {
        Map<String, List<RunQuery>> queriesByHub = new TreeMap<>();
        for (Run run : runs.values()) {
            if (run.resultId == null
                    && !run.attempt.isFinished
                    && (!awaitsAcknowledgements || run.hubs.stream().allMatch(hub -> isInformed(getTasks(hub))))) {
                RunQuery query = createQuery(run);
                run.resultId = query.resultId();
                getTasks(run.mergeHub).runsByResultId.put(query.resultId(), run);
                queriesByHub
                        .computeIfAbsent(run.mergeHub, _ -> new ArrayList<>())
                        .add(query);
            }
        }
        return queriesByHub;
    }

    private void handleAcknowledgement(HubTasks tasks, int replacementCount) {
        tasks.knownReplacementCount = Math.max(tasks.knownReplacementCount, replacementCount);
        if (awaitsAcknowledgements) {
            takeReadyQueries().forEach((hub, queries) -> sendRequest(hub, getTasks(hub), List.of(), queries));
        }
    }

    private boolean isInformed(HubTasks tasks) {
        return tasks.knownReplacementCount == replacements.size();
    }

    private HubTasks getTasks(String hub) {
        return Objects.requireNonNull(tasksByHub.get(hub));
    }

    private void sendRequest(String hub, HubTasks tasks, List<byte[]> groups, List<RunQuery> queries) {
        Map<String, Attempt> attemptsByResultId = new HashMap<>();
        queries.forEach(query -> attemptsByResultId.put(
                query.resultId(), Objects.requireNonNull(tasks.runsByResultId.get(query.resultId())).attempt));
        RunTasks request = new RunTasks(
                context.term,
                placed.windowId,
                placed.version,
                placed.isPast,
                placed.isBurst,
                context.loop.getNanos() - dispatchedAtNanos,
                context.clocks.findLowerBound(hub, dispatchedAtNanos).orElse(null),
                initialAssignment,
                new TreeMap<>(replacements),
                groups,
                queries,
                costs.getShares(attemptsByResultId, !groups.isEmpty()));
        if (queries.isEmpty()) {
            context.calls.send(
                    hub,
                    HubMethods.RUN_TASKS,
                    request,
                    CONTROL_TIMEOUT,
                    _ -> runStep(() ->
                            handleAcknowledgement(tasks, request.replacements().size())),
                    failure -> handleCallFailure(hub, failure));
        } else {
            awaitOutcomes(hub, tasks, HubMethods.RUN_TASKS, request);
        }
    }

    /** Keeps a call outstanding for as long as the hub has a query without an outcome. */
    private <Q> void awaitOutcomes(String hub, HubTasks tasks, RpcMethod<Q, RunTasks.Reply> method, Q request) {
        tasks.awaitingCallCount++;
        context.calls.send(
                hub,
                method,
                request,
                HubCalls.LONG_TIMEOUT,
                reply -> {
                    tasks.awaitingCallCount--;
                    if (!hasReplaced(hub)) {
                        runStep(() -> applyOutcomes(hub, tasks, reply));
                    }
                },
                failure -> {
                    tasks.awaitingCallCount--;
                    handleCallFailure(hub, failure);
                });
    }

    private void applyOutcomes(String hub, HubTasks tasks, RunTasks.Reply reply) {
        Map<String, Run> finished = new TreeMap<>();
        for (String resultId : reply.outcomes().keySet()) {
            Optional.ofNullable(tasks.runsByResultId.remove(resultId)).ifPresent(run -> finished.put(resultId, run));
        }
        if (tasks.awaitingCallCount == 0 && !tasks.runsByResultId.isEmpty()) {
            awaitOutcomes(hub, tasks, HubMethods.AWAIT_OUTCOMES, new AwaitOutcomes(context.term, placed.windowId));
        }
        finished.forEach((resultId, run) -> {
            RunQuery.Reply outcome = Objects.requireNonNull(reply.outcomes().get(resultId));
            releases.observeOutcome(outcome);
            if (!run.attempt.isFinished) {
                context.listener.onReply(placed, run.attempt, outcome, resultId, dispatchedAtNanos);
            }
        });
    }

    /** A hub that is unreachable or has lost the window has failed for this window, even if it answers its next heartbeat. */
    private void handleCallFailure(String hub, Failure failure) {
        if (hasReplaced(hub)) {
            return;
        }
        if (failure.code() == ErrorCode.CONNECTION_FAILURE || failure.code() == ErrorCode.CANNOT_CONNECT_NOW) {
            handleHubFailure(hub, failure);
        } else {
            failRuns(run -> run.hubs.contains(hub), failure);
        }
    }

    private RunQuery createQuery(Run run) {
        Attempt attempt = run.attempt;
        run.replicaHubs = context.cluster.getResultReplicas(run.mergeHub, context.random).stream()
                .limit(MAX_REPLICA_CANDIDATES)
                .toList();

        String resultId = ResultPage.createResultId(
                context.random, context.cluster.getClock().getHubEpochMicros() / 1_000_000);
        CompiledQuery compiled = attempt.key.compiled();
        // Without retention a second attempt would repeat the transfers, and be just as old when they end.
        RunQuery.AgeLimit ageLimit = new RunQuery.AgeLimit(
                dispatchedAtNanos - attempt.completeAtNanos,
                RERUN_AGE.toNanos(),
                context.options.sharing() == SharingMode.FULL);
        return new RunQuery(
                context.term,
                placed.windowId,
                resultId,
                run.inputs,
                SiteExclusion.insertSites(compiled.residualSql(), attempt.key.excludedSites()),
                compiled.columns().size(),
                attempt.key.maxResultMib(),
                compiled.referenceColumns(),
                run.replicaHubs,
                attempt.key.allowsRerun() ? ageLimit : null,
                findPartitioning(compiled, run),
                attempt.createHandover(dispatchedAtNanos));
    }

    /** The merge hub decides from the actual aggregate rows. A query with small estimates saves sending steps that gain only on several hubs. */
    private RunQuery.@Nullable Partitioning findPartitioning(CompiledQuery compiled, Run run) {
        long minAggregateRowCount = context.options.minPartitionedAggregateRows();
        return compiled.partitioning() == null
                        || (!compiled.partitioning().gainsOnOneHub()
                                && (run.hubs.size() < 2 || run.plan.unsharedBytes() < minAggregateRowCount / 4))
                ? null
                : new RunQuery.Partitioning(
                        insertExcludedSites(compiled.partitioning(), run.attempt), minAggregateRowCount);
    }

    /** No step reads {@code excluded_sites()}, since it is volatile. */
    private static PartitionedResidual insertExcludedSites(PartitionedResidual residual, Attempt attempt) {
        return new PartitionedResidual(
                residual.steps(),
                SiteExclusion.insertSites(residual.finalSql(), attempt.key.excludedSites()),
                residual.finalFragmentIndexes());
    }

    /** After an exception it is unknown which calls are outstanding, so the unfinished attempts run again, in smaller windows. */
    private void runStep(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | StackOverflowError e) {
            LOG.error("Window failed: window_id={}", placed.windowId, e);
            failRuns(_ -> true, Failure.from(e));
        }
    }

    private void failRuns(Predicate<Run> isAffected, Failure failure) {
        runs.entrySet().stream()
                .filter(entry -> !entry.getKey().isFinished && isAffected.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(attempt -> context.listener.onFailure(
                        attempt, failure, placed.plan.queries().size()));
    }
}
