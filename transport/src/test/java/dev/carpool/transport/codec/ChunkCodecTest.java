package dev.carpool.transport.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChunkCodecTest {
    private static final long[] EXTREMES = {Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, Long.MAX_VALUE};

    @ParameterizedTest
    @EnumSource(Compression.class)
    void randomBatchesSurviveARoundTrip(Compression compression) {
        Random random = new Random(1);
        for (int round = 0; round < 1000; round++) {
            int rowCount = round % 25 == 0 ? 5000 + random.nextInt(20_000) : random.nextInt(1 << random.nextInt(11));
            List<ColumnVector> columns = new ArrayList<>();
            for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
                columns.add(createColumn(random, rowCount, columns));
            }
            ColumnBatch unsorted = new ColumnBatch(rowCount, columns);
            ColumnBatch batch = unsorted.selectRows(
                    AggregateRowOrder.sortRows(unsorted, random.nextInt(columns.size() + 1), key -> key == 0));
            List<ColumnVector> given =
                    random.nextInt(4) > 0 ? List.of() : List.of(createColumn(random, rowCount, batch.columns()));
            List<List<Object>> expected = toLists(batch);

            byte[] chunk = ChunkCodec.encode(batch, compression, given);

            assertThat(ChunkCodec.getRowCount(chunk)).isEqualTo(rowCount);
            assertThat(toLists(ChunkCodec.decode(chunk, given)))
                    .as("round %d", round)
                    .isEqualTo(expected);
        }
    }

    @Test
    void aggregateRowsAreSortedByTheLargestKeyThatIsNotADate() {
        BitSet nulls = new BitSet();
        nulls.set(2);
        ColumnBatch aggregateRows = new ColumnBatch(
                4,
                List.of(
                        ColumnVector.Longs.of(13, 12, 11, 10),
                        new ColumnVector.Longs(new long[] {-5, -5, 0, 7}, nulls),
                        new ColumnVector.Texts(List.of("a", "b", "c", "d"))));

        assertThat(toLists(aggregateRows.selectRows(AggregateRowOrder.sortRows(aggregateRows, 2, key -> key == 0)))
                        .getLast())
                .containsExactly("c", "b", "a", "d");
        assertThat(toLists(aggregateRows.selectRows(AggregateRowOrder.sortRows(aggregateRows, 2, _ -> false)))
                        .getLast())
                .containsExactly("d", "c", "b", "a");
    }

    @Test
    void columnThatAGivenColumnDeterminesCostsOnlyItsMapping() {
        long[] subcategories = new Random(1).longs(20_000, 0, 300).toArray();
        ColumnBatch categories = new ColumnBatch(
                subcategories.length,
                List.of(ColumnVector.Longs.of(
                        Arrays.stream(subcategories).map(id -> id * id % 61).toArray())));
        List<ColumnVector> given = List.of(ColumnVector.Longs.of(subcategories));

        byte[] chunk = ChunkCodec.encode(categories, Compression.COMPACT, given);

        assertThat(chunk.length).isLessThan(600);
        assertThat(toLists(ChunkCodec.decode(chunk, given))).isEqualTo(toLists(categories));
        subcategories[9]++;
        assertThatThrownBy(() -> ChunkCodec.decode(chunk, given)).hasMessageContaining("checksum");
    }

    /** Stored results hold FAST chunks, so these bytes of the first release must stay readable. */
    @Test
    void releasedFastChunkOpens() {
        byte[] chunk = HexFormat.of().parseHex("0103022a140ab3015b6100130200026162010163020000000146542cad");

        assertThat(toLists(ChunkCodec.decode(chunk)))
                .isEqualTo(List.of(List.of(10L, 70L, -900L), Arrays.asList("ab", null, "ac")));
    }

    @Test
    void settingSelectsTheCompressionOfTransfers() {
        assertThat(Compression.forTransfers(Settings.EMPTY, 1000, 1)).isEqualTo(Compression.COMPACT);
        assertThat(Compression.forTransfers(Settings.EMPTY, 10_000, 2)).isEqualTo(Compression.FAST);
        assertThat(Compression.forTransfers(Settings.EMPTY, 10_000, 16)).isEqualTo(Compression.COMPACT);
        assertThat(Compression.forTransfers(new Settings(Map.of("transfer.compression", "fast")), 20, 2))
                .isEqualTo(Compression.FAST);
        assertThatThrownBy(() -> Compression.forTransfers(new Settings(Map.of("transfer.compression", "zip")), 20, 2))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CONFIG_FILE_ERROR));
    }

    @Test
    void oneAggregateRowCostsAFewBytes() {
        ColumnBatch batch = new ColumnBatch(1, List.of(ColumnVector.Longs.of(3), ColumnVector.Longs.of(1299)));
        assertThat(ChunkCodec.encode(batch, Compression.COMPACT).length).isLessThanOrEqualTo(14);
    }

    @Test
    void amountsThatFollowFromAQuantityAndAKeyCostAlmostNothing() {
        Random random = new Random(1);
        long[] prices = random.longs(200, 50, 5000).toArray();
        long[] quantities = random.longs(20_000, 1, 9).toArray();
        List<ColumnVector> columns = new ArrayList<>();
        for (IntToLongFunction value : List.<IntToLongFunction>of(
                row -> row / 100,
                row -> row % 100,
                row -> quantities[row] * prices[row / 100],
                row -> quantities[row])) {
            columns.add(ColumnVector.Longs.of(
                    IntStream.range(0, quantities.length).mapToLong(value).toArray()));
        }
        double entropyBytes = (3.0 * quantities.length + 12.3 * prices.length) / Byte.SIZE;

        byte[] chunk = ChunkCodec.encode(new ColumnBatch(quantities.length, columns), Compression.COMPACT);

        assertThat((double) chunk.length).isLessThan(1.15 * entropyBytes);
    }

    @ParameterizedTest
    @EnumSource(Compression.class)
    void everyFlippedBitIsDetected(Compression compression) {
        byte[] chunk = ChunkCodec.encode(new ColumnBatch(3, List.of(ColumnVector.Longs.of(5, 70, 900))), compression);
        for (int bit = 0; bit < chunk.length * Byte.SIZE; bit++) {
            byte[] corrupt = chunk.clone();
            corrupt[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThatThrownBy(() -> ChunkCodec.decode(corrupt))
                    .isInstanceOfSatisfying(
                            CarpoolException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED));
        }
    }

    private static ColumnVector createColumn(Random random, int rowCount, List<ColumnVector> earlier) {
        int runLength = 1 + random.nextInt(50);
        long factor = random.nextLong() >> random.nextInt(64);
        IntToLongFunction value = switch (random.nextInt(9)) {
            case 0 -> _ -> factor;
            case 1 -> row -> row / runLength;
            case 2 -> row -> row % runLength * factor;
            case 3 -> _ -> EXTREMES[random.nextInt(EXTREMES.length)];
            case 4 -> _ -> random.nextInt(20) == 0 ? random.nextInt() : 1000L * random.nextInt(5);
            case 5 ->
                row -> !earlier.isEmpty() && earlier.getLast() instanceof ColumnVector.Longs last
                        ? last.get(row) * runLength + row % 2
                        : 0;
            case 6 -> _ -> 7L * random.nextInt(runLength * runLength) - 3;
            case 7 -> _ -> 10L * random.nextInt(500) + 9;
            default -> _ -> random.nextLong() >> random.nextInt(64);
        };
        double nullShare = List.of(0.0, 0.0, 0.0, 0.3, 1.0).get(random.nextInt(5));
        BitSet nulls = new BitSet();
        IntStream.range(0, rowCount).forEach(row -> nulls.set(row, random.nextDouble() < nullShare));
        long[] values = IntStream.range(0, rowCount)
                .mapToLong(row -> nulls.get(row) ? 0 : value.applyAsLong(row))
                .toArray();
        return random.nextInt(5) > 0
                ? new ColumnVector.Longs(values, nulls)
                : new ColumnVector.Texts(IntStream.range(0, rowCount)
                        .mapToObj(row -> nulls.get(row) ? null : values[row] == 0 ? "" : "é" + values[row])
                        .toList());
    }

    private static List<List<Object>> toLists(ColumnBatch batch) {
        return batch.columns().stream()
                .map(column -> IntStream.range(0, batch.rowCount())
                        .<Object>mapToObj(row -> column.isNull(row)
                                ? null
                                : switch (column) {
                                    case ColumnVector.Longs longs -> longs.get(row);
                                    case ColumnVector.Texts texts -> texts.get(row);
                                })
                        .toList())
                .toList();
    }
}
