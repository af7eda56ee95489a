package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import java.util.Arrays;
import java.util.List;

/** Lists the rows of one block that pass a plan's filters. It is not thread-safe. */
public final class RowFilter extends BlockScan {
    private int[] rows = {};
    private int rowCount;

    private RowFilter(AggregationPlan plan) {
        super(plan, 1);
    }

    /** Returns the ascending rows on some dates that pass a plan's filters. */
    public static int[] findRows(AggregationPlan plan, Block block, IntRanges dates) {
        return findRows(plan, block, dates, List.of());
    }

    /** It may omit the rows that fail one of optionalRestrictions. */
    static int[] findRows(AggregationPlan plan, Block block, IntRanges dates, List<Restriction> optionalRestrictions) {
        RowFilter filter = new RowFilter(plan);
        filter.scanBlock(block, dates, optionalRestrictions);
        int[] accepted = Arrays.copyOf(filter.rows, filter.rowCount);
        return filter.selectedRows == null
                ? accepted
                : new JoinedBlock.RowList(filter.selectedRows).selectRows(accepted);
    }

    @Override
    void startBlock(int blockRowCount, int dateCount) {}

    @Override
    void addSelection(long[] codes, long[] keys) {
        if (rowCount + cursor.count > rows.length) {
            rows = Arrays.copyOf(rows, 2 * (rowCount + cursor.count));
        }
        cursor.copyRows(rows, rowCount);
        rowCount += cursor.count;
    }
}
