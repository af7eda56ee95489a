package dev.carpool.sql.rewrite;

import dev.carpool.core.Lists;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.With;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A relation with its row order stated as keys, so that rewrites need not preserve it.
 *
 * @param keys columns of the relation's output; empty if the order is unspecified
 */
public record OrderedRelation(Relation relation, List<SortKey> keys) {
    private static final Set<String> ORDER_SENSITIVE_AGGREGATES = Set.of("string_agg", "array_agg", "list");

    /** Carries the keys of a Sort up through the Projects, Filters, subqueries and limits above it. */
    public static OrderedRelation of(Relation relation, ColumnAllocator allocator) {
        return switch (relation) {
            case Sort sort -> ofSort(sort, allocator);
            case Project project -> {
                OrderedRelation input = of(project.input(), allocator);
                List<Assignment> assignments =
                        Predicates.concat(project.assignments(), Relations.toIdentity(input.getKeyColumns()));
                yield new OrderedRelation(new Project(input.relation, assignments), input.keys);
            }
            case Filter filter -> {
                OrderedRelation input = of(filter.input(), allocator);
                yield new OrderedRelation(new Filter(input.relation, filter.predicate()), input.keys);
            }
            case Apply apply -> {
                OrderedRelation input = of(apply.input(), allocator);
                yield new OrderedRelation(
                        new Apply(
                                input.relation,
                                apply.kind(),
                                makeOrderExplicit(apply.subquery(), allocator),
                                apply.comparison(),
                                apply.output()),
                        input.keys);
            }
            case Aggregate aggregate
            when Lists.anyMatch(aggregate.calls(), OrderedRelation::usesInputOrder) -> {
                OrderedRelation input = of(sortFunctionRows(aggregate.input()), allocator);
                List<AggregateCall> calls = Lists.map(
                        aggregate.calls(),
                        call -> usesInputOrder(call)
                                ? new AggregateCall(
                                        call.output(), call.name(), call.arguments(), false, call.filter(), input.keys)
                                : call);
                yield new OrderedRelation(
                        new Aggregate(input.relation, aggregate.keys(), aggregate.groupingSets(), calls), List.of());
            }
            case Window window -> {
                // A window without ORDER BY, as in row_number() OVER (), follows the order of its input.
                OrderedRelation input = of(window.input(), allocator);
                Relation sorted = input.keys.isEmpty() ? input.relation : new Sort(input.relation, input.keys, -1, 0);
                yield new OrderedRelation(new Window(sorted, window.calls()), input.keys);
            }
            case With with -> {
                OrderedRelation body = of(with.body(), allocator);
                yield new OrderedRelation(
                        new With(with.name(), makeOrderExplicit(with.definition(), allocator), body.relation),
                        body.keys);
            }
            default ->
                new OrderedRelation(
                        Relations.mapInputs(relation, input -> makeOrderExplicit(input, allocator)), List.of());
        };
    }

    public List<Column> getKeyColumns() {
        return Lists.map(keys, key -> (Column) key.value());
    }

    private static Relation makeOrderExplicit(Relation relation, ColumnAllocator allocator) {
        return Relations.createProject(of(relation, allocator).relation, Relations.toIdentity(relation.getOutput()));
    }

    private static OrderedRelation ofSort(Sort sort, ColumnAllocator allocator) {
        OrderedRelation input = of(sort.input(), allocator);
        if (!sort.keys().isEmpty()) {
            List<Assignment> keyColumns = new ArrayList<>();
            List<SortKey> keys = Relations.mapSortKeys(sort.keys(), value -> {
                keyColumns.add(new Assignment(allocator.createColumn(value.type()), value));
                return keyColumns.getLast().output();
            });
            input = new OrderedRelation(Relations.addColumns(input.relation, keyColumns), keys);
        }
        return Relations.isLimited(sort)
                ? new OrderedRelation(new Sort(input.relation, input.keys, sort.limit(), sort.offset()), input.keys)
                : input;
    }

    /** Queries such as {@code ARRAY(SELECT upper(x) FROM unnest(a) x)} rely on the order of a function's rows. */
    private static Relation sortFunctionRows(Relation relation) {
        return switch (relation) {
            case TableFunction function ->
                new Sort(function, List.of(new SortKey(function.output().getLast(), false, false)), -1, 0);
            case Project _, Filter _ -> Relations.mapInputs(relation, OrderedRelation::sortFunctionRows);
            case Apply apply ->
                new Apply(
                        sortFunctionRows(apply.input()),
                        apply.kind(),
                        apply.subquery(),
                        apply.comparison(),
                        apply.output());
            default -> relation;
        };
    }

    private static boolean usesInputOrder(AggregateCall call) {
        return ORDER_SENSITIVE_AGGREGATES.contains(call.name())
                && call.orderBy().isEmpty()
                && !call.isDistinct();
    }
}
