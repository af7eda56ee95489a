package dev.carpool.hub.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.FragmentEvaluator.AggregateRowInput;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.store.BlockingTasks;
import dev.carpool.hub.store.ReadContext;
import dev.carpool.hub.store.RetainedSite;
import dev.carpool.hub.store.SiteState;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Transfers a shared aggregate from the sites for a query with an as_of_version. It neither reads nor changes what the hub
 * retains, so the version's age has no effect on other queries.
 */
final class PastSiteReader implements SiteInputReader {
    private final Catalog catalog;
    private final SiteGateway gateway;
    private final WorkerPool workers;
    private final AggregateDefinition definition;
    private final ReadContext context;
    private final Map<SiteDates, CompletableFuture<SiteReader.SiteInput>> inputs = new ConcurrentHashMap<>();

    private record SiteDates(int siteId, IntRanges dates) {}

    PastSiteReader(
            Catalog catalog,
            SiteGateway gateway,
            WorkerPool workers,
            AggregateDefinition definition,
            ReadContext context) {
        this.catalog = catalog;
        this.gateway = gateway;
        this.workers = workers;
        this.definition = definition;
        this.context = context;
    }

    @Override
    public CompletableFuture<SiteReader.SiteInput> readSite(
            RetainedSite site, ColumnDemand demand, IntRanges dates, boolean isConnected) {
        return inputs.computeIfAbsent(
                new SiteDates(site.store().siteId, dates),
                key -> BlockingTasks.startTask(() -> fetchInput(key.siteId(), dates)));
    }

    @Override
    public long findReadableVersion(List<SiteState> states, ColumnDemand demand, IntRanges dates) {
        return 0;
    }

    private SiteReader.SiteInput fetchInput(int siteId, IntRanges dates) {
        CompletableFuture<SiteGateway.Transfer> request =
                gateway.fetch(siteId, definition, dates, 0, context.version(), context.getQueryIds(siteId));
        // The version's number tells its age only if the site's clock was right.
        CompletableFuture<SiteGateway.SiteAdvance> confirmation =
                gateway.advance(siteId, context.version(), context.version(), Map.of(), context.getQueryIds(siteId));
        SiteGateway.Transfer transfer;
        long completeAtNanos;
        try {
            transfer = context.await(request);
            completeAtNanos = context.await(confirmation).completeAtNanos();
        } finally {
            confirmation.cancel(false);
            request.cancel(false);
        }
        context.recordAggregateRows(siteId, transfer.getByteCount(), transfer.estimatePlainBytes());
        Column dateKey = DefinitionInputs.of(definition, catalog).dateKey();
        Segment aggregateRows = workers.call(ChunkCodec.getRowCount(transfer.chunks()), () -> {
            SegmentWriter writer =
                    new SegmentWriter(AggregateRows.getColumns(definition), dateKey == null ? null : dateKey.name());
            transfer.chunks().forEach(chunk -> writer.add(transfer.decodeChunk(chunk)));
            return writer.finish();
        });
        return new SiteReader.SiteInput(
                Optional.empty(),
                Optional.of(new AggregateRowInput(siteId, new SiteRows(List.of(aggregateRows), null, dates))),
                new Freshness(completeAtNanos, 0, IntRanges.EMPTY),
                true);
    }
}
