package dev.carpool.engine.table;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Folds the change log into segments. Every read applies the pending changes, while a new segment invalidates what the
 * hub has computed from the old one, so only segments with many changes are rewritten.
 */
public final class Compaction {
    /** A table is compacted when its pending changes reach this fraction of one segment. */
    private static final int SEGMENT_ROWS_PER_CHANGE = 48;

    /** A rewrite handles at most this many rows for each change that it folds in. */
    private static final int MAX_ROWS_PER_CHANGE = 1024;

    private Compaction() {}

    /** Returns the segment with the most pending changes, if the table has enough of them. */
    public static Optional<ColumnSegment> selectSegment(
            TableSchema table, TableReplica replica, long version, int segmentRowCount) {
        return replica.findChanges(table, version)
                .filter(changes -> changes.getRowCount() > segmentRowCount / SEGMENT_ROWS_PER_CHANGE)
                .map(Compaction::countRowsByDate)
                .flatMap(changes -> replica.getSegments().stream()
                        .filter(segment -> MAX_ROWS_PER_CHANGE * changes.countRows(segment.getDates())
                                > segment.getRows().getRowCount())
                        .max(Comparator.comparingLong(segment -> changes.countRows(segment.getDates()))));
    }

    /** Returns a segment's rows at a version, divided by date if they have outgrown one segment. */
    public static List<ColumnSegment> rewriteSegment(
            TableSchema table, TableReplica replica, ColumnSegment segment, long version, int segmentRowCount) {
        Segment rows = replica.applyChanges(table, segment, version);
        if (rows.getDateName() == null || rows.getRowCount() <= segmentRowCount * 5L / 4) {
            return List.of(segment.createSuccessor(segment.getDates(), version, rows));
        }
        return countRowsByDate(rows).splitDates(segmentRowCount).stream()
                .map(segment.getDates()::intersect)
                .map(dates -> segment.createSuccessor(dates, version, selectDates(table, rows, dates)))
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
            ColumnVector dates =
                    rows.readBlock(block, List.of(dateName)).columns().getFirst();
            for (int row = 0; row < dates.size(); row++) {
                rowCounts.merge(DateRuns.readDate(dates, row), 1L, Long::sum);
            }
        }
        return new DateHistogram(rowCounts);
    }
}
