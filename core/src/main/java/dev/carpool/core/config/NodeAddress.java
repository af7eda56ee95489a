package dev.carpool.core.config;

/**
 * A coordinator or a hub, as other nodes reach it.
 *
 * @param rpcPort the mutual TLS port for calls between nodes
 * @param raftPort the Raft port of a coordinator; 0 for a hub
 * @param region the network region, which the planner uses for placement
 */
public record NodeAddress(String name, String host, int rpcPort, int raftPort, String region) {}
