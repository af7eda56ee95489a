package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.SharingMode;
import dev.carpool.core.fairness.FairQueue;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.TaskClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * The queries that wait for a window. The bursts of single users have their own queue, so that nobody else waits for them.
 *
 * <p>A warm window closes at once, unless another has just closed under load.
 *
 * <p>A cold window closes at a pause in arrivals, and the required pause grows with its users' runnable queries, so a lone
 * query leaves within milliseconds and a burst stays together. Waiting saves bytes only where transfers are shared, so the
 * waits shrink while few queries need transfers.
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

    /** While this many of a user's queries await transfers, its next ones gather for a multiple of the longest duration. */
    private static final int MIN_BUSY_QUERY_COUNT = 200;

    private static final int BUSY_WINDOW_FACTOR = 3;

    /** Warm windows of one queue are this far apart for each runnable query, so that a burst reaches the hubs in batches. */
    private static final Duration WARM_INTERVAL_PER_QUERY = Duration.ofNanos(20_000);

    private static final Duration MAX_WARM_INTERVAL = Duration.ofMillis(20);

    /** A window costs a call to each of its hubs, so warm windows are this much further apart for each further hub of the last. */
    private static final Duration WARM_INTERVAL_PER_HUB = Duration.ofNanos(300_000);

    /** Bounds the time for which one warm window occupies its planner. */
    private static final int MAX_WARM_WINDOW_SIZE = 256;

    private final EventLoop loop;
    private final SchedulerOptions options;
    private final UserLoads loads;
    private final Runnable onDue;
    private final BooleanSupplier hasTentativeAttempts;
    private final Queues warm;
    private final Queues cold;
    private final SequencedSet<PendingQuery> queriesWithoutFragments = new LinkedHashSet<>();
    private final SequencedSet<PendingQuery> dayQueries = new LinkedHashSet<>();
    private double transferShare = 1;
    private int lastHubCount = 1;
    private boolean isShortened;

    private record Queues(WindowQueue ordinary, WindowQueue bursts) {
        int getQueryCount() {
            return ordinary.queryCount + bursts.queryCount;
        }
    }

    /** {@code onDue} runs once when a window becomes due. If it takes nothing, the caller polls. */
    QueryBatcher(
            EventLoop loop,
            SchedulerOptions options,
            UserLoads loads,
            BooleanSupplier hasTentativeAttempts,
            Runnable onDue) {
        this.hasTentativeAttempts = hasTentativeAttempts;
        this.loop = loop;
        this.options = options;
        this.loads = loads;
        this.onDue = onDue;
        warm = new Queues(new WindowQueue(Window.Kind.WARM, false), new WindowQueue(Window.Kind.WARM, true));
        cold = new Queues(new WindowQueue(Window.Kind.COLD, false), new WindowQueue(Window.Kind.COLD, true));
    }

    void add(PendingQuery query, Window.Kind kind) {
        WindowQueue ordinary = getQueues(kind).ordinary();
        WindowQueue bursts = getQueues(kind).bursts();
        String userName = query.request.userName();
        if (loads.isBurst(loads.getRunnableCount(userName))) {
            for (PendingQuery earlier : ordinary.listQueries(userName)) {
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
        if (kind == Window.Kind.WARM
                && query.stages.getCurrent().purpose() instanceof Stage.FindDays
                && dayQueries.add(query)
                && dayQueries.size() == 1) {
            loop.execute(onDue);
        }
    }

    void remove(PendingQuery query) {
        queriesWithoutFragments.remove(query);
        dayQueries.remove(query);
        for (Queues queues : List.of(warm, cold)) {
            queues.ordinary().remove(query);
            queues.bursts().remove(query);
        }
    }

    /** Makes the next cold window due after the longest gap, even if queries keep arriving. */
    void shortenNextWindow() {
        isShortened = true;
    }

    /** Records that a window was sent to {@code hubCount} hubs. */
    void observeDispatch(int hubCount) {
        lastHubCount = hubCount;
    }

    /** Records that {@code transferCount} of a warm window's {@code queryCount} queries needed a transfer. */
    void observeWarmWindow(int queryCount, long transferCount) {
        double weight = 1 - Math.exp(-queryCount / AVERAGED_QUERY_COUNT);
        transferShare += weight * ((double) transferCount / queryCount - transferShare);
    }

    /**
     * If a queue's window is due, removes the oldest queries of its users, fairly by their expected cost. The running queries of a
     * flood do not count against the other users.
     */
    List<PendingQuery> takeDueQueries(Window.Kind kind, boolean isBurst, int runningCount) {
        WindowQueue queue = isBurst ? getQueues(kind).bursts() : getQueues(kind).ordinary();
        List<PendingQuery> taken = new ArrayList<>();
        if (queue.isDue()) {
            Optional<String> floodingUser = loads.findFloodingUser();
            int floodId = floodingUser.map(name -> Share.forUser(name, 1).id()).orElse(-1);
            int floodCapacity = getCapacity(isBurst, runningCount);
            int capacity = Math.min(
                    getCapacity(
                            isBurst,
                            Math.max(
                                    0,
                                    runningCount
                                            - floodingUser
                                                    .map(this::countStartedQueries)
                                                    .orElse(0))),
                    kind == Window.Kind.WARM ? MAX_WARM_WINDOW_SIZE : Integer.MAX_VALUE);
            for (FairQueue<PendingQuery>.Entry entry;
                    taken.size() < capacity
                            && (entry = queue.order.findFirst(
                                            share -> share.id() != floodId || taken.size() < floodCapacity))
                                    != null; ) {
                PendingQuery query = entry.getTask();
                queue.order.charge(query.share, (long) (1000 * loads.costs.getMeanMicros(query.request.userName())));
                taken.add(query);
                remove(query);
            }
            queue.takenAtNanos = OptionalLong.of(loop.getNanos());
            queue.setTimerIfNotDue();
            isShortened &= kind == Window.Kind.WARM || (!isBurst && cold.bursts().queryCount > 0);
        }
        return taken;
    }

    /** Removes the queries that read no site, and so have nothing to share, unless the users must take turns for the capacity. */
    List<PendingQuery> takeQueriesWithoutFragments(int runningCount) {
        return takeEarly(queriesWithoutFragments, runningCount);
    }

    /** The same for the queries whose warm window would run a day query, for which their next stage waits. */
    List<PendingQuery> takeDayQueries(int runningCount) {
        return takeEarly(dayQueries, runningCount);
    }

    /** The same for other gathered queries. */
    List<PendingQuery> takeEarly(Collection<PendingQuery> queries, int runningCount) {
        List<PendingQuery> taken =
                runningCount + warm.getQueryCount() + cold.getQueryCount() <= loads.getRunningLimit(true)
                        ? List.copyOf(queries)
                        : List.of();
        taken.forEach(this::remove);
        return taken;
    }

    boolean isEmpty() {
        return warm.getQueryCount() + cold.getQueryCount() == 0;
    }

    private int countStartedQueries(String userName) {
        return loads.getRunnableCount(userName)
                - warm.bursts().getEntries(userName).size()
                - cold.bursts().getEntries(userName).size();
    }

    private Queues getQueues(Window.Kind kind) {
        return kind == Window.Kind.WARM ? warm : cold;
    }

    /** After the limit has dropped, running bursts can exceed it. The share of the other queries stays usable meanwhile. */
    private int getCapacity(boolean isBurst, int runningCount) {
        int capacity = loads.getRunningLimit(isBurst) - runningCount;
        int ordinaryShare = loads.getRunningLimit(false) - loads.getRunningLimit(true);
        return isBurst
                ? capacity
                : Math.max(
                        capacity,
                        ordinaryShare
                                - Math.max(
                                        0,
                                        loads.getOrdinaryCount()
                                                - warm.ordinary().queryCount
                                                - cold.ordinary().queryCount));
    }

    private final class WindowQueue {
        final Window.Kind kind;
        final boolean isBurst;
        final FairQueue<PendingQuery> order;
        final Map<String, Map<PendingQuery, FairQueue<PendingQuery>.Entry>> queriesByUser = new HashMap<>();
        int queryCount;
        long firstArrivalNanos;
        long lastArrivalNanos;
        OptionalLong takenAtNanos = OptionalLong.empty();
        boolean isTimerSet;

        WindowQueue(Window.Kind kind, boolean isBurst) {
            this.kind = kind;
            this.isBurst = isBurst;
            order = new FairQueue<>(loop::getNanos);
        }

        Map<PendingQuery, FairQueue<PendingQuery>.Entry> getEntries(String userName) {
            return queriesByUser.getOrDefault(userName, Map.of());
        }

        List<PendingQuery> listQueries(String userName) {
            return List.copyOf(getEntries(userName).keySet());
        }

        void add(PendingQuery query, long arrivalNanos) {
            lastArrivalNanos = loop.getNanos();
            if (queryCount++ == 0) {
                firstArrivalNanos = arrivalNanos;
            }
            queriesByUser
                    .computeIfAbsent(query.request.userName(), _ -> new LinkedHashMap<>())
                    .put(query, order.add(query.share, TaskClass.INTERACTIVE, 0, query));
            if (!isTimerSet) {
                setTimer();
            }
        }

        void remove(PendingQuery query) {
            Map<PendingQuery, FairQueue<PendingQuery>.Entry> queries = queriesByUser.get(query.request.userName());
            if (queries != null && queries.containsKey(query)) {
                order.remove(queries.remove(query));
                queryCount--;
                if (queries.isEmpty()) {
                    queriesByUser.remove(query.request.userName());
                }
            }
        }

        boolean isDue() {
            return queryCount > 0 && getRemainingNanos() <= 0;
        }

        void setTimerIfNotDue() {
            if (!isTimerSet && queryCount > 0 && !isDue()) {
                setTimer();
            }
        }

        private long getRemainingNanos() {
            return kind == Window.Kind.WARM ? getRemainingWarmNanos() : getRemainingColdNanos();
        }

        /** A backlog beyond one window does not wait, since batching cannot make its windows larger. */
        private long getRemainingWarmNanos() {
            if (takenAtNanos.isEmpty() || queryCount >= MAX_WARM_WINDOW_SIZE) {
                return 0;
            }
            long intervalNanos = Math.min(
                    MAX_WARM_INTERVAL.toNanos(),
                    WARM_INTERVAL_PER_QUERY.toNanos()
                            * (isBurst ? loads.getRunnableCount() : loads.getOrdinaryCount()));
            return takenAtNanos.getAsLong()
                    + intervalNanos
                    + WARM_INTERVAL_PER_HUB.toNanos() * (lastHubCount - 1)
                    - loop.getNanos();
        }

        private long getRemainingColdNanos() {
            double factor = options.sharing() == SharingMode.FULL
                    ? Math.clamp(transferShare / FULL_WAIT_TRANSFER_SHARE, MIN_WAIT_FACTOR, 1)
                    : 1;
            long maxGapNanos =
                    Math.max(MAX_GAP.toNanos(), options.minWindowGap().toNanos());
            int extension = isBurst && options.sharing() != SharingMode.NONE && areSitesBusy() ? BUSY_WINDOW_FACTOR : 1;
            long maxNanos = Math.min(
                    (long) (factor
                            * extension
                            * (double) options.maxWindowDuration().toNanos()),
                    isShortened ? maxGapNanos : Long.MAX_VALUE);
            // A burst can arrive too slowly to fill a window from empty, so its running queries count too.
            int runnableCount = queriesByUser.keySet().stream()
                    .mapToInt(loads::getRunnableCount)
                    .sum();
            long gapNanos = Math.max(options.minWindowGap().toNanos(), (long)
                    (factor * (double) Math.min(GAP_PER_QUERY.toNanos() * runnableCount, maxGapNanos)));
            long now = loop.getNanos();
            // The rest of a burst may still be in warm windows, which is no pause in its arrivals.
            boolean isArriving = loads.isBurst(runnableCount) && hasTentativeAttempts.getAsBoolean();
            // A burst arrives as slowly as this node runs, and each further window repeats scans at every site.
            int slowdown = isBurst ? loop.getSlowdownFactor() : 1;
            return Math.min(
                    (isArriving ? now : lastArrivalNanos) + slowdown * gapNanos - now,
                    firstArrivalNanos + slowdown * maxNanos - now);
        }

        /** Returns whether each user's earlier windows have given the sites work for longer than this window can gather. */
        private boolean areSitesBusy() {
            return queriesByUser.keySet().stream()
                    .allMatch(userName -> transferShare * countStartedQueries(userName) >= MIN_BUSY_QUERY_COUNT);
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
