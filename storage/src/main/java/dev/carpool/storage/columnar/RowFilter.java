package dev.carpool.storage.columnar;

import java.util.Arrays;

/** Lists the rows of one block that pass a plan's filters. It is not thread-safe. */
final class RowFilter extends BlockScan {
    private int[] rows = new int[ScanCursor.VECTOR_SIZE];
    private int rowCount;

    RowFilter(AggregationPlan plan) {
        super(plan, 1);
    }

    int[] getRows() {
        int[] accepted = Arrays.copyOf(rows, rowCount);
        return selectedRows == null ? accepted : new JoinedBlock.RowList(selectedRows).selectRows(accepted);
    }

    @Override
    void startBlock(int blockRowCount, int dateCount) {}

    @Override
    void addSelection(long[] codes, long[] keys) {
        if (rowCount + cursor.count > rows.length) {
            rows = Arrays.copyOf(rows, 2 * rows.length);
        }
        cursor.copyRows(rows, rowCount);
        rowCount += cursor.count;
    }
}
