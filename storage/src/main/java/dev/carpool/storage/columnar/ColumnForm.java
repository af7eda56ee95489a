package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The representation in which a scan reads a column.
 *
 * @param bucket the reduction of the values, if any
 * @param dictionary null to read numbers; otherwise the dictionary of the codes
 */
public record ColumnForm(
        String name, @Nullable TimeBucket bucket, @Nullable ValueDictionary dictionary) {
    /** Converts a column from another representation. */
    public PackedColumn convert(PackedColumn stored) {
        ValueDictionary source = stored.dictionary;
        if (bucket == null && Objects.equals(source, dictionary)) {
            return stored;
        }
        long[] values = stored.getStoredValues();
        if (source != null && dictionary != null && bucket == null) {
            replaceByEntries(values, dictionary.encode(source.decode(LongIndex.replaceWithIndexes(values))));
        } else {
            if (source != null) {
                replaceByEntries(values, source.getNumbers());
            }
            if (bucket != null) {
                bucket.apply(values);
            }
            if (dictionary != null) {
                dictionary.encodeNumbers(values);
            }
        }
        return PackedColumn.pack(values, dictionary, stored.runs);
    }

    private static void replaceByEntries(long[] indexes, long[] entries) {
        for (int row = 0; row < indexes.length; row++) {
            indexes[row] = entries[(int) indexes[row]];
        }
    }
}
