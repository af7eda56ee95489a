package dev.carpool.sql.interpret;

import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct keys of some rows, in the order of their first rows. NULL equals NULL.
 *
 * @param groups the group of each row
 */
@SuppressWarnings("ArrayRecordComponent") // Groupings are never compared.
record Grouping(int[] groups, int groupCount) {
    /** Without keys there is one group, even if there is no row. */
    static Grouping groupRows(int rowCount, List<LazyColumn> keys) {
        Grouping grouping = new Grouping(new int[rowCount], 1);
        for (LazyColumn key : keys) {
            grouping = grouping.splitGroups(key.getValues());
        }
        return grouping;
    }

    /** Returns the grouping by one more key. */
    Grouping splitGroups(@Nullable Object[] values) {
        Map<@Nullable Object, Integer> codes = new HashMap<>();
        LongIndex pairs = groupCount == 1 ? null : new LongIndex();
        int[] refined = new int[groups.length];
        for (int row = 0; row < refined.length; row++) {
            Integer code = codes.get(values[row]);
            if (code == null) {
                code = codes.size();
                codes.put(values[row], code);
            }
            refined[row] = pairs == null ? code : pairs.add(LongIndex.toPairKey(groups[row], code));
        }
        return new Grouping(refined, pairs == null ? codes.size() : pairs.getSize());
    }

    /** Returns the first row of each group. */
    int[] findFirstRows() {
        int[] firstRows = new int[groupCount];
        for (int row = groups.length - 1; row >= 0; row--) {
            firstRows[groups[row]] = row;
        }
        return firstRows;
    }
}
