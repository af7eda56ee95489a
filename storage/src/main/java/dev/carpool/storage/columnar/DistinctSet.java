package dev.carpool.storage.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The argument tuples that one distinct count has seen in each group. */
final class DistinctSet {
    private static final int WORD_BITS = 6;

    /** For each argument but the last, numbers the pairs of the group or the preceding arguments, and its value. */
    private final List<LongIndex> prefixIndexes = new ArrayList<>();

    /** Numbers the pairs of a prefix and 64 consecutive values of the last argument. Identifiers are mostly dense. */
    private final LongIndex wordIndex = new LongIndex();

    /** For each such pair, a bit for each value seen. */
    private long[] words = {};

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
        for (int argumentIndex = 0; argumentIndex < arguments.size() - 1; argumentIndex++) {
            if (argumentIndex == prefixIndexes.size()) {
                prefixIndexes.add(new LongIndex());
            }
            LongIndex index = prefixIndexes.get(argumentIndex);
            arguments.get(argumentIndex).evaluate(cursor, values);
            for (int row = 0; row < count; row++) {
                prefixes[row] = prefixes[row] < 0 || values[row] == PackedColumn.NULL
                        ? -1
                        : index.add(prefixes[row] << Integer.SIZE | toUnsignedInt(values[row]));
            }
        }
        arguments.getLast().evaluate(cursor, values);
        markNewValues(prefixes, values, count, flags);
        cursor.returnVector(values);
        cursor.returnVector(prefixes);
    }

    long getByteCount() {
        return wideValues.getByteCount()
                + wordIndex.getByteCount()
                + (long) Long.BYTES * words.length
                + prefixIndexes.stream().mapToLong(LongIndex::getByteCount).sum();
    }

    private void markNewValues(long[] prefixes, long[] values, int count, long[] flags) {
        if (wordIndex.size() + count > words.length) {
            words = Arrays.copyOf(words, 2 * wordIndex.size() + count);
        }
        long previousKey = -1;
        int word = 0;
        for (int row = 0; row < count; row++) {
            long value = values[row];
            if (prefixes[row] < 0 || value == PackedColumn.NULL) {
                flags[row] = 0;
                continue;
            }
            long key = (prefixes[row] << Integer.SIZE) | toUnsignedInt(value >> WORD_BITS);
            if (key != previousKey) {
                word = wordIndex.add(key);
                previousKey = key;
            }
            // A shift of a long uses only the low 6 bits of its distance.
            flags[row] = (~words[word] >>> value) & 1;
            words[word] |= 1L << value;
        }
    }

    private long toUnsignedInt(long value) {
        return value >= 0 && value <= Integer.MAX_VALUE ? value : (1L << 31) + wideValues.add(value);
    }
}
