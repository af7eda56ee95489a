package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.hub.store.StandbyProtocol.AggregateOffer;
import dev.carpool.hub.store.StandbyProtocol.CellPage;
import dev.carpool.hub.store.StandbyProtocol.CellRequest;
import dev.carpool.hub.store.StandbyProtocol.Cursor;
import dev.carpool.hub.store.StandbyProtocol.OfferList;
import dev.carpool.hub.store.StandbyProtocol.OfferRequest;
import dev.carpool.hub.store.StandbyProtocol.PartitionOffer;
import dev.carpool.hub.store.StoredAggregate.Pin;
import dev.carpool.transport.rpc.RpcHandlers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Serves this hub's partitions to the {@link StandbyCopier} of another hub. */
final class StandbyService {
    private final long epoch = ThreadLocalRandom.current().nextLong();
    private final StoreContext store;
    private final AggregateRegistry registry;
    private final int pageBytes;

    /** A page of cells ends with the chunk that reaches {@code pageBytes}. */
    StandbyService(StoreContext store, AggregateRegistry registry, int pageBytes) {
        this.pageBytes = pageBytes;
        this.store = store;
        this.registry = registry;
    }

    void register(RpcHandlers hubHandlers) {
        hubHandlers.register(StandbyProtocol.LIST_OFFERS, (request, _) -> listOffers(request));
        hubHandlers.register(StandbyProtocol.READ_CELLS, (request, _) -> readCells(request));
    }

    private OfferList listOffers(OfferRequest request) {
        Cursor cursor = new Cursor(epoch, store.sequence.get());
        long afterSequence = request.after().epoch() == epoch ? request.after().sequence() : 0;
        List<AggregateOffer> offers = new ArrayList<>();
        for (AggregateRegistry.Entry entry :
                cursor.equals(request.after()) ? List.<AggregateRegistry.Entry>of() : registry.getEntries()) {
            if (entry.aggregate.getOfferSequence() <= afterSequence) {
                continue;
            }
            List<PartitionOffer> partitions = new ArrayList<>();
            entry.aggregate.visitPartitions((partition, newest) -> {
                if (partition.offerSequence > afterSequence
                        && request.headVersions().containsKey(partition.siteId)) {
                    partitions.add(new PartitionOffer(
                            partition.siteId,
                            partition.dates,
                            partition.incarnation,
                            partition.transferBytes,
                            newest.version(),
                            newest.referenceVersion(),
                            newest.segments(),
                            newest.segments().size() == 1
                                    ? store.recentTransfers
                                            .takeChunks(newest.segments().getFirst())
                                            .orElse(null)
                                    : null));
                }
            });
            if (!partitions.isEmpty()) {
                offers.add(new AggregateOffer(entry.aggregate.definition, partitions));
            }
        }
        return new OfferList(
                cursor,
                offers,
                request.headVersions().entrySet().stream()
                        .flatMap(head -> store.getTimeline(head.getKey()).createOffer(head.getValue()).stream())
                        .toList());
    }

    /** Throws SNAPSHOT_TOO_OLD if a segment is gone. Recent transfers go out as they arrived, without a worker. */
    private CellPage readCells(CellRequest request) {
        try (AggregateRegistry.Handle handle = registry.open(request.definition(), 0);
                Pin pin = handle.getAggregate().pinByGlobalId(Set.copyOf(request.globalIds()))) {
            Map<Long, Segment> segments = new HashMap<>();
            pin.segments.forEach(segment -> segments.put(segment.globalId(), segment));
            List<List<byte[]>> page = new ArrayList<>();
            long byteCount = 0;
            for (int index = 0; index < request.globalIds().size() && byteCount < pageBytes; index++) {
                Segment segment = segments.get(request.globalIds().get(index));
                if (segment == null) {
                    throw new CarpoolException(
                            ErrorCode.SNAPSHOT_TOO_OLD,
                            "The hub no longer has an offered segment: globalId="
                                    + request.globalIds().get(index));
                }
                List<StoredBlock> blocks = handle.getAggregate().table.getBlocks(segment);
                List<byte[]> chunks = new ArrayList<>();
                for (int block = index == 0 ? request.skippedChunkCount() : 0;
                        block < blocks.size() && byteCount < pageBytes;
                        block++) {
                    chunks.add(blocks.get(block).toChunk(store.workers));
                    byteCount += chunks.getLast().length;
                }
                page.add(chunks);
            }
            return new CellPage(page);
        }
    }
}
