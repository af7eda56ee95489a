package dev.carpool.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowPlanExecutorTest {
    private static final Column BODY = new Column("body", SqlType.TEXT);
    private static final int MAX_AGGREGATION_BYTES = 100_000;
    private static final int BLOCK_ROW_COUNT = 20;

    /** The rows are within their limit, and their texts are ten times the limit of a dictionary. */
    @Test
    void limitStopsAtTheFirstBlockWhoseTextsExceedTheMemoryLimit() {
        List<Block> blocks = IntStream.range(0, 50)
                .mapToObj(RowPlanExecutorTest::createBlock)
                .toList();
        RowPlan plan = new RowPlan.Limit(
                new RowPlan.Input("notes", List.of(BODY.name()), List.of(BODY)),
                List.of(new RowPlan.SortKey(BODY, false, false)),
                900);
        try (Database database = Database.openInMemory()) {
            ColumnAggregator aggregator =
                    new ColumnAggregator(database, Catalog.of(List.of()), 1 << 30, MAX_AGGREGATION_BYTES);

            assertThatThrownBy(() -> new RowPlanExecutor(aggregator, null)
                            .executePlan(plan, 1, _ -> ConcatenatedBlock.concatenate(1, blocks)))
                    .isInstanceOf(UnsupportedAggregationException.class);
            assertThat(aggregator
                            .createLayout(List.of(BODY), null, UnaryOperator.identity())
                            .getDictionary(BODY.name())
                            .getByteCount())
                    .isBetween((long) MAX_AGGREGATION_BYTES, 2L * MAX_AGGREGATION_BYTES);
        }
    }

    private static Block createBlock(int blockIndex) {
        List<String> texts = IntStream.range(0, BLOCK_ROW_COUNT)
                .mapToObj(row -> blockIndex + "-" + row + "x".repeat(1000))
                .toList();
        return new BlockLayout(List.of(BODY), Set.of(), null)
                .createBlock(1, new ColumnBatch(BLOCK_ROW_COUNT, List.of(new ColumnVector.Texts(texts))));
    }
}
