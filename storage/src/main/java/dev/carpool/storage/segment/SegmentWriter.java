package dev.carpool.storage.segment;

import dev.carpool.core.Checksums;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.SpillBuffer;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.RowOrder;
import dev.carpool.storage.columnar.RunBitmap;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.lang.foreign.MemorySegment;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one segment. It sorts each block by date, and then by a cluster column. Values that are constant in a cluster,
 * such as a receipt's customer, are then stored once, and scans count the clusters without a hash table.
 */
public final class SegmentWriter {
    private static final SecureRandom ID_GENERATOR = new SecureRandom();
    public static final int MAX_BLOCK_ROWS = 400_000;
    private static final int MAX_CARRIED_ROWS = 4096;
    private static final int MAX_BLOCK_BYTES = 48 << 20;

    /** A character takes up to two bytes in a string, and more while its page is coded. */
    private static final int TEXT_WEIGHT = 3;

    /** Each thread that writes or scans a block holds several copies of its text, so a small heap has smaller blocks. */
    private static final int SPILL_THRESHOLD_TEXT_DIVISOR = 4;

    private static final int MIN_PREDICTED_ROWS = 8192;

    private final List<Column> columns;
    private final int dateIndex;
    private final List<SegmentHeader.BlockEntry> blocks = new ArrayList<>();
    private final List<MemorySegment> pages = new ArrayList<>();
    private final List<ColumnBatch> pendingRows = new ArrayList<>();
    private int clusterIndex;
    private int pendingRowCount;
    private long pendingBytes;
    private long pendingTextLength;
    private long bodyLength;

    /** The first elements of pages are mapped files, each of several pages. */
    private int spillCount;

    private long spilledBytes;

    /** Creates a writer that chooses the cluster column from the rows. */
    public SegmentWriter(List<Column> columns, @Nullable String dateName) {
        this(columns, dateName, List.of());
    }

    /** Creates a writer of a table's rows. It clusters them by the start of the primary key, if it has that column. */
    public SegmentWriter(List<Column> columns, TableSchema table) {
        this(
                columns,
                table.findDateColumn().map(ColumnSchema::name).orElse(null),
                table.primaryKey().stream()
                        .filter(name -> !name.equals(table.siteColumn()))
                        .toList());
    }

    /** Creates a writer that clusters the rows by the first of keyNames that is not the date, if it has that column. */
    public SegmentWriter(List<Column> columns, @Nullable String dateName, List<String> keyNames) {
        this.columns = List.copyOf(columns);
        List<String> names = columns.stream().map(Column::name).toList();
        dateIndex = dateName == null ? -1 : names.indexOf(dateName);
        if (dateName != null && dateIndex < 0) {
            throw new IllegalArgumentException("dateName=%s is not in columns=%s".formatted(dateName, names));
        }
        clusterIndex = keyNames.stream()
                .filter(name -> !name.equals(dateName))
                .findFirst()
                .map(names::indexOf)
                .orElse(-1);
    }

    public void add(ColumnBatch rows) {
        if (rows.rowCount() > MAX_BLOCK_ROWS) {
            add(rows.selectRows(IntStream.range(0, rows.rowCount() / 2).toArray()));
            add(rows.selectRows(
                    IntStream.range(rows.rowCount() / 2, rows.rowCount()).toArray()));
        } else if (rows.rowCount() > 0) {
            if (pendingRowCount + rows.rowCount() > MAX_BLOCK_ROWS
                    || pendingBytes > MAX_BLOCK_BYTES
                    || pendingTextLength > SpillBuffer.getThresholdBytes() / SPILL_THRESHOLD_TEXT_DIVISOR) {
                writeWholeClusters();
            }
            addPendingRows(rows);
        }
    }

    /** Ends the current block, so that later rows start another. */
    public void finishBlock() {
        if (pendingRowCount > 0) {
            writeBlock();
        }
    }

    public Segment finish() {
        finishBlock();
        SegmentHeader header = new SegmentHeader(
                SegmentHeader.FORMAT_VERSION,
                ID_GENERATOR.nextLong(),
                columns,
                dateIndex,
                clusterIndex,
                List.copyOf(blocks),
                bodyLength);
        List<MemorySegment> parts = new ArrayList<>(pages);
        parts.addFirst(MemorySegment.ofArray(header.toBytes()));
        return new Segment(header, SpillBuffer.concatenateParts(parts));
    }

    private void addPendingRows(ColumnBatch rows) {
        pendingRows.add(rows);
        pendingRowCount += rows.rowCount();
        long textLength = rows.getTextLength();
        pendingBytes += rows.getDecodedBytes() + (TEXT_WEIGHT - 1) * textLength;
        pendingTextLength += textLength;
    }

    /** Leaves the last cluster pending, since it may continue, and scans need less memory if no cluster spans two blocks. */
    private void writeWholeClusters() {
        ColumnBatch last = pendingRows.getLast();
        int start = last.rowCount();
        if (clusterIndex >= 0 && last.columns().get(clusterIndex) instanceof ColumnVector.Longs keys) {
            while (start > 0 && keys.get(start - 1) == keys.get(last.rowCount() - 1)) {
                start--;
            }
        }
        int keptCount = last.rowCount() - start;
        if (keptCount == 0 || keptCount > Math.min(MAX_CARRIED_ROWS, pendingRowCount / 2)) {
            writeBlock();
            return;
        }
        pendingRows.set(
                pendingRows.size() - 1,
                last.selectRows(IntStream.range(0, start).toArray()));
        pendingRowCount -= keptCount;
        writeBlock();
        addPendingRows(last.selectRows(IntStream.range(start, last.rowCount()).toArray()));
    }

    private void writeBlock() {
        List<ColumnVector> vectors = ColumnBatches.concatenate(pendingRows).columns();
        long[] dates = new long[pendingRowCount];
        for (int row = 0; dateIndex >= 0 && row < dates.length; row++) {
            dates[row] = DateRuns.readDate(vectors.get(dateIndex), row);
        }
        List<PageCodec.Integers> unsorted =
                vectors.stream().map(PageCodec.Integers::of).toList();
        int[] allRows = IntStream.range(0, pendingRowCount).toArray();
        int[] rows = sortByDate(allRows, dates);
        pendingRows.clear();
        pendingRowCount = 0;
        pendingBytes = 0;
        pendingTextLength = 0;
        ClusterSearch search = rows.length < MIN_PREDICTED_ROWS
                ? null
                : new ClusterSearch(
                        unsorted.stream().map(column -> column.values).toList(), rows);
        if (search != null && clusterIndex < 0 && blocks.isEmpty()) {
            clusterIndex = findBestColumn(search::estimateSavedBits);
        }
        int[] sortedRows =
                clusterIndex < 0 ? rows : sortByDate(RowOrder.sortRows(rows, unsorted.get(clusterIndex).values), dates);
        int[] permutation = Arrays.equals(sortedRows, allRows) ? null : sortedRows;
        List<PageCodec.Integers> sorted =
                unsorted.stream().map(column -> column.reorderRows(permutation)).toList();
        int parentIndex = search == null
                ? -1
                : findBestColumn(index -> canBeParent(index, sorted.get(index)) ? search.getValueCount(index) - 1 : 0);
        List<SegmentHeader.Page> entries = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            // The cluster column is sorted, so it needs no index.
            entries.add(writePage(
                    sorted.get(index),
                    (parentIndex < 0 || index == parentIndex) ? null : sorted.get(parentIndex),
                    index == parentIndex && index != clusterIndex));
        }
        DateRuns dateRuns = dateIndex < 0
                ? DateRuns.createUndated(rows.length)
                : DateRuns.of(RowOrder.selectValues(dates, sortedRows));
        blocks.add(new SegmentHeader.BlockEntry(dateRuns, parentIndex, entries));
    }

    private SegmentHeader.Page writePage(
            PageCodec.Integers column, PageCodec.@Nullable Integers parent, boolean isIndexed) {
        byte[] content = PageCodec.encode(column, parent, isIndexed);
        int checksum = Checksums.computeCrc32c(content);
        byte[] page = PageReader.addChecksums(content, checksum);
        pages.add(MemorySegment.ofArray(page));
        bodyLength += page.length;
        if (bodyLength - spilledBytes > SpillBuffer.getThresholdBytes()) {
            spillPages();
        }
        return new SegmentHeader.Page(
                bodyLength - page.length, page.length, checksum, column.bounds, column.dictionary != null);
    }

    private void spillPages() {
        List<MemorySegment> heapPages = pages.subList(spillCount++, pages.size());
        MemorySegment spilled = SpillBuffer.concatenateParts(heapPages);
        heapPages.clear();
        pages.add(spilled);
        spilledBytes = bodyLength;
    }

    /** The parent is the identifier with the most values among those that change from row to row, such as a product. */
    private boolean canBeParent(int index, PageCodec.Integers column) {
        SqlType type = columns.get(index).type();
        return (type.isInteger() || ValueDictionary.isTextType(type)) && RunBitmap.findRuns(column.values) == null;
    }

    /** Returns the index of the column, other than the date, with the highest positive score, or -1. */
    private int findBestColumn(IntToDoubleFunction scorer) {
        int bestIndex = -1;
        double bestScore = 0;
        for (int index = 0; index < columns.size(); index++) {
            double score = index == dateIndex ? 0 : scorer.applyAsDouble(index);
            if (score > bestScore) {
                bestIndex = index;
                bestScore = score;
            }
        }
        return bestIndex;
    }

    private int[] sortByDate(int[] rows, long[] dates) {
        return dateIndex < 0 ? rows : RowOrder.sortRows(rows, dates);
    }
}
