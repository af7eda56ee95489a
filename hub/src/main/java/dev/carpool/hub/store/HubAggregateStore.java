package dev.carpool.hub.store;

import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.planner.WindowPlan.Cover;
import dev.carpool.storage.Database;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcHandlers;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The aggregate store of a hub. docs/retention.md describes how it works. */
public final class HubAggregateStore implements AggregateStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HubAggregateStore.class);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(5);

    private final StoreContext store;
    private final AggregateRegistry registry;
    private final UpdateRunner updates;
    private final FragmentReader reader;
    private final StoreMaintenance maintenance;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("aggregate-store-timer").factory());

    /** Attaches a file for the cells, under the hub's data directory, to the database with the reference tables. */
    public HubAggregateStore(
            NodeConfig config,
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
        schedule(maintenance::run, MAINTENANCE_INTERVAL);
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
    public List<CoverLease> acquire(List<Cover> covers, long version) {
        List<CoverLease> leases = new ArrayList<>();
        for (Cover cover : covers) {
            AggregateRegistry.Handle handle =
                    registry.open(cover.slice().definition(), cover.queryIds().size());
            Lease lease = new Lease(store, updates, reader, handle, cover, version);
            lease.start(() -> {});
            leases.add(lease);
        }
        return leases;
    }

    @Override
    public List<Slice> getRetained() {
        return registry.getEntries().stream()
                .flatMap(entry -> entry.aggregate.getSlices().stream())
                .toList();
    }

    StoreMaintenance getMaintenance() {
        return maintenance;
    }

    @Override
    public void close() {
        timer.shutdownNow();
        store.close();
    }

    private void schedule(Runnable task, Duration interval) {
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                if (!timer.isShutdown()) {
                    LOG.warn("Background work of the aggregate store failed, and runs again in {}", interval, e);
                }
            }
        };
        var _ = timer.scheduleWithFixedDelay(
                guardedTask, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
    }
}
