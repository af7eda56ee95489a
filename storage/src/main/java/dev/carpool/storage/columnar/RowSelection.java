package dev.carpool.storage.columnar;

/** The rows of a block that one step of a scan processes: a range at first, and a list once a filter has run. */
final class RowSelection {
    /** Small enough that a step's vectors stay in the first-level cache. */
    static final int MAX_ROWS = 512;

    /** Valid unless isRange. */
    final int[] rows;

    int start;
    int count;
    boolean isRange;

    RowSelection(int capacity) {
        rows = new int[capacity];
    }

    void selectRange(int firstRow, int rowCount) {
        start = firstRow;
        count = rowCount;
        isRange = true;
    }

    /** Keeps each row whose code has a non-negative entry in map. The loops have no branch that depends on a row. */
    void retainMapped(long[] codes, int[] map) {
        int keptCount = 0;
        if (isRange) {
            for (int index = 0; index < count; index++) {
                rows[keptCount] = start + index;
                keptCount += ~map[(int) codes[index]] >>> 31;
            }
        } else {
            for (int index = 0; index < count; index++) {
                rows[keptCount] = rows[index];
                keptCount += ~map[(int) codes[index]] >>> 31;
            }
        }
        isRange &= keptCount == count;
        count = keptCount;
    }

    /** Keeps each row whose flag is 1. The other flags are 0. */
    void retainFlagged(long[] flags) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            rows[keptCount] = isRange ? start + index : rows[index];
            keptCount += (int) flags[index];
        }
        isRange &= keptCount == count;
        count = keptCount;
    }
}
