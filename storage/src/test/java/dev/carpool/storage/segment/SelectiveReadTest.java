package dev.carpool.storage.segment;

import static dev.carpool.storage.segment.SegmentTest.COLUMNS;
import static dev.carpool.storage.segment.SegmentTest.NAMES;
import static dev.carpool.storage.segment.SegmentTest.toSortedTexts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnForm;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares reads of some rows of a segment with a filter over all of its rows. */
class SelectiveReadTest {
    private static final List<Column> SALES = List.of(
            new Column("day", SqlType.DATE),
            new Column("receipt", SqlType.BIGINT),
            new Column("product", SqlType.INTEGER),
            new Column("amount", SqlType.BIGINT));

    @ParameterizedTest
    @ValueSource(strings = {"receipt", "product", "channel", "extreme"})
    void rowsOfKeysMatchAFilter(String clusterName) {
        for (int rowCount : List.of(1, 300, 30_000)) {
            SegmentWriter writer = new SegmentWriter(COLUMNS, "day", List.of(clusterName));
            writer.add(SegmentTest.createRows(rowCount));
            assertKeysMatchFilter(writer.finish(), new Random(rowCount));
        }
    }

    /** The resource was written by format version 1. */
    @Test
    void version1SegmentHasItsRows() throws IOException {
        Segment segment;
        try (InputStream input = getClass().getResourceAsStream("version1.segment")) {
            segment = Segment.open(MemorySegment.ofArray(input.readAllBytes()));
        }
        segment.verify();

        assertThat(toSortedTexts(List.of(segment.readBlock(0, NAMES))))
                .isEqualTo(toSortedTexts(List.of(SegmentTest.createRows(8200))));
        assertKeysMatchFilter(segment, new Random(1));
    }

    @Test
    void integersOfEveryWidthAndOrderAreReadBack() {
        Random random = new Random(1);
        for (int width = 0; width <= Long.SIZE; width++) {
            long mask = width == 0 ? 0 : -1L >>> -width;
            long origin = random.nextBoolean() ? 0 : random.nextLong();
            long[] values = random.longs(random.nextInt(1, 900))
                    .map(value -> origin + (value & mask))
                    .toArray();
            Arrays.sort(values, 0, values.length / 2);
            Segment segment = Segment.of(
                    SALES.subList(3, 4),
                    null,
                    List.of(new ColumnBatch(values.length, List.of(ColumnVector.Longs.of(values)))));

            assertThat(PackedColumn.toNumbers(
                            segment.readBlock(0, List.of("amount")).columns().getFirst()))
                    .isEqualTo(values);
            int[] rows =
                    random.ints(values.length / 20, 0, values.length).sorted().toArray();
            assertThat(segment.readRows(0, "amount", rows).getStoredValues())
                    .isEqualTo(Arrays.stream(rows).mapToLong(row -> values[row]).toArray());
        }
    }

    @Test
    void clusterColumnBringsWholeReceipts() {
        ColumnBatch rows = createSales();
        long[] receipts = PackedColumn.toNumbers(rows.columns().get(1));
        long[] products = PackedColumn.toNumbers(rows.columns().get(2));
        Set<Long> expected = IntStream.range(0, rows.rowCount())
                .filter(row -> products[row] == products[0])
                .mapToObj(row -> receipts[row])
                .collect(Collectors.toSet());

        Block selected = new SegmentBlock(1, createSegment(rows), 0)
                .selectKeys("product", ValueSet.range(products[0], products[0]), "receipt");

        assertThat(selected.getColumn(new ColumnForm("receipt", null, null)).toVector(selected.getRowCount()))
                .extracting(PackedColumn::toNumbers)
                .isEqualTo(Arrays.stream(receipts).filter(expected::contains).toArray());
    }

    /** A read fails on each damaged chunk that it needs, so the failures count the chunks that it reads. */
    @Test
    void rowsOfOneKeyNeedFewChunksAndDetectTheirDamage() {
        ColumnBatch rows = createSales();
        ValueSet key = ValueSet.of(rows.columns().get(2).selectRows(new int[] {0}));
        byte[] bytes = createSegment(rows).getBytes().toArray(ValueLayout.JAVA_BYTE);
        Segment segment = Segment.open(MemorySegment.ofArray(bytes));
        Supplier<long[]> read = () -> new SegmentBlock(1, segment, 0)
                .selectKeys("product", key, null)
                .getColumn(new ColumnForm("amount", null, null))
                .getStoredValues();
        long[] expected = read.get();
        int failureCount = 0;

        for (int offset = 1024; offset < bytes.length; offset += 1024) {
            bytes[offset] ^= 0x10;
            try {
                assertThat(read.get()).isEqualTo(expected);
            } catch (CarpoolException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED);
                failureCount++;
            }
            bytes[offset] ^= 0x10;
        }

        assertThat(expected).isNotEmpty();
        assertThat(failureCount).isBetween(3, bytes.length / 1024 / 10);
    }

    private static void assertKeysMatchFilter(Segment segment, Random random) {
        ColumnBatch all = segment.readBlock(0, NAMES);
        List<ColumnForm> forms = COLUMNS.stream()
                .map(column -> new ColumnForm(
                        column.name(),
                        null,
                        new ValueDictionary(column.type().equals(SqlType.TEXT) ? SqlType.TEXT : SqlType.BIGINT)))
                .toList();
        for (int keyIndex = 0; keyIndex < NAMES.size(); keyIndex++) {
            for (int keyCount : List.of(0, 1, 2, 5, 40)) {
                ColumnVector column = all.columns().get(keyIndex);
                ColumnVector keys = column.selectRows(
                        random.ints(keyCount, 0, all.rowCount()).toArray());
                Set<String> texts = IntStream.range(0, keyCount)
                        .mapToObj(row -> ColumnBatches.getText(keys, row))
                        .filter(Objects::nonNull)
                        .collect(Collectors.toSet());
                ColumnBatch expected = all.selectRows(IntStream.range(0, all.rowCount())
                        .filter(row -> texts.contains(ColumnBatches.getText(column, row)))
                        .toArray());

                Block selected =
                        new SegmentBlock(1, segment, 0).selectKeys(NAMES.get(keyIndex), ValueSet.of(keys), null);

                assertThat(selected.getRowCount()).isEqualTo(expected.rowCount());
                for (int index = 0; index < forms.size(); index++) {
                    assertThat(toTexts(selected.getColumn(forms.get(index)).toVector(selected.getRowCount())))
                            .as("key=%s, column=%s", NAMES.get(keyIndex), NAMES.get(index))
                            .isEqualTo(toTexts(expected.columns().get(index)));
                }
            }
        }
    }

    private static List<String> toTexts(ColumnVector vector) {
        return IntStream.range(0, vector.size())
                .mapToObj(row -> ColumnBatches.getText(vector, row))
                .toList();
    }

    private static Segment createSegment(ColumnBatch sales) {
        SegmentWriter writer = new SegmentWriter(SALES, "day", List.of("receipt"));
        writer.add(sales);
        return writer.finish();
    }

    /** Products differ also above the bits that the index holds. */
    private static ColumnBatch createSales() {
        Random random = new Random(1);
        int rowCount = 200_000;
        long[] products = random.longs(rowCount, 0, 30_000)
                .map(product -> product / 2 + (product % 2 << 24))
                .toArray();
        return new ColumnBatch(
                rowCount,
                Stream.of(
                                LongStream.range(0, rowCount).map(row -> row / 50_000),
                                LongStream.range(0, rowCount).map(row -> row / 10),
                                Arrays.stream(products),
                                Arrays.stream(products)
                                        .map(product -> product % 1000 * (random.nextInt(5) == 0 ? 2 : 1)))
                        .<ColumnVector>map(values -> ColumnVector.Longs.of(values.toArray()))
                        .toList());
    }
}
