package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the rows of one block that pass a plan's filters. It is not thread-safe. */
public final class RowFilter extends BlockScan {
    /** Null while the accepted rows are the block's first ones, so that a filter that accepts all rows lists none. */
    private int @Nullable [] rows;

    private int rowCount;

    private RowFilter(AggregationPlan plan) {
        super(plan, 1);
    }

    /** Returns the ascending rows on some dates that pass a plan's filters. */
    public static int[] findRows(AggregationPlan plan, Block block, IntRanges dates) {
        int[] rows = findRows(plan, block, dates, List.of());
        return rows != null ? rows : listFirstRows(block.getRowCount(), block.getRowCount());
    }

    /** Returns null for all rows of the block. It may omit the rows that fail one of optionalRestrictions. */
    static int @Nullable [] findRows(
            AggregationPlan plan, Block block, IntRanges dates, List<Restriction> optionalRestrictions) {
        RowFilter filter = new RowFilter(plan);
        filter.scanBlock(block, dates, optionalRestrictions);
        int count = filter.rowCount;
        if (count == block.getRowCount()) {
            return null;
        }
        int[] accepted = filter.rows == null ? listFirstRows(count, count) : Arrays.copyOf(filter.rows, count);
        return filter.selectedRows == null
                ? accepted
                : new JoinedBlock.RowList(filter.selectedRows).selectRows(accepted);
    }

    @Override
    void startBlock(int blockRowCount, int dateCount) {}

    @Override
    void addSelection(long[] codes, long[] keys) {
        int newCount = rowCount + cursor.count;
        if (rows != null || cursor.findRangeStart() != rowCount) {
            rows = rows == null
                    ? listFirstRows(rowCount, 2 * newCount)
                    : newCount > rows.length ? Arrays.copyOf(rows, 2 * newCount) : rows;
            cursor.copyRows(rows, rowCount);
        }
        rowCount = newCount;
    }

    private static int[] listFirstRows(int count, int capacity) {
        int[] firstRows = new int[capacity];
        for (int row = 0; row < count; row++) {
            firstRows[row] = row;
        }
        return firstRows;
    }
}
