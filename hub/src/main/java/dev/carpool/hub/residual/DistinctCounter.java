package dev.carpool.hub.residual;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.columnar.GroupedValueUnion;
import dev.carpool.storage.columnar.GroupedValues;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.List;

/**
 * Both ends of a distinct count of integers. The input chunks hold aggregate rows or {@link GroupedValues}.
 *
 * @param valueIndex the column of the counted value in an aggregate row
 * @param groupIndexes the columns of the groups' keys
 */
public record DistinctCounter(int valueIndex, List<Integer> groupIndexes, List<SqlType> groupTypes) {
    /** Counts the only key column of a fragment's rows by its other read columns. {@code types} are those of all columns. */
    public static DistinctCounter of(List<Integer> keyIndexes, List<Integer> readIndexes, List<SqlType> types) {
        List<Integer> groupIndexes = readIndexes.stream()
                .filter(index -> !keyIndexes.contains(index))
                .toList();
        return new DistinctCounter(
                keyIndexes.getFirst(),
                groupIndexes,
                groupIndexes.stream().map(types::get).toList());
    }

    /** Returns the chunks of each partition. Equal values are in one partition, and each group is in at least one. */
    public List<List<byte[]>> partitionChunks(List<byte[]> chunks, int partitionCount) {
        return GroupedValueUnion.uniteValues(chunks, valueIndex, groupIndexes, groupTypes)
                .partition(partitionCount)
                .stream()
                .map(partition -> List.of(partition.encodeChunk()))
                .toList();
    }

    /** Returns one row for each group, with the count as its last column. */
    ColumnBatch countValues(List<byte[]> chunks) {
        return GroupedValueUnion.countValues(chunks, valueIndex, groupIndexes, groupTypes);
    }
}
