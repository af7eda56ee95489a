package dev.carpool.coordinator.query;

import java.time.Duration;

/**
 * Estimates how long the accepted queries will take, as their number divided by the rate at which queries finish. That
 * rate reflects whichever stage is the bottleneck: the compiler, the planner, the sites, their links or the hubs.
 */
final class BacklogEstimator {
    /** Below this many queries the cluster is not saturated, so its rate says nothing about its capacity. */
    static final int SATURATED_QUERY_COUNT = 64;

    /** The rate that is assumed at the start of a burst. It has the weight of one second of measurements. */
    private static final double INITIAL_QUERIES_PER_SECOND = 50;

    /** The weight that a saturated second leaves to the earlier ones. */
    private static final double DECAY_PER_SECOND = 0.85;

    private double busySeconds = 1;
    private double completionCount = INITIAL_QUERIES_PER_SECOND;

    /** Records an interval, with the queries that were unfinished at its end and those that finished within it. */
    void recordInterval(Duration length, int queryCount, long finishedCount) {
        if (queryCount < SATURATED_QUERY_COUNT) {
            busySeconds = 1;
            completionCount = INITIAL_QUERIES_PER_SECOND;
        } else {
            double seconds = length.toNanos() / 1e9;
            double decay = Math.pow(DECAY_PER_SECOND, seconds);
            busySeconds = busySeconds * decay + seconds;
            completionCount = Math.max(1, completionCount * decay + finishedCount);
        }
    }

    Duration estimateBacklog(int queryCount) {
        return Duration.ofMillis((long) (1000 * queryCount * busySeconds / completionCount));
    }

    /** Returns how many queries the cluster finishes within a duration. */
    double estimateQueryCount(Duration duration) {
        return duration.toMillis() / 1000.0 * completionCount / busySeconds;
    }
}
