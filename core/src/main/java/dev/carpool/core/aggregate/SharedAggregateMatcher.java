package dev.carpool.core.aggregate;

import dev.carpool.core.aggregate.Rollup.Term;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides whether a target aggregate can be computed from the rows of a shared aggregate, and how. */
final class SharedAggregateMatcher {
    private final AggregateDefinition sharedAggregate;
    private final AggregateDefinition target;
    private final Catalog catalog;

    SharedAggregateMatcher(AggregateDefinition sharedAggregate, AggregateDefinition target, Catalog catalog) {
        this.sharedAggregate = sharedAggregate;
        this.target = target;
        this.catalog = catalog;
    }

    Optional<Rollup> match() {
        if (!sharedAggregate.source().equals(target.source())
                || !areImplied(sharedAggregate.predicate(), target.predicate())) {
            return Optional.empty();
        }
        List<Expression> keys = rewriteAll(target.keys(), List.of());
        List<Expression> predicate = keys == null ? null : rewriteAll(target.predicate(), sharedAggregate.predicate());
        if (keys == null || predicate == null) {
            return Optional.empty();
        }
        List<Term> terms = new ArrayList<>();
        for (Measure measure : target.measures()) {
            Term term = matchMeasure(measure);
            if (term == null) {
                return Optional.empty();
            }
            terms.add(term);
        }
        return Optional.of(new Rollup(target, predicate, keys, AggregateRows.ROW_COUNT, terms));
    }

    /** An identical stored measure is preferred, since it needs neither the keys nor the site. */
    private @Nullable Term matchMeasure(Measure measure) {
        int identicalIndex = sharedAggregate.measures().indexOf(measure);
        if (identicalIndex >= 0 && (measure.kind() != Measure.Kind.COUNT_DISTINCT || areDistinctCountsAdditive())) {
            return new Term(
                    measure.kind(),
                    AggregateRows.getMeasureColumn(sharedAggregate, identicalIndex),
                    List.of(),
                    List.of());
        }
        for (int index = 0; index < sharedAggregate.measures().size(); index++) {
            Measure stored = sharedAggregate.measures().get(index);
            if (stored.kind() != measure.kind()
                    || !stored.filter().stream()
                            .allMatch(conjunct -> measure.filter().contains(conjunct)
                                    || target.predicate().contains(conjunct))
                    || (measure.kind() == Measure.Kind.COUNT_DISTINCT && !areDistinctCountsAdditive())) {
                continue;
            }
            List<Expression> factors = findFactors(measure, stored);
            List<Expression> filter = factors == null ? null : rewriteAll(measure.filter(), stored.filter());
            if (factors != null && filter != null) {
                return new Term(
                        measure.kind(), AggregateRows.getMeasureColumn(sharedAggregate, index), factors, filter);
            }
        }
        List<Expression> arguments = rewriteAll(measure.arguments(), List.of());
        List<Expression> filter = rewriteAll(measure.filter(), sharedAggregate.predicate());
        return arguments == null || filter == null ? null : new Term(measure.kind(), null, arguments, filter);
    }

    /** Returns no factor for equal arguments, and {@code b} for SUM(a * b) from SUM(a) when the keys determine b. */
    private @Nullable List<Expression> findFactors(Measure measure, Measure stored) {
        if (measure.arguments().equals(stored.arguments())) {
            return List.of();
        }
        if (measure.kind() == Measure.Kind.SUM
                && measure.arguments().getFirst() instanceof Call product
                && product.name().equals("*")) {
            int index = product.arguments().indexOf(stored.arguments().getFirst());
            if (index >= 0 && product.arguments().get(1 - index).type().isExactNumber()) {
                return rewriteAll(List.of(product.arguments().get(1 - index)), List.of());
            }
        }
        return null;
    }

    /** Distinct counts add only if no counted value can occur in two of the aggregate rows that merge. */
    private boolean areDistinctCountsAdditive() {
        return sharedAggregate.keys().stream()
                .allMatch(key -> key.equals(AggregateRows.SITE)
                        || sharedAggregate.determinedKeys().contains(key)
                        || target.keys().contains(key)
                        || target.predicate().contains(key)
                        || target.predicate().stream().anyMatch(conjunct -> isEqualityWithLiteral(conjunct, key)));
    }

    private static boolean isEqualityWithLiteral(Expression conjunct, Expression key) {
        return !key.type().hasDistinctEqualValues()
                && conjunct instanceof Call call
                && call.name().equals("=")
                && call.arguments().contains(key)
                && call.arguments().stream().anyMatch(Expression.Literal.class::isInstance);
    }

    private static boolean areImplied(List<Expression> conclusions, List<Expression> premises) {
        return conclusions.stream().allMatch(conclusion -> isImplied(conclusion, premises));
    }

    private static boolean isImplied(Expression conclusion, List<Expression> premises) {
        if (premises.contains(conclusion)) {
            return true;
        }
        return conclusion instanceof Call call
                && switch (call.name()) {
                    case "or" -> call.arguments().stream().anyMatch(argument -> isImplied(argument, premises));
                    case "and" -> areImplied(call.arguments(), premises);
                    default -> false;
                };
    }

    /** Rewrites the expressions that are not in {@code skipped} over the aggregate rows; null if one cannot be computed. */
    private @Nullable List<Expression> rewriteAll(List<Expression> expressions, List<Expression> skipped) {
        List<Expression> result = new ArrayList<>();
        for (Expression expression : expressions) {
            if (!skipped.contains(expression)) {
                if (!isComputable(expression, sharedAggregate.keys(), catalog)) {
                    return null;
                }
                result.add(rewrite(expression));
            }
        }
        return result;
    }

    static boolean isComputable(Expression expression, Collection<Expression> keys, Catalog catalog) {
        if (keys.contains(expression)) {
            return true;
        }
        if (expression instanceof Column) {
            return expression.equals(AggregateRows.SITE);
        }
        if (expression instanceof Lookup lookup
                && !catalog.getTable(lookup.table()).isReference()) {
            return false;
        }
        return expression.getChildren().stream().allMatch(child -> isComputable(child, keys, catalog));
    }

    private Expression rewrite(Expression expression) {
        int index = sharedAggregate.keys().indexOf(expression);
        return index >= 0 ? AggregateRows.getKeyColumn(sharedAggregate, index) : expression.mapChildren(this::rewrite);
    }
}
