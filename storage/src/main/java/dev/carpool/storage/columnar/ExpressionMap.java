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
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Maps the code of each input value to the code of an expression's result. DuckDB evaluates the expression, unless it is a {@link RowFunction}. */
final class ExpressionMap extends CodeMap {
    private static final Column CODE = new Column("$code", SqlType.INTEGER);

    final ValueDictionary output;
    private final Database database;
    private final Catalog catalog;
    private final Column argument;
    private final Expression expression;
    private volatile int outputCount;

    /** {@code argument} is the only column that {@code expression} may read, and has the values of {@code input}. */
    ExpressionMap(
            Database database,
            Catalog catalog,
            Column argument,
            Expression expression,
            ValueDictionary input,
            ValueDictionary output) {
        super(input);
        this.database = database;
        this.catalog = catalog;
        this.argument = argument;
        this.expression = expression;
        this.output = output;
    }

    /** Returns a bound on the entries that {@link #getEntries} has returned so far. */
    int getOutputCount() {
        return outputCount;
    }

    @Override
    int[] computeEntries(int start, int end, @Nullable LookupTables tables) {
        int[] entries = input.hasOnlyNumbers() ? evaluateInJava(start, end) : null;
        if (entries == null) {
            entries = evaluateInSql(start, end, tables);
        }
        outputCount = Math.max(outputCount, Arrays.stream(entries).max().orElse(0) + 1);
        return entries;
    }

    private int @Nullable [] evaluateInJava(int start, int end) {
        RowFunction function = new FunctionCompiler(
                        operand -> operand.equals(argument) ? new RowFunction.Input(0) : null, _ -> null)
                .findNumber(expression);
        if (function == null) {
            return null;
        }
        ScanCursor cursor = new ScanCursor(1, null);
        cursor.columns[0] = PackedColumn.pack(Arrays.copyOfRange(input.getNumbers(), start, end), null, null);
        if (!(function.getMagnitude(cursor) < RowFunction.MAX_MAGNITUDE)) {
            return null;
        }
        long[] results = new long[end - start];
        long[] vector = new long[ScanCursor.VECTOR_SIZE];
        for (int row = 0; row < results.length; row += vector.length) {
            cursor.selectRange(row, Math.min(vector.length, results.length - row));
            function.evaluate(cursor, vector);
            System.arraycopy(vector, 0, results, row, cursor.count);
        }
        output.encodeNumbers(results);
        return Arrays.stream(results).mapToInt(code -> (int) code).toArray();
    }

    private int[] evaluateInSql(int start, int end, @Nullable LookupTables tables) {
        Metrics.counter("carpool.columnar.statements").increment();
        int[] entries = new int[end - start];
        LookupJoins joins =
                new LookupJoins(catalog, table -> Objects.requireNonNull(tables).getRelationSql(table));
        try (ChunkScan scan = ChunkScan.openBatches(
                List.of(CODE, argument),
                List.of(new ChunkScan.LazyBatch(List.of(), end - start, () -> readInput(start, end))))) {
            String sql = "SELECT %s, %s%s"
                    .formatted(joins.toSql(CODE), joins.toSql(expression), joins.getFromSql(scan.getRelationSql()));
            CancellationScope.callDatabase(
                    database,
                    connection ->
                            ChunkIo.exportBatches(connection, sql, List.of(CODE.type(), expression.type()), batch -> {
                                ColumnVector.Longs inputCodes =
                                        (ColumnVector.Longs) batch.columns().getFirst();
                                long[] outputCodes =
                                        output.encode(batch.columns().getLast());
                                for (int row = 0; row < outputCodes.length; row++) {
                                    entries[(int) inputCodes.get(row) - start] = (int) outputCodes[row];
                                }
                            }));
        } catch (CarpoolException e) {
            // The dictionary has the values of other queries' rows, whose errors must not reach this one.
            if (EvaluationErrors.dependsOnInput(e)) {
                throw new UnsupportedAggregationException("A dictionary value raises an error: " + e.getMessage());
            }
            throw e;
        }
        return entries;
    }

    private ColumnBatch readInput(int start, int end) {
        long[] codes = LongStream.range(start, end).toArray();
        return new ColumnBatch(codes.length, List.of(ColumnVector.Longs.of(codes), input.decode(codes)));
    }
}
