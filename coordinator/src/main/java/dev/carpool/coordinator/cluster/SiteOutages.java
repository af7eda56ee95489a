package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Since when each site has been stalled or connected to no live hub, as far as this leader knows. Any thread may read it. */
public final class SiteOutages {
    private final Map<Integer, Long> startNanosBySite = new ConcurrentHashMap<>();
    private volatile IntRanges unavailableSites = IntRanges.EMPTY;
    private volatile OptionalLong hubReturnNanos = OptionalLong.empty();

    void setUnavailableSites(IntRanges sites, long nowNanos) {
        unavailableSites.subtract(sites).stream().forEach(startNanosBySite::remove);
        sites.subtract(unavailableSites).stream().forEach(siteId -> startNanosBySite.put(siteId, nowNanos));
        unavailableSites = sites;
    }

    /** Returns the durations of the current outages among some sites. */
    Map<Integer, Long> getNanosBySite(IntRanges sites, long nowNanos) {
        return unavailableSites.intersect(sites).stream()
                .boxed()
                .collect(Collectors.toMap(
                        siteId -> siteId, siteId -> nowNanos - startNanosBySite.getOrDefault(siteId, nowNanos)));
    }

    /** Moves the start of the current outages back to where an earlier leader had it. */
    void inheritOutages(Map<Integer, Long> outageNanosBySite, long nowNanos) {
        outageNanosBySite.forEach((siteId, nanos) -> startNanosBySite.computeIfPresent(
                siteId, (_, startNanos) -> nowNanos - Math.max(nanos, nowNanos - startNanos)));
    }

    void recordHubReturn(long nowNanos) {
        hubReturnNanos = OptionalLong.of(nowNanos);
    }

    /** Returns whether a hub has become live after an instant, so that sites may only be about to reconnect to it. */
    public boolean hasHubReturnedAfter(long nanos) {
        return hubReturnNanos.orElse(nanos) - nanos > 0;
    }

    public IntRanges getUnavailableSites() {
        return unavailableSites;
    }

    /** Returns the duration of the longest current outage among some sites, or 0. */
    public long getLongestNanos(IntRanges sites, long nowNanos) {
        return sites.stream()
                .mapToLong(siteId -> nowNanos - startNanosBySite.getOrDefault(siteId, nowNanos))
                .max()
                .orElse(0);
    }
}
