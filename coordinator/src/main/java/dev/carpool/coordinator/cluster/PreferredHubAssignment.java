package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Topology;
import dev.carpool.planner.Placement;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Assigns each site to the first usable hub in the site's order of preference, as the planner does. */
final class PreferredHubAssignment implements ShardAssignment {
    private final Topology topology;
    private final Map<String, IntRanges> connectedSitesByHub;
    private final Map<String, IntRanges> sitesByHub;

    /** Takes ownership of {@code connectedSitesByHub}, which has an entry for each usable hub. */
    PreferredHubAssignment(Topology topology, Map<String, IntRanges> connectedSitesByHub) {
        this.topology = topology;
        this.connectedSitesByHub = connectedSitesByHub;
        sitesByHub = connectedSitesByHub.isEmpty()
                ? Map.of()
                : Collections.unmodifiableMap(Placement.assignSites(topology, connectedSitesByHub));
    }

    @Override
    public Map<String, IntRanges> getSitesByHub() {
        return sitesByHub;
    }

    @Override
    public IntRanges getSites(String hub) {
        return sitesByHub.getOrDefault(hub, IntRanges.EMPTY);
    }

    @Override
    public IntRanges getSitesNotAssignedTo(String hub) {
        return topology.getSiteIds().subtract(getSites(hub));
    }

    @Override
    public ShardAssignment withoutHubs(Set<String> excludedHubs) {
        Map<String, IntRanges> remaining = new HashMap<>(connectedSitesByHub);
        remaining.keySet().removeAll(excludedHubs);
        return new PreferredHubAssignment(topology, remaining);
    }
}
