package dev.carpool.storage.columnar;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.CancellationScope;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.EvaluationErrors;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import io.micrometer.core.instrument.Metrics;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression on values of dictionaries in DuckDB.
 *
 * @param arguments the only columns that the expression reads
 * @param output receives the results
 */
record DictionaryQuery(
        Database database, Catalog catalog, List<Column> arguments, Expression expression, ValueDictionary output) {
    private static final Column ROW = new Column("$row", SqlType.INTEGER);

    /** Returns the code of the result for each row of the arguments' values. */
    int[] evaluateRows(List<ColumnVector> values, @Nullable LookupTables tables) {
        Metrics.counter("carpool.columnar.statements").increment();
        int[] codes = new int[values.getFirst().size()];
        ColumnVector rowIndexes =
                ColumnVector.Longs.of(LongStream.range(0, codes.length).toArray());
        LookupJoins joins =
                new LookupJoins(catalog, table -> Objects.requireNonNull(tables).getRelationSql(table));
        try (ChunkScan scan = ChunkScan.openDecoded(
                Stream.concat(Stream.of(ROW), arguments.stream()).toList(),
                List.of(new ColumnBatch(
                        codes.length,
                        Stream.concat(Stream.of(rowIndexes), values.stream()).toList())))) {
            String sql = "SELECT %s, %s%s"
                    .formatted(joins.toSql(ROW), joins.toSql(expression), joins.getFromSql(scan.getRelationSql()));
            CancellationScope.callDatabase(
                    database,
                    connection ->
                            ChunkIo.exportBatches(connection, sql, List.of(ROW.type(), expression.type()), batch -> {
                                ColumnVector.Longs rows =
                                        (ColumnVector.Longs) batch.columns().getFirst();
                                long[] outputCodes =
                                        output.encode(batch.columns().getLast());
                                for (int row = 0; row < outputCodes.length; row++) {
                                    codes[(int) rows.get(row)] = (int) outputCodes[row];
                                }
                            }));
        } catch (CarpoolException e) {
            // The dictionary has the values of other queries' rows, whose errors must not reach this one.
            if (EvaluationErrors.dependsOnInput(e)) {
                throw new UnsupportedAggregationException("A dictionary value raises an error: " + e.getMessage());
            }
            throw e;
        }
        return codes;
    }
}
