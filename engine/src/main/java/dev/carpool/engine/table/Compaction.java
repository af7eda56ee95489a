package dev.carpool.engine.table;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.memory.DecodingLimiter;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Folds the change log into segments. Every read applies the pending changes, while a new segment invalidates what the
 * hub has computed from the old one, so only segments with many changes are rewritten.
 */
public final class Compaction {
    /** Up to this fraction of a full segment's rows may always be pending. */
    private static final int SEGMENT_ROWS_PER_CHANGE = 48;

    /** A segment is rewritten once it has one change for this many rows, which bounds the write amplification. */
    private static final int ROWS_PER_CHANGE = 8;

    /** Changes that are scattered over many segments are folded in at up to this many rows for each. */
    private static final int MAX_ROWS_PER_CHANGE = 1024;

    private Compaction() {}

    /**
     * Returns the segment that is to be rewritten next, if the table has enough pending changes.
     *
     * @param maxPendingBytes the decoded size of the changes above which even a large segment is rewritten
     */
    public static Optional<ColumnSegment> selectSegment(
            TableSchema table, TableReplica replica, long version, int segmentRowCount, long maxPendingBytes) {
        long minChangeCount = segmentRowCount / SEGMENT_ROWS_PER_CHANGE;
        Segment pending = replica.findChanges(table, version).orElse(null);
        if (pending == null || pending.getRowCount() <= minChangeCount) {
            return Optional.empty();
        }
        DateHistogram changes = countRowsByDate(pending);
        ToLongFunction<ColumnSegment> countChanges = segment -> changes.countRows(segment.getDates());
        ToDoubleFunction<ColumnSegment> getRowsPerChange =
                segment -> (double) segment.getRows().getRowCount() / (double) countChanges.applyAsLong(segment);
        List<ColumnSegment> segments = replica.getSegments().stream()
                .filter(segment -> countChanges.applyAsLong(segment) > 0)
                .sorted(Comparator.comparingLong(countChanges).reversed())
                .toList();
        if (segments.isEmpty()) {
            return Optional.empty();
        }
        // The most changed segment has its own limit, so its changes cause no rewrite of the others.
        ColumnSegment first = segments.getFirst();
        if (countChanges.applyAsLong(first) > minChangeCount
                && (getRowsPerChange.applyAsDouble(first) <= ROWS_PER_CHANGE
                        || pending.getDecodedBytes() > maxPendingBytes)) {
            return Optional.of(first);
        }
        return segments.stream()
                .skip(1)
                .filter(segment -> pending.getRowCount() - countChanges.applyAsLong(first) > minChangeCount
                        && getRowsPerChange.applyAsDouble(segment) < MAX_ROWS_PER_CHANGE)
                .min(Comparator.comparingDouble(getRowsPerChange));
    }

    /**
     * Returns a segment's rows at a version. Once they fill half a segment, the latest date gets one of its own, since
     * new rows mostly go there. The others are divided by date if they have outgrown one segment.
     */
    public static List<ColumnSegment> rewriteSegment(
            TableSchema table, TableReplica replica, ColumnSegment segment, long version, int segmentRowCount) {
        Segment rows = replica.applyChanges(table, segment, version);
        DateHistogram histogram = countRowsByDate(rows);
        IntRanges latestDates = histogram.splitFromLatest(_ -> 1).getFirst();
        IntRanges earlierDates = segment.getDates().subtract(latestDates);
        boolean isLast = replica.getSegments().getLast().equals(segment);
        List<IntRanges> parts = new ArrayList<>();
        if (isLast && histogram.countRows(earlierDates) >= segmentRowCount / 2) {
            parts.addAll(histogram.splitEvenly(earlierDates, segmentRowCount * 5L / 4));
            parts.add(segment.getDates().intersect(latestDates));
        } else {
            parts.addAll(histogram.splitEvenly(segment.getDates(), segmentRowCount * 5L / 4));
        }
        return parts.stream()
                .map(dates -> segment.createSuccessor(
                        dates,
                        version,
                        parts.size() == 1
                                ? rows
                                : DecodingLimiter.PROCESS.call(
                                        TableReplica.estimateDecodedBytes(rows),
                                        () -> selectDates(table, rows, dates))))
                .toList();
    }

    private static Segment selectDates(TableSchema table, Segment rows, IntRanges dates) {
        List<String> names = rows.getColumns().stream().map(Column::name).toList();
        SegmentWriter writer = new SegmentWriter(rows.getColumns(), table);
        for (int block = 0; block < rows.getBlockCount(); block++) {
            ColumnBatch batch = rows.readBlock(block, names);
            ColumnVector dateVector = batch.columns().get(names.indexOf(rows.getDateName()));
            writer.add(batch.selectRows(IntStream.range(0, batch.rowCount())
                    .filter(row -> dates.contains(DateRuns.readDate(dateVector, row)))
                    .toArray()));
        }
        return writer.finish();
    }

    private static DateHistogram countRowsByDate(Segment rows) {
        String dateName = rows.getDateName();
        if (dateName == null) {
            return new DateHistogram(new TreeMap<>(Map.of(0, rows.getRowCount())));
        }
        NavigableMap<Integer, Long> rowCounts = new TreeMap<>();
        for (int block = 0; block < rows.getBlockCount(); block++) {
            DateRuns runs = rows.getDateRuns(block);
            for (int run = 0; run < runs.getRunCount(); run++) {
                rowCounts.merge(runs.getDate(run), (long) runs.getStart(run + 1) - runs.getStart(run), Long::sum);
            }
        }
        return new DateHistogram(rowCounts);
    }
}
