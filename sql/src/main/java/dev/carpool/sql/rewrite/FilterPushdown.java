package dev.carpool.sql.rewrite;

import static dev.carpool.sql.rewrite.Predicates.concat;
import static dev.carpool.sql.rewrite.Predicates.extract;
import static dev.carpool.sql.rewrite.Predicates.isSafeOver;
import static dev.carpool.sql.rewrite.Predicates.splitConjuncts;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.SetKind;
import dev.carpool.sql.plan.Relation.SetOperation;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.With;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Moves conjuncts towards the scans, and simplifies the outer joins and subqueries that they pass. A conjunct that can
 * fail or is correlated passes Projects only, so it never sees more rows than in the query's text.
 */
final class FilterPushdown {
    private final Catalog catalog;
    private final boolean addsImpliedConjuncts;

    /** The names of the With operators whose definitions read a site table. */
    private final Set<String> siteDerivedNames = new HashSet<>();

    /** If addsImpliedConjuncts is set, inputs also get the redundant conjuncts that follow from ORs and equalities. */
    FilterPushdown(Catalog catalog, boolean addsImpliedConjuncts) {
        this.catalog = catalog;
        this.addsImpliedConjuncts = addsImpliedConjuncts;
    }

    Relation rewrite(Relation relation) {
        return push(relation, List.of());
    }

    private Relation push(Relation relation, List<Expression> predicates) {
        List<Expression> conjuncts = new ArrayList<>(splitConjuncts(predicates));
        if (Predicates.isContradiction(conjuncts)
                || Relations.isEmpty(relation)
                || (relation instanceof Sort sort && sort.limit() == 0)) {
            return Relations.createEmpty(relation.getOutput());
        }

        if (relation instanceof Filter filter) {
            return push(filter.input(), concat(List.of(filter.predicate()), conjuncts));
        }
        if (relation instanceof Project project) {
            Relation input =
                    push(project.input(), Substitution.of(project.assignments()).applyAll(conjuncts));
            return Relations.isEmpty(input)
                    ? Relations.createEmpty(project.getOutput())
                    : Relations.createProject(input, project.assignments());
        }
        // These methods remove from conjuncts what they have applied.
        Relation result = switch (relation) {
            case Join join -> pushIntoJoin(simplifyOuterJoin(join, conjuncts), conjuncts);
            case Apply apply -> pushIntoApply(apply, conjuncts);
            case Aggregate aggregate -> pushIntoAggregate(aggregate, conjuncts);
            case SetOperation operation -> pushIntoSetOperation(operation, conjuncts);
            case With with -> pushIntoWith(with, conjuncts);
            default -> Relations.mapInputs(relation, this::rewrite);
        };
        return Relations.createFilter(result, conjuncts);
    }

    private List<Expression> extractPushable(List<Expression> conjuncts, Collection<Column> columns) {
        List<Expression> pushable = extract(conjuncts, conjunct -> isSafeOver(conjunct, columns));
        return concat(pushable, findImplied(conjuncts, columns));
    }

    private List<Expression> findImplied(List<Expression> conjuncts, Collection<Column> columns) {
        return addsImpliedConjuncts ? Predicates.findImplied(conjuncts, term -> isSafeOver(term, columns)) : List.of();
    }

    private static Join simplifyOuterJoin(Join join, List<Expression> conjuncts) {
        if (join.kind() == JoinKind.INNER) {
            return join;
        }
        boolean keepsLeft = !NullPropagation.rejectsNulls(conjuncts, Relations.getOutputSet(join.right()));
        boolean keepsRight = join.kind() == JoinKind.FULL
                && !NullPropagation.rejectsNulls(conjuncts, Relations.getOutputSet(join.left()));
        if (keepsRight) {
            return keepsLeft ? join : new Join(JoinKind.LEFT, join.right(), join.left(), join.condition(), false);
        }
        return new Join(
                keepsLeft ? JoinKind.LEFT : JoinKind.INNER,
                join.left(),
                join.right(),
                join.condition(),
                join.isLateral());
    }

    private Relation pushIntoJoin(Join join, List<Expression> conjuncts) {
        if (join.kind() == JoinKind.FULL) {
            return Relations.mapInputs(join, this::rewrite);
        }
        Set<Column> leftColumns = Relations.getOutputSet(join.left());
        Set<Column> rightColumns = Relations.getOutputSet(join.right());
        Set<Column> columns = Relations.getOutputSet(join);
        List<Expression> condition = new ArrayList<>(splitConjuncts(join.condition()));
        boolean isInner = join.kind() == JoinKind.INNER;
        if (isInner) {
            conjuncts.addAll(0, condition);
            condition.clear();
        }
        // As in PostgreSQL, a lateral subquery sees only the rows that pass, since it may fail on the others.
        List<Expression> guards = join.isLateral()
                ? extract(conjuncts, conjunct -> Predicates.usesOnly(conjunct, leftColumns))
                : List.of();
        Relation left = push(join.left(), concat(guards, extractPushable(conjuncts, leftColumns)));
        Relation right = push(join.right(), extractPushable(isInner ? conjuncts : condition, rightColumns));
        if (Relations.isEmpty(left) || (isInner && Relations.isEmpty(right))) {
            return Relations.createEmpty(join.getOutput());
        }
        if (isInner) {
            condition.addAll(extract(conjuncts, conjunct -> isSafeOver(conjunct, columns)));
            left = pushInferred(left, right, condition);
        }
        right = pushInferred(right, left, condition);
        boolean isLateral =
                join.isLateral() && !Collections.disjoint(Relations.getCorrelatedColumns(right), leftColumns);
        return new Join(join.kind(), left, right, ExpressionFactory.and(condition), isLateral);
    }

    /** Filters target by what is known of the values of source that the conjuncts equate with target's. */
    private Relation pushInferred(Relation target, Relation source, List<Expression> conjuncts) {
        if (!addsImpliedConjuncts || !readsSiteRows(target)) {
            return target;
        }
        List<Expression> inferred = new PredicateInference(catalog).infer(target, source, conjuncts);
        return inferred.isEmpty() ? target : push(target, inferred);
    }

    private boolean readsSiteRows(Relation relation) {
        return Relations.readsSiteTable(relation, catalog)
                || (!siteDerivedNames.isEmpty()
                        && !Collections.disjoint(siteDerivedNames, Relations.getScannedNames(relation)));
    }

    /** The definition needs only the rows that pass the filter of some reference. Each reference keeps its own filter. */
    private Relation pushIntoWith(With with, List<Expression> conjuncts) {
        boolean filtersDefinition = addsImpliedConjuncts && readsSiteRows(with.definition());
        if (filtersDefinition) {
            siteDerivedNames.add(with.name());
        }
        Relation body = push(with.body(), extractPushable(conjuncts, Relations.getOutputSet(with)));
        List<Expression> filters = filtersDefinition
                ? streamReferenceFilters(body, with.name()).distinct().toList()
                : List.of();
        return new With(
                with.name(),
                push(with.definition(), filters.isEmpty() ? List.of() : List.of(ExpressionFactory.or(filters))),
                body);
    }

    /** Returns, for each scan of tableName, a predicate over the stored columns that holds for the rows that it keeps. */
    private static Stream<Expression> streamReferenceFilters(Relation relation, String tableName) {
        Relation input = relation instanceof Filter filter ? filter.input() : relation;
        if (!(input instanceof Scan scan) || !scan.name().equals(tableName)) {
            return Relations.getInputs(relation).stream().flatMap(child -> streamReferenceFilters(child, tableName));
        }
        List<Column> storedColumns = Lists.map(
                scan.columns(),
                column -> new Column(column.storedName(), column.output().type()));
        List<Expression> implied = Predicates.findImplied(
                Relations.streamExpressions(relation).toList(), term -> isSafeOver(term, scan.getOutput()));
        return Stream.of(ExpressionFactory.and(
                Substitution.of(scan.getOutput(), storedColumns).applyAll(implied)));
    }

    private Relation pushIntoApply(Apply apply, List<Expression> conjuncts) {
        Relation input = push(apply.input(), extractPushable(conjuncts, Relations.getOutputSet(apply.input())));
        Expression comparison = apply.comparison();
        if (comparison != null
                && (conjuncts.contains(apply.output()) || isTwoValued(comparison, input, apply.subquery()))) {
            Relation matches = rewrite(new Filter(apply.subquery(), comparison));
            return new Apply(input, ApplyKind.EXISTS, pushIntoCorrelated(matches, input), null, apply.output());
        }
        return new Apply(
                input, apply.kind(), pushIntoCorrelated(rewrite(apply.subquery()), input), comparison, apply.output());
    }

    private boolean isTwoValued(Expression comparison, Relation input, Relation subquery) {
        return Nullability.of(new Join(JoinKind.INNER, input, subquery, ExpressionFactory.TRUE, true), catalog)
                .isNeverNull(comparison);
    }

    /** Applies what is known of the rows of outer to the input of the subquery's correlated equalities. */
    private Relation pushIntoCorrelated(Relation subquery, Relation outer) {
        return switch (subquery) {
            case Filter filter -> {
                List<Expression> conjuncts = splitConjuncts(filter.predicate());
                Relation input = pushInferred(filter.input(), outer, conjuncts);
                yield input.equals(filter.input()) ? filter : push(input, conjuncts);
            }
            case Project _, Aggregate _, Sort _ ->
                Relations.mapInputs(subquery, input -> pushIntoCorrelated(input, outer));
            default -> subquery;
        };
    }

    private Relation pushIntoAggregate(Aggregate aggregate, List<Expression> conjuncts) {
        // The empty grouping set has a row even if no input row passes.
        List<Expression> pushed = List.of();
        if (aggregate.groupingSets().stream().noneMatch(List::isEmpty)) {
            List<Assignment> keys = Relations.getCommonKeys(aggregate).stream()
                    .filter(key -> Predicates.hasExactEquality(key.output().type()))
                    .toList();
            pushed = Substitution.of(keys).applyAll(extractPushable(conjuncts, Lists.map(keys, Assignment::output)));
        }
        return new Aggregate(
                push(aggregate.input(), pushed), aggregate.keys(), aggregate.groupingSets(), aggregate.calls());
    }

    private Relation pushIntoSetOperation(SetOperation operation, List<Expression> conjuncts) {
        boolean isConcatenation = operation.kind() == SetKind.UNION && operation.isAll();
        List<Expression> pushed = extractPushable(
                conjuncts,
                Lists.filter(
                        operation.output(), column -> isConcatenation || Predicates.hasExactEquality(column.type())));
        return Relations.mapInputs(operation, input -> {
            List<Column> columns = input.getOutput();
            return Relations.createProject(
                    push(input, Substitution.of(operation.output(), columns).applyAll(pushed)),
                    Relations.toIdentity(columns));
        });
    }
}
