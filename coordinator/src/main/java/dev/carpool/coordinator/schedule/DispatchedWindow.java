package dev.carpool.coordinator.schedule;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.query.WindowPlan.QueryPlan;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.ResultPage;
import dev.carpool.protocol.RunQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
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
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A window while the hubs execute it. Each attempt starts once its own hubs have opened the window and ends on its
 * own. A fragment or a cover is released when its last attempt is.
 */
final class DispatchedWindow {
    /** Releases within this interval travel in one message. */
    private static final Duration RELEASE_DELAY = Duration.ofMillis(20);

    private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_REPLICA_CANDIDATES = 3;

    final PlacedWindow placed;

    private final Context context;
    private final Map<Attempt, Run> runs = new LinkedHashMap<>();
    private final Set<String> openedHubs = new LinkedHashSet<>();
    private final int[] fragmentUserCounts;
    private final int[] coverUserCounts;
    /** The covers with an attempt that did not complete. Their byte counts say nothing about their size. */
    private final BitSet incompleteCovers = new BitSet();

    private final List<Integer> releasedFragments = new ArrayList<>();
    private final List<Integer> releasedCovers = new ArrayList<>();
    private boolean isReleaseScheduled;

    /** What the windows of one scheduler share. */
    record Context(
            long term,
            SchedulerOptions options,
            EventLoop loop,
            RandomGenerator random,
            HubCalls calls,
            HubMonitor monitor,
            PlannerQueue planner,
            Listener listener) {}

    /** Receives the end of each attempt that was not cancelled, and then of the window. */
    interface Listener {
        void onReply(Attempt attempt, RunQuery.Reply reply, String resultId, long sentAtNanos);

        void onFailure(Attempt attempt, Failure failure);

        void onClosed(DispatchedWindow window);
    }

    private static final class Run {
        final QueryPlan plan;
        final List<RunQuery.Input> inputs = new ArrayList<>();
        final Set<String> hubs = new LinkedHashSet<>();
        List<String> replicaHubs = List.of();
        HubCalls.@Nullable Call call;

        Run(QueryPlan plan) {
            this.plan = plan;
        }
    }

    DispatchedWindow(Context context, PlacedWindow placed) {
        this.context = context;
        this.placed = placed;
        fragmentUserCounts = new int[placed.plan.fragments().size()];
        coverUserCounts = new int[placed.plan.covers().size()];
    }

    void start(List<Attempt> attempts) {
        attempts.forEach(this::addRun);
        placed.createOpenRequests(context.term)
                .forEach((hub, request) -> context.calls.send(
                        hub,
                        HubMethods.OPEN_WINDOW,
                        request,
                        CONTROL_TIMEOUT,
                        _ -> {
                            openedHubs.add(hub);
                            startReadyRuns();
                        },
                        failure -> failRuns(run -> run.hubs.contains(hub), failure)));
        for (Attempt attempt : attempts) {
            if (attempt.isFinished) {
                release(attempt);
            } else {
                findPlacementFailure(attempt).ifPresent(failure -> context.listener.onFailure(attempt, failure));
            }
        }
    }

    /** Fails the attempts that cannot finish without a hub. */
    void handleHubFailure(String hub, Failure failure) {
        openedHubs.remove(hub);
        failRuns(
                run -> run.hubs.contains(hub)
                        || (run.replicaHubs.contains(hub)
                                && run.replicaHubs.stream().noneMatch(context.monitor::isLive)),
                failure);
    }

    /** Interrupts an attempt at its merge hub. Its share of the transfers remains until {@link #release}. */
    void cancel(Attempt attempt) {
        Run run = runs.get(attempt);
        if (run != null && run.call != null) {
            run.call.cancel();
        }
    }

    void release(Attempt attempt) {
        Run run = runs.remove(attempt);
        if (run == null) {
            return;
        }
        for (int fragmentIndex : run.plan.getFragmentIndexes()) {
            int coverIndex = placed.getCoverIndex(fragmentIndex);
            if (attempt.result == null) {
                incompleteCovers.set(coverIndex);
            }
            if (--fragmentUserCounts[fragmentIndex] == 0) {
                releasedFragments.add(fragmentIndex);
            }
            if (--coverUserCounts[coverIndex] == 0) {
                releasedCovers.add(coverIndex);
            }
        }
        if (!isReleaseScheduled) {
            isReleaseScheduled = true;
            context.loop.schedule(RELEASE_DELAY, this::sendReleases);
        }
    }

    private void addRun(Attempt attempt) {
        Run run = new Run(placed.getQueryPlan(attempt.queryId));
        run.hubs.add(run.plan.mergeHub());
        Iterator<List<Integer>> inputs = run.plan.inputs().iterator();
        for (Slice slice : attempt.slices) {
            List<RunQuery.Part> parts = new ArrayList<>();
            for (int fragmentIndex : Attempt.readsData(slice) ? inputs.next() : List.<Integer>of()) {
                for (String hub : placed.assignSites(
                                placed.plan.fragments().get(fragmentIndex).slice())
                        .keySet()) {
                    parts.add(new RunQuery.Part(fragmentIndex, hub));
                    run.hubs.add(hub);
                }
                fragmentUserCounts[fragmentIndex]++;
                coverUserCounts[placed.getCoverIndex(fragmentIndex)]++;
            }
            run.inputs.add(new RunQuery.Input(Cells.getColumns(slice.definition()), parts));
        }
        runs.put(attempt, run);
        attempt.window = this;
        attempt.unsharedBytes = run.plan.unsharedBytes();
    }

    /** Checks that each site is read exactly once, and that no hub failed while the window was being planned. */
    private Optional<Failure> findPlacementFailure(Attempt attempt) {
        for (Slice slice : attempt.toDemand().fragments()) {
            Collection<IntRanges> parts = placed.assignSites(slice).values();
            if (parts.stream().mapToLong(IntRanges::getSize).sum()
                            != slice.sites().getSize()
                    || !parts.stream().reduce(IntRanges.EMPTY, IntRanges::union).equals(slice.sites())) {
                return Optional.of(Failure.of(
                        ErrorCode.INTERNAL_ERROR,
                        "Site assignment is not a partition: sites=%s, parts=%s".formatted(slice.sites(), parts)));
            }
        }
        return Objects.requireNonNull(runs.get(attempt)).hubs.stream()
                .filter(hub -> !context.monitor.isLive(hub))
                .findFirst()
                .map(hub -> Failure.of(ErrorCode.CONNECTION_FAILURE, "Hub is unreachable: hub=" + hub));
    }

    private void startReadyRuns() {
        List<String> liveHubs = context.monitor.getLiveHubs();
        runs.forEach((attempt, run) -> {
            if (run.call == null && !attempt.isFinished && openedHubs.containsAll(run.hubs)) {
                startRun(attempt, run, liveHubs);
            }
        });
    }

    private void startRun(Attempt attempt, Run run, List<String> liveHubs) {
        List<String> otherHubs = new ArrayList<>(liveHubs);
        otherHubs.remove(run.plan.mergeHub());
        Collections.shuffle(otherHubs, context.random);
        run.replicaHubs = otherHubs.stream().limit(MAX_REPLICA_CANDIDATES).toList();
        long sentAtNanos = context.loop.getNanos();
        String resultId = ResultPage.createResultId(context.random, context.loop.getEpochMicros() / 1_000_000);
        CompiledQuery compiled = attempt.key.compiled();
        // Without retention a second attempt would repeat the transfers, and be just as old when they end.
        RunQuery.AgeLimit ageLimit = new RunQuery.AgeLimit(
                sentAtNanos - attempt.completeAtNanos,
                context.options.rerunAge().toNanos(),
                context.options.sharing() == SharingMode.FULL);
        RunQuery request = new RunQuery(
                context.term,
                placed.windowId,
                resultId,
                run.inputs,
                compiled.residualSql(),
                compiled.columns().size(),
                List.copyOf(compiled.referenceColumns().keySet()),
                run.replicaHubs,
                attempt.key.allowsRerun() && attempt.unreachableSites.isEmpty() ? ageLimit : null,
                findPartitioning(compiled, run));
        run.call = context.calls.send(
                run.plan.mergeHub(),
                HubMethods.RUN_QUERY,
                request,
                HubCalls.LONG_TIMEOUT,
                reply -> context.listener.onReply(attempt, reply, resultId, sentAtNanos),
                failure -> context.listener.onFailure(attempt, failure));
    }

    /** Counting the cells costs the merge hub a round trip, so a query with small estimates skips it. */
    private RunQuery.@Nullable Partitioning findPartitioning(CompiledQuery compiled, Run run) {
        long minCellCount = context.options.minPartitionedCells();
        return compiled.partitioning() == null || run.hubs.size() < 2 || run.plan.unsharedBytes() < minCellCount / 4
                ? null
                : new RunQuery.Partitioning(compiled.partitioning(), minCellCount);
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
        isReleaseScheduled = false;
        ReleaseWindow request = new ReleaseWindow(
                context.term,
                placed.windowId,
                List.copyOf(releasedCovers),
                List.copyOf(releasedFragments),
                runs.isEmpty());
        releasedCovers.clear();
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
                request.coverIndexes().forEach(incompleteCovers::set);
                onReply.accept(new ReleaseWindow.Reply(Map.of()));
            });
        }
    }

    private void finishRelease(ReleaseWindow request) {
        for (int coverIndex : request.coverIndexes()) {
            WindowPlan.Cover cover = placed.plan.covers().get(coverIndex);
            if (!incompleteCovers.get(coverIndex)
                    && openedHubs.containsAll(placed.assignSites(cover.slice()).keySet())) {
                context.planner.observeTransfer(cover, placed.getActualBytes(coverIndex));
            } else {
                context.planner.forgetCover(cover);
            }
        }
        if (request.isLast()) {
            context.listener.onClosed(this);
        }
    }
}
