package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.store.policy.ColumnPartition;
import dev.carpool.transport.protocol.ColumnCosts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Divides what a hub lacks of one site's table into partitions, and estimates their encoded size. It is not thread-safe. */
final class TableSizes {
    /** The bytes added to the estimate of each range, for the digests of its chunk and a share of the request. */
    private static final int RANGE_OVERHEAD_BYTES = Materializer.REQUEST_BYTES;

    /** The target range count of a small table, so that a query of a few dates does not copy the whole table. */
    private static final int MIN_RANGE_COUNT = 32;

    /** The largest factor by which a small table's segments are below {@link StoreSettings#segmentRowCount}. */
    private static final int MAX_SIZE_REDUCTION = 48;

    /** The most rows of a range that is materialized, since its segment is built on the heap. */
    private static final long MAX_SEGMENT_ROWS = 32_000_000;

    private static final long UNREACHABLE_BYTES = 1L << 44;

    /** The assumed number of transfers for one table. The codec starts each with an empty model. */
    private static final int TYPICAL_TRANSFER_COUNT = 8;

    private final String table;
    private final DateHistogram histogram;
    private final ColumnCosts costs;
    private final SizeCorrections corrections;
    private final int segmentRowCount;
    private final long maxSegmentBytes;
    private final double transferRowCount;
    private final Map<List<Set<String>>, Map<String, Double>> addedBitsByNames = new HashMap<>();

    TableSizes(
            String table,
            DateHistogram histogram,
            ColumnCosts costs,
            SizeCorrections corrections,
            int segmentRowCount,
            long maxSegmentBytes) {
        this.table = table;
        this.histogram = histogram;
        this.costs = costs;
        this.corrections = corrections;
        this.segmentRowCount = segmentRowCount;
        this.maxSegmentBytes = maxSegmentBytes;
        this.transferRowCount = 1 + (double) histogram.countRows(IntRanges.ALL) / TYPICAL_TRANSFER_COUNT;
    }

    DateHistogram getHistogram() {
        return histogram;
    }

    double estimateRowBits(Set<String> columnNames) {
        return costs.estimateBits(columnNames, transferRowCount) / transferRowCount;
    }

    /** Returns the partitions with which a replica has some columns on some dates. One that is too large costs 2^44. */
    List<ColumnPartition> findMissingPartitions(TableReplica replica, Set<String> columnNames, IntRanges dates) {
        List<ColumnPartition> partitions = new ArrayList<>();
        replica.getSegments().stream()
                .filter(segment -> segment.getDates().intersects(dates))
                .forEach(segment -> partitions.addAll(estimatePartitions(segment.getDates(), segment, columnNames)));
        IntRanges heldDates = replica.getHeldDates(Set.of());
        histogram
                .splitDates(Math.clamp(
                        histogram.countRows(IntRanges.ALL) / MIN_RANGE_COUNT,
                        segmentRowCount / MAX_SIZE_REDUCTION,
                        segmentRowCount))
                .stream()
                .filter(dates::intersects)
                .map(range -> range.subtract(heldDates))
                .filter(dates::intersects)
                .forEach(range -> partitions.addAll(estimatePartitions(range, null, columnNames)));
        return partitions;
    }

    /**
     * Returns the partitions for each of some disjoint ranges, except those that are too large. No new segment crosses
     * the end of a range, and a held one belongs to the first range that it overlaps.
     */
    List<List<ColumnPartition>> findMissingPartitions(
            TableReplica replica, Set<String> columnNames, List<IntRanges> ranges) {
        IntRanges heldDates = replica.getHeldDates(Set.of());
        List<List<ColumnPartition>> partitions = new ArrayList<>();
        for (IntRanges range : ranges) {
            partitions.add(new ArrayList<>());
            histogram
                    .splitEvenly(range.subtract(heldDates), segmentRowCount * 5L / 4)
                    .forEach(dates -> partitions.getLast().addAll(estimatePartitions(dates, null, columnNames)));
        }
        for (ColumnSegment segment : replica.getSegments()) {
            IntStream.range(0, ranges.size())
                    .filter(index -> ranges.get(index).intersects(segment.getDates()))
                    .findFirst()
                    .ifPresent(index ->
                            partitions.get(index).addAll(estimatePartitions(segment.getDates(), segment, columnNames)));
        }
        partitions.forEach(list -> list.removeIf(partition -> partition.byteCount() == UNREACHABLE_BYTES));
        return partitions;
    }

    private List<ColumnPartition> estimatePartitions(
            IntRanges dates, @Nullable ColumnSegment segment, Set<String> columnNames) {
        Set<String> heldNames = segment == null ? Set.of() : segment.getColumnNames();
        if (heldNames.containsAll(columnNames)) {
            return List.of();
        }
        long rowCount = Math.max(
                histogram.countRows(dates),
                segment == null ? 0 : segment.getRows().getRowCount());
        Map<String, Double> addedBits = addedBitsByNames.computeIfAbsent(
                List.of(heldNames, columnNames), _ -> estimateAddedBits(heldNames, columnNames));
        double modelledBytesPerBit = (double) rowCount / Byte.SIZE;
        double bytesPerBit = corrections.getFactor(new SizeCorrections.Step(table, heldNames, addedBits.keySet()))
                * modelledBytesPerBit;
        long overheadBytes = RANGE_OVERHEAD_BYTES / addedBits.size();
        double segmentBytes =
                (segment == null ? 0 : (double) segment.getRows().getBytes().byteSize())
                        + bytesPerBit * addedBits.values().stream().reduce(0.0, Double::sum);
        boolean isTooLarge = rowCount > MAX_SEGMENT_ROWS || segmentBytes > (double) maxSegmentBytes;
        return addedBits.entrySet().stream()
                .map(entry -> new ColumnPartition(
                        table,
                        entry.getKey(),
                        dates,
                        isTooLarge ? UNREACHABLE_BYTES : overheadBytes + Math.round(bytesPerBit * entry.getValue()),
                        overheadBytes + Math.round(modelledBytesPerBit * entry.getValue())))
                .toList();
    }

    /** Returns the bits per row of each column that must be added, which include those that the codec predicts from. */
    private Map<String, Double> estimateAddedBits(Set<String> heldNames, Set<String> columnNames) {
        List<String> addedNames = new ArrayList<>(costs.addParents(columnNames));
        addedNames.removeAll(heldNames);
        // A parent has fewer ancestors than its child, so it comes first and bears its own cost.
        addedNames.sort(Comparator.comparingInt(
                        (String name) -> costs.addParents(List.of(name)).size())
                .thenComparing(Comparator.naturalOrder()));
        Map<String, Double> addedBits = new LinkedHashMap<>();
        Set<String> names = new HashSet<>(heldNames);
        double previousBits = estimateRowBits(names);
        for (String name : addedNames) {
            names.add(name);
            // The estimate of the pairing can fall when a column is added, but no column makes a transfer smaller.
            double bits = Math.max(previousBits, estimateRowBits(names));
            addedBits.put(name, bits - previousBits);
            previousBits = bits;
        }
        return addedBits;
    }
}
