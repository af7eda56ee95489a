package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.storage.columnar.AggregationPlan.KeyPart;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * One run of a plan, for one thread at a time. Dictionaries may grow between blocks. After an {@link
 * UnsupportedAggregationException}, its state is undefined. Its results have the columns of {@link Cells}, and omit a cell
 * whose counts and sums are all 0.
 */
public final class Aggregation {
    private static final int BATCH_ROWS = 131_072;

    private final AggregationPlan plan;
    private final List<KeyPart> parts;
    private final Accumulators accumulators;
    private final GroupTable groups;
    private final ScanCursor cursor;
    private final PartScan[] partScans;

    /** The parts that vary by row, with the most selective filter first. */
    private final List<PartScan> variableParts = new ArrayList<>();

    private int siteId = -1;

    /** The state of a key part. */
    private static final class PartScan {
        final int index;
        final KeyPart part;
        int[] entries = {};
        boolean isFiltering;
        boolean isGrouping;

        /**
         * The share of the recent rows that passed. A filter that passes most rows only marks the others as rejected, so
         * that the selection stays a range, which is read with vector instructions.
         */
        double passRate;

        boolean isNarrowing;

        PartScan(int index, KeyPart part) {
            this.index = index;
            this.part = part;
        }

        void recordPassRate(int passedCount, int rowCount) {
            passRate = (passRate + (double) passedCount / rowCount) / 2;
        }
    }

    Aggregation(AggregationPlan plan, Predicate<String> isClustered, boolean isAppending) {
        this.plan = plan;
        parts = plan.steps.parts();
        accumulators = new Accumulators(plan.steps.terms(), isClustered);
        groups = new GroupTable(
                plan.steps,
                accumulators,
                (accumulators.hasDistinctSets() || isAppending) ? 0 : plan.maxBytes / 8,
                isAppending);
        cursor = new ScanCursor(plan.steps.inputs().size(), plan.tables);
        partScans = new PartScan[parts.size()];
        for (int index = 0; index < partScans.length; index++) {
            partScans[index] = new PartScan(index, parts.get(index));
            if (!parts.get(index).isConstant()) {
                variableParts.add(partScans[index]);
            }
        }
    }

    /** Adds a block's rows with one of the dates. DuckDB evaluates expressions on the values that are new to them. */
    public void add(Block block, IntRanges dates) {
        DateRuns runs = block.getDateRuns();
        int rowCount = runs.countRows(dates);
        if (rowCount == 0) {
            return;
        }
        int dateInput = bindColumns(block);
        prepareParts(rowCount);
        long[] dateCodes = dateInput < 0 ? new long[0] : cursor.columns[dateInput].getStoredValues();
        int run = 0;
        while (run < runs.getRunCount()) {
            int firstRun = run++;
            if (runs.isSelected(firstRun, dates)) {
                if (dateInput >= 0) {
                    if (DateRanges.isAmbiguous(runs.getDate(firstRun))) {
                        throw new UnsupportedAggregationException(
                                "Several date keys have date=" + runs.getDate(firstRun));
                    }
                    cursor.constants[dateInput] = dateCodes[firstRun];
                }
                while (dateInput < 0 && run < runs.getRunCount() && runs.isSelected(run, dates)) {
                    run++;
                }
                scanRows(runs.getStart(firstRun), runs.getStart(run));
            }
        }
        verifySize(getByteCount());
    }

    /** Frees the values that distinct counts have seen. The caller knows that no later row repeats one of them. */
    public void clearDistinctValues() {
        accumulators.clearDistinctSets();
    }

    /** Estimates the heap that the groups occupy. */
    public long getByteCount() {
        return groups.getByteCount() + accumulators.getByteCount();
    }

    /** Returns the cells so far. */
    public List<ColumnBatch> finish() {
        int[] cells = accumulators.findNonEmptyGroups();
        List<ColumnBatch> batches = new ArrayList<>();
        for (int start = 0; start < cells.length; start += BATCH_ROWS) {
            batches.add(toBlock(Arrays.copyOfRange(cells, start, Math.min(cells.length, start + BATCH_ROWS)), 1, -1)
                    .toBatch());
        }
        return batches;
    }

    /** Returns the cells of one site as a block, with the counts and sums multiplied by sign. */
    public ColumnBlock finishBlock(int sign) {
        return toBlock(accumulators.findNonEmptyGroups(), sign, plan.findDateKey());
    }

    /** Returns the cells of any sites as a block without a date column. */
    public ColumnBlock finishUndatedBlock() {
        return toBlock(accumulators.findNonEmptyGroups(), 1, -1);
    }

    /** Returns the index of the input that is the date column, or -1. That input has one code for each run. */
    private int bindColumns(Block block) {
        int dateInput = -1;
        for (int index = 0; index < cursor.columns.length; index++) {
            ColumnForm form = plan.steps.inputs().get(index);
            ValueDictionary dictionary = form.dictionary();
            if (dictionary == null || !plan.layout.isConstant(form.name())) {
                verifySize(dictionary == null ? 0 : dictionary.getByteCount());
                cursor.columns[index] = block.getColumn(form);
            } else if (form.name().equals(plan.layout.dateName)) {
                dateInput = index;
                cursor.columns[index] = block.getDateRuns().getCodes(dictionary);
            } else if (siteId != block.getSiteId()) {
                long[] codes = {block.getSiteId()};
                dictionary.encodeNumbers(codes);
                cursor.constants[index] = codes[0];
                cursor.columns[index] = PackedColumn.pack(codes, dictionary, null);
            }
        }
        siteId = block.getSiteId();
        return dateInput;
    }

    private void prepareParts(int rowCount) {
        boolean isSafe = accumulators.addBounds(cursor, rowCount);
        for (RowFunction key : plan.steps.numberKeys()) {
            isSafe &= Double.isFinite(key.getMagnitude(cursor));
        }
        for (PartScan scan : partScans) {
            double maxCode = scan.part.codes().getMagnitude(cursor);
            isSafe &= Double.isFinite(maxCode);
            scan.entries = scan.part.map().getEntries(isSafe ? (int) maxCode + 1 : 0, plan.tables);
            scan.isFiltering = scan.part.map().isFiltering();
            scan.isGrouping = scan.part.map().getTupleCount() > 1;
        }
        if (!isSafe) {
            throw new UnsupportedAggregationException("A number can exceed 64 bits");
        }
        variableParts.sort((first, second) -> Double.compare(first.passRate, second.passRate));
        groups.reserve(rowCount);
    }

    /** Resolves the site and the date once, and scans the rows in vectors. */
    private void scanRows(int start, int end) {
        long constantTuples = 0;
        for (PartScan scan : partScans) {
            if (scan.part.isConstant()) {
                int tuple = scan.entries[(int) cursor.constants[scan.part.constantInput()]];
                if (tuple < 0) {
                    return;
                }
                constantTuples = GroupTable.addConstantTuple(constantTuples, tuple);
            }
        }
        long[] codes = ScanCursor.borrowVector();
        long[] keys = ScanCursor.borrowVector();
        long constantKey = -1;
        if (plan.steps.numberKeys().isEmpty()) {
            groups.startKeys(constantTuples, new long[0][], 1, keys);
            constantKey = keys[0];
        }
        for (int row = start; row < end; row += ScanCursor.VECTOR_SIZE) {
            cursor.selectRange(row, Math.min(ScanCursor.VECTOR_SIZE, end - row));
            narrowSelection(codes);
            if (cursor.count > 0) {
                addSelection(constantTuples, constantKey, codes, keys);
            }
        }
        ScanCursor.returnVector(keys);
        ScanCursor.returnVector(codes);
    }

    private void narrowSelection(long[] codes) {
        for (PartScan scan : variableParts) {
            int rowCount = cursor.count;
            scan.isNarrowing = scan.isFiltering && scan.passRate < 0.5;
            if (scan.isNarrowing && rowCount > 0) {
                cursor.retainRows(scan.part.codes(), scan.part.map().getFlags(), codes);
                scan.recordPassRate(cursor.count, rowCount);
            }
        }
    }

    /** {@code constantKey} is the outer part of every key, or -1 if the plan has number keys. */
    private void addSelection(long constantTuples, long constantKey, long[] codes, long[] keys) {
        int count = cursor.count;
        if (constantKey < 0) {
            startNumberKeys(constantTuples, keys);
        } else {
            Arrays.fill(keys, 0, count, constantKey);
        }
        boolean isOneGroup = constantKey >= 0;
        for (PartScan scan : variableParts) {
            if (scan.isGrouping || (scan.isFiltering && !scan.isNarrowing)) {
                scan.part.codes().evaluate(cursor, codes);
                int rejectedCount = addTuples(codes, count, scan.entries, groups.getWeight(scan.index), keys);
                if (!scan.isNarrowing) {
                    scan.recordPassRate(count - rejectedCount, count);
                }
                isOneGroup &= !scan.isGrouping;
            }
        }
        groups.findGroups(keys, count);
        codes[0] = isOneGroup ? constantKey : -1;
        groups.findGroups(codes, 1);
        accumulators.addRows(cursor, siteId, keys, (int) codes[0]);
    }

    private void startNumberKeys(long constantTuples, long[] keys) {
        long[][] vectors = new long[plan.steps.numberKeys().size()][];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = ScanCursor.borrowVector();
            plan.steps.numberKeys().get(index).evaluate(cursor, vectors[index]);
        }
        groups.startKeys(constantTuples, vectors, cursor.count, keys);
        for (long[] vector : vectors) {
            ScanCursor.returnVector(vector);
        }
    }

    /** Adds one digit to each key, and sets the sign bit of a rejected row's key. Returns the number of those rows. */
    private static int addTuples(long[] codes, int count, int[] entries, long weight, long[] keys) {
        for (int index = 0; index < count; index++) {
            codes[index] = entries[(int) codes[index]];
        }
        long rejectedCount = 0;
        for (int index = 0; index < count; index++) {
            long tuple = codes[index];
            keys[index] = (keys[index] + (tuple & Integer.MAX_VALUE) * weight) | (tuple & Long.MIN_VALUE);
            rejectedCount += tuple >>> 63;
        }
        return (int) rejectedCount;
    }

    private void verifySize(long byteCount) {
        if (byteCount > plan.maxBytes) {
            throw new UnsupportedAggregationException(
                    "Groups or a dictionary exceed the memory limit: byteCount=%d, maxBytes=%d"
                            .formatted(byteCount, plan.maxBytes));
        }
    }

    private ColumnBlock toBlock(int[] cells, int sign, int dateIndex) {
        List<long[]> columns = groups.readKeys(plan.steps.keys(), cells);
        for (int termIndex = 0; termIndex < plan.steps.terms().size(); termIndex++) {
            columns.add(accumulators.readTerm(termIndex, cells, sign));
        }
        return ColumnBlock.pack(siteId, cells.length, plan.outputNames, columns, plan::findOutputDictionary, dateIndex);
    }
}
