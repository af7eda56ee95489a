package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.store.StandbyProtocol.Listing;
import dev.carpool.hub.store.StandbyProtocol.ManifestRequest;
import dev.carpool.hub.store.StandbyProtocol.SegmentPage;
import dev.carpool.hub.store.StandbyProtocol.SegmentRequest;
import dev.carpool.storage.SpillBuffer;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.rpc.RpcCaller;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies, over the backbone, what one other hub holds of this hub's sites. Every hub runs one for each other hub, so a
 * standby follows its primary, and a hub that is new or has lost its disk fills itself. It copies the bytes of the
 * segments that it lacks, and decodes no rows. One thread at a time calls it.
 */
final class StandbyCopier {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyCopier.class);
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);

    /** Unchanged manifests are listed again at this interval, since this hub may have lost segments or gained space. */
    private static final Duration FULL_LISTING_INTERVAL = Duration.ofSeconds(20);

    private final StoreClock clock;
    private final SiteRegistry sites;
    private final DiskBudget diskBudget;
    private final Supplier<RpcCaller> peer;
    private final Map<Integer, Long> stamps = new HashMap<>();

    private final Map<Integer, Long> listingIds = new HashMap<>();
    private final Map<Integer, SiteManifest> manifests = new HashMap<>();

    /** The aggregates in each site's last manifest. One that this hub has dropped since is not copied again. */
    private final Map<Integer, Set<List<Long>>> listedAggregates = new HashMap<>();

    private long fullListingNanos;
    private volatile IntRanges unfilledSites = IntRanges.ALL;
    private volatile IntRanges copiedSites = IntRanges.EMPTY;
    private volatile IntRanges skippedSites = IntRanges.EMPTY;
    private long fillBytesPerSecond;

    StandbyCopier(StoreClock clock, SiteRegistry sites, DiskBudget diskBudget, Supplier<RpcCaller> peer) {
        this.clock = clock;
        this.sites = sites;
        this.diskBudget = diskBudget;
        this.peer = peer;
        this.fullListingNanos = clock.getNanos();
    }

    /** Returns the sites whose first copy has neither finished nor failed. Any thread may call it. */
    IntRanges getUnfilledSites() {
        return unfilledSites;
    }

    /** Returns the sites of the last call that were copied whole, or that the peer could not list. Any thread may call it. */
    IntRanges getCopiedSites() {
        return copiedSites;
    }

    /** Returns the sites of which the peer's last manifest has data that did not fit the disk budget. Any thread may call it. */
    IntRanges getSkippedSites() {
        return skippedSites;
    }

    void copySites(IntRanges siteIds) {
        copySites(siteIds, Long.MAX_VALUE);
    }

    /** Copies what has changed at the peer. An unreachable peer has nothing. The rate limits each site's first copy. */
    void copySites(IntRanges siteIds, long bytesPerSecond) {
        fillBytesPerSecond = bytesPerSecond;
        copiedSites = copiedSites.intersect(siteIds);
        skippedSites = skippedSites.intersect(siteIds);
        manifests.keySet().removeIf(siteId -> !siteIds.contains(siteId));
        listingIds.keySet().retainAll(manifests.keySet());
        if (siteIds.isEmpty()) {
            unfilledSites = IntRanges.EMPTY;
            return;
        }
        boolean isListed = false;
        IntRanges completedSites = siteIds;
        if (clock.hasElapsed(fullListingNanos, FULL_LISTING_INTERVAL)) {
            fullListingNanos = clock.getNanos();
            stamps.clear();
        }
        try {
            // Ages count back from the request, so network delay can only increase them.
            long requestedAtNanos = clock.getNanos();
            List<Listing> listings = WorkerPool.await(peer.get()
                            .call(
                                    StandbyProtocol.LIST_MANIFESTS,
                                    new ManifestRequest(siteIds, Map.copyOf(stamps), Map.copyOf(listingIds)),
                                    LIST_TIMEOUT))
                    .listings();
            isListed = true;
            IntRanges pendingSites =
                    unfilledSites.intersect(IntRanges.from(listings.stream().mapToInt(Listing::siteId)));
            for (Listing listing : listings) {
                unfilledSites = pendingSites;
                copySite(readManifest(listing), requestedAtNanos);
                stamps.put(listing.siteId(), listing.stamp());
                pendingSites = pendingSites.subtract(IntRanges.of(listing.siteId()));
            }
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.CONNECTION_FAILURE) {
                throw e;
            }
            LOG.debug("Cannot copy from a peer hub: {}", e.getMessage());
            completedSites = isListed ? copiedSites : siteIds;
        } finally {
            copiedSites = completedSites;
            unfilledSites = IntRanges.EMPTY;
        }
    }

    private SiteManifest readManifest(Listing listing) {
        SiteManifest manifest = listing.change() == null
                ? Objects.requireNonNull(listing.manifest())
                : listing.change().applyTo(Objects.requireNonNull(manifests.get(listing.siteId())));
        manifests.put(listing.siteId(), manifest);
        listingIds.put(listing.siteId(), listing.id());
        return manifest;
    }

    private void copySite(SiteManifest manifest, long requestedAtNanos) {
        RetainedSite site = sites.getSite(manifest.siteId());
        SiteState state = site.store().getState();
        Map<Long, Segment> segments = state.getSegmentsById();
        long additionalBytes = manifest.countAdditionalBytes(state);
        boolean isPreferred = manifest.isPreferredTo(state);
        boolean isSkipped = isPreferred && additionalBytes > 0 && !diskBudget.hasSpace(additionalBytes);
        if (isPreferred && !isSkipped) {
            List<Long> ids = manifest.getTableSegmentIds();
            copySegments(site, ids, segments);
            // The peer may have replaced a segment meanwhile. An incomplete state is taken only if it is still
            // preferred.
            SiteState copied = manifest.createState(segments, requestedAtNanos, 0, false);
            SiteManifest copiedManifest = SiteManifest.describeState(site.store(), copied, List.of(), clock);
            site.store().importState(copied, copiedManifest::isPreferredTo);
            site.store().updateAccount(_ -> manifest.account());
        }
        Set<List<Long>> listed = listedAggregates.getOrDefault(manifest.siteId(), Set.of());
        List<Long> ids = manifest.aggregates().stream()
                .filter(revision -> !listed.contains(revision) && !segments.containsKey(revision.getFirst()))
                .flatMap(List::stream)
                .toList();
        if (!ids.isEmpty() && manifest.incarnation() == site.store().getState().incarnation()) {
            if (diskBudget.hasSpace(0)) {
                copySegments(site, ids, segments);
                segments.keySet().retainAll(Set.copyOf(ids));
                manifest.importAggregates(segments, site.store().getState(), clock.getNanos());
            } else {
                isSkipped = true;
            }
        }
        IntRanges siteIds = IntRanges.of(manifest.siteId());
        skippedSites = isSkipped ? skippedSites.union(siteIds) : skippedSites.subtract(siteIds);
        if (!isSkipped) {
            listedAggregates.put(manifest.siteId(), Set.copyOf(manifest.aggregates()));
        }
    }

    /** Adds the segments that the peer still has. All pages but the last go to disk at once, which bounds the heap. */
    private void copySegments(RetainedSite site, List<Long> ids, Map<Long, Segment> segments) {
        List<Long> remainingIds =
                ids.stream().filter(id -> !segments.containsKey(id)).distinct().toList();
        while (!remainingIds.isEmpty()) {
            SegmentPage page = readPage(site, remainingIds, 0);
            List<MemorySegment> contents =
                    page.segments().stream().map(MemorySegment::ofArray).toList();
            if (page.dividedBytes() > 0) {
                contents = readDividedSegment(site, remainingIds.getFirst(), page).stream()
                        .toList();
            }
            List<Segment> copied = contents.stream().map(Segment::open).toList();
            copied.forEach(segment -> segments.put(segment.getId(), segment));
            remainingIds = remainingIds.subList(page.idCount(), remainingIds.size());
            if (!remainingIds.isEmpty()) {
                site.files().writeSegments(copied);
            }
        }
    }

    /** Returns nothing if the peer drops the segment before its last part. */
    private Optional<MemorySegment> readDividedSegment(RetainedSite site, long id, SegmentPage firstPage) {
        SpillBuffer buffer = new SpillBuffer(firstPage.dividedBytes());
        long offset = 0;
        for (SegmentPage page = firstPage; page.dividedBytes() > 0; page = readPage(site, List.of(id), offset)) {
            buffer.writeBytes(offset, MemorySegment.ofArray(page.segments().getFirst()));
            offset += page.segments().getFirst().length;
            if (offset == page.dividedBytes()) {
                return Optional.of(buffer.finishBytes());
            }
        }
        return Optional.empty();
    }

    private SegmentPage readPage(RetainedSite site, List<Long> ids, long offset) {
        int siteId = site.store().siteId;
        SegmentPage page = WorkerPool.await(
                peer.get().call(StandbyProtocol.READ_SEGMENTS, new SegmentRequest(siteId, ids, offset), PAGE_TIMEOUT));
        if (!copiedSites.contains(siteId)) {
            long byteCount =
                    page.segments().stream().mapToLong(bytes -> bytes.length).sum();
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(byteCount) / fillBytesPerSecond);
        }
        return page;
    }
}
