package dev.carpool.coordinator.schedule;

import dev.carpool.core.SharingMode;
import dev.carpool.core.config.Settings;
import dev.carpool.planner.ReductionAdvisor;
import java.time.Duration;

/**
 * The scheduler's settings; docs/configuration.md describes them.
 *
 * @param minWindowGap the pause in arrivals that closes a window of one query
 * @param maxWindowGap the pause in arrivals that closes a window of any size
 */
record SchedulerOptions(
        SharingMode sharing,

        Duration minWindowGap,
        Duration maxWindowGap,
        Duration maxWindowDuration,
        Duration planningBudget,
        int maxRunningQueries,
        Duration versionInterval,
        Duration rerunAge,
        Duration hubTimeout,
        Duration slowHubRoundTrip,
        long minReductionBytes,
        long minPartitionedCells,
        TransferLimit transferLimit) {
    static SchedulerOptions from(Settings settings) {
        SharingMode sharing = settings.getSharingMode();
        // With sharing=window, only the queries of one window share, so it waits longer for more of them.
        long minGapMs = settings.getLong("window.min_gap_ms", sharing == SharingMode.WINDOW ? 250 : 3);
        return new SchedulerOptions(
                sharing,
                Duration.ofMillis(minGapMs),
                Duration.ofMillis(Math.max(minGapMs, settings.getLong("window.max_gap_ms", 150))),
                Duration.ofMillis(settings.getLong("window.max_ms", 1000)),
                Duration.ofMillis(settings.getLong("window.planning_budget_ms", 700)),
                Math.toIntExact(settings.getLong("scheduler.max_running_queries", 4096)),
                Duration.ofMillis(settings.getLong("snapshot.interval_ms", 10_000)),
                Duration.ofMillis(settings.getLong("snapshot.rerun_age_ms", 45_000)),
                Duration.ofMillis(settings.getLong("scheduler.hub_timeout_ms", 2000)),
                Duration.ofMillis(settings.getLong("scheduler.slow_hub_ms", 300)),
                ReductionAdvisor.getMinSavedBytes(settings),
                settings.getLong("hub.min_partitioned_cells", 4_000_000),
                TransferLimit.from(settings));
    }
}
