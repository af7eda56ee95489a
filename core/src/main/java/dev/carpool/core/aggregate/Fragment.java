package dev.carpool.core.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import java.util.List;

/**
 * The part of a query that reads site tables. It becomes a {@link Slice} once its filters are evaluated on the
 * reference tables of a snapshot.
 *
 * @param siteFilter conjuncts over {@link AggregateRows#SITE} and reference tables only
 * @param dates the range given by constant bounds on the source table's date column
 * @param dateFilter conjuncts over the date column and reference tables only. If any is not a {@link DateBound}, then
 *     one of them rejects every date
 *     that is not a key of a reference table that it looks up directly by the date column.
 */
public record Fragment(
        AggregateDefinition definition, List<Expression> siteFilter, IntRanges dates, List<Expression> dateFilter) {
    public Fragment {
        siteFilter = Expressions.toCanonicalList(siteFilter);
        dateFilter = Expressions.toCanonicalList(dateFilter);
    }

    public Fragment withDefinition(AggregateDefinition newDefinition) {
        return new Fragment(newDefinition, siteFilter, dates, dateFilter);
    }

    public Fragment withDates(IntRanges newDates) {
        return new Fragment(definition, siteFilter, newDates, dateFilter);
    }
}
