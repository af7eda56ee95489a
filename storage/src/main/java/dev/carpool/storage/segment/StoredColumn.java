package dev.carpool.storage.segment;

import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RunBitmap;
import dev.carpool.storage.columnar.ValueBounds;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.storage.columnar.ValueSet;
import java.util.BitSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One page that {@link PageCodec} wrote. Each method decodes only the parts that it needs. It is not thread-safe. */
final class StoredColumn {
    /** Searching for one key costs about as much as scanning this many rows. */
    private static final int ROWS_PER_SEARCH = 4096;

    final StoredIntegers integers;
    private final PageReader page;
    private final ValueBounds bounds;
    private final DateRuns dateRuns;
    private final int indexOffset;
    private final int dictionaryOffset;
    private final @Nullable SparseIntegers runs;

    /** {@code parentOpener} returns the integers of the block's parent column. */
    StoredColumn(PageReader page, ValueBounds bounds, DateRuns dateRuns, Supplier<StoredIntegers> parentOpener) {
        this.page = page;
        this.bounds = bounds;
        this.dateRuns = dateRuns;
        int encoding = page.readInt(0);
        indexOffset = page.readInt(Integer.BYTES);
        dictionaryOffset = page.readInt(2 * Integer.BYTES);
        runs = encoding == PageCodec.RUNS ? SparseIntegers.open(page, PageCodec.HEADER_BYTES) : null;
        integers = runs != null
                ? runs::readFloorValue
                : encoding == PageCodec.PREDICTED
                        ? new PredictedIntegers(page, PageCodec.HEADER_BYTES, parentOpener)
                        : new PackedIntegers(page, PageCodec.HEADER_BYTES);
    }

    boolean hasRuns() {
        return runs != null;
    }

    PackedColumn readColumn() {
        return readColumn(readDictionary());
    }

    /** Returns a column with one integer for each of some ascending rows. */
    PackedColumn readRows(int[] rows) {
        long[] values = new long[rows.length];
        for (int index = 0; index < rows.length; index++) {
            values[index] = integers.readValue(rows[index]);
        }
        return PackedColumn.pack(values, readDictionary(), null);
    }

    /**
     * Returns the ascending rows that have one of the values.
     *
     * @param isSorted whether the integers ascend within each date
     */
    int[] findRows(ValueSet values, boolean isSorted) {
        int[] rows = findIndexedRows(values, isSorted, 1);
        return rows != null ? rows : readColumn().findRows(values, dateRuns.getRowCount());
    }

    /** Like {@link #findRows}, but returns null if it would decode a greater share of the column than maxShare, or has no index. */
    int @Nullable [] findIndexedRows(ValueSet values, boolean isSorted, double maxShare) {
        ValueSet keySet = values.toIntegers(readDictionary(), bounds);
        int maxSearchCount = 1 + dateRuns.getRowCount() / ROWS_PER_SEARCH;
        if (isSorted && (long) keySet.getRangeCount() * dateRuns.getRunCount() <= maxSearchCount) {
            return searchDates(keySet);
        }
        long[] keys = indexOffset == 0 ? null : keySet.findNumbers(maxSearchCount);
        BitSet zones = keys == null ? null : new KeyIndex(page, indexOffset, dateRuns.getRowCount()).findZones(keys);
        return (zones == null
                        || zones.cardinality() > maxShare * Math.ceilDiv(dateRuns.getRowCount(), KeyIndex.ZONE_ROWS))
                ? null
                : scanZones(keySet, zones);
    }

    private PackedColumn readColumn(@Nullable ValueDictionary dictionary) {
        return runs == null
                ? PackedColumn.packRanges(dateRuns.getRowCount(), bounds, dictionary, null, integers::readRange)
                : PackedColumn.packRanges(
                        runs.values().size,
                        bounds,
                        dictionary,
                        new RunBitmap(runs.indexes().readWords()),
                        runs.values()::readRange);
    }

    private int[] searchDates(ValueSet keys) {
        IntStream.Builder rows = IntStream.builder();
        for (int run = 0; run < dateRuns.getRunCount(); run++) {
            int end = dateRuns.getStart(run + 1);
            for (int range = 0; range < keys.getRangeCount(); range++) {
                int row = integers.findLowerBound(dateRuns.getStart(run), end, keys.getMinimum(range));
                for (; row < end && integers.readValue(row) <= keys.getMaximum(range); row++) {
                    rows.add(row);
                }
            }
        }
        return rows.build().toArray();
    }

    private int[] scanZones(ValueSet keys, BitSet zones) {
        IntStream.Builder rows = IntStream.builder();
        long[] zoneValues = new long[zones.isEmpty() ? 0 : KeyIndex.ZONE_ROWS];
        zones.stream().forEach(zone -> {
            int start = zone * KeyIndex.ZONE_ROWS;
            int count = Math.min(KeyIndex.ZONE_ROWS, dateRuns.getRowCount() - start);
            integers.readRange(start, count, zoneValues);
            keys.findMatches(zoneValues, count, index -> rows.add(start + index));
        });
        return rows.build().toArray();
    }

    private @Nullable ValueDictionary readDictionary() {
        return dictionaryOffset == 0 ? null : PageDictionary.read(page, dictionaryOffset);
    }
}
