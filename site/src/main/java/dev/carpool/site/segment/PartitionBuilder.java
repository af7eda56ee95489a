package dev.carpool.site.segment;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads one partition from the store. A block has whole dates, or whole transactions of a large date, so that scans can
 * finish a transaction within its block. An instance builds once.
 */
final class PartitionBuilder {
    static final Counter STREAMED_ROWS = Metrics.counter("carpool.site.scan.streamed.rows");

    private static final int MAX_BLOCK_ROWS = 380_000;
    private static final int BATCH_ROWS = 16_384;

    /** Segments encode a number in fewer bytes than this on average. */
    static final int BYTES_PER_VALUE = 2;

    private final Database database;
    private final SegmentedTable table;
    private final SegmentLimits limits;
    private final BaseAggregateWriter aggregates;
    private final SegmentWriter writer;
    private final List<Column> columns;

    /** The index of the column by which the writer sorts the rows of a date, or -1. */
    private final int clusterIndex;

    private final List<ColumnBatch> pendingRows = new ArrayList<>();
    private long partitionBytes;

    PartitionBuilder(Database database, SegmentedTable table, SegmentLimits limits, BaseAggregateWriter aggregates) {
        this.database = database;
        this.table = table;
        this.limits = limits;
        this.aggregates = aggregates;
        columns = table.identity.columns();
        writer = new SegmentWriter(columns, table.getSchema());
        List<String> names = table.identity.getColumnNames();
        clusterIndex = table.getSchema().primaryKey().stream()
                .filter(name -> names.contains(name) && !name.equals(table.identity.dateName()))
                .mapToInt(names::indexOf)
                .findFirst()
                .orElse(-1);
    }

    /** Returns the number of rows on each of some dates. An undated table has them all on date 0. */
    static NavigableMap<Integer, Long> countRows(
            Database database, SegmentedTable table, String rowsSql, IntRanges dates) {
        ColumnSchema date = table.getSchema().findDateColumn().orElse(null);
        String sql = date == null
                ? "SELECT 0, count(*) FROM " + rowsSql
                : "SELECT %s, \"$count\" FROM (SELECT %s, count(*) AS \"$count\" FROM %s WHERE %s GROUP BY 1)"
                        .formatted(
                                DateRanges.toDateSql(date),
                                SqlText.quoteIdentifier(date.name()),
                                rowsSql,
                                DateRanges.toStoredPredicateSql(table.getSchema(), dates));
        NavigableMap<Integer, Long> rowCounts = new TreeMap<>();
        database.query(sql, row -> Map.entry(row.getInt(1), row.getLong(2)))
                .forEach(entry -> rowCounts.merge(entry.getKey(), entry.getValue(), Long::sum));
        return rowCounts;
    }

    /**
     * Throws PROGRAM_LIMIT_EXCEEDED if the partition is too large for the heap.
     *
     * @param rowsSql the table at the version
     * @param histogram estimates the rows of the dates
     */
    Partition build(String rowsSql, long version, IntRanges dates, DateHistogram histogram) {
        int blockRows = Math.clamp(limits.blockBytes() / Long.BYTES / (columns.size() + 1), 1, MAX_BLOCK_ROWS);
        String columnsSql = columns.stream()
                .map(column -> SqlText.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", "));
        for (IntRanges range : histogram.splitDates(blockRows)) {
            IntRanges blockDates = range.intersect(dates);
            if (!blockDates.isEmpty()) {
                String sql = "SELECT %s FROM %s WHERE %s"
                        .formatted(columnsSql, rowsSql, DateRanges.toStoredPredicateSql(table.getSchema(), blockDates));
                database.run(connection -> ChunkIo.exportBatches(
                        connection,
                        sql,
                        columns.stream().map(Column::type).toList(),
                        Math.min(BATCH_ROWS, blockRows),
                        batch -> addRows(batch, blockRows)));
                writeBlock();
            }
        }
        return new Partition(new ColumnSegment(dates, version, writer.finish()), aggregates.finish(), 0);
    }

    private void addRows(ColumnBatch batch, int blockRows) {
        if (Thread.currentThread().isInterrupted()) {
            throw new CarpoolException(ErrorCode.QUERY_CANCELED, "The build of a partition was interrupted");
        }
        STREAMED_ROWS.increment(batch.rowCount());
        partitionBytes += (long) BYTES_PER_VALUE * columns.size() * batch.rowCount() + batch.getTextLength();
        if (partitionBytes > limits.partitionBytes()) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED, "A partition exceeds max_bytes=" + limits.partitionBytes());
        }
        boolean isFull = ColumnBatches.countRows(pendingRows) + batch.rowCount() > blockRows + BATCH_ROWS / 2
                || pendingRows.stream().mapToLong(ColumnBatch::getTextLength).sum() > limits.blockBytes() / 4;
        if (!isFull) {
            pendingRows.add(batch);
            return;
        }
        int end = findFirstClusterEnd(batch);
        pendingRows.add(batch.selectRows(IntStream.range(0, end).toArray()));
        writeBlock();
        pendingRows.add(batch.selectRows(IntStream.range(end, batch.rowCount()).toArray()));
    }

    private int findFirstClusterEnd(ColumnBatch batch) {
        if (clusterIndex < 0) {
            return 0;
        }
        ColumnVector cluster = batch.columns().get(clusterIndex);
        return IntStream.range(1, batch.rowCount())
                .filter(row -> !Objects.equals(ColumnBatches.getText(cluster, row), ColumnBatches.getText(cluster, 0)))
                .findFirst()
                .orElse(0);
    }

    private void writeBlock() {
        if (ColumnBatches.countRows(pendingRows) > 0) {
            ColumnBatch rows = ColumnBatch.concatenate(pendingRows);
            pendingRows.clear();
            writer.add(rows);
            writer.finishBlock();
            aggregates.addRows(rows);
        }
    }
}
