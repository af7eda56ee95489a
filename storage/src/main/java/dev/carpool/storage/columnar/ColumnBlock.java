package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Immutable rows of one site, as packed columns, sorted by date if the layout has one. It is thread-safe. */
public final class ColumnBlock {
    private static final int OVERHEAD_BYTES = 160;

    final BlockLayout layout;
    final DateRuns runs;
    private final int siteId;
    private final int rowCount;

    /** The values of each column; null where only codes are stored. */
    private final @Nullable PackedColumn[] numbers;

    /** The dictionary codes of each column; null until they are needed. The array is replaced, never modified. */
    private volatile @Nullable PackedColumn[] codes;

    /** Approximate, since threads may lose each other's increments. */
    private int scanCount;

    private ColumnBlock(
            BlockLayout layout,
            int siteId,
            int rowCount,
            DateRuns runs,
            @Nullable PackedColumn[] numbers,
            @Nullable PackedColumn[] codes) {
        this.layout = layout;
        this.siteId = siteId;
        this.rowCount = rowCount;
        this.runs = runs;
        this.numbers = numbers;
        this.codes = codes;
    }

    static ColumnBlock pack(BlockLayout layout, int siteId, ColumnBatch batch) {
        int[] sortedRows = null;
        DateRuns runs = layout.dateIndex < 0
                ? DateRuns.NONE
                : DateRuns.findSorted(batch.columns().get(layout.dateIndex - 1));
        if (runs == null) {
            sortedRows = new int[batch.rowCount()];
            runs = DateRuns.sort(batch.columns().get(layout.dateIndex - 1), sortedRows);
        }
        @Nullable PackedColumn[] numbers = new PackedColumn[layout.getColumns().size()];
        @Nullable PackedColumn[] codes = new PackedColumn[numbers.length];
        codes[BlockLayout.SITE_INDEX] = PackedColumn.createConstant(
                layout.getDictionary(BlockLayout.SITE_INDEX).encode(ColumnVector.Longs.of(siteId))[0]);
        for (int index = 1; index < numbers.length; index++) {
            ColumnVector vector = batch.columns().get(index - 1);
            long[] values = layout.isKey(index) ? null : toNumbers(vector, sortedRows);
            if (values != null) {
                numbers[index] = PackedColumn.pack(values);
            } else if (index == layout.dateIndex) {
                codes[index] = PackedColumn.pack(runs.encodeDates(layout.getDictionary(index)));
            } else {
                codes[index] =
                        PackedColumn.pack(reorder(layout.getDictionary(index).encode(vector), sortedRows));
            }
        }
        return new ColumnBlock(layout, siteId, batch.rowCount(), runs, numbers, codes);
    }

    static ColumnBlock read(BlockLayout layout, ByteBuffer bytes) {
        ByteBuffer input = bytes.order(ByteOrder.nativeOrder());
        int siteId = input.getInt();
        int rowCount = input.getInt();
        int[] dates = new int[input.getInt()];
        int[] starts = new int[dates.length + 1];
        for (int run = 0; run < dates.length; run++) {
            dates[run] = input.getInt();
            starts[run + 1] = input.getInt();
        }
        @Nullable PackedColumn[] numbers = new PackedColumn[layout.getColumns().size()];
        @Nullable PackedColumn[] codes = new PackedColumn[numbers.length];
        for (int index = 0; index < numbers.length; index++) {
            (input.get() != 0 ? numbers : codes)[index] = PackedColumn.read(input, rowCount);
        }
        return new ColumnBlock(layout, siteId, rowCount, new DateRuns(dates, starts), numbers, codes);
    }

    /** Returns bytes for {@link BlockLayout#readBlock} in this process, between the position and the limit. */
    public ByteBuffer toBytes() {
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(getByteCount())).order(ByteOrder.nativeOrder());
        output.putInt(siteId).putInt(rowCount).putInt(runs.dates.length);
        for (int run = 0; run < runs.dates.length; run++) {
            output.putInt(runs.dates[run]).putInt(runs.starts[run + 1]);
        }
        for (int index = 0; index < numbers.length; index++) {
            PackedColumn column = numbers[index];
            output.put((byte) (column != null ? 1 : 0));
            (column != null ? column : getCodes(index)).write(output, rowCount);
        }
        return output.flip();
    }

    /** Divides the block into blocks of consecutive dates, of which all but the last have at least minRowCount rows. */
    public List<ColumnBlock> splitByDate(int minRowCount) {
        if (layout.dateIndex < 0) {
            return List.of(this);
        }
        List<ColumnBlock> parts = new ArrayList<>();
        int startRun = 0;
        for (int endRun = 1; endRun <= runs.dates.length; endRun++) {
            int start = runs.starts[startRun];
            int end = runs.starts[endRun];
            if (end - start >= minRowCount || end == rowCount) {
                DateRuns partRuns = new DateRuns(
                        Arrays.copyOfRange(runs.dates, startRun, endRun),
                        Arrays.stream(runs.starts, startRun, endRun + 1)
                                .map(row -> row - start)
                                .toArray());
                parts.add(new ColumnBlock(
                        layout,
                        siteId,
                        end - start,
                        partRuns,
                        copyRange(numbers, start, end),
                        copyRange(codes, start, end)));
                startRun = endRun;
            }
        }
        return parts;
    }

    public int getSiteId() {
        return siteId;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the number of rows with one of the dates. Without a date column, any date selects every row. */
    public int countRows(IntRanges dates) {
        if (layout.dateIndex < 0) {
            return dates.isEmpty() ? 0 : rowCount;
        }
        int count = 0;
        for (int range = 0; range < dates.getRangeCount(); range++) {
            count += runs.starts[runs.findEndRun(dates, range)] - runs.starts[runs.findStartRun(dates, range)];
        }
        return count;
    }

    /** Estimates the heap that the block occupies, without the dictionaries. */
    public long getByteCount() {
        long byteCount = OVERHEAD_BYTES + 2L * Integer.BYTES * runs.dates.length;
        for (@Nullable PackedColumn[] columns : List.of(numbers, codes)) {
            for (PackedColumn column : columns) {
                byteCount += column == null ? 0 : column.getByteCount(rowCount);
            }
        }
        return byteCount;
    }

    /** Returns the dates of the rows; all dates if the layout has no date column. */
    public IntRanges getDates() {
        // The greatest bound of a range is an open end, so the day before it stands for infinity too.
        return layout.dateIndex < 0
                ? IntRanges.ALL
                : IntRanges.from(Arrays.stream(runs.dates).map(date -> Math.min(date, Integer.MAX_VALUE - 1)));
    }

    /** Returns the rows with one of the dates, without the site column. */
    public ColumnBatch toBatch(IntRanges dates) {
        return toBatch(selectRows(dates));
    }

    /** Returns a selection of any size with the rows that have one of the dates. */
    RowSelection selectRows(IntRanges dates) {
        RowSelection selection = new RowSelection(countRows(dates));
        if (selection.rows.length == rowCount) {
            selection.selectRange(0, rowCount);
            return selection;
        }
        for (int range = 0; range < dates.getRangeCount(); range++) {
            int end = runs.starts[runs.findEndRun(dates, range)];
            for (int row = runs.starts[runs.findStartRun(dates, range)]; row < end; row++) {
                selection.rows[selection.count++] = row;
            }
        }
        return selection;
    }

    ColumnBatch toBatch(RowSelection selection) {
        List<ColumnVector> vectors = new ArrayList<>();
        for (int index = 1; index < numbers.length; index++) {
            long[] values = new long[selection.count];
            PackedColumn column = numbers[index];
            (column != null ? column : getCodes(index)).read(selection, values);
            vectors.add(
                    column != null
                            ? toVector(values)
                            : layout.getDictionary(index).decode(values));
        }
        return new ColumnBatch(selection.count, vectors);
    }

    /** Records a scan, and returns the number of scans so far, up to 255. */
    int countScan() {
        return scanCount < 255 ? ++scanCount : scanCount;
    }

    /** Returns the values of a column, or null if only its codes are stored. */
    @Nullable
    PackedColumn findNumbers(int columnIndex) {
        return numbers[columnIndex];
    }

    /** Returns the dictionary codes of a column. The first call for a column of numbers extends its dictionary. */
    PackedColumn getCodes(int columnIndex) {
        PackedColumn column = codes[columnIndex];
        return column != null ? column : addCodes(columnIndex);
    }

    /** Converts numbers with {@link PackedColumn#NULL} to a vector, which takes over the array. */
    static ColumnVector toVector(long[] values) {
        BitSet nulls = new BitSet();
        for (int row = 0; row < values.length; row++) {
            if (values[row] == PackedColumn.NULL) {
                nulls.set(row);
                values[row] = 0;
            }
        }
        return new ColumnVector.Longs(values, nulls);
    }

    private synchronized PackedColumn addCodes(int columnIndex) {
        PackedColumn column = codes[columnIndex];
        if (column == null) {
            long[] values = Objects.requireNonNull(numbers[columnIndex]).toArray(rowCount);
            column = PackedColumn.pack(layout.getDictionary(columnIndex).encode(toVector(values)));
            @Nullable PackedColumn[] newCodes = codes.clone();
            newCodes[columnIndex] = column;
            codes = newCodes;
        }
        return column;
    }

    /** Returns null if a value is text, or equals {@link PackedColumn#NULL}. */
    private static long @Nullable [] toNumbers(ColumnVector vector, int @Nullable [] sortedRows) {
        if (!(vector instanceof ColumnVector.Longs longs)) {
            return null;
        }
        long[] values = new long[longs.size()];
        boolean hasNullValue = false;
        for (int row = 0; row < values.length; row++) {
            values[row] = longs.get(sortedRows == null ? row : sortedRows[row]);
            hasNullValue |= values[row] == PackedColumn.NULL;
        }
        if (longs.findNextNull(0) >= 0) {
            Arrays.setAll(
                    values,
                    row -> longs.isNull(sortedRows == null ? row : sortedRows[row]) ? PackedColumn.NULL : values[row]);
        }
        return hasNullValue ? null : values;
    }

    private static @Nullable PackedColumn[] copyRange(@Nullable PackedColumn[] columns, int start, int end) {
        @Nullable PackedColumn[] copies = new PackedColumn[columns.length];
        for (int index = 0; index < columns.length; index++) {
            PackedColumn column = columns[index];
            copies[index] = column == null ? null : column.copyRange(start, end);
        }
        return copies;
    }

    private static long[] reorder(long[] values, int @Nullable [] sortedRows) {
        if (sortedRows == null) {
            return values;
        }
        long[] sorted = new long[values.length];
        for (int row = 0; row < sorted.length; row++) {
            sorted[row] = values[sortedRows[row]];
        }
        return sorted;
    }
}
