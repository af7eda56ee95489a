package dev.carpool.sql.bind;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.SetOperation;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * MATERIALIZED and OFFSET 0 keep an outer condition away from the rows that a query's joins exclude. A fence is a limit
 * that no result reaches. It also stops partial aggregation, so it stays only below a condition that can fail.
 */
final class OptimizationFences {
    /** Above the limits that {@link IntegerFunctions#checkRowCount} returns, and below those that DuckDB rejects. */
    private static final long FENCE_LIMIT = (1L << 60) + 1;

    private OptimizationFences() {}

    static Relation addFence(Relation relation) {
        if (relation instanceof Sort sort) {
            return Relations.isLimited(sort) ? sort : new Sort(sort.input(), sort.keys(), FENCE_LIMIT, 0);
        }
        return new Sort(relation, List.of(), FENCE_LIMIT, 0);
    }

    static Relation removeNeedlessFences(Relation root) {
        return Relations.streamNodes(root).anyMatch(OptimizationFences::isFence)
                ? rewrite(root, Set.of(), Set.of())
                : root;
    }

    private static boolean isFence(Relation relation) {
        return relation instanceof Sort sort && sort.limit() == FENCE_LIMIT;
    }

    /** The conditions above relation read testedColumns, and can fail for some values of failingColumns. */
    private static Relation rewrite(Relation relation, Set<Column> testedColumns, Set<Column> failingColumns) {
        Set<Column> tested = new HashSet<>(testedColumns);
        Set<Column> failing = new HashSet<>(failingColumns);
        BiConsumer<Expression, Boolean> addOperands = (value, isFailing) -> {
            Set<Column> columns = Relations.getColumns(List.of(value));
            tested.addAll(columns);
            if (isFailing || Expressions.canFail(value)) {
                failing.addAll(columns);
            }
        };
        List<Assignment> assignments = switch (relation) {
            case Project project -> project.assignments();
            case SetOperation operation ->
                Predicates.concat(
                        Relations.toAssignments(
                                operation.output(), operation.left().getOutput()),
                        Relations.toAssignments(
                                operation.output(), operation.right().getOutput()));
            case Aggregate aggregate -> aggregate.keys();
            default -> List.of();
        };
        assignments.stream()
                .filter(assignment -> testedColumns.contains(assignment.output()))
                .forEach(assignment ->
                        addOperands.accept(assignment.value(), failingColumns.contains(assignment.output())));
        if (relation instanceof Filter || relation instanceof Join) {
            Predicates.splitConjuncts(Relations.streamExpressions(relation).toList())
                    .forEach(conjunct -> addOperands.accept(conjunct, false));
        }

        Relation result = Relations.mapInputs(relation, input -> rewrite(input, tested, failing));
        if (!(result instanceof Sort sort)
                || !isFence(sort)
                || (!Collections.disjoint(failing, sort.getOutput()) && hasJoin(sort))) {
            return result;
        }
        return sort.keys().isEmpty() ? sort.input() : new Sort(sort.input(), sort.keys(), -1, 0);
    }

    private static boolean hasJoin(Relation relation) {
        return Relations.streamNodes(relation).anyMatch(node -> node instanceof Join || node instanceof Apply);
    }
}
