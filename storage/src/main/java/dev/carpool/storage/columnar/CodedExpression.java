package dev.carpool.storage.columnar;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression over one column, as a chain of maps from the column's codes to the codes of the result.
 *
 * @param values the dictionary of the result
 */
record CodedExpression(List<ExpressionMap> maps, ValueDictionary values) {
    /** Replaces the first count codes of the column, which are below codeCount, by those of the result. */
    void mapCodes(long[] codes, int count, int codeCount, @Nullable LookupTables tables) {
        int inputCount = codeCount;
        for (ExpressionMap map : maps) {
            int[] entries = map.getEntries(inputCount, tables);
            for (int index = 0; index < count; index++) {
                codes[index] = entries[(int) codes[index]];
            }
            inputCount = map.getOutputCount();
        }
    }

    /** Like {@link #mapCodes}, but writes the result's numbers. */
    void mapToNumbers(long[] codes, int count, int codeCount, @Nullable LookupTables tables) {
        mapCodes(codes, count, codeCount, tables);
        values.replaceWithNumbers(codes, count);
    }
}
