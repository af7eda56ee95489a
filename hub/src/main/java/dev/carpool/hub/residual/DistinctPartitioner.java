package dev.carpool.hub.residual;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.protocol.PartialResult;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Divides aggregate rows by an integer column, for a {@link DistinctCounter}. It sends each value once, with the groups
 * in which it occurs. A partition has no chunks or these three:
 *
 * <ol>
 *   <li>The groups, including those whose values are all NULL.
 *   <li>The ascending ids of the values, and the number of groups of each.
 *   <li>For each value, the differences between the ascending row numbers of its groups in the first chunk.
 * </ol>
 *
 * <p>The id of a value is its quotient by the partition count, which is shorter than the value. Its partition is the
 * remainder, rotated by a hash of the id. So two values with the same id are never in the same partition.
 */
public final class DistinctPartitioner {
    static final int CHUNKS_PER_PARTITION = 3;

    private static final long HASH_MULTIPLIER = 0xD6E8FEB86659FD93L;

    private static final int MAX_DIGIT_BITS = 10;

    private final GroupDictionary groups;

    private final Pairs[] partitions;

    private final BitSet groupsWithNull = new BitSet();

    /** The id and the group of each aggregate row of one partition, which is small enough to be sorted in a core's cache. */
    private static final class Pairs {
        long[] ids;
        long[] groups;
        int size;

        Pairs(int capacity) {
            ids = new long[capacity];
            groups = new long[capacity];
        }

        void add(long id, int group) {
            if (size == ids.length) {
                ids = Arrays.copyOf(ids, 2 * size + 1);
                groups = Arrays.copyOf(groups, ids.length);
            }
            ids[size] = id;
            groups[size++] = group;
        }
    }

    private DistinctPartitioner(List<SqlType> groupTypes, int partitionCount, long aggregateRowCount) {
        groups = new GroupDictionary(groupTypes);
        partitions = new Pairs[partitionCount];
        Arrays.setAll(partitions, _ -> new Pairs(Math.toIntExact(aggregateRowCount * 9 / 8 / partitionCount)));
    }

    /**
     * Returns the chunks of each partition.
     *
     * @param types those of the aggregate rows' columns
     * @param partition its only key is the counted column, and its other read columns are the groups
     */
    public static List<List<byte[]>> partitionChunks(
            List<byte[]> chunks, List<SqlType> types, PartialResult.Partition partition) {
        int valueIndex = partition.keyIndexes().getFirst();
        List<Integer> groupIndexes = partition.readIndexes().stream()
                .filter(index -> index != valueIndex)
                .toList();
        DistinctPartitioner partitioner = new DistinctPartitioner(
                groupIndexes.stream().map(types::get).toList(), partition.count(), ChunkCodec.getRowCount(chunks));
        for (byte[] chunk : chunks) {
            ColumnBatch aggregateRows = ChunkCodec.decode(chunk);
            partitioner.addAggregateRows(
                    (ColumnVector.Longs) aggregateRows.columns().get(valueIndex),
                    new ColumnBatch(
                            aggregateRows.rowCount(),
                            groupIndexes.stream()
                                    .map(aggregateRows.columns()::get)
                                    .toList()));
        }
        return partitioner.encodePartitions();
    }

    private void addAggregateRows(ColumnVector.Longs values, ColumnBatch groupColumns) {
        int[] rowGroups = groups.encodeRows(groupColumns);
        int partitionCount = partitions.length;
        for (int row = 0; row < rowGroups.length; row++) {
            if (values.isNull(row)) {
                groupsWithNull.set(rowGroups[row]);
            } else {
                long id = Math.floorDiv(values.get(row), partitionCount);
                long rotation = (((id * HASH_MULTIPLIER) >>> Integer.SIZE) * partitionCount) >>> Integer.SIZE;
                partitions[(int) (values.get(row) - id * partitionCount + rotation) % partitionCount].add(
                        id, rowGroups[row]);
            }
        }
    }

    private List<List<byte[]>> encodePartitions() {
        Pairs scratch = new Pairs(
                Arrays.stream(partitions).mapToInt(pairs -> pairs.size).max().orElseThrow());
        int[] groupRows = new int[groups.getSize()];
        List<List<byte[]>> chunks = new ArrayList<>();
        for (Pairs pairs : partitions) {
            BitSet usedGroups = chunks.isEmpty() ? groupsWithNull : new BitSet();
            sortByKey(pairs.groups, pairs.ids, pairs.size, scratch);
            for (int index = 0; index < pairs.size; index++) {
                if (index == 0 || pairs.groups[index] != pairs.groups[index - 1]) {
                    usedGroups.set((int) pairs.groups[index]);
                }
            }
            sortByKey(pairs.ids, pairs.groups, pairs.size, scratch);
            chunks.add(
                    usedGroups.isEmpty()
                            ? List.of()
                            : encodePairs(pairs, usedGroups.stream().toArray(), groupRows, scratch.ids));
        }
        return chunks;
    }

    /** It overwrites the sorted pairs, {@code groupRows} and {@code groupCounts}. */
    private List<byte[]> encodePairs(Pairs pairs, int[] usedGroups, int[] groupRows, long[] groupCounts) {
        for (int row = 0; row < usedGroups.length; row++) {
            groupRows[usedGroups[row]] = row;
        }
        long[] ids = pairs.ids;
        long[] differences = pairs.groups;
        int idCount = 0;
        int pairCount = 0;
        long previousId = pairs.size == 0 ? 0 : ~ids[0];
        long previousRow = 0;
        long groupCount = 0;
        // The loop has no branches, since the start of a value is unpredictable.
        for (int index = 0; index < pairs.size; index++) {
            long id = ids[index];
            long row = groupRows[(int) pairs.groups[index]];
            int isFirst = Long.signum(id ^ previousId) & 1;
            long difference = row - (previousRow & (isFirst - 1));
            int isDistinct = isFirst | Long.signum(difference);
            groupCount = (groupCount & (isFirst - 1)) + isDistinct;
            idCount += isFirst;
            ids[idCount - 1] = id;
            groupCounts[idCount - 1] = groupCount;
            differences[pairCount] = difference;
            pairCount += isDistinct;
            previousId = id;
            previousRow = row;
        }
        return ChunkCodec.encodeFast(List.of(
                groups.decodeGroups(usedGroups), toBatch(idCount, ids, groupCounts), toBatch(pairCount, differences)));
    }

    private static ColumnBatch toBatch(int rowCount, long[]... columns) {
        return new ColumnBatch(
                rowCount,
                Arrays.stream(columns)
                        .<ColumnVector>map(values -> ColumnVector.Longs.of(Arrays.copyOf(values, rowCount)))
                        .toList());
    }

    /** A stable radix sort of the first {@code count} keys and their payloads. */
    private static void sortByKey(long[] keys, long[] payloads, int count, Pairs scratch) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, keys[index]);
            maximum = Math.max(maximum, keys[index]);
        }
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
        int passCount = Math.ceilDiv(bitCount, MAX_DIGIT_BITS);
        for (int pass = 0; pass < passCount; pass++) {
            int digitBits = Math.ceilDiv(bitCount, passCount);
            sortByDigit(keys, payloads, count, minimum, pass * digitBits, new int[1 << digitBits], scratch);
            System.arraycopy(scratch.ids, 0, keys, 0, count);
            System.arraycopy(scratch.groups, 0, payloads, 0, count);
        }
    }

    private static void sortByDigit(
            long[] keys, long[] payloads, int count, long minimum, int shift, int[] starts, Pairs output) {
        int mask = starts.length - 1;
        for (int index = 0; index < count; index++) {
            starts[(int) ((keys[index] - minimum) >>> shift) & mask]++;
        }
        for (int digit = 0, end = 0; digit < starts.length; digit++) {
            end += starts[digit];
            starts[digit] = end - starts[digit];
        }
        for (int index = 0; index < count; index++) {
            int position = starts[(int) ((keys[index] - minimum) >>> shift) & mask]++;
            output.ids[position] = keys[index];
            output.groups[position] = payloads[index];
        }
    }
}
