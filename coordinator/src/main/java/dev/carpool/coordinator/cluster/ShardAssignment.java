package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import java.util.Map;
import java.util.Set;

/**
 * Assigns each site to the hub that reads it for queries. The sites of one hub are that hub's shard.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>An instance is immutable, so any thread may read it. It does not follow later failures or topology changes.
 *   <li>Unless it has no hub, the shards partition the topology's sites other than the reference site, which is in no
 *       shard. An offline site is assigned too, so that no query can read it as empty.
 *   <li>Only hubs that were live at its creation appear. A hub's shard may be empty.
 *   <li>It is deterministic: equal topologies, live hubs and site connections give equal shards.
 *   <li>Removing a hub moves only that hub's sites.
 * </ul>
 */
public interface ShardAssignment {
    /** Returns each hub's shard, in the order of the hub names. The map is empty if there is no hub. */
    Map<String, IntRanges> getSitesByHub();

    /** Returns a hub's shard, which is empty if the hub is not in this assignment. */
    IntRanges getSites(String hub);

    /** Returns the topology's sites outside a hub's shard. */
    IntRanges getSitesNotAssignedTo(String hub);

    /** Returns the assignment in which the remaining hubs take over the sites of {@code excludedHubs}. */
    ShardAssignment withoutHubs(Set<String> excludedHubs);
}
