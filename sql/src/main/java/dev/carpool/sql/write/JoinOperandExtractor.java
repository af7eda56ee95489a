package dev.carpool.sql.write;

import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.rewrite.Predicates.usesOnly;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A conjunct that can fail is guarded by the earlier ones, so DuckDB cannot use it in a hash join. This computes such a
 * comparison's operand as a column of its input, only on the rows that have a match under the earlier conjuncts.
 */
record JoinOperandExtractor(Decorrelator decorrelator) {
    /** The relation must be decorrelated. */
    Relation rewriteJoins(Relation relation) {
        Relation result = Relations.mapInputs(relation, this::rewriteJoins);
        return result instanceof Join join ? extractOperands(join) : result;
    }

    private Relation extractOperands(Join join) {
        List<Expression> conjuncts =
                join.condition().isCall("and") ? join.condition().getChildren() : List.of();
        for (int index = 0; index < conjuncts.size(); index++) {
            Expression conjunct = conjuncts.get(index);
            Optional<Expression> leftOperand = findOperand(conjunct, join.left(), join.right());
            boolean isKey = leftOperand.isPresent() && isEquality(conjunct);
            boolean canFail = Expressions.canFail(conjunct);
            // An inner join applies its other comparisons as a filter after the hash join.
            if (index > 0 && canFail && leftOperand.isPresent() && (isKey || join.kind() != JoinKind.INNER)) {
                return extractOperand(join, index, Expressions.canFail(leftOperand.get()));
            }
            boolean readsOneInput = usesOnly(conjunct, join.left().getOutput())
                    || usesOnly(conjunct, join.right().getOutput());
            if (!isKey && (canFail || !readsOneInput)) {
                int keyIndex = canFail ? -1 : findOnlyGuardedKey(join, index);
                if (keyIndex >= 0) {
                    List<Expression> reordered = new ArrayList<>(conjuncts);
                    reordered.add(keyIndex, reordered.remove(index));
                    return extractOperands(new Join(join.kind(), join.left(), join.right(), and(reordered), false));
                }
                break;
            }
        }
        return new OuterJoinSplitter(decorrelator).splitJoin(join, this::extractOperands);
    }

    /**
     * Returns the index of the first conjunct after startIndex that can fail, if it is an equality and the join has no other
     * hash key. Otherwise returns -1. Like PostgreSQL's hash join, the join then evaluates that key before its inequalities.
     */
    private static int findOnlyGuardedKey(Join join, int startIndex) {
        List<Expression> conjuncts = join.condition().getChildren();
        IntPredicate isKey = index -> isEquality(conjuncts.get(index))
                && findOperand(conjuncts.get(index), join.left(), join.right()).isPresent();
        IntPredicate canFail = index -> Expressions.canFail(conjuncts.get(index));
        boolean hasHashKey = IntStream.range(0, conjuncts.size())
                .filter(isKey)
                .anyMatch(index -> index < startIndex || !canFail.test(index));
        return hasHashKey
                ? -1
                : IntStream.range(startIndex, conjuncts.size())
                        .filter(canFail)
                        .limit(1)
                        .filter(isKey)
                        .findFirst()
                        .orElse(-1);
    }

    private Relation extractOperand(Join join, int conjunctIndex, boolean isLeft) {
        Relation input = isLeft ? join.left() : join.right();
        return decorrelator.shareRelation(isLeft ? join.right() : join.left(), otherInput -> {
            List<Expression> conjuncts = new ArrayList<>(join.condition().getChildren());
            Expression comparison = conjuncts.get(conjunctIndex);
            Assignment operand = assignOperand(comparison, input, otherInput);
            Relation extended = addGuardedColumn(input, otherInput, conjuncts.subList(0, conjunctIndex), operand);
            conjuncts.set(conjunctIndex, replaceOperand(comparison, operand));
            return Relations.createProject(
                    extractOperands(new Join(
                            join.kind(),
                            isLeft ? extended : otherInput,
                            isLeft ? otherInput : extended,
                            and(conjuncts),
                            false)),
                    Relations.toIdentity(join.getOutput()));
        });
    }

    /** Adds operand to input, as NULL on the rows for which no row of otherInput satisfies the conjuncts. */
    private Relation addGuardedColumn(
            Relation input, Relation otherInput, List<Expression> conjuncts, Assignment operand) {
        Column hasMatch = decorrelator.createColumn(SqlType.BOOLEAN);
        List<Assignment> keys = new ArrayList<>(List.of(new Assignment(hasMatch, ExpressionFactory.TRUE)));
        List<Expression> guards = new ArrayList<>(List.of(hasMatch));
        List<Expression> otherFilters = new ArrayList<>();
        List<Expression> equalities = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (usesOnly(conjunct, input.getOutput())) {
                guards.add(conjunct);
            } else if (usesOnly(conjunct, otherInput.getOutput())) {
                otherFilters.add(conjunct);
            } else {
                keys.add(assignOperand(conjunct, otherInput, input));
                equalities.add(replaceOperand(conjunct, keys.getLast()));
            }
        }
        Relation distinctKeys =
                Relations.createAggregate(Relations.createFilter(otherInput, otherFilters), keys, List.of());
        return Relations.addColumns(
                Decorrelator.createJoin(JoinKind.LEFT, input, distinctKeys, equalities),
                List.of(new Assignment(operand.output(), CaseBranch.createGuard(and(guards), operand.value()))));
    }

    private Assignment assignOperand(Expression comparison, Relation source, Relation opposite) {
        Expression value = findOperand(comparison, source, opposite).orElseThrow();
        return new Assignment(decorrelator.createColumn(value.type()), value);
    }

    private static Expression replaceOperand(Expression comparison, Assignment operand) {
        return comparison.mapChildren(child -> child.equals(operand.value()) ? operand.output() : child);
    }

    /** Returns the operand over source, if conjunct compares it with an operand over opposite. */
    static Optional<Expression> findOperand(Expression conjunct, Relation source, Relation opposite) {
        boolean isComparison =
                isEquality(conjunct) || (conjunct instanceof Call call && Comparisons.isComparison(call.name()));
        if (!isComparison
                || usesOnly(conjunct, source.getOutput())
                || usesOnly(conjunct, opposite.getOutput())
                || conjunct.getChildren().stream().noneMatch(child -> usesOnly(child, opposite.getOutput()))) {
            return Optional.empty();
        }
        return conjunct.getChildren().stream()
                .filter(child -> usesOnly(child, source.getOutput()) && !usesOnly(child, opposite.getOutput()))
                .findFirst();
    }

    static boolean isEquality(Expression conjunct) {
        return conjunct.isCall("=") || conjunct.isCall("is_not_distinct_from");
    }
}
