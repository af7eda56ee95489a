package dev.carpool.storage.segment;

import static dev.carpool.storage.segment.SegmentTest.toSortedTexts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.storage.Database;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.transport.codec.ColumnBatch;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares scans that skip blocks, use an index or decode only accepted rows with scans of the same rows on the heap. */
class SelectiveScanTest {
    private static final List<Column> COLUMNS = SegmentTest.COLUMNS.subList(0, 7);
    private static final List<String> NAMES = SegmentTest.NAMES.subList(0, 7);
    private static final Column AMOUNT = COLUMNS.get(5);

    private final Database database = Database.openInMemory();
    private final ColumnAggregator aggregator = new ColumnAggregator(database, Catalog.of(List.of()), 1 << 24, 1 << 30);
    private final Random random = new Random(1);
    private final Segment segment = createSegment();

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void filteredScansMatchScansOfAllRows() {
        BlockLayout layout = new BlockLayout(COLUMNS, Set.of("product"), "day");
        List<ColumnBatch> batches = PatchedRows.readRows(segment, NAMES, IntRanges.ALL);
        List<Block> heapBlocks = batches.stream()
                .<Block>map(batch -> layout.createBlock(1, batch))
                .toList();
        for (int iteration = 0; iteration < 300; iteration++) {
            List<Expression> conjuncts = Stream.generate(
                            () -> createComparison(batches.get(random.nextInt(batches.size()))))
                    .limit(1 + random.nextInt(2))
                    .toList();
            AggregationPlan plan = planSums(conjuncts, COLUMNS.get(random.nextInt(5)), layout);
            IntRanges dates = random.nextBoolean() ? IntRanges.ALL : IntRanges.of(20_000 + random.nextInt(3));

            assertThat(aggregateBlocks(plan, listBlocks(segment), dates))
                    .as("%s", conjuncts)
                    .isEqualTo(aggregateBlocks(plan, heapBlocks, dates));
        }
    }

    @Test
    void blocksOutsideTheBoundsAreNotRead() {
        byte[] bytes = segment.getBytes().toArray(ValueLayout.JAVA_BYTE);
        Segment damaged = Segment.open(MemorySegment.ofArray(bytes));
        Arrays.fill(bytes, (byte) 1);
        BlockLayout layout = new BlockLayout(COLUMNS, Set.of(), "day");
        Function<String, List<String>> scan = operator -> aggregateBlocks(
                planSums(
                        List.of(compare(operator, COLUMNS.get(1), new Literal("-1", SqlType.INTEGER))),
                        COLUMNS.get(4),
                        layout),
                listBlocks(damaged),
                IntRanges.ALL);

        assertThat(scan.apply("<=")).isEmpty();
        SegmentTest.assertCorrupted(() -> assertThat(scan.apply(">=")).isEmpty());
    }

    private AggregationPlan planSums(List<Expression> conjuncts, Column key, BlockLayout layout) {
        return aggregator.plan(
                Rollup.fromRows(
                        new AggregateDefinition(
                                new Source.Table("sales"),
                                conjuncts,
                                List.of(key),
                                List.of(Measure.of(Measure.Kind.SUM, AMOUNT))),
                        null),
                layout,
                null);
    }

    /** Compares a column of numbers with some of its values, which are often its extremes. */
    private Expression createComparison(ColumnBatch rows) {
        int index = List.of(1, 3, 4, 5, 6).get(random.nextInt(5));
        Column column = COLUMNS.get(index);
        long[] values = Arrays.stream(PackedColumn.toNumbers(rows.columns().get(index)))
                .filter(value -> value != PackedColumn.NULL)
                .sorted()
                .toArray();
        Supplier<Expression> literal = () -> {
            long value =
                    values[Math.clamp(random.nextInt(-values.length / 2, values.length * 3 / 2), 0, values.length - 1)];
            String text = BigDecimal.valueOf(value, column.type().scale())
                    .stripTrailingZeros()
                    .toPlainString();
            return new Literal(text, text.contains(".") ? column.type() : SqlType.BIGINT);
        };
        String operator = List.of("=", "=", "in", "<", "<=", ">", ">=", "<>").get(random.nextInt(8));
        return operator.equals("in")
                ? createList(
                        column,
                        Stream.generate(literal)
                                .limit(random.nextBoolean() ? 2 : 30)
                                .toList())
                : random.nextBoolean()
                        ? compare(operator, column, literal.get())
                        : compare(operator, literal.get(), column);
    }

    private static Expression createList(Column column, List<Expression> items) {
        String template = IntStream.rangeClosed(1, items.size())
                .mapToObj(index -> "{" + index + "}")
                .collect(Collectors.joining(", ", "({0} IN (", "))"));
        return new Call(
                "in", template, Stream.concat(Stream.of(column), items.stream()).toList(), SqlType.BOOLEAN, false);
    }

    private static Expression compare(String operator, Expression left, Expression right) {
        return new Call(operator, "({0} " + operator + " {1})", List.of(left, right), SqlType.BOOLEAN, false);
    }

    private static List<String> aggregateBlocks(AggregationPlan plan, List<Block> blocks, IntRanges dates) {
        Aggregation aggregation = plan.start();
        blocks.forEach(block -> aggregation.add(block, dates));
        return toSortedTexts(aggregation.finish());
    }

    private static List<Block> listBlocks(Segment segment) {
        return IntStream.range(0, segment.getBlockCount())
                .<Block>mapToObj(index -> new SegmentBlock(1, segment, index))
                .toList();
    }

    private static Segment createSegment() {
        SegmentWriter writer = new SegmentWriter(COLUMNS, "day", List.of("receipt"));
        for (int rowCount : List.of(20_000, 9000, 50)) {
            writer.add(new ColumnBatch(
                    rowCount, SegmentTest.createRows(rowCount).columns().subList(0, COLUMNS.size())));
            writer.finishBlock();
        }
        return writer.finish();
    }
}
