package dev.carpool.sql.decompose;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.decompose.MeasureNormalizer.Term;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Substitution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Divides a request whose keys or measures have conditions on the date column into periods, in each of which those
 * conditions are constant. The fragment of a period then has no date literal, and is shared like any range of dates.
 */
final class DatePeriods {
    /** Each period is a fragment, with a fixed cost at the planner and the hubs. */
    private static final int MAX_PERIOD_COUNT = 32;

    private final Expression.Column dateColumn;
    private final DatePredicateSolver solver;
    private final MeasureNormalizer normalizer;

    /** On its dates, each key and measure of the request equals the one that it is mapped to. */
    record Period(IntRanges dates, Map<Expression, Expression> keys, Map<Measure, Measure> measures) {
        PartialRequest mapRequest(PartialRequest request) {
            return new PartialRequest(
                    List.copyOf(keys.values()), List.copyOf(measures.values()), request.needsAllRows());
        }

        Period withDates(IntRanges newDates) {
            return new Period(newDates, keys, measures);
        }
    }

    DatePeriods(ColumnSchema date, MeasureNormalizer normalizer) {
        this.dateColumn = new Expression.Column(date.name(), date.type());
        this.solver = new DatePredicateSolver(date);
        this.normalizer = normalizer;
    }

    /**
     * Returns no period if the request is better left whole. The periods of distinct counts can overlap, so the weights
     * of their rows are meaningless.
     */
    List<Period> findPeriods(PartialRequest request) {
        Set<Expression> conditions = new LinkedHashSet<>();
        request.streamExpressions().forEach(expression -> collectConditions(expression, conditions));
        // The residual evaluates conditions on a key, and hubs count distinct keys only within one fragment.
        if (conditions.isEmpty()
                || request.measures().isEmpty()
                || request.keys().contains(dateColumn)) {
            return List.of();
        }
        List<Period> periods =
                request.measures().stream().anyMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                        ? divideMeasures(request)
                        : divideDates(request, conditions);
        List<Period> needed = periods.stream()
                .filter(period -> request.needsAllRows() || !request.keys().isEmpty() || hasValues(period))
                .toList();
        return needed.size() > MAX_PERIOD_COUNT ? List.of() : needed;
    }

    private void collectConditions(Expression expression, Set<Expression> conditions) {
        if (isDateCondition(expression)) {
            conditions.add(expression);
        } else {
            expression.getChildren().forEach(child -> collectConditions(child, conditions));
        }
    }

    /** A null check has no literal, so it does not keep a definition from being shared. */
    private boolean isDateCondition(Expression expression) {
        return expression instanceof Call
                && expression.type().equals(SqlType.BOOLEAN)
                && solver.findDates(expression).isPresent()
                && expression.streamNodes().anyMatch(Literal.class::isInstance);
    }

    private boolean hasValues(Period period) {
        return period.measures.values().stream()
                .anyMatch(measure -> !normalizer.normalize(measure).isEmpty());
    }

    /** Returns disjoint periods that cover all dates, or none if there are too many. */
    private List<Period> divideDates(PartialRequest request, Set<Expression> conditions) {
        Map<IntRanges, Map<Expression, Expression>> resultsByDates = Map.of(IntRanges.ALL, Map.of());
        for (Expression condition : conditions) {
            resultsByDates = divideByCondition(resultsByDates, condition);
            if (resultsByDates.size() > MAX_PERIOD_COUNT) {
                return List.of();
            }
        }
        Map<Period, IntRanges> datesByForm = new LinkedHashMap<>();
        resultsByDates.forEach((dates, results) -> {
            UnaryOperator<Expression> mapper =
                    value -> foldConstants(Substitution.of(results).apply(value));
            datesByForm.merge(
                    createPeriod(IntRanges.ALL, request, mapper, measure -> Partials.map(measure, mapper)),
                    dates,
                    IntRanges::union);
        });
        return datesByForm.entrySet().stream()
                .map(entry -> entry.getKey().withDates(entry.getValue()))
                .toList();
    }

    private Map<IntRanges, Map<Expression, Expression>> divideByCondition(
            Map<IntRanges, Map<Expression, Expression>> resultsByDates, Expression condition) {
        IntRanges trueDates = solver.findDates(condition).orElseThrow();
        IntRanges falseDates = solver.findDates(condition, false).orElseThrow();
        List<Map.Entry<Literal, IntRanges>> datesByResult = List.of(
                Map.entry(ExpressionFactory.TRUE, trueDates),
                Map.entry(ExpressionFactory.FALSE, falseDates),
                Map.entry(
                        new Literal(null, SqlType.BOOLEAN),
                        IntRanges.ALL.subtract(trueDates).subtract(falseDates)));
        Map<IntRanges, Map<Expression, Expression>> divided = new LinkedHashMap<>();
        resultsByDates.forEach((dates, results) -> {
            for (Map.Entry<Literal, IntRanges> result : datesByResult) {
                if (dates.intersects(result.getValue())) {
                    Map<Expression, Expression> extended = new HashMap<>(results);
                    extended.put(condition, result.getKey());
                    divided.put(dates.intersect(result.getValue()), extended);
                }
            }
        });
        return divided;
    }

    /** Distinct counts do not add across dates, so each is computed in one period, which has exactly its dates. */
    private List<Period> divideMeasures(PartialRequest request) {
        Map<IntRanges, Map<Measure, Measure>> measuresByDates = new LinkedHashMap<>();
        IntRanges otherDates = IntRanges.ALL;
        for (Measure measure : request.measures()) {
            for (Term term : normalizer.normalize(measure)) {
                List<Expression> filter = new ArrayList<>(term.measure().filter());
                IntRanges dates = solver.findDates(
                                ExpressionFactory.and(Predicates.extract(filter, this::isDateCondition)))
                        .orElseThrow();
                measuresByDates
                        .computeIfAbsent(dates, _ -> new HashMap<>())
                        .put(measure, new Measure(measure.kind(), term.measure().arguments(), filter));
                otherDates = otherDates.subtract(dates);
            }
        }
        // The rows of the other dates only make their groups appear.
        measuresByDates.putIfAbsent(otherDates, Map.of());
        return measuresByDates.entrySet().stream()
                .map(entry -> createPeriod(
                        entry.getKey(),
                        request,
                        key -> key,
                        measure -> entry.getValue()
                                .getOrDefault(
                                        measure,
                                        new Measure(
                                                measure.kind(),
                                                measure.arguments(),
                                                List.of(ExpressionFactory.FALSE)))))
                .toList();
    }

    private static Period createPeriod(
            IntRanges dates,
            PartialRequest request,
            UnaryOperator<Expression> keyMapper,
            UnaryOperator<Measure> measureMapper) {
        return new Period(
                dates,
                request.keys().stream()
                        .collect(Collectors.toMap(key -> key, keyMapper, (first, _) -> first, LinkedHashMap::new)),
                request.measures().stream()
                        .collect(Collectors.toMap(
                                measure -> measure, measureMapper, (first, _) -> first, LinkedHashMap::new)));
    }

    /** Evaluates the truth tests of constants, and removes the branches of a CASE that a constant decides. */
    private static Expression foldConstants(Expression expression) {
        if (!(expression.mapChildren(DatePeriods::foldConstants) instanceof Call call)) {
            return expression;
        }
        List<Expression> arguments = call.arguments();
        if (arguments.size() == 1
                && arguments.getFirst() instanceof Literal constant
                && call.equals(Predicates.isTrue(constant))) {
            return constant.equals(ExpressionFactory.TRUE) ? constant : ExpressionFactory.FALSE;
        }
        return call.isCall("case") ? foldCase(call) : Substitution.simplify(call);
    }

    private static Expression foldCase(Call call) {
        List<Expression> arguments = call.arguments();
        Expression folded = arguments.getLast();
        boolean hasConstant = false;
        boolean keepsType = folded.type().equals(call.type());
        for (int index = arguments.size() - 3; index >= 0; index -= 2) {
            hasConstant |= arguments.get(index) instanceof Literal;
            keepsType &= arguments.get(index + 1).type().equals(call.type());
            folded = CaseBranch.createCase(arguments.get(index), arguments.get(index + 1), folded);
        }
        return hasConstant && keepsType ? folded : call;
    }
}
