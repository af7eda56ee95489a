package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.PublishTopology;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Brings the topology of each hub and each other coordinator up to date, and remembers their latest replies. */
final class TopologyPublisher {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final HubCaller hubs;
    private final CoordinatorPeers peers;
    private final Map<String, PublishTopology.Reply> replies = new ConcurrentHashMap<>();
    private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();

    TopologyPublisher(HubCaller hubs, CoordinatorPeers peers) {
        this.hubs = hubs;
        this.peers = peers;
    }

    /** Calls every node that has no outstanding call, and returns at once. */
    void publish(LiveTopology.Versioned current) {
        Set<String> peerNames = peers.getPeerNames();
        Set<String> names = new HashSet<>(peerNames);
        current.topology().hubs().forEach(hub -> names.add(hub.name()));
        replies.keySet().retainAll(names);
        for (String name : names) {
            if (pendingNames.add(name)) {
                PublishTopology.Reply last = replies.get(name);
                PublishTopology request = new PublishTopology(
                        last != null && current.supersedes(last.version(), last.joiningSites()) ? current : null);
                CompletableFuture<PublishTopology.Reply> call = peerNames.contains(name)
                        ? peers.call(name, PublishTopology.METHOD, request, TIMEOUT)
                        : hubs.call(name, PublishTopology.METHOD, request, TIMEOUT);
                var _ = call.whenComplete((reply, _) -> {
                    replies.compute(name, (_, _) -> reply);
                    pendingNames.remove(name);
                });
            }
        }
    }

    /** Returns the nodes that answered their last call and hold the given version. */
    Set<String> getCurrentNodes(long version) {
        return replies.entrySet().stream()
                .filter(entry -> entry.getValue().version() >= version)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns the sites that a hub can read from. */
    IntRanges getConnectedSites() {
        return replies.values().stream()
                .map(PublishTopology.Reply::connectedSites)
                .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns the connected sites that can send every column of every table. */
    IntRanges getReadySites() {
        return replies.values().stream()
                .map(PublishTopology.Reply::impairedSites)
                .reduce(getConnectedSites(), IntRanges::subtract);
    }
}
