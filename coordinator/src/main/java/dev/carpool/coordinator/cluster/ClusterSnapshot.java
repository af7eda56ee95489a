package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.cluster.ClusterStatus.HubSnapshot;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.Topology;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.SiteAssigner;
import dev.carpool.planner.SiteAssigner.HubSites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** An immutable state of the cluster, with everything that the scheduler derives from it. Any thread may read it. */
final class ClusterSnapshot {
    final Inputs inputs;
    final IntRanges allSites;
    final List<String> liveHubs;
    /** For each live hub, in the order of {@link #liveHubs}. */
    final Map<String, IntRanges> connectedSitesByHub = new LinkedHashMap<>();

    final IntRanges connectedSites;
    final ShardAssignment assignment;
    final ClusterView view;
    final ClusterStatus status;
    private final Map<String, List<Shard>> shardsByReplica = new HashMap<>();

    /**
     * What the controller has learned. It publishes a snapshot only if these differ from the last.
     *
     * @param repairedShards by id, the shards with temporary replicas
     * @param clockStalls by site id, why snapshots omit the site's latest commits
     * @param describedSites the sites that have statistics
     */
    record Inputs(
            Topology topology,
            List<HubSnapshot> hubs,
            Map<Integer, Shard> repairedShards,
            Map<Integer, String> clockStalls,
            Map<Integer, Map<String, TableStatistics>> statistics,
            IntRanges describedSites,
            List<HeldColumns> heldColumns,
            List<Slice> retained) {}

    /** {@code assigner} is that of the topology. */
    ClusterSnapshot(Inputs inputs, SiteAssigner assigner) {
        this.inputs = inputs;
        allSites = inputs.topology.getSiteIds();
        Map<String, HubSites> usableHubs = new HashMap<>();
        Map<Integer, SourceHealth> sourceHealth = new HashMap<>();
        for (HubSnapshot hub : inputs.hubs) {
            if (hub.isLive()) {
                connectedSitesByHub.put(hub.name(), hub.connectedSites());
                usableHubs.put(hub.name(), new HubSites(hub.connectedSites(), hub.filledSites()));
                hub.sourceHealth().forEach(sourceHealth::putIfAbsent);
            }
        }
        inputs.clockStalls.forEach((siteId, cause) -> sourceHealth.put(
                siteId, sourceHealth.getOrDefault(siteId, SourceHealth.NORMAL).withStallCause(cause)));
        liveHubs = List.copyOf(connectedSitesByHub.keySet());
        connectedSites = connectedSitesByHub.values().stream().reduce(IntRanges.EMPTY, IntRanges::union);
        assignment = new ShardAssignment(assigner, usableHubs, inputs.repairedShards);
        view = new ClusterView(
                inputs.topology,
                connectedSitesByHub,
                assignment.getSitesByHub(),
                inputs.statistics,
                inputs.heldColumns);
        List<Shard> shards = assigner.getShards().stream()
                .map(shard -> inputs.repairedShards.getOrDefault(shard.id(), shard))
                .toList();
        shards.forEach(shard -> shard.replicas()
                .forEach(hub -> shardsByReplica
                        .computeIfAbsent(hub, _ -> new ArrayList<>())
                        .add(shard)));
        status = new ClusterStatus(inputs.topology, inputs.hubs, shards, sourceHealth);
    }

    /** Returns the state under a topology that the controller has not applied yet, or this if it has. */
    ClusterSnapshot withTopology(Topology topology) {
        if (Objects.equals(topology, inputs.topology)) {
            return this;
        }
        Set<String> hubNames = Topology.getNames(topology.hubs());
        Map<Integer, Shard> repairedShards = new HashMap<>(inputs.repairedShards);
        repairedShards
                .values()
                .removeIf(shard -> topology.shards().stream()
                        .noneMatch(planned -> planned.id() == shard.id() && planned.epoch() == shard.epoch()));
        return new ClusterSnapshot(
                new Inputs(
                        topology,
                        inputs.hubs.stream()
                                .filter(hub -> hubNames.contains(hub.name()))
                                .toList(),
                        repairedShards,
                        inputs.clockStalls,
                        inputs.statistics,
                        inputs.describedSites,
                        inputs.heldColumns,
                        inputs.retained),
                new SiteAssigner(topology));
    }

    boolean isLive(String hub) {
        return connectedSitesByHub.containsKey(hub);
    }

    /** Returns the shards of which a hub is a permanent or a temporary replica. */
    List<Shard> getShards(String hub) {
        return shardsByReplica.getOrDefault(hub, List.of());
    }
}
