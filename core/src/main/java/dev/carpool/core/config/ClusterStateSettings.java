package dev.carpool.core.config;

import static dev.carpool.core.config.SettingType.ofMillis;
import static dev.carpool.core.config.SettingType.ofSeconds;

import java.time.Duration;

/** Declares the settings of failure detection and the limits on clock skew. */
public final class ClusterStateSettings {
    static final SettingGroup GROUP = new SettingGroup();

    public static final Setting<Duration> QUERY_MAX_CLOCK_SKEW =
            GROUP.define("query.max_clock_skew_s", ofSeconds(0), "600");
    public static final Setting<Duration> RETENTION_REPAIR_DELAY =
            GROUP.define("retention.repair_delay_s", ofSeconds(0), "120");
    public static final Setting<Duration> SCHEDULER_HUB_TIMEOUT =
            GROUP.define("scheduler.hub_timeout_ms", ofMillis(10), "2000");
    public static final Setting<Duration> SITE_MAX_CLOCK_SKEW =
            GROUP.define("site.max_clock_skew_s", ofSeconds(0), "3600");

    private ClusterStateSettings() {}
}
