package dev.carpool.hub.store;

import dev.carpool.core.SharingMode;
import dev.carpool.core.config.Settings;
import dev.carpool.hub.memory.HeapShare;
import java.time.Duration;

/**
 * The limits of a hub's aggregate store. docs/configuration.md describes the settings.
 *
 * @param isRetaining whether aggregates outlive their leases
 * @param budgetBytes the limit on the size of retained cells and derived roll-ups
 * @param memoryBytes the part of them that stays on the heap
 * @param history how long a site's change log is kept
 * @param subscriptionTimeout how long a column stays in the change log after a read last needed it
 * @param minRollupCells the smallest scan whose result is worth keeping apart from recent changes
 */
record StoreSettings(
        boolean isRetaining,
        int workerCount,
        long budgetBytes,
        long memoryBytes,
        long fragmentCacheBytes,
        Duration history,
        Duration subscriptionTimeout,
        long minRollupCells) {
    /** A task of this size takes tens of milliseconds, which bounds the wait of a small one behind it. */
    private static final int MAX_TASK_ROWS = 16_000_000;

    /** Returns the number of tasks among which to divide a scan of rowCount cells. */
    int getSplitCount(long rowCount, int idleWorkerCount) {
        return (int) Math.max(
                Math.ceilDiv(rowCount, MAX_TASK_ROWS), Math.min(rowCount / (10 * minRollupCells), idleWorkerCount));
    }

    /** Returns the size of one worker's groups above which it leaves a roll-up to DuckDB, which can spill. */
    long getMaxAggregationBytes() {
        return HeapShare.ROLLUP_GROUPS.scaleFrom(HeapShare.RETAINED_CELLS, memoryBytes) / workerCount;
    }

    /** Returns the limit of a cache that grows and shrinks with the fragment cache. */
    long getCacheBytes(HeapShare cache) {
        return cache.scaleFrom(HeapShare.FRAGMENT_CACHE, fragmentCacheBytes);
    }

    static StoreSettings from(Settings settings) {
        return new StoreSettings(
                settings.getSharingMode() == SharingMode.FULL,
                Math.toIntExact(settings.getLong(
                        "retention.worker_count",
                        Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 16))),
                settings.getLong("retention.budget_mib", 32_768) << 20,
                settings.getLong("retention.memory_mib", HeapShare.RETAINED_CELLS.getMib()) << 20,
                settings.getLong("retention.fragment_cache_mib", HeapShare.FRAGMENT_CACHE.getMib()) << 20,
                Duration.ofSeconds(settings.getLong("retention.history_s", 3600)),
                Duration.ofSeconds(settings.getLong("retention.subscription_timeout_s", 600)),
                settings.getLong("retention.min_rollup_cells", 200_000));
    }
}
