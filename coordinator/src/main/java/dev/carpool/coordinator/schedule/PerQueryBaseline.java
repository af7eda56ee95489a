package dev.carpool.coordinator.schedule;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.CompiledQuery;
import java.util.List;
import java.util.stream.Stream;

/**
 * The setting baseline.per_query, with which each distinct query retains its own aggregates and shares none. It gains
 * nothing and costs bytes, so it is off except when {@code carpool bench} measures it; see journal/baselines.md.
 */
final class PerQueryBaseline {
    private PerQueryBaseline() {}

    /** Adds a conjunct that is always true and names the query, so that hubs and sites see definitions of its own. */
    static List<Slice> isolateSlices(List<Slice> slices, CompiledQuery query) {
        Expression tag = new Expression.Call(
                "$query_tag",
                "({0} IS NOT NULL)",
                List.of(new Expression.Literal(Integer.toString(query.hashCode()), SqlType.INTEGER)),
                SqlType.BOOLEAN,
                false);
        return slices.stream()
                .map(slice -> new Slice(addConjunct(slice.definition(), tag), slice.sites(), slice.dates()))
                .toList();
    }

    private static AggregateDefinition addConjunct(AggregateDefinition definition, Expression conjunct) {
        return new AggregateDefinition(
                definition.source(),
                Stream.concat(definition.predicate().stream(), Stream.of(conjunct))
                        .toList(),
                definition.keys(),
                definition.measures(),
                definition.determinedKeys());
    }
}
