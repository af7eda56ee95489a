package dev.carpool.storage.columnar;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Unites the distinct integers of equal groups from any sites, dates and hubs. It is not thread-safe. */
public final class GroupedValueUnion {
    private final GroupDictionary groups;
    private final TupleIndex values = new TupleIndex(1);
    private final CodeSets sets = new CodeSets();

    public GroupedValueUnion(List<SqlType> groupTypes) {
        groups = new GroupDictionary(groupTypes);
    }

    /** Returns {@link #toCounts} of some chunks, which may also be one result of {@link GroupedValues#encodeCounts}. */
    public static ColumnBatch countValues(
            List<byte[]> chunks, int valueIndex, List<Integer> groupIndexes, List<SqlType> groupTypes) {
        ColumnBatch counts = chunks.size() == 1 ? GroupedValues.findCounts(chunks.getFirst()) : null;
        if (counts != null) {
            return counts;
        }
        return chunks.stream().allMatch(GroupedValues::isChunk)
                ? new GroupedValueUnion(groupTypes)
                        .countParts(
                                chunks.stream().map(GroupedValues::decodeChunk).toList())
                : create(chunks, valueIndex, groupIndexes, groupTypes).toCounts();
    }

    /** Returns {@link #toValues} of some chunks. A single chunk of {@link GroupedValues} is only decoded. */
    public static GroupedValues uniteValues(
            List<byte[]> chunks, int valueIndex, List<Integer> groupIndexes, List<SqlType> groupTypes) {
        return (chunks.size() == 1 && GroupedValues.isChunk(chunks.getFirst()))
                ? GroupedValues.decodeChunk(chunks.getFirst())
                : create(chunks, valueIndex, groupIndexes, groupTypes).toValues();
    }

    private static GroupedValueUnion create(
            List<byte[]> chunks, int valueIndex, List<Integer> groupIndexes, List<SqlType> groupTypes) {
        GroupedValueUnion union = new GroupedValueUnion(groupTypes);
        chunks.forEach(chunk -> union.addChunk(chunk, valueIndex, groupIndexes));
        return union;
    }

    /** Adds a chunk of {@link GroupedValues}, or of rows with the counted value and the groups' keys in some columns. */
    public void addChunk(byte[] chunk, int valueIndex, List<Integer> groupIndexes) {
        if (GroupedValues.isChunk(chunk)) {
            addValues(GroupedValues.decodeChunk(chunk));
            return;
        }
        ColumnBatch rows = ChunkCodec.decode(chunk);
        int[] rowGroups = groups.encodeRows(new ColumnBatch(
                rows.rowCount(), groupIndexes.stream().map(rows.columns()::get).toList()));
        ColumnVector.Longs column = (ColumnVector.Longs) rows.columns().get(valueIndex);
        int[] indexes = indexValues(column.getValues());
        for (int row = 0; row < indexes.length; row++) {
            if (!column.isNull(row)) {
                sets.addCode(rowGroups[row], indexes[row]);
            }
        }
    }

    public void addValues(GroupedValues other) {
        addWords(other, groups.encodeRows(other.groups()));
    }

    public GroupedValues toValues() {
        return new GroupedValues(groups.decodeAll(), sets.toWords(index -> values.getValue(index, 0), -1));
    }

    /** Returns one row for each group, with the number of its values as the last column. */
    public ColumnBatch toCounts() {
        return toBatch(sets.countCodes(-1));
    }

    /** Most values are in one word of one hub's part, so it counts the bits of those, and hashes only the others. */
    private ColumnBatch countParts(List<GroupedValues> parts) {
        RepeatFilter filter =
                new RepeatFilter(parts.stream().map(part -> part.getColumn(0)).toList());
        List<int[]> groupNumbers =
                parts.stream().map(part -> groups.encodeRows(part.groups())).toList();
        long[] counts = new long[groups.getSize()];
        for (int index = 0; index < parts.size(); index++) {
            GroupedValues part = parts.get(index);
            int[] newGroups = groupNumbers.get(index);
            int[] repeatedRows = filter.findRepeats(part.getColumn(0));
            addWords(new GroupedValues(part.groups(), part.words().selectRows(repeatedRows)), newGroups);
            part.countBits(repeatedRows, newGroups, counts);
        }
        long[] repeatedCounts = sets.countCodes(-1);
        Arrays.setAll(counts, group -> counts[group] + repeatedCounts[group]);
        return toBatch(counts);
    }

    private void addWords(GroupedValues other, int[] newGroups) {
        int[] indexes = indexValues(other.getColumn(0));
        other.forEachBit((row, group) -> sets.addCode(newGroups[group], indexes[row]));
    }

    private ColumnBatch toBatch(long[] counts) {
        List<ColumnVector> columns = new ArrayList<>(groups.decodeAll().columns());
        columns.add(ColumnVector.Longs.of(counts));
        return new ColumnBatch(groups.getSize(), columns);
    }

    private int[] indexValues(long[] numbers) {
        int[] indexes = values.addColumns(List.of(numbers), numbers.length);
        sets.reserve(groups.getSize(), values.size());
        return indexes;
    }
}
