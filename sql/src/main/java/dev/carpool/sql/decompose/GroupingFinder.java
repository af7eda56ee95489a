package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.rewrite.Substitution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Recognizes a site-local query that is one aggregate of one table, so that a hub can compute it without SQL. */
final class GroupingFinder {
    private GroupingFinder() {}

    static Source.@Nullable Grouping find(Relation relation, Catalog catalog) {
        SelectBlock outer = SelectBlock.of(relation);
        if (!(outer.base() instanceof Aggregate aggregate)
                || aggregate.keys().isEmpty()
                || aggregate.groupingSets().size() != 1
                || aggregate.groupingSets().getFirst().size()
                        != aggregate.keys().size()) {
            return null;
        }
        SelectBlock inner = SelectBlock.of(aggregate.input());
        if (!(inner.base() instanceof Scan scan)) {
            return null;
        }
        TableSchema table = catalog.getTable(scan.name());
        UnaryOperator<Expression> toStored =
                expression -> SourceBinding.toStoredColumns(inner.getInlining().apply(expression), scan, catalog);
        Grouped grouped = findGrouped(
                aggregate,
                new Source.Table(table.name()),
                inner.conjuncts().stream()
                        .map(conjunct -> SourceBinding.toStoredColumns(conjunct, scan, catalog))
                        .toList(),
                toStored,
                value -> toStored.apply(value) instanceof Column column
                        && table.findColumn(column.name())
                                .filter(schema -> !schema.isNullable())
                                .isPresent());
        if (grouped == null) {
            return null;
        }
        Substitution toAggregateRows = Substitution.of(grouped.values());
        return new Source.Grouping(
                grouped.definition(),
                toAggregateRows.applyAll(outer.conjuncts()),
                toAggregateRows.applyAll(Relations.getValues(outer.assignments())));
    }

    /** A definition, and the value of each output of an aggregate over the definition's aggregate rows. */
    record Grouped(AggregateDefinition definition, Map<Column, Expression> values) {}

    /**
     * Returns null unless the engine can compute all keys and calls of a plain aggregate.
     *
     * @param toSource rewrites an expression over the aggregate's input as one over the source
     * @param isNeverNull tests an expression over the aggregate's input
     */
    static @Nullable Grouped findGrouped(
            Aggregate aggregate,
            Source source,
            List<Expression> predicate,
            UnaryOperator<Expression> toSource,
            Predicate<Expression> isNeverNull) {
        List<Expression> keys =
                Relations.getValues(aggregate.keys()).stream().map(toSource).toList();
        List<List<Measure>> measuresByCall = aggregate.calls().stream()
                .map(call -> findMeasures(
                        Relations.mapOperands(call, toSource),
                        call.arguments().stream().allMatch(isNeverNull)))
                .toList();
        if (measuresByCall.contains(List.of()) || !keys.stream().allMatch(key -> isComparedByIdentity(key.type()))) {
            return null;
        }
        AggregateDefinition definition = new AggregateDefinition(
                source,
                predicate,
                keys,
                measuresByCall.stream().flatMap(List::stream).toList());
        Map<Column, Expression> values = new HashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            values.put(
                    aggregate.keys().get(index).output(),
                    AggregateRows.getKeyColumn(definition, definition.keys().indexOf(keys.get(index))));
        }
        for (int index = 0; index < measuresByCall.size(); index++) {
            Column output = aggregate.calls().get(index).output();
            values.put(output, toValue(measuresByCall.get(index), definition, output.type()));
        }
        return new Grouped(definition, values);
    }

    /** Returns a call's measure, and the count of its values if it is a sum that can be NULL. Returns none if there is none. */
    private static List<Measure> findMeasures(AggregateCall call, boolean isArgumentNeverNull) {
        List<Expression> filter = CallClassifier.getConjuncts(call);
        if (call.name().equals("count") && call.arguments().isEmpty()) {
            return List.of(new Measure(Measure.Kind.COUNT, List.of(), filter));
        }
        if (call.arguments().size() != 1
                || !isComparedByIdentity(call.arguments().getFirst().type())) {
            return List.of();
        }
        Expression argument = call.arguments().getFirst();
        Measure valueCount = new Measure(
                Measure.Kind.COUNT, List.of(), Predicates.concat(filter, List.of(Expressions.isNotNull(argument))));
        boolean isNeverNull = filter.isEmpty() && isArgumentNeverNull;
        List<Measure> measures = new ArrayList<>();
        switch (call.name()) {
            case "count" ->
                measures.add(
                        call.isDistinct()
                                ? new Measure(Measure.Kind.COUNT_DISTINCT, call.arguments(), filter)
                                : valueCount);
            case "min", "bool_and" -> measures.add(new Measure(Measure.Kind.MIN, call.arguments(), filter));
            case "max", "bool_or" -> measures.add(new Measure(Measure.Kind.MAX, call.arguments(), filter));
            case "sum" -> {
                if (!call.isDistinct() && argument.type().isExactNumber()) {
                    measures.add(new Measure(Measure.Kind.SUM, call.arguments(), filter));
                    measures.addAll(isNeverNull ? List.of() : List.of(valueCount));
                }
            }
            default -> {}
        }
        return measures;
    }

    private static Expression toValue(List<Measure> measures, AggregateDefinition definition, SqlType type) {
        List<Column> columns = measures.stream()
                .map(measure -> AggregateRows.getMeasureColumn(
                        definition, definition.measures().indexOf(measure)))
                .toList();
        Expression value = SourceBinding.castWithoutFailure(columns.getFirst(), type);
        return columns.size() == 1
                ? value
                : ExpressionFactory.caseWhen(List.of(
                        ExpressionFactory.compare(">", columns.getLast(), ExpressionFactory.literal(0)),
                        value,
                        ExpressionFactory.nullOf(type)));
    }

    private static boolean isComparedByIdentity(SqlType type) {
        return !type.hasDistinctEqualValues() && !Comparisons.needsKey(type);
    }
}
