package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.expression.Expression.Column;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Rewrites pieces of an aggregate so that a key exists if and only if one of its rows has a positive row count. A reader
 * that collects keys, such as a distinct count, can then take each row by itself. Only the keys of negative rows are merged.
 *
 * @param searchedKey a key column of numbers, which should have many values
 */
record PositiveRows(ComputeCaches caches, AggregateFormat format, ColumnForm searchedKey) {

    private static final ColumnForm ROW_COUNT = new ColumnForm(AggregateRows.ROW_COUNT.name(), null, null);
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** A negative row's value of the searched key, and the hash of all its keys. */
    private record RemovedKey(long value, long hash) {}

    /** It stays the same while only other dates lose rows. */
    private record CacheKey(
            ColumnBlock rows, ColumnForm searchedKey, Map<Integer, Set<RemovedKey>> removedKeysByDate) {}

    /**
     * A block, divided by whether a row has a removed key.
     *
     * @param otherRows has all rows, but the row count 0 in the matching ones
     */
    private record DividedBlock(Block matchingRows, RecountedBlock otherRows) implements Sized {
        @Override
        public long getByteCount() {
            return otherRows.rowCounts().getByteCount() + 64L * matchingRows.getRowCount();
        }
    }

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

    List<Split> listSplits(List<Revision.Piece> pieces) {
        Map<Integer, Set<RemovedKey>> removedKeysByDate = new HashMap<>();
        pieces.stream()
                .filter(Revision.Piece::isSigned)
                .forEach(piece -> collectRemovedKeys(piece.rows(), removedKeysByDate));
        List<Split> splits = new ArrayList<>();
        Aggregation merge = format.startMerge();
        for (Revision.Piece piece : pieces) {
            ColumnBlock rows = piece.rows();
            Map<Integer, Set<RemovedKey>> ownKeys = new HashMap<>(removedKeysByDate);
            ownKeys.keySet().removeIf(date -> rows.getDateRuns().findRun(date) < 0);
            if (ownKeys.isEmpty()) {
                splits.add(new Split(rows, () -> rows, piece.dates()));
            } else {
                DividedBlock divided = (DividedBlock) caches.getTemporary()
                        .get(new CacheKey(rows, searchedKey, ownKeys), _ -> divideBlock(rows, ownKeys));
                merge.add(divided.matchingRows(), piece.dates());
                splits.add(new Split(divided, divided::otherRows, piece.dates()));
            }
        }
        ColumnBlock merged = format.layout.convertBlock(merge.finishBlock(1), format.layout.getNames());
        splits.add(new Split(merged, () -> merged, IntRanges.ALL));
        return splits;
    }

    private void collectRemovedKeys(ColumnBlock rows, Map<Integer, Set<RemovedKey>> removedKeysByDate) {
        DateRuns runs = rows.getDateRuns();
        for (int run = 0; run < runs.getRunCount(); run++) {
            int[] removedRows = selectRows(rows, run, ROW_COUNT, rowCount -> rowCount < 0);
            if (removedRows.length > 0) {
                removedKeysByDate
                        .computeIfAbsent(runs.getDate(run), _ -> new HashSet<>())
                        .addAll(readKeys(rows, removedRows));
            }
        }
    }

    private DividedBlock divideBlock(ColumnBlock rows, Map<Integer, Set<RemovedKey>> removedKeysByDate) {
        DateRuns runs = rows.getDateRuns();
        IntStream.Builder matches = IntStream.builder();
        for (int run = 0; run < runs.getRunCount(); run++) {
            Set<RemovedKey> removedKeys = removedKeysByDate.get(runs.getDate(run));
            if (removedKeys != null) {
                LongIndex values = new LongIndex();
                removedKeys.forEach(key -> values.add(key.value()));
                int[] candidates = selectRows(rows, run, searchedKey, value -> values.findIndex(value) >= 0);
                List<RemovedKey> keys = readKeys(rows, candidates);
                IntStream.range(0, candidates.length)
                        .filter(index -> removedKeys.contains(keys.get(index)))
                        .forEach(index -> matches.add(candidates[index]));
            }
        }
        int[] matchingRows = matches.build().toArray();
        long[] rowCounts = rows.readRows(ROW_COUNT, listRows(0, rows.getRowCount()));
        for (int row : matchingRows) {
            rowCounts[row] = 0;
        }
        return new DividedBlock(
                RowRanges.select(rows, matchingRows, null).toBlock(rows),
                new RecountedBlock(rows, PackedColumn.pack(rowCounts, null, null)));
    }

    /** Keys with equal hashes are merged together, which changes no result. */
    private List<RemovedKey> readKeys(ColumnBlock block, int[] rows) {
        long[] hashes = new long[rows.length];
        for (Column key : AggregateRows.getColumns(format.definition)
                .subList(0, format.definition.keys().size())) {
            long[] values = block.readRows(format.layout.getIdentityForm(key), rows);
            Arrays.setAll(hashes, index -> (Long.rotateLeft(hashes[index], 29) + values[index]) * HASH_MULTIPLIER);
        }
        long[] values = block.readRows(searchedKey, rows);
        return IntStream.range(0, rows.length)
                .mapToObj(index -> new RemovedKey(values[index], hashes[index]))
                .toList();
    }

    /** Returns the rows of one date whose value of a column passes a test. */
    private static int[] selectRows(ColumnBlock block, int run, ColumnForm form, LongPredicate filter) {
        int[] rows =
                listRows(block.getDateRuns().getStart(run), block.getDateRuns().getStart(run + 1));
        long[] values = block.readRows(form, rows);
        int count = 0;
        for (int index = 0; index < values.length; index++) {
            if (filter.test(values[index])) {
                rows[count++] = rows[index];
            }
        }
        return Arrays.copyOf(rows, count);
    }

    private static int[] listRows(int start, int end) {
        int[] rows = new int[end - start];
        for (int index = 0; index < rows.length; index++) {
            rows[index] = start + index;
        }
        return rows;
    }
}
