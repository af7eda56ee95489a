package dev.carpool.hub.link;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.ClusterStateSettings;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.protocol.CopyOrder;
import dev.carpool.protocol.CopyReport;
import dev.carpool.transport.protocol.ChangeReport.TableReport;
import dev.carpool.transport.protocol.CodedKey;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;
import dev.carpool.transport.protocol.ReferenceProjection;
import dev.carpool.transport.protocol.SiteRequest;
import dev.carpool.transport.protocol.TransferKey;
import dev.carpool.transport.protocol.TransferKey.ReferenceStamp;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Translates the gateway's calls into site requests, and their payloads into results. */
final class RemoteSiteGateway implements SiteGateway {
    private final Catalog catalog;
    private final SiteConnections sites;
    private final LiveTopology topology;
    private final HighWaterMarks marks;
    private final Duration maxClockSkew;
    private final ReplicatedReferenceStore references;
    private final Map<Integer, Long> countedIncarnations = new HashMap<>();
    private final KeyDictionaryCopies dictionaries = new KeyDictionaryCopies();
    private long recoveryCount;

    RemoteSiteGateway(
            NodeConfig config,
            LiveTopology topology,
            SiteConnections sites,
            HighWaterMarks marks,
            ReplicatedReferenceStore references) {
        this.catalog = config.catalog();
        this.maxClockSkew = config.settings().get(ClusterStateSettings.QUERY_MAX_CLOCK_SKEW);
        this.topology = topology;
        this.marks = marks;
        this.sites = sites;
        this.references = references;
    }

    @Override
    public Map<Integer, SourceHealth> getSourceHealth() {
        return sites.getSourceHealth().getReports();
    }

    @Override
    public IntRanges getConnectedSites() {
        return sites.getConnectedSites();
    }

    @Override
    public boolean isConnected(int siteId) {
        return sites.isConnected(siteId);
    }

    @Override
    public long getLatestCommitVersion() {
        long maxVersion = getMaxPlausibleVersion();
        return sites.getLatestCommitVersion() <= maxVersion
                ? sites.getLatestCommitVersion()
                : getCommitVersions(version -> version <= maxVersion).values().stream()
                        .reduce(0L, Math::max);
    }

    @Override
    public long getReferenceCommitVersion() {
        return marks.getMark(SiteLink.REFERENCE_SITE_ID).latestCommitVersion();
    }

    @Override
    public long getSiteClockMicros(IntRanges offlineSites) {
        return sites.getClocks().getLatestMicros(getConnectedSites().union(offlineSites), getMaxPlausibleVersion());
    }

    @Override
    public IntRanges getSilentSites() {
        return sites.getSilentSites();
    }

    @Override
    public IntRanges getSitesConfirmingClock() {
        return sites.getClocks()
                .selectSitesFrom(
                        getConnectedSites(),
                        ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().minus(maxClockSkew)));
    }

    @Override
    public long getLatestClosedVersion() {
        long maxVersion = getMaxPlausibleVersion();
        return topology.get().getSiteIds().stream()
                .mapToLong(siteId -> marks.getMark(siteId).closedVersion())
                .filter(version -> version <= maxVersion)
                .reduce(0, Math::max);
    }

    @Override
    public Map<Integer, Long> getFutureCommitVersions() {
        long maxVersion = getMaxPlausibleVersion();
        return sites.getLatestCommitVersion() <= maxVersion
                ? Map.of()
                : getCommitVersions(version -> version > maxVersion);
    }

    @Override
    public CopyReport reportCopies(CopyOrder.Revision expectedRevision) {
        return sites.getCopyAdmission().createReport(expectedRevision);
    }

    @Override
    public boolean hasClosedVersion(int siteId, long incarnation) {
        return marks.selectMarks(IntRanges.of(siteId)).values().stream()
                .flatMap(marksBySite -> marksBySite.values().stream())
                .anyMatch(mark -> mark.incarnation() == incarnation && mark.closedVersion() > 0);
    }

    @Override
    public long getIncarnation(int siteId) {
        return marks.getMark(siteId).incarnation();
    }

    @Override
    public synchronized long countRecoveries() {
        topology.get().getSiteIds().stream().forEach(siteId -> {
            long incarnation = getIncarnation(siteId);
            Long previous = countedIncarnations.put(siteId, incarnation);
            recoveryCount += previous != null && previous != 0 && previous != incarnation ? 1 : 0;
        });
        return recoveryCount;
    }

    @Override
    public Map<Integer, Map<String, TableStatistics>> getStatistics() {
        return sites.getStatistics();
    }

    @Override
    public CompletableFuture<SiteAdvance> advance(
            int siteId,
            long fromVersion,
            long toVersion,
            Map<String, List<String>> changeColumns,
            List<Long> queryIds,
            LongPredicate shouldDownload) {
        if (fromVersion > toVersion) {
            throw new IllegalArgumentException(
                    "fromVersion=%d is after toVersion=%d".formatted(fromVersion, toVersion));
        }
        // The intern tables keep the map, so it must not change.
        Map<String, List<String>> columns = new TreeMap<>();
        changeColumns.forEach((table, names) -> columns.put(table, List.copyOf(names)));
        SiteRequest request = new SiteRequest.Advance(fromVersion, toVersion, columns, List.copyOf(queryIds));
        CompletableFuture<SiteConnections.ConfirmedReport> confirmed =
                sites.requestConfirmation(siteId, request, toVersion, shouldDownload);
        CompletableFuture<SiteAdvance> result = confirmed.thenApply(confirmation -> new SiteAdvance(
                confirmation.incarnation(),
                confirmation.report().latestCommitVersion(),
                confirmation.completeAtNanos(),
                confirmation.report().tables().stream()
                        .collect(Collectors.toMap(
                                TableReport::table, table -> new TableChanges(table.dates(), table.chunks()))),
                confirmation.report().merges()));
        var _ = result.whenComplete((_, _) -> confirmed.cancel(false));
        return result;
    }

    @Override
    public CompletableFuture<Transfer> fetchColumns(int siteId, ColumnRequest request, List<Long> queryIds) {
        return sites.submitRequest(
                siteId,
                new SiteRequest.FetchColumns(request, List.copyOf(queryIds)),
                RemoteSiteGateway::decodeTransfer);
    }

    /** The site computes equal requests once, with the priority of the most urgent. */
    @Override
    public CompletableFuture<?> prioritizeColumns(int siteId, ColumnRequest request, List<Long> queryIds) {
        return sites.submitRequest(
                siteId, new SiteRequest.FetchColumns(request, List.copyOf(queryIds)), _ -> false, _ -> true);
    }

    @Override
    public CompletableFuture<ColumnCosts> getColumnCosts(int siteId, String table) {
        return sites.submitRequest(
                siteId, new SiteRequest.GetColumnCosts(table), response -> ColumnCosts.decode(response.payload()));
    }

    @Override
    public CompletableFuture<Transfer> fetch(
            int siteId,
            AggregateDefinition definition,
            IntRanges dates,
            long fromVersion,
            long toVersion,
            List<Long> queryIds,
            LongPredicate shouldDownload) {
        List<Long> chargedQueryIds = List.copyOf(queryIds);
        List<ReferenceProjection> projections = ReferenceProjection.findAll(definition, catalog);
        CompletableFuture<ReferenceStamp> stamped = projections.isEmpty()
                ? CompletableFuture.completedFuture(ReferenceStamp.NONE)
                : references.createStamp(projections, Math.max(fromVersion, toVersion));
        CompletableFuture<Transfer> result = new CompletableFuture<>();
        WorkOwner owner = WorkOwner.getCurrent();
        var _ = stamped.thenCompose(stamp -> {
                    SiteRequest.Fetch fetch = new SiteRequest.Fetch(
                            new TransferKey(definition, dates, fromVersion, toVersion, stamp), chargedQueryIds);
                    CompletableFuture<Transfer> submitted = owner.call(() ->
                            sites.submitRequest(siteId, fetch, shouldDownload, RemoteSiteGateway::decodeTransfer));
                    var _ = result.whenComplete((_, _) -> submitted.cancel(false));
                    return submitted.thenCompose(transfer -> addKeyValues(siteId, fetch, transfer));
                })
                .handle((transfer, error) ->
                        error == null ? result.complete(transfer) : result.completeExceptionally(error));
        return result;
    }

    long getMaxPlausibleVersion() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().plus(maxClockSkew));
    }

    private Map<Integer, Long> getCommitVersions(LongPredicate filter) {
        Map<Integer, Long> versions = new TreeMap<>();
        topology.get().getSiteIds().stream()
                .forEach(siteId -> versions.put(siteId, marks.getMark(siteId).latestCommitVersion()));
        versions.values().removeIf(version -> !filter.test(version));
        return versions;
    }

    private CompletableFuture<Transfer> addKeyValues(int siteId, SiteRequest.Fetch fetch, Transfer transfer) {
        return CodedKey.findHeader(transfer.chunks())
                .map(header -> CompletableFuture.supplyAsync(
                        () -> dictionaries.addValues(
                                siteId,
                                transfer,
                                header,
                                fetch,
                                request -> sites.submitRequest(siteId, request, RemoteSiteGateway::decodeTransfer)),
                        Thread::startVirtualThread))
                .orElse(CompletableFuture.completedFuture(transfer));
    }

    private static Transfer decodeTransfer(PendingRequest.Response response) {
        return new Transfer(response.incarnation(), response.readChunks());
    }
}
