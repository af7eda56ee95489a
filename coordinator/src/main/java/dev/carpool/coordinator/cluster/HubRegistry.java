package dev.carpool.coordinator.cluster;

import dev.carpool.core.config.Topology;
import dev.carpool.planner.SiteAssigner;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The current topology, and the state of each of its hubs in the order in which they were added. */
final class HubRegistry {
    private final Map<String, HubState> hubs = new LinkedHashMap<>();
    private Topology topology;
    private SiteAssigner assigner;

    HubRegistry(Topology topology, long nowNanos) {
        this.topology = topology;
        assigner = new SiteAssigner(topology);
        addHubs(nowNanos);
    }

    Topology getTopology() {
        return topology;
    }

    SiteAssigner getAssigner() {
        return assigner;
    }

    /** Replaces the topology, and returns the hubs that it no longer has. */
    List<HubState> setTopology(Topology newTopology, long nowNanos) {
        topology = newTopology;
        assigner = new SiteAssigner(topology);
        Set<String> names = Topology.getNames(topology.hubs());
        List<HubState> removed =
                hubs.values().stream().filter(hub -> !names.contains(hub.name)).toList();
        hubs.keySet().retainAll(names);
        addHubs(nowNanos);
        return removed;
    }

    Collection<HubState> getHubs() {
        return Collections.unmodifiableCollection(hubs.values());
    }

    Optional<HubState> findHub(String name) {
        return Optional.ofNullable(hubs.get(name));
    }

    boolean isLive(String hub) {
        HubState state = hubs.get(hub);
        return state != null && state.isLive;
    }

    Stream<HubState> streamLiveHubs() {
        return hubs.values().stream().filter(hub -> hub.isLive);
    }

    private void addHubs(long nowNanos) {
        topology.hubs().forEach(hub -> hubs.computeIfAbsent(hub.name(), name -> new HubState(name, nowNanos)));
    }
}
