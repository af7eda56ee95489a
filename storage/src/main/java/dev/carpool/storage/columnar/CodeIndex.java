package dev.carpool.storage.columnar;

import java.util.Arrays;

/**
 * An immutable inverted index of a column that has a code for each row. It lists the ascending rows of each code by their
 * distances, in about 2 bytes a row and 4 bytes a code.
 */
final class CodeIndex implements Sized {
    /** This entry advances by its own value without listing a row. */
    private static final int SKIP = Character.MAX_VALUE;

    /** The first entry of each code, then the number of entries. */
    private final int[] starts;

    /** The distance of each row from the previous one with its code, or from row 0. */
    private final char[] entries;

    CodeIndex(PackedColumn column) {
        int codeCount = (int) column.maximum + 1;
        starts = new int[codeCount + 1];
        long[] codes = ScanCursor.borrowVector();
        int[] previousRows = new int[codeCount];
        for (int start = 0; start < column.size; start += codes.length) {
            int count = Math.min(codes.length, column.size - start);
            column.widen(start, count, codes);
            countEntries(codes, start, count, previousRows);
        }
        for (int code = 0; code < codeCount; code++) {
            starts[code + 1] += starts[code];
        }
        entries = new char[starts[codeCount]];
        int[] positions = starts.clone();
        previousRows = new int[codeCount];
        for (int start = 0; start < column.size; start += codes.length) {
            int count = Math.min(codes.length, column.size - start);
            column.widen(start, count, codes);
            writeEntries(codes, start, count, previousRows, positions);
        }
        ScanCursor.returnVector(codes);
    }

    /** Sets the bit of each row that has one of some ascending codes. The bitmap has a bit for each row of the column. */
    void markRows(int[] codes, long[] bitmap) {
        long[] ranges = ScanCursor.borrowVector();
        for (int first = 0; first < codes.length; first += ranges.length) {
            int rangeCount = findRanges(codes, first, Math.min(codes.length, first + ranges.length), ranges);
            markFirstRows(ranges, rangeCount, bitmap);
            for (int index = 0; index < rangeCount; index++) {
                markRange((int) ranges[index], (int) (ranges[index] >>> Integer.SIZE), bitmap);
            }
        }
        ScanCursor.returnVector(ranges);
    }

    /** Returns the ascending rows that have a code. */
    int[] listRows(int code) {
        if (code >= starts.length - 1) {
            return new int[0];
        }
        int[] rows = new int[starts[code + 1] - starts[code]];
        int count = 0;
        int row = 0;
        for (int position = starts[code]; position < starts[code + 1]; position++) {
            row += entries[position];
            rows[count] = row;
            count += (int) Flags.isNonZero(entries[position] ^ SKIP);
        }
        return Arrays.copyOf(rows, count);
    }

    @Override
    public long getByteCount() {
        return (long) Integer.BYTES * starts.length + (long) Character.BYTES * entries.length;
    }

    /** Writes the end and the start of the entries of each code that has any, and returns the number of those codes. */
    private int findRanges(int[] codes, int firstIndex, int endIndex, long[] ranges) {
        int rangeCount = 0;
        for (int index = firstIndex; index < endIndex && codes[index] < starts.length - 1; index++) {
            int start = starts[codes[index]];
            int end = starts[codes[index] + 1];
            ranges[rangeCount] = (long) end << Integer.SIZE | start;
            rangeCount += (start - end) >>> 31;
        }
        return rangeCount;
    }

    /** This loop has no branch on the entries, so the cache misses of all ranges overlap. */
    private void markFirstRows(long[] ranges, int rangeCount, long[] bitmap) {
        for (int index = 0; index < rangeCount; index++) {
            int row = entries[(int) ranges[index]];
            bitmap[row >>> 6] |= Flags.isNonZero(row ^ SKIP) << row;
        }
    }

    private void markRange(int start, int end, long[] bitmap) {
        int row = 0;
        for (int position = start; position < end; position++) {
            row += entries[position];
            bitmap[row >>> 6] |= Flags.isNonZero(entries[position] ^ SKIP) << row;
        }
    }

    private void countEntries(long[] codes, int firstRow, int count, int[] previousRows) {
        for (int index = 0; index < count; index++) {
            int code = (int) codes[index];
            starts[code + 1] += 1 + (firstRow + index - previousRows[code]) / SKIP;
            previousRows[code] = firstRow + index;
        }
    }

    private void writeEntries(long[] codes, int firstRow, int count, int[] previousRows, int[] positions) {
        for (int index = 0; index < count; index++) {
            int code = (int) codes[index];
            int distance = firstRow + index - previousRows[code];
            for (; distance >= SKIP; distance -= SKIP) {
                entries[positions[code]++] = SKIP;
            }
            entries[positions[code]++] = (char) distance;
            previousRows[code] = firstRow + index;
        }
    }
}
