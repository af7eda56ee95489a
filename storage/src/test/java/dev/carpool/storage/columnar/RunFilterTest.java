package dev.carpool.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.Database;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunFilterTest {
    private static final int ROW_COUNT = 20_000;
    private static final List<Column> COLUMNS =
            List.of(new Column("a", SqlType.BIGINT), new Column("b", SqlType.BIGINT));

    private final Random random = new Random(1);

    /** The runs of the two columns differ, and cross the bounds of the dates. */
    @Test
    void comparisonOfColumnsInRunsMarksItsRowsOnTheSelectedDates() {
        List<long[]> values = List.of(createRuns(), createRuns());
        DateRuns dates = DateRuns.of(
                IntStream.range(0, ROW_COUNT).mapToLong(row -> row / 4999).toArray());
        try (Database database = Database.openInMemory()) {
            Call conjunct = new Call("<", "({0} < {1})", List.copyOf(COLUMNS), SqlType.BOOLEAN, false);
            AggregationPlan plan = new ColumnAggregator(database, Catalog.of(List.of()), 1 << 24, 1 << 30)
                    .plan(
                            Rollup.fromRows(
                                    new AggregateDefinition(
                                            new Source.Table("t"), List.of(conjunct), List.of(), List.of()),
                                    null),
                            new BlockLayout(COLUMNS, Set.of(), null),
                            null);
            AggregationPlan.KeyPart part = plan.steps.parts().getFirst();
            var _ = part.map().getEntries(3, null);
            ScanCursor cursor = new ScanCursor(2, null);
            for (int index = 0; index < 2; index++) {
                long[] column = values.get(plan.steps.inputs().get(index).name().equals("a") ? 0 : 1);
                cursor.columns[index] =
                        PackedColumn.pack(column.clone(), null, null).packRuns();
            }

            for (IntRanges selected : List.of(IntRanges.ALL, IntRanges.of(1), IntRanges.of(1, 3, 4))) {
                BitSet accepted = BitSet.valueOf(RunFilter.findAcceptedRows(part, cursor, dates, selected));
                assertThat(IntStream.range(0, ROW_COUNT)
                                .filter(row -> selected.contains(row / 4999))
                                .filter(row -> accepted.get(row)
                                        != (values.getFirst()[row] != PackedColumn.NULL
                                                && values.getFirst()[row] < values.getLast()[row])))
                        .as("dates=%s", selected)
                        .isEmpty();
            }
        }
    }

    private long[] createRuns() {
        long[] values = new long[ROW_COUNT];
        for (int row = 1; row < ROW_COUNT; row++) {
            values[row] = random.nextInt(40) > 0
                    ? values[row - 1]
                    : random.nextInt(9) == 0 ? PackedColumn.NULL : random.nextInt(1000);
        }
        return values;
    }
}
