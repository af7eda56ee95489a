package dev.carpool.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupedValueUnionTest {
    private final Random random = new Random(Long.getLong("carpool.seed", 1));

    /** Each chunk has some of the groups in its own order. Values repeat within and between the chunks. */
    @ParameterizedTest
    @CsvSource({"1, 10", "3, 3000", "70, 20000", "300, 1000000000"})
    void countsMatchHashSets(int groupCount, int valueCount) {
        Map<Long, Set<Long>> expected = new HashMap<>();
        List<byte[]> chunks = new ArrayList<>();
        for (int wordCount : new int[] {3000, 0, 1, 5000}) {
            long[] groups = random.longs(groupCount, 0, groupCount).distinct().toArray();
            IntStream.range(0, groups.length).forEach(group -> expected.putIfAbsent(groups[group], new HashSet<>()));
            GroupedValues.WordWriter writer = new GroupedValues.WordWriter(0);
            for (int word = 0; word < wordCount; word++) {
                long value = 9973L * random.nextInt(-valueCount, valueCount);
                int first = random.nextInt(groups.length);
                int second = Math.min(groups.length - 1, first / Long.SIZE * Long.SIZE + random.nextInt(Long.SIZE));
                writer.addWord(value, first / Long.SIZE, 1L << first | 1L << second);
                expected.get(groups[first]).add(value);
                expected.get(groups[second]).add(value);
            }
            chunks.add(new GroupedValues(
                            new ColumnBatch(groups.length, List.of(ColumnVector.Longs.of(groups))), writer.toBatch())
                    .encodeChunk());
        }

        ColumnBatch counts = GroupedValueUnion.countValues(chunks, 1, List.of(0), List.of(SqlType.BIGINT));

        assertThat(IntStream.range(0, counts.rowCount())
                        .boxed()
                        .collect(Collectors.toMap(row -> getValue(counts, 0, row), row -> getValue(counts, 1, row))))
                .isEqualTo(expected.entrySet().stream().collect(Collectors.toMap(Map.Entry::getKey, entry ->
                        (long) entry.getValue().size())));
    }

    private static long getValue(ColumnBatch batch, int column, int row) {
        return ((ColumnVector.Longs) batch.columns().get(column)).get(row);
    }
}
