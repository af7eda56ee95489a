package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.ColumnVector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps each combination of the codes of several dictionaries to the code of an expression's result. It has the combinations
 * that no row has too, so that DuckDB runs only when a dictionary has grown. It is thread-safe.
 */
final class CombinationMap {
    static final int MAX_COMBINATION_COUNT = 1 << 16;

    final List<ValueDictionary> inputs;
    final ValueDictionary output;
    private final DictionaryQuery query;
    private volatile Table table;

    /** A combination's index has the codes as its digits, with the radixes codeCounts. The first code is the highest digit. */
    @SuppressWarnings("ArrayRecordComponent") // The arrays are never modified or compared.
    record Table(int[] codeCounts, int[] entries) {
        int getCode(int combination, int inputIndex) {
            int digits = combination;
            for (int index = codeCounts.length - 1; index > inputIndex; index--) {
                digits /= codeCounts[index];
            }
            return digits % codeCounts[inputIndex];
        }
    }

    /** Each argument of the query has the values of one input. */
    CombinationMap(List<ValueDictionary> inputs, DictionaryQuery query) {
        this.inputs = inputs;
        this.query = query;
        output = query.output();
        table = new Table(new int[inputs.size()], new int[0]);
    }

    static double countCombinations(List<ValueDictionary> inputs) {
        return inputs.stream().mapToDouble(ValueDictionary::size).reduce(1, (first, second) -> first * second);
    }

    /** Returns a table with all codes that exist now. Throws {@link UnsupportedAggregationException} if they are too many. */
    Table getTable(@Nullable LookupTables tables) {
        Table current = table;
        for (int index = 0; index < inputs.size(); index++) {
            if (inputs.get(index).size() > current.codeCounts()[index]) {
                return extendTable(tables);
            }
        }
        return current;
    }

    private synchronized Table extendTable(@Nullable LookupTables tables) {
        int[] codeCounts = inputs.stream().mapToInt(ValueDictionary::size).toArray();
        Table previous = table;
        if (Arrays.equals(codeCounts, previous.codeCounts())) {
            return previous;
        }
        double combinationCount =
                Arrays.stream(codeCounts).asDoubleStream().reduce(1, (first, second) -> first * second);
        if (combinationCount > MAX_COMBINATION_COUNT) {
            throw new UnsupportedAggregationException(
                    "An expression has too many combinations: codeCounts=" + Arrays.toString(codeCounts));
        }
        Table extended = new Table(codeCounts, new int[(int) combinationCount]);
        Arrays.setAll(extended.entries(), combination -> findEntry(previous, extended, combination));
        int[] missing = IntStream.range(0, extended.entries().length)
                .filter(combination -> extended.entries()[combination] < 0)
                .toArray();
        if (missing.length > 0) {
            List<ColumnVector> values = IntStream.range(0, inputs.size())
                    .mapToObj(index -> inputs.get(index)
                            .decode(Arrays.stream(missing)
                                    .mapToLong(combination -> extended.getCode(combination, index))
                                    .toArray()))
                    .toList();
            int[] results = query.evaluateRows(values, tables);
            for (int index = 0; index < missing.length; index++) {
                extended.entries()[missing[index]] = results[index];
            }
        }
        table = extended;
        return extended;
    }

    /** Returns the entry that the previous table has for a combination of the extended one, or -1. */
    private static int findEntry(Table previous, Table extended, int combination) {
        int previousCombination = 0;
        for (int index = 0; index < previous.codeCounts().length; index++) {
            int code = extended.getCode(combination, index);
            if (code >= previous.codeCounts()[index]) {
                return -1;
            }
            previousCombination = previousCombination * previous.codeCounts()[index] + code;
        }
        return previous.entries()[previousCombination];
    }
}
