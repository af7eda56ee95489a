package dev.carpool.sql.decompose;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.NullPropagation;
import dev.carpool.sql.rewrite.Relations;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/**
 * Eager aggregation: each input of a join or subquery is grouped by the join keys and the requested keys, and a partial
 * aggregate of one input is multiplied by the weight of the other.
 */
final class JoinAggregator {
    private final Decomposer decomposer;

    JoinAggregator(Decomposer decomposer) {
        this.decomposer = decomposer;
    }

    PartialRows aggregateJoin(Join join, PartialRequest request) {
        Set<Column> leftColumns = Relations.getOutputSet(join.left());
        Set<Column> correlated = join.isLateral() ? Relations.getCorrelatedColumns(join.right()) : new HashSet<>();
        correlated.retainAll(leftColumns);
        // A count is worth pushing only to an input that reads site tables.
        boolean isLeftFirst = decomposer.readsSiteTable(join.left());
        List<Set<Column>> columns = List.of(leftColumns, Relations.getOutputSet(join.right()));
        RequestSplit split = new RequestSplit(
                request.addKeys(correlated).addKeys(List.of(join.condition())),
                isLeftFirst ? columns : columns.reversed());
        Input left = aggregateInput(join.left(), split.getRequest(isLeftFirst ? 0 : 1), join.kind() == JoinKind.FULL);
        Input right =
                aggregateInput(join.right(), split.getRequest(isLeftFirst ? 1 : 0), join.kind() != JoinKind.INNER);
        Expression condition = RequestSplit.getKeyValues(List.of(left.beforeJoin, right.beforeJoin))
                .apply(join.condition());
        Relation result = new Join(
                join.kind(),
                left.beforeJoin.exposeColumns(correlated),
                right.beforeJoin.relation(),
                condition,
                join.isLateral());
        List<PartialRows> inputs = List.of(left.afterJoin, right.afterJoin);
        return split.combine(result, isLeftFirst ? inputs : inputs.reversed());
    }

    PartialRows aggregateApply(Apply apply, PartialRequest request) {
        Set<Column> columns = Relations.getOutputSet(apply.input());
        Set<Column> correlated = Relations.getCorrelatedColumns(apply.subquery());
        correlated.addAll(
                Relations.getColumns(Relations.streamExpressions(apply).toList()));
        correlated.retainAll(columns);
        RequestSplit split = new RequestSplit(
                new PartialRequest(request.keys(), request.measures(), true).addKeys(correlated), List.of(columns));
        PartialRows input = decomposer.aggregatePartially(apply.input(), split.getRequest(0));
        Relation subquery = decomposer.rewrite(apply.subquery(), apply.kind() == ApplyKind.SCALAR);
        return split.combine(
                new Apply(input.exposeColumns(correlated), apply.kind(), subquery, apply.comparison(), apply.output()),
                List.of(input));
    }

    /** The values of a join input. After an outer join they also cover the rows that the input did not match. */
    private record Input(PartialRows beforeJoin, PartialRows afterJoin) {}

    private Input aggregateInput(Relation relation, PartialRequest request, boolean isNullExtended) {
        PartialRows rows = decomposer.aggregatePartially(relation, request);
        if (!isNullExtended) {
            return new Input(rows, rows);
        }
        PartialRows columns = rows.materialize(request, decomposer.getAllocator());
        Expression isUnmatched = ExpressionFactory.isNull(columns.weight());
        UnaryOperator<Expression> assumeNull = value -> NullPropagation.assumeNull(value, relation.getOutput());
        BinaryOperator<Expression> choose = (unmatched, matched) ->
                Literals.isNull(unmatched) ? matched : CaseBranch.createCase(isUnmatched, unmatched, matched);
        return new Input(
                columns,
                PartialRows.create(
                        columns.relation(),
                        request,
                        key -> choose.apply(assumeNull.apply(key), columns.getKey(key)),
                        rows.weight().equals(Partials.ONE)
                                ? Partials.ONE
                                : choose.apply(Partials.ONE, columns.weight()),
                        measure -> choose.apply(
                                Partials.evaluate(Partials.map(measure, assumeNull), Partials.ONE),
                                columns.getMeasure(measure))));
    }
}
