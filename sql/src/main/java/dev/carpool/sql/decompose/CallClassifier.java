package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.Nullability;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link CallStrategy} of each call of an aggregate.
 *
 * @param siteRows the aggregate's input, if the sites can compute it
 */
record CallClassifier(Aggregate aggregate, @Nullable SiteRows siteRows, Catalog catalog) {
    private static final Set<String> IDEMPOTENT_FUNCTIONS = Set.of(
            "min", "max", "arg_min", "arg_max", "any_value", "bool_and", "bool_or", "bit_and", "bit_or", "grouping");

    CallStrategy classify(AggregateCall call) {
        List<Expression> arguments = call.arguments();
        if (call.name().equals("min") || call.name().equals("max")) {
            return CallStrategy.MEASURE;
        }
        if (ignoresDuplicates(call)) {
            return findSiteDistinctCount(call).isPresent()
                    ? CallStrategy.SITE_DISTINCT_COUNT
                    : CallStrategy.DISTINCT_VALUES;
        }
        return switch (call.name()) {
            case "count" -> CallStrategy.MEASURE;
            case "$addends" -> CallStrategy.WEIGHTED_SUM;
            case "sum" -> {
                SqlType type = arguments.getFirst().type();
                if (type.isExactNumber()) {
                    yield CallStrategy.MEASURE;
                }
                yield type.equals(SqlType.DOUBLE) ? CallStrategy.WEIGHTED_SUM : CallStrategy.EXPANDED_ROWS;
            }
            case "percentile_disc", "percentile_cont" ->
                arguments.getFirst() instanceof Literal
                                && (call.name().equals("percentile_disc")
                                        || call.output().type().equals(SqlType.DOUBLE))
                        ? CallStrategy.WEIGHTED_PERCENTILE
                        : CallStrategy.EXPANDED_ROWS;
            default -> CallStrategy.EXPANDED_ROWS;
        };
    }

    /** Matches a distinct count that no two sites contribute the same value to, within one group. */
    Optional<Measure> findSiteDistinctCount(AggregateCall original) {
        SiteRows rows = siteRows;
        if (rows == null || !original.name().equals("count") || !original.isDistinct()) {
            return Optional.empty();
        }
        AggregateCall call = moveCaseToFilter(original);
        List<Expression> keys = Relations.getValues(aggregate.keys());
        Nullability nullability = rows.getNullability(catalog).assume(getConjuncts(call));
        List<Expression> integers = call.arguments().size() == 1
                ? Concatenations.findSeparatedIntegers(call.arguments().getFirst())
                : List.of();
        List<Expression> counted = !integers.isEmpty() && integers.stream().allMatch(nullability::isNeverNull)
                ? integers
                : call.arguments();
        List<Expression> arguments =
                counted.stream().filter(argument -> !rows.isSiteId(argument)).toList();
        boolean isOneSite = Predicates.findEqualities(rows.conjuncts()).stream()
                .anyMatch(equality -> rows.isSiteId(equality.left()) && equality.right() instanceof Literal);
        boolean isPerSite =
                isOneSite || arguments.size() < counted.size() || keys.stream().anyMatch(rows::isSiteId);
        // A row argument counts even if it contains a NULL, unlike the measure's tuples.
        boolean countsNulls = call.arguments().size() > 1 && !arguments.stream().allMatch(nullability::isNeverNull);
        boolean isSafe =
                Stream.concat(keys.stream(), Relations.streamOperands(call)).allMatch(rows::isSafe);
        // The residual would merge the aggregate rows of 0 and -0, which can count the same value.
        boolean splitsGroups = keys.stream().anyMatch(key -> key.type().hasDistinctEqualValues());
        return isPerSite && isSafe && !splitsGroups && !countsNulls && !arguments.isEmpty()
                ? Optional.of(new Measure(Measure.Kind.COUNT_DISTINCT, arguments, getConjuncts(call)))
                : Optional.empty();
    }

    static boolean ignoresDuplicates(AggregateCall call) {
        return call.isDistinct() || IDEMPOTENT_FUNCTIONS.contains(call.name());
    }

    static List<Expression> getConjuncts(AggregateCall call) {
        return Predicates.splitConjuncts(Stream.ofNullable(call.filter()).toList());
    }

    /** Rewrites {@code count(DISTINCT CASE WHEN c THEN x END)} with a FILTER clause. */
    static AggregateCall moveCaseToFilter(AggregateCall call) {
        if (!call.name().equals("count")
                || call.arguments().size() != 1
                || Expressions.canFail(call.arguments().getFirst())) {
            return call;
        }
        CaseBranch branch = CaseBranch.findOnlyNonNull(call.arguments().getFirst());
        return branch.conjuncts().isEmpty()
                ? call
                : new AggregateCall(
                        call.output(),
                        call.name(),
                        List.of(branch.result()),
                        call.isDistinct(),
                        ExpressionFactory.and(Predicates.concat(branch.conjuncts(), getConjuncts(call))),
                        List.of());
    }
}
