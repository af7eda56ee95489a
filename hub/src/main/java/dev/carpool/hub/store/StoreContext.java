package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** The services that all aggregates of a hub share. */
final class StoreContext implements AutoCloseable {
    /** The attached database that holds the cells. */
    static final String SCHEMA = "\"$cells\"";

    final Catalog catalog;
    final StoreSettings settings;
    final Database database;
    final SiteGateway gateway;
    final ReferenceStore references;
    final SqlWorkers workers;
    final RecentTransfers recentTransfers = new RecentTransfers();

    /** Runs each task on a new virtual thread, which may block. */
    final Executor executor = task -> Thread.ofVirtual().name("aggregate-store").start(task);

    /** Names tables and segments, and orders the offers to other hubs. */
    final AtomicLong sequence = new AtomicLong();

    private final Map<Integer, SiteTimeline> timelines = new ConcurrentHashMap<>();

    /** Cells can be recomputed, so their file in {@code directory} has no write-ahead log, and starts empty. */
    StoreContext(
            Catalog catalog,
            StoreSettings settings,
            Path directory,
            Database database,
            SiteGateway gateway,
            ReferenceStore references) {
        this.catalog = catalog;
        this.settings = settings;
        this.database = database;
        this.gateway = gateway;
        this.references = references;
        Path file = directory.resolve(HubAggregateStore.CELL_FILE_NAME);
        try {
            Files.createDirectories(directory);
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot replace %s: %s".formatted(file, e), e);
        }
        database.execute("ATTACH %s AS %s (RECOVERY_MODE 'no_wal_writes', STORAGE_VERSION 'v1.5.0')"
                .formatted(SqlText.quoteLiteral(file.toString()), SCHEMA));
        // Otherwise a large insert runs a checkpoint as it commits, for which all other writers wait.
        database.execute("SET checkpoint_threshold = '1TB'");
        this.workers = new SqlWorkers(settings.workerCount());
    }

    SiteTimeline getTimeline(int siteId) {
        return timelines.computeIfAbsent(siteId, _ -> new SiteTimeline(siteId, gateway, settings, executor));
    }

    @Override
    public void close() {
        workers.close();
    }
}
