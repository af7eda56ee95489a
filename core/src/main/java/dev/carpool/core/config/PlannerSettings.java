package dev.carpool.core.config;

import static dev.carpool.core.config.SettingType.ofChoice;
import static dev.carpool.core.config.SettingType.ofInteger;
import static dev.carpool.core.config.SettingType.ofMillis;

import dev.carpool.core.SharingMode;
import java.time.Duration;

/** Declares the settings of the planner and the materialization policy. */
public final class PlannerSettings {
    static final SettingGroup GROUP = new SettingGroup();

    public static final Setting<SharingMode> SHARING =
            GROUP.define("sharing", ofChoice("none", "window", "full").map(SharingMode::valueOf), "full");
    public static final Setting<String> RETENTION_MATERIALIZATION =
            GROUP.define("retention.materialization", ofChoice("adaptive", "always", "never"), "adaptive");
    public static final Setting<Duration> WINDOW_PLANNING_BUDGET =
            GROUP.define("window.planning_budget_ms", ofMillis(0), "700");
    public static final Setting<Integer> PLANNER_MIN_REDUCTION_BYTES =
            GROUP.define("planner.min_reduction_bytes", ofInteger(-1), "4096");

    private PlannerSettings() {}
}
