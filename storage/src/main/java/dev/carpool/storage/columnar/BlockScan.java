package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.storage.columnar.AggregationPlan.KeyPart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the rows of blocks through a plan's filters, one vector at a time. It is not thread-safe. */
abstract class BlockScan {

    final AggregationPlan plan;
    final ScanCursor cursor;
    final PartScan[] partScans;

    /** The parts that vary by row, with the most selective filter first. */
    final List<PartScan> variableParts = new ArrayList<>();

    int siteId = -1;

    /** Null to scan the current block by row. */
    @Nullable
    RunSelection runSelection;

    /** The block's row for each row that the cursor sees; null if they are the same. */
    int @Nullable [] selectedRows;

    private final double maxNarrowingPassRate;

    /** A filter whose operand has long runs in the current block, and that is therefore not evaluated for each row. */
    private @Nullable PartScan skippingScan;

    /** A filter whose accepted rows in the current block an index or its runs have found. */
    private @Nullable PartScan indexedScan;

    private long[] indexedRows = {};

    /** The state of a key part. */
    static final class PartScan {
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

    /** A filter with a pass rate above maxNarrowingPassRate is left to {@link #addSelection}. */
    BlockScan(AggregationPlan plan, double maxNarrowingPassRate) {
        this.plan = plan;
        this.maxNarrowingPassRate = maxNarrowingPassRate;
        List<KeyPart> parts = plan.steps.parts();
        cursor = new ScanCursor(plan.steps.inputs().size(), plan.tables);
        partScans = new PartScan[parts.size()];
        for (int index = 0; index < partScans.length; index++) {
            partScans[index] = new PartScan(index, parts.get(index));
            if (!parts.get(index).isConstant()) {
                variableParts.add(partScans[index]);
            }
        }
    }

    /** Prepares for at most rowCount rows of the cursor's block, on dateCount dates. */
    abstract void startBlock(int rowCount, int dateCount);

    /** Prepares for rows whose constant parts have a result of {@link GroupTable#addConstantTuple}. */
    void startRange(long constantTuples, long[] scratch) {}

    /** Returns whether it has consumed all rows of a started range at once. It may overwrite both vectors. */
    boolean addRange(int start, int end, long[] codes, long[] keys) {
        return false;
    }

    /** Consumes the cursor's rows. It may overwrite both vectors. */
    abstract void addSelection(long[] codes, long[] keys);

    static void verifyNoOverflow(boolean isSafe) {
        if (!isSafe) {
            throw new UnsupportedAggregationException("A number can exceed 64 bits", true);
        }
    }

    final void scanBlock(Block block, IntRanges dates) {
        scanBlock(block, dates, List.of());
    }

    /** It may omit the rows that fail one of optionalRestrictions. */
    final void scanBlock(Block block, IntRanges dates, List<Restriction> optionalRestrictions) {
        RowSelector selector = new RowSelector(plan, optionalRestrictions);
        Block narrowed = block.getDateRuns().countRows(dates) == 0 ? null : selector.narrowBlock(block, dates);
        selectedRows = selector.selectedRows;
        if (narrowed != null) {
            scanDates(narrowed, dates);
        }
    }

    private void scanDates(Block block, IntRanges dates) {
        DateRuns runs = block.getDateRuns();
        int[] bounds = runs.findSelectedRuns(dates);
        int rowCount = 0;
        int dateCount = 0;
        for (int index = 0; index < bounds.length; index += 2) {
            rowCount += runs.getStart(bounds[index + 1]) - runs.getStart(bounds[index]);
            dateCount += bounds[index + 1] - bounds[index];
        }
        if (rowCount == 0) {
            return;
        }
        int dateInput = bindColumns(block);
        prepareParts();
        findIndexedRows(rowCount);
        startBlock(rowCount, dateCount);
        if (indexedScan == null && runSelection == null) {
            filterRuns(runs, dates);
        }
        for (int index = 0; index < bounds.length; index += 2) {
            if (dateInput < 0) {
                scanRows(runs.getStart(bounds[index]), runs.getStart(bounds[index + 1]));
            } else {
                scanEachDate(runs, bounds[index], bounds[index + 1], dateInput);
            }
        }
    }

    private void scanEachDate(DateRuns runs, int firstRun, int endRun, int dateInput) {
        for (int run = firstRun; run < endRun; run++) {
            if (DateRanges.isAmbiguous(runs.getDate(run))) {
                throw new UnsupportedAggregationException("Several date keys have date=" + runs.getDate(run));
            }
            cursor.constants[dateInput] = cursor.columns[dateInput].get(run);
            scanRows(runs.getStart(run), runs.getStart(run + 1));
        }
    }

    /** Returns the index of the input that is the date column, or -1. That input has one code for each run. */
    private int bindColumns(Block block) {
        int dateInput = -1;
        for (int index = 0; index < cursor.columns.length; index++) {
            ColumnForm form = plan.steps.inputs().get(index);
            ValueDictionary dictionary = form.dictionary();
            if (dictionary == null || !plan.layout.isConstant(form.name())) {
                cursor.columns[index] = plan.readColumn(block, form);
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

    private void prepareParts() {
        boolean isSafe = true;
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
        verifyNoOverflow(isSafe);
        variableParts.sort((first, second) -> Double.compare(first.passRate, second.passRate));
        skippingScan = null;
        for (PartScan scan : variableParts) {
            if (skippingScan == null
                    && scan.isFiltering
                    && scan.part.codes() instanceof RowFunction.Input(int inputIndex)
                    && cursor.columns[inputIndex].getLongRunEnds().length > 0) {
                skippingScan = scan;
                scan.isFiltering = false;
            }
        }
    }

    /** Looks up the most selective filter of a coded column in that column's index, unless a scan of rowCount rows is cheaper. */
    private void findIndexedRows(int rowCount) {
        indexedScan = null;
        PartScan best = null;
        for (PartScan scan : variableParts) {
            if (scan.isFiltering
                    && scan.part.codes() instanceof RowFunction.Input(int inputIndex)
                    && cursor.columns[inputIndex].runs == null
                    && (best == null
                            || scan.part.map().getAcceptedShare()
                                    < best.part.map().getAcceptedShare())) {
                best = scan;
            }
        }
        if (best != null) {
            double scannedShare =
                    skippingScan == null ? 1 : skippingScan.part.map().getAcceptedShare();
            long[] bitmap =
                    plan.indexes.findAcceptedRows(getCodes(best), best.part.map(), (int) (scannedShare * rowCount));
            if (bitmap != null) {
                indexedScan = best;
                indexedRows = bitmap;
            }
        }
    }

    /** Evaluates the first narrowing filter once for each run of its operands, if it reads neither the site nor the date. */
    private void filterRuns(DateRuns runs, IntRanges dates) {
        PartScan first =
                variableParts.stream().filter(this::shouldNarrow).findFirst().orElse(null);
        if (first == null) {
            return;
        }
        BitSet operands = new BitSet();
        first.part.codes().collectInputs(operands);
        long[] bitmap = operands.stream()
                        .anyMatch(index -> plan.layout.isConstant(
                                plan.steps.inputs().get(index).name()))
                ? null
                : RunFilter.findAcceptedRows(first.part, cursor, runs, dates);
        if (bitmap != null) {
            indexedScan = first;
            indexedRows = bitmap;
        }
    }

    /** Returns the column of a part whose operand is an input. */
    private PackedColumn getCodes(PartScan scan) {
        return cursor.columns[((RowFunction.Input) scan.part.codes()).inputIndex()];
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
        startRange(constantTuples, keys);
        if (skippingScan != null) {
            scanAcceptedRuns(skippingScan, start, end, codes, keys);
        } else if (!addRange(start, end, codes, keys)) {
            scanVectors(start, end, codes, keys);
        }
        ScanCursor.returnVector(keys);
        ScanCursor.returnVector(codes);
    }

    /** Leaves out the runs that one filter rejects, such as the other sites of a materialized aggregate. */
    private void scanAcceptedRuns(PartScan scan, int start, int end, long[] codes, long[] keys) {
        PackedColumn column = getCodes(scan);
        int[] runEnds = column.getLongRunEnds();
        int found = Arrays.binarySearch(runEnds, start);
        int acceptedStart = start;
        for (int run = found >= 0 ? found + 1 : -found - 1, row = start; row < end; row = runEnds[run++]) {
            if (scan.entries[(int) column.get(row)] < 0) {
                if (acceptedStart < row) {
                    scanVectors(acceptedStart, row, codes, keys);
                }
                acceptedStart = runEnds[run];
            }
        }
        if (acceptedStart < end) {
            scanVectors(acceptedStart, end, codes, keys);
        }
    }

    private void scanVectors(int start, int end, long[] codes, long[] keys) {
        RunSelection runs = runSelection;
        if (runs == null) {
            for (int row = start; row < end; ) {
                row = selectNextRows(row, end, codes);
                if (cursor.count > 0) {
                    addSelection(codes, keys);
                }
            }
        } else {
            runs.startRange(start, end);
            while (runs.selectNextRuns()) {
                narrowSelection(null, codes);
                if (cursor.count > 0) {
                    runs.findRunEnds();
                    addSelection(codes, keys);
                }
            }
        }
    }

    /**
     * Moves the cursor to the next accepted rows of a range, and returns the row after those that it has tested. The first
     * filter fills a vector from many rows, so that the later steps have full vectors, whose cache misses overlap.
     */
    private int selectNextRows(int start, int end, long[] codes) {
        PartScan first = indexedScan;
        for (int index = 0; first == null && index < variableParts.size(); index++) {
            first = shouldNarrow(variableParts.get(index)) ? variableParts.get(index) : null;
        }
        int nextRow;
        if (first == null) {
            nextRow = Math.min(end, start + ScanCursor.VECTOR_SIZE);
            cursor.selectRange(start, nextRow - start);
        } else {
            nextRow = indexedScan != null
                    ? cursor.selectMarkedRows(indexedRows, start, end)
                    : cursor.selectFlaggedRows(
                            first.part.codes(), first.part.map().getFlags(), codes, start, end);
            first.recordPassRate(cursor.count, nextRow - start);
        }
        narrowSelection(first, codes);
        return nextRow;
    }

    private boolean shouldNarrow(PartScan scan) {
        return scan.isFiltering && scan.passRate <= maxNarrowingPassRate;
    }

    /** Applies the selective filters, other than one that has been applied. */
    private void narrowSelection(@Nullable PartScan applied, long[] codes) {
        for (PartScan scan : variableParts) {
            int rowCount = cursor.count;
            boolean isApplied = scan.equals(applied);
            scan.isNarrowing = isApplied || shouldNarrow(scan);
            if (scan.isNarrowing && !isApplied && rowCount > 0) {
                cursor.retainRows(scan.part.codes(), scan.part.map().getFlags(), codes);
                scan.recordPassRate(cursor.count, rowCount);
            }
        }
    }
}
