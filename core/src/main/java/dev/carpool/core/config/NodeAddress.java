package dev.carpool.core.config;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * A coordinator or a hub, as other nodes reach it.
 *
 * @param rpcPort the mutual TLS port for calls between nodes
 * @param raftPort the Raft port of a coordinator; 0 for a hub
 * @param region the network region; a site's primary is a hub of its region, if there is one
 * @param zone the failure domain; a shard's replicas, and a result's copies, are in different zones
 */
public record NodeAddress(String name, String host, int rpcPort, int raftPort, String region, String zone) {
    public static final String DEFAULT_ZONE = "default";

    public NodeAddress {
        region = Objects.requireNonNullElse(region, SiteLink.DEFAULT_REGION);
        zone = Objects.requireNonNullElse(zone, DEFAULT_ZONE);
    }

    public NodeAddress(String name, String host, int rpcPort, int raftPort, String region) {
        this(name, host, rpcPort, raftPort, region, DEFAULT_ZONE);
    }

    /** Returns the names of the nodes other than {@code name}: first those outside its zone, each part in the given order. */
    public static List<String> sortOtherZonesFirst(List<NodeAddress> nodes, String name) {
        String ownZone = nodes.stream()
                .filter(node -> node.name.equals(name))
                .map(NodeAddress::zone)
                .findFirst()
                .orElse("");
        return nodes.stream()
                .filter(node -> !node.name.equals(name))
                .sorted(Comparator.comparing(node -> node.zone.equals(ownZone)))
                .map(NodeAddress::name)
                .toList();
    }
}
