package dev.carpool.hub.residual;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.columnar.GroupDictionary;
import dev.carpool.storage.columnar.RowOrder;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Reduces the input of percentiles to the values at their ranks. Each such value takes over the row counts of the omitted
 * values below it, so the same SQL finds the same percentiles in a few rows for each group.
 */
final class RankSelector {
    private final List<Double> fractions;
    private final ColumnVector.Longs values;
    private final long[] rowCounts;
    private final IntStream.Builder keptRows = IntStream.builder();
    private final LongStream.Builder keptCounts = LongStream.builder();

    private RankSelector(List<Double> fractions, ColumnVector.Longs values, long[] rowCounts) {
        this.fractions = fractions;
        this.values = values;
        this.rowCounts = rowCounts;
    }

    /**
     * Returns some of the rows, with other row counts.
     *
     * @param types those of the keys and then of the row count. All keys but valueIndex are those of the groups.
     */
    static ColumnBatch selectRows(ColumnBatch rows, List<SqlType> types, int valueIndex, List<Double> fractions) {
        if (!(rows.columns().get(valueIndex) instanceof ColumnVector.Longs values)) {
            // A decimal beyond 64 bits is text.
            return rows;
        }
        List<Integer> groupIndexes = IntStream.range(0, types.size() - 1)
                .filter(index -> index != valueIndex)
                .boxed()
                .toList();
        long[] groups = Arrays.stream(new GroupDictionary(
                                groupIndexes.stream().map(types::get).toList())
                        .encodeRows(new ColumnBatch(
                                rows.rowCount(),
                                groupIndexes.stream().map(rows.columns()::get).toList())))
                .asLongStream()
                .toArray();
        int[] sortedRows = RowOrder.sortRows(
                RowOrder.sortRows(IntStream.range(0, groups.length).toArray(), values.getValues()), groups);
        RankSelector selector = new RankSelector(
                fractions, values, ((ColumnVector.Longs) rows.columns().getLast()).getValues());
        for (int start = 0, end = 1; start < sortedRows.length; end++) {
            if (end == sortedRows.length || groups[sortedRows[end]] != groups[sortedRows[start]]) {
                selector.addGroup(Arrays.copyOfRange(sortedRows, start, end));
                start = end;
            }
        }
        ColumnBatch kept = rows.selectRows(selector.keptRows.build().toArray());
        List<ColumnVector> columns = new ArrayList<>(kept.columns());
        columns.set(
                columns.size() - 1,
                ColumnVector.Longs.of(selector.keptCounts.build().toArray()));
        return new ColumnBatch(kept.rowCount(), columns);
    }

    private void addGroup(int[] sortedRows) {
        long valueCount = 0;
        for (int row : sortedRows) {
            valueCount += values.isNull(row) ? 0 : rowCounts[row];
        }
        long[] ranks = listRanks(valueCount);
        int nextRank = 0;
        long endRank = 0;
        long keptEndRank = 0;
        for (int row : sortedRows) {
            if (values.isNull(row)) {
                keepRow(row, rowCounts[row]);
                continue;
            }
            endRank += rowCounts[row];
            if (ranks[nextRank] < endRank) {
                keepRow(row, endRank - keptEndRank);
                keptEndRank = endRank;
                while (nextRank < ranks.length - 1 && ranks[nextRank] < endRank) {
                    nextRank++;
                }
            }
        }
    }

    /** Returns ascending ranks from 0: the last one, and those near each fraction from either end, however SQL rounds them. */
    private long[] listRanks(long valueCount) {
        return LongStream.concat(
                        LongStream.of(valueCount - 1),
                        fractions.stream()
                                .flatMapToLong(fraction -> LongStream.rangeClosed(-2, 2)
                                        .map(offset -> (long) (fraction * (double) valueCount) + offset))
                                .flatMap(rank -> LongStream.of(rank, valueCount - 1 - rank)))
                .sorted()
                .toArray();
    }

    private void keepRow(int row, long rowCount) {
        keptRows.add(row);
        keptCounts.add(rowCount);
    }
}
