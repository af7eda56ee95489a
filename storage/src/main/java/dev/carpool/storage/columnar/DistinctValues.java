package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.ColumnBatch;
import java.util.Arrays;
import java.util.List;

/** The tuples that each group of an aggregation has seen for one distinct count. It is not thread-safe. */
final class DistinctValues {
    private final List<RowFunction> arguments;
    private final TupleIndex tuples;
    private final GroupBitmaps bitmaps = new GroupBitmaps();

    DistinctValues(List<RowFunction> arguments) {
        this.arguments = arguments;
        tuples = new TupleIndex(arguments.size());
    }

    /**
     * Adds the tuple of each of the cursor's rows to its group. A tuple with a NULL does not count, and neither does group 0.
     *
     * @param scope tuples of different scopes are distinct
     * @param groups the group of each row. It receives 1 for each row that adds to its group's count, and 0 for the others.
     */
    void addRows(ScanCursor cursor, int scope, long[] groups, int groupCount) {
        long[] indexes = ScanCursor.borrowVector();
        PackedColumn column =
                (arguments.size() == 1 && arguments.getFirst() instanceof RowFunction.Input(int inputIndex))
                        ? cursor.columns[inputIndex]
                        : null;
        int start = cursor.findRangeStart();
        if (column != null && column.runs != null && start >= 0) {
            indexRuns(scope, column, column.runs, start, cursor.count, indexes);
        } else {
            long[][] vectors = new long[arguments.size()][];
            for (int index = 0; index < vectors.length; index++) {
                vectors[index] = ScanCursor.borrowVector();
                arguments.get(index).evaluate(cursor, vectors[index]);
            }
            indexTuples(scope, vectors, cursor.count, indexes);
            Arrays.stream(vectors).forEach(ScanCursor::returnVector);
        }
        bitmaps.reserve(tuples.size(), groupCount - 1);
        setBits(bitmaps, indexes, groups, cursor.count);
        ScanCursor.returnVector(indexes);
    }

    private static void setBits(GroupBitmaps bitmaps, long[] indexes, long[] groups, int count) {
        for (int row = 0; row < count; row++) {
            long isCounted = (-groups[row] & ~indexes[row]) >>> 63;
            int bit = (int) ((groups[row] - 1) & -isCounted);
            groups[row] = (~bitmaps.addWord((int) indexes[row], bit >>> 6, isCounted << bit) >>> bit) & isCounted;
        }
    }

    /** Like {@link #indexTuples}, for a range of a column that has one value for each run. */
    private void indexRuns(int scope, PackedColumn column, RunBitmap runs, int start, int count, long[] indexes) {
        long[] values = ScanCursor.borrowVector();
        long[] runIndexes = ScanCursor.borrowVector();
        int firstRun = runs.getRun(start);
        int runCount = runs.getRun(start + count - 1) - firstRun + 1;
        column.widen(firstRun, runCount, values);
        indexTuples(scope, new long[][] {values}, runCount, runIndexes);
        runs.expandRuns(start, count, runIndexes, indexes, 0);
        ScanCursor.returnVector(runIndexes);
        ScanCursor.returnVector(values);
    }

    /** Writes the index of each tuple, with the sign bit set if it has a NULL. */
    private void indexTuples(int scope, long[][] vectors, int count, long[] indexes) {
        tuples.addAll(scope, vectors, count, indexes);
        for (long[] vector : vectors) {
            for (int row = 0; row < count; row++) {
                indexes[row] |= (Flags.isNotNull(vector[row]) - 1) & Long.MIN_VALUE;
            }
        }
    }

    /** Returns the {@link GroupedValues#words} of a count with one argument, where bit 0 stands for group 1. */
    ColumnBatch toWords() {
        GroupedValues.WordWriter writer = new GroupedValues.WordWriter(tuples.size());
        bitmaps.forEachWord((value, wordIndex, bits) -> writer.addWord(tuples.getValue(value, 0), wordIndex, bits));
        return writer.toBatch();
    }

    long getByteCount() {
        return tuples.getByteCount() + bitmaps.getByteCount();
    }
}
