package dev.carpool.engine.table;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    /** Cancels the insertions and removals of equal rows. The first column is the weight. */
    static ColumnBatch cancelRows(ColumnBatch signedRows) {
        ColumnVector.Longs weightVector =
                (ColumnVector.Longs) signedRows.columns().getFirst();
        long[] weights = new long[signedRows.rowCount()];
        Arrays.setAll(weights, weightVector::get);
        Map<RowKey, Integer> removalRows = new HashMap<>();
        for (int row = 0; row < weights.length; row++) {
            if (weights[row] < 0) {
                removalRows.putIfAbsent(new RowKey(signedRows, row), row);
            }
        }
        if (removalRows.isEmpty()) {
            return signedRows;
        }
        for (int row = 0; row < weights.length; row++) {
            int targetRow = removalRows.getOrDefault(new RowKey(signedRows, row), row);
            if (targetRow != row) {
                weights[targetRow] += weights[row];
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

    /** Compares rows of one batch by all columns but the first. */
    private record RowKey(ColumnBatch batch, int row) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof RowKey(ColumnBatch _, int otherRow)
                    && batch.columns().stream().skip(1).allMatch(vector -> switch (vector) {
                        case ColumnVector.Longs longs ->
                            longs.get(row) == longs.get(otherRow) && longs.isNull(row) == longs.isNull(otherRow);
                        case ColumnVector.Texts texts -> Objects.equals(texts.get(row), texts.get(otherRow));
                    });
        }

        @Override
        public int hashCode() {
            int hash = 0;
            for (int index = 1; index < batch.columns().size(); index++) {
                hash = 1_000_003 * hash
                        + switch (batch.columns().get(index)) {
                            case ColumnVector.Longs longs -> Long.hashCode(longs.get(row));
                            case ColumnVector.Texts texts -> Objects.hashCode(texts.get(row));
                        };
            }
            return hash;
        }
    }
}
