package dev.carpool.hub.execute;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Settings;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.memory.HeapShare;
import dev.carpool.hub.result.ResultLog;
import dev.carpool.hub.result.ResultRepairer;
import dev.carpool.hub.result.ResultReplicator;
import dev.carpool.hub.store.AggregateStore;
import dev.carpool.protocol.CommitMark;
import dev.carpool.protocol.FetchFragment;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.PublishTopology;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.RunPartition;
import dev.carpool.protocol.RunQuery;
import dev.carpool.storage.Database;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCall;
import dev.carpool.transport.rpc.RpcHandlers;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The hub's end of {@link HubMethods}: it executes the leader's windows and serves the results. */
public final class HubExecutor implements AutoCloseable {
    /** Results outlive their queries' records, whose retention starts a little later. */
    private static final Duration RETENTION_MARGIN = Duration.ofMinutes(10);

    private final NodeConfig config;
    private final LiveTopology topology;
    private final ObservedSiteGateway gateway;

    private final WindowRegistry windows = new WindowRegistry();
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

    /** Where a hub's data comes from. */
    public record Sources(ObservedSiteGateway gateway, ReferenceStore references, AggregateStore store) {}

    /**
     * Where a hub runs SQL.
     *
     * @param serial holds the reference tables and the cells. Each statement runs on its caller's thread, which makes a
     *     small one several times cheaper.
     * @param parallel holds nothing, and runs large residuals on several threads
     */
    public record Databases(Database serial, Database parallel) {}

    public HubExecutor(
            NodeConfig config, LiveTopology topology, Databases databases, Sources sources, HubCaller peers) {
        this.config = config;
        this.topology = topology;
        this.peers = peers;
        gateway = sources.gateway;

        Settings settings = config.settings();
        resultLog = ResultLog.open(
                new ResultLog.Options(
                        config.dataDirectory().resolve("results"),
                        Duration.ofMillis(settings.getLong("query.retention_ms", 3_600_000))
                                .plus(RETENTION_MARGIN),
                        settings.getLong("result.disk_mib", 16_384) << 20),
                System::nanoTime);
        repairer = new ResultRepairer(
                config.name(),
                resultLog,
                peers,
                () -> topology.get().hubs().stream().map(NodeAddress::name).toList(),
                InstantSource.system());
        replicator = new ResultReplicator(config.name(), resultLog, peers, repairer);
        FragmentMemory memory = new FragmentMemory(
                settings.getLong("hub.max_fragment_mib", 512) << 20,
                settings.getLong("hub.fragment_memory_mib", HeapShare.RUNNING_FRAGMENTS.getMib()) << 20);

        CostOrderedPool pool = new CostOrderedPool(
                "residual",
                Math.toIntExact(settings.getLong(
                        "hub.residual_threads", Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16))));
        windowServices =
                new HubWindow.Services(config.name(), sources.store, new FragmentExchange(peers), memory, pool);
        ResidualRunner runner =
                new ResidualRunner(config.catalog(), databases, settings.getLong("result.max_mib", 256) << 20);
        services = new QueryExecution.Services(
                sources.references,
                pool,
                runner,
                new ResidualCache(
                        config.catalog(),
                        settings.getLong("hub.residual_cache_mib", Math.min(256, HeapShare.RESIDUAL_CACHE.getMib()))
                                << 20),
                replicator,
                new PartitionedMerge(config.name(), peers, sources.references, pool, runner));
        // A window's queries all wait for its filters, so they overtake the queued residuals.
        filters = new FilterEvaluator(
                config.catalog(), databases.serial, sources.references, pool.getExecutor(Duration.ofMinutes(-1)));
        store = sources.store;
        inventory = new HubInventory(gateway, sources.store, traffic);
        Metrics.gauge("carpool.hub.connected_sites", gateway, sites ->
                (double) sites.getConnectedSites().getSize());
        Metrics.gauge("carpool.hub.open_windows", windows, WindowRegistry::getWindowCount);
        var _ = timer.scheduleWithFixedDelay(windows::expireLeader, 1, 1, TimeUnit.SECONDS);
        var _ = timer.scheduleWithFixedDelay(pool::adjustThreadCount, 0, 250, TimeUnit.MILLISECONDS);
        long repairIntervalMs = ResultRepairer.PASS_INTERVAL.toMillis();
        var _ = timer.scheduleWithFixedDelay(
                repairer::runPass, repairIntervalMs, repairIntervalMs, TimeUnit.MILLISECONDS);
    }

    /** Registers the methods, each for the role that calls it. A site may call none of them. */
    public void registerMethods(RpcHandlers handlers) {
        handlers.addListener(traffic);
        RpcHandlers forCoordinators = handlers.restrictTo(topology::isCoordinator);
        CommitMark.register(handlers, topology);
        PublishTopology.register(handlers, topology, gateway::getConnectedSites);
        forCoordinators.register(HubMethods.HEARTBEAT, this::handleHeartbeat);
        forCoordinators.register(HubMethods.GET_INVENTORY, (request, _) -> inventory.getInventory(request));
        forCoordinators.registerAsync(HubMethods.RESOLVE_FILTERS, (request, _) -> filters.resolveFilters(request));
        forCoordinators.registerAsync(
                HubMethods.PROBE_SITE,
                (request, _) -> gateway.probeSite(request.siteId()).handle((_, _) -> Empty.INSTANCE));
        forCoordinators.register(HubMethods.OPEN_WINDOW, (request, _) -> openWindow(request));
        forCoordinators.registerAsync(HubMethods.RUN_QUERY, (request, _) -> runQuery(request));
        forCoordinators.register(HubMethods.RELEASE_WINDOW, (request, _) -> releaseWindow(request));
        forCoordinators.register(HubMethods.READ_PAGE, (key, _) -> resultLog.readPage(key));
        RpcHandlers forHubs = handlers.restrictTo(topology::isHub);
        forHubs.registerAsync(HubMethods.FETCH_FRAGMENT, (request, _) -> fetchFragment(request));
        forHubs.registerAsync(
                HubMethods.STORE_PAGE,
                (page, call) -> replicator.storeCopy(page, call.getPeerName()).thenApply(_ -> Empty.INSTANCE));
        forHubs.registerAsync(
                RunPartition.METHOD,
                (request, _) -> services.partitions()
                        .runPartition(windows.getWindow(request.term(), request.windowId()), request));
        forHubs.register(ResultRepairer.FIND_MISSING_PAGES, (keys, _) -> repairer.findMissingPages(keys));
    }

    public Optional<String> findStorageFailure() {
        return resultLog.findWriteFailure();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        windows.closeWindows(_ -> true);
        services.pool().close();
        resultLog.close();
    }

    private Heartbeat.Reply handleHeartbeat(Heartbeat request, RpcCall call) {
        windows.applyHeartbeat(request);
        return new Heartbeat.Reply(
                gateway.getConnectedSites().subtract(store.getUnfilledSites()),
                gateway.getLatestCommitVersion(),
                peers.getUnreachableHubs(),
                call.getElapsedNanos());
    }

    private Empty openWindow(OpenWindow request) {
        windows.checkTerm(request.term());
        windows.addWindow(request.term(), request.windowId(), new HubWindow(request, windowServices));
        return Empty.INSTANCE;
    }

    private CompletableFuture<RunQuery.Reply> runQuery(RunQuery request) {
        return new QueryExecution(services, windows.getWindow(request.term(), request.windowId()), request).start();
    }

    private CompletableFuture<FetchFragment.Reply> fetchFragment(FetchFragment request) {
        long receivedAtNanos = System.nanoTime();
        CompletableFuture<FragmentInput> part = windows.getWindow(request.term(), request.windowId())
                .getFragmentPart(request.fragmentIndex(), config.name(), request.partition());
        boolean isDigest = request.firstChunkIndex() == FetchFragment.DIGEST_ONLY;
        return (isDigest ? part.thenApplyAsync(FragmentInput::toDigest) : part)
                .thenApply(cells ->
                        FragmentExchange.createReply(cells, isDigest ? 0 : request.firstChunkIndex(), receivedAtNanos))
                .exceptionally(error -> new FetchFragment.Reply(List.of(), null, Replies.toFailure(error)));
    }

    private ReleaseWindow.Reply releaseWindow(ReleaseWindow request) {
        Map<Integer, Long> transferredBytes = windows.getWindow(request.term(), request.windowId())
                .release(request.coverIndexes(), request.fragmentIndexes());
        if (request.isLast()) {
            windows.closeWindows(windowId -> windowId == request.windowId());
        }
        return new ReleaseWindow.Reply(transferredBytes);
    }
}
