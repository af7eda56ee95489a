package dev.carpool.planner.share;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import java.util.List;
import java.util.Set;

/**
 * What a cover must keep to serve a fragment, whatever the constants in the fragment's filters. Thousands of distinct
 * fragments have a few hundred access patterns, so the search compares those and not fragments.
 *
 * @param attributes the expressions that the fragment groups or filters by, other than those of its candidate group
 * @param measures without filters, which became attributes
 */
record AccessPattern(CandidateGroup candidateGroup, Set<Expression> attributes, Set<Measure> measures) {
    /**
     * The fragments that can share a widened cover.
     *
     * @param predicate the conjuncts that a distinct count cannot apply after aggregation
     * @param keys the keys that a distinct count cannot add across
     * @param nonAdditiveKinds keeps measures that signed deltas cannot maintain out of additive covers
     */
    record CandidateGroup(
            Source source, List<Expression> predicate, List<Expression> keys, Set<Measure.Kind> nonAdditiveKinds) {
        boolean hasDistinctCount() {
            return nonAdditiveKinds.contains(Measure.Kind.COUNT_DISTINCT);
        }
    }
}
