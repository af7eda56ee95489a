package dev.carpool.core.config;

import static dev.carpool.core.config.SettingGroup.getCoreCount;
import static dev.carpool.core.config.SettingGroup.getHeapMib;
import static dev.carpool.core.config.SettingType.ofChoice;
import static dev.carpool.core.config.SettingType.ofCount;
import static dev.carpool.core.config.SettingType.ofInteger;
import static dev.carpool.core.config.SettingType.ofMebibytes;
import static dev.carpool.core.config.SettingType.ofSeconds;

import java.time.Duration;

/** Declares the settings of the sites' storage, scans and transfers. */
public final class SiteSettings {
    static final SettingGroup GROUP = new SettingGroup();

    public static final Setting<Integer> SITE_THREAD_COUNT = GROUP.define(
            "site.thread_count[.<site_id>]", ofInteger(1, 1024), "cores, up to 2", _ -> Math.min(2, getCoreCount()));
    public static final Setting<Long> SITE_MEMORY_LIMIT_MIB = GROUP.define(
            "site.memory_limit_mib[.<site_id>]",
            ofMebibytes(16),
            "twice the heap, 256 to 2048",
            _ -> Math.clamp(2 * getHeapMib(), 256L, 2048L));
    public static final Setting<Integer> SITE_SCAN_THREADS =
            GROUP.define("site.scan_threads[.<site_id>]", ofInteger(1, 1024), "2");
    public static final Setting<Long> SITE_PREAGGREGATE_MIN_ROWS =
            GROUP.define("site.preaggregate_min_rows", ofCount(0), "1000000");
    public static final Setting<Duration> SITE_HISTORY_RETENTION =
            GROUP.define("site.history_retention_s", ofSeconds(0), "691200");
    public static final Setting<Integer> SITE_IDEMPOTENCY_KEY_COUNT =
            GROUP.define("site.idempotency_key_count", ofInteger(0), "100000");
    public static final Setting<Duration> LEDGER_RETENTION = GROUP.define("ledger.retention_s", ofSeconds(0), "10800");
    public static final Setting<String> TRANSFER_COMPRESSION =
            GROUP.define("transfer.compression", ofChoice("auto", "compact", "fast"), "auto");
    public static final Setting<Long> TRANSFER_MAX_MIB = GROUP.define("transfer.max_mib", ofMebibytes(0, 1024), "512");
    public static final Setting<Long> TRANSFER_SPOOL_MIB = GROUP.define("transfer.spool_mib", ofMebibytes(0), "4096");
    public static final Setting<Duration> TRANSFER_SPOOL_EXPIRY =
            GROUP.define("transfer.spool_expiry_s", ofSeconds(1), "600");

    private SiteSettings() {}
}
