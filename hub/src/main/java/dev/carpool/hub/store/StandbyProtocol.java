package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls with which a hub copies what another hub holds of its sites. */
final class StandbyProtocol {
    static final RpcMethod<ManifestRequest, ManifestList> LIST_MANIFESTS =
            new RpcMethod<>(MethodId.STORE_LIST_MANIFESTS, ManifestRequest.class, ManifestList.class, Priority.DELTA);
    static final RpcMethod<SegmentRequest, SegmentPage> READ_SEGMENTS =
            new RpcMethod<>(MethodId.STORE_READ_SEGMENTS, SegmentRequest.class, SegmentPage.class, Priority.BULK);

    private StandbyProtocol() {}

    /**
     * Asks for the manifests of some sites whose stamps differ from the given ones, or that have none.
     *
     * @param listingIds by site id, that of the last manifest which the caller has received
     */
    record ManifestRequest(IntRanges sites, Map<Integer, Long> stamps, Map<Integer, Long> listingIds) {}

    record ManifestList(List<Listing> listings) {}

    /** One site's manifest: either whole, or as its change from the caller's last one. */
    record Listing(
            int siteId,
            long id,
            long stamp,
            @Nullable SiteManifest manifest,
            @Nullable ManifestChange change) {}

    /** {@code offset} is the number of bytes of the first segment that the caller has already. */
    record SegmentRequest(int siteId, List<Long> segmentIds, long offset) {}

    /**
     * The bytes of those of the first idCount requested segments that still exist.
     *
     * @param dividedBytes if not 0, the size of the first requested segment, of which segments has the part at the offset
     */
    record SegmentPage(int idCount, List<byte[]> segments, long dividedBytes) {}
}
