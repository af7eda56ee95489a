package dev.carpool.sql.interpret;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.List;

/** A table or an intermediate result, by column. */
public record Rows(int rowCount, List<LazyColumn> columns) {
    /** Returns the rows of batches, whose columns have the given types. */
    public static Rows decode(List<SqlType> types, List<ColumnBatch> batches) {
        List<LazyColumn> columns = new ArrayList<>(types.size());
        for (SqlType type : types) {
            List<ColumnVector> vectors = new ArrayList<>(batches.size());
            batches.forEach(batch -> vectors.add(batch.columns().get(columns.size())));
            columns.add(LazyColumn.decode(type, vectors));
        }
        return new Rows(batches.stream().mapToInt(ColumnBatch::rowCount).sum(), columns);
    }

    Rows appendColumns(List<LazyColumn> addedColumns) {
        List<LazyColumn> all = new ArrayList<>(columns);
        all.addAll(addedColumns);
        return new Rows(rowCount, all);
    }
}
