package dev.carpool.storage.segment;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.ValueBounds;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.transport.codec.ColumnBatch;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Immutable, self-contained, checksummed columns in blocks. It is thread-safe. Segments are equal if their ids are. */
public final class Segment {
    /** The signed number of rows that a row of changes stands for. */
    public static final Column WEIGHT = new Column("$weight", SqlType.BIGINT);

    /** Reading one row costs about as much as decoding this many in sequence. */
    private static final int ROWS_PER_RANDOM_READ = 12;

    private final SegmentHeader header;
    private final long rowCount;
    private final IntRanges span;
    private final Set<Long> prefetchedOffsets = ConcurrentHashMap.newKeySet();
    private volatile MemorySegment bytes;
    private volatile boolean isCorrupt;
    private volatile long decodedBytes;

    Segment(SegmentHeader header, MemorySegment bytes) {
        this.header = header;
        this.bytes = bytes;
        rowCount = header.blocks().stream()
                .mapToLong(block -> block.dateRuns().getRowCount())
                .sum();
        span = IntRanges.unionAll(header.blocks().stream()
                .map(block -> block.dateRuns().getSpan())
                .toList());
    }

    /** Reads only the header. Throws DATA_CORRUPTED if it is damaged, or if bytes has another size than it states. */
    public static Segment open(MemorySegment bytes) {
        return new Segment(SegmentHeader.read(bytes), bytes);
    }

    public static Segment of(List<Column> columns, @Nullable String dateName, List<ColumnBatch> batches) {
        SegmentWriter writer = new SegmentWriter(columns, dateName);
        batches.forEach(writer::add);
        return writer.finish();
    }

    /** Returns a random number that the writer chose, and that every copy of the bytes shares. */
    public long getId() {
        return header.id();
    }

    public MemorySegment getBytes() {
        return bytes;
    }

    /** Reads from another copy of the bytes from now on, such as a slice of a mapped file with any alignment. */
    public void relocate(MemorySegment equalBytes) {
        bytes = equalBytes;
    }

    /** Checks every checksum, and throws DATA_CORRUPTED if one differs. */
    public void verify() {
        try {
            SegmentHeader.read(bytes);
        } catch (CarpoolException e) {
            isCorrupt = true;
            throw e;
        }
        for (SegmentHeader.BlockEntry block : header.blocks()) {
            block.pages()
                    .forEach(
                            isVersion1()
                                    ? this::readVersion1Page
                                    : page -> openPage(page).verifyChunks());
        }
    }

    /** Returns whether any read has failed a checksum or faulted. */
    public boolean isCorrupt() {
        return isCorrupt;
    }

    public List<Column> getColumns() {
        return header.columns();
    }

    public @Nullable String getDateName() {
        return header.dateIndex() < 0
                ? null
                : getColumns().get(header.dateIndex()).name();
    }

    /** Returns the column by which the rows of each date of a block are sorted, if there is one. */
    public @Nullable String getClusterName() {
        return header.clusterIndex() < 0
                ? null
                : getColumns().get(header.clusterIndex()).name();
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns a superset of the dates of the rows; all dates without a date column. */
    public IntRanges getSpan() {
        return span;
    }

    public int getBlockCount() {
        return header.blocks().size();
    }

    public DateRuns getDateRuns(int blockIndex) {
        return header.blocks().get(blockIndex).dateRuns();
    }

    public ColumnBatch readBlock(int blockIndex, List<String> columnNames) {
        int blockRowCount = getDateRuns(blockIndex).getRowCount();
        return new ColumnBatch(
                blockRowCount,
                columnNames.stream()
                        .map(name -> readColumn(blockIndex, name).toVector(blockRowCount))
                        .toList());
    }

    /** Returns the sum of {@link ColumnBatch#getDecodedBytes} over the blocks. The first call decodes the text columns. */
    public long getDecodedBytes() {
        if (decodedBytes == 0) {
            List<String> textNames = getColumns().stream()
                    .filter(column -> ValueDictionary.isTextType(column.type()))
                    .map(Column::name)
                    .toList();
            decodedBytes = Long.BYTES * getRowCount() * getColumns().size()
                    + IntStream.range(0, getBlockCount())
                            .mapToLong(block -> readBlock(block, textNames).getTextLength())
                            .sum();
        }
        return decodedBytes;
    }

    /** Decodes one column of a block. */
    public PackedColumn readColumn(int blockIndex, String name) {
        SegmentHeader.BlockEntry block = header.blocks().get(blockIndex);
        return isVersion1()
                ? Version1Pages.decode(
                        readVersion1Page(block.pages().get(getColumnIndex(name))),
                        block.dateRuns().getRowCount(),
                        () -> readVersion1Page(block.pages().get(block.parentIndex())))
                : openColumn(block, getColumnIndex(name)).readColumn();
    }

    /** Returns a column with the values of some rows of a block, without runs. It decodes all rows only if they are many. */
    PackedColumn readRows(int blockIndex, String name, int[] rows) {
        return decodesAllRows(blockIndex, rows.length)
                ? readColumn(blockIndex, name).selectRows(rows)
                : openColumn(header.blocks().get(blockIndex), getColumnIndex(name))
                        .readRows(rows);
    }

    boolean decodesAllRows(int blockIndex, int readRowCount) {
        return isVersion1() || readRowCount > getDateRuns(blockIndex).getRowCount() / ROWS_PER_RANDOM_READ;
    }

    /** Returns the bounds of a column of numbers in a block, if the header has them. */
    @Nullable
    ValueBounds findBounds(int blockIndex, String name) {
        SegmentHeader.Page page = header.blocks().get(blockIndex).pages().get(getColumnIndex(name));
        return page.hasDictionary() ? null : page.bounds();
    }

    /** Returns the ascending rows of a block in which a column has one of some values. */
    int[] findRows(int blockIndex, String name, ValueSet values) {
        ValueBounds bounds = findBounds(blockIndex, name);
        if (bounds != null && values.toIntegers(null, bounds).getRangeCount() == 0) {
            return new int[0];
        }
        return isVersion1()
                ? readColumn(blockIndex, name)
                        .findRows(values, getDateRuns(blockIndex).getRowCount())
                : openColumn(header.blocks().get(blockIndex), getColumnIndex(name))
                        .findRows(values, name.equals(getClusterName()));
    }

    /** Like {@link #findRows}, but returns null unless an index leads to them, and to at most maxShare of all rows. */
    int @Nullable [] findIndexedRows(int blockIndex, String name, ValueSet values, double maxShare) {
        return isVersion1()
                ? null
                : openColumn(header.blocks().get(blockIndex), getColumnIndex(name))
                        .findIndexedRows(values, name.equals(getClusterName()), maxShare);
    }

    /** Returns whether a block stores one value for each run of a column's rows. */
    boolean hasRuns(int blockIndex, String name) {
        return !isVersion1()
                && openColumn(header.blocks().get(blockIndex), getColumnIndex(name))
                        .hasRuns();
    }

    /** Returns a new segment with the same rows of some columns, which must include the date column. */
    public Segment selectColumns(List<String> names) {
        SegmentWriter writer = new SegmentWriter(
                names.stream()
                        .map(name -> getColumns().get(getColumnIndex(name)))
                        .toList(),
                getDateName(),
                Stream.ofNullable(getClusterName()).toList());
        for (int index = 0; index < getBlockCount(); index++) {
            writer.add(readBlock(index, names));
        }
        return writer.finish();
    }

    private int getColumnIndex(String name) {
        for (int index = 0; index < getColumns().size(); index++) {
            if (getColumns().get(index).name().equals(name)) {
                return index;
            }
        }
        throw new IllegalArgumentException("Segment lacks a column: name=%s, columns=%s".formatted(name, getColumns()));
    }

    private boolean isVersion1() {
        return header.formatVersion() == 1;
    }

    private StoredColumn openColumn(SegmentHeader.BlockEntry block, int columnIndex) {
        SegmentHeader.Page page = block.pages().get(columnIndex);
        return new StoredColumn(
                openPage(page),
                Objects.requireNonNull(page.bounds()),
                block.dateRuns(),
                () -> openColumn(block, block.parentIndex()).integers);
    }

    private PageReader openPage(SegmentHeader.Page page) {
        prefetchPage(page);
        return new PageReader(
                new PageReader.Source() {
                    @Override
                    public void copyBytes(int offset, byte[] output, int outputOffset, int length) {
                        copyPageBytes(page, offset, output, outputOffset, length);
                    }

                    @Override
                    public RuntimeException markCorrupt() {
                        return Segment.this.markCorrupt(page, null);
                    }
                },
                page.length(),
                page.checksum());
    }

    /**
     * Reads a page of a mapped file into the page cache, on its first use. A page fault would read the device's whole
     * read-ahead window, which can hold every column of the segment.
     */
    private void prefetchPage(SegmentHeader.Page page) {
        MemorySegment source = bytes;
        if (source.isMapped() && prefetchedOffsets.add(page.offset())) {
            try {
                source.asSlice(getBodyOffset(source) + page.offset(), page.length())
                        .load();
            } catch (InternalError e) {
                throw markCorrupt(page, e);
            }
        }
    }

    private long getBodyOffset(MemorySegment source) {
        return source.byteSize() - header.bodyLength();
    }

    private byte[] readVersion1Page(SegmentHeader.Page page) {
        byte[] copy = new byte[page.length()];
        copyPageBytes(page, 0, copy, 0, copy.length);
        if (Checksums.computeCrc32c(copy) != page.checksum()) {
            throw markCorrupt(page, null);
        }
        return copy;
    }

    private void copyPageBytes(SegmentHeader.Page page, int offset, byte[] output, int outputOffset, int length) {
        MemorySegment source = bytes;
        try {
            MemorySegment.copy(
                    source,
                    ValueLayout.JAVA_BYTE,
                    getBodyOffset(source) + page.offset() + offset,
                    output,
                    outputOffset,
                    length);
        } catch (InternalError e) {
            // The JVM reports SIGBUS on a mapped file in this way.
            throw markCorrupt(page, e);
        }
    }

    private CarpoolException markCorrupt(SegmentHeader.Page page, @Nullable Throwable cause) {
        isCorrupt = true;
        return new CarpoolException(
                ErrorCode.DATA_CORRUPTED,
                "Segment page is damaged: segmentId=%x, offset=%d".formatted(getId(), page.offset()),
                cause);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Segment segment && getId() == segment.getId();
    }

    @Override
    public int hashCode() {
        return Long.hashCode(getId());
    }
}
