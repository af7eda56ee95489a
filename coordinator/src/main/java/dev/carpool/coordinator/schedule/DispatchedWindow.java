package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.query.WindowPlan.QueryPlan;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.ReassignSites;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.ResultPage;
import dev.carpool.protocol.RunQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A window while the hubs execute it. Each attempt starts once its own hubs have opened the window and ends on its
 * own. A fragment or a shared aggregate is released when its last attempt is.
 *
 * <p>A failed hub does not end an attempt. Its sites go to other hubs, which compute the partial results that it had
 * not delivered, and the residuals that it was to merge start again elsewhere, on the same plan and version.
 */
final class DispatchedWindow implements Attempt.Execution {
    /** A query whose inputs arrive with an older snapshot runs again at a newer version. */
    private static final Duration RERUN_AGE = Duration.ofSeconds(45);

    /** Releases within this interval travel in one message. */
    private static final Duration RELEASE_DELAY = Duration.ofMillis(250);

    /** The last release waits only until the answer has been committed and read, with which it would compete. */
    private static final Duration LAST_RELEASE_DELAY = Duration.ofMillis(20);

    private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_REPLICA_CANDIDATES = 3;

    final PlacedWindow placed;

    private final Context context;
    private final Map<Attempt, Run> runs = new LinkedHashMap<>();
    private final OpenWindow openRequest;

    /** The sites that each hub reads now. */
    private final Map<String, IntRanges> siteAssignment;

    /** For each hub that has failed during this window, where its sites went. Such a hub gets no work of this window again. */
    private final Map<String, Map<String, IntRanges>> replacements = new TreeMap<>();

    private final Set<String> openingHubs = new HashSet<>();
    private final Set<String> openedHubs = new LinkedHashSet<>();

    /** The opened hubs to which all replacements have been sent. */
    private final Set<String> informedHubs = new HashSet<>();

    private final int[] fragmentUserCounts;
    private final int[] sharedAggregateUserCounts;
    /** The shared aggregates with an attempt that did not complete. Their byte counts say nothing about their size. */
    private final BitSet incompleteSharedAggregates = new BitSet();

    private final List<Integer> releasedFragments = new ArrayList<>();
    private final List<Integer> releasedSharedAggregates = new ArrayList<>();
    private EventLoop.@Nullable Timer releaseTimer;
    private int pendingReassignmentCount;

    /** What the windows of one scheduler share. */
    record Context(
            long term,
            SchedulerOptions options,
            EventLoop loop,
            RandomGenerator random,
            HubCalls calls,
            ClusterState cluster,
            Planners planners,
            Listener listener) {}

    /** Receives the end of each attempt that was not cancelled, and then of the window. */
    interface Listener {
        void onReply(PlacedWindow window, Attempt attempt, RunQuery.Reply reply, String resultId, long sentAtNanos);

        void onFailure(Attempt attempt, Failure failure);

        /** The hub may have crashed. Its runs have not been moved yet. */
        void onHubLost(String hub);

        void onClosed(DispatchedWindow window);
    }

    private static final class Run {
        final QueryPlan plan;
        final List<RunQuery.Input> inputs = new ArrayList<>();
        final IntRanges sites;
        final Set<String> hubs = new LinkedHashSet<>();
        String mergeHub;
        List<String> replicaHubs = List.of();
        HubCalls.@Nullable Call call;

        Run(QueryPlan plan, IntRanges sites) {
            this.sites = sites;
            mergeHub = plan.mergeHub();
            this.plan = plan;
        }
    }

    DispatchedWindow(Context context, PlacedWindow placed) {
        this.context = context;
        this.placed = placed;
        openRequest = placed.createOpenRequest(context.term);
        siteAssignment = new TreeMap<>(placed.plan.siteAssignment());
        fragmentUserCounts = new int[placed.plan.fragments().size()];
        sharedAggregateUserCounts = new int[placed.plan.sharedAggregates().size()];
    }

    void start(List<Attempt> attempts) {
        attempts.forEach(this::addRun);
        attempts.stream().filter(attempt -> attempt.isFinished).forEach(this::release);
        checkAssignment();
        for (String hub : List.copyOf(siteAssignment.keySet())) {
            if (!context.cluster.isLive(hub)) {
                handleHubFailure(hub, Failure.of(ErrorCode.CONNECTION_FAILURE, "Hub is unreachable: hub=" + hub));
            }
        }
        openHubs();
    }

    boolean hasReplaced(String hub) {
        return replacements.containsKey(hub);
    }

    /** A replaced hub would go on with the transfers that its standbys repeat, so it closes the window once no hub reads from it. */
    boolean shouldStayOpenAt(String hub) {
        return !hasReplaced(hub) || pendingReassignmentCount > 0 || !informedHubs.containsAll(openedHubs);
    }

    /** Returns the started attempts in which a hub takes partial result, each with whether it is their merge hub. */
    Map<Attempt, Boolean> getAttemptsAt(String hub) {
        Map<Attempt, Boolean> isMergedByAttempt = new LinkedHashMap<>();
        runs.forEach((attempt, run) -> {
            if (run.call != null && !attempt.isFinished && run.hubs.contains(hub)) {
                isMergedByAttempt.put(attempt, run.mergeHub.equals(hub));
            }
        });
        return isMergedByAttempt;
    }

    /** Moves a hub's sites and residuals to other hubs. If none is left, the attempts fail. */
    void handleHubFailure(String hub, Failure failure) {
        if (failure.code() == ErrorCode.CONNECTION_FAILURE
                && !getAttemptsAt(hub).isEmpty()) {
            context.listener.onHubLost(hub);
        }
        openingHubs.remove(hub);
        openedHubs.remove(hub);
        informedHubs.clear();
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
                run.call = null;
                run.mergeHub = mergeHubs.get(context.random.nextInt(mergeHubs.size()));
            }
            updateHubs(run);
        });
        openHubs();
    }

    @Override
    public void cancel(Attempt attempt) {
        Run run = runs.get(attempt);
        if (run != null && run.call != null) {
            run.call.cancel();
        }
    }

    @Override
    public void release(Attempt attempt) {
        Run run = runs.remove(attempt);
        if (run == null) {
            return;
        }
        for (int fragmentIndex : run.plan.getFragmentIndexes()) {
            int sharedAggregateIndex = placed.getSharedAggregateIndex(fragmentIndex);
            if (attempt.result == null) {
                incompleteSharedAggregates.set(sharedAggregateIndex);
            }
            if (--fragmentUserCounts[fragmentIndex] == 0) {
                releasedFragments.add(fragmentIndex);
            }
            if (--sharedAggregateUserCounts[sharedAggregateIndex] == 0) {
                releasedSharedAggregates.add(sharedAggregateIndex);
            }
        }
        if (runs.isEmpty() || releaseTimer == null) {
            Optional.ofNullable(releaseTimer).ifPresent(EventLoop.Timer::cancel);
            releaseTimer =
                    context.loop.schedule(runs.isEmpty() ? LAST_RELEASE_DELAY : RELEASE_DELAY, this::sendReleases);
        }
    }

    private void addRun(Attempt attempt) {
        Run run = new Run(placed.getQueryPlan(attempt.queryId), attempt.getSites());
        updateHubs(run);
        Iterator<List<Integer>> inputs = run.plan.inputs().iterator();
        for (Slice slice : attempt.slices) {
            List<Integer> fragmentIndexes = Attempt.readsData(slice) ? inputs.next() : List.of();
            for (int fragmentIndex : fragmentIndexes) {
                fragmentUserCounts[fragmentIndex]++;
                sharedAggregateUserCounts[placed.getSharedAggregateIndex(fragmentIndex)]++;
            }
            run.inputs.add(new RunQuery.Input(AggregateRows.getColumns(slice.definition()), fragmentIndexes));
        }
        runs.put(attempt, run);
        attempt.execution = this;
        attempt.unsharedBytes = run.plan.unsharedBytes();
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
        IntRanges assigned = siteAssignment.values().stream().reduce(IntRanges.EMPTY, IntRanges::union);
        boolean isDisjoint =
                siteAssignment.values().stream().mapToLong(IntRanges::getSize).sum() == assigned.getSize();
        failRuns(
                run -> !isDisjoint || !assigned.containsAll(run.sites),
                Failure.of(
                        ErrorCode.INTERNAL_ERROR, "Site assignment is not a partition: window_id=" + placed.windowId));
    }

    /** Opens the window at the hubs that an attempt needs. */
    private void openHubs() {
        runs.forEach((attempt, run) -> {
            for (String hub : run.hubs) {
                if (!attempt.isFinished && !openedHubs.contains(hub) && openingHubs.add(hub)) {
                    context.calls.send(
                            hub,
                            HubMethods.OPEN_WINDOW,
                            openRequest,
                            CONTROL_TIMEOUT,
                            _ -> {
                                if (openingHubs.remove(hub)) {
                                    openedHubs.add(hub);
                                    startReadyRuns();
                                }
                            },
                            failure -> handleCallFailure(hub, failure, other -> other.hubs.contains(hub)));
                }
            }
        });
        startReadyRuns();
    }

    /** A hub that is unreachable or has lost the window has failed for this window, even if it answers its next heartbeat. */
    private void handleCallFailure(String hub, Failure failure, Predicate<Run> isAffected) {
        if (failure.code() != ErrorCode.CONNECTION_FAILURE && failure.code() != ErrorCode.CANNOT_CONNECT_NOW) {
            openingHubs.remove(hub);
            failRuns(isAffected, failure);
            startReadyRuns();
        } else if (!replacements.containsKey(hub)) {
            handleHubFailure(hub, failure);
        }
    }

    /** A hub learns of a replacement only once the window is open there, because it requests partial results from it at once. */
    private void sendReplacements() {
        if (replacements.isEmpty() || !openingHubs.isEmpty()) {
            return;
        }
        ReassignSites request = new ReassignSites(context.term, placed.windowId, new TreeMap<>(replacements));
        for (String hub : openedHubs) {
            if (informedHubs.add(hub)) {
                pendingReassignmentCount++;
                context.calls.send(
                        hub,
                        HubMethods.REASSIGN_SITES,
                        request,
                        CONTROL_TIMEOUT,
                        _ -> pendingReassignmentCount--,
                        failure -> {
                            pendingReassignmentCount--;
                            handleCallFailure(hub, failure, run -> run.hubs.contains(hub));
                        });
            }
        }
    }

    private void startReadyRuns() {
        sendReplacements();
        List<String> liveHubs = context.cluster.getLiveHubs();
        runs.forEach((attempt, run) -> {
            if (run.call == null && !attempt.isFinished && openedHubs.containsAll(run.hubs)) {
                startRun(attempt, run, liveHubs);
            }
        });
    }

    private void startRun(Attempt attempt, Run run, List<String> liveHubs) {
        List<String> otherHubs = new ArrayList<>(liveHubs);
        otherHubs.remove(run.mergeHub);
        Collections.shuffle(otherHubs, context.random);
        run.replicaHubs = otherHubs.stream().limit(MAX_REPLICA_CANDIDATES).toList();
        long sentAtNanos = context.loop.getNanos();
        String resultId = ResultPage.createResultId(context.random, context.loop.getEpochMicros() / 1_000_000);
        CompiledQuery compiled = attempt.key.compiled();
        // Without retention a second attempt would repeat the transfers, and be just as old when they end.
        RunQuery.AgeLimit ageLimit = new RunQuery.AgeLimit(
                sentAtNanos - attempt.completeAtNanos,
                RERUN_AGE.toNanos(),
                context.options.sharing() == SharingMode.FULL);
        RunQuery request = new RunQuery(
                context.term,
                placed.windowId,
                resultId,
                run.inputs,
                compiled.residualSql(),
                compiled.columns().size(),
                compiled.referenceColumns(),
                run.replicaHubs,
                attempt.key.allowsRerun() ? ageLimit : null,
                findPartitioning(compiled, run),
                attempt.createHandover(sentAtNanos));
        run.call = context.calls.send(
                run.mergeHub,
                HubMethods.RUN_QUERY,
                request,
                HubCalls.LONG_TIMEOUT,
                reply -> context.listener.onReply(placed, attempt, reply, resultId, sentAtNanos),
                failure -> handleCallFailure(run.mergeHub, failure, run::equals));
    }

    /** The merge hub decides from the actual aggregate rows. A query with small estimates saves sending the steps. */
    private RunQuery.@Nullable Partitioning findPartitioning(CompiledQuery compiled, Run run) {
        long minAggregateRowCount = context.options.minPartitionedAggregateRows();
        return compiled.partitioning() == null
                        || (run.hubs.size() < 2 && !compiled.partitioning().gainsOnOneHub())
                        || run.plan.unsharedBytes() < minAggregateRowCount / 4
                ? null
                : new RunQuery.Partitioning(compiled.partitioning(), minAggregateRowCount);
    }

    private void failRuns(Predicate<Run> isAffected, Failure failure) {
        runs.entrySet().stream()
                .filter(entry -> !entry.getKey().isFinished && isAffected.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(attempt -> context.listener.onFailure(attempt, failure));
    }

    /** A hub that misses a release closes the window at a later heartbeat, which no longer lists it. */
    private void sendReleases() {
        releaseTimer = null;
        ReleaseWindow request = new ReleaseWindow(
                context.term,
                placed.windowId,
                List.copyOf(releasedSharedAggregates),
                List.copyOf(releasedFragments),
                runs.isEmpty());
        releasedSharedAggregates.clear();
        releasedFragments.clear();
        Set<String> awaitedHubs = new HashSet<>(openedHubs);
        if (awaitedHubs.isEmpty()) {
            finishRelease(request);
        }
        for (String hub : openedHubs) {
            Consumer<ReleaseWindow.Reply> onReply = reply -> {
                reply.transferredBytes().forEach(placed::addActualBytes);
                awaitedHubs.remove(hub);
                if (awaitedHubs.isEmpty()) {
                    finishRelease(request);
                }
            };
            context.calls.send(hub, HubMethods.RELEASE_WINDOW, request, CONTROL_TIMEOUT, onReply, _ -> {
                request.sharedAggregateIndexes().forEach(incompleteSharedAggregates::set);
                onReply.accept(new ReleaseWindow.Reply(Map.of()));
            });
        }
    }

    private void finishRelease(ReleaseWindow request) {
        for (int sharedAggregateIndex : request.sharedAggregateIndexes()) {
            WindowPlan.SharedAggregate sharedAggregate =
                    placed.plan.sharedAggregates().get(sharedAggregateIndex);
            if (!incompleteSharedAggregates.get(sharedAggregateIndex)
                    && openedHubs.containsAll(
                            placed.assignSites(sharedAggregate.slice()).keySet())) {
                context.planners
                        .getPlanner(placed.kind)
                        .observeTransfer(sharedAggregate, placed.getActualBytes(sharedAggregateIndex));
            } else {
                context.planners.getPlanner(placed.kind).forgetSharedAggregate(sharedAggregate);
            }
        }
        if (request.isLast()) {
            context.listener.onClosed(this);
        }
    }
}
