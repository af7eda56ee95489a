package dev.carpool.storage.columnar;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.List;

/** The distinct integers of some groups, as sets of their codes in one dictionary. It is not thread-safe. */
public final class ValueSets {
    private final ColumnBatch groups;
    private final ValueDictionary dictionary;

    /** Set 0 is that of the rejected rows, and the others are those of the groups. */
    private final CodeSets sets;

    /** The counts or the values of all groups. */
    public static final class Union {
        private final GroupDictionary groups;
        private final ValueDictionary dictionary;
        private final CodeSets sets = new CodeSets();

        /** Unites the equal groups of at least one instance. They must not be used afterwards. */
        public Union(List<SqlType> groupTypes, List<ValueSets> parts) {
            groups = new GroupDictionary(groupTypes);
            dictionary = parts.getFirst().dictionary;
            for (ValueSets part : parts) {
                if (!part.dictionary.equals(dictionary)) {
                    throw new UnsupportedAggregationException("The sets of values have different dictionaries");
                }
                int[] numbers = groups.encodeRows(part.groups);
                sets.reserve(groups.getSize(), dictionary.size());
                for (int group = 0; group < numbers.length; group++) {
                    sets.takeSet(numbers[group], part.sets, 1 + group);
                }
            }
        }

        public int getGroupCount() {
            return groups.getSize();
        }

        /** Returns one row for each group, with the number of its values as the last column. */
        public ColumnBatch toCounts() {
            List<ColumnVector> columns = new ArrayList<>(groups.decodeAll().columns());
            columns.add(ColumnVector.Longs.of(sets.countCodes(dictionary.getNullCode())));
            return new ColumnBatch(groups.getSize(), columns);
        }

        /** Returns the values themselves, which other processes can unite with theirs. */
        public GroupedValues toValues() {
            long[] numbers = dictionary.getNumbers();
            return new GroupedValues(groups.decodeAll(), sets.toWords(code -> numbers[code], dictionary.getNullCode()));
        }
    }

    ValueSets(ColumnBatch groups, ValueDictionary dictionary, CodeSets sets) {
        this.groups = groups;
        this.dictionary = dictionary;
        this.sets = sets;
    }

    public long getByteCount() {
        return groups.getDecodedBytes() + sets.getByteCount();
    }
}
