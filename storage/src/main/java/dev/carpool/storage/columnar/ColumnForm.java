package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The representation in which a scan reads a column.
 *
 * @param bucket the reduction of the values, if any
 * @param dictionary null to read numbers; otherwise the dictionary of the codes
 */
public record ColumnForm(
        String name, @Nullable TimeBucket bucket, @Nullable ValueDictionary dictionary) {
    /** Fewer values do not repay copying the codes of a dictionary that has grown. */
    private static final int MIN_DENSE_VALUES = 4096;

    /** Converts a column from another representation. */
    public PackedColumn convert(PackedColumn stored) {
        ValueDictionary source = stored.dictionary;
        if (bucket == null && Objects.equals(source, dictionary)) {
            return stored;
        }
        if (dictionary != null && bucket == null) {
            // One read of held or gathered rows converts a column of each of their blocks.
            dictionary.verifyTextBytes();
            PackedColumn codes =
                    source == null ? findDenseCodes(stored, dictionary) : findRecoded(stored, source, dictionary);
            if (codes != null) {
                return codes;
            }
        }
        long[] values = stored.getStoredValues();
        RunBitmap runs = stored.runs;
        if (source != null && dictionary != null && bucket == null) {
            replaceByEntries(
                    values, values.length, dictionary.encode(source.decode(LongIndex.replaceWithIndexes(values))));
        } else if (dictionary != null
                && bucket == null
                && dictionary.size() > 0
                && hasDenseRange(stored, values.length)) {
            // The first block is coded in row order instead, which gives the frequent values adjacent codes.
            encodeDenseNumbers(stored, values, dictionary);
        } else {
            if (source != null) {
                replaceByEntries(values, values.length, source.getNumbers());
            }
            if (bucket != null) {
                bucket.apply(values);
                // Many consecutive receipts have the same hour.
                runs = runs == null ? null : runs.mergeEqualRuns(values);
                values = runs == null ? values : Arrays.copyOf(values, runs.getRunCount());
            }
            if (dictionary != null) {
                dictionary.encodeNumbers(values);
            }
        }
        return PackedColumn.pack(values, dictionary, runs);
    }

    /** Returns null unless the dictionary's numbers are dense, and include those of the column. */
    private static @Nullable PackedColumn findDenseCodes(PackedColumn numbers, ValueDictionary dictionary) {
        DenseCodes dense = numbers.size < MIN_DENSE_VALUES ? null : dictionary.findDenseCodes();
        if (dense == null || !dense.covers(numbers)) {
            return null;
        }
        AtomicBoolean isComplete = new AtomicBoolean(true);
        PackedColumn codes = PackedColumn.packRanges(
                numbers.size,
                new ValueBounds(0, dense.codeCount - 1, false),
                dictionary,
                numbers.runs,
                (start, count, output) -> {
                    numbers.widen(start, count, output);
                    if (isComplete.get() && !dense.replaceWithCodes(output, count, numbers.hasNulls)) {
                        isComplete.set(false);
                    }
                });
        return isComplete.get() ? codes : null;
    }

    /** Returns null unless the source has fewer entries than the column, so that translating all of them is cheaper. */
    private static @Nullable PackedColumn findRecoded(
            PackedColumn codes, ValueDictionary source, ValueDictionary dictionary) {
        if (codes.size == 0 || codes.maximum >= codes.size) {
            return null;
        }
        long[] entries = dictionary.encode(
                source.decode(LongStream.rangeClosed(0, codes.maximum).toArray()));
        return PackedColumn.packRanges(
                codes.size, ValueBounds.compute(entries), dictionary, codes.runs, (start, count, output) -> {
                    codes.widen(start, count, output);
                    replaceByEntries(output, count, entries);
                });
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

    private static void replaceByEntries(long[] indexes, int count, long[] entries) {
        for (int row = 0; row < count; row++) {
            indexes[row] = entries[(int) indexes[row]];
        }
    }
}
