package dev.carpool.core.config;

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
        zone = Objects.requireNonNullElse(zone, DEFAULT_ZONE);
    }

    public NodeAddress(String name, String host, int rpcPort, int raftPort, String region) {
        this(name, host, rpcPort, raftPort, region, DEFAULT_ZONE);
    }
}
