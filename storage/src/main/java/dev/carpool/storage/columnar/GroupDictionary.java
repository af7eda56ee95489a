package dev.carpool.storage.columnar;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Numbers the distinct rows of some columns from 0. It is not thread-safe. */
public final class GroupDictionary {
    private final List<ValueDictionary> dictionaries;

    /** For each column after the first, the pairs of the group by the earlier columns and the column's own code. */
    private final List<LongIndex> pairs;

    private int size;

    public GroupDictionary(List<SqlType> types) {
        dictionaries = types.stream().map(ValueDictionary::new).toList();
        pairs = types.stream().skip(1).map(_ -> new LongIndex()).toList();
    }

    public int getSize() {
        return size;
    }

    /** Returns the group of each row, and adds the new ones. */
    public int[] encodeRows(ColumnBatch batch) {
        int[] groups = new int[batch.rowCount()];
        for (int column = 0; column < dictionaries.size(); column++) {
            long[] codes = dictionaries.get(column).encode(batch.columns().get(column));
            LongIndex index = column == 0 ? null : pairs.get(column - 1);
            for (int row = 0; row < groups.length; row++) {
                groups[row] = index == null
                        ? (int) codes[row]
                        : index.add(LongIndex.toPairKey(groups[row], (int) codes[row]));
            }
        }
        size = Math.max(size, Arrays.stream(groups).max().orElse(-1) + 1);
        return groups;
    }

    /** Returns one row for each group. */
    ColumnBatch decodeAll() {
        long[] prefixes = LongStream.range(0, size).toArray();
        List<ColumnVector> columns = new ArrayList<>();
        for (int column = dictionaries.size() - 1; column >= 0; column--) {
            long[] codes = new long[size];
            for (int row = 0; row < codes.length; row++) {
                long pair = column == 0 ? prefixes[row] : pairs.get(column - 1).getValue((int) prefixes[row]);
                codes[row] = (int) pair;
                prefixes[row] = pair >>> Integer.SIZE;
            }
            columns.addFirst(dictionaries.get(column).decode(codes));
        }
        return new ColumnBatch(size, columns);
    }
}
