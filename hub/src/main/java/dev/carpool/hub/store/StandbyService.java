package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.hub.store.StandbyProtocol.AggregateOffer;
import dev.carpool.hub.store.StandbyProtocol.CellPage;
import dev.carpool.hub.store.StandbyProtocol.CellRequest;
import dev.carpool.hub.store.StandbyProtocol.Cursor;
import dev.carpool.hub.store.StandbyProtocol.OfferList;
import dev.carpool.hub.store.StandbyProtocol.OfferRequest;
import dev.carpool.hub.store.StandbyProtocol.PartitionOffer;
import dev.carpool.hub.store.StoredAggregate.Pin;
import dev.carpool.storage.ChunkIo;
import dev.carpool.transport.rpc.RpcHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Serves this hub's partitions to the {@link StandbyCopier} of another hub. */
final class StandbyService {
    private final long epoch = ThreadLocalRandom.current().nextLong();
    private final StoreContext store;
    private final AggregateRegistry registry;

    StandbyService(StoreContext store, AggregateRegistry registry) {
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

    private CellPage readCells(CellRequest request) {
        try (AggregateRegistry.Handle handle = registry.open(request.definition(), 0);
                Pin pin = handle.getAggregate().pinByGlobalId(request.globalIds())) {
            if (pin.segments.isEmpty()) {
                return new CellPage(List.of());
            }
            handle.getAggregate().awaitLoaded(pin.segments);
            CellTable table = handle.getAggregate().table;
            String hashedColumns = table.getColumns().stream()
                    .limit(2L + request.definition().keys().size())
                    .map(column -> SqlText.quoteIdentifier(column.name()))
                    .collect(Collectors.joining(", "));
            String sql = "FROM %s WHERE hash(%s) %% %d = %d"
                    .formatted(
                            CellSql.selectRows(table, pin.segments, IntRanges.ALL),
                            hashedColumns,
                            request.pageCount(),
                            request.pageIndex());
            List<SqlType> types = table.getColumns().stream().map(Column::type).toList();
            return new CellPage(store.workers.call(
                    Segment.countRows(pin.segments) / request.pageCount(),
                    () -> store.database.call(connection -> ChunkIo.export(connection, sql, types))));
        }
    }
}
