package dev.carpool.hub;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ComponentStack;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Node;
import dev.carpool.core.catalog.LiveCatalog;
import dev.carpool.core.config.HubComputeSettings;
import dev.carpool.core.config.HubStoreSettings;
import dev.carpool.core.config.LiveShards;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.Shard;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.DatabaseMemory;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.execute.HubExecutor;
import dev.carpool.hub.execute.ObservedSiteGateway;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteLinks;
import dev.carpool.hub.link.UserRelay;
import dev.carpool.hub.result.ResultService;
import dev.carpool.hub.result.SingleCopyCheck;
import dev.carpool.hub.store.HubStore;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.protocol.HubConnections;
import dev.carpool.protocol.HubCopies;
import dev.carpool.protocol.StopAnnouncer;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.Database;
import dev.carpool.storage.SpillBuffer;
import dev.carpool.transport.http.HttpServer;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import dev.carpool.transport.security.LiveUsers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A running hub: it receives transfers from sites, retains them, runs residual queries and stores their results. */
public final class HubNode implements Node {
    /** A download or a segment above this fraction of the heap is held in a file. */
    private static final int SPILL_THRESHOLD_DIVISOR = 16;

    private final ComponentStack components = new ComponentStack();

    private final List<Supplier<Optional<String>>> failureChecks = new ArrayList<>();

    private Runnable stopAnnouncement = () -> {};

    private HubNode() {}

    /** Returns once the hub listens. */
    public static HubNode start(NodeConfig config) {
        HubNode node = new HubNode();
        try {
            node.startComponents(config.withCatalog(LiveCatalog.open(config)));
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
        return node;
    }

    @Override
    public Optional<String> findStorageFailure() {
        return failureChecks.stream().flatMap(check -> check.get().stream()).findFirst();
    }

    @Override
    public void close() {
        // A query may have caused a storage failure, so that stop counts as a crash.
        if (findStorageFailure().isEmpty()) {
            stopAnnouncement.run();
        }
        components.close();
    }

    private void startComponents(NodeConfig config) {
        NodeAddress address = config.topology().hubs().stream()
                .filter(hub -> hub.name().equals(config.name()))
                .findFirst()
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR, "The topology does not list this hub: name=" + config.name()));
        // The registry that serves the metrics must exist before any component registers one.
        Routes routes = new Routes().addMetrics();
        ProcessFile processFile = components.push(ProcessFile.open());
        Settings settings = config.settings();
        SpillBuffer.setOptions(new SpillBuffer.Options(
                config.dataDirectory(), Runtime.getRuntime().maxMemory() / SPILL_THRESHOLD_DIVISOR));
        components.push(() -> SpillBuffer.setOptions(SpillBuffer.Options.DISABLED));
        long threadCount = settings.get(HubComputeSettings.HUB_THREADS);
        DatabaseMemory databaseMemory = DatabaseMemory.from(settings);
        Database database = openDatabase(
                1, databaseMemory.serialMib(), config.dataDirectory().resolve("spill"));
        // Otherwise each thread's arena keeps what it has freed until that thread allocates again. It holds for the
        // process.
        database.execute("SET allocator_background_threads = true");
        Database parallelDatabase = openDatabase(
                threadCount,
                databaseMemory.parallelMib(),
                config.dataDirectory().resolve("parallel-spill"));
        LiveTopology topology = new LiveTopology(config);
        LiveShards shards = new LiveShards(config.name());
        topology.subscribe(current -> shards.update(current.shards()));
        RpcHandlers handlers = new RpcHandlers();
        CommitIndexStore logEvidence = components.push(new CommitIndexStore(config, topology, handlers));
        HubConnections peers = components.push(new HubConnections(config, topology));
        MemoryPool memory = MemoryPool.create(settings);
        SiteLinks links =
                components.push(new SiteLinks(config, topology, database, memory, handlers, peers::getClient));
        links.setLoggedCatalogId(logEvidence::awaitLoggedCatalogId);
        ObservedSiteGateway gateway = new ObservedSiteGateway(links.getGateway(), System::nanoTime);
        ReferenceStore references = gateway.observeReferences(links.getReferenceStore());

        WorkerPool workers = components.push(new WorkerPool(settings.get(HubStoreSettings.RETENTION_WORKER_COUNT)));
        FragmentEvaluator evaluator =
                components.push(new FragmentEvaluator(config.catalog(), database, workers, memory, settings));
        HubStore store = components.push(HubStore.start(
                config,
                topology,
                shards,
                new HubStore.Dependencies(database, gateway, references, workers, evaluator),
                handlers,
                peers::getClient));
        HubExecutor executor = components.push(new HubExecutor(
                config,
                topology,
                new HubExecutor.Resources(
                        database,
                        parallelDatabase,
                        workers,
                        memory,
                        System::nanoTime,
                        () -> CpuStarvation.getFactor() > 1),
                new HubExecutor.Sources(gateway, references, store, shards),
                peers));
        executor.registerMethods(handlers, processFile.getPreviousExit());
        failureChecks.add(executor::findStorageFailure);
        ResultService results = executor.getResults();
        Supplier<Optional<String>> refillReason = () ->
                results.findRefillReason().or(() -> findUnfilledReason(store, Shard.getSites(shards.get().stream())));
        handlers.restrictTo(name -> topology.isCoordinator(name) || topology.isHub(name))
                .register(
                        HubCopies.METHOD,
                        (_, _) -> new HubCopies(
                                results.describeCopies(),
                                store.getFilledSites(),
                                store.getSkippedSites(),
                                refillReason.get().orElse(null)));
        LiveUsers users = new LiveUsers(config);
        UserRelay.register(handlers, topology, users, config.tls());
        StopAnnouncer announcer = new StopAnnouncer(topology);
        handlers.addListener(announcer);
        stopAnnouncement = announcer::announceStop;
        components.push(RpcServer.start(
                config.listenHost(),
                address.rpcPort(),
                RpcOptions.of(config).withRevocations(topology::isRevoked).withLinkLimits(topology),
                handlers));
        links.prefetchReferences();
        results.startRefill();
        components.push(HttpServer.start(
                config,
                users,
                routes.addHealth(() -> LiveCatalog.from(config.catalog())
                        .findMismatch()
                        .or(executor::findDiskStall)
                        .or(links::findUnreadyReason)
                        .or(refillReason)
                        .or(() -> SingleCopyCheck.findRefillReason(
                                topology.get().hubs().stream()
                                        .map(NodeAddress::name)
                                        .filter(name -> !name.equals(config.name()))
                                        .toList(),
                                peers)))));
    }

    private static Optional<String> findUnfilledReason(HubStore store, IntRanges ownSites) {
        long siteCount = store.getUnfilledSites().intersect(ownSites).getSize();
        return siteCount == 0
                ? Optional.empty()
                : Optional.of("%s the retained data: site_count=%d".formatted(REFILL_REASON, siteCount));
    }

    /** A database holds only what a hub can obtain again, so it is in memory and spills to the data directory. */
    private Database openDatabase(long threadCount, long memoryMib, Path spillDirectory) {
        Database database = components.push(
                Database.open(new Database.Options(null, Math.toIntExact(threadCount), memoryMib, spillDirectory)));
        database.run(PostgresFunctions::install);
        failureChecks.add(() -> database.findStorageFailure().map(CarpoolException::getMessage));
        return database;
    }
}
