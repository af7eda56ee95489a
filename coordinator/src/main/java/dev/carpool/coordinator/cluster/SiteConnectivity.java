package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ProbeSite;
import java.time.Duration;
import java.util.Set;

/** Tracks which sites are connected to each hub. */
final class SiteConnectivity {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);

    private final HubCalls calls;
    private final HubRegistry hubs;

    SiteConnectivity(HubCalls calls, HubRegistry hubs) {
        this.calls = calls;
        this.hubs = hubs;
    }

    /**
     * Takes a hub's reported sites as its connected ones, and returns whether those or its unconfirmed ones have changed.
     *
     * @param silentSiteIds includes the sites that have stopped responding on their connections to {@code hub}
     */
    boolean updateSites(HubState hub, Set<Integer> silentSiteIds) {
        IntRanges previous = hub.connectedSites;
        IntRanges previousUnconfirmed = hub.unconfirmedSites;
        hub.unconfirmedSites = previousUnconfirmed.intersect(hub.probedSites).intersect(hub.reportedSites);
        hub.connectedSites = hub.isLive ? hub.reportedSites.subtract(hub.probedSites) : IntRanges.EMPTY;
        IntRanges lostSites = previous.subtract(hub.reportedSites);
        if (!lostSites.isEmpty()) {
            IntRanges closedSites =
                    IntRanges.from(lostSites.stream().filter(siteId -> !silentSiteIds.contains(siteId)));
            hubs.streamLiveHubs().forEach(other -> {
                other.unconfirmedSites = other.unconfirmedSites.union(other.connectedSites.intersect(closedSites));
                probeSites(other, other.connectedSites.intersect(lostSites));
            });
        }
        return !hub.connectedSites.equals(previous) || !hub.unconfirmedSites.equals(previousUnconfirmed);
    }

    /**
     * Makes a hub check its connections to {@code sites}, which another hub has lost, and counts them as disconnected until
     * then. An idle connection to a silent site stays open for long, so a query would wait for each hub's timeout in turn.
     */
    private void probeSites(HubState hub, IntRanges sites) {
        hub.probedSites = hub.probedSites.union(sites);
        hub.connectedSites = hub.connectedSites.subtract(sites);
        sites.stream().forEach(siteId -> {
            Runnable endProbe = () -> hub.probedSites = hub.probedSites.subtract(IntRanges.of(siteId));
            calls.send(
                    hub.name,
                    HubMethods.PROBE_SITE,
                    new ProbeSite(siteId),
                    PROBE_TIMEOUT,
                    _ -> endProbe.run(),
                    _ -> endProbe.run());
        });
    }
}
