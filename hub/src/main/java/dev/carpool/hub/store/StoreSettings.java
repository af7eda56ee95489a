package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SharingMode;
import dev.carpool.core.config.Settings;
import dev.carpool.hub.store.policy.MaterializationPolicy;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;

/**
 * The limits of a hub's store. docs/configuration.md describes the settings.
 *
 * @param isRetaining whether transferred data outlives its window
 * @param budgetBytes the limit on the retained bytes
 * @param history how long a site's change log is kept
 * @param subscriptionTimeout how long a column that only aggregates need stays in the change log after its last use
 * @param segmentRowCount the size of a column segment, unless a single date has more rows
 */
record StoreSettings(
        boolean isRetaining,
        Materialization materialization,
        long budgetBytes,
        Duration history,
        Duration subscriptionTimeout,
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
        String name = settings.find("retention.materialization").orElse("adaptive");
        Materialization materialization = Arrays.stream(Materialization.values())
                .filter(value -> value.name().toLowerCase(Locale.ROOT).equals(name))
                .findFirst()
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR,
                        "Setting retention.materialization=%s is not adaptive, always or never".formatted(name)));
        boolean isRetaining = settings.getSharingMode() == SharingMode.FULL;
        return new StoreSettings(
                isRetaining,
                isRetaining ? materialization : Materialization.NEVER,
                settings.getLong("retention.budget_mib", 32_768) << 20,
                Duration.ofSeconds(settings.getLong("retention.history_s", 3600)),
                Duration.ofSeconds(settings.getLong("retention.subscription_timeout_s", 600)),
                SEGMENT_ROW_COUNT);
    }
}
