package dev.carpool.transport.codec.multiset;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Logarithms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MultisetCodecTest {
    private static final long[] EXTREMES = {
        Long.MIN_VALUE, Long.MIN_VALUE + 1, -1000, -1, 0, 1, 1000, 1L << 53, Long.MAX_VALUE
    };

    /** Any stage must be lossless on any values, however badly it predicts them. */
    @Test
    void arbitraryStagesPreserveArbitraryRows() {
        for (int seed = 0; seed < Integer.getInteger("seedCount", 400); seed++) {
            Random random = new Random(seed);
            int columnCount = 1 + random.nextInt(5);
            MultisetCodec.Schema schema = createSchema(
                    Collections.nCopies(columnCount, SqlType.BIGINT),
                    random.nextInt(columnCount),
                    random.nextInt(columnCount + 1) - 1);
            List<Stage> stages = IntStream.range(0, columnCount)
                    .mapToObj(column -> createRandomStage(random, column))
                    .toList();
            if (columnCount == 5 && seed % 2 == 1) {
                // A part, and the remainder of its total.
                stages = List.of(
                        stages.get(0),
                        stages.get(1),
                        stages.get(2),
                        new Stage(3, Stage.Kind.RATIO, random.nextInt(8), Stage.NONE, 0, 2, 1, Stage.NONE),
                        new Stage(4, Stage.Kind.RATIO, Stage.ADD_OFFSET, Stage.NONE, 0, Stage.NONE, 1, 3));
            }
            int[] shapes = random.ints(columnCount, 0, 9).toArray();
            List<ColumnBatch> chunks = new ArrayList<>();
            for (int chunk = 0; chunk < 3; chunk++) {
                int rowCount = 1 + random.nextInt(1 << random.nextInt(12));
                shapes[random.nextInt(columnCount)] = random.nextInt(9);
                chunks.add(new ColumnBatch(
                        rowCount,
                        IntStream.of(shapes)
                                .mapToObj(shape -> createRandomColumn(random, shape, rowCount))
                                .toList()));
            }
            transfer(
                    schema,
                    seed % 8 == 0 ? TablePlan.EMPTY : new TablePlan(schema.columns(), stages, 1 << 20, false),
                    chunks);
        }
    }

    @Test
    void largeTiesWithDependentValuesSurvive() {
        int rowCount = 200_000;
        ColumnBatch rows = new ColumnBatch(
                rowCount,
                List.of(
                        ColumnVector.Longs.of(LongStream.range(0, rowCount)
                                .map(row -> row < 3000 ? 0 : 1)
                                .toArray()),
                        ColumnVector.Longs.of(LongStream.range(0, rowCount)
                                .map(row -> row / 70_000)
                                .toArray())));
        MultisetCodec.Schema schema = createSchema(List.of(SqlType.BIGINT, SqlType.BIGINT), 1, -1);
        for (Stage.Kind kind : Stage.Kind.values()) {
            transfer(
                    schema,
                    new TablePlan(
                            schema.columns(), List.of(Stage.of(1, kind, Stage.NONE, Stage.NONE)), rowCount, false),
                    List.of(rows));
        }
    }

    @Test
    void theRowOrderCostsNothing() {
        int rowCount = 50_000;
        ColumnBatch rows = new ColumnBatch(
                rowCount,
                List.of(ColumnVector.Longs.of(
                        new Random(1).longs(rowCount, 0, 1 << 30).toArray())));

        double bits = transfer(createSchema(List.of(SqlType.BIGINT), 0, -1), TablePlan.EMPTY, List.of(rows));

        assertThat(bits).isLessThan(1.005 * (30.0 * rowCount - Logarithms.log2Factorial(rowCount)));
    }

    /** Each order has a time and four lines, each with one of 1,024 products and one of four quantities. */
    @ParameterizedTest
    @ValueSource(ints = {8000, 40_000})
    void ordersCostAboutTheirEntropyAtOnceAndInSteps(int linesPerDay) {
        Random random = new Random(1);
        long[] prices = random.longs(1024, 50, 5000).toArray();
        List<SqlType> types = List.of(
                SqlType.DATE,
                SqlType.INTEGER,
                SqlType.numeric(9, 3),
                SqlType.numeric(10, 2),
                SqlType.BIGINT,
                SqlType.TIMESTAMP);
        int rowCount = 40_000;
        List<ColumnBatch> chunks = new ArrayList<>();
        long time = 0;
        for (int chunk = 0; chunk < 3; chunk++) {
            long[][] columns = new long[types.size()][rowCount];
            for (int row = 0; row < rowCount; row++) {
                int line = chunk * rowCount + row;
                time += row % 4 == 0 ? 1_000_000L * random.nextInt(16) : 0;
                columns[0][row] = line / linesPerDay;
                columns[1][row] = random.nextInt(prices.length);
                columns[2][row] = 1000L * (1 + random.nextInt(4));
                columns[3][row] = columns[2][row] / 1000 * prices[(int) columns[1][row]];
                columns[4][row] = line / 4;
                columns[5][row] = time;
            }
            chunks.add(new ColumnBatch(
                    rowCount,
                    Stream.of(columns).<ColumnVector>map(ColumnVector.Longs::of).toList()));
        }
        double entropyBits = 3 * rowCount * (10 + 2 + (4 - Logarithms.log2Factorial(4)) / 4) + 12.3 * prices.length;

        double bits = transfer(createSchema(types, 0, 0), TablePlan.EMPTY, chunks);
        double firstStepBits = transfer(
                createSchema(types.subList(0, 4), 0, 0),
                TablePlan.EMPTY,
                chunks.stream().map(rows -> selectColumns(rows, 4)).toList());
        double secondStepBits = transfer(createSchema(types, 4, 0), TablePlan.EMPTY, chunks);

        assertThat(bits).isBetween(entropyBits, 1.02 * entropyBits);
        assertThat(firstStepBits + secondStepBits).isLessThan(1.01 * bits);
    }

    /** Checks that a reader with shuffled given columns gets the same multisets, and returns the encoded bits. */
    private static double transfer(MultisetCodec.Schema schema, TablePlan plan, List<ColumnBatch> chunks) {
        MultisetCodec encoder = MultisetCodec.createEncoder(schema, plan);
        MultisetCodec decoder = MultisetCodec.createDecoder(schema);
        double bits = 0;
        for (ColumnBatch rows : chunks) {
            Map<List<Long>, Long> expected = countRows(rows);
            byte[] chunk = encoder.encode(rows);
            List<Integer> order =
                    new ArrayList<>(IntStream.range(0, rows.rowCount()).boxed().toList());
            Collections.shuffle(order, new Random(1));
            ColumnBatch given = selectColumns(rows, schema.givenCount())
                    .selectRows(order.stream().mapToInt(row -> row).toArray());
            assertThat(countRows(decoder.decode(chunk, given))).isEqualTo(expected);
            bits += 8.0 * chunk.length;
        }
        return bits;
    }

    private static Map<List<Long>, Long> countRows(ColumnBatch rows) {
        return IntStream.range(0, rows.rowCount())
                .mapToObj(row -> rows.columns().stream()
                        .map(column -> column.isNull(row) ? null : ((ColumnVector.Longs) column).get(row))
                        .toList())
                .collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    private static ColumnBatch selectColumns(ColumnBatch rows, int columnCount) {
        return new ColumnBatch(rows.rowCount(), rows.columns().subList(0, columnCount));
    }

    private static MultisetCodec.Schema createSchema(List<SqlType> types, int givenCount, int dateIndex) {
        return new MultisetCodec.Schema(
                IntStream.range(0, types.size())
                        .mapToObj(index -> new Column("c" + index, types.get(index)))
                        .toList(),
                givenCount,
                dateIndex);
    }

    private static Stage createRandomStage(Random random, int column) {
        int[] inputs = random.ints(5, -column - 1, column)
                .map(input -> Math.max(input, Stage.NONE))
                .toArray();
        return new Stage(
                column,
                List.of(Stage.Kind.values()).get(random.nextInt(Stage.Kind.values().length)),
                random.nextInt(2 * Stage.SHARED_STATE),
                inputs[0],
                inputs[1],
                inputs[2],
                inputs[3],
                inputs[4]);
    }

    private static ColumnVector createRandomColumn(Random random, int shape, int rowCount) {
        long[] values = new long[rowCount];
        BitSet nulls = new BitSet();
        double nullShare = random.nextInt(3) == 0 ? 1.1 * random.nextDouble() : 0;
        for (int row = 0; row < rowCount; row++) {
            nulls.set(row, random.nextDouble() < nullShare);
            values[row] = switch (nulls.get(row) ? 0 : shape) {
                case 0 -> 0;
                case 1 -> random.nextLong();
                case 2 -> EXTREMES[random.nextInt(EXTREMES.length)];
                case 3 -> random.nextLong() >> random.nextInt(Long.SIZE);
                case 4 -> random.nextInt(3);
                case 5 -> random.nextInt(-20, 20);
                case 6 -> random.nextInt(9) == 0 ? random.nextInt(3000) : 1000L * random.nextInt(-1, 5);
                case 7 -> random.nextInt(100) == 0 ? 7 : 500 + random.nextInt(2);
                default -> row / 10;
            };
        }
        return new ColumnVector.Longs(values, nulls);
    }
}
