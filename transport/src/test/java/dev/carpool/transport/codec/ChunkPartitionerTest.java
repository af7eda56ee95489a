package dev.carpool.transport.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChunkPartitionerTest {
    @Test
    void keepsEveryRowAndBalancesKeysWithACommonDivisor() {
        int rowCount = 20_000;
        BitSet nulls = new BitSet();
        nulls.set(0);
        long[] keys =
                LongStream.range(0, rowCount).map(row -> row % 5_000 * 640).toArray();
        List<String> labels =
                IntStream.range(0, rowCount).mapToObj(Integer::toString).toList();
        byte[] chunk = ChunkCodec.encode(
                new ColumnBatch(
                        rowCount,
                        List.of(new ColumnVector.Texts(new ArrayList<>(labels)), new ColumnVector.Longs(keys, nulls))),
                Compression.FAST);

        List<List<byte[]>> partitions =
                ChunkPartitioner.partitionBatches(List.of(ChunkCodec.decode(chunk)), List.of(1), List.of(0, 1), 20);

        List<String> actualLabels = new ArrayList<>();
        Map<Long, Integer> partitionsByKey = new HashMap<>();
        for (int partition = 0; partition < partitions.size(); partition++) {
            ColumnBatch batch = ChunkCodec.decode(partitions.get(partition).getFirst());
            assertThat(batch.rowCount()).isBetween(750, 1250);
            ColumnVector.Longs actualKeys = (ColumnVector.Longs) batch.columns().getLast();
            for (int row = 0; row < batch.rowCount(); row++) {
                String label = Objects.requireNonNull(
                        ((ColumnVector.Texts) batch.columns().getFirst()).get(row));
                actualLabels.add(label);
                assertThat(actualKeys.get(row)).isEqualTo(keys[Integer.parseInt(label)]);
                assertThat(actualKeys.isNull(row)).isEqualTo(label.equals("0"));
                assertThat(partitionsByKey.put(actualKeys.get(row), partition)).isIn(null, partition);
            }
        }
        assertThat(actualLabels.stream().sorted().toList())
                .isEqualTo(labels.stream().sorted().toList());
    }

    @Test
    void combinesSmallChunksInKeyOrderWithoutTheUnreadColumns() {
        byte[] chunk = ChunkCodec.encode(
                new ColumnBatch(
                        2,
                        List.of(
                                ColumnVector.Longs.of(9, -4),
                                ColumnVector.Longs.of(1, 2),
                                ColumnVector.Longs.of(7, 8))),
                Compression.FAST);

        List<byte[]> group =
                ChunkPartitioner.groupChunks(List.of(chunk, chunk), 1, 0).getFirst();
        List<byte[]> partition = ChunkPartitioner.partitionBatches(
                        ChunkCodec.decodeAll(group), List.of(0), List.of(0, 2), 1)
                .getFirst();

        assertThat(ChunkCodec.decode(partition.getFirst()).columns())
                .extracting(column -> ((ColumnVector.Longs) column).getValues())
                .containsExactly(new long[] {-4, -4, 9, 9}, new long[4], new long[] {8, 8, 7, 7});
    }
}
