package dev.carpool.sql.bind;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.TotalCalls;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a reader's expressions away from the rows that a granted view, or a site limit, hides from it. Any rewrite or
 * shared transfer may evaluate an expression on more rows than it needs, and a failure would reveal them. A barrier is a
 * limit that no result reaches, which no rewrite crosses. It stays only if something above it may fail.
 *
 * <p>A view's filter may be a join that runs after the reader's expressions, so only {@link TotalCalls} pass it. A site limit
 * selects the sites before any row is read.
 */
final class SecurityBarriers {
    /** Like the limit of {@link OptimizationFences}, no query can have these. */
    private static final long SITE_BARRIER_LIMIT = (1L << 60) + 2;

    static final long VIEW_BARRIER_LIMIT = (1L << 60) + 3;

    private static final Set<String> INFALLIBLE_AGGREGATES =
            Set.of("count", "min", "max", "bool_and", "bool_or", "grouping");
    /** A sum has 38 digits, which fewer than 10^20 such values cannot exceed. */
    private static final int MAX_SUMMED_PRECISION = 18;

    private SecurityBarriers() {}

    static Plan addSiteBarrier(Plan plan) {
        return plan.mapRelation(relation -> new Sort(relation, plan.order(), SITE_BARRIER_LIMIT, 0));
    }

    static Plan addViewBarrier(Plan plan) {
        return plan.mapRelation(relation -> new Sort(relation, plan.order(), VIEW_BARRIER_LIMIT, 0));
    }

    static Relation removeNeedlessBarriers(Relation root) {
        if (Relations.streamNodes(root).noneMatch(SecurityBarriers::isBarrier)) {
            return root;
        }
        // The select list and the order of a grouped query see only its groups.
        Relation grouped = root;
        while (!isBarrier(grouped) && (grouped instanceof Relation.Project || grouped instanceof Sort)) {
            grouped = Relations.getInputs(grouped).getFirst();
        }
        Relation checked = grouped instanceof Relation.Aggregate ? grouped : root;
        Set<Expression.Column> totals = Relations.streamNodes(root)
                .flatMap(node ->
                        node instanceof Relation.Aggregate aggregate ? aggregate.calls().stream() : Stream.empty())
                .map(AggregateCall::output)
                .collect(Collectors.toSet());
        return rewrite(root, List.of(), barrier -> {
            Predicate<Expression> mayPass = createPassTest(barrier);
            return countFallible(checked, totals, mayPass) > countFallible(barrier.input(), totals, mayPass);
        });
    }

    private static boolean isBarrier(Relation relation) {
        return relation instanceof Sort sort
                && (sort.limit() == SITE_BARRIER_LIMIT || sort.limit() == VIEW_BARRIER_LIMIT);
    }

    /** A rewrite replaces a view's column by its definition, so the reader's use of a column counts as that expression. */
    private static Predicate<Expression> createPassTest(Sort barrier) {
        if (barrier.limit() == SITE_BARRIER_LIMIT) {
            return value -> !Expressions.canFail(value);
        }
        Set<Expression.Column> partialColumns = findPartialColumns(barrier.input());
        return value -> isTotal(value, partialColumns);
    }

    /** Returns the output columns whose definitions are not total. */
    private static Set<Expression.Column> findPartialColumns(Relation relation) {
        Set<Expression.Column> inherited = Relations.getInputs(relation).stream()
                .flatMap(input -> findPartialColumns(input).stream())
                .collect(Collectors.toSet());
        return switch (relation) {
            case Relation.Project project -> findPartialOutputs(project.assignments(), inherited);
            case Relation.Aggregate aggregate -> findPartialOutputs(aggregate.keys(), inherited);
            case Relation.SetOperation _, Relation.With _, Relation.Recursive _ ->
                inherited.isEmpty() ? inherited : Set.copyOf(relation.getOutput());
            default -> inherited;
        };
    }

    private static Set<Expression.Column> findPartialOutputs(
            List<Relation.Assignment> assignments, Set<Expression.Column> partialInputs) {
        return assignments.stream()
                .filter(assignment -> !isTotal(assignment.value(), partialInputs))
                .map(Relation.Assignment::output)
                .collect(Collectors.toSet());
    }

    private static boolean isTotal(Expression value, Set<Expression.Column> partialColumns) {
        return TotalCalls.isTotal(value) && !Predicates.usesAny(value, partialColumns);
    }

    /** A barrier that stays gets a copy of the conjuncts above it that cannot fail, so they still select its dates and sites. */
    private static Relation rewrite(Relation relation, List<Expression> conjuncts, Predicate<Sort> isNeeded) {
        List<Expression> inputConjuncts = switch (relation) {
            case Relation.Filter filter -> Predicates.concat(conjuncts, Predicates.splitConjuncts(filter.predicate()));
            case Relation.Join join when join.kind() == Relation.JoinKind.INNER && !join.isLateral() -> conjuncts;
            default -> List.of();
        };
        Relation result = Relations.mapInputs(relation, input -> rewrite(input, inputConjuncts, isNeeded));
        if (!isBarrier(relation) || !(result instanceof Sort barrier)) {
            return result;
        }
        if (!isNeeded.test((Sort) relation)) {
            return barrier.input();
        }
        List<Expression> safe = conjuncts.stream()
                .filter(conjunct -> Predicates.usesOnly(conjunct, barrier.getOutput()))
                .filter(createPassTest(barrier))
                .toList();
        return new Sort(Relations.createFilter(barrier.input(), safe), barrier.keys(), barrier.limit(), 0);
    }

    private static long countFallible(Relation relation, Set<Expression.Column> totals, Predicate<Expression> mayPass) {
        return Relations.streamNodes(relation)
                .filter(node -> canFail(node, totals, mayPass))
                .count();
    }

    /** An expression of nothing but the results of aggregates is evaluated only once these are complete. */
    private static boolean canFail(Relation node, Set<Expression.Column> totals, Predicate<Expression> mayPass) {
        return switch (node) {
            case Relation.TableFunction _, Relation.Recursive _ -> true;
            case Relation.Apply apply when apply.kind() == Relation.ApplyKind.SCALAR -> true;
            case Relation.Aggregate aggregate
            when !aggregate.calls().stream().allMatch(SecurityBarriers::isInfallible) -> true;
            default ->
                Relations.streamExpressions(node)
                        .anyMatch(value -> !mayPass.test(value)
                                && !(Predicates.usesOnly(value, totals) && Predicates.usesAny(value, totals)));
        };
    }

    private static boolean isInfallible(AggregateCall call) {
        if (!call.name().equals("sum")) {
            return INFALLIBLE_AGGREGATES.contains(call.name());
        }
        SqlType type = call.arguments().getFirst().type();
        return type.kind() == SqlType.Kind.NUMERIC
                ? type.precision() > 0 && type.precision() <= MAX_SUMMED_PRECISION
                : type.isExactNumber();
    }
}
