package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.ColumnBatch;

/** The tuples that each group of an aggregation has seen for one distinct count. It is not thread-safe. */
final class DistinctValues {
    private final TupleIndex tuples;
    private final GroupBitmaps bitmaps = new GroupBitmaps();

    DistinctValues(int argumentCount) {
        tuples = new TupleIndex(argumentCount);
    }

    /**
     * Adds the tuple of each row to its group. A tuple with a NULL does not count, and neither does group 0.
     *
     * @param scope tuples of different scopes are distinct
     * @param groups the group of each row. It receives 1 for each row that adds to its group's count, and 0 for the others.
     */
    void addRows(int scope, long[][] arguments, int count, long[] groups, int groupCount) {
        long[] indexes = ScanCursor.borrowVector();
        tuples.addAll(scope, arguments, count, indexes);
        bitmaps.reserve(tuples.size(), groupCount - 1);
        for (long[] argument : arguments) {
            for (int row = 0; row < count; row++) {
                groups[row] &= -Flags.isNotNull(argument[row]);
            }
        }
        for (int row = 0; row < count; row++) {
            long isCounted = Flags.isNonZero(groups[row]);
            int bit = (int) (groups[row] - isCounted);
            groups[row] = (~bitmaps.addWord((int) indexes[row], bit >>> 6, isCounted << bit) >>> bit) & isCounted;
        }
        ScanCursor.returnVector(indexes);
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
