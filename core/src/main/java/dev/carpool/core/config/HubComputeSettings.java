package dev.carpool.core.config;

import static dev.carpool.core.config.SettingGroup.getCoreCount;
import static dev.carpool.core.config.SettingGroup.getHeapMib;
import static dev.carpool.core.config.SettingType.ofCount;
import static dev.carpool.core.config.SettingType.ofInteger;
import static dev.carpool.core.config.SettingType.ofMebibytes;

/** Declares the settings of the threads and the memory with which hubs evaluate queries. */
public final class HubComputeSettings {
    static final SettingGroup GROUP = new SettingGroup();

    /** DuckDB's thread count. The default is capped because each statement's overhead grows with the threads. */
    public static final Setting<Integer> HUB_THREADS =
            GROUP.define("hub.threads", ofInteger(1, 1024), "cores, up to 8", _ -> Math.min(8, getCoreCount()));

    public static final Setting<Long> HUB_MEMORY_MIB = GROUP.define(
            "hub.memory_mib",
            ofMebibytes(16),
            "a third of the heap, at least 768",
            _ -> Math.max(768, getHeapMib() / 3));
    public static final Setting<Long> HUB_POOL_MIB = GROUP.define(
            "hub.pool_mib",
            ofMebibytes(1),
            "the heap less 6 GiB, from half to two thirds of it",
            _ -> Math.clamp(getHeapMib() - 6144, getHeapMib() / 2, getHeapMib() * 2 / 3));
    public static final Setting<Long> HUB_MAX_FRAGMENT_MIB =
            GROUP.define("hub.max_fragment_mib", ofMebibytes(0), "512");

    public static final Setting<Long> HUB_AGGREGATE_REPEAT_COUNT =
            GROUP.define("hub.aggregate_repeat_count", ofCount(1), "2");

    private HubComputeSettings() {}
}
