package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Shard;
import dev.carpool.planner.SiteAssigner;
import dev.carpool.planner.SiteAssigner.HubSites;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Assigns each site to the hub that reads it for queries.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>An instance is immutable, so any thread may read it. It does not follow later failures or topology changes.
 *   <li>Unless it has no hub, it partitions the topology's sites other than site 0. An offline site is assigned too, so
 *       that no query can read it as empty.
 *   <li>Only hubs that were live at its creation appear. A hub may have no site.
 *   <li>Removing a hub moves only that hub's sites.
 * </ul>
 */
public final class ShardAssignment {
    private final SiteAssigner assigner;
    private final Map<String, HubSites> usableHubs;
    private final Map<Integer, Shard> repairedShards;
    private final Map<String, IntRanges> sitesByHub;

    /** Takes ownership of the maps. */
    ShardAssignment(SiteAssigner assigner, Map<String, HubSites> usableHubs, Map<Integer, Shard> repairedShards) {
        this.assigner = assigner;
        this.usableHubs = usableHubs;
        this.repairedShards = repairedShards;
        sitesByHub = assigner.assignSites(usableHubs, repairedShards);
    }

    /** Returns each hub's sites, in the order of the hub names. The map is empty if there is no hub. */
    public Map<String, IntRanges> getSitesByHub() {
        return sitesByHub;
    }

    /** Returns a hub's sites; none if the hub is not in this assignment. */
    public IntRanges getSites(String hub) {
        return sitesByHub.getOrDefault(hub, IntRanges.EMPTY);
    }

    /** Returns the assignment in which the remaining hubs take over the sites of {@code excludedHubs}. */
    public ShardAssignment withoutHubs(Set<String> excludedHubs) {
        Map<String, HubSites> remaining = new HashMap<>(usableHubs);
        return remaining.keySet().removeAll(excludedHubs)
                ? new ShardAssignment(assigner, remaining, repairedShards)
                : this;
    }
}
