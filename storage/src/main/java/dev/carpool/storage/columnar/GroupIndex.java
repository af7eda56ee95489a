package dev.carpool.storage.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers groups from 0 in the order of their first row. A group's key has a bit field for the tuple of each key part.
 * Keys index an array while that is small compared to the input, and a hash table otherwise.
 */
final class GroupIndex {
    private static final int MAX_ARRAY_BITS = 22;
    private static final int MIN_ARRAY_SLOTS = 256;

    /** Clearing this many slots costs about as much as hashing one key. */
    private static final int ARRAY_SLOTS_PER_ROW = 8;

    /** The first bit of each part's field, then the number of bits in use. */
    private int[] shifts;

    /** Each slot holds a group plus 1, or 0. It is null while the hash table is in use. */
    private int @Nullable [] slots;

    private LongIndex hashTable = new LongIndex();
    private long[] keys = {};
    private int size;

    GroupIndex(int partCount) {
        shifts = new int[partCount + 1];
    }

    /** Makes room for each part's tuples, and chooses the representation for an input of rowCount rows. */
    void reserve(int[] tupleCounts, long rowCount) {
        int[] oldShifts = shifts;
        for (int part = 0; part < tupleCounts.length; part++) {
            int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, tupleCounts[part] - 1));
            int missingBitCount = bitCount - (shifts[part + 1] - shifts[part]);
            if (missingBitCount > 0) {
                shifts = shifts.clone();
                for (int later = part + 1; later < shifts.length; later++) {
                    shifts[later] += missingBitCount;
                }
            }
        }
        int keyBitCount = shifts[tupleCounts.length];
        if (keyBitCount >= Long.SIZE) {
            throw new UnsupportedAggregationException("The keys exceed 63 bits: bitCount=" + keyBitCount);
        }
        boolean isDense =
                keyBitCount <= MAX_ARRAY_BITS && 1 << keyBitCount <= MIN_ARRAY_SLOTS + ARRAY_SLOTS_PER_ROW * rowCount;
        if (keyBitCount != oldShifts[tupleCounts.length] || isDense != (slots != null)) {
            rebuild(oldShifts, isDense);
        }
    }

    int getShift(int part) {
        return shifts[part];
    }

    int getTuple(int group, int part) {
        return (int) getField(keys[group], shifts, part);
    }

    int size() {
        return size;
    }

    long getByteCount() {
        return (slots == null ? hashTable.getByteCount() : (long) Integer.BYTES * slots.length)
                + (long) Long.BYTES * keys.length;
    }

    /** Writes the group of each of the first count keys, and adds the groups that are new. */
    void findGroups(long[] rowKeys, int count, int[] groups) {
        if (size + count > keys.length) {
            keys = Arrays.copyOf(keys, 2 * size + count);
        }
        int[] array = slots;
        if (array == null) {
            for (int index = 0; index < count; index++) {
                int group = hashTable.add(rowKeys[index]);
                groups[index] = group;
                keys[group] = rowKeys[index];
            }
            size = hashTable.size();
            return;
        }
        for (int index = 0; index < count; index++) {
            int entry = array[(int) rowKeys[index]];
            if (entry == 0) {
                keys[size++] = rowKeys[index];
                entry = size;
                array[(int) rowKeys[index]] = entry;
            }
            groups[index] = entry - 1;
        }
    }

    private void rebuild(int[] oldShifts, boolean isDense) {
        int[] array = isDense ? new int[1 << shifts[shifts.length - 1]] : null;
        hashTable = new LongIndex();
        for (int group = 0; group < size; group++) {
            long key = 0;
            for (int part = 0; part < shifts.length - 1; part++) {
                key |= getField(keys[group], oldShifts, part) << shifts[part];
            }
            keys[group] = key;
            if (array != null) {
                array[(int) key] = group + 1;
            } else {
                hashTable.add(key);
            }
        }
        slots = array;
    }

    private static long getField(long key, int[] shifts, int part) {
        return (key & ((1L << shifts[part + 1]) - 1)) >>> shifts[part];
    }
}
