package dev.carpool.hub.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the definitions of views from a fragment. What depends only on the site and the date is left to the roll-up of
 * the summaries, so that fragments by region, by cluster, by week and by month all have the same view.
 *
 * @param date the source's date column, if it has one
 */
record ViewDefinitions(@Nullable Column date) {
    /**
     * Returns the narrowest view of a fragment.
     *
     * @param addsDistinctCounts whether the distinct counts of dates and blocks add up. Otherwise the view groups by the
     *     counted values.
     */
    AggregateDefinition defineOwnView(AggregateDefinition fragment, boolean addsDistinctCounts) {
        List<Expression> keys = new ArrayList<>(selectVariable(fragment.keys()));
        List<Measure> measures = new ArrayList<>();
        for (Measure measure : fragment.measures()) {
            List<Expression> filter = selectVariable(measure.filter());
            if (measure.kind() == Measure.Kind.COUNT_DISTINCT && !addsDistinctCounts) {
                keys.addAll(selectVariable(measure.arguments()));
                keys.addAll(filter);
            } else if (!filter.isEmpty()
                    || !selectVariable(measure.arguments()).isEmpty()
                    || measure.kind() == Measure.Kind.COUNT_DISTINCT) {
                measures.add(new Measure(measure.kind(), measure.arguments(), filter));
            }
        }
        List<Expression> dateKeys = Stream.<Expression>ofNullable(date)
                .filter(_ -> !fragment.isAdditive()
                        || fragment.streamExpressions()
                                .flatMap(Expressions::streamColumns)
                                .anyMatch(column -> column.equals(date)))
                .toList();
        keys.addAll(dateKeys);
        boolean countsDistinct = measures.stream().anyMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT);
        return new AggregateDefinition(
                fragment.source(),
                selectVariable(fragment.predicate()),
                keys,
                measures,
                countsDistinct ? dateKeys : List.of());
    }

    /** Returns whether an expression has one value for each site and date. */
    boolean isConstant(Expression expression) {
        return Expressions.streamColumns(expression)
                .allMatch(column -> column.equals(Cells.SITE) || column.equals(date));
    }

    List<Expression> selectVariable(List<Expression> expressions) {
        return expressions.stream()
                .filter(expression -> !isConstant(expression))
                .toList();
    }
}
