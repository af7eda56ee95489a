package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.protocol.CopyOrder;
import dev.carpool.protocol.CopyReport;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/** A gateway that records the sites' confirmations, for the status page, and the time that they take to reply. */
public final class ObservedSiteGateway implements SiteGateway {
    private final SiteGateway delegate;
    private final Map<Integer, Long> completeAtNanos = new ConcurrentHashMap<>();
    private final Map<Integer, BusyTime> busyTimes = new ConcurrentHashMap<>();
    private final LongSupplier nanoClock;

    /** A site's unanswered requests at an instant, and the total time before it during which there was one. */
    private record BusyTime(int requestCount, long totalNanos, long updatedAtNanos) {
        static final BusyTime ZERO = new BusyTime(0, 0, 0);

        long getTotalNanos(long nowNanos) {
            return totalNanos + (requestCount == 0 ? 0 : nowNanos - updatedAtNanos);
        }
    }

    public ObservedSiteGateway(SiteGateway delegate, LongSupplier nanoClock) {
        this.delegate = delegate;
        this.nanoClock = nanoClock;
    }

    @Override
    public long getBusyNanos(int siteId) {
        return busyTimes.getOrDefault(siteId, BusyTime.ZERO).getTotalNanos(nanoClock.getAsLong());
    }

    @Override
    public Map<Integer, SourceHealth> getSourceHealth() {
        return delegate.getSourceHealth();
    }

    @Override
    public IntRanges getConnectedSites() {
        return delegate.getConnectedSites();
    }

    @Override
    public boolean isConnected(int siteId) {
        return delegate.isConnected(siteId);
    }

    @Override
    public Map<Integer, Map<String, TableStatistics>> getStatistics() {
        return delegate.getStatistics();
    }

    @Override
    public CompletableFuture<SiteAdvance> advance(
            int siteId,
            long fromVersion,
            long toVersion,
            Map<String, List<String>> changeColumns,
            List<Long> queryIds,
            LongPredicate shouldDownload) {
        CompletableFuture<SiteAdvance> future =
                delegate.advance(siteId, fromVersion, toVersion, changeColumns, queryIds, shouldDownload);
        var _ = future.thenAccept(advance -> recordConfirmation(siteId, advance.completeAtNanos()));
        return observeRequest(siteId, future);
    }

    @Override
    public CompletableFuture<Transfer> fetchColumns(int siteId, ColumnRequest request, List<Long> queryIds) {
        CompletableFuture<Transfer> future = delegate.fetchColumns(siteId, request, queryIds);
        return queryIds.isEmpty() ? future : observeRequest(siteId, future);
    }

    @Override
    public CompletableFuture<?> prioritizeColumns(int siteId, ColumnRequest request, List<Long> queryIds) {
        return observeRequest(siteId, delegate.prioritizeColumns(siteId, request, queryIds));
    }

    @Override
    public CompletableFuture<ColumnCosts> getColumnCosts(int siteId, String table) {
        return observeRequest(siteId, delegate.getColumnCosts(siteId, table));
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
        return observeRequest(
                siteId, delegate.fetch(siteId, definition, dates, fromVersion, toVersion, queryIds, shouldDownload));
    }

    /** Returns a store that also records the confirmations of site 0, which do not pass through this gateway. */
    public ReferenceStore observeReferences(ReferenceStore references) {
        return new ReferenceStore() {
            @Override
            public CompletableFuture<ReferenceSnapshot> open(long version) {
                CompletableFuture<ReferenceSnapshot> future = references.open(version);
                var _ = future.thenAccept(snapshot -> recordConfirmation(
                        SiteLink.REFERENCE_SITE_ID, snapshot.getFreshness().completeAtNanos()));
                return future;
            }

            @Override
            public Optional<ReferenceSnapshot> findHeldSnapshot(long version) {
                return references.findHeldSnapshot(version);
            }

            @Override
            public long getHeadVersion() {
                return references.getHeadVersion();
            }
        };
    }

    /** Closes the first version, which every site has closed already. */
    CompletableFuture<SiteAdvance> probeSite(int siteId) {
        return delegate.advance(siteId, 1, 1, Map.of(), List.of());
    }

    @Override
    public long getLatestCommitVersion() {
        return delegate.getLatestCommitVersion();
    }

    @Override
    public long getReferenceCommitVersion() {
        return delegate.getReferenceCommitVersion();
    }

    @Override
    public long getSiteClockMicros(IntRanges offlineSites) {
        return delegate.getSiteClockMicros(offlineSites);
    }

    @Override
    public IntRanges getSilentSites() {
        return delegate.getSilentSites();
    }

    @Override
    public IntRanges getSitesConfirmingClock() {
        return delegate.getSitesConfirmingClock();
    }

    @Override
    public long getLatestClosedVersion() {
        return delegate.getLatestClosedVersion();
    }

    @Override
    public Map<Integer, Long> getFutureCommitVersions() {
        return delegate.getFutureCommitVersions();
    }

    @Override
    public CopyReport reportCopies(CopyOrder.Revision expectedRevision) {
        return delegate.reportCopies(expectedRevision);
    }

    @Override
    public boolean hasClosedVersion(int siteId, long incarnation) {
        return delegate.hasClosedVersion(siteId, incarnation);
    }

    @Override
    public long getIncarnation(int siteId) {
        return delegate.getIncarnation(siteId);
    }

    @Override
    public long countRecoveries() {
        return delegate.countRecoveries();
    }

    /** Returns the sites that have an unanswered request. */
    IntRanges getBusySites() {
        return IntRanges.from(busyTimes.entrySet().stream()
                .filter(entry -> entry.getValue().requestCount() > 0)
                .mapToInt(Map.Entry::getKey));
    }

    Map<Integer, Long> getConfirmationAgesMs() {
        long now = System.nanoTime();
        Map<Integer, Long> ages = new HashMap<>();
        completeAtNanos.forEach((siteId, nanos) -> ages.put(siteId, TimeUnit.NANOSECONDS.toMillis(now - nanos)));
        return ages;
    }

    /** Returns {@code reply} itself, whose cancellation releases the transfer. */
    private <T> CompletableFuture<T> observeRequest(int siteId, CompletableFuture<T> reply) {
        addRequestCount(siteId, 1);
        var _ = reply.whenComplete((_, _) -> addRequestCount(siteId, -1));
        return reply;
    }

    private void addRequestCount(int siteId, int addedCount) {
        busyTimes.compute(siteId, (_, known) -> {
            BusyTime before = Objects.requireNonNullElse(known, BusyTime.ZERO);
            long nowNanos = nanoClock.getAsLong();
            return new BusyTime(before.requestCount() + addedCount, before.getTotalNanos(nowNanos), nowNanos);
        });
    }

    private void recordConfirmation(int siteId, long nanos) {
        completeAtNanos.merge(siteId, nanos, (left, right) -> left - right > 0 ? left : right);
    }
}
