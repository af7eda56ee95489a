package dev.carpool.storage.columnar;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression over one column, as a chain of maps from the column's codes to the codes of the result.
 *
 * @param values the dictionary of the result
 */
record CodedExpression(List<ExpressionMap> maps, ValueDictionary values) {
    /** Replaces the first count codes of the column by those of the result. */
    void mapCodes(long[] codes, int count, @Nullable LookupTables tables) {
        for (ExpressionMap map : maps) {
            int[] entries = map.getEntries(tables);
            for (int index = 0; index < count; index++) {
                codes[index] = entries[(int) codes[index]];
            }
        }
    }

    /** Replaces the first count codes of the column by 1 where this condition is true, and by 0 elsewhere. */
    void mapToFlags(long[] codes, int count, @Nullable LookupTables tables) {
        mapCodes(codes, count, tables);
        long[] numbers = values.getNumbers();
        for (int index = 0; index < count; index++) {
            // True is 1, false is 0, and NULL is even.
            codes[index] = numbers[(int) codes[index]] & 1;
        }
    }
}
