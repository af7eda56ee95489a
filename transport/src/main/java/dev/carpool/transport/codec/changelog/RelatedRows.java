package dev.carpool.transport.codec.changelog;

import java.util.Comparator;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows of the tables that one batch has coded so far, by column name, commit version and value. */
final class RelatedRows {
    static final int MEASURE_COUNT = 4;

    private static final Comparator<Key> ORDER =
            Comparator.comparing(Key::column).thenComparingLong(Key::version).thenComparingLong(Key::value);

    private final NavigableMap<Key, long[]> sums = new TreeMap<>(ORDER);

    private record Key(String column, long version, long value) {}

    void addRow(String column, long version, long value, long[] measures) {
        long[] total = sums.computeIfAbsent(new Key(column, version, value), _ -> new long[MEASURE_COUNT]);
        for (int index = 0; index < measures.length; index++) {
            total[index] += measures[index];
        }
    }

    /** Returns the least value of a column that exceeds {@code value} in the same commit. */
    OptionalLong findNextValue(String column, long version, long value) {
        Key next = sums.higherKey(new Key(column, version, value));
        return next != null && next.column.equals(column) && next.version == version
                ? OptionalLong.of(next.value)
                : OptionalLong.empty();
    }

    /** Returns the sums of the first measures over the rows with a value. */
    long @Nullable [] findSums(String column, long version, long value) {
        return sums.get(new Key(column, version, value));
    }
}
