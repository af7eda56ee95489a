package dev.carpool.storage.columnar;

/**
 * The rows of a block that one step of a scan processes, in no particular order. It is a range, from which a filter may
 * remove a few rows by moving the last ones into their positions, or else a list. A range is read with vector
 * instructions, so an inner join that rejects one row in a thousand costs little.
 */
final class RowSelection {
    /** Small enough that a step's vectors stay in the first-level cache. */
    static final int MAX_ROWS = 512;

    private static final int MAX_REMOVED_ROWS = MAX_ROWS / 8;

    /** Valid unless isRange. */
    final int[] rows;

    int count;
    boolean isRange;
    int start;

    /** The length of the range, including its removed rows. */
    int rangeLength;

    /** The positions that received the last row, in the order of the removals. */
    private final int[] removedPositions = new int[MAX_REMOVED_ROWS];

    /** One bit for each selected row that the current filter rejects. */
    private final long[] rejectedBits = new long[MAX_ROWS / Long.SIZE];

    RowSelection(int capacity) {
        rows = new int[capacity];
    }

    void selectRange(int firstRow, int rowCount) {
        start = firstRow;
        count = rowCount;
        rangeLength = rowCount;
        isRange = true;
    }

    /** Turns the values of the whole range into those of the selected rows. */
    void removeFromRange(long[] values) {
        for (int removal = 0; removal < rangeLength - count; removal++) {
            values[removedPositions[removal]] = values[rangeLength - 1 - removal];
        }
    }

    /** Keeps each of at most MAX_ROWS rows whose code has a non-negative entry in map. */
    void retainMapped(long[] codes, int[] map) {
        int wordCount = Math.ceilDiv(count, Long.SIZE);
        int rejectedCount = 0;
        for (int word = 0; word < wordCount; word++) {
            rejectedBits[word] = findRejected(codes, word * Long.SIZE, Math.min(count, (word + 1) * Long.SIZE), map);
            rejectedCount += Long.bitCount(rejectedBits[word]);
        }
        if (isRange && rangeLength - count + rejectedCount <= rangeLength / (MAX_ROWS / MAX_REMOVED_ROWS)) {
            removeRejected(wordCount);
        } else if (rejectedCount > 0) {
            listAccepted(wordCount);
        }
    }

    /** Keeps each row whose flag is 1. The other flags are 0. */
    void retainFlagged(long[] flags) {
        convertToList();
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            rows[keptCount] = rows[index];
            keptCount += (int) flags[index];
        }
        count = keptCount;
    }

    /** Collecting bits in a register is faster than appending rows, where each store's address waits for a load. */
    private static long findRejected(long[] codes, int first, int end, int[] map) {
        long bits = 0;
        for (int index = end - 1; index >= first; index--) {
            bits = (bits << 1) | (map[(int) codes[index]] >>> 31);
        }
        return bits;
    }

    /** Goes downwards, so that the row that moves is never a rejected one. */
    private void removeRejected(int wordCount) {
        for (int word = wordCount - 1; word >= 0; word--) {
            for (long bits = rejectedBits[word]; bits != 0; bits ^= Long.highestOneBit(bits)) {
                removedPositions[rangeLength - count--] = (word + 1) * Long.SIZE - 1 - Long.numberOfLeadingZeros(bits);
            }
        }
    }

    private void listAccepted(int wordCount) {
        boolean isWholeRange = isRange && count == rangeLength;
        if (!isWholeRange) {
            convertToList();
        }
        int keptCount = 0;
        for (int word = 0; word < wordCount; word++) {
            int first = word * Long.SIZE;
            long bits = ~rejectedBits[word] & (-1L >>> Math.max(0, first + Long.SIZE - count));
            for (; bits != 0; bits &= bits - 1) {
                int position = first + Long.numberOfTrailingZeros(bits);
                rows[keptCount++] = isWholeRange ? start + position : rows[position];
            }
        }
        isRange = false;
        count = keptCount;
    }

    private void convertToList() {
        if (isRange) {
            for (int position = 0; position < rangeLength; position++) {
                rows[position] = start + position;
            }
            for (int removal = 0; removal < rangeLength - count; removal++) {
                rows[removedPositions[removal]] = rows[rangeLength - 1 - removal];
            }
            isRange = false;
        }
    }
}
