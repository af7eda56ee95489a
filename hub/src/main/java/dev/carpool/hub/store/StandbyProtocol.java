package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.hub.link.SiteGateway.TableChanges;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls with which a hub copies the partitions of the sites that it shares with another hub. */
final class StandbyProtocol {
    static final RpcMethod<OfferRequest, OfferList> LIST_OFFERS =
            new RpcMethod<>(MethodId.STORE_LIST_OFFERS, OfferRequest.class, OfferList.class, Priority.DELTA);
    static final RpcMethod<CellRequest, CellPage> READ_CELLS =
            new RpcMethod<>(MethodId.STORE_READ_CHUNKS, CellRequest.class, CellPage.class, Priority.BULK);

    private StandbyProtocol() {}

    /** A position in a hub's offers. The epoch changes when the hub restarts. */
    record Cursor(long epoch, long sequence) {
        static final Cursor START = new Cursor(0, 0);
    }

    /** {@code headVersions} has the shared sites, each with the version at which the caller's timeline ends. */
    record OfferRequest(Cursor after, Map<Integer, Long> headVersions) {}

    record OfferList(Cursor cursor, List<AggregateOffer> aggregates, List<TimelineOffer> timelines) {}

    /** The end of a site's timeline. The intervals are contiguous, and ages count back from the reply. */
    record TimelineOffer(
            int siteId,
            long incarnation,
            long headVersion,
            List<IntervalOffer> intervals,
            List<ConfirmationOffer> confirmations,
            List<SubscriptionOffer> subscriptions) {}

    record IntervalOffer(
            long fromVersion, long toVersion, Map<String, List<String>> columns, Map<String, TableChanges> changes) {}

    record ConfirmationOffer(long version, long ageNanos, long latestCommitVersion) {}

    record SubscriptionOffer(String table, Set<String> columns, long ageNanos) {}

    record AggregateOffer(AggregateDefinition definition, List<PartitionOffer> partitions) {}

    /**
     * The newest revision of a partition. Segment ids are those of the offering hub.
     *
     * @param chunks the site's transfer, if that is small, recent and the revision's only segment
     */
    record PartitionOffer(
            int siteId,
            IntRanges dates,
            long incarnation,
            long transferBytes,
            long version,
            long referenceVersion,
            List<Segment> segments,
            @Nullable List<byte[]> chunks) {
        PartitionOffer withoutChunks() {
            return new PartitionOffer(
                    siteId, dates, incarnation, transferBytes, version, referenceVersion, segments, null);
        }
    }

    /** Asks for the chunks of some segments, in order, after the first skippedChunkCount of the first segment. */
    record CellRequest(AggregateDefinition definition, List<Long> globalIds, int skippedChunkCount) {}

    /** The chunks of a prefix of the requested segments. The last segment may be incomplete. */
    record CellPage(List<List<byte[]>> chunksBySegment) {}
}
