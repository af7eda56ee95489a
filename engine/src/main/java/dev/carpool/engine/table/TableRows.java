package dev.carpool.engine.table;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.storage.segment.RowIndex;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Operations on the rows of a site table. */
public final class TableRows {
    private TableRows() {}

    /** Returns some leading columns, followed by columns of the table. */
    static List<Column> getColumns(TableSchema table, List<String> names, Column... leadingColumns) {
        return Stream.concat(
                        Stream.of(leadingColumns),
                        names.stream()
                                .map(name ->
                                        new Column(name, table.getColumn(name).type())))
                .toList();
    }

    static ColumnVector createNulls(SqlType type, int rowCount) {
        if (ValueDictionary.isTextType(type)) {
            return new ColumnVector.Texts(Collections.<@Nullable String>nCopies(rowCount, null));
        }
        BitSet nulls = new BitSet();
        nulls.set(0, rowCount);
        return new ColumnVector.Longs(new long[rowCount], nulls);
    }

    /** Cancels the insertions and removals of equal rows. The weight precedes the columns. */
    static ColumnBatch cancelRows(ColumnBatch signedRows, List<Column> columns) {
        ColumnVector.Longs weightVector =
                (ColumnVector.Longs) signedRows.columns().getFirst();
        long[] weights = new long[signedRows.rowCount()];
        Arrays.setAll(weights, weightVector::get);
        if (Arrays.stream(weights).allMatch(weight -> weight > 0)) {
            return signedRows;
        }
        int[] firstRows = new RowIndex(
                        columns.stream().map(Column::type).toList(),
                        new ColumnBatch(weights.length, signedRows.columns().subList(1, 1 + columns.size())))
                .getFirstRows();
        // Equal rows without a removal keep their own weights.
        BitSet removedRows = new BitSet();
        IntStream.range(0, weights.length)
                .filter(row -> weights[row] < 0)
                .forEach(row -> removedRows.set(firstRows[row]));
        for (int row = 0; row < weights.length; row++) {
            if (firstRows[row] != row && removedRows.get(firstRows[row])) {
                weights[firstRows[row]] += weights[row];
                weights[row] = 0;
            }
        }
        List<ColumnVector> vectors = new ArrayList<>(signedRows.columns());
        vectors.set(0, ColumnVector.Longs.of(weights));
        return new ColumnBatch(weights.length, vectors)
                .selectRows(IntStream.range(0, weights.length)
                        .filter(row -> weights[row] != 0)
                        .toArray());
    }
}
