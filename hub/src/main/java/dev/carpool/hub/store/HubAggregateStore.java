package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.query.WindowPlan.Cover;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.store.AggregateStore.CoverLease;
import dev.carpool.storage.Database;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcHandlers;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The aggregate store of a hub. docs/retention.md describes how it works. */
public final class HubAggregateStore implements AggregateStore, AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(HubAggregateStore.class);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration DECODE_INTERVAL = Duration.ofSeconds(1);
    private static final int STANDBY_PAGE_BYTES = 8 << 20;

    /** Copies leave this share of the budget to a hub's own reads, so that it does not copy what it has evicted. */
    private static final double RESERVED_BUDGET_SHARE = 0.2;

    private final StoreContext store;
    private final AggregateRegistry registry;
    private final UpdateRunner updates;
    private final FragmentReader reader;
    private final StoreMaintenance maintenance;
    private final Map<StandbyCopier, CompletableFuture<?>> firstListings = new ConcurrentHashMap<>();
    private final Map<Map.Entry<String, IntRanges>, StandbyCopier> copiersBySharedSites = new HashMap<>();
    private final ExecutorService background = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("aggregate-store-background").factory());

    /** {@code database} has the reference tables. Cells that exceed the memory limit spill to the data directory. */
    public HubAggregateStore(
            NodeConfig config,
            LiveTopology topology,
            Database database,
            SiteGateway gateway,
            ReferenceStore references,
            RpcHandlers handlers,
            Function<String, RpcCaller> peerHubs) {
        this(new StoreContext(
                config.catalog(),
                StoreSettings.from(config.settings()),
                config.dataDirectory(),
                database,
                gateway,
                references));
        Metrics.gauge("carpool.store.held.bytes", maintenance, StoreMaintenance::getHeldBytes);
        Metrics.gauge("carpool.store.heap.bytes", store.memory, BlockMemory::getHeapBytes);
        if (store.settings.isRetaining()) {
            schedule(maintenance::decodeCopies, () -> DECODE_INTERVAL, () -> true);

            new StandbyService(store, registry, STANDBY_PAGE_BYTES).register(handlers.restrictTo(topology::isHub));
            topology.subscribe(current -> updateCopiers(findSharedSites(config.name(), current), peerHubs));
        }
        schedule(maintenance::run, () -> MAINTENANCE_INTERVAL, () -> true);
    }

    /** Starts no background work. */
    HubAggregateStore(StoreContext store) {
        this.store = store;
        this.registry = new AggregateRegistry(store);
        this.updates = new UpdateRunner(store);
        this.reader = new FragmentReader(store);
        this.maintenance = new StoreMaintenance(store, registry);
    }

    @Override
    public List<CoverLease> acquire(List<CoverDemand> covers, long version) {
        List<CoverLease> leases = new ArrayList<>();
        for (CoverDemand demand : covers) {
            Cover cover = demand.cover();
            AggregateRegistry.Handle handle =
                    registry.open(cover.slice().definition(), cover.queryIds().size());
            Lease lease = new Lease(store, updates, reader, handle, cover, version);
            lease.start(() -> copyFromPeers(cover.slice().definition()));
            leases.add(lease);
        }
        return leases;
    }

    @Override
    public List<HeldColumns> getHeldColumns() {
        return List.of();
    }

    @Override
    public IntRanges getUnfilledSites() {
        return IntRanges.EMPTY;
    }

    @Override
    public List<Slice> getRetained() {
        return registry.getEntries().stream()
                .flatMap(entry -> entry.aggregate.getSlices().stream())
                .toList();
    }

    AggregateRegistry getRegistry() {
        return registry;
    }

    StoreMaintenance getMaintenance() {
        return maintenance;
    }

    @Override
    public void close() {
        background.shutdownNow();
        store.close();
    }

    /** Returns, for each other hub, the sites that have it and this hub as their primary and standby. */
    private static Map<String, IntRanges> findSharedSites(String hubName, Topology topology) {
        Map<String, IntRanges> sitesByPeer = new HashMap<>();
        for (SiteLink site : topology.sites()) {
            List<String> pair = new ArrayList<>(site.hubs().stream().limit(2).toList());
            if (pair.remove(hubName)) {
                pair.forEach(peer -> sitesByPeer.merge(peer, IntRanges.of(site.siteId()), IntRanges::union));
            }
        }
        return sitesByPeer;
    }

    /** Replaces the copiers whose peer or sites have changed. */
    private void updateCopiers(Map<String, IntRanges> sitesByPeer, Function<String, RpcCaller> peerHubs) {
        copiersBySharedSites.keySet().retainAll(sitesByPeer.entrySet());
        firstListings.keySet().retainAll(copiersBySharedSites.values());
        sitesByPeer.forEach((peer, sites) -> copiersBySharedSites.computeIfAbsent(
                Map.entry(peer, sites),
                _ -> startCopier(new StandbyCopier(store, registry, () -> peerHubs.apply(peer), sites))));
    }

    private StandbyCopier startCopier(StandbyCopier copier) {
        BooleanSupplier isActive = () -> firstListings.containsKey(copier);
        Runnable listOffers = () -> copier.listOffers(hasBudgetForCopies());
        firstListings.put(copier, CompletableFuture.runAsync(listOffers, background));
        schedule(listOffers, copier::getListingDelay, isActive);
        schedule(
                () -> {
                    if (hasBudgetForCopies()) {
                        copier.copyAll();
                    }
                },
                copier::getListingDelay,
                isActive);
        return copier;
    }

    private boolean hasBudgetForCopies() {
        return maintenance.getUsedShare() < 1 - RESERVED_BUDGET_SHARE;
    }

    private void copyFromPeers(AggregateDefinition definition) {
        firstListings.forEach((copier, firstListing) -> {
            firstListing.exceptionally(_ -> null).join();
            copier.copy(definition);
        });
    }

    private void schedule(Runnable task, Supplier<Duration> getInterval, BooleanSupplier isActive) {
        background.execute(() -> {
            while (isActive.getAsBoolean()) {
                Duration interval = getInterval.get();
                try {
                    Thread.sleep(interval);
                    task.run();
                } catch (InterruptedException e) {
                    return;
                } catch (RuntimeException e) {
                    if (!background.isShutdown()) {
                        LOG.warn("Background work of the aggregate store failed, and runs again in {}", interval, e);
                    }
                }
            }
        });
    }
}
