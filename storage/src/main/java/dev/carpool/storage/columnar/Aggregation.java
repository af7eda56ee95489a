package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.storage.columnar.AggregationPlan.KeyPart;
import dev.carpool.storage.columnar.AggregationPlan.KeySource;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One run of a plan, for one thread at a time. Dictionaries may grow between blocks. After an {@link
 * UnsupportedAggregationException}, its state is undefined.
 */
public final class Aggregation {
    private static final int BATCH_ROWS = 131_072;

    /** From this average length, scanning each run of one date by itself costs less than reading the date column. */
    private static final int MIN_RUN_ROWS = 128;

    private static final int MIN_INSPECTED_ROWS = 512;

    /** Listing a column's distinct codes takes a pass, which a block that is rarely read would not repay. */
    private static final int MAX_UNINSPECTED_SCANS = 8;

    private final AggregationPlan plan;
    private final GroupIndex groups;
    private final Accumulators accumulators;

    // The state of each key part for the current block.
    private final PackedColumn[] columns;
    private final int[][] entries;
    private final int[] tupleCounts;
    private final boolean[] isVariable;
    private final boolean[] isFiltering;

    /** The tuple of every accepted row, or -1 if that varies or is unknown. */
    private final int[] onlyTuples;

    private long rowCount;

    Aggregation(AggregationPlan plan) {
        int partCount = plan.parts.size();
        this.plan = plan;
        this.groups = new GroupIndex(partCount);
        this.accumulators = new Accumulators(plan.terms);
        this.columns = new PackedColumn[partCount];
        this.entries = new int[partCount][];
        this.tupleCounts = new int[partCount];
        this.isVariable = new boolean[partCount];
        this.isFiltering = new boolean[partCount];
        this.onlyTuples = new int[partCount];
    }

    /** Adds a block's rows with one of the dates. DuckDB evaluates expressions on the values that are new to them. */
    public void add(ColumnBlock block, IntRanges dates) {
        if (!block.layout.equals(plan.layout)) {
            throw new IllegalArgumentException("The block has another layout than the plan");
        }
        int blockRowCount = block.countRows(dates);
        if (blockRowCount == 0) {
            return;
        }
        rowCount += blockRowCount;
        boolean isReread = block.countScan() > MAX_UNINSPECTED_SCANS;
        for (int part = 0; part < columns.length; part++) {
            KeyPart keyPart = plan.parts.get(part);
            columns[part] = block.getCodes(keyPart.columnIndex());
            entries[part] = keyPart.map().getEntries(plan.tables);
            tupleCounts[part] = keyPart.map().getTupleCount();
            isFiltering[part] = keyPart.map().isFiltering();
            onlyTuples[part] = tupleCounts[part] == 1 ? 0 : -1;
            if (isReread && blockRowCount >= MIN_INSPECTED_ROWS && !inspectCodes(part, block, blockRowCount)) {
                return;
            }
        }
        groups.reserve(tupleCounts, rowCount);
        ScanCursor cursor = ScanCursor.open(block, plan.tables);
        try {
            scanBlock(cursor, block, dates);
        } catch (ArithmeticException e) {
            throw new UnsupportedAggregationException("A number exceeds 64 bits: " + e.getMessage());
        } finally {
            cursor.release();
        }
        if (getByteCount() > plan.maxBytes) {
            throw new UnsupportedAggregationException("The groups exceed the memory limit: groupCount=%d, maxBytes=%d"
                    .formatted(groups.size(), plan.maxBytes));
        }
    }

    /** Estimates the heap that the groups occupy. */
    public long getByteCount() {
        return groups.getByteCount() + accumulators.getByteCount();
    }

    /**
     * Returns the cells so far, with the columns of {@link Cells}, in the order of their first rows. It omits a cell whose
     * counts and sums are all 0.
     */
    public List<ColumnBatch> finish() {
        int[] cells = IntStream.range(0, groups.size())
                .filter(group -> !accumulators.isEmpty(group))
                .toArray();
        List<ColumnBatch> batches = new ArrayList<>();
        for (int start = 0; start < cells.length; start += BATCH_ROWS) {
            batches.add(toBatch(Arrays.copyOfRange(cells, start, Math.min(cells.length, start + BATCH_ROWS))));
        }
        return batches;
    }

    /**
     * Tests a part on the block's distinct codes, which often shows that it rejects no row or yields one tuple. Returns
     * false if it rejects every row.
     */
    private boolean inspectCodes(int part, ColumnBlock block, int scannedRowCount) {
        if (columns[part].isConstant() || (!isFiltering[part] && onlyTuples[part] >= 0)) {
            return true;
        }
        int[] codes = columns[part].getDistinctCodes(block.getRowCount());
        if (codes.length == 0 || codes.length > scannedRowCount / 2) {
            return true;
        }
        int[] tuples = entries[part];
        int signs = 0;
        int maximum = -1;
        int minimum = Integer.MAX_VALUE;
        for (int code : codes) {
            signs |= tuples[code];
            maximum = Math.max(maximum, tuples[code]);
            minimum = Math.min(minimum, tuples[code] & Integer.MAX_VALUE);
        }
        isFiltering[part] = signs < 0;
        onlyTuples[part] = minimum == maximum ? maximum : -1;
        return maximum >= 0;
    }

    private void scanBlock(ScanCursor cursor, ColumnBlock block, IntRanges dates) {
        if (plan.layout.dateIndex < 0) {
            scanRows(cursor, 0, block.getRowCount(), false);
            return;
        }
        DateRuns runs = block.runs;
        boolean readsDate = false;
        for (KeyPart part : plan.parts) {
            readsDate |= part.columnIndex() == plan.layout.dateIndex;
        }
        for (int range = 0; range < dates.getRangeCount(); range++) {
            int startRun = runs.findStartRun(dates, range);
            int endRun = runs.findEndRun(dates, range);
            if (readsDate && runs.starts[endRun] - runs.starts[startRun] >= MIN_RUN_ROWS * (endRun - startRun)) {
                for (int run = startRun; run < endRun; run++) {
                    scanRows(cursor, runs.starts[run], runs.starts[run + 1], true);
                }
            } else if (startRun < endRun) {
                scanRows(cursor, runs.starts[startRun], runs.starts[endRun], false);
            }
        }
    }

    /** Resolves the parts that are constant in these rows once, and scans the rows in vectors. */
    private void scanRows(ScanCursor cursor, int start, int end, boolean hasOneDate) {
        long constantKey = 0;
        for (int part = 0; part < columns.length; part++) {
            isVariable[part] = !columns[part].isConstant()
                    && !(hasOneDate && plan.parts.get(part).columnIndex() == plan.layout.dateIndex);
            if (!isVariable[part]) {
                int tuple = entries[part][(int) columns[part].get(start)];
                if (tuple < 0) {
                    return;
                }
                constantKey |= (long) tuple << groups.getShift(part);
            } else if (onlyTuples[part] >= 0) {
                constantKey |= (long) onlyTuples[part] << groups.getShift(part);
            }
        }
        long[] codes = cursor.borrowVector();
        long[] keys = cursor.borrowVector();
        for (int row = start; row < end; row += RowSelection.MAX_ROWS) {
            cursor.selection.selectRange(row, Math.min(RowSelection.MAX_ROWS, end - row));
            filterRows(cursor, codes);
            if (cursor.selection.count > 0) {
                boolean isOneGroup = findGroups(cursor, constantKey, codes, keys);
                accumulators.addRows(cursor, groups.size(), isOneGroup);
            }
        }
        cursor.returnVector(keys);
        cursor.returnVector(codes);
    }

    private void filterRows(ScanCursor cursor, long[] codes) {
        RowSelection selection = cursor.selection;
        for (int part = 0; part < columns.length; part++) {
            if (isVariable[part] && isFiltering[part]) {
                columns[part].read(selection, codes);
                selection.retainMapped(codes, entries[part]);
            }
        }
        if (plan.condition != null && selection.count > 0) {
            plan.condition.evaluate(cursor, codes);
            selection.retainFlagged(codes);
        }
    }

    /** Writes the group of each selected row to the cursor. Returns whether no key varies among the rows. */
    private boolean findGroups(ScanCursor cursor, long constantKey, long[] codes, long[] keys) {
        int count = cursor.selection.count;
        boolean isOneGroup = true;
        for (int part = 0; part < columns.length; part++) {
            if (isVariable[part] && onlyTuples[part] < 0) {
                if (isOneGroup) {
                    Arrays.fill(keys, 0, count, constantKey);
                    isOneGroup = false;
                }
                columns[part].read(cursor.selection, codes);
                addTuples(codes, count, entries[part], groups.getShift(part), keys);
            }
        }
        if (isOneGroup) {
            keys[0] = constantKey;
            groups.findGroups(keys, 1, cursor.groups);
            Arrays.fill(cursor.groups, 1, count, cursor.groups[0]);
        } else {
            groups.findGroups(keys, count, cursor.groups);
        }
        return isOneGroup;
    }

    private static void addTuples(long[] codes, int count, int[] tuples, int shift, long[] keys) {
        for (int index = 0; index < count; index++) {
            keys[index] |= (long) tuples[(int) codes[index]] << shift;
        }
    }

    private ColumnBatch toBatch(int[] cells) {
        List<ColumnVector> vectors = new ArrayList<>();
        long[] codes = new long[cells.length];
        for (KeySource key : plan.keys) {
            TupleMap map = plan.parts.get(key.partIndex()).map();
            int[] keyCodes = map.getKeyCodes(key.keyIndex());
            for (int index = 0; index < cells.length; index++) {
                codes[index] = keyCodes[groups.getTuple(cells[index], key.partIndex())];
            }
            vectors.add(map.getKeyValues(key.keyIndex()).decode(codes));
        }
        for (int termIndex = 0; termIndex < plan.terms.size(); termIndex++) {
            vectors.add(accumulators.getValues(termIndex, cells));
        }
        return new ColumnBatch(cells.length, vectors);
    }
}
