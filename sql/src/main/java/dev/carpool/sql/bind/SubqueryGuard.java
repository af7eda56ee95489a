package dev.carpool.sql.bind;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.MixedScale;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.Recursive;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A subquery runs for all outer rows, so it must not fail on those for which CASE or COALESCE skip it.
 *
 * @param isReached a boolean column of the outer rows. One column adds at most two values to the domain of a subquery.
 */
record SubqueryGuard(Column isReached) {
    /** Returns an Apply with the same result on the rows of its input where condition is true. */
    static Relation guardApply(Apply apply, Expression condition) {
        if (condition.equals(ExpressionFactory.TRUE)) {
            return apply;
        }
        SubqueryGuard guard = new SubqueryGuard(new Column(apply.output().name() + "_is_reached", SqlType.BOOLEAN));
        Relation original = apply.subquery();
        Relation subquery = guard.guardOperators(original, Relations.getCorrelatedColumns(original));
        if (Relations.streamExpressions(original).anyMatch(Expressions::canFail)
                || (apply.kind() == ApplyKind.SCALAR && !Relations.hasAtMostOneRow(original))) {
            subquery = new Filter(subquery, guard.isReached);
        }
        Expression comparison = apply.comparison() == null ? null : guard.guardCalls(apply.comparison(), _ -> true);
        if (subquery.equals(original) && Objects.equals(comparison, apply.comparison())) {
            return apply;
        }
        Relation input = Relations.addColumns(
                apply.input(), List.of(new Assignment(guard.isReached, Predicates.isTrue(condition))));
        return new Apply(input, apply.kind(), subquery, comparison, apply.output());
    }

    /** Leaves out what a guard would make expensive or endless: uncorrelated inputs, join keys and recursion. */
    private Relation guardOperators(Relation relation, Set<Column> outerColumns) {
        if (relation instanceof Recursive
                || Collections.disjoint(Relations.getCorrelatedColumns(relation), outerColumns)) {
            return relation;
        }
        boolean isCondition = relation instanceof Filter || relation instanceof Join;
        return Relations.mapExpressions(
                Relations.mapInputs(relation, input -> guardOperators(input, outerColumns)),
                value -> guardCalls(value, call -> !isCondition || Predicates.usesAny(call, outerColumns)));
    }

    private Expression guardCalls(Expression value, Predicate<Call> needsGuard) {
        if (value instanceof Call call && call.canFail() && !MixedScale.isPair(call)) {
            return needsGuard.test(call) ? CaseBranch.createGuard(isReached, call) : call;
        }
        return value.mapChildren(child -> guardCalls(child, needsGuard));
    }
}
