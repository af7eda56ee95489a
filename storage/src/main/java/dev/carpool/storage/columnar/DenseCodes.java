package dev.carpool.storage.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable copy of the codes of a dictionary whose numbers are close together, in an array that a number indexes. */
final class DenseCodes {

    private static final int MAX_ENTRIES_PER_CODE = 16;
    private static final int MIN_ENTRY_LIMIT = 4096;

    final int codeCount;

    /** The code of NULL, then those of the numbers from the minimum on. An absent one is -1. */
    private final int[] entries;

    private final long minimum;

    private DenseCodes(long[] numbers, int codeCount, long minimum, int span) {
        this.codeCount = codeCount;
        this.minimum = minimum;
        entries = new int[span + 1];
        Arrays.fill(entries, -1);
        for (int code = 0; code < codeCount; code++) {
            entries[numbers[code] == PackedColumn.NULL ? 0 : (int) (numbers[code] - minimum) + 1] = code;
        }
    }

    /** Returns the codes of the first codeCount numbers of a dictionary, or null if they are too far apart. */
    static @Nullable DenseCodes find(long[] numbers, int codeCount) {
        ValueBounds bounds = ValueBounds.compute(Arrays.copyOf(numbers, codeCount));
        long difference = bounds.maximum() - bounds.minimum();
        return Long.compareUnsigned(difference, MIN_ENTRY_LIMIT + (long) MAX_ENTRIES_PER_CODE * codeCount) < 0
                ? new DenseCodes(numbers, codeCount, bounds.minimum(), (int) difference + 1)
                : null;
    }

    long getByteCount() {
        return (long) Integer.BYTES * entries.length;
    }

    /** Returns whether the numbers of a column are all within the range of the array. */
    boolean covers(PackedColumn column) {
        return column.maximum == PackedColumn.NULL
                || (column.minimum >= minimum
                        && column.maximum - minimum >= 0
                        && column.maximum - minimum < entries.length - 1);
    }

    /** Replaces the first count numbers of a covered column by their codes. Returns false if one of them has none. */
    boolean replaceWithCodes(long[] values, int count, boolean hasNulls) {
        if (hasNulls) {
            PackedColumn.replace(values, count, PackedColumn.NULL, minimum - 1);
        }
        int signs = 0;
        for (int index = 0; index < count; index++) {
            int code = entries[(int) (values[index] - minimum) + 1];
            values[index] = code;
            signs |= code;
        }
        return signs >= 0;
    }
}
