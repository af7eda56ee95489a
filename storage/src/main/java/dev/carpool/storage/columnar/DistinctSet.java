package dev.carpool.storage.columnar;

import java.util.ArrayList;
import java.util.List;

/** The argument tuples that one distinct count has seen in each group. */
final class DistinctSet {
    /** For each argument, numbers the pairs of the group or the preceding arguments, and this argument's value. */
    private final List<LongIndex> prefixIndexes = new ArrayList<>();

    /** Numbers the values that do not fit the lower half of a pair. */
    private final LongIndex wideValues = new LongIndex();

    /**
     * Sets each row's flag to 1 if its tuple is new in its group, and to 0 otherwise.
     *
     * @param flags on entry, 1 for the rows that pass the filter and 0 for the others
     */
    void markNewTuples(ScanCursor cursor, List<RowFunction> arguments, long[] flags) {
        int count = cursor.selection.count;
        long[] prefixes = cursor.borrowVector();
        long[] values = cursor.borrowVector();
        for (int row = 0; row < count; row++) {
            prefixes[row] = flags[row] == 0 ? -1 : cursor.groups[row];
        }
        for (int argumentIndex = 0; argumentIndex < arguments.size(); argumentIndex++) {
            if (argumentIndex == prefixIndexes.size()) {
                prefixIndexes.add(new LongIndex());
            }
            LongIndex index = prefixIndexes.get(argumentIndex);
            arguments.get(argumentIndex).evaluate(cursor, values);
            for (int row = 0; row < count; row++) {
                int previousSize = index.size();
                prefixes[row] = prefixes[row] < 0 || values[row] == PackedColumn.NULL
                        ? -1
                        : index.add(prefixes[row] << Integer.SIZE | toUnsignedInt(values[row]));
                flags[row] = index.size() > previousSize ? 1 : 0;
            }
        }
        cursor.returnVector(values);
        cursor.returnVector(prefixes);
    }

    long getByteCount() {
        return wideValues.getByteCount()
                + prefixIndexes.stream().mapToLong(LongIndex::getByteCount).sum();
    }

    private long toUnsignedInt(long value) {
        return value >= 0 && value <= Integer.MAX_VALUE ? value : (1L << 31) + wideValues.add(value);
    }
}
