package dev.carpool.hub.link;

import static dev.carpool.core.config.SiteLink.REFERENCE_SITE_ID;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.hub.link.ReferenceProtocol.PastRequest;
import dev.carpool.hub.link.ReferenceProtocol.PastResponse;
import dev.carpool.hub.link.ReferenceProtocol.PeerRequest;
import dev.carpool.hub.link.ReferenceProtocol.PeerResponse;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.link.SiteConnections.ConfirmedReport;
import dev.carpool.storage.EvaluationErrors;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ReferenceLayout;
import dev.carpool.transport.protocol.ReferenceProjection;
import dev.carpool.transport.protocol.SiteRequest;
import dev.carpool.transport.protocol.TransferKey.ReferenceStamp;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCaller;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps a hub's {@link LocalReferences} current. Every hub tries site 0's hubs in the same order, and only the first that
 * is connected to site 0 reads from it. So each change crosses that link once, without an election. A hub
 * that is slow to answer a ping is tried last.
 */
final class ReplicatedReferenceStore implements ReferenceStore {
    private static final Duration PING_TIMEOUT = Duration.ofMillis(150);
    private static final Duration PEER_TIMEOUT = Duration.ofMinutes(10);
    private static final int BOOTSTRAP_PEER_COUNT = 2;
    private static final long UNKNOWN_AGE = -1;

    /** How long queries wait for changes before they fall back on the copy. The update itself continues. */
    private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(5);

    /** How much longer they wait if the copy has their version, but not its age. An outage of under 20 s gives no stale answer. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(15);

    private final String hubName;
    private final Catalog catalog;
    private final LocalReferences local;
    private final PastReferences past;
    private final Executor databaseExecutor;
    private final SiteConnections sites;
    private final HighWaterMarks marks;
    private final TimeoutClock clock;
    private final Function<String, ? extends RpcCaller> hubByName;
    private final LiveTopology topology;

    /** Peers never need it to answer, so two hubs can read from each other. */
    private final VersionUpdateQueue updates = new VersionUpdateQueue(this::updateFromHubs);

    private final ReentrantLock siteLock = new ReentrantLock();
    private volatile boolean isSiteUnreachable;

    ReplicatedReferenceStore(
            NodeConfig config,
            LiveTopology topology,
            LocalReferences local,
            Executor databaseExecutor,
            SiteConnections sites,
            HighWaterMarks marks,
            Function<String, ? extends RpcCaller> hubByName,
            TimeoutClock clock) {
        this.clock = clock;
        this.hubName = config.name();
        this.catalog = config.catalog();
        this.databaseExecutor = databaseExecutor;
        this.sites = sites;
        this.marks = marks;
        this.hubByName = hubByName;
        this.topology = topology;
        this.local = local;
        this.past = new PastReferences(
                local,
                databaseExecutor,
                () -> getSourceHubs().stream()
                        .filter(hub -> !hub.equals(hubName))
                        .<RpcCaller>map(hubByName)
                        .toList());
    }

    boolean hasCopy() {
        return local.findCopy() != null;
    }

    private List<String> getSourceHubs() {
        return !local.hasTables()
                ? List.of()
                : topology.get().getHubsOfSite(REFERENCE_SITE_ID).stream()
                        .map(NodeAddress::name)
                        .toList();
    }

    @Override
    public CompletableFuture<ReferenceSnapshot> open(long version) {
        return openSnapshot(version, true).thenApply(snapshot -> {
            snapshot.source().getMerges().checkReadable(REFERENCE_SITE_ID, version);
            return snapshot;
        });
    }

    @Override
    public Optional<ReferenceSnapshot> findHeldSnapshot(long version) {
        try {
            Snapshot snapshot = createSnapshot(version);
            snapshot.source().getMerges().checkReadable(REFERENCE_SITE_ID, version);
            return Optional.of(snapshot);
        } catch (CarpoolException e) {
            return Optional.empty();
        }
    }

    @Override
    public void holdVersion(long version) {
        local.holdVersion(version);
    }

    @Override
    public long getHeadVersion() {
        return local.getToVersion();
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
        ReferenceCopy current = local.findCopy();
        if (current == null || current.getIncarnation() < request.incarnation()) {
            return new PeerResponse(0, 0, new byte[0]);
        }
        long toVersion = current.getToVersion();
        Optional<Freshness> freshness = local.findFreshness(current, Math.min(request.requiredVersion(), toVersion));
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

    PastResponse servePastCopy(PastRequest request) {
        return callOnDatabase(() -> past.exportCopy(request));
    }

    private CompletableFuture<Snapshot> openSnapshot(long version, boolean needsConfirmation) {
        return openOwnSnapshot(version, needsConfirmation).exceptionallyCompose(error -> {
            ReferenceCopy current = local.findCopy();
            return current == null || version >= current.getBaseVersion()
                    ? CompletableFuture.failedFuture(error)
                    : past.openCopy(current, version)
                            .thenApply(found -> found.map(copy -> new Snapshot(copy.copy(), version, copy.freshness()))
                                    .orElseThrow(() -> CarpoolException.from(error)));
        });
    }

    private CompletableFuture<Snapshot> openOwnSnapshot(long version, boolean needsConfirmation) {
        local.observeIncarnation(marks.getMark(REFERENCE_SITE_ID).incarnation());
        if (needsConfirmation ? local.isConfirmed(version) : local.getToVersion() >= version) {
            return CompletableFuture.completedFuture(version).thenApply(this::createSnapshot);
        }
        CompletableFuture<Long> updated = updates.requestUpdate(version);
        if (local.findCopy() == null) {
            return updated.thenApply(this::createSnapshot);
        }
        return clock.addExtensibleTimeout(updated, UPDATE_TIMEOUT)
                .exceptionallyCompose(error ->
                        error instanceof TimeoutException && needsConfirmation && lacksOnlyConfirmation(version)
                                ? clock.addTimeout(updates.requestUpdate(version), CONFIRMATION_TIMEOUT)
                                : CompletableFuture.failedFuture(error))
                .exceptionallyCompose(error -> {
                    if (!(error instanceof TimeoutException || error.getCause() instanceof TimeoutException)) {
                        return CompletableFuture.failedFuture(error);
                    }
                    if (!local.isConfirmed(version)) {
                        isSiteUnreachable = true;
                    }
                    return CompletableFuture.completedFuture(version);
                })
                .thenApply(this::createSnapshot);
    }

    /** Such a version has only the age of an earlier one, which after a restart can be any past version that a query has read. */
    private boolean lacksOnlyConfirmation(long version) {
        ReferenceCopy current = local.findCopy();
        return current != null
                && current.getToVersion() >= version
                && local.findFreshness(current, version).isEmpty();
    }

    private Snapshot createSnapshot(long version) {
        ReferenceCopy current = local.findCopy();
        if (current == null || current.getToVersion() < version) {
            throw new SitesUnavailableException(IntRanges.of(REFERENCE_SITE_ID), local.getToVersion());
        }
        if (version < current.getBaseVersion()) {
            throw new CarpoolException(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "Reference tables are held from base_version=%d, not at version=%d"
                            .formatted(current.getBaseVersion(), version));
        }
        Freshness freshness = local.getFreshnessBound(current, version);
        IntRanges unreachableSites = isSiteUnreachable ? IntRanges.of(REFERENCE_SITE_ID) : IntRanges.EMPTY;
        return new Snapshot(current, version, freshness.addUnreachableSites(unreachableSites));
    }

    /** Blocks until the update to {@code version} has ended, however long it takes. */
    void awaitUpdate(long version) {
        updates.requestUpdate(version).join();
    }

    private void updateFromHubs(long version) {
        Deque<String> hubs = new ArrayDeque<>(getSourceHubs());
        Set<String> deferredHubs = new HashSet<>();
        while (!hubs.isEmpty() && !local.isConfirmed(version)) {
            String hub = hubs.removeFirst();
            if (hub.equals(hubName)) {
                updateFromSite(version);
            } else if (local.findCopy() != null && !deferredHubs.contains(hub) && isSlow(hub)) {
                // Changes are cheap to read twice, unlike the first copy.
                deferredHubs.add(hub);
                hubs.addLast(hub);
            } else {
                updateFromPeer(hub, version);
            }
        }
        isSiteUnreachable = !local.isConfirmed(version);
    }

    /** Takes the copy, or a later one, from another hub, if one has it. Nothing crosses the link of site 0. */
    void copyFromPeers() {
        long heldVersion = local.getToVersion();
        getSourceHubs().stream()
                .filter(hub -> !hub.equals(hubName))
                .limit(BOOTSTRAP_PEER_COUNT)
                .forEach(hub -> {
                    if (local.getToVersion() <= heldVersion) {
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
            if (local.isConfirmed(version) || !sites.isConnected(REFERENCE_SITE_ID)) {
                return;
            }
            ConfirmedReport confirmation = requestChanges(version)
                    .or(() -> {
                        // A hub without a copy, or with a very old one, takes the tables from the backbone if it can.
                        copyFromPeers();
                        return requestChanges(version);
                    })
                    .orElseGet(() -> sites.requestConfirmation(
                                    REFERENCE_SITE_ID,
                                    new SiteRequest.CopyReferenceTables(version, ReferenceCopy.MAX_TRANSFER_BYTES),
                                    version)
                            .join());
            applyReport(confirmation.incarnation(), confirmation.report(), version);
            local.addConfirmation(version, confirmation.completeAtNanos(), confirmation.report());
            isSiteUnreachable = false;
        } catch (CompletionException e) {
            rethrowUnless(ErrorCode.CONNECTION_FAILURE, e);
        } finally {
            siteLock.unlock();
        }
    }

    /** Returns nothing if site 0's changes do not continue the copy. */
    private Optional<ConfirmedReport> requestChanges(long version) {
        ReferenceCopy current = local.findCopy();
        if (current == null) {
            return Optional.empty();
        }
        SiteRequest request = new SiteRequest.Advance(
                Math.min(current.getToVersion(), version),
                version,
                ReferenceLayout.getColumns(current.getCatalog()),
                List.of());
        try {
            return Optional.of(sites.requestConfirmation(
                                    REFERENCE_SITE_ID,
                                    request,
                                    version,
                                    byteCount -> byteCount <= ReferenceCopy.MAX_TRANSFER_BYTES)
                            .join())
                    .filter(confirmation -> confirmation.incarnation() == current.getIncarnation()
                            && current.getLayout().equals(confirmation.report().layout()));
        } catch (CompletionException e) {
            // A new copy replaces changes that are too many for the memory of site 0 or of this hub.
            CarpoolException error = CarpoolException.from(e);
            if (!(error instanceof TransferDeclinedException) && !EvaluationErrors.dependsOnInput(error)) {
                rethrowUnless(ErrorCode.SNAPSHOT_TOO_OLD, e);
            }
            return Optional.empty();
        }
    }

    private void updateFromPeer(String hub, long requiredVersion) {
        ReferenceCopy current = local.findCopy();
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
                local.addConfirmation(Math.min(requiredVersion, response.toVersion()), completeAtNanos, report);
            }
        }
    }

    private void applyReport(long incarnation, ChangeReport report, long toVersion) {
        CompletableFuture.runAsync(() -> local.updateCopy(incarnation, report, toVersion), databaseExecutor)
                .join();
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
            source.checkFollowed(columnsByTable.keySet(), version);
        }

        @Override
        public Freshness getFreshness() {
            return freshness;
        }
    }
}
