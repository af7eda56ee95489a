package dev.carpool.core.query;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Conditions;
import dev.carpool.core.expression.Expression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An optional first round of a query. Its key query finds the values of a key that can affect the answer, and some
 * fragments then read only the rows with these values. Both rounds must read the same snapshot version.
 *
 * @param fragmentIndexes the fragments to restrict; they have the same source table
 * @param key an expression over that table
 * @param isDateColumn whether key is the date column of that table
 * @param keyQuery the fragments and the residual from which {@link #createKeyQuery} makes the query to run
 */
public record Reduction(
        Basis basis, List<Integer> fragmentIndexes, Expression key, boolean isDateColumn, CompiledQuery keyQuery) {
    /** Why the other values of the key cannot affect the answer. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@")
    public sealed interface Basis {}

    /**
     * Their groups are not among the first {@code rowCount}.
     *
     * @param siteRowCount the number of best groups that each site reports
     */
    public record TopN(long rowCount, long siteRowCount, boolean isDescending) implements Basis {}

    /**
     * They have no match in the other input of a join or subquery.
     *
     * @param hasResidualFilter whether that input drops rows outside its fragments, as HAVING and LIMIT do
     * @param findsDates whether the key query finds the dates of the matching rows, from the restricted table's own join
     *     keys by date. Unlike a list of keys, dates select from the aggregates that other queries share.
     */
    public record SemiJoin(boolean hasResidualFilter, boolean findsDates) implements Basis {}

    /** Returns whether the key query reports ranges of integers: the key's values, or days since 1970-01-01. */
    public boolean hasRanges() {
        return isDateColumn || key.type().isInteger();
    }

    /**
     * Returns the query whose rows {@link KeySet#parse} reads. That of a top N reads each site in one of two ways: a derived
     * source ranks the site's groups, which saves bytes, and plain fragments sum all of them, which saves a hub's CPU time.
     *
     * @param rankedSites the sites that a top N ranks, or {@link IntRanges#ALL}
     */
    public CompiledQuery createKeyQuery(IntRanges rankedSites) {
        if (basis instanceof SemiJoin) {
            return keyQuery;
        }
        if (rankedSites.isEmpty() || rankedSites.equals(IntRanges.ALL)) {
            // Only the plain fragments have timestamp bounds.
            return keyQuery.withoutTimestampBounds(_ -> !rankedSites.isEmpty())
                    .mapAllFragments(fragment -> isRanking(fragment) == rankedSites.isEmpty()
                            ? fragment.withDates(IntRanges.EMPTY)
                            : fragment);
        }
        Expression isRanked = Conditions.createIn(
                AggregateRows.SITE,
                rankedSites.stream()
                        .mapToObj(siteId -> new Expression.Literal(Integer.toString(siteId), AggregateRows.SITE.type()))
                        .toList());
        Expression isSummed = Conditions.createCall("not", "(NOT {0})", List.of(isRanked));
        return keyQuery.mapAllFragments(fragment -> new Fragment(
                fragment.definition(),
                append(fragment.siteFilter(), Optional.of(isRanking(fragment) ? isRanked : isSummed)),
                fragment.dates(),
                fragment.dateFilter()));
    }

    /** Returns whether a fragment of a top N's key query has each site's best groups. */
    public static boolean isRanking(Fragment fragment) {
        return fragment.definition().source() instanceof Source.Derived;
    }

    /**
     * Returns the query with its fragments restricted to the keys, and without further reductions of those fragments, except
     * for the other end of a range of dates.
     *
     * @param maxListSize more keys than this are not listed one by one
     */
    public CompiledQuery restrictQuery(CompiledQuery query, KeySet keys, int maxListSize) {
        List<Fragment> fragments = new ArrayList<>(query.fragments());
        fragmentIndexes.forEach(
                index -> fragments.set(index, restrictFragment(fragments.get(index), keys, maxListSize)));
        return query.withFragments(
                fragments,
                query.reductions().stream()
                        .filter(other -> Collections.disjoint(other.fragmentIndexes, fragmentIndexes)
                                || (boundsDates() && other.boundsDates() && !other.equals(this)))
                        .toList());
    }

    /** Returns the query with its other reductions. */
    public CompiledQuery removeFrom(CompiledQuery query) {
        return query.withFragments(
                query.fragments(),
                query.reductions().stream().filter(other -> !other.equals(this)).toList());
    }

    private boolean boundsDates() {
        return isDateColumn && basis instanceof SemiJoin semiJoin && !semiJoin.findsDates();
    }

    private Fragment restrictFragment(Fragment fragment, KeySet keys, int maxListSize) {
        AggregateDefinition definition = fragment.definition();
        if (!keys.isComplete()) {
            return fragment;
        }
        if (isDateColumn || keys.isEmpty()) {
            return new Fragment(
                    definition,
                    fragment.siteFilter(),
                    fragment.dates().intersect(keys.toDates()),
                    fragment.dateFilter());
        }
        if (key.equals(AggregateRows.SITE)) {
            return new Fragment(
                    definition,
                    append(fragment.siteFilter(), keys.toConjunct(key, Integer.MAX_VALUE)),
                    fragment.dates(),
                    fragment.dateFilter());
        }
        return new Fragment(
                new AggregateDefinition(
                        definition.source(),
                        append(definition.predicate(), keys.toConjunct(key, maxListSize)),
                        definition.keys(),
                        definition.measures()),
                fragment.siteFilter(),
                fragment.dates(),
                fragment.dateFilter());
    }

    private static List<Expression> append(List<Expression> conjuncts, Optional<Expression> conjunct) {
        return Stream.concat(conjuncts.stream(), conjunct.stream()).toList();
    }
}
