package dev.carpool.planner;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.Topology;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Chooses the hub that reads each site of one topology: the first in its shard's order of preference that is connected
 * to the site and has its data. Failing that, a connection counts most, and for an offline site the data. It is immutable.
 */
public final class SiteAssigner {
    private static final List<Function<HubSites, IntRanges>> CONDITIONS = List.of(
            hub -> hub.connected.intersect(hub.filled), HubSites::connected, HubSites::filled, _ -> IntRanges.ALL);

    private final List<Shard> shards;
    private final Map<Integer, List<String>> hubsByShardId = new HashMap<>();

    /** The sites that are connected to a usable hub, and those whose retained data it has finished copying. */
    public record HubSites(IntRanges connected, IntRanges filled) {}

    public SiteAssigner(Topology topology) {
        shards = topology.shards().stream()
                .filter(shard -> shard.id() != Shard.REFERENCE_ID)
                .toList();
        shards.forEach(shard -> hubsByShardId.put(
                shard.id(),
                topology.getHubsOfShard(shard).stream().map(NodeAddress::name).toList()));
    }

    /** Returns the topology's shards, without that of site 0. */
    public List<Shard> getShards() {
        return shards;
    }

    /** Returns the names of all hubs in a shard's order of preference. */
    public List<String> getHubs(Shard shard) {
        return hubsByShardId.getOrDefault(shard.id(), List.of());
    }

    /**
     * Returns the sites of each of {@code usableHubs}, in the order of their names.
     *
     * @param repairedShards by id, the shards with temporary replicas, which precede the hubs that are no replica
     */
    public Map<String, IntRanges> assignSites(Map<String, HubSites> usableHubs, Map<Integer, Shard> repairedShards) {
        Map<String, IntRanges> sitesByHub = new TreeMap<>();
        usableHubs.keySet().forEach(hub -> sitesByHub.put(hub, IntRanges.EMPTY));
        for (Shard shard : shards) {
            Shard repaired = repairedShards.get(shard.id());
            List<String> order = repaired == null
                    ? getHubs(shard)
                    : Stream.concat(repaired.replicas().stream(), getHubs(shard).stream())
                            .toList();
            IntRanges remaining = shard.sites();
            for (Function<HubSites, IntRanges> condition : CONDITIONS) {
                for (int index = 0; index < order.size() && !remaining.isEmpty(); index++) {
                    HubSites hub = usableHubs.get(order.get(index));
                    IntRanges sites = hub == null ? IntRanges.EMPTY : remaining.intersect(condition.apply(hub));
                    if (!sites.isEmpty()) {
                        sitesByHub.merge(order.get(index), sites, IntRanges::union);
                        remaining = remaining.subtract(sites);
                    }
                }
            }
        }
        return Collections.unmodifiableMap(sitesByHub);
    }
}
