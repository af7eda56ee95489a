package dev.carpool.planner.share;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.DefinitionCache;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the hubs are believed to hold or to be fetching. It only guides the choice of shared aggregates: each hub
 * subtracts what it really holds.
 */
final class RetainedIndex {
    /** For how many reports a planned shared aggregate is assumed to be in flight, unless it completes earlier. */
    private static final int IN_FLIGHT_REPORT_COUNT = 600;

    /** For how many reports a completed shared aggregate is kept, since a report may be older than the completion. */
    private static final int COMPLETED_REPORT_COUNT = 4;

    /** The index is built anew once it has this many emptied aggregates, or this many buckets without an aggregate. */
    private static final int MAX_UNUSED_COUNT = 100_000;

    private final Catalog catalog;
    private final CostModel costModel;
    private final Map<AggregateDefinition, RetainedAggregate> aggregates = new HashMap<>();

    /** Buckets only grow, so that a fragment's definition is compared with each aggregate once. */
    private final Map<BucketKey, List<RetainedAggregate>> buckets = new HashMap<>();

    private final DefinitionCache<Matches> matches = new DefinitionCache<>(Matches::new);
    private final Map<Slice, Integer> remainingReportCounts = new LinkedHashMap<>();
    private final Set<Source> sourcesWithViolation = new HashSet<>();

    private List<Slice> reported = List.of();
    private boolean isOutdated;

    /** An aggregate is in the bucket of one of its conjuncts, or in the one without a conjunct. */
    private record BucketKey(Source source, List<Expression> conjunct) {}

    RetainedIndex(Catalog catalog, CostModel costModel) {
        this.catalog = catalog;
        this.costModel = costModel;
    }

    /** Records a shared aggregate that has been planned, and returns the bytes that it adds. */
    double add(Slice sharedAggregate) {
        RetainedAggregate aggregate = getAggregate(sharedAggregate.definition());
        double bytes = aggregate
                .getMissing(sharedAggregate.sites(), sharedAggregate.dates())
                .bytes();
        if (bytes > 0) {
            aggregate.add(sharedAggregate.sites(), sharedAggregate.dates());
            aggregate.inFlightDates = aggregate.inFlightDates.union(sharedAggregate.dates());
            remainingReportCounts.put(sharedAggregate, IN_FLIGHT_REPORT_COUNT);
        }
        return bytes;
    }

    void complete(Slice sharedAggregate) {
        if (remainingReportCounts.replace(sharedAggregate, COMPLETED_REPORT_COUNT) != null) {
            RetainedAggregate aggregate = getAggregate(sharedAggregate.definition());
            aggregate.inFlightDates = aggregate.inFlightDates.subtract(sharedAggregate.dates());
        }
    }

    /** Returns the number of shared aggregates that are assumed to be in flight. */
    int getPlannedCount() {
        return remainingReportCounts.size();
    }

    /** Forgets the shared aggregates that were planned after the first plannedCount. */
    void truncatePlanned(int plannedCount) {
        remainingReportCounts.keySet().stream().skip(plannedCount).toList().forEach(this::removePlanned);
    }

    void removePlanned(Slice sharedAggregate) {
        isOutdated |= remainingReportCounts.remove(sharedAggregate) != null;
    }

    void replace(List<Slice> retained) {
        reported = retained;
        remainingReportCounts.replaceAll((_, count) -> count - 1);
        remainingReportCounts.values().removeIf(count -> count < 0);
        isOutdated = true;
    }

    /** Ignores the shared aggregates of a source that rely on determined keys, from now on. */
    void rejectDeterminedKeys(Source source) {
        isOutdated |= sourcesWithViolation.add(source);
    }

    /** Applies the reports and removals since the last call. */
    void refresh() {
        if (buckets.size() > aggregates.size() + MAX_UNUSED_COUNT
                || aggregates.size() > reported.size() + remainingReportCounts.size() + MAX_UNUSED_COUNT / 10) {
            aggregates.clear();
            buckets.clear();
            matches.clear();
            isOutdated = true;
        }
        if (isOutdated) {
            isOutdated = false;
            aggregates.values().forEach(RetainedAggregate::clear);
            Stream.concat(reported.stream(), remainingReportCounts.keySet().stream())
                    .filter(slice -> slice.definition().determinedKeys().isEmpty()
                            || !sourcesWithViolation.contains(slice.definition().source()))
                    .forEach(slice -> getAggregate(slice.definition()).add(slice.sites(), slice.dates()));
            reported.forEach(
                    slice -> getAggregate(slice.definition()).reportedSlices.add(slice));
            remainingReportCounts.forEach((slice, count) -> {
                if (count > COMPLETED_REPORT_COUNT) {
                    RetainedAggregate aggregate = getAggregate(slice.definition());
                    aggregate.inFlightDates = aggregate.inFlightDates.union(slice.dates());
                }
            });
        }
    }

    /** Returns the aggregates that can compute a definition, whatever sites and dates they have. */
    List<RetainedAggregate> findCovering(AggregateDefinition fragment) {
        return matches.get(fragment).getAggregates();
    }

    private RetainedAggregate getAggregate(AggregateDefinition definition) {
        return aggregates.computeIfAbsent(definition, _ -> {
            RetainedAggregate aggregate = new RetainedAggregate(definition, costModel);
            // The conjunct with the fewest aggregates is the most selective index key.
            definition.predicate().stream()
                    .map(conjunct -> getBucket(definition.source(), List.of(conjunct)))
                    .min(Comparator.comparingInt(List::size))
                    .orElseGet(() -> getBucket(definition.source(), List.of()))
                    .add(aggregate);
            return aggregate;
        });
    }

    private List<RetainedAggregate> getBucket(Source source, List<Expression> conjunct) {
        return buckets.computeIfAbsent(new BucketKey(source, conjunct), _ -> new ArrayList<>());
    }

    /** The aggregates that can compute one definition, among those in its buckets that have been tested. */
    private final class Matches {
        private final AggregateDefinition fragment;
        private final List<List<RetainedAggregate>> candidateBuckets = new ArrayList<>();
        private final int[] testedCounts;
        private final List<RetainedAggregate> covering = new ArrayList<>();

        Matches(AggregateDefinition fragment) {
            this.fragment = fragment;
            candidateBuckets.add(getBucket(fragment.source(), List.of()));
            fragment.predicate()
                    .forEach(conjunct -> candidateBuckets.add(getBucket(fragment.source(), List.of(conjunct))));
            testedCounts = new int[candidateBuckets.size()];
        }

        List<RetainedAggregate> getAggregates() {
            for (int index = 0; index < testedCounts.length; index++) {
                List<RetainedAggregate> bucket = candidateBuckets.get(index);
                while (testedCounts[index] < bucket.size()) {
                    RetainedAggregate aggregate = bucket.get(testedCounts[index]++);
                    if (Rollup.fromAggregateRows(aggregate.definition, fragment, catalog)
                            .isPresent()) {
                        covering.add(aggregate);
                    }
                }
            }
            List<RetainedAggregate> result = new ArrayList<>(covering);
            result.removeIf(RetainedAggregate::isEmpty);
            return result;
        }
    }
}
