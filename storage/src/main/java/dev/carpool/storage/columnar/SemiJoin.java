package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.BitSet;

/** Selects the rows whose value of a column occurs in other blocks. It is not thread-safe while values are added. */
public final class SemiJoin {
    private final LongIndex values = new LongIndex();

    /** Adds the values of a column of numbers. */
    public void addValues(Block block, String name) {
        for (long value : block.getColumn(new ColumnForm(name, null, null)).getStoredValues()) {
            values.add(value);
        }
    }

    public int getValueCount() {
        return values.getSize();
    }

    /** Returns the rows on some dates that have one of the values in a column of numbers. It probes each run once. */
    public RowRanges selectRows(Block block, String name, IntRanges dates) {
        PackedColumn column = block.getColumn(new ColumnForm(name, null, null));
        long[] stored = column.getStoredValues();
        BitSet starts = column.runs == null ? null : BitSet.valueOf(column.runs.getWords());
        BitSet rows = new BitSet();
        int start = 0;
        for (int index = 0; index < stored.length; index++) {
            int end = starts == null
                    ? start + 1
                    : index == stored.length - 1 ? block.getRowCount() : starts.nextSetBit(start + 1);
            if (values.findIndex(stored[index]) >= 0) {
                rows.set(start, end);
            }
            start = end;
        }
        DateRuns runs = block.getDateRuns();
        for (int run = 0; run < runs.getRunCount(); run++) {
            if (!runs.isSelected(run, dates)) {
                rows.clear(runs.getStart(run), runs.getStart(run + 1));
            }
        }
        return RowRanges.select(block, rows.stream().toArray(), null);
    }
}
