package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Since when each site has been stalled or connected to no live hub, as far as this leader knows. Any thread may read it. */
public final class SiteOutages {
    /** A site dials a hub at least every 3 s, and then needs a handshake. */
    private static final Duration RECONNECT_DURATION = Duration.ofSeconds(5);

    /** A site that has lost all of its connections may be back at once. */
    private static final Duration MIN_OUTAGE_DURATION = Duration.ofSeconds(1);

    /** The longest backoff with which a site dials. */
    private static final Duration MAX_DIAL_INTERVAL = Duration.ofSeconds(3);

    private final Map<Integer, Long> startNanosBySite = new ConcurrentHashMap<>();
    /** Such a site is unavailable only to the queries of some tables, so it has no outage. */
    private final Map<Integer, Long> partialStallNanosBySite = new ConcurrentHashMap<>();

    private volatile IntRanges unavailableSites = IntRanges.EMPTY;
    private volatile OptionalLong hubReturnNanos = OptionalLong.empty();

    /** The sites that have not been connected since they lost their last hub, and when a hub last failed or returned. */
    private record Reconnection(IntRanges sites, long hubChangeNanos) {}

    private volatile Reconnection reconnection = new Reconnection(IntRanges.EMPTY, 0);

    /** The sites that have closed one connection, and have yet to answer the probe of another. */
    private volatile IntRanges unconfirmedSites = IntRanges.EMPTY;

    /** The sites whose outage began soon after a change that makes healthy sites dial again, and the end of the wait for them. */
    private record Redial(IntRanges sites, long deadlineNanos) {}

    private volatile Redial redial = new Redial(IntRanges.EMPTY, 0);
    private volatile OptionalLong membershipChangeNanos = OptionalLong.empty();

    /** Records a change of the nodes or the schema. The hubs close every site's connection at the latter. */
    public void recordMembershipChange(long nowNanos) {
        membershipChangeNanos = OptionalLong.of(nowNanos);
    }

    void updateReconnection(ClusterSnapshot previous, ClusterSnapshot next, long nowNanos) {
        unconfirmedSites = IntRanges.unionAll(next.inputs.hubs().stream()
                .map(ClusterStatus.HubSnapshot::unconfirmedSites)
                .toList());
        IntRanges sites = reconnection.sites;
        reconnection = next.liveHubs.equals(previous.liveHubs)
                ? new Reconnection(sites.subtract(next.connectedSites), reconnection.hubChangeNanos)
                : new Reconnection(sites.union(previous.connectedSites).subtract(next.connectedSites), nowNanos);
    }

    /** Returns the sites whose outage has just begun or is unconfirmed, and those that have lost their hub and had no time to reach another. */
    public IntRanges getReconnectingSites(long nowNanos) {
        Reconnection current = reconnection;
        IntRanges recentSites = IntRanges.from(startNanosBySite.entrySet().stream()
                        .filter(entry -> nowNanos - entry.getValue() < MIN_OUTAGE_DURATION.toNanos())
                        .mapToInt(Map.Entry::getKey))
                .union(unconfirmedSites)
                .union(getRedialingSites(nowNanos));
        return nowNanos - current.hubChangeNanos < RECONNECT_DURATION.toNanos()
                ? recentSites.union(current.sites)
                : recentSites;
    }

    private IntRanges getRedialingSites(long nowNanos) {
        Redial current = redial;
        return nowNanos - current.deadlineNanos < 0 ? current.sites : IntRanges.EMPTY;
    }

    /** The wait lasts while sites keep returning, since a hub needs a while for hundreds of handshakes. */
    private void updateRedial(IntRanges sites, long nowNanos) {
        IntRanges awaitedSites = getRedialingSites(nowNanos);
        long remainingNanos = awaitedSites.isEmpty() ? 0 : redial.deadlineNanos - nowNanos;
        if (!sites.containsAll(awaitedSites)) {
            remainingNanos = Math.max(remainingNanos, MAX_DIAL_INTERVAL.toNanos());
        }
        long windowStartNanos = nowNanos - RECONNECT_DURATION.toNanos();
        IntRanges lostSites = sites.subtract(unavailableSites);
        if (!lostSites.isEmpty()
                && (hasHubReturnedAfter(windowStartNanos)
                        || membershipChangeNanos.orElse(windowStartNanos) - windowStartNanos > 0)) {
            awaitedSites = awaitedSites.union(lostSites);
            remainingNanos = RECONNECT_DURATION.toNanos();
        }
        redial = new Redial(awaitedSites.intersect(sites), nowNanos + remainingNanos);
    }

    void setUnavailableSites(IntRanges sites, long nowNanos) {
        updateRedial(sites, nowNanos);
        unavailableSites.subtract(sites).stream().forEach(startNanosBySite::remove);
        sites.subtract(unavailableSites).stream().forEach(siteId -> startNanosBySite.put(siteId, nowNanos));
        unavailableSites = sites;
    }

    void setPartiallyStalledSites(IntRanges sites, long nowNanos) {
        partialStallNanosBySite.keySet().removeIf(siteId -> !sites.contains(siteId));
        sites.stream().forEach(siteId -> partialStallNanosBySite.putIfAbsent(siteId, nowNanos));
    }

    /** Returns the sites with an outage or a partial stall. */
    public IntRanges getImpairedSites() {
        return unavailableSites.union(
                IntRanges.from(partialStallNanosBySite.keySet().stream().mapToInt(Integer::intValue)));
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
        IntRanges oldSites = IntRanges.from(outageNanosBySite.entrySet().stream()
                .filter(outage -> outage.getValue() > RECONNECT_DURATION.toNanos())
                .mapToInt(Map.Entry::getKey));
        redial = new Redial(redial.sites.subtract(oldSites), redial.deadlineNanos);
        outageNanosBySite.forEach((siteId, nanos) -> startNanosBySite.computeIfPresent(
                siteId, (_, startNanos) -> nowNanos - Math.max(nanos, nowNanos - startNanos)));
    }

    void recordHubReturn(long nanos) {
        if (!hasHubReturnedAfter(nanos)) {
            hubReturnNanos = OptionalLong.of(nanos);
        }
    }

    /** Returns whether a hub has become live after an instant, so that sites may only be about to reconnect to it. */
    public boolean hasHubReturnedAfter(long nanos) {
        return hubReturnNanos.orElse(nanos) - nanos > 0;
    }

    public IntRanges getUnavailableSites() {
        return unavailableSites;
    }

    /** Returns how long a site has been unavailable. Only a hub's reply starts an outage, so without hubs it counts from their loss. */
    long getUnavailableNanos(int siteId, long nowNanos) {
        Reconnection current = reconnection;
        return nowNanos - getStartNanos(siteId, current.sites.contains(siteId) ? current.hubChangeNanos : nowNanos);
    }

    private long getStartNanos(int siteId, long defaultNanos) {
        return startNanosBySite.getOrDefault(siteId, partialStallNanosBySite.getOrDefault(siteId, defaultNanos));
    }

    /** Returns the duration of the longest current outage or partial stall among some sites, or 0. */
    public long getLongestNanos(IntRanges sites, long nowNanos) {
        return sites.stream()
                .mapToLong(siteId -> nowNanos - getStartNanos(siteId, nowNanos))
                .max()
                .orElse(0);
    }
}
