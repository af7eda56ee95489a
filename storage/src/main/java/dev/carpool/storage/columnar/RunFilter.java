package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.AggregationPlan.KeyPart;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a filter whose operands are all stored in runs, such as a receipt's customer, once for each run. */
final class RunFilter {
    /** Fewer rows do not repay a bitmap of the block. */
    private static final int MIN_ROWS = 4096;

    private RunFilter() {}

    /**
     * Returns a bitmap that marks the accepted rows among those on some dates, or null if the filter needs each row.
     *
     * @param part has its map's entries for the cursor's columns
     */
    static long @Nullable [] findAcceptedRows(KeyPart part, ScanCursor cursor, DateRuns dateRuns, IntRanges dates) {
        List<RunBitmap> bitmaps = new ArrayList<>();
        if (dateRuns.countRows(dates) < MIN_ROWS
                || !RunSelection.collectBitmaps(part.codes(), cursor, bitmaps)
                || bitmaps.isEmpty()) {
            return null;
        }
        long[] starts = bitmaps.getFirst().getWords().clone();
        for (RunBitmap bitmap : bitmaps.subList(1, bitmaps.size())) {
            for (int word = 0; word < starts.length; word++) {
                starts[word] |= bitmap.getWords()[word];
            }
        }

        long[] bitmap = new long[starts.length];
        int[] bounds = dateRuns.findSelectedRuns(dates);
        int firstRow = dateRuns.getStart(bounds[0]);
        int endRow = dateRuns.getStart(bounds[bounds.length - 1]);
        starts[firstRow >>> 6] |= 1L << firstRow;
        byte[] flags = part.map().getFlags();
        long[] codes = ScanCursor.borrowVector();
        int previousFlag = 0;
        for (int row = firstRow; row < endRow; ) {
            row = cursor.selectMarkedRows(starts, row, endRow);
            part.codes().evaluate(cursor, codes);
            int[] rows = cursor.getRowList();
            for (int index = 0; index < cursor.count; index++) {
                int flag = flags[(int) codes[index]];
                bitmap[rows[index] >>> 6] |= (long) (flag ^ previousFlag) << rows[index];
                previousFlag = flag;
            }
        }
        ScanCursor.returnVector(codes);
        computePrefixParities(bitmap);
        return bitmap;
    }

    /** Turns the bits of the rows at which the result changes into the results. */
    private static void computePrefixParities(long[] bitmap) {
        long carry = 0;
        for (int word = 0; word < bitmap.length; word++) {
            long bits = bitmap[word];
            for (int shift = 1; shift < Long.SIZE; shift *= 2) {
                bits ^= bits << shift;
            }
            bitmap[word] = bits ^ carry;
            carry = bitmap[word] >> (Long.SIZE - 1);
        }
    }
}
