package dev.carpool.core.config;

import static dev.carpool.core.config.SettingType.ofChoice;
import static dev.carpool.core.config.SettingType.ofCount;
import static dev.carpool.core.config.SettingType.ofInteger;
import static dev.carpool.core.config.SettingType.ofMebibytes;
import static dev.carpool.core.config.SettingType.ofMillis;
import static dev.carpool.core.config.SettingType.ofSeconds;

import dev.carpool.core.SharingMode;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Declares every setting. docs/configuration.md explains them, and SettingsTest compares that page with this class. */
public final class ClusterSettings {
    private static final List<Setting<?>> ALL = new ArrayList<>();

    // Sharing and retention
    public static final Setting<SharingMode> SHARING =
            define("sharing", ofChoice("none", "window", "full").map(SharingMode::valueOf), "full");
    public static final Setting<String> RETENTION_MATERIALIZATION =
            define("retention.materialization", ofChoice("adaptive", "always", "never"), "adaptive");
    public static final Setting<Long> RETENTION_BUDGET_MIB = define("retention.budget_mib", ofMebibytes(0), "32768");
    public static final Setting<Duration> RETENTION_HISTORY = define("retention.history_s", ofSeconds(0), "3600");
    public static final Setting<Duration> RETENTION_SUBSCRIPTION_TIMEOUT =
            define("retention.subscription_timeout_s", ofSeconds(0), "600");
    public static final Setting<Duration> REFERENCE_RETENTION = define("reference.retention_s", ofSeconds(0), "86400");

    // Schema and sources
    public static final Setting<String> SITE_COLUMN =
            define("site_column.<table>", new SettingType<>("a column name", text -> text), "site_id");
    public static final Setting<List<String>> REFERENCE_TABLES =
            define("reference_tables", SettingType.NAMES, "none", _ -> List.of());
    public static final Setting<List<String>> SCHEMA_EXCLUDE =
            define("schema.exclude", SettingType.NAMES, "none", _ -> List.of());
    public static final Setting<String> SOURCE =
            defineOptional("source.<site_id>", new SettingType<>("a URL", text -> text), "embedded");
    public static final Setting<List<String>> ABSENT_TABLES =
            defineOptional("absent_tables.<site_id>", SettingType.NAMES, "none");
    public static final Setting<Duration> SCHEMA_ROLLOUT_TIMEOUT =
            define("schema.rollout_timeout_s", ofSeconds(0), "2592000");
    public static final Setting<Charset> IMPORT_ENCODING = define(
            "import.encoding[.<site_id>]",
            new SettingType<>("an encoding such as windows-1252", Charset::forName),
            "UTF-8");
    public static final Setting<String> IMPORT_DECIMAL_SEPARATOR =
            defineOptional("import.decimal_separator[.<site_id>]", ofChoice("point", "comma"), "from each file");
    public static final Setting<String> IMPORT_DATE_ORDER =
            defineOptional("import.date_order[.<site_id>]", ofChoice("dmy", "mdy", "ymd"), "from each file");
    public static final Setting<String> IMPORT_EMPTY_ROWS =
            defineOptional("import.empty_rows[.<site_id>]", ofChoice("keep", "skip"), "refused");
    public static final Setting<List<String>> IMPORT_IGNORED_FIELDS =
            define("import.ignored_fields", SettingType.NAMES, "none", _ -> List.of());

    // Queries
    public static final Setting<Duration> QUERY_RETENTION = define("query.retention_ms", ofMillis(1), "3600000");
    public static final Setting<Integer> QUERY_MAX_RETAINED = define(
            "query.max_retained",
            ofInteger(1),
            "512 for each MiB of heap",
            _ -> Math.clamp(512 * getHeapMib(), 1, Integer.MAX_VALUE));
    public static final Setting<Duration> QUERY_MAX_CLOCK_SKEW = define("query.max_clock_skew_s", ofSeconds(0), "600");
    public static final Setting<Long> QUERY_MAX_SITE_TRANSFER_MIB =
            define("query.max_site_transfer_mib", ofMebibytes(0), "128");
    public static final Setting<Long> RESULT_MAX_MIB = define("result.max_mib", ofMebibytes(0), "256");
    public static final Setting<Long> RESULT_DISK_MIB = define("result.disk_mib", ofMebibytes(0), "16384");
    public static final Setting<Integer> POSTGRES_MAX_CONNECTIONS =
            define("postgres.max_connections", ofInteger(0), "5000");
    public static final Setting<Integer> HTTP_MAX_BODY_BYTES =
            define("http.max_body_bytes", ofInteger(0, 1 << 30), "16777216");
    public static final Setting<Long> HISTORY_MAX_MIB = define("history.max_mib", ofMebibytes(1), "1024");
    public static final Setting<Long> AUDIT_MAX_MIB = define("audit.max_mib", ofMebibytes(1), "1024");

    // Admission and scheduling
    public static final Setting<Integer> ADMISSION_MAX_ACTIVE_QUERIES =
            define("admission.max_active_queries", ofInteger(1), "25000");
    public static final Setting<Duration> ADMISSION_MAX_BACKLOG =
            define("admission.max_backlog_ms", ofMillis(0), "20000");
    public static final Setting<Integer> ADMISSION_BURST_QUERIES =
            define("admission.burst_queries", ofInteger(0), "15000");
    public static final Setting<Duration> ADMISSION_TARGET_BACKLOG =
            define("admission.target_backlog_ms", ofMillis(0), "8000");
    /** With sharing=window, only the queries of one window share, so it waits longer for more of them. */
    public static final Setting<Duration> WINDOW_MIN_GAP = define(
            "window.min_gap_ms",
            ofMillis(0),
            "3, or 250 with sharing=window",
            settings -> Duration.ofMillis(settings.get(SHARING) == SharingMode.WINDOW ? 250 : 3));

    public static final Setting<Duration> WINDOW_MAX = define("window.max_ms", ofMillis(0), "1000");
    public static final Setting<Duration> WINDOW_PLANNING_BUDGET =
            define("window.planning_budget_ms", ofMillis(0), "700");
    public static final Setting<Integer> PLANNER_MIN_REDUCTION_BYTES =
            define("planner.min_reduction_bytes", ofInteger(-1), "4096");
    public static final Setting<Duration> SNAPSHOT_INTERVAL = define("snapshot.interval_ms", ofMillis(0), "10000");
    public static final Setting<Integer> SCHEDULER_MAX_RUNNING_QUERIES =
            define("scheduler.max_running_queries", ofInteger(1), "4096");
    public static final Setting<Duration> SCHEDULER_HUB_TIMEOUT =
            define("scheduler.hub_timeout_ms", ofMillis(10), "2000");

    // Hubs
    /** DuckDB's cost for each statement grows with its threads. */
    public static final Setting<Integer> HUB_THREADS =
            define("hub.threads", ofInteger(1, 1024), "cores, up to 8", _ -> Math.min(8, getCoreCount()));

    public static final Setting<Integer> RETENTION_WORKER_COUNT = define(
            "retention.worker_count", ofInteger(1, 1024), "cores, 2 to 16", _ -> Math.clamp(getCoreCount(), 2, 16));
    public static final Setting<Long> HUB_MEMORY_MIB = define(
            "hub.memory_mib",
            ofMebibytes(16),
            "a third of the heap, at least 768",
            _ -> Math.max(768, getHeapMib() / 3));
    public static final Setting<Long> HUB_POOL_MIB =
            define("hub.pool_mib", ofMebibytes(1), "half the heap", _ -> getHeapMib() / 2);
    public static final Setting<Long> HUB_MAX_FRAGMENT_MIB = define("hub.max_fragment_mib", ofMebibytes(0), "512");
    public static final Setting<Integer> HUB_MIN_PARTITIONED_AGGREGATE_ROWS =
            define("hub.min_partitioned_cells", ofInteger(0), "2000000");
    public static final Setting<Duration> HUB_HIGH_WATER_INTERVAL =
            define("hub.high_water_interval_s", ofSeconds(1), "20");

    // Sites
    public static final Setting<Integer> SITE_THREAD_COUNT =
            define("site.thread_count", ofInteger(1, 1024), "cores, up to 2", _ -> Math.min(2, getCoreCount()));
    public static final Setting<Long> SITE_MEMORY_LIMIT_MIB = define(
            "site.memory_limit_mib",
            ofMebibytes(16),
            "twice the heap, 256 to 2048",
            _ -> Math.clamp(2 * getHeapMib(), 256L, 2048L));
    public static final Setting<Integer> SITE_SCAN_THREADS = define("site.scan_threads", ofInteger(1, 1024), "2");
    public static final Setting<Long> SITE_BLOCK_CACHE_MIB = define("site.block_cache_mib", ofMebibytes(0), "2048");
    public static final Setting<Long> SITE_PREAGGREGATE_MIN_ROWS =
            define("site.preaggregate_min_rows", ofCount(0), "1000000");
    public static final Setting<Duration> SITE_HISTORY_RETENTION =
            define("site.history_retention_s", ofSeconds(0), "43200");
    public static final Setting<Duration> SITE_MAX_CLOCK_SKEW = define("site.max_clock_skew_s", ofSeconds(0), "3600");
    public static final Setting<Integer> SITE_IDEMPOTENCY_KEY_COUNT =
            define("site.idempotency_key_count", ofInteger(0), "100000");
    public static final Setting<Duration> LEDGER_RETENTION = define("ledger.retention_s", ofSeconds(0), "10800");
    public static final Setting<String> TRANSFER_COMPRESSION =
            define("transfer.compression", ofChoice("compact", "fast"), "compact");
    public static final Setting<Long> TRANSFER_MAX_MIB = define("transfer.max_mib", ofMebibytes(0, 1024), "512");
    public static final Setting<Long> TRANSFER_SPOOL_MIB = define("transfer.spool_mib", ofMebibytes(0), "4096");
    public static final Setting<Duration> TRANSFER_SPOOL_EXPIRY =
            define("transfer.spool_expiry_s", ofSeconds(1), "600");

    // Connections and the query log
    public static final Setting<Duration> RPC_BACKBONE_READ_TIMEOUT =
            define("rpc.backbone.read_timeout_ms", ofMillis(10), "2000");
    public static final Setting<Duration> RPC_SITE_LINK_READ_TIMEOUT =
            define("rpc.site_link.read_timeout_ms", ofMillis(10), "8000");
    public static final Setting<Duration> RPC_SITE_LINK_IDLE_PING_INTERVAL =
            define("rpc.site_link.idle_ping_interval_ms", ofMillis(10), "45000");
    public static final Setting<Duration> RAFT_ELECTION_TIMEOUT =
            define("raft.election_timeout_ms", ofMillis(10), "600");
    public static final Setting<Integer> RAFT_SNAPSHOT_ENTRIES = define("raft.snapshot_entries", ofInteger(1), "20000");

    private ClusterSettings() {}

    static List<Setting<?>> getAll() {
        return List.copyOf(ALL);
    }

    private static <T> Setting<T> define(String keyPattern, SettingType<T> type, String defaultText) {
        T defaultValue = type.parser().apply(defaultText);
        return define(keyPattern, type, defaultText, _ -> defaultValue);
    }

    private static <T> Setting<T> define(
            String keyPattern, SettingType<T> type, String defaultDescription, Function<Settings, T> getDefault) {
        return addSetting(new Setting<>(keyPattern, type, defaultDescription, getDefault.andThen(Optional::of)));
    }

    private static <T> Setting<T> defineOptional(String keyPattern, SettingType<T> type, String defaultDescription) {
        return addSetting(new Setting<>(keyPattern, type, defaultDescription, _ -> Optional.empty()));
    }

    private static <T> Setting<T> addSetting(Setting<T> setting) {
        ALL.add(setting);
        return setting;
    }

    private static int getCoreCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    private static long getHeapMib() {
        return Runtime.getRuntime().maxMemory() >> 20;
    }
}
