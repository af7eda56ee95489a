package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Nullability;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One input of a final aggregate: the partial rows for calls of one strategy, and the final calls over them. The
 * branch's operand columns are NULL on the rows of other branches.
 */
final class AggregateBranch {
    private final ColumnAllocator allocator;
    private final List<Expression> groupKeys;
    private final Nullability nullability;
    private final PartialRows rows;
    private final Map<Expression, Column> operands = new LinkedHashMap<>();
    private final List<AggregateCall> finalCalls = new ArrayList<>();
    private final Map<Column, Expression> results = new HashMap<>();
    private Relation relation;

    AggregateBranch(
            Decomposer decomposer,
            CallClassifier classifier,
            Relation input,
            List<Expression> groupKeys,
            CallStrategy strategy,
            List<AggregateCall> calls) {
        this.allocator = decomposer.getAllocator();
        this.groupKeys = groupKeys;
        this.nullability = Nullability.of(input, decomposer.getCatalog());
        Function<AggregateCall, Measure> toDistinctCount =
                call -> classifier.findSiteDistinctCount(call).orElseThrow();
        PartialRows partialRows = switch (strategy) {
            case MEASURE ->
                decomposer.aggregatePartially(
                        input,
                        new PartialRequest(
                                groupKeys,
                                calls.stream()
                                        .flatMap(call -> toMeasures(call).stream())
                                        .toList(),
                                !groupKeys.isEmpty()));
            case SITE_DISTINCT_COUNT ->
                decomposer
                        .getFragmentBuilder()
                        .build(
                                Objects.requireNonNull(classifier.siteRows()),
                                new PartialRequest(
                                        groupKeys,
                                        calls.stream().map(toDistinctCount).toList(),
                                        !groupKeys.isEmpty()));
            default ->
                decomposer.aggregatePartially(
                        input,
                        PartialRequest.ofKeys(Predicates.concat(
                                groupKeys,
                                calls.stream()
                                        .flatMap(Relations::streamOperands)
                                        .toList())));
        };
        if (strategy == CallStrategy.WEIGHTED_PERCENTILE) {
            PercentileInput.find(partialRows, groupKeys, calls).ifPresent(decomposer.getPercentileInputs()::add);
        }
        this.rows =
                strategy == CallStrategy.WEIGHTED_PERCENTILE ? mergeAggregateRows(partialRows, allocator) : partialRows;
        this.relation = strategy == CallStrategy.EXPANDED_ROWS ? Partials.expand(rows, allocator) : rows.relation();
        if (strategy == CallStrategy.WEIGHTED_PERCENTILE) {
            addPercentiles(calls);
            return;
        }
        for (AggregateCall call : calls) {
            results.put(
                    call.output(),
                    switch (strategy) {
                        case MEASURE -> mergeMeasures(call);
                        case SITE_DISTINCT_COUNT -> mergeCounts(rows.getMeasure(toDistinctCount.apply(call)));
                        case WEIGHTED_SUM -> sumProducts(call);
                        default -> callOnKeys(call);
                    });
        }
    }

    Collection<Column> getOperandColumns() {
        return operands.values();
    }

    List<AggregateCall> getFinalCalls() {
        return finalCalls;
    }

    /** Returns the value of each original call, over the outputs of the final calls. */
    Map<Column, Expression> getResults() {
        return results;
    }

    /** Returns the group keys, followed by the operand columns of all branches. */
    Relation toRelation(List<Column> operandColumns) {
        Map<Column, Expression> values = new HashMap<>();
        operands.forEach((value, column) -> values.put(column, value));
        return Relations.createProject(
                relation,
                Stream.concat(
                                groupKeys.stream().map(rows::getKey),
                                operandColumns.stream()
                                        .map(column ->
                                                values.getOrDefault(column, ExpressionFactory.nullOf(column.type()))))
                        .map(value -> new Assignment(allocator.createColumn(value.type()), value))
                        .toList());
    }

    /** Every hub can send an aggregate row for the same value, and grouping these costs a tenth of sorting them. */
    private static PartialRows mergeAggregateRows(PartialRows rows, ColumnAllocator allocator) {
        Set<Column> keys = Relations.getColumns(rows.keys().values());
        keys.retainAll(rows.relation().getOutput());
        if (!(rows.relation() instanceof Relation.Scan)
                || rows.weight().equals(Partials.ONE)
                || keys.isEmpty()
                || !keys.stream().allMatch(key -> Predicates.hasExactEquality(key.type()))) {
            return rows;
        }
        Column weight = allocator.createColumn(SqlType.BIGINT);
        AggregateCall sum = new AggregateCall(weight, "sum", List.of(rows.weight()), false, null, List.of());
        return new PartialRows(
                Relations.createAggregate(rows.relation(), Relations.toIdentity(keys), List.of(sum)),
                rows.keys(),
                weight,
                Map.of());
    }

    /** A sum also needs the count of its values, which decides whether it is NULL. */
    private List<Measure> toMeasures(AggregateCall call) {
        List<Expression> filter = CallClassifier.getConjuncts(call);
        List<Expression> nullCheck = call.arguments().size() == 1 ? toNotNullConjuncts(call) : List.of();
        Measure count = new Measure(
                Measure.Kind.COUNT, List.of(), Predicates.splitConjuncts(Predicates.concat(filter, nullCheck)));
        if (call.name().equals("count")) {
            return List.of(count);
        }
        Measure measure =
                new Measure(Measure.Kind.valueOf(call.name().toUpperCase(Locale.ROOT)), call.arguments(), filter);
        return measure.kind() == Measure.Kind.SUM ? List.of(measure, count) : List.of(measure);
    }

    /** The reduced conjuncts can go to different inputs of a join. A count still evaluates an argument that can fail. */
    private List<Expression> toNotNullConjuncts(AggregateCall call) {
        Expression argument = call.arguments().getFirst();
        List<Expression> reduced = nullability.toNotNullConjuncts(argument);
        boolean canFail = call.name().equals("count")
                ? Expressions.canFail(argument)
                : reduced.stream().anyMatch(Expressions::canFail);
        return canFail ? List.of(ExpressionFactory.isNotNull(argument)) : reduced;
    }

    private Expression mergeMeasures(AggregateCall call) {
        List<Expression> partials =
                toMeasures(call).stream().map(rows::getMeasure).toList();
        if (call.name().equals("count")) {
            return mergeCounts(partials.getFirst());
        }
        Expression merged =
                addFinalCall(call.name(), partials.getFirst(), call.output().type());
        if (partials.size() == 1) {
            return merged;
        }
        Expression hasValues = ExpressionFactory.compare(
                ">", addFinalCall("sum", partials.getLast(), SqlType.BIGINT), ExpressionFactory.literal(0));
        return CaseBranch.createGuard(hasValues, Partials.createCall("coalesce({0}, 0)", merged.type(), merged));
    }

    private Expression mergeCounts(Expression partial) {
        return Partials.createCall("coalesce({0}, 0)", SqlType.BIGINT, addFinalCall("sum", partial, SqlType.BIGINT));
    }

    private Expression sumProducts(AggregateCall call) {
        Expression value = rows.getKey(call.arguments().getFirst());
        Expression product = rows.weight().equals(Partials.ONE)
                ? value
                : ExpressionFactory.cast(ExpressionFactory.arithmetic("*", value, rows.weight()), value.type());
        return addFinalCall(
                call.name(),
                CaseBranch.createGuard(getFilter(call), product),
                call.output().type());
    }

    private Expression callOnKeys(AggregateCall call) {
        // The filter also rejects the rows of other branches.
        Expression filter = getFilter(call);
        UnaryOperator<Expression> toOperand = value ->
                value instanceof Literal ? value : addOperand(CaseBranch.createGuard(filter, rows.getKey(value)));
        finalCalls.add(new AggregateCall(
                call.output(),
                call.name(),
                call.arguments().stream().map(toOperand).toList(),
                call.isDistinct(),
                addOperand(filter),
                Relations.mapSortKeys(call.orderBy(), toOperand)));
        return call.output();
    }

    /** All calls have the same value and filter. The value at index i is the first whose running weight exceeds i. */
    private void addPercentiles(List<AggregateCall> calls) {
        for (boolean isDescending : List.of(false, true)) {
            List<AggregateCall> group = calls.stream()
                    .filter(call -> call.orderBy().getFirst().isDescending() == isDescending)
                    .toList();
            if (group.isEmpty()) {
                continue;
            }
            Expression value = CaseBranch.createGuard(
                    getFilter(group.getFirst()),
                    rows.getKey(group.getFirst().orderBy().getFirst().value()));
            WindowCall running =
                    sumWeights(value, " ORDER BY {1}" + (isDescending ? " DESC" : "") + " ROWS UNBOUNDED PRECEDING");
            WindowCall total = sumWeights(value, "");
            relation = new Window(relation, List.of(running, total));
            UnaryOperator<Expression> findValue = index -> addFinalCall(
                    isDescending ? "max" : "min",
                    CaseBranch.createGuard(
                            Partials.createCall("({0} > {1})", SqlType.BOOLEAN, running.output(), index), value),
                    value.type());
            for (AggregateCall call : group) {
                results.put(call.output(), computePercentile(call, total.output(), findValue));
            }
        }
    }

    private Expression computePercentile(AggregateCall call, Column count, UnaryOperator<Expression> findValue) {
        Expression fraction = call.arguments().getFirst();
        if (call.name().equals("percentile_disc")) {
            return Partials.cast(
                    findValue.apply(Partials.createCall("(ceil({0} * {1}) - 1)", SqlType.DOUBLE, fraction, count)),
                    call.output().type());
        }
        Expression position = Partials.createCall("({0} * ({1} - 1))", SqlType.DOUBLE, fraction, count);
        return Partials.createCall(
                "(CASE WHEN {2} = 0 THEN {0} ELSE {0} + {2} * ({1} - {0}) END)",
                SqlType.DOUBLE,
                findValue.apply(Partials.createCall("floor({0})", SqlType.DOUBLE, position)),
                findValue.apply(Partials.createCall("ceil({0})", SqlType.DOUBLE, position)),
                addFinalCall(
                        "min", Partials.createCall("({0} - floor({0}))", SqlType.DOUBLE, position), SqlType.DOUBLE));
    }

    private WindowCall sumWeights(Expression value, String orderSql) {
        List<Expression> windowOperands = new ArrayList<>(
                List.of(CaseBranch.createGuard(ExpressionFactory.isNotNull(value), rows.weight()), value));
        groupKeys.stream().map(rows::getKey).distinct().forEach(windowOperands::add);
        String partition = groupKeys.isEmpty()
                ? ""
                : IntStream.range(2, windowOperands.size())
                        .mapToObj(index -> "{" + index + "}")
                        .collect(Collectors.joining(", ", "PARTITION BY ", ""));
        return new WindowCall(
                allocator.createColumn(SqlType.BIGINT),
                "CAST(sum({0}) OVER (" + partition + orderSql + ") AS BIGINT)",
                windowOperands);
    }

    private Expression getFilter(AggregateCall call) {
        Expression filter = call.filter();
        return filter == null ? ExpressionFactory.TRUE : rows.getKey(filter);
    }

    private Column addOperand(Expression value) {
        return operands.computeIfAbsent(value, _ -> allocator.createColumn(value.type()));
    }

    private Column addFinalCall(String name, Expression operand, SqlType type) {
        List<Expression> arguments = List.of(addOperand(operand));
        for (AggregateCall call : finalCalls) {
            if (call.name().equals(name)
                    && call.arguments().equals(arguments)
                    && call.output().type().equals(type)) {
                return call.output();
            }
        }
        finalCalls.add(new AggregateCall(allocator.createColumn(type), name, arguments, false, null, List.of()));
        return finalCalls.getLast().output();
    }
}
