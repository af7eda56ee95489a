package dev.carpool.sql.decompose;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.Nullability;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.rewrite.Substitution;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Merges an aggregate with a per-transaction aggregate below it. The average of basket totals becomes a sum and a
 * distinct count of baskets, which unlike a derived source are shared across dates, filters and groupings.
 */
record AggregateMerger(Decomposer decomposer) {
    Optional<Aggregate> merge(Aggregate outer) {
        if (!(outer.input() instanceof Aggregate inner)
                || !Relations.isPlainGroupBy(inner)
                || !decomposer.getLocality().isGroupedByTransaction(inner)) {
            return Optional.empty();
        }
        SelectBlock block = SelectBlock.of(inner.input());
        Optional<SiteRows> rows = decomposer.getLocality().findSiteRows(block.getFilteredBase());
        List<Assignment> innerKeys = block.getInlining().applyToValues(inner.keys());
        List<Column> keyColumns = innerKeys.stream().map(Assignment::output).toList();
        Stream<Expression> keyExpressions = Stream.concat(
                Relations.getValues(outer.keys()).stream(),
                outer.calls().stream().flatMap(call -> Stream.ofNullable(call.filter())));
        if (rows.isEmpty()
                || Relations.getValues(innerKeys).stream().noneMatch(rows.get()::isSiteId)
                || !keyExpressions.allMatch(value -> Predicates.usesOnly(value, keyColumns))) {
            return Optional.empty();
        }
        Substitution keyValues = Substitution.of(innerKeys);
        List<Assignment> keys = keyValues.applyToValues(outer.keys());
        List<Expression> groupValues = keyValues.applyAll(Relations.getValues(Relations.getCommonKeys(outer)));
        List<Expression> transaction = Relations.getValues(innerKeys).stream()
                .filter(value -> rows.get().isSiteId(value)
                        || !(groupValues.contains(value) || isSiteAttribute(value, rows.get())))
                .distinct()
                .toList();
        CallClassifier classifier = new CallClassifier(
                new Aggregate(block.getFilteredBase(), keys, outer.groupingSets(), List.of()),
                rows.get(),
                decomposer.getCatalog());
        Nullability nullability = Nullability.of(inner, decomposer.getCatalog());
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : outer.calls()) {
            Expression filter = keyValues.apply(ExpressionFactory.and(CallClassifier.getConjuncts(call)));
            Optional<AggregateCall> merged;
            if (call.name().equals("grouping")) {
                merged = Optional.of(call);
            } else if (call.name().equals("count")
                    && !call.isDistinct()
                    && call.arguments().stream()
                            .allMatch(
                                    argument -> nullability.isNeverNull(argument) && !Expressions.canFail(argument))) {
                merged = Optional.of(new AggregateCall(call.output(), "count", transaction, true, filter, List.of()))
                        .filter(count -> classifier.findSiteDistinctCount(count).isPresent());
            } else {
                merged = findInnerCall(call, inner)
                        .flatMap(innerCall ->
                                mergeCalls(call, Relations.mapOperands(innerCall, block.getInlining()), filter));
            }
            if (merged.isEmpty()) {
                return Optional.empty();
            }
            calls.add(merged.get());
        }
        return Optional.of(new Aggregate(block.getFilteredBase(), keys, outer.groupingSets(), calls));
    }

    private boolean isSiteAttribute(Expression value, SiteRows rows) {
        return rows.siteColumns().stream()
                .anyMatch(site -> Predicates.dependsOnlyOn(value, site, decomposer.getCatalog()));
    }

    private static Optional<AggregateCall> findInnerCall(AggregateCall call, Aggregate inner) {
        return inner.calls().stream()
                .filter(innerCall -> call.arguments().size() == 1
                        && Casts.removeWidening(call.arguments().getFirst()).equals(innerCall.output()))
                .filter(innerCall -> !call.isDistinct()
                        && !innerCall.isDistinct()
                        && Relations.streamOperands(innerCall).noneMatch(Expressions::canFail))
                .findFirst();
    }

    private static Optional<AggregateCall> mergeCalls(
            AggregateCall outer, AggregateCall inner, Expression outerFilter) {
        List<Expression> innerFilter = CallClassifier.getConjuncts(inner);
        if (outer.name().equals("sum")
                && inner.name().equals("count")
                && inner.arguments().size() <= 1) {
            Expression isCounted = ExpressionFactory.and(Predicates.concat(
                    innerFilter,
                    inner.arguments().stream().map(ExpressionFactory::isNotNull).toList()));
            Expression count =
                    CaseBranch.createCase(isCounted, ExpressionFactory.literal(1), ExpressionFactory.literal(0));
            return Optional.of(new AggregateCall(outer.output(), "sum", List.of(count), false, outerFilter, List.of()));
        }
        boolean isAssociative = outer.name().equals("min")
                || outer.name().equals("max")
                || (outer.name().equals("sum") && inner.output().type().isExactNumber());
        return isAssociative && outer.name().equals(inner.name())
                ? Optional.of(new AggregateCall(
                        outer.output(),
                        outer.name(),
                        inner.arguments(),
                        false,
                        ExpressionFactory.and(Predicates.concat(innerFilter, List.of(outerFilter))),
                        List.of()))
                : Optional.empty();
    }
}
