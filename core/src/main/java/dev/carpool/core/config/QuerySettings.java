package dev.carpool.core.config;

import static dev.carpool.core.config.SettingType.ofInteger;
import static dev.carpool.core.config.SettingType.ofMebibytes;
import static dev.carpool.core.config.SettingType.ofMillis;

import java.time.Duration;

/** Declares the settings of client connections, query admission and results. */
public final class QuerySettings {
    static final SettingGroup GROUP = new SettingGroup();

    public static final Setting<Long> RESULT_MAX_MIB = GROUP.define("result.max_mib", ofMebibytes(0), "256");
    public static final Setting<Long> RESULT_DISK_MIB = GROUP.define("result.disk_mib", ofMebibytes(0), "16384");
    public static final Setting<Integer> POSTGRES_MAX_CONNECTIONS =
            GROUP.define("postgres.max_connections", ofInteger(0), "5000");
    public static final Setting<Integer> ADMISSION_MAX_ACTIVE_QUERIES =
            GROUP.define("admission.max_active_queries", ofInteger(1), "25000");
    public static final Setting<Duration> ADMISSION_MAX_BACKLOG =
            GROUP.define("admission.max_backlog_ms", ofMillis(0), "20000");
    public static final Setting<Integer> ADMISSION_BURST_QUERIES =
            GROUP.define("admission.burst_queries", ofInteger(0), "15000");
    public static final Setting<Duration> ADMISSION_TARGET_BACKLOG =
            GROUP.define("admission.target_backlog_ms", ofMillis(0), "8000");

    private QuerySettings() {}
}
