package dev.carpool.sql.interpret;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of each non-null key, in ascending order. */
final class JoinIndex {
    static final int END = -1;

    private final Map<Object, Integer> firstRows;
    private final int[] nextRows;

    JoinIndex(@Nullable Object[] keys) {
        firstRows = HashMap.newHashMap(keys.length);
        nextRows = new int[keys.length];
        for (int row = keys.length - 1; row >= 0; row--) {
            Object key = keys[row];
            if (key != null) {
                nextRows[row] = Objects.requireNonNullElse(firstRows.put(key, row), END);
            }
        }
    }

    int findFirstRow(@Nullable Object key) {
        return key == null ? END : firstRows.getOrDefault(key, END);
    }

    int findNextRow(int row) {
        return nextRows[row];
    }
}
