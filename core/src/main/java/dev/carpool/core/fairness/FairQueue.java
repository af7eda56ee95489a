package dev.carpool.core.fairness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the waiting work of several users, at coordinators, hubs and sites. Its owner provides the locking.
 *
 * <p>The user with the least recent <i>usage</i> for its weight goes first. Usage is the time for which the user's tasks have
 * run, plus what {@link #charge} adds, and it decays. Within a user, tasks go by {@link TaskClass}, and then the least
 * rank goes first.
 *
 * <p>Tasks cannot be preempted. So a task does not wait for the workers that run a later class of its own user, or a user
 * with over twice the usage, or, unless it is bulk, the node's own work. It starts on a further thread, and those tasks start only
 * as the total allows. A quarter as many threads again are reserved for the users that would otherwise run nothing, since others can depend on their shared work.
 */
public final class FairQueue<T> {
    /** Usage falls to 37% in this time. A burst is over sooner, so it overtakes a sustained load. */
    private static final double DECAY_NANOS = Duration.ofSeconds(15).toNanos();

    /** Usage is brought up to date at most this often, which keeps the cost of short tasks independent of the user count. */
    private static final long UPDATE_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

    /** A smaller difference in usage starts no further thread. An idle user with a hundredth of it is forgotten. */
    private static final double SIGNIFICANT_NANOS = Duration.ofMillis(50).toNanos();

    private final LongSupplier nanoClock;
    private final Map<Integer, Account> accounts = new HashMap<>();
    private final Set<Lane> waitingLanes = new LinkedHashSet<>();
    private final List<Lane> runningLanes = new ArrayList<>();
    private int waitingCount;
    private int runningCount;
    private int extraWorkerCount;
    private long addedCount;
    private long updatedAtNanos;

    /** A task, from {@link #add} until {@link #finish} or {@link #remove}. */
    public final class Entry {
        private final Lane lane;
        private final long rank;
        private final long sequenceNumber = addedCount++;
        private final T task;

        private Entry(Lane lane, long rank, T task) {
            this.lane = lane;
            this.rank = rank;
            this.task = task;
        }

        public T getTask() {
            return task;
        }

        public Share getShare() {
            return lane.account.share;
        }

        /** Returns the waiting tasks of the same user and class, in their order. */
        public SortedSet<Entry> getWaitingPeers() {
            return Collections.unmodifiableSortedSet(lane.waiting);
        }

        /** Returns the number of running tasks of the same user and class. */
        public int getRunningPeerCount() {
            return lane.runningCount;
        }
    }

    private final class Account {
        final Map<TaskClass, Lane> lanes = new EnumMap<>(TaskClass.class);
        Share share;

        /** Scaled to the default weight. */
        double usageNanos;

        Account(Share share) {
            this.share = share;
        }

        void addUsage(double nanos) {
            usageNanos += nanos * Share.DEFAULT_WEIGHT / share.weight();
        }

        boolean isNegligible() {
            return usageNanos < SIGNIFICANT_NANOS / 100
                    && lanes.values().stream().allMatch(lane -> lane.countTasks() == 0);
        }

        boolean isMuchLighterThan(Account other) {
            return other.usageNanos > 2 * usageNanos + SIGNIFICANT_NANOS;
        }
    }

    private final class Lane {
        final Account account;
        final TaskClass taskClass;
        final NavigableSet<Entry> waiting = new TreeSet<>(
                Comparator.<Entry>comparingLong(entry -> entry.rank).thenComparingLong(entry -> entry.sequenceNumber));
        int runningCount;

        Lane(Account account, TaskClass taskClass) {
            this.account = account;
            this.taskClass = taskClass;
        }

        int countTasks() {
            return runningCount + waiting.size();
        }

        boolean precedes(Lane other) {
            return account == other.account
                    ? taskClass.compareTo(other.taskClass) < 0
                    : account.usageNanos < other.account.usageNanos;
        }

        boolean overtakes(Lane other) {
            return account == other.account
                    ? precedes(other)
                    : account.isMuchLighterThan(other.account)
                            || (taskClass != TaskClass.BULK && account.share.isUser() && !other.account.share.isUser());
        }
    }

    public FairQueue(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        updatedAtNanos = nanoClock.getAsLong();
    }

    /** Returns the most tasks that {@link #findStartable} lets run at once. */
    public static int getMaxRunningCount(int workerCount) {
        return 2 * workerCount + countReservedThreads(workerCount);
    }

    public Entry add(Share share, TaskClass taskClass, long rank, T task) {
        Entry entry = new Entry(getLane(share, taskClass), rank, task);
        entry.lane.waiting.add(entry);
        waitingLanes.add(entry.lane);
        waitingCount++;
        return entry;
    }

    /** Returns the first waiting task, or null. */
    public @Nullable Entry findFirst() {
        return findFirst(_ -> true, (_, _) -> true);
    }

    /** Returns the first waiting task of the users that pass the filter, or null. */
    public @Nullable Entry findFirst(Predicate<Share> filter) {
        return findFirst(lane -> filter.test(lane.account.share), (_, _) -> true);
    }

    /**
     * Adds workers beyond the cores, for tasks that would otherwise wait behind long ones. A user that another recent user overtakes
     * does not get them, since its threads would take that user's part of the cores.
     */
    public void setExtraWorkerCount(int count) {
        extraWorkerCount = count;
    }

    /** Returns the first waiting task that passes the filter and for which a thread is free, or null. */
    public @Nullable Entry findStartable(int workerCount, BiPredicate<Share, T> filter) {
        return findFirst(lane -> hasFreeThread(lane, countWorkers(lane, workerCount)), filter);
    }

    /** Counts a waiting task as running. */
    public void start(Entry entry) {
        updateUsage();
        remove(entry);
        runningCount++;
        if (entry.lane.runningCount++ == 0) {
            runningLanes.add(entry.lane);
        }
    }

    /** Ends a running task. */
    public void finish(Entry entry) {
        updateUsage();
        runningCount--;
        if (--entry.lane.runningCount == 0) {
            runningLanes.remove(entry.lane);
        }
    }

    /** Removes a task if it is waiting. */
    public void remove(Entry entry) {
        if (entry.lane.waiting.remove(entry)) {
            waitingCount--;
            if (entry.lane.waiting.isEmpty()) {
                waitingLanes.remove(entry.lane);
            }
        }
    }

    /** Adds the usage of work that does not run as a task of this queue. */
    public void charge(Share share, long nanos) {
        updateUsage();
        getAccount(share).addUsage((double) nanos);
    }

    public int getWaitingCount() {
        return waitingCount;
    }

    public int getRunningCount() {
        return runningCount;
    }

    /** Returns how many more tasks of a user would start at once, without the reserved threads. */
    public int countIdleWorkers(Share share, TaskClass taskClass, int workerCount) {
        Lane lane = getLane(share, taskClass);
        int idleCount = countWorkers(lane, workerCount) - countCompetingTasks(lane);
        for (Lane other : waitingLanes) {
            idleCount -= lane.overtakes(other) ? 0 : other.waiting.size();
            if (idleCount <= 0) {
                break;
            }
        }
        return Math.max(0, idleCount);
    }

    private @Nullable Entry findFirst(Predicate<Lane> laneFilter, BiPredicate<Share, T> taskFilter) {
        updateUsage();
        Entry first = null;
        for (Lane lane : waitingLanes) {
            if ((first == null || lane.precedes(first.lane)) && laneFilter.test(lane)) {
                for (Entry entry : lane.waiting) {
                    if (taskFilter.test(lane.account.share, entry.task)) {
                        first = entry;
                        break;
                    }
                }
            }
        }
        return first;
    }

    private boolean hasFreeThread(Lane lane, int workerCount) {
        int reservedCount = countReservedThreads(workerCount);
        int usableCount = lane.runningCount < reservedCount ? reservedCount : 0;
        return runningCount < 2 * workerCount + usableCount && countCompetingTasks(lane) < workerCount + usableCount;
    }

    private int countWorkers(Lane lane, int workerCount) {
        boolean getsExtraWorkers = extraWorkerCount > 0
                && accounts.values().stream()
                        .noneMatch(other -> other.share.isUser() && other.isMuchLighterThan(lane.account));
        return workerCount + (getsExtraWorkers ? extraWorkerCount : 0);
    }

    private int countCompetingTasks(Lane lane) {
        int taskCount = 0;
        for (Lane other : runningLanes) {
            taskCount += lane.overtakes(other) ? 0 : other.runningCount;
        }
        return taskCount;
    }

    private static int countReservedThreads(int workerCount) {
        return Math.ceilDiv(workerCount, 4);
    }

    private Lane getLane(Share share, TaskClass taskClass) {
        Account account = getAccount(share);
        return account.lanes.computeIfAbsent(taskClass, _ -> new Lane(account, taskClass));
    }

    private Account getAccount(Share share) {
        Account account = accounts.computeIfAbsent(share.id(), _ -> new Account(share));
        account.share = share;
        return account;
    }

    private void updateUsage() {
        long elapsedNanos = nanoClock.getAsLong() - updatedAtNanos;
        if (elapsedNanos < UPDATE_INTERVAL_NANOS) {
            return;
        }
        updatedAtNanos += elapsedNanos;
        double decay = Math.exp(-elapsedNanos / DECAY_NANOS);
        accounts.values().forEach(account -> account.usageNanos *= decay);
        runningLanes.forEach(lane -> lane.account.addUsage(lane.runningCount * DECAY_NANOS * (1 - decay)));
        accounts.values().removeIf(Account::isNegligible);
    }
}
