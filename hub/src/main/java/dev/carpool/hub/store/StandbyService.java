package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.hub.store.StandbyProtocol.Listing;
import dev.carpool.hub.store.StandbyProtocol.ManifestList;
import dev.carpool.hub.store.StandbyProtocol.ManifestRequest;
import dev.carpool.hub.store.StandbyProtocol.SegmentPage;
import dev.carpool.hub.store.StandbyProtocol.SegmentRequest;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.rpc.RpcHandlers;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Serves this hub's manifests and segments to the {@link StandbyCopier} of another hub. */
final class StandbyService {
    private static final int MAX_LISTING_COUNT = 1024;
    private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(1);

    /** Keeps the stamps of this process apart from those that a peer remembers of an earlier one. */
    private final long stampOffset = ThreadLocalRandom.current().nextLong();

    private final StoreClock clock;
    private final SiteRegistry sites;
    private final int pageBytes;

    /** The manifests that peers hold, by the random id of their listing. */
    private final Cache<Long, SiteManifest> listedManifests = Caffeine.newBuilder()
            .maximumSize(MAX_LISTING_COUNT)
            .expireAfterWrite(LISTING_TIMEOUT)
            .build();

    /** A page ends with the segment that reaches {@code pageBytes}. A larger segment is divided among pages of its own. */
    StandbyService(StoreClock clock, SiteRegistry sites, int pageBytes) {
        this.clock = clock;
        this.sites = sites;
        this.pageBytes = pageBytes;
    }

    void registerMethods(RpcHandlers hubHandlers) {
        hubHandlers.register(StandbyProtocol.LIST_MANIFESTS, (request, _) -> listManifests(request));
        hubHandlers.register(StandbyProtocol.READ_SEGMENTS, (request, _) -> readSegments(request));
    }

    ManifestList listManifests(ManifestRequest request) {
        List<Listing> listings = new ArrayList<>();
        for (RetainedSite retained : sites.getSites()) {
            SiteStore site = retained.store();
            long stamp = site.getStamp() + stampOffset;
            SiteState state = site.getState();
            if (request.sites().contains(site.siteId)
                    && state.headVersion() != 0
                    && !Objects.equals(request.stamps().get(site.siteId), stamp)) {
                SiteManifest manifest = SiteManifest.describeState(
                        site, state, state.aggregates().getDurableRevisions(), clock);
                ManifestChange change = Optional.ofNullable(request.listingIds().get(site.siteId))
                        .map(listedManifests.asMap()::remove)
                        .flatMap(earlier -> ManifestChange.findChange(earlier, manifest))
                        .orElse(null);
                long id = ThreadLocalRandom.current().nextLong();
                listedManifests.put(id, manifest);
                listings.add(new Listing(site.siteId, id, stamp, change == null ? manifest : null, change));
            }
        }
        return new ManifestList(listings);
    }

    SegmentPage readSegments(SegmentRequest request) {
        Map<Long, Segment> segments =
                sites.getSite(request.siteId()).store().getState().getSegmentsById();
        List<byte[]> page = new ArrayList<>();
        int idCount = 0;
        for (long byteCount = 0; idCount < request.segmentIds().size() && byteCount < pageBytes; idCount++) {
            Segment segment = segments.get(request.segmentIds().get(idCount));
            if (segment == null) {
                continue;
            }
            boolean isDivided = segment.getBytes().byteSize() > pageBytes;
            if (isDivided && idCount > 0) {
                break;
            }
            if (isDivided && (request.offset() > 0 || SiteMaintenance.isIntact(segment))) {
                return readPart(segment.getBytes(), request.offset());
            }
            if (!isDivided && SiteMaintenance.isIntact(segment)) {
                page.add(segment.getBytes().toArray(ValueLayout.JAVA_BYTE));
                byteCount += page.getLast().length;
            }
        }
        return new SegmentPage(idCount, page, 0);
    }

    private SegmentPage readPart(MemorySegment bytes, long offset) {
        long length = Math.min(pageBytes, bytes.byteSize() - offset);
        return new SegmentPage(
                1, List.of(bytes.asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE)), bytes.byteSize());
    }
}
