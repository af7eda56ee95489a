package dev.carpool.hub.execute;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.LiveShards;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QuerySettings;
import dev.carpool.core.config.Settings;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.DatabaseMemory;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.residual.ResidualCache;
import dev.carpool.hub.residual.ResidualRunner;
import dev.carpool.hub.residual.TableFileCache;
import dev.carpool.hub.result.ResultService;
import dev.carpool.hub.store.AggregateStore;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.PublishTopology;
import dev.carpool.storage.Database;
import dev.carpool.transport.PeriodicTasks;
import dev.carpool.transport.protocol.PublishCatalog;
import dev.carpool.transport.rpc.RpcHandlers;
import io.micrometer.core.instrument.Metrics;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the hub's end of {@link HubMethods}: the handlers of heartbeats, windows, filters and results. */
public final class HubExecutor implements AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(HubExecutor.class);
    private static final long MAINTENANCE_INTERVAL_MS = 500;

    private final Catalog catalog;
    private final LiveTopology topology;
    private final ObservedSiteGateway gateway;
    private final WindowRegistry windows;
    private final FilterEvaluator filters;
    private final ResultService results;
    private final TableFileCache tableFiles;
    private final HeartbeatHandler heartbeatHandler;
    private final WindowHandler windowHandler;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("hub-executor-timer").factory());

    /** The sources of a hub's data. */
    public record Sources(
            ObservedSiteGateway gateway, ReferenceStore references, AggregateStore store, LiveShards shards) {}

    /**
     * The databases, threads, memory and clock with which a hub computes.
     *
     * @param serial holds the reference tables and the aggregate rows. Each statement runs on its caller's thread, which makes a
     *     small one several times cheaper.
     * @param parallel holds nothing, and runs large residuals on several threads
     */
    public record Resources(
            Database serial,
            Database parallel,
            WorkerPool workers,
            MemoryPool memory,
            LongSupplier nanoClock,
            BooleanSupplier isShortOfCpu) {}

    public HubExecutor(
            NodeConfig config, LiveTopology topology, Resources resources, Sources sources, HubCaller peers) {
        this.topology = topology;
        gateway = sources.gateway;
        LongSupplier nanoClock = resources.nanoClock;
        windows = new WindowRegistry(nanoClock, resources.memory);
        catalog = config.catalog();
        Settings settings = config.settings();
        results = new ResultService(config, topology, peers, nanoClock);
        HubWindow.Services windowServices = new HubWindow.Services(
                config.name(),
                sources.store,
                gateway,
                peers,
                new PartialResultOutbox(peers),
                resources,
                PartialResultCache.createSharedCache(resources.memory));
        tableFiles = new TableFileCache(topology, resources.memory);
        ResidualRunner runner = new ResidualRunner(
                config.catalog(),
                resources.serial,
                resources.parallel,
                () -> 2 * resources.workers.getIdleCount() > resources.workers.getWorkerCount(),
                settings.get(QuerySettings.RESULT_MAX_MIB) << 20,
                config.dataDirectory(),
                resources.memory,
                DatabaseMemory.from(settings).createGuard(resources.serial),
                tableFiles);
        InputLoader loader = new InputLoader(resources.memory, resources.workers);
        QueryExecution.Services services = new QueryExecution.Services(
                sources.references,
                loader,
                runner,
                new ResidualCache(config.catalog(), resources.memory),
                results.getReplicator(),
                new PartitionedMerge(config.name(), peers, sources.references, loader, runner),
                nanoClock,
                resources.isShortOfCpu);
        filters = new FilterEvaluator(config.catalog(), sources.references, resources);
        windowHandler = new WindowHandler(windows, windowServices, services);
        heartbeatHandler = new HeartbeatHandler(
                windows,
                gateway,
                sources.references,
                sources.store,
                sources.shards,
                peers,
                () -> results.findDiskStall().isPresent(),
                nanoClock);
        Metrics.gauge("carpool.hub.connected_sites", gateway, sites ->
                (double) sites.getConnectedSites().getSize());
        Metrics.gauge(
                "carpool.hub.open_windows",
                windows,
                registry -> registry.getWindows().size());
        PeriodicTasks.scheduleTask(
                timer, this::maintainWindows, MAINTENANCE_INTERVAL_MS, MAINTENANCE_INTERVAL_MS, TimeUnit.MILLISECONDS);
        long stallIntervalMs = StalledWindows.INTERVAL.toMillis();
        PeriodicTasks.scheduleTask(
                timer, () -> logStalledWindows(resources), stallIntervalMs, stallIntervalMs, TimeUnit.MILLISECONDS);
        Metrics.gauge("carpool.hub.reserved.bytes", resources.memory, MemoryPool::getReservedBytes);
    }

    /** Registers the methods, each for the role that calls it. A site may call none of them. */
    public void registerMethods(RpcHandlers handlers, ExitCause previousExit) {
        RpcHandlers forCoordinators = handlers.restrictTo(topology::isCoordinator);
        PublishCatalog.register(forCoordinators, catalog);
        PublishTopology.register(handlers, topology, gateway::getConnectedSites, gateway::getSourceHealth);
        forCoordinators.registerAsync(HubMethods.RESOLVE_FILTERS, (request, _) -> filters.resolveFilters(request));
        heartbeatHandler.registerMethods(handlers, topology, previousExit);
        windowHandler.registerMethods(handlers, topology);
        results.registerMethods(handlers, topology);
        handlers.addListener(tableFiles);
    }

    public ResultService getResults() {
        return results;
    }

    public Optional<String> findDiskStall() {
        return results.findDiskStall();
    }

    public Optional<String> findStorageFailure() {
        return results.findWriteFailure();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        windows.closeAllWindows();
        results.close();
    }

    Optional<String> describeStalledWindows() {
        return StalledWindows.describeWindows(
                windows.getWindows(), windows.readClock().nanos());
    }

    private void logStalledWindows(Resources resources) {
        describeStalledWindows()
                .ifPresent(description -> LOG.info(
                        "Windows are unfinished: {}, reserved_mib={}, capacity_mib={}, busy_sites={}, oldest={}",
                        resources.workers.describeLoad(),
                        resources.memory.getReservedBytes() >> 20,
                        resources.memory.getCapacityBytes() >> 20,
                        gateway.getBusySites(),
                        description));
    }

    private void maintainWindows() {
        windows.expireLeader();
        windows.getWindows().forEach(window -> Thread.startVirtualThread(window.fetcher::requestOverdue));
    }
}
