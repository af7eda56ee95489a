package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Topology;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The current topology, and the state of each of its hubs in the order in which they were added. */
final class HubRegistry {
    private final Map<String, HubState> hubs = new LinkedHashMap<>();
    private Topology topology;

    HubRegistry(Topology topology) {
        this.topology = topology;
        topology.hubs().forEach(address -> hubs.put(address.name(), new HubState(address.name())));
    }

    Topology getTopology() {
        return topology;
    }

    /** Replaces the topology, and calls {@code onRemoved} or {@code onAdded} after each change to the set of hubs. */
    void setTopology(Topology newTopology, Consumer<HubState> onRemoved, Consumer<HubState> onAdded) {
        topology = newTopology;
        Set<String> names = Topology.getNames(topology.hubs());
        for (HubState hub : List.copyOf(hubs.values())) {
            if (!names.contains(hub.name)) {
                hubs.remove(hub.name);
                hub.isRemoved = true;
                onRemoved.accept(hub);
            }
        }
        for (NodeAddress address : topology.hubs()) {
            HubState hub = new HubState(address.name());
            if (hubs.putIfAbsent(hub.name, hub) == null) {
                onAdded.accept(hub);
            }
        }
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

    IntRanges getConnectedSites() {
        return streamLiveHubs().map(hub -> hub.connectedSites).reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns a new map from each live hub to its connected sites. */
    Map<String, IntRanges> getConnectedSitesByHub() {
        Map<String, IntRanges> connectedSites = new LinkedHashMap<>();
        streamLiveHubs().forEach(hub -> connectedSites.put(hub.name, hub.connectedSites));
        return connectedSites;
    }
}
