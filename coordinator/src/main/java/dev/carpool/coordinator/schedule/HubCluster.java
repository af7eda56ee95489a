package dev.carpool.coordinator.schedule;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.planner.Planner;
import dev.carpool.planner.WarmUp;
import dev.carpool.protocol.HubConnections;
import io.micrometer.core.instrument.Metrics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A coordinator's connections to the hubs. Every coordinator reads results; the leader also runs a scheduler. */
public final class HubCluster implements ResultReader, AutoCloseable {
    private static final int MIN_WARM_UP_SITE_COUNT = 16;

    private final NodeConfig config;
    private final SchedulerOptions options;
    private final HubConnections connections;
    private final ResultReader reader;

    public HubCluster(NodeConfig config, LiveTopology topology) {
        this.config = config;
        options = SchedulerOptions.from(config.settings());
        connections = new HubConnections(config, topology);
        reader = new HubResultReader(
                connections,
                () -> topology.get().hubs().stream().map(NodeAddress::name).toList());
        Thread.ofPlatform().daemon().name("leader-warm-up").start(this::warmUpLeaderCode);
    }

    /** Any coordinator may become the leader. Small clusters plan too little for the planner's seconds of CPU to pay. */
    private void warmUpLeaderCode() {
        if (config.topology().coordinators().size() > 1) {
            SchedulerWarmUp.runQueries(config.catalog(), options);
        }
        if (config.topology().sites().size() >= MIN_WARM_UP_SITE_COUNT) {
            WarmUp.run(config.catalog(), options.sharing());
        }
    }

    public HubConnections getCaller() {
        return connections;
    }

    /** Starts the scheduler of a Raft term. Hubs then reject the schedulers of older terms. */
    public QueryScheduler startScheduler(long term, Membership membership, CopyOrderLog copyLog) {
        WindowScheduler scheduler = new WindowScheduler(
                term,
                membership,
                options,
                new Planner(config.catalog(), options.sharing()),
                WindowScheduler.Environment.startThreads(connections, copyLog, Metrics.globalRegistry));
        scheduler.scheduleStallLog();
        return scheduler;
    }

    @Override
    public CompletableFuture<List<List<@Nullable String>>> readPage(ResultHandle result, int pageIndex) {
        return reader.readPage(result, pageIndex);
    }

    @Override
    public void close() {
        connections.close();
    }
}
