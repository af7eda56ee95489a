package dev.carpool.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodeIndexTest {
    /** The greatest codes occur only at the distances around which an entry overflows. */
    @ParameterizedTest
    @CsvSource({"1, 1", "5000, 3", "65536, 200", "200000, 40000", "200000, 70000"})
    void listedRowsMatchAScan(int rowCount, int codeCount) {
        Random random = new Random(rowCount + codeCount);
        long[] codes = random.doubles(rowCount)
                .mapToLong(value -> (long) (Math.pow(value, 3) * codeCount))
                .toArray();
        int[][] rareRows = {{65_535}, {0, 65_534, 131_070}, {1, 131_071}, {131_069}, {196_606, 199_999}};
        for (int index = 0; index < rareRows.length; index++) {
            for (int row : rareRows[index]) {
                codes[Math.min(row, rowCount - 1)] = (long) codeCount + index;
            }
        }
        CodeIndex index = new CodeIndex(PackedColumn.pack(codes.clone(), null, null));

        for (int code :
                new int[] {0, codeCount / 2, codeCount, codeCount + 1, codeCount + 2, codeCount + 4, codeCount + 5}) {
            assertThat(index.listRows(code))
                    .isEqualTo(IntStream.range(0, rowCount)
                            .filter(row -> codes[row] == code)
                            .toArray());
        }
        for (int codesPerAcceptedCode : new int[] {1, 2, 3, 14, 1000}) {
            BitSet accepted = new BitSet();
            IntStream.range(0, codeCount + 100)
                    .filter(_ -> random.nextInt(codesPerAcceptedCode) == 0)
                    .forEach(accepted::set);
            long[] bitmap = new long[Math.ceilDiv(rowCount, Long.SIZE)];
            index.markRows(accepted.stream().toArray(), bitmap);
            int start = codesPerAcceptedCode == 1 ? 0 : random.nextInt(rowCount);
            int end = codesPerAcceptedCode == 1 ? rowCount : random.nextInt(start, rowCount + 1);

            assertThat(listMarkedRows(bitmap, start, end))
                    .isEqualTo(IntStream.range(start, end)
                            .filter(row -> accepted.get((int) codes[row]))
                            .toArray());
        }
    }

    @Test
    void repeatedSearchesBuildAnIndexThatFindsTheSameRows() {
        Random random = new Random(1);
        ValueDictionary dictionary = new ValueDictionary(SqlType.INTEGER);
        long[] values = random.longs(20_000, -500, 500).toArray();
        PackedColumn column = PackedColumn.pack(dictionary.encode(ColumnVector.Longs.of(values)), dictionary, null);
        dictionary.encode(ColumnVector.Longs.of(new long[] {501, 502}));
        CodeIndexCache indexes = new CodeIndexCache(new ColumnAggregator.CacheFactory() {
            @Override
            public <K, V> Cache<K, V> createCache(Caffeine<Object, Object> builder, ToLongBiFunction<K, V> weigher) {
                return builder.build();
            }
        });

        for (int round = 0; round < 100; round++) {
            ValueSet keys =
                    ValueSet.of(ColumnVector.Longs.of(random.longs(3, 480, 505).toArray()));
            assertThat(indexes.findRows(column, keys))
                    .isEqualTo(round < 19 ? null : column.findRows(keys, values.length));
        }
    }

    private static int[] listMarkedRows(long[] bitmap, int start, int end) {
        ScanCursor cursor = new ScanCursor(0, null);
        int[] rows = new int[end - start];
        int count = 0;
        for (int row = start; row < end; count += cursor.count) {
            row = cursor.selectMarkedRows(bitmap, row, end);
            cursor.copyRows(rows, count);
        }
        return Arrays.copyOf(rows, count);
    }
}
