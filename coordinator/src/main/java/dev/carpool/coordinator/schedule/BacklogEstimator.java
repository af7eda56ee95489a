package dev.carpool.coordinator.schedule;

import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.planner.WindowPlan;
import java.time.Duration;
import java.util.stream.Stream;

/** Estimates the time for which accepted work occupies the site links or the hubs, whichever is longer. */
final class BacklogEstimator {
    /** Below this many running attempts the hubs are not saturated, so their rate says nothing about capacity. */
    private static final int SATURATED_ATTEMPT_COUNT = 64;
    /** The weight that a saturated second leaves to the earlier ones. */
    private static final double DECAY_PER_SECOND = 0.9;

    private final double linkBytesPerSecond;
    private double busySeconds = 4;
    private double completionCount = 2000;
    private int recentCompletionCount;
    private long updatedAtNanos;
    private volatile Duration backlog = Duration.ZERO;

    BacklogEstimator(Topology topology, long nowNanos) {
        double meanMbit = topology.sites().stream()
                .mapToDouble(SiteLink::bandwidthMbit)
                .average()
                .orElse(0);
        linkBytesPerSecond = Math.max(1, meanMbit) * 1e6 / Byte.SIZE;
        updatedAtNanos = nowNanos;
    }

    void recordCompletion() {
        recentCompletionCount++;
    }

    void update(long nowNanos, int runningCount, int queuedCount, Stream<WindowPlan.Cover> openCovers) {
        double elapsedSeconds = (nowNanos - updatedAtNanos) / 1e9;
        updatedAtNanos = nowNanos;
        // An interval without a completion is a wait for transfers, which the link term accounts for.
        if (runningCount >= SATURATED_ATTEMPT_COUNT && recentCompletionCount > 0) {
            double decay = Math.pow(DECAY_PER_SECOND, elapsedSeconds);
            busySeconds = busySeconds * decay + elapsedSeconds;
            completionCount = completionCount * decay + recentCompletionCount;
        }
        recentCompletionCount = 0;
        double hubSeconds = (runningCount + queuedCount) * busySeconds / completionCount;
        double bytesPerSite = openCovers
                .mapToDouble(cover -> (double) cover.estimatedBytes()
                        / Math.max(1, cover.slice().sites().getSize()))
                .sum();
        backlog = Duration.ofMillis((long) (1000 * Math.max(hubSeconds, bytesPerSite / linkBytesPerSecond)));
    }

    /** Any thread may call it. */
    Duration getBacklog() {
        return backlog;
    }
}
