package dev.carpool.coordinator.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Counts each user's runnable queries. A <i>burst</i> is more than {@link #getBurstSize} of them, from one user or in one
 * window. A burst is gathered apart, leaves capacity for other queries, and runs behind them on the hubs.
 */
final class UserLoads {
    private static final int MAX_BURST_THRESHOLD = 50;

    final UserCosts costs;

    private final int maxRunningCount;
    private final Map<String, Integer> countsByUser = new HashMap<>();
    private int runnableCount;
    private volatile int runningLimit;

    UserLoads(int maxRunningCount, LongSupplier nanoClock) {
        costs = new UserCosts(nanoClock);
        this.maxRunningCount = maxRunningCount;
        runningLimit = maxRunningCount;
    }

    void addRunnableQueries(String userName, int count) {
        runnableCount += count;
        if (countsByUser.merge(userName, count, Integer::sum) == 0) {
            countsByUser.remove(userName);
        }
    }

    int getRunnableCount() {
        return runnableCount;
    }

    int getRunnableCount(String userName) {
        return countsByUser.getOrDefault(userName, 0);
    }

    /** Any thread may call it. */
    void setRunningLimit(int attemptCount) {
        runningLimit = Math.min(maxRunningCount, attemptCount);
    }

    /** Returns the number of running attempts at which no more start. A burst leaves a quarter to the other queries. */
    int getRunningLimit(boolean isBurst) {
        return runningLimit - (isBurst ? runningLimit / 4 : 0);
    }

    boolean isBurst(int queryCount) {
        return queryCount > getBurstSize();
    }

    /** Returns the runnable queries of the users that have no burst. */
    int getOrdinaryCount() {
        return countsByUser.values().stream()
                .mapToInt(count -> isBurst(count) ? 0 : count)
                .sum();
    }

    /** Returns whether a user has a burst, and causes most of the cluster's cost. */
    boolean isFlooding(String userName) {
        return isBurst(getRunnableCount(userName)) && costs.isDominant(userName);
    }

    /** Returns the user that {@link #isFlooding}. */
    Optional<String> findFloodingUser() {
        return isBurstRunning()
                ? countsByUser.keySet().stream().filter(this::isFlooding).findAny()
                : Optional.empty();
    }

    boolean isBurstRunning() {
        return isBurst(runnableCount);
    }

    private int getBurstSize() {
        return Math.clamp(runningLimit / 4, 1, MAX_BURST_THRESHOLD);
    }
}
