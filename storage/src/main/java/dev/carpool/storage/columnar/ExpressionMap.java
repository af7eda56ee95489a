package dev.carpool.storage.columnar;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Maps the code of each input value to the code of an expression's result. DuckDB evaluates the expression, unless it is a {@link RowFunction}. */
final class ExpressionMap extends CodeMap {
    final ValueDictionary output;
    private final DictionaryQuery query;
    private volatile int outputCount;

    /** The query's only argument has the values of {@code input}. */
    ExpressionMap(ValueDictionary input, DictionaryQuery query) {
        super(input);
        this.query = query;
        this.output = query.output();
    }

    /** Returns a bound on the entries that {@link #getEntries} has returned so far. */
    int getOutputCount() {
        return outputCount;
    }

    @Override
    int[] computeEntries(int start, int end, @Nullable LookupTables tables) {
        int[] entries = input.hasOnlyNumbers() ? evaluateInJava(start, end) : null;
        if (entries == null) {
            entries = query.evaluateRows(
                    List.of(input.decode(LongStream.range(start, end).toArray())), tables);
        }
        outputCount = Math.max(outputCount, Arrays.stream(entries).max().orElse(0) + 1);
        return entries;
    }

    private int @Nullable [] evaluateInJava(int start, int end) {
        RowFunction function = new FunctionCompiler(
                        operand -> query.arguments().contains(operand) ? new RowFunction.Input(0) : null, _ -> null)
                .findNumber(query.expression());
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
}
