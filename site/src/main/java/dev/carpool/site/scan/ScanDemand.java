package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a shared aggregate must have in order to serve one scan.
 *
 * @param joinConditions the conjuncts that make lookups inner joins. They stay in the aggregate's predicate, since
 *     grouping after an outer join takes DuckDB twice as long.
 */
record ScanDemand(List<Expression> joinConditions, Set<Expression> keys, Set<Measure> measures, IntRanges dates) {
    /** Open-ended ranges count as this many dates. */
    private static final long MAX_DATE_COUNT = 1000;

    /** Scans differ in the constants of these operators, so a shared aggregate groups by their operands. */
    private static final Set<String> SELECTING_OPERATORS = Set.of("and", "or", "not", "=", "<>", "in");

    /** Returns nothing for a definition with a distinct count, which does not add up over finer cells. */
    static Optional<ScanDemand> create(AggregateDefinition definition, Column dateColumn, IntRanges dates) {
        if (definition.measures().stream().anyMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)) {
            return Optional.empty();
        }
        List<Expression> joinConditions = definition.predicate().stream()
                .filter(conjunct -> isJoinCondition(conjunct) && !isDeterminedByDate(conjunct, dateColumn))
                .toList();
        Set<Expression> keys = new HashSet<>(Set.of(dateColumn));
        Stream.concat(
                        definition.predicate().stream().filter(conjunct -> !joinConditions.contains(conjunct)),
                        definition.keys().stream())
                .forEach(expression -> addKeys(expression, dateColumn, keys));
        Set<Measure> measures = definition.measures().stream()
                .map(measure -> new Measure(
                        measure.kind(),
                        measure.arguments(),
                        measure.filter().stream()
                                .filter(conjunct -> !isDeterminedByDate(conjunct, dateColumn))
                                .toList()))
                .collect(Collectors.toSet());
        return Optional.of(new ScanDemand(joinConditions, keys, measures, dates));
    }

    boolean includes(ScanDemand other) {
        return joinConditions.equals(other.joinConditions)
                && keys.containsAll(other.keys)
                && measures.containsAll(other.measures)
                && dates.containsAll(other.dates);
    }

    /** Returns the cost of scanning the rows, in arbitrary units. A key costs a lookup and a comparison. */
    long estimateCost() {
        return Math.min(dates.getSize(), MAX_DATE_COUNT)
                * (2L * (keys.size() + joinConditions.size()) - 1 + measures.size());
    }

    private static void addKeys(Expression expression, Column dateColumn, Set<Expression> keys) {
        if (isDeterminedByDate(expression, dateColumn)) {
            return;
        }
        if (expression instanceof Call call && SELECTING_OPERATORS.contains(call.name())) {
            call.arguments().forEach(argument -> addKeys(argument, dateColumn, keys));
        } else {
            keys.add(expression);
        }
    }

    private static boolean isJoinCondition(Expression conjunct) {
        return conjunct instanceof Call call
                && call.name().equals("is_not_null")
                && call.arguments().getFirst() instanceof Expression.Lookup;
    }

    private static boolean isDeterminedByDate(Expression expression, Column dateColumn) {
        return Expressions.streamColumns(expression)
                .allMatch(column -> column.equals(dateColumn) || column.equals(Cells.SITE));
    }
}
