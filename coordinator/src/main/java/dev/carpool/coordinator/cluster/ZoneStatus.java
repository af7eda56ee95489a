package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.cluster.ClusterStatus.HubStatus;
import dev.carpool.coordinator.cluster.ClusterStatus.ShardStatus;
import dev.carpool.core.config.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A failure domain, and whether the cluster would survive its loss in addition to the current failures.
 *
 * @param lossEffects what the loss would cause; empty if the cluster would survive it
 */
public record ZoneStatus(String name, boolean survivesLoss, List<String> lossEffects) {
    public static ZoneStatus fromEffects(String name, List<String> lossEffects) {
        return new ZoneStatus(name, lossEffects.isEmpty(), lossEffects);
    }

    public static List<ZoneStatus> describeZones(ClusterStatus status, Collection<String> unreachableCoordinators) {
        List<NodeAddress> coordinators = status.topology().coordinators();
        List<HubStatus> hubs = status.describeHubs();
        List<ShardStatus> shards = status.describeShards();
        return Stream.concat(coordinators.stream(), status.topology().hubs().stream())
                .map(NodeAddress::zone)
                .distinct()
                .sorted()
                .map(zone -> describeZone(zone, coordinators, unreachableCoordinators, hubs, shards))
                .toList();
    }

    private static ZoneStatus describeZone(
            String zone,
            List<NodeAddress> coordinators,
            Collection<String> unreachableCoordinators,
            List<HubStatus> hubs,
            List<ShardStatus> shards) {
        List<String> effects = new ArrayList<>();
        long remainingCount = coordinators.stream()
                .filter(node -> !node.zone().equals(zone) && !unreachableCoordinators.contains(node.name()))
                .count();
        if (2 * remainingCount <= coordinators.size()) {
            effects.add("%d of %d coordinators would remain, which is no majority"
                    .formatted(remainingCount, coordinators.size()));
        }
        Set<String> remainingHubs = hubs.stream()
                .filter(hub -> !hub.zone().equals(zone) && (hub.live() || hub.excluded()))
                .map(HubStatus::name)
                .collect(Collectors.toSet());
        long lostShardCount = shards.stream()
                .filter(shard -> shard.filledReplicas().stream().noneMatch(remainingHubs::contains))
                .count();
        if (remainingHubs.isEmpty()) {
            effects.add("no hub would remain");
        } else if (lostShardCount > 0) {
            effects.add("%d of %d shards would have no replica".formatted(lostShardCount, shards.size()));
        }
        return fromEffects(zone, effects);
    }
}
