package dev.carpool.storage.columnar;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The position of one thread's scan, and its temporary vectors. They are shared by the aggregations of a thread. */
final class ScanCursor {
    private static final ThreadLocal<ScanCursor> CURSORS = ThreadLocal.withInitial(ScanCursor::new);

    final RowSelection selection = new RowSelection(RowSelection.MAX_ROWS);
    final int[] groups = new int[RowSelection.MAX_ROWS];

    @Nullable
    LookupTables tables;

    private final Deque<long[]> freeVectors = new ArrayDeque<>();
    private @Nullable ColumnBlock block;

    private ScanCursor() {}

    /** Returns the calling thread's cursor, which the caller must release. */
    static ScanCursor open(ColumnBlock block, @Nullable LookupTables tables) {
        ScanCursor cursor = CURSORS.get();
        cursor.block = block;
        cursor.tables = tables;
        return cursor;
    }

    void release() {
        block = null;
        tables = null;
    }

    ColumnBlock getBlock() {
        return Objects.requireNonNull(block);
    }

    /** Writes the codes of the selected rows to output, and returns their count. */
    int readCodes(int columnIndex, long[] output) {
        getBlock().getCodes(columnIndex).read(selection, output);
        return selection.count;
    }

    long[] borrowVector() {
        return freeVectors.isEmpty() ? new long[RowSelection.MAX_ROWS] : freeVectors.pop();
    }

    void returnVector(long[] vector) {
        freeVectors.push(vector);
    }
}
