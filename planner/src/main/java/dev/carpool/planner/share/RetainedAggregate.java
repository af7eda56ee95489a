package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expressions;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.SizeEstimate;
import dev.carpool.planner.cost.TableProfile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The sites and dates of one definition that are held or in flight. */
final class RetainedAggregate {
    final AggregateDefinition definition;

    /** With the date as a key, it serves any subset of its dates. Otherwise each date set serves only itself. */
    final boolean isDated;

    final boolean hasLookup;

    /** Whether some changes cost an aggregate row diff, because the site's shared change log cannot apply them. */
    final boolean requiresDiffs;

    /** The dates of the planned transfers that have not completed. */
    IntRanges inFlightDates = IntRanges.EMPTY;

    /** What the hubs have reported. */
    final List<Slice> reportedSlices = new ArrayList<>();

    private final CostModel costModel;

    /** If isDated, the site sets are disjoint. */
    private final Map<IntRanges, IntRanges> sitesByDates = new LinkedHashMap<>();

    RetainedAggregate(AggregateDefinition definition, CostModel costModel) {
        this.definition = definition;
        this.costModel = costModel;
        isDated = costModel.hasDateKey(definition);
        hasLookup = hasLookup(definition);
        requiresDiffs = hasLookup || !definition.isAdditive() || definition.source() instanceof Source.Derived;
    }

    static boolean hasLookup(AggregateDefinition definition) {
        return definition
                .streamExpressions()
                .anyMatch(expression ->
                        Expressions.streamLookups(expression).findAny().isPresent());
    }

    boolean isEmpty() {
        return sitesByDates.isEmpty();
    }

    void clear() {
        sitesByDates.clear();
        reportedSlices.clear();
        inFlightDates = IntRanges.EMPTY;
    }

    /** Returns the in-flight dates that one of the sites may lack. A transfer can be for other sites, such as a new one. */
    IntRanges getAwaitedDates(IntRanges sites) {
        if (inFlightDates.isEmpty() || sites.isEmpty()) {
            return IntRanges.EMPTY;
        }
        return sites.stream()
                .mapToObj(siteId -> reportedSlices.stream()
                        .filter(slice -> slice.sites().contains(siteId))
                        .map(Slice::dates)
                        .reduce(inFlightDates, IntRanges::subtract))
                .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    SizeEstimate getEstimate() {
        return costModel.getEstimate(definition);
    }

    /** Returns the date sets of an aggregate that is not dated. */
    Set<IntRanges> getDateSets() {
        return sitesByDates.keySet();
    }

    /** Returns the dates that a dated aggregate has for every one of the sites. */
    IntRanges getCompleteDates(IntRanges sites) {
        IntRanges dates = IntRanges.ALL;
        IntRanges remainingSites = sites;
        for (var entry : sitesByDates.entrySet()) {
            if (entry.getValue().containsAll(remainingSites)) {
                return dates.intersect(entry.getKey());
            }
            IntRanges otherSites = remainingSites.subtract(entry.getValue());
            if (otherSites.getSize() < remainingSites.getSize()) {
                dates = dates.intersect(entry.getKey());
                remainingSites = otherSites;
            }
        }
        return IntRanges.EMPTY;
    }

    /** The bytes and the cost of a transfer. */
    record Missing(double bytes, double cost) {
        static final Missing NOTHING = new Missing(0, 0);
    }

    Missing getMissing(IntRanges sites, IntRanges dates) {
        if (!isDated) {
            IntRanges heldSites = sitesByDates.getOrDefault(dates, IntRanges.EMPTY);
            return heldSites.containsAll(sites)
                    ? Missing.NOTHING
                    : addMissing(Missing.NOTHING, sites.subtract(heldSites), dates);
        }
        Missing missing = Missing.NOTHING;
        IntRanges remainingSites = sites;
        for (var entry : sitesByDates.entrySet()) {
            if (entry.getValue().containsAll(remainingSites)) {
                return addMissing(missing, remainingSites, dates.subtract(entry.getKey()));
            }
            missing = addMissing(missing, entry.getValue().intersect(remainingSites), dates.subtract(entry.getKey()));
            remainingSites = remainingSites.subtract(entry.getValue());
        }
        return addMissing(missing, remainingSites, dates);
    }

    void add(IntRanges sites, IntRanges dates) {
        if (!isDated) {
            sitesByDates.merge(dates, sites, IntRanges::union);
            return;
        }
        IntRanges newSites = sitesByDates.values().stream().reduce(sites, IntRanges::subtract);
        addDates(sitesByDates, sites, dates);
        if (!newSites.isEmpty()) {
            sitesByDates.merge(dates, newSites, IntRanges::union);
        }
    }

    /** Adds dates to those of some sites that are in a map with disjoint site sets. */
    static void addDates(Map<IntRanges, IntRanges> sitesByDates, IntRanges sites, IntRanges dates) {
        Map<IntRanges, IntRanges> movedSites = new LinkedHashMap<>();
        for (var entry : sitesByDates.entrySet()) {
            if (entry.getValue().intersects(sites)) {
                movedSites.merge(entry.getKey().union(dates), entry.getValue().intersect(sites), IntRanges::union);
                entry.setValue(entry.getValue().subtract(sites));
            }
        }
        sitesByDates.values().removeIf(IntRanges::isEmpty);
        movedSites.forEach((newDates, moved) -> sitesByDates.merge(newDates, moved, IntRanges::union));
    }

    private Missing addMissing(Missing missing, IntRanges sites, IntRanges dates) {
        if (sites.isEmpty() || dates.isEmpty()) {
            return missing;
        }
        TableProfile profile = costModel.getProfile(definition.source());
        TableProfile.SiteVolume volume = profile.getVolume(sites);
        int dayCount = profile.countDays(dates);
        return new Missing(
                missing.bytes + getEstimate().getBytes(volume, dayCount),
                missing.cost + getEstimate().getCost(volume, dayCount));
    }
}
