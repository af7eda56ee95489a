package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.NodeStateFile;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.FindSiteCatalog;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.security.SignedState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a hub knows of the query log: evidence for coordinators whose log may have been lost or restored. */
public final class HubWitness implements ConnectionListener, AutoCloseable {
    public static final RpcMethod<Request, Reply> EXCHANGE =
            new RpcMethod<>(MethodId.EXCHANGE_COMMIT_MARK, Request.class, Reply.class, Priority.CONTROL);

    private static final Logger LOG = LoggerFactory.getLogger(HubWitness.class);
    /** Exceeds the longest backoff with which a running site connects. */
    private static final Duration SITE_CONNECTION_PERIOD = Duration.ofSeconds(4);

    private static final long WRITE_INTERVAL_MS = 100;

    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("commit-mark-writer").factory());
    private final NodeStateFile<Marks> file;
    private final LiveTopology topology;
    private final Catalog catalog;
    private final TlsFiles tls;
    private final SiteListRelay siteLists;
    private final CompletableFuture<Boolean> sitesConnected = new CompletableFuture<>();
    private final AtomicReference<Marks> highestMark;
    private final Map<Integer, UnlistedSite> unlistedSites = new ConcurrentHashMap<>();
    private final Map<RpcConnection, CatalogSnapshot> newerSiteCatalogs = new ConcurrentHashMap<>();
    /** A hub without a received topology usually belongs to a new cluster, so it waits for the first site only. */
    private final boolean isNew;

    private volatile boolean hasConnected;
    private Marks storedMark;
    private boolean hasWriteFailed;

    /**
     * The leader's latest entry, and its latest that changed a query, a view, the users, the nodes or the schema. The
     * entries between them can be lost without harm.
     */
    public record Marks(CommitMark lastEntry, CommitMark lastChange) {
        public static final Marks NONE = new Marks(CommitMark.NONE, CommitMark.NONE);

        public Marks max(Marks other) {
            return new Marks(lastEntry.max(other.lastEntry), lastChange.max(other.lastChange));
        }
    }

    /**
     * The leader's marks, or {@link Marks#NONE} from another coordinator, and the versions that the caller has.
     *
     * @param countedSites the sites that snapshots cover at topologyVersion; empty if the caller's log has another version
     */
    public record Request(Marks marks, long topologyVersion, long catalogVersion, IntRanges countedSites) {
        public Request(Marks marks, long topologyVersion, long catalogVersion) {
            this(marks, topologyVersion, catalogVersion, IntRanges.EMPTY);
        }
    }

    /**
     * The hub's marks, and its topology and catalog if they are newer than the caller's.
     *
     * @param uncountedSites set if a site has a list of the snapshots' sites that is newer than the caller's topology. It has
     *     that list's version, and those of its sites that the caller does not count.
     * @param isAwaitingSites whether the hub has restarted so recently that a running site may not have connected yet
     */
    public record Reply(
            Marks marks,
            LiveTopology.@Nullable Versioned newerTopology,
            @Nullable CatalogSnapshot newerCatalog,
            List<UnlistedSite> unlistedSites,
            LiveTopology.@Nullable Versioned uncountedSites,
            boolean isAwaitingSites) {}

    /** A running site that the hub does not list, although the site belongs to a later topology than the hub's. */
    public record UnlistedSite(long topologyVersion, SiteLink link, Map<String, Long> minNotBeforeByName) {}

    /** Create it before the listener that closes the connections of unlisted sites. */
    public HubWitness(NodeConfig config, LiveTopology topology, RpcHandlers handlers) {
        this.topology = topology;
        catalog = config.catalog();
        tls = config.tls();
        siteLists = new SiteListRelay(topology, tls);
        isNew = topology.getVersioned().version() == 0;
        file = new NodeStateFile<>(config, "commit-mark", Marks.class);
        storedMark = file.readIfIntact().orElse(Marks.NONE);
        highestMark = new AtomicReference<>(storedMark);
        handlers.addListener(this)
                .restrictTo(topology::isCoordinator)
                .register(EXCHANGE, (request, _) -> exchangeMark(request));
        FindSiteCatalog.register(
                handlers.restrictTo(topology::isCoordinator), () -> newerSiteCatalogs.values().stream());
        var _ = writer.scheduleWithFixedDelay(this::storeMark, 0, WRITE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Never lowers the mark: the caller may be a deposed leader. The reply does not wait for the disk. */
    public Reply exchangeMark(Request request) {
        LiveTopology.Versioned ownTopology = topology.getVersioned();
        CatalogSnapshot ownCatalog = catalog.getSnapshot();
        // Read first, so that a reply which ends the wait has everything that the sites reported during it.
        boolean isAwaitingSites = !sitesConnected.isDone() && (hasConnected || !isNew);
        siteLists.publishList(request.topologyVersion(), request.countedSites());
        return new Reply(
                highestMark.accumulateAndGet(request.marks(), Marks::max),
                ownTopology.version() > request.topologyVersion() ? ownTopology : null,
                ownCatalog.version() > request.catalogVersion() ? ownCatalog : null,
                unlistedSites.values().stream()
                        .filter(site -> site.topologyVersion() > request.topologyVersion())
                        .toList(),
                siteLists
                        .findNewerList(request.topologyVersion(), request.countedSites())
                        .orElse(null),
                isAwaitingSites);
    }

    /** A removed site has an older topology than the hub. One with a later topology was added after the hub's backup. */
    @Override
    public void onConnected(RpcConnection connection) {
        hasConnected = true;
        var _ = sitesConnected.completeOnTimeout(true, SITE_CONNECTION_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
        if (SiteLink.findSiteId(connection.getPeerName()).stream()
                .anyMatch(topology.get().getSiteIds()::contains)) {
            CompletableFuture<?> listRead = siteLists.addSite(connection);
            if (isNew) {
                var _ = listRead.thenRun(() -> sitesConnected.complete(true));
            }
            var _ = SignedState.CATALOG
                    .findNewerValue(connection, tls, catalog.getSnapshot().version())
                    .thenAccept(newer -> newerSiteCatalogs.compute(
                            connection, (_, _) -> connection.isOpen() ? newer.orElse(null) : null));
        }
        SiteLink.findSiteId(connection.getPeerName()).stream()
                .filter(siteId -> !topology.get().getSiteIds().contains(siteId))
                .forEach(siteId -> SignedState.TOPOLOGY
                        .findNewerValue(connection, tls, topology.getVersioned().version())
                        .thenAccept(newer -> newer.ifPresent(view -> view.topology()
                                .sites()
                                .forEach(link -> unlistedSites.put(
                                        siteId,
                                        new UnlistedSite(
                                                view.version(),
                                                link,
                                                view.topology().minNotBeforeByName())))))
                        .exceptionally(_ -> null)
                        .join());
    }

    @Override
    public void onDisconnected(RpcConnection connection) {
        newerSiteCatalogs.remove(connection);
        siteLists.removeSite(connection);
    }

    @Override
    public void close() {
        writer.execute(this::storeMark);
        writer.close();
    }

    private void storeMark() {
        Marks mark = Objects.requireNonNull(highestMark.get());
        try {
            if (!mark.equals(storedMark)) {
                file.write(mark);
                storedMark = mark;
                hasWriteFailed = false;
            }
        } catch (IOException e) {
            if (!hasWriteFailed) {
                LOG.warn("Cannot write {}; retrying: {}", file, e.toString());
            }
            hasWriteFailed = true;
        }
    }
}
