package dev.carpool.planner;

import dev.carpool.core.IntRanges;
import java.util.HashMap;
import java.util.Map;

/** How one site assignment divides sets of sites among the hubs. The sets recur from window to window, so it remembers them. */
final class SiteShares {
    private static final int MAX_CACHED_SHARE_COUNT = 100_000;

    private final Map<String, IntRanges> siteAssignment;
    private final Map<IntRanges, Map<String, Double>> sharesBySites = new HashMap<>();
    private int cachedShareCount;

    SiteShares(Map<String, IntRanges> siteAssignment) {
        this.siteAssignment = siteAssignment;
    }

    Map<String, IntRanges> getSiteAssignment() {
        return siteAssignment;
    }

    /** Returns the share of each hub that has some of the sites, rounded so that nearly equal shares tie. */
    Map<String, Double> getShares(IntRanges sites) {
        if (cachedShareCount > MAX_CACHED_SHARE_COUNT) {
            sharesBySites.clear();
            cachedShareCount = 0;
        }
        return sharesBySites.computeIfAbsent(sites, _ -> {
            Map<String, Double> shares = new HashMap<>();
            double siteCount = (double) sites.getSize();
            siteAssignment.forEach((hub, hubSites) -> {
                if (hubSites.intersects(sites)) {
                    shares.put(hub, Math.rint(4.0 * hubSites.intersect(sites).getSize() / siteCount) / 4);
                }
            });
            cachedShareCount += 1 + shares.size() + sites.getRangeCount() / 8;
            return shares;
        });
    }
}
