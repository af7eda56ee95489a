package dev.carpool.coordinator.schedule;

import dev.carpool.core.SharingMode;
import dev.carpool.core.config.ClusterSettings;
import dev.carpool.core.config.Settings;
import java.time.Duration;

/**
 * The scheduler's settings; docs/configuration.md describes them.
 *
 * @param minWindowGap the pause in arrivals that closes a window of one query
 */
record SchedulerOptions(
        SharingMode sharing,

        Duration minWindowGap,

        Duration maxWindowDuration,
        Duration planningBudget,
        int maxRunningQueries,
        Duration versionInterval,

        Duration hubTimeout,
        Duration maxClockSkew,
        Duration maxSiteClockSkew,

        long minReductionBytes,
        long minPartitionedAggregateRows,
        TransferLimit transferLimit) {
    static SchedulerOptions from(Settings settings) {
        SharingMode sharing = settings.get(ClusterSettings.SHARING);
        return new SchedulerOptions(
                sharing,
                settings.get(ClusterSettings.WINDOW_MIN_GAP),
                settings.get(ClusterSettings.WINDOW_MAX),
                settings.get(ClusterSettings.WINDOW_PLANNING_BUDGET),
                settings.get(ClusterSettings.SCHEDULER_MAX_RUNNING_QUERIES),
                settings.get(ClusterSettings.SNAPSHOT_INTERVAL),
                settings.get(ClusterSettings.SCHEDULER_HUB_TIMEOUT),
                settings.get(ClusterSettings.QUERY_MAX_CLOCK_SKEW),
                settings.get(ClusterSettings.SITE_MAX_CLOCK_SKEW),
                settings.get(ClusterSettings.PLANNER_MIN_REDUCTION_BYTES),
                settings.get(ClusterSettings.HUB_MIN_PARTITIONED_AGGREGATE_ROWS),
                TransferLimit.from(settings));
    }
}
