package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.segment.RowIndex;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Operations on batches with the columns of one definition's {@link AggregateRows}. An empty batch may lack its columns. */
final class AggregateRowBatches {
    static final ColumnBatch EMPTY = new ColumnBatch(0, List.of());

    private final AggregateDefinition definition;
    private final List<SqlType> types;
    private final int keyCount;

    AggregateRowBatches(AggregateDefinition definition) {
        this.definition = definition;
        types = AggregateRows.getTypes(definition);
        keyCount = definition.keys().size();
    }

    static ColumnBatch concatenate(List<ColumnBatch> batches) {
        List<ColumnBatch> filled =
                batches.stream().filter(batch -> batch.rowCount() > 0).toList();
        return filled.isEmpty() ? EMPTY : ColumnBatch.concatenate(filled);
    }

    static ColumnBatch selectRows(ColumnBatch batch, IntPredicate isSelected) {
        int[] rows = IntStream.range(0, batch.rowCount()).filter(isSelected).toArray();
        return rows.length == batch.rowCount() ? batch : batch.selectRows(rows);
    }

    static IntRanges getDates(ColumnBatch batch, int dateIndex) {
        return IntRanges.from(IntStream.range(0, batch.rowCount())
                .map(row -> DateRuns.readDate(batch.columns().get(dateIndex), row))
                .distinct());
    }

    long getRowCount(ColumnBatch batch, int row) {
        return ((ColumnVector.Longs) batch.columns().get(keyCount)).get(row);
    }

    /** Combines the rows that have equal keys. Returns nothing if that needs more than 64-bit integers. */
    Optional<ColumnBatch> mergeKeys(ColumnBatch batch) {
        if (batch.rowCount() <= 1) {
            return Optional.of(batch);
        }
        int[] firstRows = indexKeys(batch).getFirstRows();
        int[] keptRows = IntStream.range(0, firstRows.length)
                .filter(row -> firstRows[row] == row)
                .toArray();
        if (keptRows.length == firstRows.length) {
            return Optional.of(batch);
        }
        List<ColumnVector> columns = new ArrayList<>(batch.columns());
        for (int index = keyCount; index < columns.size(); index++) {
            if (!(columns.get(index) instanceof ColumnVector.Longs values)
                    || (isExtreme(index) && !ValueDictionary.isOrderedInteger(types.get(index)))) {
                return Optional.empty();
            }
            try {
                columns.set(index, combineValues(values, firstRows, getOperator(index)));
            } catch (ArithmeticException e) {
                return Optional.empty();
            }
        }
        return Optional.of(new ColumnBatch(batch.rowCount(), columns).selectRows(keptRows));
    }

    /** Removes the rows whose counts and sums are all 0. */
    ColumnBatch removeZeroRows(ColumnBatch batch) {
        return selectRows(
                batch,
                row -> getRowCount(batch, row) != 0
                        || IntStream.range(keyCount + 1, types.size())
                                .anyMatch(index -> !isExtreme(index)
                                        && !"0"
                                                .equals(ColumnBatches.getText(
                                                        batch.columns().get(index), row))));
    }

    /** Negates the counts and sums, and makes each minimum and maximum NULL. */
    ColumnBatch negateRows(ColumnBatch batch) {
        List<ColumnVector> columns = new ArrayList<>(batch.columns());
        for (int index = keyCount; index < columns.size(); index++) {
            columns.set(index, isExtreme(index) ? createNulls(columns.get(index)) : negateValues(columns.get(index)));
        }
        return new ColumnBatch(batch.rowCount(), columns);
    }

    /** Returns the new rows that differ from the old ones, and an empty group for each key that has disappeared. */
    ColumnBatch findReplacements(ColumnBatch oldRows, ColumnBatch newRows) {
        int[] equalRows = new RowIndex(types, oldRows).findRows(newRows);
        int[] successors = indexKeys(newRows).findRows(oldRows);
        ColumnBatch removed = selectRows(oldRows, row -> successors[row] < 0);
        List<ColumnVector> emptyGroups = new ArrayList<>(removed.columns());
        for (int index = keyCount; index < emptyGroups.size(); index++) {
            emptyGroups.set(
                    index,
                    isExtreme(index)
                            ? createNulls(emptyGroups.get(index))
                            : ColumnVector.Longs.of(new long[removed.rowCount()]));
        }
        return concatenate(List.of(
                selectRows(newRows, row -> equalRows[row] < 0), new ColumnBatch(removed.rowCount(), emptyGroups)));
    }

    /**
     * Returns the groups of removed rows whose minimum or maximum in the merged rows may be a removed value.
     *
     * @param mergedRows has the extremes of the old and the added rows, and no empty group
     */
    ColumnBatch findLostExtremes(ColumnBatch mergedRows, ColumnBatch removedRows) {
        int[] matches = indexKeys(mergedRows).findRows(removedRows);
        return selectRows(
                removedRows,
                row -> matches[row] >= 0
                        && IntStream.range(keyCount + 1, types.size())
                                .filter(this::isExtreme)
                                .anyMatch(index -> {
                                    String removed = ColumnBatches.getText(
                                            removedRows.columns().get(index), row);
                                    return removed != null
                                            && removed.equals(ColumnBatches.getText(
                                                    mergedRows.columns().get(index), matches[row]));
                                }));
    }

    private RowIndex indexKeys(ColumnBatch batch) {
        return new RowIndex(types.subList(0, keyCount), batch);
    }

    private Measure.Kind getKind(int columnIndex) {
        return columnIndex == keyCount
                ? Measure.Kind.COUNT
                : definition.measures().get(columnIndex - keyCount - 1).kind();
    }

    private boolean isExtreme(int columnIndex) {
        return getKind(columnIndex) == Measure.Kind.MIN || getKind(columnIndex) == Measure.Kind.MAX;
    }

    private LongBinaryOperator getOperator(int columnIndex) {
        return switch (getKind(columnIndex)) {
            case MIN -> Math::min;
            case MAX -> Math::max;
            case SUM, COUNT, COUNT_DISTINCT -> Math::addExact;
        };
    }

    /** Returns the values with each row's value folded into that of its first row. NULL is neutral. */
    private static ColumnVector combineValues(ColumnVector.Longs input, int[] firstRows, LongBinaryOperator operator) {
        long[] values = input.getValues().clone();
        BitSet nulls = (BitSet) input.getNulls().clone();
        for (int row = 0; row < values.length; row++) {
            int first = firstRows[row];
            if (first != row && !nulls.get(row)) {
                values[first] = nulls.get(first) ? values[row] : operator.applyAsLong(values[first], values[row]);
                nulls.clear(first);
            }
        }
        return new ColumnVector.Longs(values, nulls);
    }

    private static ColumnVector negateValues(ColumnVector vector) {
        if (vector instanceof ColumnVector.Longs longs
                && Arrays.stream(longs.getValues()).noneMatch(value -> value == Long.MIN_VALUE)) {
            return ColumnVector.Longs.of(
                    Arrays.stream(longs.getValues()).map(value -> -value).toArray());
        }
        List<@Nullable String> digits = new ArrayList<>();
        for (int row = 0; row < vector.size(); row++) {
            digits.add(new BigInteger(Objects.requireNonNull(ColumnBatches.getText(vector, row)))
                    .negate()
                    .toString());
        }
        return new ColumnVector.Texts(digits);
    }

    private static ColumnVector createNulls(ColumnVector like) {
        BitSet nulls = new BitSet();
        nulls.set(0, like.size());
        return like instanceof ColumnVector.Texts
                ? new ColumnVector.Texts(Collections.<@Nullable String>nCopies(like.size(), null))
                : new ColumnVector.Longs(new long[like.size()], nulls);
    }
}
