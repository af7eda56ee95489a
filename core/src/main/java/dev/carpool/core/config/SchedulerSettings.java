package dev.carpool.core.config;

import static dev.carpool.core.config.SettingType.ofInteger;
import static dev.carpool.core.config.SettingType.ofMebibytes;
import static dev.carpool.core.config.SettingType.ofMillis;

import dev.carpool.core.SharingMode;
import java.time.Duration;

/** Declares the settings of the scheduler: batching, snapshots and dispatch. */
public final class SchedulerSettings {
    static final SettingGroup GROUP = new SettingGroup();

    public static final Setting<Long> QUERY_MAX_SITE_TRANSFER_MIB =
            GROUP.define("query.max_site_transfer_mib", ofMebibytes(0), "128");
    /**
     * The pause in arrivals that closes a window of one query. With sharing=window only the queries of one window share
     * transfers, so the default is longer.
     */
    public static final Setting<Duration> WINDOW_MIN_GAP = GROUP.define(
            "window.min_gap_ms",
            ofMillis(0),
            "3, or 250 with sharing=window",
            settings -> Duration.ofMillis(settings.get(PlannerSettings.SHARING) == SharingMode.WINDOW ? 250 : 3));

    public static final Setting<Duration> WINDOW_MAX = GROUP.define("window.max_ms", ofMillis(0), "1000");
    public static final Setting<Duration> SNAPSHOT_INTERVAL =
            GROUP.define("snapshot.interval_ms", ofMillis(0), "10000");
    public static final Setting<Integer> SCHEDULER_MAX_RUNNING_QUERIES =
            GROUP.define("scheduler.max_running_queries", ofInteger(1), "4096");
    public static final Setting<Integer> HUB_MIN_PARTITIONED_AGGREGATE_ROWS =
            GROUP.define("hub.min_partitioned_cells", ofInteger(0), "2000000");

    private SchedulerSettings() {}
}
