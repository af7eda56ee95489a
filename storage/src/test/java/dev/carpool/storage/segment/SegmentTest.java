package dev.carpool.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentTest {
    static final List<Column> COLUMNS = List.of(
            new Column("day", SqlType.DATE),
            new Column("receipt", SqlType.BIGINT),
            new Column("channel", SqlType.TEXT),
            new Column("customer", SqlType.BIGINT),
            new Column("product", SqlType.INTEGER),
            new Column("amount", SqlType.numeric(10, 2)),
            new Column("promotion", SqlType.INTEGER),
            new Column("extreme", SqlType.BIGINT),
            new Column("rate", SqlType.DOUBLE));
    static final List<String> NAMES = COLUMNS.stream().map(Column::name).toList();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 127, 1000, 20_000})
    void copiedBytesHaveTheSameRows(int rowCount) {
        ColumnBatch rows = createRows(rowCount);
        Segment written = Segment.of(COLUMNS, "day", List.of(rows));
        MemorySegment unaligned =
                Arena.ofAuto().allocate(written.getBytes().byteSize() + 1).asSlice(1);
        Segment opened = Segment.open(unaligned.copyFrom(written.getBytes()));

        opened.verify();
        assertThat(opened).isEqualTo(written);
        assertThat(opened.getColumns()).isEqualTo(COLUMNS);
        assertThat(toSortedTexts(PatchedRows.readRows(opened, NAMES, IntRanges.ALL)))
                .isEqualTo(toSortedTexts(List.of(rows)));
    }

    @Test
    void writerClustersByTheColumnThatDeterminesOthers() {
        Segment segment = Segment.of(COLUMNS, "day", List.of(createRows(20_000)));
        List<String> names = List.of("day", "receipt", "amount");
        Segment selected = segment.selectColumns(names);

        assertThat(selected.getClusterName()).isEqualTo("receipt");
        assertThat(toSortedTexts(List.of(selected.readBlock(0, names))))
                .isEqualTo(toSortedTexts(List.of(segment.readBlock(0, names))));
    }

    @Test
    void largeInputIsDividedIntoBlocks() {
        long[] values = LongStream.range(0, 900_000).toArray();
        Segment segment = Segment.of(
                COLUMNS.subList(1, 2),
                null,
                List.of(new ColumnBatch(values.length, List.of(ColumnVector.Longs.of(values)))));

        assertThat(segment.getBlockCount()).isGreaterThan(1);
        assertThat(PackedColumn.toNumbers(
                        ColumnBatches.concatenate(PatchedRows.readRows(segment, List.of("receipt"), IntRanges.ALL))
                                .columns()
                                .getFirst()))
                .isEqualTo(values);
    }

    @Test
    void fullBlockEndsBetweenClusters() {
        long[] receipts = LongStream.range(0, 900_000).map(row -> row / 7).toArray();
        SegmentWriter writer = new SegmentWriter(COLUMNS.subList(1, 2), null, List.of("receipt"));
        writer.add(new ColumnBatch(receipts.length, List.of(ColumnVector.Longs.of(receipts))));
        Segment segment = writer.finish();

        assertThat(segment.getRowCount()).isEqualTo(receipts.length);
        assertThat(IntStream.range(0, segment.getBlockCount() - 1)
                        .map(block -> segment.getDateRuns(block).getRowCount() % 7))
                .isNotEmpty()
                .containsOnly(0);
    }

    @Test
    void everyDamagedByteIsDetected() {
        byte[] bytes =
                Segment.of(COLUMNS, "day", List.of(createRows(5))).getBytes().toArray(ValueLayout.JAVA_BYTE);
        for (int index = 0; index < bytes.length; index++) {
            byte[] damaged = bytes.clone();
            damaged[index] ^= (byte) 0x81;
            assertCorrupted(() -> Segment.open(MemorySegment.ofArray(damaged)).verify());
        }
        assertCorrupted(() -> Segment.open(MemorySegment.ofArray(Arrays.copyOf(bytes, bytes.length - 1))));

        Segment segment = Segment.open(MemorySegment.ofArray(bytes));
        bytes[bytes.length - 1]++;
        assertCorrupted(() -> segment.readBlock(0, NAMES));
        assertThat(segment.isCorrupt()).isTrue();
    }

    @Test
    void changesApplyToAMultiset() {
        List<Column> columns = COLUMNS.subList(0, 2);
        List<Column> signed = List.of(columns.get(0), columns.get(1), Segment.WEIGHT);
        Segment base = Segment.of(
                columns,
                "day",
                List.of(new ColumnBatch(
                        4, List.of(ColumnVector.Longs.of(1, 1, 1, 2), ColumnVector.Longs.of(7, 7, 7, 7)))));
        Segment changes = Segment.of(
                signed,
                "day",
                List.of(new ColumnBatch(
                        3,
                        List.of(
                                ColumnVector.Longs.of(1, 3, 9),
                                ColumnVector.Longs.of(7, 8, 9),
                                ColumnVector.Longs.of(-2, 2, -1)))));

        assertThat(toSortedTexts(
                        PatchedRows.getBatches(List.of(base), changes, columns, "day", IntRanges.range(0, 5)).stream()
                                .map(batch -> batch.supplier().get())
                                .toList()))
                .containsExactly("[1, 7]", "[2, 7]", "[3, 8]", "[3, 8]");
        assertCorrupted(() -> PatchedRows.getBatches(List.of(base), changes, columns, "day", IntRanges.ALL));
    }

    static void assertCorrupted(Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED));
    }

    /** The rows are in random order. Receipts determine three columns, and products mostly determine the amount. */
    static ColumnBatch createRows(int rowCount) {
        Random random = new Random(rowCount);
        long[] receipts = random.longs(rowCount, 0, 1 + rowCount / 10).toArray();
        long[] products = random.longs(rowCount, 0, 500).toArray();
        return new ColumnBatch(
                rowCount,
                List.of(
                        mapValues(receipts, receipt -> 20_000 + receipt % 3),
                        mapValues(receipts, receipt -> receipt * 1_000_000),
                        new ColumnVector.Texts(Arrays.stream(receipts)
                                .mapToObj(receipt -> receipt % 5 == 0 ? null : "é😀".repeat((int) receipt % 5 - 1))
                                .toList()),
                        mapValues(receipts, receipt -> receipt % 4 == 0 ? null : receipt * receipt % 997),
                        mapValues(products, product -> product),
                        mapValues(products, product -> product * 35 * (random.nextInt(9) == 0 ? -2 : 1)),
                        mapValues(products, _ -> random.nextInt(4) == 0 ? Long.valueOf(random.nextLong(300)) : null),
                        mapValues(
                                products,
                                product -> product % 3 == 0
                                        ? null
                                        : random.nextBoolean() ? Long.MAX_VALUE : -Long.MAX_VALUE),
                        mapValues(
                                products,
                                product -> product % 3 == 0
                                        ? null
                                        : random.nextBoolean() ? Long.MIN_VALUE : random.nextLong())));
    }

    private static ColumnVector mapValues(long[] inputs, LongFunction<Long> function) {
        long[] values = new long[inputs.length];
        BitSet nulls = new BitSet();
        for (int row = 0; row < values.length; row++) {
            Long value = function.apply(inputs[row]);
            values[row] = value == null ? 0 : value;
            nulls.set(row, value == null);
        }
        return new ColumnVector.Longs(values, nulls);
    }

    static List<String> toSortedTexts(List<ColumnBatch> batches) {
        return batches.stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount())
                        .mapToObj(row -> batch.columns().stream()
                                .map(vector -> ColumnBatches.getText(vector, row))
                                .toList()
                                .toString()))
                .sorted()
                .toList();
    }
}
