package dev.carpool.hub.execute;

import com.sun.management.OperatingSystemMXBean;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.core.config.QuerySettings;
import dev.carpool.core.config.Settings;
import dev.carpool.hub.compute.WorkerPool;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.memory.DatabaseMemory;
import dev.carpool.hub.memory.MemoryPool;
import dev.carpool.hub.result.ResultLog;
import dev.carpool.hub.result.ResultRepairer;
import dev.carpool.hub.result.ResultReplicator;
import dev.carpool.hub.store.AggregateStore;
import dev.carpool.protocol.AwaitRun;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ListRuns;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.ProbeSite;
import dev.carpool.protocol.PublishTopology;
import dev.carpool.protocol.ReassignSites;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.RunPartition;
import dev.carpool.protocol.RunQuery;
import dev.carpool.storage.Database;
import dev.carpool.transport.protocol.PublishCatalog;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCall;
import dev.carpool.transport.rpc.RpcHandlers;
import io.micrometer.core.instrument.Metrics;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The hub's end of {@link HubMethods}: it executes the leader's windows and serves the results. */
public final class HubExecutor implements AutoCloseable {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    /** Results outlive their queries' records, whose retention starts a little later. */
    private static final Duration RETENTION_MARGIN = Duration.ofMinutes(10);

    private final Catalog catalog;
    private final LiveTopology topology;
    private final ObservedSiteGateway gateway;

    private final WindowRegistry windows;
    private final VersionAdvancer versions;
    private final LongSupplier nanoClock;
    private final ResultLog resultLog;
    private final ResultRepairer repairer;
    private final HubCaller peers;
    private final ResultReplicator replicator;
    private final HubWindow.Services windowServices;
    private final QueryExecution.Services services;
    private final FilterEvaluator filters;
    private final SiteTrafficCounter traffic = new SiteTrafficCounter();
    private final HubInventory inventory;
    private final AggregateStore store;
    /** It has a second thread because a repair blocks. */
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().daemon().name("hub-executor-timer").factory());

    private volatile @Nullable ReceivedHeartbeat lastHeartbeat;

    private record ReceivedHeartbeat(Heartbeat heartbeat, long receivedAtNanos, long processCpuNanos) {
        /** Returns whether the process has used over half of its cores between this heartbeat and a later one. */
        boolean isBusyUntil(ReceivedHeartbeat later) {
            return 2 * (later.processCpuNanos - processCpuNanos)
                    > SYSTEM.getAvailableProcessors() * (later.receivedAtNanos - receivedAtNanos);
        }
    }

    /** Where a hub's data comes from. */
    public record Sources(ObservedSiteGateway gateway, ReferenceStore references, AggregateStore store) {}

    /**
     * What a hub computes with.
     *
     * @param serial holds the reference tables and the aggregate rows. Each statement runs on its caller's thread, which makes a
     *     small one several times cheaper.
     * @param parallel holds nothing, and runs large residuals on several threads
     */
    public record Resources(
            Database serial, Database parallel, WorkerPool workers, MemoryPool memory, LongSupplier nanoClock) {}

    public HubExecutor(
            NodeConfig config, LiveTopology topology, Resources resources, Sources sources, HubCaller peers) {

        this.topology = topology;
        this.peers = peers;
        gateway = sources.gateway;

        nanoClock = resources.nanoClock;
        windows = new WindowRegistry(nanoClock);
        versions = new VersionAdvancer(sources.store, sources.references);
        catalog = config.catalog();
        Settings settings = config.settings();
        resultLog = ResultLog.open(
                new ResultLog.Options(
                        config.dataDirectory().resolve("results"),
                        settings.get(QueryLogSettings.QUERY_RETENTION).plus(RETENTION_MARGIN),
                        settings.get(QuerySettings.RESULT_DISK_MIB) << 20),
                nanoClock);
        repairer = new ResultRepairer(
                config.name(),
                resultLog,
                peers,
                () -> topology.get().hubs().stream().map(NodeAddress::name).toList(),
                InstantSource.system());
        replicator = new ResultReplicator(config.name(), resultLog, peers, repairer);
        windowServices = new HubWindow.Services(
                config.name(),
                sources.store,
                gateway,
                peers,
                resources,
                PartialResultCache.createSharedCache(resources.memory));
        ResidualRunner runner = new ResidualRunner(
                config.catalog(),
                resources.serial,
                resources.parallel,
                () -> 2 * resources.workers.getIdleCount() > resources.workers.getWorkerCount(),
                settings.get(QuerySettings.RESULT_MAX_MIB) << 20,
                DatabaseMemory.from(settings).createGuard(resources.serial));
        InputLoader loader = new InputLoader(resources.memory, resources.workers);
        services = new QueryExecution.Services(
                sources.references,
                loader,
                runner,
                new ResidualCache(config.catalog(), resources.memory),
                replicator,
                new PartitionedMerge(config.name(), peers, sources.references, loader, runner),
                nanoClock);
        filters = new FilterEvaluator(config.catalog(), sources.references, resources);
        store = sources.store;
        inventory = new HubInventory(gateway, sources.store, traffic);
        Metrics.gauge("carpool.hub.connected_sites", gateway, sites ->
                (double) sites.getConnectedSites().getSize());
        Metrics.gauge(
                "carpool.hub.open_windows",
                windows,
                registry -> registry.getWindows().size());
        var _ = timer.scheduleWithFixedDelay(windows::expireLeader, 1, 1, TimeUnit.SECONDS);
        Metrics.gauge("carpool.hub.reserved.bytes", resources.memory, MemoryPool::getReservedBytes);
        long repairIntervalMs = ResultRepairer.PASS_INTERVAL.toMillis();
        var _ = timer.scheduleWithFixedDelay(
                repairer::runPass, repairIntervalMs, repairIntervalMs, TimeUnit.MILLISECONDS);
    }

    /** Registers the methods, each for the role that calls it. A site may call none of them. */
    public void registerMethods(RpcHandlers handlers, ExitCause previousExit) {
        handlers.addListener(traffic);
        RpcHandlers forCoordinators = handlers.restrictTo(topology::isCoordinator);
        PublishCatalog.register(forCoordinators, catalog);
        PublishTopology.register(handlers, topology, gateway::getConnectedSites);
        forCoordinators.register(HubMethods.HEARTBEAT, this::handleHeartbeat);
        forCoordinators.register(
                HubMethods.GET_INVENTORY, (request, _) -> inventory.getInventory(request, previousExit));
        forCoordinators.registerAsync(HubMethods.RESOLVE_FILTERS, (request, _) -> filters.resolveFilters(request));
        forCoordinators.registerAsync(
                HubMethods.PROBE_SITE,
                (request, _) -> gateway.probeSite(request.siteId())
                        .thenApply(advance -> new ProbeSite.Reply(advance.latestCommitVersion())));
        forCoordinators.register(HubMethods.OPEN_WINDOW, (request, _) -> openWindow(request));
        forCoordinators.register(HubMethods.RUN_QUERY, this::runQuery);
        forCoordinators.register(HubMethods.REASSIGN_SITES, (request, _) -> reassignSites(request));
        forCoordinators.register(HubMethods.LIST_RUNS, (request, _) -> listRuns(request));
        forCoordinators.register(HubMethods.AWAIT_RUN, this::awaitRun);
        forCoordinators.register(HubMethods.RELEASE_WINDOW, (request, _) -> releaseWindow(request));
        forCoordinators.register(HubMethods.READ_PAGE, (key, _) -> resultLog.readPage(key));
        RpcHandlers forHubs = handlers.restrictTo(topology::isHub);
        forHubs.register(
                HubMethods.FETCH_PARTIAL_RESULTS,
                (request, _) -> windows.getWindow(request.term(), request.windowId())
                        .sender
                        .fetchPartialResults(request, nanoClock.getAsLong()));
        forHubs.register(
                HubMethods.READ_PARTIAL_RESULT,
                (request, _) -> windows.getWindow(request.term(), request.windowId())
                        .sender
                        .readPartialResult(request, nanoClock.getAsLong()));
        forHubs.registerAsync(
                HubMethods.STORE_PAGE,
                (page, call) -> replicator.storeCopy(page, call.getPeerName()).thenApply(_ -> Empty.INSTANCE));
        forHubs.registerAsync(
                RunPartition.METHOD,
                (request, _) -> services.partitions()
                        .runPartition(windows.getWindow(request.term(), request.windowId()), request));
        handlers.restrictTo(name -> topology.isHub(name) || topology.isCoordinator(name))
                .register(HubMethods.FIND_MISSING_PAGES, (keys, _) -> repairer.findMissingPages(keys));
    }

    public Optional<String> findDiskStall() {
        return resultLog.findStall();
    }

    public Optional<String> findStorageFailure() {
        return resultLog.findWriteFailure();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        windows.closeAllWindows();
        resultLog.close();
    }

    private Heartbeat.Reply handleHeartbeat(Heartbeat request, RpcCall call) {
        windows.applyHeartbeat(request);
        store.setSitesOfOtherHubs(request.sitesOfOtherHubs());
        store.setBurstRunning(windows.getWindows().stream().anyMatch(window -> window.request.isBurst()));
        versions.announceVersion(request.announcedVersion(), request.sites());
        long nowNanos = nanoClock.getAsLong();
        ReceivedHeartbeat previous = lastHeartbeat;
        ReceivedHeartbeat current = new ReceivedHeartbeat(request, nowNanos, SYSTEM.getProcessCpuTime());
        lastHeartbeat = current;
        return new Heartbeat.Reply(
                gateway.getConnectedSites().subtract(store.getUnfilledSites()),
                // A new leader must not take a version below those at which the hubs hold an offline site's data.
                Math.max(gateway.getLatestCommitVersion(), gateway.getLatestClosedVersion()),
                gateway.getFutureCommitVersions(),
                gateway.countRecoveries(),
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                gateway.getSiteClockMicros(IntRanges.from(
                        request.outageNanosBySite().keySet().stream().mapToInt(Integer::intValue))),
                gateway.getSitesConfirmingClock(),
                versions.getReachedVersion(),
                peers.getUnreachableHubs(),
                call.getElapsedNanos(),
                previous != null && previous.isBusyUntil(current),
                findDiskStall().isPresent(),
                previous == null ? Map.of() : previous.heartbeat().extendOutages(nowNanos - previous.receivedAtNanos()),
                gateway.admitCopies(request.term(), request.admittedCopyIds()));
    }

    private Empty openWindow(OpenWindow request) {
        windows.checkTerm(request.term());
        windows.addWindow(new HubWindow(request, windowServices));
        return Empty.INSTANCE;
    }

    private Empty reassignSites(ReassignSites request) {
        windows.getWindowOfLeader(request.term(), request.windowId()).failover.reassignSites(request);
        return Empty.INSTANCE;
    }

    private RunQuery.Reply runQuery(RunQuery request, RpcCall call) {
        QueryExecution execution =
                new QueryExecution(services, windows.getWindowOfLeader(request.term(), request.windowId()), request);
        cancelWithCall(execution, request.term(), call);
        return execution.start().join();
    }

    private ListRuns.Reply listRuns(ListRuns request) {
        windows.checkTerm(request.term());
        return new ListRuns.Reply(windows.getWindows().stream()
                .filter(window -> window.request.term() < request.term())
                .flatMap(HubWindow::streamRuns)
                .toList());
    }

    private RunQuery.Reply awaitRun(AwaitRun request, RpcCall call) {
        windows.checkTerm(request.term());
        QueryExecution execution =
                windows.getWindow(request.runTerm(), request.windowId()).getExecution(request.resultId());
        cancelWithCall(execution, request.term(), call);
        return execution.handOver().join();
    }

    /** A run outlives a leader that has failed or been replaced, since the next one can take it over. */
    private void cancelWithCall(QueryExecution execution, long term, RpcCall call) {
        call.onCancel(() -> {
            if (call.getConnection().isOpen() && windows.isCurrentTerm(term)) {
                execution.cancel();
            }
        });
    }

    private ReleaseWindow.Reply releaseWindow(ReleaseWindow request) {
        Map<Integer, Long> transferredBytes = windows.getWindowOfLeader(request.term(), request.windowId())
                .release(request.sharedAggregateIndexes(), request.fragmentIndexes());
        if (request.isLast()) {
            windows.closeWindow(request.term(), request.windowId());
        }
        return new ReleaseWindow.Reply(transferredBytes);
    }
}
