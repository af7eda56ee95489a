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
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.hub.store.policy.ColumnPartition;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.segment.SegmentStore;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnCosts.ColumnCost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Divides the columns that a hub lacks into partitions, and estimates their encoded size. Row counts are each site's own.
 * The bits of a value are measured at one site for all sites of a similar size, and corrected by finished transfers. It
 * is thread-safe.
 */
final class ColumnEstimator {
    /** The bytes added to each partition's estimate, since it may need a request of its own. */
    private static final int PARTITION_OVERHEAD_BYTES = Materializer.REQUEST_BYTES;

    /** The target range count of a small table, so that a query of a few dates does not credit the whole table. */
    private static final int MIN_RANGE_COUNT = 32;

    /** The largest factor by which a small table's segments are below {@link StoreSettings#segmentRowCount}. */
    private static final int MAX_SIZE_REDUCTION = 48;

    /** The most rows of a range that is materialized, since its segment is built on the heap. */
    private static final long MAX_SEGMENT_ROWS = 32_000_000;

    /** The size limit of a materialized range, as a multiple of maxChangeBytes: a sixteenth of the heap. */
    private static final int MAX_SEGMENT_FACTOR = 2;

    private static final long UNREACHABLE_BYTES = 1L << 44;

    /** The assumed number of transfers for one table. The codec starts each with an empty model. */
    private static final int TYPICAL_TRANSFER_COUNT = 16;

    private final Catalog catalog;
    private final StoreSettings settings;
    private final SiteGateway gateway;
    private final long maxChangeBytes;
    private final Cache<SiteTable, CompletableFuture<TableLayout>> layouts;
    private final Cache<SizeClass, CompletableFuture<ColumnCosts>> costs =
            Caffeine.newBuilder().maximumSize(10_000).build();
    private final Map<String, ByteTotals> totalsByTable = new ConcurrentHashMap<>();

    private record SiteTable(int siteId, long incarnation, String table) {}

    private record SizeClass(String table, int rowCountBits) {}

    private record ByteTotals(double modelledBytes, double actualBytes) {}

    /** The rows of one site's table by date, and the ranges in which its columns are first transferred. */
    record TableLayout(DateHistogram histogram, List<IntRanges> ranges) {}

    ColumnEstimator(
            Catalog catalog, StoreSettings settings, SiteGateway gateway, StoreClock clock, long maxChangeBytes) {
        this.catalog = catalog;
        this.settings = settings;
        this.gateway = gateway;
        this.maxChangeBytes = maxChangeBytes;
        this.layouts = Caffeine.newBuilder()
                .ticker(clock::getNanos)
                .expireAfter(Expiry.creating((SiteTable _, CompletableFuture<TableLayout> _) -> Duration.ofHours(1)))
                .build();
    }

    /** Returns the partitions that a site's state lacks of some columns and dates. It may wait for the site. */
    List<ColumnPartition> findMissingPartitions(
            int siteId, SiteState state, String table, Set<String> columnNames, IntRanges dates) {
        TableLayout layout = getLayout(siteId, state, table);
        long tableRowCount = layout.histogram().countRows(IntRanges.ALL);
        ColumnCosts columnCosts = getCosts(siteId, table, tableRowCount, columnNames);
        Map<Set<String>, Map<String, Double>> bitsByHeldNames = new HashMap<>();
        double factor = getCorrectionFactor(table);
        List<ColumnPartition> partitions = new ArrayList<>();
        BiConsumer<IntRanges, Optional<ColumnSegment>> addPartitions = (range, segment) -> {
            long rowCount = Math.max(
                    layout.histogram().countRows(range),
                    segment.map(held -> held.getRows().getRowCount()).orElse(0L));
            Map<String, Double> addedBits = bitsByHeldNames.computeIfAbsent(
                    segment.map(ColumnSegment::getColumnNames).orElse(Set.of()),
                    heldNames -> estimateAddedBits(columnCosts, heldNames, columnNames, tableRowCount));
            double segmentBytes = SegmentStore.sumBytes(segment.stream().map(ColumnSegment::getRows))
                    + factor * (double) rowCount * addedBits.values().stream().reduce(0.0, Double::sum) / 8;
            boolean isTooLarge =
                    rowCount > MAX_SEGMENT_ROWS || segmentBytes > (double) (MAX_SEGMENT_FACTOR * maxChangeBytes);
            addedBits.forEach((name, bits) -> partitions.add(new ColumnPartition(
                    table,
                    name,
                    range,
                    isTooLarge
                            ? UNREACHABLE_BYTES
                            : PARTITION_OVERHEAD_BYTES + Math.round(factor * (double) rowCount * bits / 8))));
        };
        TableReplica replica = state.getTable(table);
        replica.getSegments().stream()
                .filter(segment -> segment.getDates().intersects(dates)
                        && !segment.getColumnNames().containsAll(columnNames))
                .forEach(segment -> addPartitions.accept(segment.getDates(), Optional.of(segment)));
        IntRanges heldDates = replica.getHeldDates(Set.of());
        layout.ranges().stream()
                .filter(dates::intersects)
                .map(range -> range.subtract(heldDates))
                .filter(dates::intersects)
                .forEach(range -> addPartitions.accept(range, Optional.empty()));
        return partitions;
    }

    private TableLayout getLayout(int siteId, SiteState state, String table) {
        return awaitShared(
                layouts,
                new SiteTable(siteId, state.incarnation(), table),
                () -> requestLayout(siteId, state.headVersion(), table));
    }

    /** Corrects later estimates by the outcome of a transfer. */
    void recordTransfer(String table, long estimatedBytes, long actualBytes) {
        totalsByTable.merge(
                table,
                new ByteTotals((double) estimatedBytes / getCorrectionFactor(table), (double) actualBytes),
                (left, right) -> new ByteTotals(
                        left.modelledBytes() + right.modelledBytes(), left.actualBytes() + right.actualBytes()));
    }

    /** Small transfers are mostly overhead, so they move the factor little. */
    private double getCorrectionFactor(String table) {
        ByteTotals totals = totalsByTable.getOrDefault(table, new ByteTotals(0, 0));
        return (totals.actualBytes() + (256 << 10)) / (totals.modelledBytes() + (256 << 10));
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
                && schema.columns().stream()
                                .filter(column -> columns.containsKey(column.name()))
                                .count()
                        == columns.size()) {
            return measured;
        }
        // The schema has changed since the measurement.
        costs.invalidate(key);
        return awaitShared(costs, key, request);
    }

    private CompletableFuture<TableLayout> requestLayout(int siteId, long version, String table) {
        Source source = new Source.Table(table);
        Optional<Column> dateColumn = source.findDateColumn(catalog);
        AggregateDefinition definition = new AggregateDefinition(
                source, List.of(), List.copyOf(dateColumn.stream().toList()), List.of());
        return gateway.fetch(siteId, definition, IntRanges.ALL, 0, version, List.of(), _ -> true)
                .thenApply(transfer -> createLayout(transfer, dateColumn.isPresent()));
    }

    private TableLayout createLayout(Transfer transfer, boolean hasDate) {
        NavigableMap<Integer, Long> rowCounts = new TreeMap<>();
        for (ColumnBatch aggregateRows : ChunkCodec.decodeAll(transfer.chunks())) {
            for (int row = 0; row < aggregateRows.rowCount(); row++) {
                rowCounts.merge(
                        hasDate ? DateRuns.readDate(aggregateRows.columns().getFirst(), row) : 0,
                        ((ColumnVector.Longs) aggregateRows.columns().getLast()).get(row),
                        Long::sum);
            }
        }
        DateHistogram histogram = new DateHistogram(rowCounts);
        int maxRowCount = settings.segmentRowCount();
        int segmentRowCount = Math.clamp(
                histogram.countRows(IntRanges.ALL) / MIN_RANGE_COUNT, maxRowCount / MAX_SIZE_REDUCTION, maxRowCount);
        return new TableLayout(histogram, histogram.splitDates(segmentRowCount));
    }

    /** Returns the bits per row of each column that must be added, which include those that the codec predicts from. */
    private static Map<String, Double> estimateAddedBits(
            ColumnCosts costs, Set<String> heldNames, Set<String> columnNames, long tableRowCount) {
        double rowCount = 1 + (double) tableRowCount / TYPICAL_TRANSFER_COUNT;
        List<String> addedNames = new ArrayList<>(costs.addParents(columnNames));
        addedNames.removeAll(heldNames);
        // A parent has fewer ancestors than its child, so it comes first and bears its own cost.
        addedNames.sort(Comparator.comparingInt(
                        (String name) -> costs.addParents(List.of(name)).size())
                .thenComparing(Comparator.naturalOrder()));
        Map<String, Double> addedBits = new LinkedHashMap<>();
        Set<String> names = new HashSet<>(heldNames);
        double previousBits = costs.estimateBits(names, rowCount);
        for (String name : addedNames) {
            names.add(name);
            double bits = costs.estimateBits(names, rowCount);
            addedBits.put(name, (bits - previousBits) / rowCount);
            previousBits = bits;
        }
        return addedBits;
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
