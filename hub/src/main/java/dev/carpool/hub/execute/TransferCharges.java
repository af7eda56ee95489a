package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.Part;
import dev.carpool.protocol.RunQuery.InputProfile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Divides a cover's transfer from a site equally among the queries that read the cover at that site. The site's ledger and
 * the query history both follow this rule. It is thread-safe.
 */
final class TransferCharges {
    private final OpenWindow.Plan plan;
    private final Map<Integer, List<Integer>> fragmentIndexesByCover;

    TransferCharges(OpenWindow.Plan plan) {
        this.plan = plan;
        fragmentIndexesByCover = plan.queryIdsByFragment().keySet().stream()
                .collect(Collectors.groupingBy(
                        index -> plan.fragments().get(index).coverIndex()));
    }

    List<Long> getQueryIds(int coverIndex, int siteId) {
        List<Integer> fragmentIndexes = fragmentIndexesByCover.get(coverIndex);
        return fragmentIndexes == null
                ? plan.covers().get(coverIndex).queryIds()
                : fragmentIndexes.stream()
                        .filter(index ->
                                plan.fragments().get(index).slice().sites().contains(siteId))
                        .flatMap(index -> plan.queryIdsByFragment().getOrDefault(index, List.of()).stream())
                        .distinct()
                        .sorted()
                        .toList();
    }

    /** Adds up the profiles of each input of a query. One that reads a cover several times is charged once for each site. */
    static List<InputProfile> summarizeInputs(OpenWindow.Plan plan, List<List<PartCells>> inputs) {
        Map<Integer, IntRanges> chargedSitesByCover = new HashMap<>();
        List<InputProfile> profiles = new ArrayList<>();
        for (List<PartCells> input : inputs) {
            InputProfile total = InputProfile.ZERO;
            for (PartCells cells : input) {
                Part part = cells.part();
                InputProfile profile = cells.profile();
                if (profile.chargedBytes() > 0) {
                    int coverIndex = plan.fragments().get(part.fragmentIndex()).coverIndex();
                    IntRanges chargedSites = chargedSitesByCover.getOrDefault(coverIndex, IntRanges.EMPTY);
                    chargedSitesByCover.put(coverIndex, chargedSites.union(part.sites()));
                    // A part's profile has no bytes by site, so its sites count as equal.
                    long repeatedBytes = profile.chargedBytes()
                            * part.sites().intersect(chargedSites).getSize()
                            / part.sites().getSize();
                    profile = profile.add(new InputProfile(0, 0, 0, -repeatedBytes));
                }
                total = total.add(profile);
            }
            profiles.add(total);
        }
        return profiles;
    }
}
