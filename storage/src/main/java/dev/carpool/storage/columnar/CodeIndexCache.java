package dev.carpool.storage.columnar;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that pass a selective filter through a {@link CodeIndex}. It builds the index of a column once that would have
 * saved as much as it costs, and drops it with the column. Costs are in scanned rows. It is thread-safe.
 */
public final class CodeIndexCache {
    private static final int COST_PER_ACCEPTED_CODE = 40;
    private static final int COST_PER_ACCEPTED_ROW = 6;
    private static final double SEARCH_COST_PER_ROW = 0.5;
    private static final int BUILD_COST_PER_ROW = 10;

    /** Clearing and listing the bits of this many rows costs as much as scanning one. */
    private static final int BITMAP_ROWS_PER_COST = 32;

    private static final int MIN_SCANNED_ROWS = 4096;

    /** An index has up to one entry for each code and 65,535 rows, besides those of the rows. */
    private static final int MAX_CODE_COUNT = 1 << 17;

    private final Cache<PackedColumn, CodeIndex> indexes;

    public CodeIndexCache(ColumnAggregator.CacheFactory cacheFactory) {
        indexes = cacheFactory.createCache(
                Caffeine.newBuilder().weakKeys().executor(Runnable::run), (_, index) -> index.getByteCount());
    }

    /** Returns the ascending rows in which a column has one of a few values, or null if a search of the column is cheaper. */
    public int @Nullable [] findRows(PackedColumn column, ValueSet values) {
        long[] codes = (column.size < MIN_SCANNED_ROWS || !canIndex(column))
                ? null
                : values.toIntegers(column.dictionary, new ValueBounds(column.minimum, column.maximum, false))
                        .findNumbers(column.size / MIN_SCANNED_ROWS);
        CodeIndex index = codes == null ? null : findIndex(column, SEARCH_COST_PER_ROW * column.size);
        return (codes == null || index == null)
                ? null
                : Arrays.stream(codes)
                        .mapToObj(code -> index.listRows((int) code))
                        .flatMapToInt(Arrays::stream)
                        .sorted()
                        .toArray();
    }

    /**
     * Returns a bitmap of the rows whose code a map accepts, or null if a scan is cheaper.
     *
     * @param map covers the codes of the column
     * @param scannedRowCount the number of rows that a scan would test
     */
    long @Nullable [] findAcceptedRows(PackedColumn codes, TupleMap map, int scannedRowCount) {
        if (scannedRowCount < MIN_SCANNED_ROWS || !canIndex(codes)) {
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

    private static boolean canIndex(PackedColumn column) {
        return column.dictionary != null
                && column.runs == null
                && column.maximum < Math.min(MAX_CODE_COUNT, column.size);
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
