package dev.carpool.transport.codec.multiset;

import java.util.Arrays;

/** Numbers distinct values in the order of their first occurrence. */
public final class LongIndex {
    private static final int MAX_DIRECT_VALUE = 1 << 18;

    private long[] values = new long[16];

    /** An open-addressing table of indexes plus 1. */
    private int[] slots = new int[32];

    /** The index plus 1 of each small value, which needs no hashing and is read in order for sorted values. */
    private int[] directSlots = {};

    private int size;

    /** Returns a value that identifies two non-negative integers. */
    public static long toPairKey(int first, int second) {
        return (long) first << Integer.SIZE | second;
    }

    /** Replaces each element by its index among the distinct values, and returns those. */
    public static long[] replaceWithIndexes(long[] elements) {
        LongIndex index = new LongIndex();
        for (int row = 0; row < elements.length; row++) {
            elements[row] = index.add(elements[row]);
        }
        return Arrays.copyOf(index.values, index.size);
    }

    public int getSize() {
        return size;
    }

    public long getValue(int index) {
        return values[index];
    }

    /** Returns -1 for an absent value. */
    public int findIndex(long value) {
        return (value >= 0 && value < directSlots.length ? directSlots[(int) value] : slots[findSlot(value)]) - 1;
    }

    /** Returns the value's index, after adding it if it is absent. */
    public int add(long value) {
        int index = findIndex(value);
        return index >= 0 ? index : append(value);
    }

    private int append(long value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
            slots = new int[4 * size];
            directSlots = new int[Math.min(MAX_DIRECT_VALUE, 32 * size)];
            for (int index = 0; index < size; index++) {
                storeIndex(index);
            }
        }
        values[size++] = value;
        storeIndex(size - 1);
        return size - 1;
    }

    private void storeIndex(int index) {
        long value = values[index];
        if (value >= 0 && value < directSlots.length) {
            directSlots[(int) value] = index + 1;
        } else {
            slots[findSlot(value)] = index + 1;
        }
    }

    private int findSlot(long value) {
        int mask = slots.length - 1;
        int slot = (int) ((value * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(mask));
        while (slots[slot] != 0 && values[slots[slot] - 1] != value) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
