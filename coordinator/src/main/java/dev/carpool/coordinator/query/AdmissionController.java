package dev.carpool.coordinator.query;

import dev.carpool.core.config.QuerySettings;
import dev.carpool.core.config.Settings;
import dev.carpool.core.fairness.UserLimits;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Decides which queries enter the log. It admits a burst whole, so that its queries share their transfers. Once a
 * backlog proves to be an overload, it keeps the backlog short and divides its expected cost among the users by max-min fairness.
 */
final class AdmissionController {
    private static final long MAX_RETRY_AFTER_SECONDS = 30;

    private static final int MIN_CAPACITY = 2 * BacklogEstimator.SATURATED_QUERY_COUNT;

    /** Unacknowledged submissions that amount to more work than this form a queue of their own. */
    private static final Duration MAX_SUBMISSION_QUEUE = Duration.ofSeconds(2);

    private final int maxSlotCount;
    private final Duration maxBacklog;
    private final Duration targetBacklog;
    private final IntSupplier activeSlotCount;
    private final Supplier<Map<String, Integer>> activeSlotsByUser;
    private final Map<String, Integer> reservedSlotsByUser = new HashMap<>();
    private final BacklogEstimator estimator = new BacklogEstimator();
    private final OverloadDetector detector;

    private int reservedCount;
    private Load load;
    private Duration backlog = Duration.ZERO;
    private boolean isOverloaded;
    private long refusedAtNanos;

    /**
     * The state of the cluster at one time.
     *
     * @param finishedCount the queries that have finished since the log began
     * @param blockedCount the active queries that wait for an unreachable site or for their own user's, and so use no capacity
     * @param activeQueryIds in ascending order
     * @param relativeCosts by user, the mean cost of its recent queries for its priority, as a multiple of the mean of all
     */
    record Load(
            long timeNanos,
            long finishedCount,
            int blockedCount,
            List<Long> activeQueryIds,
            Map<String, Double> relativeCosts) {}

    AdmissionController(
            Settings settings,
            IntSupplier activeSlotCount,
            Supplier<Map<String, Integer>> activeSlotsByUser,
            Load initialLoad) {
        this.maxSlotCount = settings.get(QuerySettings.ADMISSION_MAX_ACTIVE_QUERIES);
        this.maxBacklog = settings.get(QuerySettings.ADMISSION_MAX_BACKLOG);
        this.targetBacklog = settings.get(QuerySettings.ADMISSION_TARGET_BACKLOG);
        this.detector = new OverloadDetector(settings);
        this.activeSlotCount = activeSlotCount;
        this.activeSlotsByUser = activeSlotsByUser;
        this.load = initialLoad;
    }

    /** Updates the backlog, and decides whether the cluster is overloaded. The owner calls it periodically. */
    synchronized void observeLoad(Load observed) {
        long nowNanos = observed.timeNanos;
        // Reservations are left out: a query that is committed but not yet released would count twice.
        int queryCount = Math.max(0, activeSlotCount.getAsInt() - observed.blockedCount);
        estimator.recordInterval(
                Duration.ofNanos(nowNanos - load.timeNanos), queryCount, observed.finishedCount - load.finishedCount);
        load = observed;
        backlog = estimator.estimateBacklog(queryCount);
        boolean areSubmissionsQueued =
                reservedCount > Math.max(MIN_CAPACITY, estimator.estimateQueryCount(MAX_SUBMISSION_QUEUE));
        boolean isExcessive = estimator
                        .estimateBacklog(queryCount + (areSubmissionsQueued ? reservedCount : 0))
                        .compareTo(maxBacklog)
                > 0;
        boolean isGrowing = false;
        // The detector waits for a whole backlog to finish, so it starts before the backlog is excessive.
        if (isExcessive || backlog.compareTo(targetBacklog) > 0) {
            isGrowing = detector.observeExcess(observed, areSubmissionsQueued);
        } else {
            detector.reset();
        }
        if (!isExcessive) {
            isOverloaded &= nowNanos - refusedAtNanos < OverloadDetector.GROWTH_PERIOD_NANOS;
        } else if (isGrowing || isOverloaded) {
            isOverloaded = true;
            refusedAtNanos = nowNanos;
        }
    }

    /** Returns how many queries should run at once. Under overload the rest wait, so their snapshots do not age. */
    synchronized int getRunningLimit() {
        return isOverloaded
                ? Math.max(MIN_CAPACITY, (int) estimator.estimateQueryCount(targetBacklog))
                : Integer.MAX_VALUE;
    }

    synchronized boolean isOverloaded() {
        return isOverloaded;
    }

    synchronized Duration getBacklog() {
        return backlog;
    }

    /** Counts a submission against its user until {@link #release}, or throws {@link OverloadException}. */
    synchronized void reserve(String userName, int slotCount, UserLimits limits) {
        if (limits.maxActiveQueries() > 0 && getSlotsByUser().getOrDefault(userName, 0) >= limits.maxActiveQueries()) {
            throw new OverloadException(
                    "User %s has reached %s=%d"
                            .formatted(userName, UserLimits.MAX_ACTIVE_QUERIES, limits.maxActiveQueries()),
                    1);
        }
        int totalSlots = activeSlotCount.getAsInt() + reservedCount;
        if (totalSlots + slotCount > maxSlotCount) {
            throw createRefusal(
                    "The cluster has %d active queries; the limit is %d".formatted(totalSlots, maxSlotCount));
        }
        // The last fifth of the slots is left for users below their share.
        if (totalSlots >= maxSlotCount * 0.8) {
            checkShare(userName, maxSlotCount * 0.8, _ -> 1);
        }
        double capacity = (double) load.blockedCount + getRunningLimit();
        if (totalSlots >= capacity) {
            checkShare(userName, capacity, name -> load.relativeCosts.getOrDefault(name, 1.0));
        }
        reservedCount += slotCount;
        reservedSlotsByUser.merge(userName, slotCount, Integer::sum);
    }

    synchronized void release(String userName, int slotCount) {
        reservedCount -= slotCount;
        if (reservedSlotsByUser.merge(userName, -slotCount, Integer::sum) == 0) {
            reservedSlotsByUser.remove(userName);
        }
    }

    /** Throws unless the user is below its share of capacity, where each slot counts with its user's cost. */
    private void checkShare(String userName, double capacity, ToDoubleFunction<String> getSlotCost) {
        Map<String, Integer> slotsByUser = getSlotsByUser();
        int userSlots = slotsByUser.getOrDefault(userName, 0);
        if (userSlots == 0) {
            return;
        }
        double[] demands = slotsByUser.entrySet().stream()
                .mapToDouble(user -> user.getValue() * getSlotCost.applyAsDouble(user.getKey()))
                .sorted()
                .toArray();
        // While a backlog above the capacity drains, the users that did not cause it are still admitted.
        double share = Math.max(computeFairShare(demands, capacity), demands[demands.length - 1] / 2)
                / getSlotCost.applyAsDouble(userName);
        if (userSlots >= share) {
            throw createRefusal("The cluster is overloaded, and user %s has %d active queries; its share is %d"
                    .formatted(userName, userSlots, (long) Math.ceil(share)));
        }
    }

    private Map<String, Integer> getSlotsByUser() {
        Map<String, Integer> slotsByUser = new HashMap<>(activeSlotsByUser.get());
        reservedSlotsByUser.forEach((name, count) -> slotsByUser.merge(name, count, Integer::sum));
        return slotsByUser;
    }

    /** Returns the limit per user at which the sorted demands, each cut to that limit, add up to capacity. */
    private static double computeFairShare(double[] sorted, double capacity) {
        double remaining = capacity;
        int index = 0;
        while (index < sorted.length - 1 && sorted[index] < remaining / (sorted.length - index)) {
            remaining -= sorted[index++];
        }
        return remaining / (sorted.length - index);
    }

    private OverloadException createRefusal(String reason) {
        refusedAtNanos = load.timeNanos;
        return new OverloadException(
                reason, Math.clamp(backlog.minus(targetBacklog).toSeconds(), 1, MAX_RETRY_AFTER_SECONDS));
    }
}
