package dev.carpool.sql.rewrite;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Replaces many-to-one joins and subqueries on a primary key with lookups, and orders the remaining inner joins.
 *
 * <p>The lookups of a site table go into the Projects and Filters directly above another site table's scan, since only
 * a site can evaluate them.
 */
final class LookupRewriter {
    private final Catalog catalog;

    LookupRewriter(Catalog catalog) {
        this.catalog = catalog;
    }

    Relation rewrite(Relation relation) {
        if (isInnerJoinTree(relation)) {
            return new InnerJoinGraph(relation).toRelation();
        }
        Relation result = Relations.mapInputs(relation, this::rewrite);

        return switch (result) {
            case Join join
            when join.kind() == JoinKind.LEFT ->
                findMatch(join.left(), SelectBlock.of(join.right()), Predicates.splitConjuncts(join.condition()))
                        .map(match -> Relations.addColumns(join.left(), match.getNullableValues()))
                        .orElse(join);
            case Apply apply
            when apply.kind() != ApplyKind.ANY ->
                findMatch(apply.input(), SelectBlock.of(apply.subquery()), List.of())
                        .map(match -> apply.kind() == ApplyKind.SCALAR
                                ? match.getNullableValues().getFirst().value()
                                : ExpressionFactory.and(Lists.map(match.conjuncts(), Predicates::isTrue)))
                        .map(value ->
                                Relations.addColumns(apply.input(), List.of(new Assignment(apply.output(), value))))
                        .orElse(apply);
            default -> result;
        };
    }

    private Optional<LookupMatch> findMatch(Relation outer, SelectBlock table, List<Expression> condition) {
        return LookupMatch.findReferenceMatch(table, condition, Relations.getOutputSet(outer), catalog)
                .or(() -> LookupMatch.findSiteMatch(table, condition, outer, catalog))
                .filter(match -> match.conjuncts().stream().noneMatch(Expressions::canFail));
    }

    private static boolean isInnerJoinTree(Relation relation) {
        return switch (relation) {
            case Join join -> join.kind() == JoinKind.INNER && !join.isLateral();
            case Filter filter -> isInnerJoinTree(filter.input());
            default -> false;
        };
    }

    /** The inputs and conjuncts of a tree of inner joins, in no particular order. */
    private final class InnerJoinGraph {
        private final List<Relation> inputs = new ArrayList<>();
        private List<Expression> conjuncts = List.of();
        private List<Assignment> outputs;

        InnerJoinGraph(Relation tree) {
            outputs = Relations.toIdentity(tree.getOutput());
            addTree(tree);
        }

        Relation toRelation() {
            // Reference tables go first, since two site tables may be equated only through one of them.
            boolean hasChanged = true;
            while (hasChanged && inputs.size() > 1) {
                hasChanged = replaceReferenceTable() || replaceSiteTable();
            }
            Relation joined = inputs.removeFirst();
            while (!inputs.isEmpty()) {
                Set<Column> joinedColumns = Relations.getOutputSet(joined);
                Relation next = Collections.max(
                        inputs,
                        Comparator.comparingLong(
                                input -> countEqualities(joinedColumns, Relations.getOutputSet(input))));
                inputs.remove(next);
                joined = new Join(JoinKind.INNER, joined, next, ExpressionFactory.TRUE, false);
            }
            return Relations.createProject(Relations.createFilter(joined, conjuncts), outputs);
        }

        private void addTree(Relation tree) {
            if (isInnerJoinTree(tree)) {
                Relations.getInputs(tree).forEach(this::addTree);
                conjuncts = Predicates.splitConjuncts(Predicates.concat(
                        conjuncts, Relations.streamExpressions(tree).toList()));
            } else {
                inputs.add(rewrite(tree));
            }
        }

        private long countEqualities(Set<Column> left, Set<Column> right) {
            return Predicates.findEqualities(conjuncts).stream()
                    .filter(equality ->
                            Predicates.usesAny(equality.left(), left) && Predicates.usesAny(equality.right(), right))
                    .count();
        }

        private boolean replaceReferenceTable() {
            for (int index = inputs.size() - 1; index >= 0; index--) {
                Set<Column> otherColumns = inputs.stream()
                        .flatMap(input -> input.getOutput().stream())
                        .collect(Collectors.toCollection(HashSet::new));
                inputs.get(index).getOutput().forEach(otherColumns::remove);
                Optional<LookupMatch> match = LookupMatch.findReferenceMatch(
                        SelectBlock.of(inputs.get(index)), conjuncts, otherColumns, catalog);
                if (match.isPresent()) {
                    inputs.remove(index);
                    conjuncts = match.get().conjuncts();
                    outputs = Substitution.of(match.get().getMatchedValues()).applyToValues(outputs);
                    return true;
                }
            }
            return false;
        }

        private boolean replaceSiteTable() {
            for (int index = inputs.size() - 1; index >= 0; index--) {
                for (int otherIndex = 0; otherIndex < inputs.size(); otherIndex++) {
                    if (otherIndex != index && replaceSiteTable(index, otherIndex)) {
                        return true;
                    }
                }
            }
            return false;
        }

        private boolean replaceSiteTable(int index, int otherIndex) {
            Relation table = inputs.get(index);
            Relation other = inputs.get(otherIndex);
            List<Column> columns = Predicates.concat(table.getOutput(), other.getOutput());
            List<Expression> condition = Lists.filter(conjuncts, conjunct -> Predicates.isSafeOver(conjunct, columns));
            Optional<LookupMatch> match = LookupMatch.findSiteMatch(SelectBlock.of(table), condition, other, catalog);
            if (match.isEmpty()) {
                return false;
            }
            inputs.set(
                    otherIndex,
                    Relations.addColumns(
                            Relations.createFilter(other, match.get().conjuncts()),
                            match.get().getMatchedValues()));
            inputs.remove(index);
            conjuncts = Predicates.subtract(conjuncts, condition);
            return true;
        }
    }
}
