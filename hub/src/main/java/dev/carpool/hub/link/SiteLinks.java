package dev.carpool.hub.link;

import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.SiteLink;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.protocol.HubMethods;
import dev.carpool.storage.Database;
import dev.carpool.transport.PeriodicTasks;
import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.protocol.ListSiteMarks;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.rpc.RpcHandlers;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A hub's end of the site links. Construct it before the RPC server starts. */
public final class SiteLinks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SiteLinks.class);
    private static final long TIMEOUT_CHECK_INTERVAL_MS = 250;

    private final ExecutorService databaseExecutor = Executors.newFixedThreadPool(
            4, Thread.ofPlatform().name("hub-reference-", 0).daemon().factory());
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            3, Thread.ofPlatform().name("hub-links-", 0).daemon().factory());
    private final HighWaterMarks highWaterMarks;
    private final SiteConnections sites;
    private final LocalReferences localReferences;
    private final ReplicatedReferenceStore references;
    private final ReferencePrefetcher prefetcher;
    private final RemoteSiteGateway gateway;

    /** {@code hubByName} returns the caller of another hub. */
    public SiteLinks(
            NodeConfig config,
            LiveTopology topology,
            Database database,
            MemoryPool memory,
            RpcHandlers handlers,
            Function<String, ? extends RpcCaller> hubByName) {
        this(config, topology, database, memory, handlers, hubByName, new TimeoutClock(System::nanoTime));
    }

    SiteLinks(
            NodeConfig config,
            LiveTopology topology,
            Database database,
            MemoryPool memory,
            RpcHandlers handlers,
            Function<String, ? extends RpcCaller> hubByName,
            TimeoutClock clock) {
        highWaterMarks = new HighWaterMarks(config.name(), config.dataDirectory());
        HighWaterMarkExchange markExchange =
                new HighWaterMarkExchange(config.name(), topology, highWaterMarks, hubByName, clock);
        sites = new SiteConnections(
                config, topology, highWaterMarks, markExchange, siteId -> new SiteChannel(siteId, memory, clock));
        localReferences = new LocalReferences(config, database);
        references = new ReplicatedReferenceStore(
                config, topology, localReferences, databaseExecutor, sites, highWaterMarks, hubByName, clock);
        localReferences.restoreCopy(
                highWaterMarks.getMark(SiteLink.REFERENCE_SITE_ID).incarnation());
        gateway = new RemoteSiteGateway(config, topology, sites, highWaterMarks, references);
        prefetcher = new ReferencePrefetcher(references, sites, highWaterMarks, gateway::getMaxPlausibleVersion);
        ProjectionServer projections = new ProjectionServer(database, config.catalog(), databaseExecutor);

        handlers.restrictTo(sites::isSiteName)
                .register(LinkProtocol.REPLIES, sites::handleReplies)
                .register(LinkProtocol.REPORT_COMMIT, sites::handleCommitReport)
                .register(LinkProtocol.REPORT_SOURCE_HEALTH, sites.getSourceHealth()::addReport)
                .register(
                        LinkProtocol.READ_PROJECTION,
                        (request, _) -> projections.readProjection(localReferences.findCopy(), request));
        handlers.restrictTo(topology::isHub)
                .register(ReferenceProtocol.PING, (request, _) -> request)
                .register(HighWaterMarkExchange.GET_MARKS, (request, _) -> markExchange.getMarks(request))
                .register(ReferenceProtocol.READ_PAST, (request, _) -> references.servePastCopy(request))
                .register(ReferenceProtocol.READ_CHANGES, (request, _) -> references.serveChanges(request));
        handlers.restrictTo(topology::isCoordinator)
                .register(
                        ListSiteMarks.METHOD,
                        (request, _) -> new ListSiteMarks.Reply(highWaterMarks.selectMarks(request.siteIds())))
                .register(HubMethods.STORE_COPY_ORDER, (order, _) -> {
                    getCopyAdmission().storeOrder(order);
                    return Empty.INSTANCE;
                });
        handlers.addListener(sites);
        PeriodicTasks.scheduleTask(timer, sites::checkTimeouts, 0, TIMEOUT_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        RetryBackoff storeBackoff = new RetryBackoff(System::nanoTime);
        PeriodicTasks.scheduleTask(
                timer, () -> storeBackoff.runIfDue(localReferences::storeCopy), 1, 1, TimeUnit.SECONDS);
        PeriodicTasks.scheduleTask(timer, this::flushHighWaterMarks, 1, 1, TimeUnit.SECONDS);
        PeriodicTasks.scheduleTask(
                timer, () -> markExchange.copyPeerMarks(sites::refreshHighWaterMark), 1, 1, TimeUnit.SECONDS);
    }

    /** Starts to copy the reference tables as soon as site 0 or another hub has them. */
    public void prefetchReferences() {
        prefetcher.start();
    }

    public Optional<String> findUnreadyReason() {
        return prefetcher.findUnreadyReason();
    }

    public SiteGateway getGateway() {
        return gateway;
    }

    CopyAdmission getCopyAdmission() {
        return sites.getCopyAdmission();
    }

    public ReferenceStore getReferenceStore() {
        return references;
    }

    /** Sets the source of the id of the query log's catalog. Call it before the hub listens. */
    public void setLoggedCatalogId(Function<RpcConnection, CompletableFuture<CatalogSnapshot.Id>> supplier) {
        sites.setLoggedCatalogId(supplier);
    }

    @Override
    public void close() {
        prefetcher.stop();
        timer.close();
        sites.close();
        databaseExecutor.shutdown();
        localReferences.storeCopy();
        flushHighWaterMarks();
    }

    private void flushHighWaterMarks() {
        try {
            highWaterMarks.flush();
        } catch (IOException e) {
            LOG.warn("Cannot write the sites' high-water marks: {}", e.toString());
        }
    }
}
