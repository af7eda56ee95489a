package dev.carpool.storage.columnar;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Unites the distinct integers of equal groups from any sites, dates and hubs. It is not thread-safe. */
public final class GroupedValueUnion {
    private final GroupDictionary groups;
    private final TupleIndex values = new TupleIndex(1);
    private final GroupBitmaps bitmaps = new GroupBitmaps();
    private long[] counts = {};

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
        GroupedValueUnion union = new GroupedValueUnion(groupTypes);
        chunks.forEach(chunk -> union.addChunk(chunk, valueIndex, groupIndexes));
        return union.toCounts();
    }

    /** Adds a chunk of {@link GroupedValues}, or of rows with the counted value and the groups' keys in some columns. */
    public void addChunk(byte[] chunk, int valueIndex, List<Integer> groupIndexes) {
        if (GroupedValues.isChunk(chunk)) {
            addValues(GroupedValues.decodeChunk(chunk));
            return;
        }
        ColumnBatch rows = ChunkCodec.decode(chunk);
        int[] rowGroups = addGroups(new ColumnBatch(
                rows.rowCount(), groupIndexes.stream().map(rows.columns()::get).toList()));
        ColumnVector.Longs column = (ColumnVector.Longs) rows.columns().get(valueIndex);
        int[] indexes = indexValues(column.getValues());
        for (int row = 0; row < indexes.length; row++) {
            if (!column.isNull(row)) {
                counts[rowGroups[row]] += bitmaps.addGroup(indexes[row], rowGroups[row]);
            }
        }
    }

    public void addValues(GroupedValues other) {
        int[] newGroups = addGroups(other.groups());
        int[] indexes = indexValues(other.getColumn(0));
        long[] groupCounts = counts;
        other.forEachBit(
                (row, group) -> groupCounts[newGroups[group]] += bitmaps.addGroup(indexes[row], newGroups[group]));
    }

    public GroupedValues toValues() {
        GroupedValues.WordWriter writer = new GroupedValues.WordWriter(values.size());
        bitmaps.forEachWord((value, wordIndex, bits) -> writer.addWord(values.getValue(value, 0), wordIndex, bits));
        return new GroupedValues(decodeGroups(), writer.toBatch());
    }

    /** Returns one row for each group, with the number of its values as the last column. */
    public ColumnBatch toCounts() {
        List<ColumnVector> columns = new ArrayList<>(decodeGroups().columns());
        columns.add(ColumnVector.Longs.of(Arrays.copyOf(counts, groups.getSize())));
        return new ColumnBatch(groups.getSize(), columns);
    }

    private ColumnBatch decodeGroups() {
        return groups.decodeGroups(IntStream.range(0, groups.getSize()).toArray());
    }

    private int[] addGroups(ColumnBatch keys) {
        int[] numbers = groups.encodeRows(keys);
        counts = groups.getSize() <= counts.length ? counts : Arrays.copyOf(counts, 2 * groups.getSize());
        return numbers;
    }

    private int[] indexValues(long[] numbers) {
        int[] indexes = values.addColumns(List.of(numbers), numbers.length);
        bitmaps.reserve(values.size(), groups.getSize());
        return indexes;
    }
}
