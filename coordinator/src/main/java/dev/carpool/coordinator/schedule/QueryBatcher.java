package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.SharingMode;
import dev.carpool.core.query.WindowPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * The queries that wait for a window. The bursts of single users have their own queue, so that nobody else waits for them.
 *
 * <p>A window closes at a pause in arrivals, and the required pause grows with its users' runnable queries, so a lone
 * query leaves within milliseconds and a burst stays together. Waiting saves bytes only where transfers are shared, so the
 * waits shrink while the plans need few transfers.
 */
final class QueryBatcher {
    /** The pause in arrivals that closes a window of any size, unless the minimum is longer. */
    private static final Duration MAX_GAP = Duration.ofMillis(150);

    private static final Duration GAP_PER_QUERY = Duration.ofMillis(1);

    /** The share of queries with a transfer is averaged over about this many queries. */
    private static final double AVERAGED_QUERY_COUNT = 256;

    /** From this share on, the waits have their full length. */
    private static final double FULL_WAIT_TRANSFER_SHARE = 0.25;

    private static final double MIN_WAIT_FACTOR = 0.1;

    private final EventLoop loop;
    private final SchedulerOptions options;
    private final UserLoads loads;
    private final Runnable onDue;
    private final FairQueue ordinary = new FairQueue();
    private final FairQueue bursts = new FairQueue();
    private final SequencedSet<PendingQuery> queriesWithoutFragments = new LinkedHashSet<>();
    private double transferShare = 1;
    private boolean isShortened;

    /** {@code onDue} runs once when a window becomes due. If it takes nothing, the caller polls. */
    QueryBatcher(EventLoop loop, SchedulerOptions options, UserLoads loads, Runnable onDue) {
        this.loop = loop;
        this.options = options;
        this.loads = loads;
        this.onDue = onDue;
    }

    void add(PendingQuery query) {
        String userName = query.request.userName();
        if (loads.isBurst(loads.getRunnableCount(userName))) {
            for (PendingQuery earlier :
                    List.copyOf(ordinary.queriesByUser.getOrDefault(userName, new LinkedHashSet<>()))) {
                ordinary.remove(earlier);
                bursts.add(earlier, ordinary.firstArrivalNanos);
            }
            bursts.add(query, loop.getNanos());
        } else {
            ordinary.add(query, loop.getNanos());
        }
        if (query.stages.getCurrent().query().fragments().isEmpty()
                && queriesWithoutFragments.add(query)
                && queriesWithoutFragments.size() == 1) {
            loop.execute(onDue);
        }
    }

    void remove(PendingQuery query) {
        queriesWithoutFragments.remove(query);
        ordinary.remove(query);
        bursts.remove(query);
    }

    /** Makes the next window due after the longest gap, even if queries keep arriving. */
    void shortenNextWindow() {
        isShortened = true;
    }

    void observePlan(WindowPlan plan) {
        long transferCount = plan.queries().stream()
                .filter(query -> query.getFragmentIndexes().stream()
                        .anyMatch(index -> plan.sharedAggregates()
                                        .get(plan.fragments().get(index).sharedAggregateIndex())
                                        .estimatedBytes()
                                > 0))
                .count();
        double weight = 1 - Math.exp(-plan.queries().size() / AVERAGED_QUERY_COUNT);
        transferShare += weight * ((double) transferCount / plan.queries().size() - transferShare);
    }

    /** If a queue's window is due, removes the oldest query of each of its users in turn. */
    List<PendingQuery> takeDueQueries(boolean isBurst, int runningCount) {
        FairQueue queue = isBurst ? bursts : ordinary;
        List<PendingQuery> taken = new ArrayList<>();
        if (queue.isDue()) {
            int capacity = getCapacity(isBurst, runningCount);
            while (taken.size() < capacity && queue.queryCount > 0) {
                Map.Entry<String, SequencedSet<PendingQuery>> user = queue.queriesByUser.firstEntry();
                queue.queriesByUser.putLast(user.getKey(), user.getValue());
                taken.add(user.getValue().getFirst());
                remove(taken.getLast());
            }
            isShortened &= !isBurst && bursts.queryCount > 0;
        }
        return taken;
    }

    /** Removes the queries that read no site, and so have nothing to share, unless the users must take turns for the capacity. */
    List<PendingQuery> takeQueriesWithoutFragments(int runningCount) {
        return takeEarly(queriesWithoutFragments, runningCount);
    }

    /** The same for other gathered queries. */
    List<PendingQuery> takeEarly(Collection<PendingQuery> queries, int runningCount) {
        List<PendingQuery> taken = runningCount + ordinary.queryCount + bursts.queryCount <= loads.getRunningLimit(true)
                ? List.copyOf(queries)
                : List.of();
        taken.forEach(this::remove);
        return taken;
    }

    boolean isEmpty() {
        return ordinary.queryCount + bursts.queryCount == 0;
    }

    /** After the limit has dropped, running bursts can exceed it. The share of the other queries stays usable meanwhile. */
    private int getCapacity(boolean isBurst, int runningCount) {
        int capacity = loads.getRunningLimit(isBurst) - runningCount;
        int ordinaryShare = loads.getRunningLimit(false) - loads.getRunningLimit(true);
        return isBurst
                ? capacity
                : Math.max(capacity, ordinaryShare - Math.max(0, loads.getOrdinaryCount() - ordinary.queryCount));
    }

    private final class FairQueue {
        final SequencedMap<String, SequencedSet<PendingQuery>> queriesByUser = new LinkedHashMap<>();
        int queryCount;
        long firstArrivalNanos;
        long lastArrivalNanos;
        boolean isTimerSet;

        void add(PendingQuery query, long arrivalNanos) {
            lastArrivalNanos = loop.getNanos();
            if (queryCount++ == 0) {
                firstArrivalNanos = arrivalNanos;
            }
            queriesByUser
                    .computeIfAbsent(query.request.userName(), _ -> new LinkedHashSet<>())
                    .add(query);
            if (!isTimerSet) {
                setTimer();
            }
        }

        void remove(PendingQuery query) {
            SequencedSet<PendingQuery> queries = queriesByUser.get(query.request.userName());
            if (queries != null && queries.remove(query)) {
                queryCount--;
                if (queries.isEmpty()) {
                    queriesByUser.remove(query.request.userName());
                }
            }
        }

        boolean isDue() {
            return queryCount > 0 && getRemainingNanos() <= 0;
        }

        private long getRemainingNanos() {
            double factor = options.sharing() == SharingMode.FULL
                    ? Math.clamp(transferShare / FULL_WAIT_TRANSFER_SHARE, MIN_WAIT_FACTOR, 1)
                    : 1;
            long maxGapNanos =
                    Math.max(MAX_GAP.toNanos(), options.minWindowGap().toNanos());
            long maxNanos = Math.min(
                    (long) (factor * (double) options.maxWindowDuration().toNanos()),
                    isShortened ? maxGapNanos : Long.MAX_VALUE);
            // A burst can arrive too slowly to fill a window from empty, so its running queries count too.
            int runnableCount = queriesByUser.keySet().stream()
                    .mapToInt(loads::getRunnableCount)
                    .sum();
            long gapNanos = Math.max(options.minWindowGap().toNanos(), (long)
                    (factor * (double) Math.min(GAP_PER_QUERY.toNanos() * runnableCount, maxGapNanos)));
            long now = loop.getNanos();
            return Math.min(lastArrivalNanos + gapNanos - now, firstArrivalNanos + maxNanos - now);
        }

        private void setTimer() {
            isTimerSet = true;
            loop.schedule(Duration.ofNanos(Math.max(0, getRemainingNanos())), () -> {
                isTimerSet = false;
                if (isDue()) {
                    onDue.run();
                } else if (queryCount > 0) {
                    setTimer();
                }
            });
        }
    }
}
