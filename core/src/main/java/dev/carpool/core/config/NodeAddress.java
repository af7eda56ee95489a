package dev.carpool.core.config;

/**
 * A coordinator or a hub, as other nodes reach it.
 *
 * @param rpcPort the mutual TLS port for calls between nodes
 * @param raftPort the Raft port of a coordinator; 0 for a hub
 * @param region the network region; a generated topology prefers the hubs of a site's region for that site
 */
public record NodeAddress(String name, String host, int rpcPort, int raftPort, String region) {}
