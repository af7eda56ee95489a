package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.RunQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Frees the fragments and shared aggregates of a dispatched window, each after its last attempt, and tells the planner what their
 * transfers have cost. A hub that misses a release closes the window at a later heartbeat, which no longer lists it.
 */
final class WindowReleases {
    /** Releases within this interval travel in one message. */
    private static final Duration RELEASE_DELAY = Duration.ofMillis(250);

    /** A release that stops no transfer only frees a hub's memory, and costs a call to each hub. */
    private static final int HUBS_PER_RELEASE_DELAY = 4;

    private static final int MAX_RELEASE_DELAY_COUNT = 8;

    /** The last release waits only until the answer has been committed and read, with which it would compete. */
    private static final Duration LAST_RELEASE_DELAY = Duration.ofMillis(20);

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final DispatchedWindow.Context context;
    private final PlacedWindow placed;

    /** Returns the hubs that have tasks of the window, and have not failed. */
    private final Supplier<Set<String>> hubs;

    private final Runnable onClosed;
    private final int[] fragmentUserCounts;
    private final int[] sharedAggregateUserCounts;
    private int queryCount;

    /** The shared aggregates with an attempt that did not complete. Their byte counts say nothing about their size. */
    private final BitSet incompleteSharedAggregates = new BitSet();

    private final List<Integer> releasedFragments = new ArrayList<>();
    private final List<Integer> releasedSharedAggregates = new ArrayList<>();
    private final Map<String, List<String>> cancelledIdsByHub = new TreeMap<>();
    private EventLoop.@Nullable Timer timer;

    /** Whether a hub may have transfers to stop or bytes to report. Otherwise a heartbeat replaces the last release. */
    private boolean mayHaveTransfers;

    WindowReleases(
            DispatchedWindow.Context context, PlacedWindow placed, Supplier<Set<String>> hubs, Runnable onClosed) {
        this.context = context;
        this.placed = placed;
        this.hubs = hubs;
        this.onClosed = onClosed;
        fragmentUserCounts = new int[placed.plan.fragments().size()];
        sharedAggregateUserCounts = new int[placed.plan.sharedAggregates().size()];
        mayHaveTransfers = placed.plan.sharedAggregates().stream()
                .anyMatch(sharedAggregate -> sharedAggregate.estimatedBytes() > 0);
        queryCount = placed.plan.queries().size();
        for (WindowPlan.QueryPlan query : placed.plan.queries()) {
            for (int fragmentIndex : query.getFragmentIndexes()) {
                fragmentUserCounts[fragmentIndex]++;
                sharedAggregateUserCounts[placed.getSharedAggregateIndex(fragmentIndex)]++;
            }
        }
    }

    void observeOutcome(RunQuery.Reply outcome) {
        mayHaveTransfers |= outcome instanceof RunQuery.Completed completed
                && completed.profile().inputs().stream().anyMatch(input -> input.siteLinkBytes() > 0);
    }

    /** Interrupts a query at its merge hub. The cancellations of one event travel in one message. */
    void cancelQuery(String hub, String resultId) {
        if (cancelledIdsByHub.isEmpty()) {
            context.loop().execute(this::sendCancellations);
        }
        cancelledIdsByHub.computeIfAbsent(hub, _ -> new ArrayList<>()).add(resultId);
    }

    /** Call it once for each query of the plan. */
    void releaseQuery(WindowPlan.QueryPlan query, boolean isCompleted) {
        mayHaveTransfers |= !isCompleted;
        for (int fragmentIndex : query.getFragmentIndexes()) {
            int sharedAggregateIndex = placed.getSharedAggregateIndex(fragmentIndex);
            if (!isCompleted) {
                incompleteSharedAggregates.set(sharedAggregateIndex);
            }
            if (--fragmentUserCounts[fragmentIndex] == 0) {
                releasedFragments.add(fragmentIndex);
            }
            if (--sharedAggregateUserCounts[sharedAggregateIndex] == 0) {
                releasedSharedAggregates.add(sharedAggregateIndex);
            }
        }
        if (--queryCount == 0 || timer == null) {
            Optional.ofNullable(timer).ifPresent(EventLoop.Timer::cancel);
            timer = context.loop()
                    .schedule(queryCount == 0 ? LAST_RELEASE_DELAY : getReleaseDelay(), this::sendReleases);
        }
    }

    private Duration getReleaseDelay() {
        return mayHaveTransfers
                ? RELEASE_DELAY
                : RELEASE_DELAY.multipliedBy(
                        Math.clamp(hubs.get().size() / HUBS_PER_RELEASE_DELAY, 1, MAX_RELEASE_DELAY_COUNT));
    }

    private void sendCancellations() {
        cancelledIdsByHub.forEach((hub, resultIds) -> context.calls()
                .send(
                        hub,
                        HubMethods.RELEASE_WINDOW,
                        new ReleaseWindow(context.term(), placed.windowId, resultIds, List.of(), List.of(), false),
                        TIMEOUT,
                        _ -> {},
                        _ -> {}));
        cancelledIdsByHub.clear();
    }

    private void sendReleases() {
        timer = null;
        ReleaseWindow request = new ReleaseWindow(
                context.term(),
                placed.windowId,
                List.of(),
                List.copyOf(releasedSharedAggregates),
                List.copyOf(releasedFragments),
                queryCount == 0);
        releasedSharedAggregates.clear();
        releasedFragments.clear();
        List<String> receivers = request.isLast() && !mayHaveTransfers ? List.of() : List.copyOf(hubs.get());
        Set<String> awaitedHubs = new HashSet<>(receivers);
        if (awaitedHubs.isEmpty()) {
            finishRelease(request);
        }
        for (String hub : receivers) {
            Consumer<ReleaseWindow.Reply> onReply = reply -> {
                reply.transferredBytes().forEach(placed::addActualBytes);
                awaitedHubs.remove(hub);
                if (awaitedHubs.isEmpty()) {
                    finishRelease(request);
                }
            };
            context.calls().send(hub, HubMethods.RELEASE_WINDOW, request, TIMEOUT, onReply, _ -> {
                request.sharedAggregateIndexes().forEach(incompleteSharedAggregates::set);
                onReply.accept(new ReleaseWindow.Reply(Map.of()));
            });
        }
    }

    private void finishRelease(ReleaseWindow request) {
        PlannerQueue planner = context.planners().getPlanner(placed.kind, placed.isPast);
        for (int sharedAggregateIndex : request.sharedAggregateIndexes()) {
            WindowPlan.SharedAggregate sharedAggregate =
                    placed.plan.sharedAggregates().get(sharedAggregateIndex);
            if (placed.kind == Window.Kind.WARM && sharedAggregate.estimatedBytes() == 0) {
                continue;
            }
            if (!incompleteSharedAggregates.get(sharedAggregateIndex)
                    && hubs.get()
                            .containsAll(
                                    placed.assignSites(sharedAggregate.slice()).keySet())) {
                planner.observeTransfer(sharedAggregate, placed.getActualBytes(sharedAggregateIndex));
            } else {
                planner.forgetSharedAggregate(sharedAggregate);
            }
        }
        if (request.isLast()) {
            onClosed.run();
        }
    }
}
