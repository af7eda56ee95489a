package dev.carpool.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the searches of packed columns with those of plain arrays. */
class PackedColumnTest {
    /** The steps make sets that fit their bitmap, that share its bits, and that span more than 63 bits. */
    @Test
    void rowsOfDenseAndSparseValuesMatchAFilter() {
        Random random = new Random(1);
        for (long step : List.of(1L, 4096L, 1_000_003L, Long.MAX_VALUE / 200)) {
            for (int valueCount : List.of(1, 2, 50)) {
                long[] values = random.longs(2000, -150, 150)
                        .map(number -> number % 9 == 0 ? PackedColumn.NULL : number * step)
                        .toArray();
                long[] keys = random.longs(valueCount, -190, 190)
                        .map(number -> number * step)
                        .toArray();
                assertThat(PackedColumn.pack(values.clone(), null, null)
                                .findRows(ValueSet.ofNumbers(keys.clone()), values.length))
                        .isEqualTo(IntStream.range(0, values.length)
                                .filter(row -> Arrays.stream(keys).anyMatch(key -> key == values[row]))
                                .toArray());
            }
        }
    }

    private final Random random = new Random(Long.getLong("carpool.seed", 1));

    /** The spans lie on both sides of each width's limit. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 254, 255, 256, 65_534, 65_535, 65_536, (1L << 32) - 1, 1L << 32, Long.MAX_VALUE / 2})
    void findRowsMatchesAnArraySearch(long span) {
        for (int round = 0; round < 200; round++) {
            long minimum = random.nextLong(-1_000_000, 1_000_000);
            long[] candidates = {
                minimum,
                minimum + span,
                minimum + span / 2,
                minimum + (span + 1) / 2,
                minimum + random.nextLong(span + 1),
                random.nextBoolean() ? PackedColumn.NULL : minimum
            };
            int runLength = random.nextBoolean() ? 1 : 20;
            long[] values = random.ints(random.nextInt(70), 0, candidates.length)
                    .boxed()
                    .flatMapToLong(index ->
                            LongStream.generate(() -> candidates[index]).limit(runLength))
                    .toArray();
            PackedColumn column = PackedColumn.pack(values.clone(), null, null).packRuns();
            long key = candidates[random.nextInt(candidates.length - 1)] - random.nextInt(4) / 3;
            long lastKey = key + random.nextInt(4) / 3;

            assertThat(column.findRows(ValueSet.range(key, lastKey), values.length))
                    .containsExactly(IntStream.range(0, values.length)
                            .filter(row -> values[row] >= key && values[row] <= lastKey)
                            .toArray());
        }
    }

    /** The key's code differs from a stored one by exactly the range of two bytes. */
    @Test
    void findRowsIgnoresACodeOutsideTheColumn() {
        ValueDictionary dictionary = new ValueDictionary(SqlType.BIGINT);
        long[] codes = dictionary.encode(
                ColumnVector.Longs.of(LongStream.range(0, 70_000).toArray()));
        PackedColumn column = PackedColumn.pack(Arrays.copyOf(codes, 1000), dictionary, null);

        assertThat(column.findRows(ValueSet.range(7, 7), 1000)).containsExactly(7);
        assertThat(column.findRows(ValueSet.range(65_543, 65_543), 1000)).isEmpty();
    }
}
