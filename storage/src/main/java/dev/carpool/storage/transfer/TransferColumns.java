package dev.carpool.storage.transfer;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.multiset.MultisetCodec;
import dev.carpool.transport.protocol.ColumnRequest;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** The columns of a column transfer, the given ones first, and the rules for their rows that both ends share. */
record TransferColumns(List<Column> columns, int givenCount, int dateIndex) {
    static TransferColumns of(TableSchema table, ColumnRequest request) {
        return of(table, request.getColumns(), request.givenColumns().size());
    }

    static TransferColumns of(TableSchema table, List<String> names, int givenCount) {
        return new TransferColumns(
                names.stream()
                        .map(name -> new Column(name, table.getColumn(name).type()))
                        .toList(),
                givenCount,
                table.findDateColumn().map(date -> names.indexOf(date.name())).orElse(-1));
    }

    MultisetCodec.Schema getSchema() {
        return new MultisetCodec.Schema(columns, givenCount, dateIndex);
    }

    List<Column> getGivenColumns() {
        return columns.subList(0, givenCount);
    }

    List<SqlType> getTypes() {
        return columns.stream().map(Column::type).toList();
    }

    /**
     * Returns an ORDER BY clause under which only identical given values tie. Both ends can then cut a range at the
     * same row counts, and get the same multisets.
     */
    String getOrderSql() {
        return getGivenColumns().stream()
                .map(column -> column.type().toIdentitySql(quoteIdentifier(column.name())))
                .collect(Collectors.joining(", ", " ORDER BY ", ""));
    }

    String getSelectSql(TableSchema table, String snapshotSql, IntRanges dates) {
        return "SELECT %s FROM %s AS t WHERE %s"
                .formatted(
                        columns.stream()
                                .map(column -> quoteIdentifier(column.name()))
                                .collect(Collectors.joining(", ")),
                        snapshotSql,
                        DateRanges.toStoredPredicateSql(table, dates));
    }

    /** Concatenates batches of the leading columns. A wide decimal is text only if one of these rows exceeds 64 bits. */
    ColumnBatch concatenate(List<ColumnBatch> batches) {
        ColumnBatch rows = ColumnBatch.concatenate(batches);
        List<ColumnVector> vectors = new ArrayList<>(rows.columns());
        for (int index = 0; index < vectors.size(); index++) {
            if (columns.get(index).type().isExactNumber() && vectors.get(index) instanceof ColumnVector.Texts texts) {
                vectors.set(index, narrowDecimals(texts));
            }
        }
        return new ColumnBatch(rows.rowCount(), vectors);
    }

    private static ColumnVector narrowDecimals(ColumnVector.Texts texts) {
        long[] values = new long[texts.size()];
        BitSet nulls = new BitSet();
        for (int row = 0; row < values.length; row++) {
            BigInteger value = new BigInteger(Objects.requireNonNullElse(texts.get(row), "0"));
            if (value.bitLength() >= Long.SIZE) {
                return texts;
            }
            values[row] = value.longValue();
            nulls.set(row, texts.isNull(row));
        }
        return new ColumnVector.Longs(values, nulls);
    }
}
