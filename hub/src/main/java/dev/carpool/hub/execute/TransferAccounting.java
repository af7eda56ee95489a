package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.protocol.FragmentGroup;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.RunQuery.InputProfile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides a shared aggregate's transfer from a site equally among the queries that read the shared aggregate at that
 * site. The site's ledger and the query history both follow this rule.
 */
final class TransferAccounting {
    private TransferAccounting() {}

    static List<Long> getQueryIds(FragmentGroup group, int siteId) {
        return group.tasks().getFirst().queryIds().isEmpty()
                ? group.sharedAggregate().queryIds()
                : group.tasks().stream()
                        .filter(task -> task.fragment().slice().sites().contains(siteId))
                        .flatMap(task -> task.queryIds().stream())
                        .distinct()
                        .sorted()
                        .toList();
    }

    /**
     * Adds up the profiles of each input of a query. One that reads a shared aggregate several times is charged once
     * for each site.
     */
    static List<InputProfile> summarizeInputs(WindowFragments fragments, List<List<PartialResultData>> inputs) {
        Map<Integer, IntRanges> chargedSitesBySharedAggregate = new HashMap<>();
        List<InputProfile> profiles = new ArrayList<>();
        for (List<PartialResultData> input : inputs) {
            InputProfile total = InputProfile.ZERO;
            for (PartialResultData aggregateRows : input) {
                PartialResult partialResult = aggregateRows.partialResult();
                InputProfile profile = aggregateRows.profile();
                if (profile.chargedBytes() > 0 || profile.siteCpuMicros() > 0) {
                    int sharedAggregateIndex =
                            fragments.getFragment(partialResult.fragmentIndex()).sharedAggregateIndex();
                    IntRanges chargedSites =
                            chargedSitesBySharedAggregate.getOrDefault(sharedAggregateIndex, IntRanges.EMPTY);
                    chargedSitesBySharedAggregate.put(sharedAggregateIndex, chargedSites.union(partialResult.sites()));
                    // A partial result's profile has no bytes by site, so its sites count as equal.
                    long repeatedCount =
                            partialResult.sites().intersect(chargedSites).getSize();
                    long siteCount = partialResult.sites().getSize();
                    profile = profile.add(new InputProfile(
                            0,
                            0,
                            0,
                            -profile.chargedBytes() * repeatedCount / siteCount,
                            0,
                            -profile.siteCpuMicros() * repeatedCount / siteCount,
                            0));
                }
                total = total.add(profile);
            }
            profiles.add(total);
        }
        return profiles;
    }
}
