package dev.carpool.storage.columnar;

import java.util.Arrays;

/** Numbers distinct 64-bit keys from 0, in the order of their first insertion. It is not thread-safe. */
public final class LongIndex {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int INITIAL_SLOT_COUNT = 16;

    /** Each slot holds an index plus 1, or 0 if it is empty. */
    private int[] slots = new int[INITIAL_SLOT_COUNT];

    private long[] keys = new long[INITIAL_SLOT_COUNT / 2];
    private int size;

    /** Returns a key that identifies two non-negative integers. */
    static long toPairKey(int first, int second) {
        return (long) first << Integer.SIZE | second;
    }

    /** Replaces each value by its index among the distinct values, and returns those in the order of their first rows. */
    public static long[] replaceWithIndexes(long[] values) {
        LongIndex index = new LongIndex();
        for (int row = 0; row < values.length; row++) {
            values[row] = index.add(values[row]);
        }
        return Arrays.copyOf(index.keys, index.size);
    }

    /** Returns the key's index, which equals the previous size if the key is new. */
    int add(long key) {
        int mask = slots.length - 1;
        int slot = getSlot(key, mask);
        for (int entry = slots[slot]; entry != 0; entry = slots[slot]) {
            if (keys[entry - 1] == key) {
                return entry - 1;
            }
            slot = (slot + 1) & mask;
        }
        keys[size++] = key;
        slots[slot] = size;
        if (size == keys.length) {
            grow();
        }
        return size - 1;
    }

    /** Returns the key's index, or -1. */
    int find(long key) {
        int mask = slots.length - 1;
        int slot = getSlot(key, mask);
        while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
            slot = (slot + 1) & mask;
        }
        return slots[slot] - 1;
    }

    long getKey(int index) {
        return keys[index];
    }

    int size() {
        return size;
    }

    long getByteCount() {
        return (long) Integer.BYTES * slots.length + (long) Long.BYTES * keys.length;
    }

    private void grow() {
        keys = Arrays.copyOf(keys, 2 * size);
        slots = new int[2 * keys.length];
        int mask = slots.length - 1;
        for (int index = 0; index < size; index++) {
            int slot = getSlot(keys[index], mask);
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = index + 1;
        }
    }

    private static int getSlot(long key, int mask) {
        return (int) (((key ^ key >>> Integer.SIZE) * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(mask));
    }
}
