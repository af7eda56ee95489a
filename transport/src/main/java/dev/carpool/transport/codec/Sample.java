package dev.carpool.transport.codec;

/** Chooses the rows on which the encoder compares plans: strips of adjacent rows, so that predictors can learn. */
final class Sample {
    private static final int MIN_STRIP_ROWS = 32;
    private static final int MAX_STRIP_COUNT = 32;

    private Sample() {}

    /** Returns at most {@code maxSize} ascending row indexes. */
    static int[] chooseRows(int rowCount, int maxSize) {
        int stripCount = rowCount <= maxSize ? 1 : Math.clamp(maxSize / MIN_STRIP_ROWS, 1, MAX_STRIP_COUNT);
        int stripRows = Math.min(rowCount, maxSize) / stripCount;
        int stride = rowCount / stripCount;
        int[] rows = new int[stripCount * stripRows];
        for (int index = 0; index < rows.length; index++) {
            rows[index] = index / stripRows * stride + (stride - stripRows) / 2 + index % stripRows;
        }
        return rows;
    }
}
