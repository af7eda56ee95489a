package dev.carpool.hub.link;

import static dev.carpool.core.config.SiteLink.REFERENCE_SITE_ID;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.config.ClusterSettings;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.hub.link.ReferenceProtocol.PeerRequest;
import dev.carpool.hub.link.ReferenceProtocol.PeerResponse;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.link.SiteConnections.Confirmation;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistorySchema;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ReferenceLayout;
import dev.carpool.transport.protocol.ReferenceProjection;
import dev.carpool.transport.protocol.SiteRequest;
import dev.carpool.transport.protocol.TransferKey.ReferenceStamp;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCaller;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a hub's {@link ReferenceCopy} current. Every hub tries site 0's hubs in the same order, and only the first that
 * is connected to site 0 reads from it. So each change crosses that link once, without an election. A hub
 * that is slow to answer a ping is tried last.
 */
final class ReplicatedReferenceStore implements ReferenceStore {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedReferenceStore.class);
    private static final Duration PING_TIMEOUT = Duration.ofMillis(150);
    private static final Duration PEER_TIMEOUT = Duration.ofMinutes(10);
    private static final long PRUNE_INTERVAL_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final int MAX_CONFIRMATION_COUNT = 10_000;
    private static final int BOOTSTRAP_PEER_COUNT = 2;
    private static final long UNKNOWN_AGE = -1;

    /** How long queries wait for changes before they fall back on the copy. The update itself continues. */
    private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(5);

    /** The age reported for a version that site 0 did not confirm, and that omits a change. */
    private static final Duration UNCONFIRMED_AGE = Duration.ofDays(1);

    private final String hubName;
    private final Catalog catalog;
    private final Database database;
    private final HistorySchema schema;
    private final Executor databaseExecutor;
    private final SiteConnections sites;
    private final Function<String, ? extends RpcCaller> hubByName;
    private final LiveTopology topology;
    private final long historyMicros;
    private final ReferenceFiles files;
    private final Map<Long, CompletableFuture<Snapshot>> pendingOpens = new ConcurrentHashMap<>();
    private final ConcurrentNavigableMap<Long, Freshness> confirmations = new ConcurrentSkipListMap<>();

    /** Held while reading from peers, which never need it to answer. */
    private final ReentrantLock peerLock = new ReentrantLock();

    private final ReentrantLock siteLock = new ReentrantLock();
    private volatile @Nullable ReferenceCopy copy;
    private volatile boolean isSiteUnreachable;
    private volatile boolean hasTables;
    private @Nullable ReferenceCopy lastCreatedCopy;

    ReplicatedReferenceStore(
            NodeConfig config,
            LiveTopology topology,
            Database database,
            Executor databaseExecutor,
            SiteConnections sites,
            Function<String, ? extends RpcCaller> hubByName) {
        this.hubName = config.name();
        this.catalog = config.catalog();
        this.database = database;
        this.schema = new HistorySchema(database);
        this.databaseExecutor = databaseExecutor;
        this.sites = sites;
        this.hubByName = hubByName;
        this.historyMicros = TimeUnit.MICROSECONDS.convert(config.settings().get(ClusterSettings.REFERENCE_RETENTION));
        this.topology = topology;
        this.files = new ReferenceFiles(config.dataDirectory().resolve("reference"));
        catalog.subscribe(this::applyCatalog);
    }

    /** Loads the copy of an earlier process, unless the catalog or site 0's incarnation has changed since. */
    synchronized void restoreCopy(long latestIncarnation) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        List<ReferenceFiles.Part> parts = files.readParts();
        if (!hasTables || parts.isEmpty()) {
            return;
        }
        ReferenceFiles.Part first = parts.getFirst();
        ReferenceLayout layout = Objects.requireNonNull(first.report().layout());
        if (first.incarnation() >= latestIncarnation
                && layout.columnsDigest() == ReferenceLayout.computeDigest(snapshot)) {
            ReferenceCopy restored = new ReferenceCopy(
                    database,
                    schema,
                    snapshot,
                    layout,
                    first.incarnation(),
                    first.report().baseVersion());
            restored.restoreBaseChangeVersions(first.baseChangeVersions());
            parts.forEach(part -> restored.applyReport(part.report(), part.toVersion()));
            copy = restored;
            lastCreatedCopy = restored;
            LOG.info(
                    "Restored the reference tables: incarnation={}, version={}",
                    first.incarnation(),
                    restored.getToVersion());
        }
    }

    void storeCopy() {
        ReferenceCopy current = copy;
        try {
            if (current != null && hasTables) {
                files.storeCopy(current);
            }
        } catch (IOException | CarpoolException e) {
            LOG.warn("Cannot store the reference tables: {}", e.toString());
        }
    }

    /** Discards a copy with other columns. The next one has the same history, so what was derived from it stays valid. */
    private synchronized void applyCatalog(CatalogSnapshot snapshot) {
        ReferenceLayout layout = ReferenceLayout.of(snapshot, ColumnStates.EMPTY);
        ReferenceCopy current = copy;
        hasTables = !ReferenceLayout.getColumns(snapshot).isEmpty();
        if (!hasTables) {
            ReferenceCopy emptyCopy = new ReferenceCopy(database, schema, snapshot, layout, 0, 0);
            emptyCopy.applyReport(new ChangeReport(0, 0, 0, layout, List.of()), Long.MAX_VALUE);
            copy = emptyCopy;
        } else if (current != null && current.getLayout().columnsDigest() != layout.columnsDigest()) {
            copy = null;
        }
    }

    private List<String> getSourceHubs() {
        return !hasTables
                ? List.of()
                : topology.get().getHubsOfSite(REFERENCE_SITE_ID).stream()
                        .map(NodeAddress::name)
                        .toList();
    }

    @Nullable
    ReferenceCopy findCopy() {
        return copy;
    }

    @Override
    public CompletableFuture<ReferenceSnapshot> open(long version) {
        return openSnapshot(version, true).thenApply(snapshot -> snapshot);
    }

    /** Returns the stamp of a transfer that reads some projections, up to a version. */
    CompletableFuture<ReferenceStamp> createStamp(List<ReferenceProjection> projections, long version) {
        return openSnapshot(version, false)
                .thenApply(snapshot -> new ReferenceStamp(
                        snapshot.source().getIncarnation(),
                        projections.stream()
                                .map(projection -> {
                                    snapshot.checkReadable(Map.of(projection.table(), projection.columns()));
                                    return snapshot.source().getLastChangeVersion(projection, version);
                                })
                                .toList()));
    }

    PeerResponse serveChanges(PeerRequest request) {
        if (request.requiredVersion() != 0) {
            updateFromSite(request.requiredVersion());
        }
        ReferenceCopy current = copy;
        if (current == null || current.getIncarnation() < request.incarnation()) {
            return new PeerResponse(0, 0, new byte[0]);
        }
        long toVersion = current.getToVersion();
        Optional<Freshness> freshness = findFreshness(current, Math.min(request.requiredVersion(), toVersion));
        long ageMs = freshness
                .map(known -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - known.completeAtNanos()) + 1)
                .orElse(UNKNOWN_AGE);
        ChangeReport report = callOnDatabase(() -> current.exportReport(
                current.getIncarnation() == request.incarnation()
                                && current.getLayout().equals(request.layout())
                        ? request.fromVersion()
                        : 0,
                toVersion,
                freshness.map(Freshness::latestCommitVersion).orElse(0L),
                ageMs));
        return new PeerResponse(current.getIncarnation(), toVersion, report.encode(catalog, toVersion));
    }

    private CompletableFuture<Snapshot> openSnapshot(long version, boolean needsConfirmation) {
        if (needsConfirmation ? isConfirmed(version) : getToVersion() >= version) {
            return CompletableFuture.completedFuture(version).thenApply(this::createSnapshot);
        }
        CompletableFuture<Snapshot> opened = pendingOpens.computeIfAbsent(
                version,
                _ -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                updateFromHubs(version);
                                return createSnapshot(version);
                            } finally {
                                pendingOpens.remove(version);
                            }
                        },
                        Thread::startVirtualThread));
        if (copy == null) {
            return opened.copy();
        }
        return opened.copy()
                .orTimeout(UPDATE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyComposeAsync(
                        error -> {
                            if (!(error instanceof TimeoutException)) {
                                return CompletableFuture.failedFuture(error);
                            }
                            isSiteUnreachable = true;
                            return CompletableFuture.completedFuture(createSnapshot(version));
                        },
                        Thread::startVirtualThread);
    }

    private Snapshot createSnapshot(long version) {
        ReferenceCopy current = copy;
        if (current == null || current.getToVersion() < version) {
            throw new SitesUnavailableException(IntRanges.of(REFERENCE_SITE_ID), getToVersion());
        }
        if (version < current.getBaseVersion()) {
            throw new CarpoolException(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "Reference tables are held from base_version=%d, not at version=%d"
                            .formatted(current.getBaseVersion(), version));
        }
        // An earlier version omits at least as much, so its confirmation is a bound.
        Freshness freshness = findFreshness(current, version)
                .or(() -> Optional.ofNullable(confirmations.floorEntry(version)).map(Map.Entry::getValue))
                .orElse(new Freshness(System.nanoTime() - UNCONFIRMED_AGE.toNanos(), 0, IntRanges.EMPTY));
        IntRanges unreachableSites = isSiteUnreachable ? IntRanges.of(REFERENCE_SITE_ID) : IntRanges.EMPTY;
        return new Snapshot(
                current,
                version,
                new Freshness(freshness.completeAtNanos(), freshness.latestCommitVersion(), unreachableSites));
    }

    private long getToVersion() {
        ReferenceCopy current = copy;
        return current == null ? 0 : current.getToVersion();
    }

    private boolean isConfirmed(long version) {
        ReferenceCopy current = copy;
        return current != null
                && current.getToVersion() >= version
                && (version < current.getBaseVersion()
                        || findFreshness(current, version).isPresent());
    }

    /** A confirmation holds for every version that has the same reference rows. */
    private Optional<Freshness> findFreshness(ReferenceCopy current, long version) {
        if (!hasTables) {
            return Optional.of(new Freshness(System.nanoTime(), 0, IntRanges.EMPTY));
        }
        return Optional.ofNullable(confirmations.lowerEntry(current.getNextChangeVersion(version)))
                .filter(entry -> entry.getKey() >= version)
                .map(Map.Entry::getValue);
    }

    void updateFromHubs(long version) {
        peerLock.lock();
        try {
            Deque<String> hubs = new ArrayDeque<>(getSourceHubs());
            Set<String> deferredHubs = new HashSet<>();
            while (!hubs.isEmpty() && !isConfirmed(version)) {
                String hub = hubs.removeFirst();
                if (hub.equals(hubName)) {
                    updateFromSite(version);
                } else if (copy != null && !deferredHubs.contains(hub) && isSlow(hub)) {
                    // Changes are cheap to read twice, unlike the first copy.
                    deferredHubs.add(hub);
                    hubs.addLast(hub);
                } else {
                    updateFromPeer(hub, version);
                }
            }
            isSiteUnreachable = !isConfirmed(version);
        } finally {
            peerLock.unlock();
        }
    }

    /** Takes the copy, or a later one, from another hub, if one has it. Nothing crosses the link of site 0. */
    void copyFromPeers() {
        long heldVersion = getToVersion();
        getSourceHubs().stream()
                .filter(hub -> !hub.equals(hubName))
                .limit(BOOTSTRAP_PEER_COUNT)
                .forEach(hub -> {
                    if (getToVersion() <= heldVersion) {
                        updateFromPeer(hub, 0);
                    }
                });
    }

    private boolean isSlow(String hub) {
        return hubByName
                .apply(hub)
                .call(ReferenceProtocol.PING, Empty.INSTANCE, PING_TIMEOUT)
                .handle((_, error) -> error != null)
                .join();
    }

    private void updateFromSite(long version) {
        siteLock.lock();
        try {
            if (isConfirmed(version) || !sites.isConnected(REFERENCE_SITE_ID)) {
                return;
            }
            Confirmation confirmation = requestChanges(version)
                    .or(() -> {
                        // A hub without a copy, or with a very old one, takes the tables from the backbone if it can.
                        copyFromPeers();
                        return requestChanges(version);
                    })
                    .orElseGet(() -> sites.requestConfirmation(
                                    REFERENCE_SITE_ID, new SiteRequest.CopyReferenceTables(version), version)
                            .join());
            applyReport(confirmation.incarnation(), confirmation.report(), version);
            addConfirmation(version, confirmation.completeAtNanos(), confirmation.report());
            isSiteUnreachable = false;
        } catch (CompletionException e) {
            rethrowUnless(ErrorCode.CONNECTION_FAILURE, e);
        } finally {
            siteLock.unlock();
        }
    }

    /** Returns nothing if site 0's changes do not continue the copy. */
    private Optional<Confirmation> requestChanges(long version) {
        ReferenceCopy current = copy;
        if (current == null) {
            return Optional.empty();
        }
        SiteRequest request = new SiteRequest.Advance(
                Math.min(current.getToVersion(), version),
                version,
                ReferenceLayout.getColumns(current.getCatalog()),
                List.of());
        try {
            return Optional.of(sites.requestConfirmation(REFERENCE_SITE_ID, request, version)
                            .join())
                    .filter(confirmation -> confirmation.incarnation() == current.getIncarnation()
                            && current.getLayout().equals(confirmation.report().layout()));
        } catch (CompletionException e) {
            rethrowUnless(ErrorCode.SNAPSHOT_TOO_OLD, e);
            return Optional.empty();
        }
    }

    private void updateFromPeer(String hub, long requiredVersion) {
        ReferenceCopy current = copy;
        PeerRequest request = current == null
                ? new PeerRequest(0, null, 0, requiredVersion)
                : new PeerRequest(
                        current.getIncarnation(), current.getLayout(), current.getToVersion(), requiredVersion);
        long sentAtNanos = System.nanoTime();
        PeerResponse response;
        try {
            response = hubByName
                    .apply(hub)
                    .call(ReferenceProtocol.READ_CHANGES, request, PEER_TIMEOUT)
                    .join();
        } catch (CompletionException e) {
            rethrowUnless(ErrorCode.CONNECTION_FAILURE, e);
            return;
        }
        if (response.toVersion() != 0) {
            ChangeReport report = ChangeReport.decode(response.report(), catalog, response.toVersion());
            applyReport(response.incarnation(), report, response.toVersion());
            if (report.omittedAgeMs() != UNKNOWN_AGE) {
                long completeAtNanos = sentAtNanos - TimeUnit.MILLISECONDS.toNanos(report.omittedAgeMs());
                addConfirmation(Math.min(requiredVersion, response.toVersion()), completeAtNanos, report);
            }
        }
    }

    private void applyReport(long incarnation, ChangeReport report, long toVersion) {
        CompletableFuture.runAsync(() -> updateCopy(incarnation, report, toVersion), databaseExecutor)
                .join();
    }

    private synchronized void updateCopy(long incarnation, ChangeReport report, long toVersion) {
        ReferenceCopy current = copy;
        if (current != null
                && current.getIncarnation() == incarnation
                && report.baseVersion() == 0
                && current.getLayout().equals(report.layout())) {
            current.applyReport(report, toVersion);
            if (current.getToVersion() - current.getBaseVersion() > historyMicros + PRUNE_INTERVAL_MICROS) {
                current.pruneHistory(current.getToVersion() - historyMicros);
            }
            return;
        }
        boolean isNewer = current == null
                || incarnation > current.getIncarnation()
                || (incarnation == current.getIncarnation() && toVersion > current.getToVersion());
        CatalogSnapshot snapshot = catalog.getSnapshot();
        ReferenceLayout layout = Objects.requireNonNull(report.layout());
        if (report.baseVersion() == 0
                || !isNewer
                || layout.columnsDigest() != ReferenceLayout.computeDigest(snapshot)) {
            return;
        }
        // Cells that were computed from another incarnation must appear changed, and cannot be corrected by a diff.
        ReferenceCopy previous = lastCreatedCopy;
        long baseVersion = Math.max(
                report.baseVersion(),
                previous == null
                        ? 0
                        : previous.getIncarnation() == incarnation
                                ? previous.getBaseVersion()
                                : previous.getToVersion() + 1);
        ReferenceCopy created = new ReferenceCopy(database, schema, snapshot, layout, incarnation, baseVersion);
        created.applyReport(report, toVersion);
        confirmations.clear();
        copy = created;
        lastCreatedCopy = created;
        LOG.info("Copied the reference tables: incarnation={}, version={}", incarnation, toVersion);
        if (previous != null) {
            previous.getTables().forEach(schema::retireTable);
        }
    }

    private void addConfirmation(long version, long completeAtNanos, ChangeReport report) {
        confirmations.put(version, new Freshness(completeAtNanos, report.latestCommitVersion(), IntRanges.EMPTY));
        if (confirmations.size() > MAX_CONFIRMATION_COUNT) {
            confirmations.pollFirstEntry();
        }
    }

    private <T> T callOnDatabase(Supplier<T> function) {
        return CompletableFuture.supplyAsync(function, databaseExecutor).join();
    }

    private static void rethrowUnless(ErrorCode expectedCode, CompletionException error) {
        if (CarpoolException.from(error).getCode() != expectedCode) {
            throw error;
        }
    }

    private record Snapshot(ReferenceCopy source, long version, Freshness freshness) implements ReferenceSnapshot {
        @Override
        public String getRelationSql(String table) {
            return source.getTable(table).getSnapshotSql(version);
        }

        @Override
        public long getLastChangeVersion(String table, String column) {
            return source.getLastChangeVersion(table, column, version);
        }

        @Override
        public long getIncarnation() {
            return source.getIncarnation();
        }

        @Override
        public void checkReadable(Map<String, ? extends Collection<String>> columnsByTable) {
            source.getLayout().states().checkReadable(source.getCatalog(), REFERENCE_SITE_ID, columnsByTable, version);
        }

        @Override
        public Freshness getFreshness() {
            return freshness;
        }
    }
}
