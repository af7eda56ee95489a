package dev.carpool.transport.codec.changelog;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.RangeCoder;
import dev.carpool.transport.codec.multiset.ColumnMapping;
import dev.carpool.transport.codec.multiset.NumberModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Codes the signed rows of one table, row by row. The two images of an update are adjacent. */
final class TableLogModel {
    private static final int MAX_TEXT_COUNT = 4096;

    private final RangeCoder coder;
    private final List<String> columnNames;

    /** The batch's index of each coded column. Columns are coded in the table's order. */
    private final int[] batchIndexes;

    private final List<ColumnLogModel> models = new ArrayList<>();
    private final Map<Integer, ColumnMapping> textMappings = new TreeMap<>();
    private final RowPredictors predictors;
    private final NumberModel rowCounts;
    private final Comparator<long[]> rowOrder;
    private boolean hasRows;

    TableLogModel(RangeCoder coder, ChangeLogCodec.LoggedTable table) {
        this.coder = coder;
        this.columnNames = table.columnNames();
        List<Column> batchColumns = Stream.concat(
                        Stream.of(new Column("$version", SqlType.TIMESTAMP), new Column("$weight", SqlType.BIGINT)),
                        columnNames.stream()
                                .map(name -> new Column(
                                        name, table.schema().getColumn(name).type())))
                .toList();
        batchIndexes = IntStream.range(0, batchColumns.size()).toArray();
        List<String> tableOrder =
                table.schema().columns().stream().map(ColumnSchema::name).toList();
        List<String> orderedNames = columnNames.stream()
                .sorted(Comparator.comparingInt(tableOrder::indexOf))
                .toList();
        // The order is sent, since the two ends may have different versions of the catalog.
        for (int index = 0; index < orderedNames.size(); index++) {
            batchIndexes[RowPredictors.FIRST_TABLE_COLUMN + index] = RowPredictors.FIRST_TABLE_COLUMN
                    + coder.codeIndex(columnNames.indexOf(orderedNames.get(index)), columnNames.size());
        }
        List<Column> columns =
                IntStream.of(batchIndexes).mapToObj(batchColumns::get).toList();
        Comparator<long[]> order = Comparator.comparingLong(row -> row[0]);
        for (Column column : columns) {
            int index = models.size();
            models.add(new ColumnLogModel(
                    coder,
                    List.of(SqlType.Kind.DATE, SqlType.Kind.TIMESTAMP, SqlType.Kind.TIMESTAMPTZ)
                            .contains(column.type().kind())));
            order = table.schema().primaryKey().contains(column.name())
                    ? order.thenComparingLong(row -> row[index])
                    : order;
        }
        rowOrder = order.thenComparing(Arrays::compare);
        predictors = new RowPredictors(columns);
        rowCounts = new NumberModel(coder);
    }

    List<String> getColumnNames() {
        return columnNames;
    }

    /** Writes a batch and returns it, or ignores it and returns the one read, in ascending order of versions. */
    ColumnBatch codeRows(ColumnBatch batch, RelatedRows relatedRows) {
        for (int column = 0; !hasRows && column < models.size(); column++) {
            if (coder.codeFlag(
                    !coder.isDecoder() && batch.columns().get(batchIndexes[column]) instanceof ColumnVector.Texts)) {
                textMappings.put(column, new ColumnMapping(SqlType.TEXT, MAX_TEXT_COUNT));
            }
        }
        hasRows = true;
        long[][] rows = new long
                [(int) Objects.checkIndex(
                        rowCounts.codeMagnitude(batch.rowCount(), 0, 0), ChangeLogCodec.MAX_VALUE_COUNT)]
                [models.size()];
        if (!coder.isDecoder()) {
            readRows(batch, rows);
        }
        textMappings.values().forEach(mapping -> mapping.codeParameters(coder));
        for (long[] row : rows) {
            codeRow(row, relatedRows);
        }
        for (long[] row : rows) {
            predictors.addRelatedRow(row, relatedRows);
        }
        return coder.isDecoder() ? createBatch(rows) : batch;
    }

    private void codeRow(long[] row, RelatedRows relatedRows) {
        long[] previous = predictors.getPreviousRow();
        for (int column = 0; column < row.length; column++) {
            int situation = (previous[1] < 0 ? 4 : 0)
                    + (column > 0 && row[0] == previous[0] ? 2 : 0)
                    + (column > 0 && row[column - 1] == previous[column - 1] ? 1 : 0);
            predictors.predict(row, column, relatedRows);
            row[column] = models.get(column).codeValue(row[column], previous[column], predictors, situation);
        }
        predictors.addRow(row);
    }

    private void readRows(ColumnBatch batch, long[][] rows) {
        for (int column = 0; column < models.size(); column++) {
            ColumnVector vector = batch.columns().get(batchIndexes[column]);
            ColumnMapping mapping = textMappings.get(column);
            long[] values = mapping == null ? ((ColumnVector.Longs) vector).getValues() : mapping.toIntegers(vector);
            for (int row = 0; row < rows.length; row++) {
                rows[row][column] = vector.isNull(row) ? RowPredictors.NULL_VALUE : values[row];
            }
        }
        Arrays.sort(rows, rowOrder);
    }

    private ColumnBatch createBatch(long[][] rows) {
        ColumnVector[] vectors = new ColumnVector[models.size()];
        for (int column = 0; column < vectors.length; column++) {
            ColumnMapping mapping = textMappings.get(column);
            long[] values = new long[rows.length];
            BitSet nulls = new BitSet();
            for (int row = 0; row < rows.length; row++) {
                // A text mapping reads every negative value as NULL.
                nulls.set(row, mapping == null && rows[row][column] == RowPredictors.NULL_VALUE);
                values[row] = nulls.get(row) ? 0 : rows[row][column];
            }
            vectors[batchIndexes[column]] =
                    mapping == null ? new ColumnVector.Longs(values, nulls) : mapping.toVector(values);
        }
        return new ColumnBatch(rows.length, List.of(vectors));
    }
}
