package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Lists;
import dev.carpool.core.MonotonicClock;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.HubStoreSettings;
import dev.carpool.core.config.LiveShards;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.selection.AggregateCheckpoints;
import dev.carpool.hub.aggregate.AggregatePrefetcher;
import dev.carpool.hub.aggregate.CheckpointReader;
import dev.carpool.hub.aggregate.ReadGroups;
import dev.carpool.hub.aggregate.ReaderFactory;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateDemand;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateLease;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.standby.EvaluateFragment;
import dev.carpool.hub.standby.ReadHedger;
import dev.carpool.hub.standby.RecentReads;
import dev.carpool.hub.standby.ResultMirror;
import dev.carpool.hub.standby.ShardStandbys;
import dev.carpool.hub.standby.StandbyEvaluator;
import dev.carpool.hub.standby.Standbys;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.SegmentStore;
import dev.carpool.transport.protocol.ReportHubUse;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.ValueReporter;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store of a hub, and its background work. docs/internals/retention.md describes how it works. */
public final class HubStore implements AggregateStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HubStore.class);
    private static final String DIRECTORY_NAME = "retained";
    private static final Duration MATERIALIZATION_INTERVAL = Duration.ofSeconds(1);
    private static final Duration USE_REPORT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration AGGREGATE_SAVE_INTERVAL = Duration.ofSeconds(30);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(5);

    private static final Duration PEER_START_TIMEOUT = Duration.ofSeconds(20);
    private static final long BYTES_PER_MEGABIT = 125_000;
    private static final int STANDBY_PAGE_BYTES = 8 << 20;

    private final StoreServices services;
    private final DiskBudget diskBudget;
    private final SiteRegistry sites;
    private final Evictor evictor;
    private final ReadGroups readGroups;
    private final ResultMirror resultMirror;
    private final RecentReads recentReads;
    private final ReadHedger hedger;
    private final ReaderFactory readerFactory;
    private final HeldVersions heldVersions = new HeldVersions();
    private final LatestTaskRunner aggregateAdvances = new LatestTaskRunner();
    private final CheckpointReader checkpoints;
    private final HubUseTracker useTracker;
    private final long startNanos;
    private final boolean isRestarted;

    private @Nullable ShardReplicator replicator;
    private volatile SiteRoles roles = new SiteRoles(IntRanges.ALL, IntRanges.ALL);
    private volatile IntRanges clusterSites = IntRanges.ALL;
    private volatile boolean isClosed;

    /**
     * This hub's part of the topology.
     *
     * @param ownSites the sites of which it is a replica
     */
    record SiteRoles(IntRanges primarySites, IntRanges ownSites) {}

    /** The parts of a hub from which its store reads and with which it computes. */
    public record Dependencies(
            Database database,
            SiteGateway gateway,
            ReferenceStore references,
            WorkerPool workers,
            FragmentEvaluator evaluator) {}

    /** Restores the retained data, and starts no background work. */
    HubStore(StoreServices services, Path dataDirectory, LongSupplier getUsableBytes, Standbys standbys) {
        this.services = services;
        this.diskBudget = new DiskBudget(services.settings(), services.clock(), getUsableBytes);
        this.sites = new SiteRegistry(services, dataDirectory.resolve(DIRECTORY_NAME), diskBudget);
        this.evictor = new Evictor(services.clock(), sites, diskBudget);
        this.readGroups = new ReadGroups(services.catalog(), services.clock());
        this.resultMirror = new ResultMirror(standbys, services.clock()::getNanos);
        this.recentReads =
                new RecentReads(dataDirectory.resolve(DIRECTORY_NAME).resolve("recent-reads.jsonl"), services.clock());
        this.hedger = new ReadHedger(
                standbys,
                resultMirror,
                recentReads,
                Math.max(2, services.workers().getWorkerCount() / 2),
                services.clock()::getNanos);
        this.readerFactory = new ReaderFactory(
                services.catalog(),
                services.gateway(),
                services.references(),
                services.workers(),
                services.evaluator(),
                hedger,
                new AggregatePrefetcher(),
                services.clock(),
                services.settings().isRetaining());
        this.checkpoints = new CheckpointReader(readerFactory, sites, heldVersions);
        this.useTracker = new HubUseTracker(services.clock()::getNanos);
        if (services.settings().isRetaining()) {
            sites.loadSites();
        }
        this.startNanos = services.clock().getNanos();
        this.isRestarted = !sites.getSites().isEmpty();
        diskBudget.setHeldBytes(SegmentStore.sumBytes(sites.getSites().stream()
                .flatMap(site -> site.store().getState().streamSegments())));
    }

    public static HubStore start(
            NodeConfig config,
            LiveTopology topology,
            LiveShards shards,
            Dependencies dependencies,
            RpcHandlers handlers,
            Function<String, RpcCaller> peerHubs) {
        StoreServices services = new StoreServices(
                config.catalog(),
                StoreSettings.from(config.settings()),
                dependencies.database(),
                dependencies.gateway(),
                dependencies.references(),
                dependencies.workers(),
                dependencies.evaluator(),
                new StoreClock(System::nanoTime, MonotonicClock.readBootId(), InstantSource.system()),
                Runtime.getRuntime().maxMemory() / 32);
        HubStore store = new HubStore(
                services,
                config.dataDirectory(),
                config.dataDirectory().toFile()::getUsableSpace,
                new ShardStandbys(config.name(), shards, peerHubs));
        Metrics.gauge("carpool.store.held.bytes", store.diskBudget, DiskBudget::getHeldBytes);
        Metrics.gauge(
                "carpool.store.pending.bytes",
                store.sites,
                sites -> sites.getSites().stream()
                        .mapToLong(site -> site.materializer().getPendingBytes())
                        .sum());
        Metrics.gauge("carpool.store.limit.bytes", store.diskBudget, DiskBudget::getLimitBytes);
        topology.subscribe(current -> store.clusterSites = current.getSiteIds());
        Metrics.gauge(
                "carpool.compute.aggregate.bytes", dependencies.evaluator(), FragmentEvaluator::getAggregateBytes);
        ValueReporter<Boolean> useReporter = ReportHubUse.createReporter(handlers);
        store.scheduleTask(() -> useReporter.reportValue(store.useTracker.isUsed()), USE_REPORT_INTERVAL, () -> true);
        if (services.settings().isRetaining()) {
            store.createStandbyService(STANDBY_PAGE_BYTES).registerMethods(handlers.restrictTo(topology::isHub));
            store.startReplication(config, topology, shards, peerHubs);
            StandbyEvaluator standbyEvaluator = store.createStandbyEvaluator();
            handlers.restrictTo(topology::isHub)
                    .registerAsync(EvaluateFragment.METHOD, (request, _) -> standbyEvaluator.startEvaluation(request));
            store.scheduleTask(store.hedger::hedgeReads, ReadHedger.INTERVAL, () -> true);
            store.scheduleTask(
                    () -> store.resultMirror.repeatReads(store.sites.getBackgroundGate()::isOpen),
                    ResultMirror.INTERVAL,
                    () -> true);
            AggregateCheckpoints savedAggregates = dependencies
                    .evaluator()
                    .openCheckpoints(
                            store.sites.getReplicas(),
                            config.dataDirectory().resolve(DIRECTORY_NAME).resolve("aggregates"));
            store.scheduleTask(() -> store.saveAggregates(savedAggregates), AGGREGATE_SAVE_INTERVAL, () -> true);
            AggregateMirror mirror = new AggregateMirror(dependencies.evaluator(), store.sites.getReplicas());
            mirror.registerMethods(handlers.restrictTo(topology::isHub));
            store.scheduleTask(
                    () -> shards.get()
                            .forEach(shard -> shard.replicas().stream()
                                    .filter(hub -> !hub.equals(config.name()))
                                    .forEach(hub -> store.runLogged(
                                            () -> mirror.followReplica(peerHubs.apply(hub), shard.sites())))),
                    AggregateMirror.INTERVAL,
                    () -> true);
            store.scheduleForEachSite(store::materializeDueColumns, MATERIALIZATION_INTERVAL);
            store.scheduleForEachSite(store::saveSite, SAVE_INTERVAL);
            store.scheduleForEachSite(store::maintainSite, MAINTENANCE_INTERVAL);
            store.scheduleTask(store::evictSegments, MAINTENANCE_INTERVAL, () -> true);
            store.scheduleTask(store.recentReads::saveReads, RecentReads.SAVE_INTERVAL, () -> true);
            Thread.startVirtualThread(() -> store.recentReads.repeatSavedReads(standbyEvaluator));
        }
        return store;
    }

    @Override
    public List<SharedAggregateLease> acquire(List<SharedAggregateDemand> sharedAggregates, long version) {
        if (sharedAggregates.stream().anyMatch(SharedAggregateDemand::isPast)) {
            return Lists.map(sharedAggregates, demand -> readerFactory.createPastLease(sites, demand, version));
        }
        List<ReadGroups.SharedAggregateReads> reads =
                readGroups.addSharedAggregates(sharedAggregates, version, heldVersions);
        return IntStream.range(0, sharedAggregates.size())
                .mapToObj(index -> checkpoints.observeLease(
                        sharedAggregates.get(index),
                        version,
                        readerFactory.createLease(
                                sites, sharedAggregates.get(index), version, reads.get(index), getDeferredSites())))
                .toList();
    }

    @Override
    public CompletableFuture<?> advanceSites(IntRanges siteIds, long version) {
        CompletableFuture<?> advanced = CompletableFuture.allOf(sites.getSites().stream()
                .map(RetainedSite::store)
                .filter(site -> services.settings().isRetaining()
                        && siteIds.contains(site.siteId)
                        && site.getState().headVersion() != 0)
                .map(site -> site.confirmVersion(version, List.of())
                        .thenCompose(state -> services.workers()
                                .submit(
                                        0,
                                        () -> state.headVersion()
                                                        == site.getState().headVersion()
                                                && prepareChanges(state, version)))
                        .exceptionally(_ -> false))
                .toArray(CompletableFuture<?>[]::new));
        CompletableFuture<?> prefetched = services.settings().isRetaining()
                ? readerFactory.prefetcher().prefetchAggregates(readerFactory, sites, siteIds, version)
                : advanced;
        return CompletableFuture.allOf(
                prefetched,
                advanced.runAfterBothAsync(
                        services.references().open(version).handle((_, _) -> true),
                        aggregateAdvances.createTask(
                                () -> runLogged(() -> services.evaluator().advance(sites.getReplicas(), version))),
                        Thread::startVirtualThread));
    }

    @Override
    public void setSitesOfOtherHubs(IntRanges siteIds) {
        useTracker.recordAssignment(siteIds, clusterSites);
        sites.getSites().forEach(site -> site.materializer().setReadByOtherHub(siteIds.contains(site.store().siteId)));
    }

    @Override
    public void holdVersions(List<Long> versions, long announcedVersion) {
        heldVersions.applyHeartbeat(versions, announcedVersion);
        services.references().holdVersion(heldVersions.getOldestVersion());
    }

    @Override
    public void setBurstRunning(boolean isRunning) {
        sites.getBackgroundGate().setBurstRunning(isRunning);
        sites.getBackgroundGate().recordWorkerSample(services.workers().isSaturated());
    }

    @Override
    public long getHeadVersion(int siteId) {
        return sites.findSite(siteId)
                .map(site -> site.store().getState().headVersion())
                .orElse(0L);
    }

    @Override
    public List<Slice> getRetained() {
        return sites.getRetainedSlices();
    }

    @Override
    public List<HeldColumns> getHeldColumns() {
        return sites.getHeldColumns();
    }

    @Override
    public IntRanges getUnfilledSites() {
        return (replicator == null ? IntRanges.EMPTY : replicator.getStartingSites()).union(getDeferredSites());
    }

    /** Returns the sites of this hub's shards of which another hub has data that did not fit the disk budget. */
    public IntRanges getSkippedSites() {
        return replicator == null ? IntRanges.EMPTY : replicator.getSkippedSites();
    }

    @Override
    public IntRanges getFilledSites() {
        IntRanges heldSites = IntRanges.from(sites.getSites().stream()
                .map(RetainedSite::store)
                .filter(site -> site.getState().headVersion() != 0)
                .mapToInt(site -> site.siteId));
        return heldSites
                .union(roles.ownSites())
                .subtract(replicator == null ? IntRanges.EMPTY : replicator.getUncopiedSites());
    }

    @Override
    public void close() {
        isClosed = true;
        recentReads.stopRepeating();
        if (services.settings().isRetaining()) {
            sites.getSites().parallelStream().forEach(site -> site.files().saveState());
        }
    }

    void setRoles(SiteRoles newRoles) {
        roles = newRoles;
    }

    CheckpointReader getCheckpoints() {
        return checkpoints;
    }

    SiteRegistry getSites() {
        return sites;
    }

    StandbyService createStandbyService(int pageBytes) {
        return new StandbyService(services.clock(), sites, pageBytes);
    }

    StandbyEvaluator createStandbyEvaluator() {
        return new StandbyEvaluator(
                services.catalog(),
                sites,
                services.references(),
                services.workers(),
                services.evaluator(),
                services.clock());
    }

    RecentReads getRecentReads() {
        return recentReads;
    }

    ReadHedger getHedger() {
        return hedger;
    }

    StandbyCopier createCopier(Supplier<RpcCaller> peer) {
        return new StandbyCopier(services.clock(), sites, diskBudget, peer);
    }

    void materializeDueColumns(RetainedSite site) {
        if (sites.getBackgroundGate().isOpen()) {
            site.materializer().materializeDueColumns();
        }
    }

    void saveSite(RetainedSite site) {
        site.files().saveState();
        site.files().mergeSmallFiles(sites.getSites().size());
    }

    void maintainSite(RetainedSite site) {
        site.maintenance().maintainSite(roles.primarySites().contains(site.store().siteId), heldVersions);
    }

    void evictSegments() {
        IntRanges connectedSites = services.gateway().getConnectedSites();
        evictor.evictDefinitions(roles.ownSites().subtract(connectedSites));
        evictor.evictSegments(roles.ownSites(), connectedSites);
    }

    /**
     * After a restart of all hubs, every site connects to the first that returns. That hub leaves the sites of the others
     * unread for a while, since it would otherwise transfer again what those hubs have on their disks.
     */
    private IntRanges getDeferredSites() {
        return isRestarted && !services.clock().hasElapsed(startNanos, PEER_START_TIMEOUT)
                ? IntRanges.ALL.subtract(roles.ownSites()).subtract(IntRanges.of(SiteLink.REFERENCE_SITE_ID))
                : IntRanges.EMPTY;
    }

    /** The aggregates can be computed again, so they get only the space that the retained data leaves. */
    private void saveAggregates(AggregateCheckpoints savedAggregates) {
        try {
            savedAggregates.saveAggregates(
                    diskBudget.getSpareBytes(), () -> !sites.getBackgroundGate().isOpen());
        } catch (IOException e) {
            LOG.warn("Cannot save the materialized aggregates: {}", e.toString());
        }
    }

    /** Computes the changes that the first reads of a version would otherwise wait for. */
    private boolean prepareChanges(SiteState state, long version) {
        state.tables()
                .forEach((table, replica) ->
                        replica.findChanges(services.catalog().getTable(table), version));
        return true;
    }

    private void startReplication(
            NodeConfig config, LiveTopology topology, LiveShards shards, Function<String, RpcCaller> peerHubs) {
        shards.subscribe(current -> {
            setRoles(new SiteRoles(
                    Shard.getSites(current.stream().filter(shards::isPrimary)), Shard.getSites(current.stream())));
            sites.setShards(current.stream().map(Shard::sites).toList());
        });
        ShardReplicator started = new ShardReplicator(
                shards,
                services.clock(),
                config.settings().get(HubStoreSettings.RETENTION_REPAIR_MBIT) * BYTES_PER_MEGABIT,
                peer -> createCopier(() -> peerHubs.apply(peer)),
                this::scheduleTask);
        replicator = started;
        topology.subscribe(current -> started.setPeers(Topology.getNames(current.hubs()).stream()
                .filter(name -> !name.equals(config.name()))
                .collect(Collectors.toSet())));
    }

    /** Runs a task for each site on its own thread, so that a slow site delays no other. Runs for one site never overlap. */
    private void scheduleForEachSite(Consumer<RetainedSite> task, Duration interval) {
        Map<RetainedSite, Thread> threads = new HashMap<>();
        scheduleTask(
                () -> sites.getSites()
                        .forEach(site -> threads.compute(
                                site,
                                (_, thread) -> thread != null && thread.isAlive()
                                        ? thread
                                        : Thread.startVirtualThread(() -> runLogged(() -> task.accept(site))))),
                interval,
                () -> true);
    }

    /** The threads are never interrupted, since an interrupt would close a file that they write. */
    private void scheduleTask(Runnable task, Duration interval, BooleanSupplier isActive) {
        Thread.ofVirtual().name("store-background").start(() -> {
            while (!isClosed && isActive.getAsBoolean()) {
                runLogged(task);
                LockSupport.parkNanos(interval.toNanos());
            }
        });
    }

    private void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | InternalError | StackOverflowError e) {
            if (!isClosed && CarpoolException.from(e).getCode() != ErrorCode.CONNECTION_FAILURE) {
                LOG.warn("Background work of the store has failed, and will run again", e);
            }
        }
    }
}
