package dev.carpool.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.NodeStateFile;
import dev.carpool.core.config.RestoreDetector;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.SiteRestore;
import dev.carpool.transport.PeriodicTasks;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.FindSiteCatalog;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a hub knows of the query log: evidence for coordinators whose log may have been lost or restored. */
public final class CommitIndexStore implements ConnectionListener, AutoCloseable {
    public static final RpcMethod<Request, Reply> EXCHANGE =
            new RpcMethod<>(MethodId.EXCHANGE_COMMIT_MARK, Request.class, Reply.class, Priority.CONTROL);

    private static final Logger LOG = LoggerFactory.getLogger(CommitIndexStore.class);
    /** Exceeds the longest backoff with which a running site connects. */
    private static final Duration SITE_CONNECTION_PERIOD = Duration.ofSeconds(4);

    private static final long WRITE_INTERVAL_MS = 100;

    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("commit-mark-writer").factory());
    private final NodeStateFile<Marks> file;
    private final LiveTopology topology;
    private final Catalog catalog;
    private final ChangeRelay changeRelay;
    private final NodeStateFile<StoredChange> changeFile;
    private final RestoreDetector restoreDetector;
    private final CompletableFuture<Boolean> sitesConnected = new CompletableFuture<>();
    private final AtomicReference<Marks> highestMark;

    /** A hub without a received topology usually belongs to a new cluster, so it waits for the first site only. */
    private final boolean isNew;

    private final AtomicReference<CompletableFuture<CatalogSnapshot.Id>> nextLoggedCatalogId =
            new AtomicReference<>(new CompletableFuture<>());

    private volatile boolean hasConnected;

    /** Set from a restored start until a leader that serves has published its change. */
    private volatile boolean isRestored;

    private volatile StoredChange latestChange;
    private StoredChange storedChange;
    private boolean isStampRestored;
    private Marks storedMark;
    private boolean hasWriteFailed;

    /** A {@link ChangeId}, and the id of the log's catalog at that change. The latter is null if unknown. */
    record StoredChange(long version, long nonce, CatalogSnapshot.@Nullable Id catalogId) {}

    /** The catalog that the log had at a change. A node's own catalog may be one that a restore has undone. */
    public record LoggedCatalog(long changeVersion, CatalogSnapshot.Id id) {}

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
     * @param publication null unless the caller leads a cluster that serves
     */
    public record Request(
            Marks marks,
            long topologyVersion,
            long catalogVersion,
            @Nullable Publication publication) {
        public Request(Marks marks, long topologyVersion, long catalogVersion) {
            this(marks, topologyVersion, catalogVersion, null);
        }
    }

    /**
     * The log's latest change, which replaces each of coveredChanges at the hub and at its sites.
     *
     * @param catalogId that of the log's catalog; null before the first
     * @param coveredChanges the reported changes that the log has, or has superseded
     * @param unreportedSites the sites that have not reported since a restore was confirmed
     * @param confirmedRestores their restores that the confirmation covers
     */
    public record Publication(
            ChangeId latestChange,
            CatalogSnapshot.@Nullable Id catalogId,
            Set<ChangeId> coveredChanges,
            IntRanges unreportedSites,
            Set<SiteRestore> confirmedRestores) {}

    /** The sites that are connected to a hub, and their restores that await a confirmation. */
    public record SiteReports(IntRanges connectedSites, Set<SiteRestore> restores) {
        public static final SiteReports NONE = new SiteReports(IntRanges.EMPTY, Set.of());
    }

    /**
     * The hub's marks and latest change, and its topology and catalog if they are newer than the caller's.
     *
     * @param uncheckedChangesBySite by site name, the signed changes that no publication has covered
     * @param loggedCatalogs the known ones of the hub's change and of uncheckedChangesBySite
     * @param currentSites while a site is unreported, the sites that have the hub's change and no later catalog
     * @param isAwaitingSites whether the hub has restarted so recently that a running site may not have connected yet
     * @param isRestored whether the hub's own state comes from a backup
     */
    public record Reply(
            Marks marks,
            ChangeId change,
            LiveTopology.@Nullable Versioned newerTopology,
            @Nullable CatalogSnapshot newerCatalog,
            Map<String, ChangeId> uncheckedChangesBySite,
            Set<LoggedCatalog> loggedCatalogs,
            IntRanges currentSites,
            SiteReports siteReports,
            boolean isAwaitingSites,
            boolean isRestored) {}

    /** Create it before the listener that closes the connections of unlisted sites. */
    public CommitIndexStore(NodeConfig config, LiveTopology topology, RpcHandlers handlers) {
        this.topology = topology;
        catalog = config.catalog();
        changeRelay = new ChangeRelay(config);
        restoreDetector = new RestoreDetector(config.bootstrapMarker());
        restoreDetector.renewStamp();
        isStampRestored = restoreDetector.isRestored();
        isRestored = isStampRestored;
        changeFile = new NodeStateFile<>(config, "change", StoredChange.class);
        storedChange = changeFile
                .readIfIntact()
                .orElse(new StoredChange(topology.getVersioned().version(), 0, null));
        latestChange = storedChange;
        isNew = topology.getVersioned().version() == 0;
        file = new NodeStateFile<>(config, "commit-mark", Marks.class);
        storedMark = file.readIfIntact().orElse(Marks.NONE);
        highestMark = new AtomicReference<>(storedMark);
        handlers.addListener(this)
                .restrictTo(topology::isCoordinator)
                .register(EXCHANGE, (request, _) -> exchangeMark(request));
        FindSiteCatalog.register(
                handlers.restrictTo(topology::isCoordinator), () -> changeRelay.getSiteCatalogs().stream());
        PeriodicTasks.scheduleTask(writer, this::storeState, 0, WRITE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Never lowers the mark: the caller may be a deposed leader. The reply does not wait for the disk. */
    public Reply exchangeMark(Request request) {
        LiveTopology.Versioned ownTopology = topology.getVersioned();
        CatalogSnapshot ownCatalog = catalog.getSnapshot();
        // Read first, so that a reply which ends the wait has everything that the sites reported during it.
        boolean isAwaitingSites = !sitesConnected.isDone() && (hasConnected || !isNew);
        Marks marks = highestMark.accumulateAndGet(request.marks(), Marks::max);
        Publication publication = request.publication();
        if (publication != null) {
            applyPublication(publication);
            if (publication.catalogId() != null) {
                Objects.requireNonNull(nextLoggedCatalogId.getAndSet(new CompletableFuture<>()))
                        .complete(publication.catalogId());
            }
        }
        ChangeId change = getLatestChange();
        StoredChange published = latestChange;
        Stream<LoggedCatalog> publishedCatalog =
                Stream.ofNullable(published.catalogId()).map(id -> new LoggedCatalog(published.version(), id));
        return new Reply(
                marks,
                change,
                ownTopology.version() > request.topologyVersion() ? ownTopology : null,
                ownCatalog.version() > request.catalogVersion() ? ownCatalog : null,
                changeRelay.getUncheckedChanges(),
                Stream.concat(publishedCatalog, changeRelay.streamUncheckedCatalogs())
                        .collect(Collectors.toSet()),
                publication == null || publication.unreportedSites().isEmpty()
                        ? IntRanges.EMPTY
                        : changeRelay.getCurrentSites(change.version()),
                changeRelay.getSiteReports(),
                isAwaitingSites,
                isRestored);
    }

    /**
     * Returns the id of the log's catalog, as the leader next reports it after it has found the site's change in its log.
     * This hub's catalog, or that of a log which lacks the change, may be one that a restore has undone.
     */
    public CompletableFuture<CatalogSnapshot.Id> awaitLoggedCatalogId(RpcConnection site) {
        return Objects.requireNonNull(nextLoggedCatalogId.get()).thenCompose(id -> {
            if (changeRelay.isChecked(site)) {
                return CompletableFuture.completedFuture(id);
            }
            return site.isOpen()
                    ? awaitLoggedCatalogId(site)
                    : CompletableFuture.failedFuture(new CarpoolException(
                            ErrorCode.CONNECTION_FAILURE, site.getPeerName() + " has disconnected"));
        });
    }

    /** Reads a site's signed state. It waits for that of an unlisted site, whose connection the next listener closes. */
    @Override
    public void onConnected(RpcConnection connection) {
        hasConnected = true;
        var _ = sitesConnected.completeOnTimeout(true, SITE_CONNECTION_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
        SiteLink.findSiteId(connection.getPeerName()).ifPresent(siteId -> {
            CompletableFuture<?> stateRead = changeRelay.addSite(siteId, connection);
            if (!topology.get().getSiteIds().contains(siteId)) {
                stateRead.exceptionally(_ -> null).join();
            } else if (isNew) {
                var _ = stateRead.thenRun(() -> sitesConnected.complete(true));
            }
        });
    }

    @Override
    public void onDisconnected(RpcConnection connection) {
        changeRelay.removeSite(connection);
    }

    @Override
    public void close() {
        writer.execute(this::storeState);
        writer.close();
        restoreDetector.renewStamp();
    }

    /** Returns the published change, or only the topology's version if that has arrived first. */
    private ChangeId getLatestChange() {
        StoredChange change = latestChange;
        long topologyVersion = topology.getVersioned().version();
        return topologyVersion > change.version()
                ? new ChangeId(topologyVersion, 0)
                : new ChangeId(change.version(), change.nonce());
    }

    /** Waits for the topology of the change, since a recovery takes over the topology of a hub that has the newest change. */
    private synchronized void applyPublication(Publication publication) {
        if (topology.getVersioned().version() >= publication.latestChange().version()
                && publication.coveredChanges().contains(getLatestChange())) {
            ChangeId change = publication.latestChange();
            latestChange = new StoredChange(change.version(), change.nonce(), publication.catalogId());
            isRestored = false;
            changeRelay.publishChange(publication);
        }
    }

    private void storeState() {
        boolean isConfirmed = !isRestored;
        Marks mark = Objects.requireNonNull(highestMark.get());
        StoredChange change = latestChange;
        try {
            if (!mark.equals(storedMark)) {
                file.write(mark);
                storedMark = mark;
            }
            if (!change.equals(storedChange)) {
                changeFile.write(change);
                storedChange = change;
            }
            if (isStampRestored && isConfirmed) {
                restoreDetector.confirmState();
                isStampRestored = false;
            }
            hasWriteFailed = false;
        } catch (IOException | CarpoolException e) {
            if (!hasWriteFailed) {
                LOG.warn("Cannot write {}; retrying: {}", file, e.toString());
            }
            hasWriteFailed = true;
        }
    }
}
