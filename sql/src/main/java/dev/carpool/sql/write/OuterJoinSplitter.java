package dev.carpool.sql.write;

import static dev.carpool.sql.rewrite.Predicates.concat;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * DuckDB compares all pairs of rows in an outer join, unless each conjunct compares a value of one input with a value of
 * the other. An inner join has no such limit. So one finds the distinct values of the condition's columns that match, and
 * two outer joins on those values add the rows of both inputs.
 */
record OuterJoinSplitter(Decorrelator decorrelator) {
    /** Returns join itself unless it has a hash key that DuckDB would not use. innerRewriter gets the inner join. */
    Relation splitJoin(Join join, Function<Join, Relation> innerRewriter) {
        if (join.kind() == JoinKind.INNER || !hasUnusedKey(join)) {
            return join;
        }
        return decorrelator.shareRelation(
                join.left(),
                left -> decorrelator.shareRelation(join.right(), right -> {
                    Relation matches =
                            innerRewriter.apply(new Join(JoinKind.INNER, left, right, join.condition(), false));
                    return Relations.createProject(
                            joinThroughMatches(join, left, matches, right), Relations.toIdentity(join.getOutput()));
                }));
    }

    private Relation joinThroughMatches(Join join, Relation left, Relation matches, Relation right) {
        List<Expression> leftIdentities = getIdentities(join.condition(), left);
        // The constant keeps a left row without a match away from a right row whose identities are all NULL.
        List<Expression> rightIdentities =
                concat(getIdentities(join.condition(), right), List.of(ExpressionFactory.TRUE));
        List<Column> leftKeys = decorrelator.createColumns(leftIdentities);
        List<Column> rightKeys = decorrelator.createColumns(rightIdentities);
        List<Column> rightColumns = decorrelator.createColumns(rightIdentities);
        List<Assignment> keys =
                Relations.toAssignments(concat(leftKeys, rightKeys), concat(leftIdentities, rightIdentities));
        return Decorrelator.createJoin(
                join.kind(),
                Decorrelator.createJoin(
                        JoinKind.LEFT,
                        left,
                        Relations.createAggregate(matches, keys, List.of()),
                        Domain.matchIdentities(leftIdentities, leftKeys)),
                Relations.addColumns(right, Relations.toAssignments(rightColumns, rightIdentities)),
                Domain.matchIdentities(rightKeys, rightColumns));
    }

    private static List<Expression> getIdentities(Expression condition, Relation input) {
        return Expressions.streamColumns(condition)
                .distinct()
                .filter(input.getOutput()::contains)
                .map(Domain::toIdentity)
                .toList();
    }

    private static boolean hasUnusedKey(Join join) {
        List<Expression> conjuncts =
                join.condition().isCall("and") ? join.condition().getChildren() : List.of();
        List<Expression> unguarded = IntStream.range(0, conjuncts.size())
                .filter(index -> index == 0 || !Expressions.canFail(conjuncts.get(index)))
                .mapToObj(conjuncts::get)
                .toList();
        List<Expression> comparisons = unguarded.stream()
                .filter(conjunct -> JoinOperandExtractor.findOperand(conjunct, join.left(), join.right())
                        .isPresent())
                .toList();
        // DuckDB applies such a conjunct as a filter of the right input.
        long filterCount = unguarded.stream()
                .filter(conjunct -> join.kind() == JoinKind.LEFT
                        && Predicates.usesOnly(conjunct, join.right().getOutput()))
                .count();
        return comparisons.stream().anyMatch(JoinOperandExtractor::isEquality)
                && comparisons.size() + filterCount < conjuncts.size();
    }
}
