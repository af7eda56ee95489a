package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.RunQuery.InputProfile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Divides a shared aggregate's transfer from a site equally among the queries that read the shared aggregate at that
 * site. The site's ledger and the query history both follow this rule. It is thread-safe.
 */
final class TransferAccounting {
    private final OpenWindow.Plan plan;
    private final Map<Integer, List<Integer>> fragmentIndexesBySharedAggregate;

    TransferAccounting(OpenWindow.Plan plan) {
        this.plan = plan;
        fragmentIndexesBySharedAggregate = plan.queryIdsByFragment().keySet().stream()
                .collect(Collectors.groupingBy(
                        index -> plan.fragments().get(index).sharedAggregateIndex()));
    }

    List<Long> getQueryIds(int sharedAggregateIndex, int siteId) {
        List<Integer> fragmentIndexes = fragmentIndexesBySharedAggregate.get(sharedAggregateIndex);
        return fragmentIndexes == null
                ? plan.sharedAggregates().get(sharedAggregateIndex).queryIds()
                : fragmentIndexes.stream()
                        .filter(index ->
                                plan.fragments().get(index).slice().sites().contains(siteId))
                        .flatMap(index -> plan.queryIdsByFragment().getOrDefault(index, List.of()).stream())
                        .distinct()
                        .sorted()
                        .toList();
    }

    /**
     * Adds up the profiles of each input of a query. One that reads a shared aggregate several times is charged once
     * for each site.
     */
    static List<InputProfile> summarizeInputs(OpenWindow.Plan plan, List<List<PartialResultData>> inputs) {
        Map<Integer, IntRanges> chargedSitesBySharedAggregate = new HashMap<>();
        List<InputProfile> profiles = new ArrayList<>();
        for (List<PartialResultData> input : inputs) {
            InputProfile total = InputProfile.ZERO;
            for (PartialResultData aggregateRows : input) {
                PartialResult partialResult = aggregateRows.partialResult();
                InputProfile profile = aggregateRows.profile();
                if (profile.chargedBytes() > 0) {
                    int sharedAggregateIndex =
                            plan.fragments().get(partialResult.fragmentIndex()).sharedAggregateIndex();
                    IntRanges chargedSites =
                            chargedSitesBySharedAggregate.getOrDefault(sharedAggregateIndex, IntRanges.EMPTY);
                    chargedSitesBySharedAggregate.put(sharedAggregateIndex, chargedSites.union(partialResult.sites()));
                    // A partial result's profile has no bytes by site, so its sites count as equal.
                    long repeatedBytes = profile.chargedBytes()
                            * partialResult.sites().intersect(chargedSites).getSize()
                            / partialResult.sites().getSize();
                    profile = profile.add(new InputProfile(0, 0, 0, -repeatedBytes));
                }
                total = total.add(profile);
            }
            profiles.add(total);
        }
        return profiles;
    }
}
