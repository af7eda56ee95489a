package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.storage.columnar.Sized;
import java.util.List;

/** Tells in which periods a definition treats all dates alike, so that a period's first date can stand for them. */
public final class DateGroups {
    /** A query reads periods only from this many of its latest dates. */
    private static final int MAX_DATE_COUNT = 20_000;

    private final ScanSource.StoredRows table;

    private final DateExpressions dateExpressions;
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
        dateExpressions = DateExpressions.of(definition, table.date());
        expressions = dateExpressions.expressions();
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
                        () -> new UniformDates(dateExpressions
                                .retainUniform(
                                        Periods.listPeriods(tested, periodLength),
                                        table.context().aggregator(),
                                        table.context().references())
                                .stream()
                                .reduce(IntRanges.EMPTY, IntRanges::union)))
                .dates();
    }
}
