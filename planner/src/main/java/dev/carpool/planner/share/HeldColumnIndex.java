package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.DefinitionCache;
import dev.carpool.planner.cost.TableProfile;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The columns that the hubs last reported. It only guides the plan: each hub subtracts what it really holds. */
public final class HeldColumnIndex {
    private static final int MAX_CACHED_SELECTIONS = 50_000;

    private final CostModel costModel;
    private final DefinitionCache<ColumnDemand> demands;
    private final Map<CacheKey, HeldDates> heldDates = new HashMap<>();
    private List<HeldColumns> reports = List.of();
    private Map<String, List<HeldColumns>> reportsByTable = Map.of();

    private record CacheKey(String table, Set<String> columns, IntRanges sites) {}

    /** The dates that all of some sites hold, and those sites by the dates that each holds. */
    private record HeldDates(IntRanges commonDates, Map<IntRanges, IntRanges> sitesByDates) {}

    public HeldColumnIndex(Catalog catalog, CostModel costModel) {
        this.costModel = costModel;
        this.demands = new DefinitionCache<>(definition -> ColumnDemand.of(definition, catalog));
    }

    public void replaceColumns(List<HeldColumns> newReports) {
        if (!newReports.equals(reports)) {
            reportsByTable = newReports.stream().collect(Collectors.groupingBy(HeldColumns::table));
            heldDates.clear();
        }
        reports = newReports;
    }

    /** Returns the share of a fragment's dates that some of its sites cannot supply from columns. */
    public double getMissingShare(Slice fragment) {
        if (reportsByTable.isEmpty()) {
            return 1;
        }
        IntRanges missingDates = demands.get(fragment.definition())
                .findMissingDates(
                        fragment.dates(),
                        table -> getHeldDates(table, fragment.sites()).commonDates());
        TableProfile profile = costModel.getProfile(fragment.definition().source());
        return missingDates.isEmpty()
                ? 0
                : (double) Math.max(1, profile.countDays(missingDates))
                        / Math.max(1, profile.countDays(fragment.dates()));
    }

    /** Divides the sites that lack some of a fragment's columns into slices whose sites lack the same dates. */
    public List<Slice> findMissingParts(Slice fragment) {
        ColumnDemand demand = demands.get(fragment.definition());
        Map<IntRanges, IntRanges> sitesByMissingDates =
                Map.of(demand.tables().isEmpty() ? fragment.dates() : IntRanges.EMPTY, fragment.sites());
        for (ColumnDemand.TableDemand table : demand.tables()) {
            Map<IntRanges, IntRanges> refined = new LinkedHashMap<>();
            for (var held : getHeldDates(table, fragment.sites()).sitesByDates().entrySet()) {
                IntRanges missingDates = demand.findMissingDates(
                        fragment.dates(), other -> other.equals(table) ? held.getKey() : IntRanges.ALL);
                sitesByMissingDates.forEach((dates, sites) ->
                        refined.merge(dates.union(missingDates), sites.intersect(held.getValue()), IntRanges::union));
            }
            refined.values().removeIf(IntRanges::isEmpty);
            sitesByMissingDates = refined;
        }
        return sitesByMissingDates.entrySet().stream()
                .filter(entry -> !entry.getKey().isEmpty())
                .map(entry -> new Slice(fragment.definition(), entry.getValue(), fragment.dates()))
                .toList();
    }

    /** Returns whether a hub holds some column of a slice's tables, for one of its sites and dates. */
    public boolean hasAnyColumn(Slice slice) {
        return demands.get(slice.definition()).tables().stream()
                .flatMap(table -> reportsByTable.getOrDefault(table.table(), List.of()).stream())
                .anyMatch(report -> report.sites().intersects(slice.sites())
                        && report.dates().intersects(slice.dates()));
    }

    private HeldDates getHeldDates(ColumnDemand.TableDemand table, IntRanges sites) {
        if (heldDates.size() > MAX_CACHED_SELECTIONS) {
            heldDates.clear();
        }
        return heldDates.computeIfAbsent(new CacheKey(table.table(), table.columns(), sites), this::groupSites);
    }

    private HeldDates groupSites(CacheKey selection) {
        Map<IntRanges, IntRanges> sitesByDates = new HashMap<>(Map.of(IntRanges.EMPTY, selection.sites()));
        for (HeldColumns report : reportsByTable.getOrDefault(selection.table(), List.of())) {
            if (report.sites().intersects(selection.sites()) && report.columns().containsAll(selection.columns())) {
                RetainedAggregate.addDates(sitesByDates, report.sites(), report.dates());
            }
        }
        return new HeldDates(sitesByDates.keySet().stream().reduce(IntRanges.ALL, IntRanges::intersect), sitesByDates);
    }
}
