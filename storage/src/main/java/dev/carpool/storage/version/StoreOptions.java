package dev.carpool.storage.version;

import dev.carpool.core.WriteTracker;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.ClusterStateSettings;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.SiteSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The configuration of a site's store.
 *
 * @param logDirectory the directory of the commit log
 * @param markerFile a file on another disk that records how far the store has advanced
 * @param historyRetention how long a replaced or deleted row stays readable
 * @param maxClockSkew how far ahead of the clock a version from outside may be
 * @param maxClockLead how far ahead of the cluster's time a commit may be without stalling the site
 * @param idempotencyKeyCount how many of the latest idempotency keys are retained beyond their first 24 hours
 * @param hasHubs whether hubs must confirm a new import before the store serves it
 * @param writes tracks the writes that show whether the disk has stalled
 */
public record StoreOptions(
        Path logDirectory,
        Path markerFile,
        int siteId,
        Catalog catalog,
        Duration historyRetention,
        Duration maxClockSkew,
        Duration maxClockLead,
        int idempotencyKeyCount,
        InstantSource clock,
        LongSupplier nanoClock,
        boolean hasHubs,
        WriteTracker writes) {
    public static StoreOptions of(NodeConfig config) {
        return of(
                        config.dataDirectory(),
                        config.bootstrapMarker(),
                        config.siteId(),
                        config.catalog(),
                        config.settings())
                .withHubs(!config.topology().hubs().isEmpty());
    }

    /** Returns the default options, with all files inside one directory. */
    public static StoreOptions of(Path directory, int siteId, Catalog catalog) {
        return of(directory, directory.resolve("marker"), siteId, catalog, Settings.EMPTY);
    }

    public static StoreOptions of(Path dataDirectory, Path markerFile, int siteId, Catalog catalog, Settings settings) {
        return new StoreOptions(
                dataDirectory.resolve("commit-log"),
                markerFile,
                siteId,
                catalog,
                settings.get(SiteSettings.SITE_HISTORY_RETENTION),
                settings.get(ClusterStateSettings.SITE_MAX_CLOCK_SKEW),
                settings.get(ClusterStateSettings.QUERY_MAX_CLOCK_SKEW),
                settings.get(SiteSettings.SITE_IDEMPOTENCY_KEY_COUNT),
                InstantSource.system(),
                System::nanoTime,
                false,
                new WriteTracker());
    }

    public StoreOptions withClock(InstantSource newClock) {
        return withClocks(newClock, nanoClock);
    }

    StoreOptions withClocks(InstantSource newClock, LongSupplier newNanoClock) {
        return new StoreOptions(
                logDirectory,
                markerFile,
                siteId,
                catalog,
                historyRetention,
                maxClockSkew,
                maxClockLead,
                idempotencyKeyCount,
                newClock,
                newNanoClock,
                hasHubs,
                writes);
    }

    public StoreOptions withHubs(boolean newHasHubs) {
        return new StoreOptions(
                logDirectory,
                markerFile,
                siteId,
                catalog,
                historyRetention,
                maxClockSkew,
                maxClockLead,
                idempotencyKeyCount,
                clock,
                nanoClock,
                newHasHubs,
                writes);
    }

    public StoreOptions withWriteTracker(WriteTracker newWrites) {
        return new StoreOptions(
                logDirectory,
                markerFile,
                siteId,
                catalog,
                historyRetention,
                maxClockSkew,
                maxClockLead,
                idempotencyKeyCount,
                clock,
                nanoClock,
                hasHubs,
                newWrites);
    }

    public StoreOptions withCatalog(Catalog newCatalog) {
        return new StoreOptions(
                logDirectory,
                markerFile,
                siteId,
                newCatalog,
                historyRetention,
                maxClockSkew,
                maxClockLead,
                idempotencyKeyCount,
                clock,
                nanoClock,
                hasHubs,
                writes);
    }

    /** Returns the directory of acknowledged rows that a schema change could not convert. */
    public Path getUnconvertedDirectory() {
        return logDirectory.resolveSibling("unconverted");
    }

    /** Returns the tables that the site holds: the reference tables at site 0, and the site tables elsewhere. */
    public List<TableSchema> getTables() {
        return catalog.tables().stream()
                .filter(table -> table.isReference() == (siteId == SiteLink.REFERENCE_SITE_ID))
                .toList();
    }
}
