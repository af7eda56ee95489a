package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnCosts.ColumnCost;
import dev.carpool.transport.protocol.ColumnRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Measures the tables of sites. Row counts are each site's own. The bits of a value are measured at one site for all
 * sites of a similar size, and corrected by finished transfers. It is thread-safe.
 */
final class ColumnEstimator {
    /** The size limit of a materialized range, as a multiple of maxChangeBytes: a sixteenth of the heap. */
    private static final int MAX_SEGMENT_FACTOR = 2;

    private final Catalog catalog;
    private final StoreSettings settings;
    private final SiteGateway gateway;
    private final long maxChangeBytes;
    private final Cache<SiteTable, CompletableFuture<DateHistogram>> histograms;
    private final Cache<SizeClass, CompletableFuture<ColumnCosts>> costs =
            Caffeine.newBuilder().maximumSize(10_000).build();
    private final SizeCorrections corrections = new SizeCorrections();

    private record SiteTable(int siteId, long incarnation, String table) {}

    private record SizeClass(String table, int rowCountBits) {}

    ColumnEstimator(
            Catalog catalog, StoreSettings settings, SiteGateway gateway, StoreClock clock, long maxChangeBytes) {
        this.catalog = catalog;
        this.settings = settings;
        this.gateway = gateway;
        this.maxChangeBytes = maxChangeBytes;
        this.histograms = Caffeine.newBuilder()
                .ticker(clock::getNanos)
                .expireAfter(Expiry.creating((SiteTable _, CompletableFuture<DateHistogram> _) -> Duration.ofHours(1)))
                .build();
    }

    /** Returns the sizes of a site's table, which include some columns. It may wait for the site. */
    TableSizes getSizes(int siteId, SiteState state, String table, Set<String> columnNames) {
        DateHistogram histogram = getHistogram(siteId, state, table);
        return new TableSizes(
                table,
                histogram,
                getCosts(siteId, table, histogram.countRows(IntRanges.ALL), columnNames),
                corrections,
                settings.segmentRowCount(),
                MAX_SEGMENT_FACTOR * maxChangeBytes);
    }

    /** It may wait for the site. */
    DateHistogram getHistogram(int siteId, SiteState state, String table) {
        return awaitShared(
                histograms,
                new SiteTable(siteId, state.incarnation(), table),
                () -> requestHistogram(siteId, state.headVersion(), table));
    }

    /** Corrects later estimates by the outcome of a transfer. */
    void recordTransfer(ColumnRequest request, long modelledBytes, long actualBytes) {
        corrections.recordTransfer(
                new SizeCorrections.Step(
                        request.table(), Set.copyOf(request.givenColumns()), Set.copyOf(request.addedColumns())),
                modelledBytes,
                actualBytes);
    }

    private ColumnCosts getCosts(int siteId, String table, long rowCount, Set<String> columnNames) {
        if (rowCount == 0) {
            return new ColumnCosts(Map.of());
        }
        SizeClass key = new SizeClass(table, Long.numberOfLeadingZeros(rowCount) / 3);
        Supplier<CompletableFuture<ColumnCosts>> request = () -> gateway.getColumnCosts(siteId, table);
        ColumnCosts measured = awaitShared(costs, key, request);
        Map<String, ColumnCost> columns = measured.columns();
        TableSchema schema = catalog.getTable(table);
        if (columns.keySet().containsAll(columnNames)
                && schema.getReadableColumns().stream()
                                .filter(column -> columns.containsKey(column.name()))
                                .count()
                        == columns.size()) {
            return measured;
        }
        // The schema has changed since the measurement.
        costs.invalidate(key);
        return awaitShared(costs, key, request);
    }

    private CompletableFuture<DateHistogram> requestHistogram(int siteId, long version, String table) {
        Source source = new Source.Table(table);
        Optional<Column> dateColumn = source.findDateColumn(catalog);
        AggregateDefinition definition = new AggregateDefinition(
                source, List.of(), List.copyOf(dateColumn.stream().toList()), List.of());
        return gateway.fetch(siteId, definition, IntRanges.ALL, 0, version, List.of(), _ -> true)
                .thenApply(transfer -> createHistogram(transfer, dateColumn.isPresent()));
    }

    private static DateHistogram createHistogram(Transfer transfer, boolean hasDate) {
        NavigableMap<Integer, Long> rowCounts = new TreeMap<>();
        for (ColumnBatch aggregateRows : ChunkCodec.decodeAll(transfer.chunks())) {
            for (int row = 0; row < aggregateRows.rowCount(); row++) {
                rowCounts.merge(
                        hasDate ? DateRuns.readDate(aggregateRows.columns().getFirst(), row) : 0,
                        ((ColumnVector.Longs) aggregateRows.columns().getLast()).get(row),
                        Long::sum);
            }
        }
        return new DateHistogram(rowCounts);
    }

    /** Shares one request among the callers, and forgets it if it fails. */
    private static <K, V> V awaitShared(
            Cache<K, CompletableFuture<V>> cache, K key, Supplier<CompletableFuture<V>> request) {
        return WorkerPool.await(cache.asMap()
                .compute(
                        key,
                        (_, existing) ->
                                existing == null || existing.isCompletedExceptionally() ? request.get() : existing));
    }
}
