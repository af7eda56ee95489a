package dev.carpool.storage.columnar;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The distinct integers of some groups, as a bitmap of their dictionary codes for each group. It is immutable. */
public final class ValueSets implements Sized {
    private final ColumnBatch groups;
    private final ValueDictionary dictionary;

    /** They may differ in length, and none has the code of NULL. */
    private final List<long[]> bitmaps;

    /** It removes the code of NULL from the bitmaps. */
    ValueSets(ColumnBatch groups, ValueDictionary dictionary, List<long[]> bitmaps) {
        this.groups = groups;
        this.dictionary = dictionary;
        this.bitmaps = bitmaps;
        int nullCode = dictionary.getNullCode();
        for (long[] bitmap : bitmaps) {
            if (nullCode >= 0 && nullCode >>> 6 < bitmap.length) {
                bitmap[nullCode >>> 6] &= ~(1L << nullCode);
            }
        }
    }

    /** Unites the equal groups of at least one instance. All must have one dictionary. */
    public static ValueSets unite(List<SqlType> groupTypes, List<ValueSets> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        ValueDictionary dictionary = parts.getFirst().dictionary;
        GroupDictionary allGroups = new GroupDictionary(groupTypes);
        int wordCount = Math.ceilDiv(dictionary.size(), Long.SIZE);
        List<long[]> unions = new ArrayList<>();
        for (ValueSets part : parts) {
            if (!part.dictionary.equals(dictionary)) {
                throw new UnsupportedAggregationException("The sets of values have different dictionaries");
            }
            int[] numbers = allGroups.encodeRows(part.groups);
            while (unions.size() < allGroups.getSize()) {
                unions.add(new long[wordCount]);
            }
            for (int group = 0; group < numbers.length; group++) {
                long[] union = unions.get(numbers[group]);
                long[] bitmap = part.bitmaps.get(group);
                for (int word = 0; word < Math.min(wordCount, bitmap.length); word++) {
                    union[word] |= bitmap[word];
                }
            }
        }
        return new ValueSets(
                allGroups.decodeGroups(IntStream.range(0, unions.size()).toArray()), dictionary, unions);
    }

    public int getGroupCount() {
        return bitmaps.size();
    }

    /** Returns one row for each group, with the number of its values as the last column. */
    public ColumnBatch toCounts() {
        long[] counts = new long[bitmaps.size()];
        for (int group = 0; group < counts.length; group++) {
            long count = 0;
            for (long word : bitmaps.get(group)) {
                count += Long.bitCount(word);
            }
            counts[group] = count;
        }
        List<ColumnVector> columns = new ArrayList<>(groups.columns());
        columns.add(ColumnVector.Longs.of(counts));
        return new ColumnBatch(counts.length, columns);
    }

    /** Returns the values themselves, which other processes can unite with theirs. */
    public GroupedValues toValues() {
        long[] numbers = dictionary.getNumbers();
        int wordCount = bitmaps.stream().mapToInt(bitmap -> bitmap.length).max().orElse(0);
        GroupedValues.WordWriter writer = new GroupedValues.WordWriter(0);
        long[] groupBits = new long[Long.SIZE];
        for (int firstGroup = 0; firstGroup < bitmaps.size(); firstGroup += Long.SIZE) {
            long[][] tile = bitmaps.subList(firstGroup, Math.min(bitmaps.size(), firstGroup + Long.SIZE))
                    .toArray(long[][]::new);
            for (int word = 0; word < wordCount; word++) {
                for (long codes = transposeWord(tile, word, groupBits); codes != 0; codes &= codes - 1) {
                    int bit = Long.numberOfTrailingZeros(codes);
                    writer.addWord(numbers[word * Long.SIZE + bit], firstGroup / Long.SIZE, groupBits[bit]);
                }
            }
        }
        return new GroupedValues(groups, writer.toBatch());
    }

    @Override
    public long getByteCount() {
        return groups.getDecodedBytes()
                + bitmaps.stream()
                        .mapToLong(bitmap -> (long) Long.BYTES * bitmap.length)
                        .sum();
    }

    @Override
    public boolean hasEvictedDictionary() {
        return dictionary.isEvicted;
    }

    /** Writes the groups of each code in one word of up to 64 bitmaps, and returns the union of those words. */
    private static long transposeWord(long[][] bitmaps, int word, long[] groupBits) {
        Arrays.fill(groupBits, 0);
        long union = 0;
        for (int group = 0; group < bitmaps.length; group++) {
            long codes = word < bitmaps[group].length ? bitmaps[group][word] : 0;
            union |= codes;
            for (; codes != 0; codes &= codes - 1) {
                groupBits[Long.numberOfTrailingZeros(codes)] |= 1L << group;
            }
        }
        return union;
    }
}
