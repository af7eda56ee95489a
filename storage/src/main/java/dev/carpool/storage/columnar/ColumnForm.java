package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The representation in which a scan reads a column.
 *
 * @param bucket the reduction of the values, if any
 * @param dictionary null to read numbers; otherwise the dictionary of the codes
 */
public record ColumnForm(
        String name, @Nullable TimeBucket bucket, @Nullable ValueDictionary dictionary) {
    /** Converts a column from another representation. */
    public PackedColumn convert(PackedColumn stored) {
        ValueDictionary source = stored.dictionary;
        if (bucket == null && Objects.equals(source, dictionary)) {
            return stored;
        }
        long[] values = stored.getStoredValues();
        if (source != null && dictionary != null && bucket == null) {
            replaceByEntries(values, dictionary.encode(source.decode(LongIndex.replaceWithIndexes(values))));
        } else if (dictionary != null
                && bucket == null
                && dictionary.size() > 0
                && hasDenseRange(stored, values.length)) {
            // The first block is coded in row order instead, which gives the frequent values adjacent codes.
            encodeDenseNumbers(stored, values, dictionary);
        } else {
            if (source != null) {
                replaceByEntries(values, source.getNumbers());
            }
            if (bucket != null) {
                bucket.apply(values);
            }
            if (dictionary != null) {
                dictionary.encodeNumbers(values);
            }
        }
        return PackedColumn.pack(values, dictionary, stored.runs);
    }

    private static boolean hasDenseRange(PackedColumn numbers, int valueCount) {
        return !numbers.hasNulls && Long.compareUnsigned(numbers.maximum - numbers.minimum, valueCount) < 0;
    }

    /** Replaces the values of a column by their codes, through an array with an entry for each number in its range. */
    private static void encodeDenseNumbers(PackedColumn numbers, long[] values, ValueDictionary dictionary) {
        long minimum = numbers.minimum;
        int[] entries = new int[(int) (numbers.maximum - minimum) + 1];
        for (long value : values) {
            entries[(int) (value - minimum)] = 1;
        }
        long[] distinctValues = new long[entries.length];
        int distinctCount = 0;
        for (int offset = 0; offset < entries.length; offset++) {
            distinctValues[distinctCount] = minimum + offset;
            distinctCount += entries[offset];
        }
        long[] codes = Arrays.copyOf(distinctValues, distinctCount);
        dictionary.encodeDistinctNumbers(codes);
        for (int index = 0; index < distinctCount; index++) {
            entries[(int) (distinctValues[index] - minimum)] = (int) codes[index];
        }
        for (int row = 0; row < values.length; row++) {
            values[row] = entries[(int) (values[row] - minimum)];
        }
    }

    private static void replaceByEntries(long[] indexes, long[] entries) {
        for (int row = 0; row < indexes.length; row++) {
            indexes[row] = entries[(int) indexes[row]];
        }
    }
}
