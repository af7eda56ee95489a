package dev.carpool.core.config;

import static dev.carpool.core.config.SettingGroup.getHeapMib;
import static dev.carpool.core.config.SettingType.ofInteger;
import static dev.carpool.core.config.SettingType.ofMebibytes;
import static dev.carpool.core.config.SettingType.ofMillis;

import java.time.Duration;

/** Declares the settings of the replicated query log, the query history and the audit log. */
public final class QueryLogSettings {
    static final SettingGroup GROUP = new SettingGroup();

    public static final Setting<Duration> QUERY_RETENTION = GROUP.define("query.retention_ms", ofMillis(1), "3600000");
    public static final Setting<Integer> QUERY_MAX_RETAINED = GROUP.define(
            "query.max_retained",
            ofInteger(1),
            "512 for each MiB of heap",
            _ -> Math.clamp(512 * getHeapMib(), 1, Integer.MAX_VALUE));
    public static final Setting<Long> HISTORY_MAX_MIB = GROUP.define("history.max_mib", ofMebibytes(1), "1024");
    public static final Setting<Long> AUDIT_MAX_MIB = GROUP.define("audit.max_mib", ofMebibytes(1), "1024");
    public static final Setting<Long> TABLES_QUOTA_MIB =
            GROUP.define("tables.quota_mib[.<user>]", ofMebibytes(0), "2048");
    public static final Setting<Duration> TABLES_FILE_RETENTION =
            GROUP.define("tables.file_retention_ms", ofMillis(1), "600000");
    public static final Setting<Duration> RAFT_ELECTION_TIMEOUT =
            GROUP.define("raft.election_timeout_ms", ofMillis(10), "600");
    public static final Setting<Integer> RAFT_SNAPSHOT_ENTRIES =
            GROUP.define("raft.snapshot_entries", ofInteger(1), "20000");

    private QueryLogSettings() {}
}
