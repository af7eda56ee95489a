package dev.carpool.storage.columnar;

import java.util.Arrays;
import java.util.List;

/**
 * Tells the values that occur only once in some arrays from those that may repeat. It has two bits for each of 8 to 16 hashes a
 * value, so it fits a core's cache where a hash table does not. About a tenth of the single values seem to repeat.
 */
final class RepeatFilter {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int MAX_WORD_COUNT = 1 << 24;

    /** A word has the flags of 32 hashes: in its low half whether one has occurred, and in its high half whether twice. */
    private final long[] words;

    private final int shift;

    RepeatFilter(List<long[]> arrays) {
        long valueCount = arrays.stream().mapToLong(values -> values.length).sum();
        words = new long[Integer.highestOneBit(Math.clamp(valueCount / 2, 2, MAX_WORD_COUNT))];
        shift = Long.numberOfLeadingZeros(words.length - 1);
        for (long[] values : arrays) {
            addValues(values);
        }
    }

    /** Returns the ascending indexes of the values of one of the arrays that may repeat. */
    int[] findRepeats(long[] values) {
        int[] indexes = new int[values.length];
        int count = 0;
        for (int index = 0; index < values.length; index++) {
            long hash = computeHash(values[index]);
            indexes[count] = index;
            count += (int) (words[(int) (hash >>> shift)] >>> (Integer.SIZE + getBit(hash))) & 1;
        }
        return Arrays.copyOf(indexes, count);
    }

    private void addValues(long[] values) {
        for (long value : values) {
            long hash = computeHash(value);
            int index = (int) (hash >>> shift);
            long flag = 1L << getBit(hash);
            words[index] |= flag | (words[index] & flag) << Integer.SIZE;
        }
    }

    private static int getBit(long hash) {
        return (int) (hash >>> Integer.SIZE) & (Integer.SIZE - 1);
    }

    /** The rotation keeps it independent of the hash by which hubs divide the values. */
    private static long computeHash(long value) {
        return Long.rotateLeft(value * HASH_MULTIPLIER, 23) * HASH_MULTIPLIER;
    }
}
