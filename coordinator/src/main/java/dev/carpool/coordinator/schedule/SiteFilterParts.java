package dev.carpool.coordinator.schedule;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.FragmentFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A site filter as an intersection of parts. Conjuncts recur far more often than their combinations, so a hub evaluates
 * each by itself, and a list of site ids needs no hub.
 *
 * @param listedSites the sites that pass the comparisons of the site column with literals
 * @param filters what a hub must evaluate
 */
record SiteFilterParts(IntRanges listedSites, List<FragmentFilter> filters) {
    private static final Pattern SITE_ID = Pattern.compile("[0-9]{1,9}");

    /** A filter that can fail stays whole, since one conjunct may keep another from the sites at which it would fail. */
    static SiteFilterParts splitFilter(List<Expression> conjuncts) {
        IntRanges listedSites = IntRanges.ALL;
        List<FragmentFilter> filters = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (Expressions.canFail(conjunct)) {
                return new SiteFilterParts(
                        IntRanges.ALL, List.of(new FragmentFilter(FragmentFilter.Domain.SITES, conjuncts)));
            }
            Optional<IntRanges> sites = findListedSites(conjunct);
            if (sites.isPresent()) {
                listedSites = listedSites.intersect(sites.get());
            } else {
                filters.add(new FragmentFilter(FragmentFilter.Domain.SITES, List.of(conjunct)));
            }
        }
        return new SiteFilterParts(listedSites, filters);
    }

    private static Optional<IntRanges> findListedSites(Expression conjunct) {
        List<Expression> operands = conjunct.getChildren();
        if (conjunct.isCall("not")) {
            return findListedSites(operands.getFirst()).map(IntRanges.ALL::subtract);
        }
        if (!(conjunct.isCall("=") || conjunct.isCall("in"))
                || !operands.getFirst().equals(AggregateRows.SITE)) {
            return Optional.empty();
        }
        int[] siteIds = new int[operands.size() - 1];
        for (int index = 0; index < siteIds.length; index++) {
            if (!(operands.get(index + 1) instanceof Expression.Literal literal)
                    || !literal.type().isInteger()
                    || literal.text() == null
                    || !SITE_ID.matcher(literal.text()).matches()) {
                return Optional.empty();
            }
            siteIds[index] = Integer.parseInt(literal.text());
        }
        return Optional.of(IntRanges.of(siteIds));
    }
}
