package dev.carpool.hub.store;

import dev.carpool.core.SharingMode;
import dev.carpool.core.config.Settings;
import java.time.Duration;

/**
 * The limits of a hub's aggregate store. docs/configuration.md describes the settings.
 *
 * @param isRetaining whether aggregates outlive their leases
 * @param budgetBytes the limit on the estimated size of retained cells and derived roll-ups
 * @param history how long a site's change log is kept
 * @param subscriptionTimeout how long a column stays in the change log after a read last needed it
 * @param minRollupCells the smallest scan whose result is worth keeping apart from recent changes
 * @param checkpointGrowthBytes the growth of the cells, in memory or on disk, that makes a checkpoint due
 */
record StoreSettings(
        boolean isRetaining,
        int workerCount,
        long budgetBytes,
        long fragmentCacheBytes,
        Duration history,
        Duration subscriptionTimeout,
        long minRollupCells,
        Duration checkpointInterval,
        long checkpointGrowthBytes) {
    /** Returns the number of statements, at most maxCount, among which to divide a scan of rowCount cells. */
    int getSplitCount(long rowCount, int maxCount) {
        return Math.clamp(rowCount / (3 * minRollupCells), 1, Math.max(1, maxCount));
    }

    static StoreSettings from(Settings settings) {
        return new StoreSettings(
                settings.getSharingMode() == SharingMode.FULL,
                Math.toIntExact(settings.getLong(
                        "retention.worker_count",
                        Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 16))),
                settings.getLong("retention.budget_mib", 32_768) << 20,
                settings.getLong(
                                "retention.fragment_cache_mib",
                                (Runtime.getRuntime().maxMemory() / 8) >> 20)
                        << 20,
                Duration.ofSeconds(settings.getLong("retention.history_s", 3600)),
                Duration.ofSeconds(settings.getLong("retention.subscription_timeout_s", 600)),
                settings.getLong("retention.min_rollup_cells", 200_000),
                Duration.ofMinutes(1),
                256L << 20);
    }
}
