package dev.carpool.sql.decompose;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateBound;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.rewrite.Predicates;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The conjuncts of a fragment, divided into the parts that {@link Fragment} describes. */
record FragmentFilter(
        List<Expression> predicate, List<Expression> siteFilter, IntRanges dates, List<Expression> dateFilter) {
    /**
     * Divides conjuncts over the columns of a source.
     *
     * @param optionalConjuncts conjuncts that may narrow the sites and dates, but need not hold for the result
     */
    static FragmentFilter of(
            List<Expression> conjuncts,
            List<Expression> optionalConjuncts,
            @Nullable ColumnSchema date,
            Catalog catalog) {
        List<Expression> predicate = new ArrayList<>(conjuncts);
        List<Expression> bounds = Predicates.extract(
                predicate, conjunct -> DateBound.fromConjunct(conjunct).isPresent());
        List<Expression> all = Predicates.concat(predicate, optionalConjuncts);
        Predicate<Expression> isSiteTerm = term -> Predicates.dependsOnlyOn(term, AggregateRows.SITE, catalog);
        List<Expression> siteFilter = Predicates.findImplied(all, isSiteTerm);
        predicate.removeIf(isSiteTerm);
        if (date == null) {
            return new FragmentFilter(predicate, siteFilter, IntRanges.ALL, List.of());
        }
        Column dateColumn = new Column(date.name(), date.type());
        DatePredicateSolver ranges = new DatePredicateSolver(date);
        Predicate<Expression> isRange = term -> ranges.findDates(term).isPresent();
        IntRanges dates = ranges.findDates(ExpressionFactory.and(Predicates.findImplied(all, isRange)))
                .orElseThrow()
                .subtract(bounds.isEmpty() ? IntRanges.EMPTY : DateRanges.getNullDates(date));
        predicate.removeIf(isRange);
        if (predicate.stream().noneMatch(conjunct -> isCalendarJoin(conjunct, dateColumn, catalog))) {
            return new FragmentFilter(predicate, siteFilter, dates, bounds);
        }
        Predicate<Expression> isDateTerm = term -> Predicates.dependsOnlyOn(term, dateColumn, catalog);
        List<Expression> dateFilter = Predicates.findImplied(all, isDateTerm).stream()
                .filter(isRange.or(isSiteTerm).negate())
                .toList();
        predicate.removeIf(isDateTerm);
        return new FragmentFilter(predicate, siteFilter, dates, Predicates.concat(dateFilter, bounds));
    }

    private static boolean isCalendarJoin(Expression conjunct, Column dateColumn, Catalog catalog) {
        return conjunct.isCall("is_not_null")
                && conjunct.getChildren().getFirst() instanceof Lookup lookup
                && lookup.key().equals(List.of(dateColumn))
                && catalog.getTable(lookup.table()).isReference();
    }
}
