package dev.carpool.storage.columnar;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The position of a scan: its columns of the current block, and the selected rows, which are a range or an ascending list. */
final class ScanCursor {
    /** Small enough that the vectors of one step stay in the first-level cache. */
    static final int VECTOR_SIZE = 512;

    private static final ThreadLocal<Deque<long[]>> FREE_VECTORS = ThreadLocal.withInitial(ArrayDeque::new);

    /** One for each input of the plan. */
    final PackedColumn[] columns;

    /** For each input that is the site or the date, its code in the current run. */
    final long[] constants;

    final @Nullable LookupTables tables;
    final SharedVectors sharedVectors = new SharedVectors();
    int count;

    private int[] rows = {};
    private boolean isRange;
    private int start;

    ScanCursor(int inputCount, @Nullable LookupTables tables) {
        this.columns = new PackedColumn[inputCount];
        this.constants = new long[inputCount];
        this.tables = tables;
    }

    /** Creates a cursor that shares the block and the constants of another. */
    ScanCursor(ScanCursor other) {
        columns = other.columns;
        constants = other.constants;
        tables = other.tables;
    }

    static long[] borrowVector() {
        long[] vector = FREE_VECTORS.get().poll();
        return vector == null ? new long[VECTOR_SIZE] : vector;
    }

    static void returnVector(long[] vector) {
        FREE_VECTORS.get().push(vector);
    }

    void selectRange(int firstRow, int rowCount) {
        start = firstRow;
        count = rowCount;
        isRange = true;
    }

    /** Returns the array that lists the selected rows. {@link #selectRange} does not update it. */
    int[] getRowList() {
        if (rows.length == 0) {
            rows = new int[VECTOR_SIZE];
        }
        return rows;
    }

    /** Returns the first selected row if the selection is a range, and otherwise -1. */
    int findRangeStart() {
        return isRange ? start : -1;
    }

    void selectListedRows(int rowCount) {
        count = rowCount;
        isRange = false;
    }

    /** Writes the selected rows to output, from an offset on. */
    void copyRows(int[] output, int offset) {
        for (int index = 0; index < count; index++) {
            output[offset + index] = isRange ? start + index : rows[index];
        }
    }

    /** Writes an input's integer for each selected row to the start of output. */
    void read(int inputIndex, long[] output) {
        if (isRange) {
            columns[inputIndex].readRange(start, count, output);
        } else {
            columns[inputIndex].readRows(rows, count, output);
        }
    }

    /** Adds the entry of each selected row's code, times weight, to the start of output. It may overwrite codes. */
    void addEntries(RowFunction codeFunction, int[] entries, long weight, long[] codes, long[] output) {
        PackedColumn column = findColumn(codeFunction);
        short[] offsets = column == null ? null : column.findShortOffsets();
        if (column != null && offsets != null) {
            if (isRange) {
                CodeLookups.addRange(offsets, (int) column.base, start, count, entries, weight, output);
            } else {
                CodeLookups.addRows(offsets, (int) column.base, rows, count, entries, weight, output);
            }
        } else {
            codeFunction.evaluate(this, codes);
            CodeLookups.addCodes(codes, count, entries, weight, output);
        }
    }

    /** Keeps the selected rows whose code has the flag 1. */
    void retainRows(RowFunction codeFunction, byte[] flags, long[] codes) {
        if (isRange) {
            selectFlaggedRows(codeFunction, flags, codes, start, start + count);
        } else {
            codeFunction.evaluate(this, codes);
            count = CodeLookups.selectInList(codes, flags, count, rows);
        }
    }

    /**
     * Selects the rows from firstRow on whose code has the flag 1, until they fill half of a vector or reach endRow. Returns
     * the first row that it has not tested.
     */
    int selectFlaggedRows(RowFunction codeFunction, byte[] flags, long[] codes, int firstRow, int endRow) {
        PackedColumn column = findColumn(codeFunction);
        short[] offsets = column == null ? null : column.findShortOffsets();
        rows = getRowList();
        int keptCount = 0;
        int row = firstRow;
        for (; row < endRow && keptCount < VECTOR_SIZE / 2; row += count) {
            selectRange(row, Math.min(VECTOR_SIZE - keptCount, endRow - row));
            if (column != null && offsets != null) {
                keptCount = CodeLookups.selectInRange(offsets, (int) column.base, flags, row, count, rows, keptCount);
            } else {
                codeFunction.evaluate(this, codes);
                keptCount = CodeLookups.selectInRange(codes, flags, row, count, rows, keptCount);
            }
        }
        start = firstRow;
        count = keptCount;
        isRange = keptCount == row - firstRow;
        return row;
    }

    /** Like {@link #selectFlaggedRows}, for the rows whose bit is set in a bitmap. */
    int selectMarkedRows(long[] bitmap, int firstRow, int endRow) {
        int[] list = getRowList();
        int keptCount = 0;
        int word = firstRow >>> 6;
        int endWord = Math.ceilDiv(endRow, Long.SIZE);
        for (long mask = -1L << firstRow; word < endWord && keptCount <= VECTOR_SIZE - Long.SIZE; word++, mask = -1) {
            long bits = bitmap[word] & mask;
            if (bits != 0) {
                listBits(bits, word * Long.SIZE, list, keptCount);
                keptCount += Long.bitCount(bits);
            }
        }
        while (keptCount > 0 && list[keptCount - 1] >= endRow) {
            keptCount--;
        }
        selectListedRows(keptCount);
        return Math.min(endRow, word * Long.SIZE);
    }

    /** Writes firstRow plus the index of each set bit, from offset on. Writing four at a time, and so up to three more, saves mispredicted branches. */
    private static void listBits(long word, int firstRow, int[] output, int offset) {
        long bits = word;
        for (int index = offset; bits != 0; index += 4) {
            output[index] = firstRow + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
            output[index + 1] = firstRow + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
            output[index + 2] = firstRow + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
            output[index + 3] = firstRow + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
        }
    }

    private @Nullable PackedColumn findColumn(RowFunction function) {
        return function instanceof RowFunction.Input(int inputIndex) ? columns[inputIndex] : null;
    }
}
