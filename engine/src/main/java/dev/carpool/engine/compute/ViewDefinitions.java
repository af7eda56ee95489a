package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    /** Returns a view with the rows of every filter that resembles those of an own view, and with more sums. */
    AggregateDefinition defineSharedView(AggregateDefinition own, List<Column> summedColumns, boolean isDated) {
        Set<Expression> keys = new HashSet<>(own.keys());
        Stream.concat(own.predicate().stream(), own.measures().stream().flatMap(measure -> measure.filter().stream()))
                .flatMap(this::streamTestedValues)
                .forEach(keys::add);
        if (isDated && date != null) {
            keys.add(date);
        }
        Stream<Measure> measures = Stream.concat(
                own.measures().stream()
                        .filter(measure -> measure.kind() != Measure.Kind.COUNT)
                        .map(measure -> new Measure(measure.kind(), measure.arguments(), List.of())),
                summedColumns.stream()
                        .filter(_ -> own.determinedKeys().isEmpty())
                        .map(column -> Measure.of(Measure.Kind.SUM, column)));
        return new AggregateDefinition(
                own.source(),
                List.of(),
                keys.stream()
                        .filter(key -> key instanceof Column
                                || !Expressions.streamColumns(key).allMatch(keys::contains))
                        .toList(),
                measures.toList(),
                own.determinedKeys());
    }

    /** Returns values that determine a condition. A column that is compared with a range is likely to have too many. */
    private Stream<Expression> streamTestedValues(Expression condition) {
        if (isConstant(condition)) {
            return Stream.empty();
        }
        List<Expression> operands = selectVariable(condition.getChildren());
        return switch (condition instanceof Call call ? call.name() : "") {
            case "and", "or", "not" -> operands.stream().flatMap(this::streamTestedValues);
            case "=", "<>", "in" -> isComparedWithLiterals(condition) ? operands.stream() : Stream.of(condition);
            case "<", "<=", ">", ">=" ->
                (isComparedWithLiterals(condition)
                                && operands.getFirst() instanceof Call
                                && operands.getFirst().type().scale() == 0)
                        ? operands.stream()
                        : Stream.of(condition);
            default -> Stream.of(condition);
        };
    }

    private static boolean isComparedWithLiterals(Expression comparison) {
        return comparison.getChildren().stream()
                        .filter(operand -> !(operand instanceof Literal))
                        .count()
                == 1;
    }

    /** Returns whether an expression has one value for each site and date. */
    boolean isConstant(Expression expression) {
        return Expressions.streamColumns(expression)
                .allMatch(column -> column.equals(AggregateRows.SITE) || column.equals(date));
    }

    List<Expression> selectVariable(List<Expression> expressions) {
        return expressions.stream()
                .filter(expression -> !isConstant(expression))
                .toList();
    }
}
