package dev.carpool.storage.columnar;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that pass a selective filter through a {@link CodeIndex}. It builds the index of a column once that would have
 * saved as much as it costs, and drops it with the column. Costs are in scanned rows. It is thread-safe.
 */
final class CodeIndexCache {
    private static final int COST_PER_ACCEPTED_CODE = 40;
    private static final int COST_PER_ACCEPTED_ROW = 6;
    private static final int BUILD_COST_PER_ROW = 10;

    /** Clearing and listing the bits of this many rows costs as much as scanning one. */
    private static final int BITMAP_ROWS_PER_COST = 32;

    private static final int MIN_SCANNED_ROWS = 4096;

    /** An index has up to one entry for each code and 65,535 rows, besides those of the rows. */
    private static final int MAX_CODE_COUNT = 1 << 17;

    private final Cache<PackedColumn, CodeIndex> indexes;

    CodeIndexCache(ColumnAggregator.CacheFactory cacheFactory) {
        indexes = cacheFactory.createIndexCache(
                Caffeine.newBuilder().weakKeys().executor(Runnable::run), (_, index) -> index.getByteCount());
    }

    /**
     * Returns a bitmap of the rows whose code a map accepts, or null if a scan is cheaper.
     *
     * @param map covers the codes of the column
     * @param scannedRowCount the number of rows that a scan would test
     */
    long @Nullable [] findAcceptedRows(PackedColumn codes, TupleMap map, int scannedRowCount) {
        if (scannedRowCount < MIN_SCANNED_ROWS
                || codes.runs != null
                || codes.maximum >= Math.min(MAX_CODE_COUNT, codes.size)) {
            return null;
        }
        int[] acceptedCodes = map.getAcceptedCodes();
        double savedCost = scannedRowCount
                - (double) COST_PER_ACCEPTED_CODE * acceptedCodes.length
                - codes.size * (COST_PER_ACCEPTED_ROW * map.getAcceptedShare() + 1.0 / BITMAP_ROWS_PER_COST);
        CodeIndex index = savedCost > 0 ? findIndex(codes, savedCost) : null;
        if (index == null) {
            return null;
        }
        long[] bitmap = new long[Math.ceilDiv(codes.size, Long.SIZE)];
        index.markRows(acceptedCodes, bitmap);
        return bitmap;
    }

    /** Each eviction raises the savings that the next build requires, so a small cache causes few builds. */
    private @Nullable CodeIndex findIndex(PackedColumn codes, double savedCost) {
        CodeIndex index = codes.indexBuildCount == 0 ? null : indexes.getIfPresent(codes);
        if (index == null) {
            codes.indexSavings += (float) savedCost;
            if (codes.indexSavings >= Math.scalb((double) BUILD_COST_PER_ROW * codes.size, 2 * codes.indexBuildCount)) {
                codes.indexSavings = 0;
                codes.indexBuildCount++;
                index = new CodeIndex(codes);
                indexes.put(codes, index);
            }
        }
        return index;
    }
}
