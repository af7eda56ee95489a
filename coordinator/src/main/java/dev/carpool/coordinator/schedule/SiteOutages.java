package dev.carpool.coordinator.schedule;

import dev.carpool.core.IntRanges;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Since when each site has been connected to no live hub, as far as this leader knows. Any thread may read it. */
final class SiteOutages {
    private final Map<Integer, Long> startNanosBySite = new ConcurrentHashMap<>();
    private volatile IntRanges disconnectedSites = IntRanges.EMPTY;

    void setDisconnectedSites(IntRanges sites, long nowNanos) {
        disconnectedSites.subtract(sites).stream().forEach(startNanosBySite::remove);
        sites.subtract(disconnectedSites).stream().forEach(siteId -> startNanosBySite.put(siteId, nowNanos));
        disconnectedSites = sites;
    }

    IntRanges getDisconnectedSites() {
        return disconnectedSites;
    }

    /** Returns the duration of the longest current outage among some sites, or 0. */
    long getLongestNanos(IntRanges sites, long nowNanos) {
        return sites.stream()
                .mapToLong(siteId -> nowNanos - startNanosBySite.getOrDefault(siteId, nowNanos))
                .max()
                .orElse(0);
    }
}
