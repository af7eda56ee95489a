package dev.carpool.hub.result;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.core.config.QuerySettings;
import dev.carpool.core.config.Settings;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ReserveResult;
import dev.carpool.transport.PeriodicTasks;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcHandlers;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A hub's stored results: opens their log, serves their pages and repairs their copies. */
public final class ResultService implements AutoCloseable {
    /** How much longer a result is kept than its query's record, whose retention starts later. */
    private static final Duration RETENTION_MARGIN = Duration.ofMinutes(10);

    private final ResultLog resultLog;
    private final ResultRepairer repairer;
    private final ResultReplicator replicator;
    private final ScheduledExecutorService repairTimer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("hub-result-repair").factory());

    public ResultService(NodeConfig config, LiveTopology topology, HubCaller peers, LongSupplier nanoClock) {
        Settings settings = config.settings();
        resultLog = ResultLog.open(
                new ResultLog.Options(
                        config.dataDirectory().resolve("results"),
                        settings.get(QueryLogSettings.QUERY_RETENTION).plus(RETENTION_MARGIN),
                        settings.get(QuerySettings.RESULT_DISK_MIB) << 20),
                nanoClock);
        repairer = new ResultRepairer(
                config.name(), resultLog, peers, () -> topology.get().hubs(), InstantSource.system());
        replicator = new ResultReplicator(config.name(), resultLog, peers, repairer);
        long repairIntervalMs = ResultRepairer.PASS_INTERVAL.toMillis();
        PeriodicTasks.scheduleTask(
                repairTimer, repairer::runPass, repairIntervalMs, repairIntervalMs, TimeUnit.MILLISECONDS);
    }

    public void registerMethods(RpcHandlers handlers, LiveTopology topology) {
        handlers.restrictTo(topology::isCoordinator)
                .register(HubMethods.READ_PAGE, (key, _) -> resultLog.readPage(key));
        handlers.restrictTo(topology::isHub)
                .register(ReserveResult.METHOD, (request, _) -> replicator.reserveCopy(request))
                .registerAsync(
                        HubMethods.STORE_PAGE,
                        (page, call) ->
                                replicator.storeCopy(page, call.getPeerName()).thenApply(_ -> Empty.INSTANCE));
        handlers.restrictTo(name -> topology.isHub(name) || topology.isCoordinator(name))
                .register(HubMethods.FIND_MISSING_PAGES, (keys, _) -> repairer.findMissingPages(keys));
    }

    public ResultReplicator getReplicator() {
        return replicator;
    }

    public Optional<String> findDiskStall() {
        return resultLog.findStall();
    }

    public Optional<String> findWriteFailure() {
        return resultLog.findWriteFailure();
    }

    @Override
    public void close() {
        repairTimer.shutdownNow();
        resultLog.close();
    }
}
