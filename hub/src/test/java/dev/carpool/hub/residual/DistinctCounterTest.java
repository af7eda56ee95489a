package dev.carpool.hub.residual;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DistinctCounterTest {
    private static final List<SqlType> TYPES = List.of(SqlType.TEXT, SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT);

    private static final int VALUE_INDEX = 1;

    @Test
    void partitionsAddUpToTheDistinctCounts() {
        for (int seed = 0; seed < 400; seed++) {
            Random random = new Random(seed);
            List<Integer> groupIndexes =
                    Stream.of(0, 2, 3).filter(_ -> random.nextInt(3) > 0).toList();
            List<Integer> readIndexes = Stream.concat(groupIndexes.stream(), Stream.of(VALUE_INDEX))
                    .sorted()
                    .toList();
            DistinctCounter counter = DistinctCounter.of(List.of(VALUE_INDEX), readIndexes, TYPES);
            int partitionCount = 1 + random.nextInt(9);
            Map<List<@Nullable String>, Set<String>> expectedValues = new HashMap<>();
            List<List<List<byte[]>>> tasks = new ArrayList<>();
            for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
                List<ColumnBatch> batches = List.of(createAggregateRows(random), createAggregateRows(random));
                List<byte[]> chunks = ChunkCodec.encodeFast(batches);
                // One partition is a single chunk of bitmaps, as a scan returns it.
                tasks.add(counter.partitionChunks(
                        seed % 2 == 0
                                ? chunks
                                : counter.partitionChunks(chunks, 1).getFirst(),
                        partitionCount));
                for (ColumnBatch batch : batches) {
                    for (int row = 0; row < batch.rowCount(); row++) {
                        Set<String> values = expectedValues.computeIfAbsent(
                                getTexts(batch, row, groupIndexes), _ -> new HashSet<>());
                        getTexts(batch, row, List.of(VALUE_INDEX)).stream()
                                .filter(Objects::nonNull)
                                .forEach(values::add);
                    }
                }
            }
            Map<List<@Nullable String>, Long> expected = new HashMap<>();
            expectedValues.forEach((group, values) -> expected.put(group, (long) values.size()));

            assertThat(sumCounts(tasks, partitionCount, counter))
                    .as("seed=%d", seed)
                    .isEqualTo(expected);
        }
    }

    private static Map<List<@Nullable String>, Long> sumCounts(
            List<List<List<byte[]>>> tasks, int partitionCount, DistinctCounter counter) {
        Map<List<@Nullable String>, Long> counts = new HashMap<>();
        List<Integer> outputIndexes =
                IntStream.range(0, counter.groupIndexes().size()).boxed().toList();
        for (int index = 0; index < partitionCount; index++) {
            int partition = index;
            ColumnBatch batch = counter.countValues(
                    tasks.stream().flatMap(task -> task.get(partition).stream()).toList());
            for (int row = 0; row < batch.rowCount(); row++) {
                counts.merge(
                        getTexts(batch, row, outputIndexes),
                        ((ColumnVector.Longs) batch.columns().getLast()).get(row),
                        Long::sum);
            }
        }
        return counts;
    }

    private static List<@Nullable String> getTexts(ColumnBatch batch, int row, List<Integer> columnIndexes) {
        List<@Nullable String> texts = new ArrayList<>();
        columnIndexes.forEach(
                index -> texts.add(ColumnBatches.getText(batch.columns().get(index), row)));
        return texts;
    }

    private static ColumnBatch createAggregateRows(Random random) {
        int rowCount = random.nextInt(random.nextBoolean() ? 4 : 900);
        List<@Nullable String> texts = new ArrayList<>();
        random.ints(rowCount, -1, 4).forEach(length -> texts.add(length < 0 ? null : "é".repeat(length)));
        return new ColumnBatch(
                rowCount,
                List.of(
                        new ColumnVector.Texts(texts),
                        createNumbers(random, rowCount, 20),
                        createNumbers(random, rowCount, 1),
                        createNumbers(random, rowCount, 1 + random.nextInt(40))));
    }

    /** The numbers are NULL, or near 0 or either end of the range of a long. */
    private static ColumnVector createNumbers(Random random, int rowCount, int maxOffset) {
        long[] values = new long[rowCount];
        BitSet nulls = new BitSet();
        for (int row = 0; row < rowCount; row++) {
            nulls.set(row, random.nextInt(5) == 0);
            values[row] = nulls.get(row)
                    ? 0
                    : (random.nextBoolean() ? 0 : Long.MIN_VALUE) + random.nextInt(-maxOffset, maxOffset);
        }
        return new ColumnVector.Longs(values, nulls);
    }
}
