package dev.carpool.storage.columnar;

/**
 * The loops that look up the code of each row in an array. Those on the offsets of a {@link PackedColumn} save the pass that
 * widens them. A selection appends to the first listedCount of rows, and returns their new count.
 */
final class CodeLookups {
    private CodeLookups() {}

    static void addRange(short[] offsets, int base, int start, int count, int[] entries, long weight, long[] output) {
        for (int index = 0; index < count; index++) {
            output[index] += entries[base + offsets[start + index]] * weight;
        }
    }

    static void addRows(short[] offsets, int base, int[] rows, int count, int[] entries, long weight, long[] output) {
        for (int index = 0; index < count; index++) {
            output[index] += entries[base + offsets[rows[index]]] * weight;
        }
    }

    static void addCodes(long[] codes, int count, int[] entries, long weight, long[] output) {
        if (entries.length == 3) {
            addThreeCodes(codes, count, entries[0] * weight, entries[1] * weight, entries[2] * weight, output);
            return;
        }
        for (int index = 0; index < count; index++) {
            output[index] += entries[(int) codes[index]] * weight;
        }
    }

    /** The codes of a condition need no array, so the JIT compiler vectorizes this loop. */
    private static void addThreeCodes(long[] codes, int count, long first, long second, long third, long[] output) {
        long secondStep = second - first;
        long thirdStep = third - first;
        for (int index = 0; index < count; index++) {
            output[index] += first + (-(codes[index] & 1) & secondStep) + (-(codes[index] >>> 1) & thirdStep);
        }
    }

    static int selectInRange(
            short[] offsets, int base, byte[] flags, int start, int count, int[] rows, int listedCount) {
        int keptCount = listedCount;
        for (int row = start; row < start + count; row++) {
            rows[keptCount] = row;
            keptCount += flags[base + offsets[row]];
        }
        return keptCount;
    }

    static int selectInRange(long[] codes, byte[] flags, int start, int count, int[] rows, int listedCount) {
        int keptCount = listedCount;
        for (int index = 0; index < count; index++) {
            rows[keptCount] = start + index;
            keptCount += flags[(int) codes[index]];
        }
        return keptCount;
    }

    /** Keeps those of the first count rows whose code has the flag 1, and returns their number. */
    static int selectInList(long[] codes, byte[] flags, int count, int[] rows) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            rows[keptCount] = rows[index];
            keptCount += flags[(int) codes[index]];
        }
        return keptCount;
    }
}
