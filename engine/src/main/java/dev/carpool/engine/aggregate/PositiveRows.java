package dev.carpool.engine.aggregate;

import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.scan.Split;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.ColumnForm;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RowRanges;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.transport.codec.multiset.LongIndex;
import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Pieces of an aggregate, rewritten so that a key exists if and only if one of its rows has a positive row count. A reader
 * that collects keys, such as a distinct count, can then take each row by itself.
 *
 * @param byteCount the heap that the splits occupy besides the pieces
 */
record PositiveRows(List<Split> splits, long byteCount) implements Sized {

    private static final ColumnForm ROW_COUNT = new ColumnForm(AggregateRows.ROW_COUNT.name(), null, null);

    private record CacheKey(List<Revision.Piece> pieces, String keyName) {}

    /** A block with other row counts. */
    private record RecountedBlock(ColumnBlock rows, PackedColumn rowCounts) implements Block {
        @Override
        public int getSiteId() {
            return rows.getSiteId();
        }

        @Override
        public DateRuns getDateRuns() {
            return rows.getDateRuns();
        }

        @Override
        public PackedColumn getColumn(ColumnForm form) {
            return form.name().equals(ROW_COUNT.name()) ? form.convert(rowCounts) : rows.getColumn(form);
        }
    }

    /**
     * Merges only the rows that share their value of one key with a negative row, and gives the originals the row count 0.
     *
     * @param keyName a key column of numbers, which should have many values
     */
    static PositiveRows of(ComputeCaches caches, AggregateFormat format, List<Revision.Piece> pieces, String keyName) {
        return ComputeCaches.getOrCompute(
                caches.getTemporary(),
                new CacheKey(pieces, keyName),
                PositiveRows.class,
                () -> compute(format, pieces, new ColumnForm(keyName, null, null)));
    }

    @Override
    public long getByteCount() {
        return byteCount;
    }

    private static PositiveRows compute(AggregateFormat format, List<Revision.Piece> pieces, ColumnForm key) {
        LongIndex removedKeys = findRemovedKeys(pieces, key);
        List<Split> splits = new ArrayList<>();
        Aggregation merge = format.startMerge();
        long byteCount = 0;
        for (Revision.Piece piece : pieces) {
            ColumnBlock rows = piece.rows();
            int[] mergedRows = findRows(rows, key, removedKeys);
            if (mergedRows.length == 0) {
                splits.add(new Split(rows, () -> rows, piece.dates()));
            } else {
                merge.add(RowRanges.select(rows, mergedRows, null).toBlock(rows), piece.dates());
                long[] rowCounts = readColumn(rows, ROW_COUNT);
                for (int row : mergedRows) {
                    rowCounts[row] = 0;
                }
                RecountedBlock recounted = new RecountedBlock(rows, PackedColumn.pack(rowCounts, null, null));
                splits.add(new Split(recounted, () -> recounted, piece.dates()));
                byteCount += recounted.rowCounts().getByteCount();
            }
        }
        ColumnBlock merged = format.layout.convertBlock(merge.finishBlock(1), format.layout.getNames());
        splits.add(new Split(merged, () -> merged, IntRanges.ALL));
        return new PositiveRows(splits, byteCount + merged.getByteCount());
    }

    private static LongIndex findRemovedKeys(List<Revision.Piece> pieces, ColumnForm key) {
        LongIndex removedKeys = new LongIndex();
        for (Revision.Piece piece : pieces) {
            if (piece.isSigned()) {
                long[] keys = readColumn(piece.rows(), key);
                long[] rowCounts = readColumn(piece.rows(), ROW_COUNT);
                IntStream.range(0, keys.length).filter(row -> rowCounts[row] < 0).forEach(row -> removedKeys.add(keys[row]));
            }
        }
        return removedKeys;
    }

    private static int[] findRows(ColumnBlock rows, ColumnForm key, LongIndex selectedKeys) {
        long[] keys = selectedKeys.getSize() == 0 ? new long[0] : readColumn(rows, key);
        return IntStream.range(0, keys.length)
                .filter(row -> selectedKeys.findIndex(keys[row]) >= 0)
                .toArray();
    }

    private static long[] readColumn(ColumnBlock rows, ColumnForm form) {
        return rows.readRows(form, IntStream.range(0, rows.getRowCount()).toArray());
    }
}
