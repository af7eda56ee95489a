package dev.carpool.core.config;

import static dev.carpool.core.config.SettingGroup.getCoreCount;
import static dev.carpool.core.config.SettingType.ofInteger;
import static dev.carpool.core.config.SettingType.ofMebibytes;
import static dev.carpool.core.config.SettingType.ofSeconds;

import java.time.Duration;

/** Declares the settings of the data that hubs retain. */
public final class HubStoreSettings {
    static final SettingGroup GROUP = new SettingGroup();

    public static final Setting<Long> RETENTION_BUDGET_MIB =
            GROUP.define("retention.budget_mib", ofMebibytes(0), "32768");
    public static final Setting<Duration> RETENTION_HISTORY = GROUP.define("retention.history_s", ofSeconds(0), "3600");
    public static final Setting<Duration> RETENTION_MISS_HALF_LIFE =
            GROUP.define("retention.miss_half_life_s", ofSeconds(1), "3600");
    public static final Setting<Integer> RETENTION_REPAIR_MBIT =
            GROUP.define("retention.repair_mbit", ofInteger(1), "1000");
    public static final Setting<Duration> RETENTION_SUBSCRIPTION_TIMEOUT =
            GROUP.define("retention.subscription_timeout_s", ofSeconds(0), "600");
    public static final Setting<Integer> RETENTION_WORKER_COUNT = GROUP.define(
            "retention.worker_count",
            ofInteger(1, 1024),
            "cores, up to one for each 128 MiB of heap, from 2 to 16",
            _ -> computeWorkerCount(getCoreCount(), SettingGroup.getHeapMib()));

    private HubStoreSettings() {}

    /** A worker's batches and hash tables take some tens of MiB that the memory pool does not count. */
    static int computeWorkerCount(int coreCount, long heapMib) {
        return Math.clamp(Math.min(coreCount, heapMib / 128), 2, 16);
    }
}
