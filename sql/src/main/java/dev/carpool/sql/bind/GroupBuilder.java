package dev.carpool.sql.bind;

import static dev.carpool.sql.function.ExpressionFactory.caseWhen;
import static dev.carpool.sql.function.ExpressionFactory.isNull;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.AggregateExpander;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.MixedScale;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Assignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Collects the keys and the distinct primitive aggregates of one Aggregate operator. */
final class GroupBuilder {
    private final BindContext context;
    private final List<Assignment> keys = new ArrayList<>();
    private final Map<AggregateCall, Column> outputsByCall = new LinkedHashMap<>();

    GroupBuilder(BindContext context) {
        this.context = context;
    }

    /** Implements SELECT DISTINCT. */
    static Plan removeDuplicates(BindContext context, Plan plan) {
        GroupBuilder builder = new GroupBuilder(context);
        Map<Expression, Integer> keyIndexes = new HashMap<>();
        List<Expression> values = plan.values().stream()
                .map(Casts::resolveUnknown)
                .map(value -> builder.restoreValue(value, keyIndexes.computeIfAbsent(value, builder::addKey)))
                .toList();
        return new Plan(
                builder.build(
                        plan.relation(),
                        List.of(IntStream.range(0, builder.keys.size()).boxed().toList())),
                plan.names(),
                values);
    }

    /** Groups by the value, and returns the index of its key. */
    int addKey(Expression value) {
        Expression key = Comparisons.toKey(value);

        keys.add(new Assignment(context.createColumn(key.type()), key));
        return keys.size() - 1;
    }

    Column getKeyColumn(int index) {
        return keys.get(index).output();
    }

    /** Returns the grouped value. Where equal values can be written differently, any row of the group supplies it. */
    Expression restoreValue(Expression value, int keyIndex) {
        Column key = getKeyColumn(keyIndex);
        if (MixedScale.isPair(value)) {
            return MixedScale.of(key, addMinimum(MixedScale.getScale(value)));
        }
        // The key is NULL in the grouping sets that omit it.
        return Comparisons.needsKey(value.type())
                ? BindingSession.recordModifierSources(
                        caseWhen(List.of(isNull(key), nullOf(value.type()), addMinimum(value))), List.of(value))
                : key;
    }

    private Column addMinimum(Expression value) {
        return addCall(
                new AggregateCall(new Column("min", value.type()), "min", List.of(value), false, null, List.of()));
    }

    /** Implements {@link AggregateExpander.Sink}. */
    Column addCall(AggregateCall call) {
        return outputsByCall.computeIfAbsent(
                call, _ -> context.createColumn(call.output().type()));
    }

    Relation build(Relation input, List<List<Integer>> groupingSets) {
        if (keys.isEmpty() && outputsByCall.isEmpty()) {
            new AggregateExpander(this::addCall, false, ExpressionFactory.TRUE, List.of()).countRows(List.of());
        }
        List<AggregateCall> calls = new ArrayList<>();
        outputsByCall.forEach((call, output) -> calls.add(new AggregateCall(
                output, call.name(), call.arguments(), call.isDistinct(), call.filter(), call.orderBy())));
        return new Relation.Aggregate(input, List.copyOf(keys), groupingSets, calls);
    }
}
