package dev.carpool.hub.store;

import dev.carpool.core.SharingMode;
import dev.carpool.core.config.HubStoreSettings;
import dev.carpool.core.config.PlannerSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.hub.store.policy.MaterializationPolicy;
import java.time.Duration;

/**
 * The limits of a hub's store. docs/configuration.md describes the settings.
 *
 * @param isRetaining whether transferred data outlives its window
 * @param budgetBytes the limit on the retained bytes
 * @param history how long a site's change log is kept
 * @param subscriptionTimeout how long a column that only aggregates need stays in the change log after its last use
 * @param missHalfLife the time after which a miss counts half
 * @param segmentRowCount the size of a column segment, unless a single date has more rows
 */
record StoreSettings(
        boolean isRetaining,
        Materialization materialization,
        long budgetBytes,
        Duration history,
        Duration subscriptionTimeout,
        Duration missHalfLife,
        int segmentRowCount) {
    private static final int SEGMENT_ROW_COUNT = 200_000;

    /** When a hub copies the columns that a query reads. */
    enum Materialization {
        /** When {@link MaterializationPolicy} decides so. */
        ADAPTIVE,
        /**
         * At the first read. It saves the aggregates that precede convergence, but the first queries wait for whole
         * columns, and one query can cost a site's whole history. Use it where everything will be queried anyway;
         * journal/materialization-policy.md has the figures.
         */
        ALWAYS,
        /** Never, for hubs that must not hold raw rows. The bytes on site links then have no ceiling. */
        NEVER
    }

    static StoreSettings from(Settings settings) {
        Materialization materialization =
                Materialization.valueOf(settings.get(PlannerSettings.RETENTION_MATERIALIZATION));
        boolean isRetaining = settings.get(PlannerSettings.SHARING) == SharingMode.FULL;
        return new StoreSettings(
                isRetaining,
                isRetaining ? materialization : Materialization.NEVER,
                settings.get(HubStoreSettings.RETENTION_BUDGET_MIB) << 20,
                settings.get(HubStoreSettings.RETENTION_HISTORY),
                settings.get(HubStoreSettings.RETENTION_SUBSCRIPTION_TIMEOUT),
                settings.get(HubStoreSettings.RETENTION_MISS_HALF_LIFE),
                SEGMENT_ROW_COUNT);
    }
}
