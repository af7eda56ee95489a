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

    /** Keeps the selected rows whose code has the flag 1. */
    void retainRows(RowFunction codeFunction, byte[] flags, long[] codes) {
        rows = getRowList();
        int keptCount = (isRange && codeFunction instanceof RowFunction.Input(int inputIndex))
                ? columns[inputIndex].selectFlaggedRows(start, count, flags, rows)
                : -1;
        if (keptCount < 0) {
            codeFunction.evaluate(this, codes);
            keptCount =
                    isRange ? selectInRange(codes, flags, start, count, rows) : selectInList(codes, flags, count, rows);
        }
        isRange = isRange && keptCount == count;
        count = keptCount;
    }

    private static int selectInRange(long[] codes, byte[] flags, int start, int count, int[] rows) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            rows[keptCount] = start + index;
            keptCount += flags[(int) codes[index]];
        }
        return keptCount;
    }

    private static int selectInList(long[] codes, byte[] flags, int count, int[] rows) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            rows[keptCount] = rows[index];
            keptCount += flags[(int) codes[index]];
        }
        return keptCount;
    }
}
