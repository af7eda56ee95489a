package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.TableProfile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the hubs are believed to hold or to be fetching. It only guides the choice of covers: each hub subtracts what it
 * really holds.
 */
final class RetainedIndex {
    /** For how many reports a planned cover is assumed to be in flight, unless it completes earlier. */
    private static final int IN_FLIGHT_REPORT_COUNT = 600;

    /** For how many reports a completed cover is kept, since a report may be older than the completion. */
    private static final int COMPLETED_REPORT_COUNT = 4;

    private final Catalog catalog;
    private final CostModel costModel;
    private final Map<Identity, Holding> holdings = new HashMap<>();
    private final Map<Bucket, List<Holding>> buckets = new HashMap<>();
    private final Map<Slice, Integer> remainingReportCounts = new LinkedHashMap<>();

    private List<Slice> reported = List.of();
    private boolean isOutdated;

    RetainedIndex(Catalog catalog, CostModel costModel) {
        this.catalog = catalog;
        this.costModel = costModel;
    }

    /** Records a cover that has been planned. */
    void add(Slice cover) {
        if (getHolding(cover).add(cover)) {
            remainingReportCounts.put(cover, IN_FLIGHT_REPORT_COUNT);
        }
    }

    void complete(Slice cover) {
        remainingReportCounts.computeIfPresent(cover, (_, _) -> COMPLETED_REPORT_COUNT);
    }

    /** Returns the number of covers that are assumed to be in flight. */
    int getPlannedCount() {
        return remainingReportCounts.size();
    }

    /** Forgets the covers that were planned after the first plannedCount. */
    void truncatePlanned(int plannedCount) {
        remainingReportCounts.keySet().stream().skip(plannedCount).toList().forEach(this::removePlanned);
    }

    void removePlanned(Slice cover) {
        isOutdated |= remainingReportCounts.remove(cover) != null;
    }

    /** Applies the removals of planned covers, and returns whether there were any. */
    boolean rebuildIfOutdated() {
        boolean wasOutdated = isOutdated;
        if (wasOutdated) {
            rebuildHoldings();
        }
        return wasOutdated;
    }

    void replace(List<Slice> retained) {
        reported = retained;
        remainingReportCounts.replaceAll((_, count) -> count - 1);
        remainingReportCounts.values().removeIf(count -> count < 0);
        rebuildHoldings();
    }

    /** Forgets the covers of a source that rely on determined keys. */
    void removeDetermined(Source source) {
        Predicate<AggregateDefinition> isRejected =
                definition -> definition.source().equals(source)
                        && !definition.determinedKeys().isEmpty();
        remainingReportCounts.keySet().removeIf(slice -> isRejected.test(slice.definition()));
        removeIf(holding -> isRejected.test(holding.definition));
    }

    private void removeIf(Predicate<Holding> isRemoved) {
        if (holdings.values().removeIf(isRemoved)) {
            buckets.values().forEach(bucket -> bucket.removeIf(isRemoved));
            buckets.values().removeIf(List::isEmpty);
        }
    }

    /**
     * Returns the holdings that can compute the fragment, whether or not they have its sites and dates yet. Only
     * holdings without a predicate, or whose first conjunct the fragment has, are examined.
     */
    List<Holding> findCovering(Slice fragment) {
        AggregateDefinition definition = fragment.definition();
        List<Holding> result = new ArrayList<>();
        for (IntRanges dates : List.of(IntRanges.EMPTY, fragment.dates())) {
            result.addAll(buckets.getOrDefault(new Bucket(definition.source(), List.of(), dates), List.of()));
            for (Expression conjunct : definition.predicate()) {
                result.addAll(
                        buckets.getOrDefault(new Bucket(definition.source(), List.of(conjunct), dates), List.of()));
            }
        }
        result.removeIf(holding ->
                Rollup.fromCells(holding.definition, definition, catalog).isEmpty());
        return result;
    }

    Optional<Holding> find(Slice cover) {
        return Optional.ofNullable(holdings.get(getIdentity(cover)));
    }

    private void rebuildHoldings() {
        isOutdated = false;
        holdings.values().forEach(holding -> holding.sitesByDates = new HashMap<>());
        Stream.concat(reported.stream(), remainingReportCounts.keySet().stream())
                .forEach(slice -> getHolding(slice).add(slice));
        removeIf(holding -> holding.sitesByDates.isEmpty());
    }

    private Holding getHolding(Slice cover) {
        return holdings.computeIfAbsent(getIdentity(cover), identity -> {
            Holding holding = new Holding(cover.definition());
            // The conjunct with the fewest holdings is the most selective index key.
            Bucket bucket = cover.definition().predicate().stream()
                    .map(conjunct -> new Bucket(cover.definition().source(), List.of(conjunct), identity.exactDates()))
                    .min(Comparator.comparingInt(
                            key -> buckets.getOrDefault(key, List.of()).size()))
                    .orElse(new Bucket(cover.definition().source(), List.of(), identity.exactDates()));
            buckets.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(holding);
            return holding;
        });
    }

    private Identity getIdentity(Slice cover) {
        return new Identity(
                cover.definition(), costModel.hasDateKey(cover.definition()) ? IntRanges.EMPTY : cover.dates());
    }

    /** A definition without the date key serves only its exact dates; exactDates is empty for one with it. */
    private record Identity(AggregateDefinition definition, IntRanges exactDates) {}

    private record Bucket(Source source, List<Expression> conjunct, IntRanges exactDates) {}

    /** The sites and dates of one definition that are held. */
    final class Holding {
        final AggregateDefinition definition;

        /** Disjoint site sets, by the dates that they hold. */
        private Map<IntRanges, IntRanges> sitesByDates = new HashMap<>();

        private Holding(AggregateDefinition definition) {
            this.definition = definition;
        }

        /** Returns the dates that some site holds. */
        IntRanges getDates() {
            return sitesByDates.keySet().stream().reduce(IntRanges.EMPTY, IntRanges::union);
        }

        double getMissingBytes(IntRanges sites, IntRanges dates) {
            TableProfile profile = costModel.getProfile(definition.source());
            Map<IntRanges, IntRanges> sitesByMissingDates = new HashMap<>();
            IntRanges remainingSites = sites;
            for (var entry : sitesByDates.entrySet()) {
                IntRanges commonSites = entry.getValue().intersect(remainingSites);
                if (!commonSites.isEmpty()) {
                    sitesByMissingDates.merge(dates.subtract(entry.getKey()), commonSites, IntRanges::union);
                    remainingSites = remainingSites.subtract(commonSites);
                }
            }
            sitesByMissingDates.merge(dates, remainingSites, IntRanges::union);
            double bytes = 0;
            for (var entry : sitesByMissingDates.entrySet()) {
                if (!entry.getKey().isEmpty() && !entry.getValue().isEmpty()) {
                    bytes += costModel
                            .getEstimate(definition)
                            .getBytes(
                                    profile.getVolume(entry.getValue()),
                                    profile.toDayIndexes(entry.getKey()).cardinality());
                }
            }
            return bytes;
        }

        /** Returns whether the slice added anything. */
        private boolean add(Slice slice) {
            Map<IntRanges, IntRanges> updated = new HashMap<>();
            IntRanges newSites = slice.sites();
            for (var entry : sitesByDates.entrySet()) {
                updated.merge(entry.getKey(), entry.getValue().subtract(slice.sites()), IntRanges::union);
                updated.merge(
                        entry.getKey().union(slice.dates()),
                        entry.getValue().intersect(slice.sites()),
                        IntRanges::union);
                newSites = newSites.subtract(entry.getValue());
            }
            updated.merge(slice.dates(), newSites, IntRanges::union);
            updated.values().removeIf(IntRanges::isEmpty);
            boolean isChanged = !updated.equals(sitesByDates);
            sitesByDates = updated;
            return isChanged;
        }
    }
}
