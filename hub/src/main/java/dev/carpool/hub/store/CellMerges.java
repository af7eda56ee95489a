package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.expression.Expression;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ReplacementMerger;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Combines cells of one definition. The methods that scan belong on a worker thread. */
final class CellMerges {
    private CellMerges() {}

    /** Returns the roll-up that combines the cells with equal keys among those that pass a predicate. */
    static Rollup createRollup(AggregateDefinition definition, List<Expression> predicate) {
        return new Rollup(
                definition,
                predicate,
                List.copyOf(Cells.getColumns(definition)
                        .subList(0, definition.keys().size())),
                Cells.ROW_COUNT,
                IntStream.range(0, definition.measures().size())
                        .mapToObj(index -> new Rollup.Term(
                                definition.measures().get(index).kind(),
                                Cells.getMeasureColumn(definition, index),
                                List.of(),
                                List.of()))
                        .toList());
    }

    /** Combines partial results: signed cells, or the cells of disjoint sets of rows whose distinct counts add. */
    static List<ColumnBatch> combineResults(
            StoreContext store, AggregateDefinition definition, List<ColumnBatch> partials) {
        BlockLayout layout = store.layouts.createCellLayout(definition, null);
        return new PreparedRollup(store, createRollup(definition, List.of()), layout, null)
                .compute(partials.stream()
                        .map(batch -> new BlockRange(layout.createBlock(0, batch), IntRanges.ALL))
                        .toList());
    }

    /**
     * Returns one row for each key in some dates of one site's segments, which are in the order in which they apply.
     *
     * @param keepsRemovals whether replacement cells with a row count of 0 stay, since they still apply to a base
     */
    static List<ColumnBatch> mergeSegments(
            StoreContext store, CellTable table, List<Segment> segments, IntRanges dates, boolean keepsRemovals) {
        if (table.definition.isAdditive()) {
            return new PreparedRollup(store, createRollup(table.definition, List.of()), table.layout, null)
                    .compute(table.selectRows(segments, dates));
        }
        ReplacementMerger merger = new ReplacementMerger(table.definition.keys().size());
        List<ColumnBatch> batches = new ArrayList<>();
        for (Segment segment : segments.reversed()) {
            for (StoredBlock block : table.getBlocks(segment)) {
                block.readBlocks(dates)
                        .forEach(rows ->
                                batches.add(merger.selectCurrentRows(rows, dates, !segment.isBase(), keepsRemovals)));
            }
        }
        return ColumnBatches.coalesce(batches);
    }

    /** Returns the cells that cancel some cells of an additive definition. */
    static ColumnBatch negateCells(AggregateDefinition definition, ColumnBatch cells) {
        List<ColumnVector> columns = new ArrayList<>(cells.columns());
        columns.subList(definition.keys().size(), columns.size()).replaceAll(CellMerges::negateValues);
        return new ColumnBatch(cells.rowCount(), columns);
    }

    private static ColumnVector negateValues(ColumnVector vector) {
        if (vector instanceof ColumnVector.Longs longs
                && IntStream.range(0, longs.size()).allMatch(row -> longs.get(row) != Long.MIN_VALUE)) {
            return ColumnVector.Longs.of(IntStream.range(0, longs.size())
                    .mapToLong(row -> -longs.get(row))
                    .toArray());
        }
        return new ColumnVector.Texts(IntStream.range(0, vector.size())
                .mapToObj(row -> new BigInteger(Objects.requireNonNull(ColumnBatches.getText(vector, row)))
                        .negate()
                        .toString())
                .toList());
    }
}
