package dev.carpool.hub.result;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.core.config.QuerySettings;
import dev.carpool.core.config.Settings;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubCopies;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ReserveResult;
import dev.carpool.transport.PeriodicTasks;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcHandlers;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** A hub's stored results: opens their log, serves their pages and repairs their copies. */
public final class ResultService implements AutoCloseable {
    /** How much longer a result is kept than its query's record, whose retention starts later. */
    private static final Duration RETENTION_MARGIN = Duration.ofMinutes(10);

    private static final Duration REFILL_RETRY_INTERVAL = Duration.ofMillis(100);

    private final ResultLog resultLog;
    private final ResultRepairer repairer;
    private final ResultReplicator replicator;
    private final List<String> peerNames;
    private final ResultRefiller refiller;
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
        peerNames = topology.get().hubs().stream()
                .map(NodeAddress::name)
                .filter(name -> !name.equals(config.name()))
                .toList();
        refiller = new ResultRefiller(peerNames, peers, hub -> CarpoolException.joinOrThrow(refillHub(hub)));
        topology.subscribe(_ -> {
            if (!repairTimer.isShutdown()) {
                repairTimer.execute(repairer::runPass);
            }
        });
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
        handlers.restrictTo(topology::isHub)
                .registerAsync(
                        ResultRefiller.METHOD,
                        (_, call) -> refillHub(call.getPeerName()).thenApply(ResultRefiller.Reply::new));
        handlers.restrictTo(name -> topology.isHub(name) || topology.isCoordinator(name))
                .register(
                        HubMethods.FIND_MISSING_PAGES,
                        (keys, call) -> topology.isHub(call.getPeerName())
                                ? repairer.findMissingPagesForPeer(keys)
                                : repairer.findMissingPages(keys));
    }

    public ResultReplicator getReplicator() {
        return replicator;
    }

    /** Call it once this hub listens, since its peers send the pages over their own connections. */
    public void startRefill() {
        peerNames.forEach(hub -> Thread.startVirtualThread(() -> {
            while (!repairTimer.isShutdown() && !refiller.exchangePages(hub)) {
                LockSupport.parkNanos(REFILL_RETRY_INTERVAL.toNanos());
            }
        }));
    }

    public Optional<String> findRefillReason() {
        return refiller.findRefillReason();
    }

    public HubCopies.Results describeCopies() {
        return repairer.describeCopies();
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

    private CompletableFuture<Boolean> refillHub(String hub) {
        try {
            return CompletableFuture.supplyAsync(() -> repairer.refillHub(hub), repairTimer);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.completedFuture(false);
        }
    }
}
