package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ProbeSite;
import java.time.Duration;

/** Tracks which sites are connected to each hub, and which are unavailable. */
final class SiteConnectivity {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);

    private final EventLoop loop;
    private final HubCalls calls;
    private final HubRegistry hubs;
    private final SiteOutages outages;
    private final StatusPublisher statusPublisher;

    SiteConnectivity(
            EventLoop loop, HubCalls calls, HubRegistry hubs, SiteOutages outages, StatusPublisher statusPublisher) {
        this.loop = loop;
        this.calls = calls;
        this.hubs = hubs;
        this.outages = outages;
        this.statusPublisher = statusPublisher;
    }

    /** Updates the connections, the status and the outages from a reply. Update the live hubs first. */
    void applyHeartbeatReply(HubState hub, Heartbeat.Reply reply) {
        IntRanges lostSites = hub.connectedSites.subtract(reply.connectedSites());
        hub.connectedSites = hub.isLive ? reply.connectedSites().subtract(hub.probedSites) : IntRanges.EMPTY;
        hubs.streamLiveHubs().forEach(other -> probeSites(other, other.connectedSites.intersect(lostSites)));
        statusPublisher.publishStatus();
        outages.setUnavailableSites(
                hubs.getTopology()
                        .getSiteIds()
                        .subtract(hubs.getConnectedSites())
                        .union(statusPublisher.getStatus().getStalledSites()),
                loop.getNanos());
        // Only the first reply has an earlier leader's outages; later ones repeat this leader's heartbeats.
        if (!hub.hasReplied) {
            hub.hasReplied = true;
            outages.inheritOutages(reply.outageNanosBySite(), loop.getNanos());
        }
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
