package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.storage.segment.RowIndex;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells in which periods a definition treats all dates alike, so that a period's first date can stand for them. */
public final class DateGroups {
    /** A query reads periods only from this many of its latest dates. */
    private static final int MAX_DATE_COUNT = 20_000;

    private final ScanSource.StoredRows table;

    /** The outermost expressions that read the date and no other column. */
    private final List<Expression> expressions;

    private record Key(List<Expression> expressions, ReferenceVersions references, int periodLength, IntRanges dates) {}

    private record UniformDates(IntRanges dates) implements Sized {
        @Override
        public long getByteCount() {
            return (long) Long.BYTES * dates.getRangeCount();
        }
    }

    public DateGroups(ScanSource.StoredRows table, AggregateDefinition definition) {
        this.table = table;
        expressions = definition
                .streamExpressions()
                .flatMap(this::streamDateExpressions)
                .distinct()
                .toList();
    }

    /** Returns the dates of the periods that lie within finitely many dates, and on which the expressions are constant. */
    public IntRanges selectPeriods(IntRanges dates, int periodLength) {
        IntRanges whole = Periods.selectWhole(dates, periodLength);
        Column date = table.date();
        if (periodLength == Periods.DAY || expressions.isEmpty() || whole.isEmpty() || date == null) {
            return whole;
        }
        if (expressions.contains(date)) {
            return IntRanges.EMPTY;
        }
        IntRanges tested =
                Periods.selectWhole(whole.intersect(DateRanges.selectLatest(whole, MAX_DATE_COUNT)), periodLength);
        Key key = new Key(
                expressions,
                ReferenceVersions.of(expressions.stream(), table.context().references()),
                periodLength,
                tested);
        return ComputeCaches.getOrCompute(
                        table.context().caches().getSmallResults(),
                        key,
                        UniformDates.class,
                        () -> new UniformDates(findUniformDates(tested, periodLength)))
                .dates();
    }

    private IntRanges findUniformDates(IntRanges tested, int periodLength) {
        long[] dates = tested.stream().asLongStream().toArray();
        AggregationPlan plan = table.plan(
                new AggregateDefinition(new Source.Table(table.table()), List.of(), expressions, List.of()),
                table.context().references());
        ColumnBatch values = plan.projectRows(
                plan.getLayout().createBlock(0, new ColumnBatch(dates.length, List.of(ColumnVector.Longs.of(dates)))),
                IntRanges.ALL);
        int[] firstRows = new RowIndex(AggregateRows.getTypes(plan.getRollup().target()), values).findRows(values);
        return IntRanges.from(IntStream.iterate(0, start -> start < dates.length, start -> start + periodLength)
                .filter(start -> IntStream.range(start, start + periodLength)
                        .allMatch(row -> firstRows[row] == firstRows[start]))
                .flatMap(start -> IntStream.range((int) dates[start], (int) dates[start] + periodLength)));
    }

    private Stream<Expression> streamDateExpressions(Expression expression) {
        if (!Shape.readsColumn(expression, table.date())) {
            return Stream.empty();
        }
        return Expressions.streamColumns(expression).allMatch(column -> column.equals(table.date()))
                ? Stream.of(expression)
                : expression.getChildren().stream().flatMap(this::streamDateExpressions);
    }
}
