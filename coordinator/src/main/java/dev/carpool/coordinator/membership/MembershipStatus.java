package dev.carpool.coordinator.membership;

import dev.carpool.core.config.Membership;
import java.util.SortedMap;
import java.util.SortedSet;

/**
 * The reply of {@code /v1/membership}.
 *
 * @param voters the coordinators in this node's Raft configuration
 * @param reachableNodes the hubs and coordinators that answer and hold the current topology
 * @param copyingNodes by name, why a node lacks data or holds its only copy
 */
public record MembershipStatus(
        Membership membership,
        SortedSet<String> voters,
        SortedSet<String> reachableNodes,
        SortedMap<String, String> copyingNodes) {}
