package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterMonitor;
import dev.carpool.core.SharingMode;
import dev.carpool.core.config.PlannerSettings;
import dev.carpool.core.config.SchedulerSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteSettings;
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
        Duration siteHistory,

        ClusterMonitor.Options monitorOptions,

        long minReductionBytes,
        long minPartitionedAggregateRows,
        TransferLimit transferLimit) {
    static SchedulerOptions from(Settings settings) {
        SharingMode sharing = settings.get(PlannerSettings.SHARING);
        return new SchedulerOptions(
                sharing,
                settings.get(SchedulerSettings.WINDOW_MIN_GAP),
                settings.get(SchedulerSettings.WINDOW_MAX),
                settings.get(PlannerSettings.WINDOW_PLANNING_BUDGET),
                settings.get(SchedulerSettings.SCHEDULER_MAX_RUNNING_QUERIES),
                settings.get(SchedulerSettings.SNAPSHOT_INTERVAL),
                settings.get(SiteSettings.SITE_HISTORY_RETENTION),
                ClusterMonitor.Options.from(settings),
                settings.get(PlannerSettings.PLANNER_MIN_REDUCTION_BYTES),
                settings.get(SchedulerSettings.HUB_MIN_PARTITIONED_AGGREGATE_ROWS),
                TransferLimit.from(settings));
    }
}
