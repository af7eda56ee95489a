package dev.carpool.hub.store;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.memory.HeapShare;
import dev.carpool.storage.Database;
import dev.carpool.storage.columnar.ColumnAggregator;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** The services that all aggregates of a hub share. */
final class StoreContext implements AutoCloseable {
    /** The directory of spilled cells, under the hub's data directory. */
    static final String SPILL_DIRECTORY_NAME = "cells";

    /** Earlier releases kept the cells in this file, and left it behind after a crash. */
    private static final String OBSOLETE_FILE_NAME = "cells.duckdb";

    final Catalog catalog;
    final StoreSettings settings;
    final Database database;
    final SiteGateway gateway;
    final ReferenceStore references;
    final StoreWorkers workers;
    final BlockMemory memory;
    final ColumnAggregator aggregator;
    final PatchedCells patchedCells;
    final BlockLayouts layouts = new BlockLayouts();
    final RecentTransfers recentTransfers = new RecentTransfers();

    /** Runs each task on a new virtual thread, which may block. */
    final Executor executor = task -> Thread.ofVirtual().name("aggregate-store").start(task);

    /** Names segments, and orders the offers to other hubs. */
    final AtomicLong sequence = new AtomicLong();

    private final Map<Integer, SiteTimeline> timelines = new ConcurrentHashMap<>();

    /** {@code database} has the reference tables. Cells can be recomputed, so the store starts empty. */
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
        BlockMemory.deleteFile(directory.resolve(OBSOLETE_FILE_NAME));
        this.memory = new BlockMemory(directory.resolve(SPILL_DIRECTORY_NAME), settings.memoryBytes());
        this.aggregator = new ColumnAggregator(
                database, catalog, settings.getCacheBytes(HeapShare.CODE_MAP_CACHE), settings.getMaxAggregationBytes());
        this.patchedCells = new PatchedCells(this);
        this.workers = new StoreWorkers(settings.workerCount());
    }

    SiteTimeline getTimeline(int siteId) {
        return timelines.computeIfAbsent(siteId, _ -> new SiteTimeline(siteId, gateway, settings, executor));
    }

    @Override
    public void close() {
        workers.close();
        memory.close();
    }
}
