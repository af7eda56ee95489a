package dev.carpool.coordinator.cluster;

import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a shard a temporary replica when one of its replicas stays unreachable, and withdraws it once the permanent ones
 * are filled again. A hub takes part in one copy at a time. The hubs remember their temporary shards for the next leader.
 */
final class ReplicaRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepairer.class);

    private final HubRegistry hubs;
    private final Duration repairDelay;
    private final Map<Integer, Shard> repairedShards = new TreeMap<>();

    ReplicaRepairer(HubRegistry hubs, Duration repairDelay) {
        this.hubs = hubs;
        this.repairDelay = repairDelay;
    }

    /** Returns the shards with temporary replicas, by id. */
    Map<Integer, Shard> getRepairedShards() {
        return Map.copyOf(repairedShards);
    }

    /** Adopts the temporary replicas that an earlier leader has given to a hub. */
    void adoptReplicas(String hub, List<Integer> shardIds) {
        hubs.getAssigner().getShards().stream()
                .filter(shard -> shardIds.contains(shard.id()))
                .forEach(shard -> addReplica(getCurrent(shard), hub));
    }

    /** Moves the temporary replicas to the shards of a new topology. */
    void applyTopology() {
        Map<Integer, Shard> previous = getRepairedShards();
        repairedShards.clear();
        for (Shard planned : hubs.getAssigner().getShards()) {
            previous.getOrDefault(planned.id(), planned).getTemporaryReplicas().stream()
                    .filter(hub -> hubs.findHub(hub).isPresent())
                    .forEach(hub -> addReplica(getCurrent(planned), hub));
        }
    }

    void updateReplicas(long nowNanos) {
        Set<String> lostHubs = hubs.getHubs().stream()
                .filter(hub -> !hub.isResponsive && nowNanos - hub.responsivenessChangedAtNanos > repairDelay.toNanos())
                .map(hub -> hub.name)
                .collect(Collectors.toSet());
        List.copyOf(repairedShards.values()).forEach(shard -> withdrawReplicas(shard, lostHubs));
        if (lostHubs.isEmpty()) {
            return;
        }
        Set<String> copyingHubs = new HashSet<>();
        for (Shard shard : repairedShards.values()) {
            if (shard.getTemporaryReplicas().stream().anyMatch(hub -> hubs.isLive(hub) && !isFilled(hub, shard))) {
                copyingHubs.addAll(shard.replicas());
            }
        }
        for (Shard planned : hubs.getAssigner().getShards()) {
            Shard shard = getCurrent(planned);
            List<String> remaining = shard.replicas().stream()
                    .filter(hub -> !lostHubs.contains(hub))
                    .toList();
            if (remaining.size() < Shard.REPLICA_COUNT && remaining.stream().noneMatch(copyingHubs::contains)) {
                chooseReplica(shard, remaining)
                        .filter(hub -> !copyingHubs.contains(hub))
                        .ifPresent(hub -> {
                            LOG.info("Adding a temporary replica: shard_id={}, hub={}", shard.id(), hub);
                            addReplica(shard, hub);
                            copyingHubs.add(hub);
                            copyingHubs.addAll(remaining);
                        });
            }
        }
    }

    /** Removes the lost temporary replicas, and those that come after enough filled replicas. */
    private void withdrawReplicas(Shard shard, Set<String> lostHubs) {
        List<String> kept = new ArrayList<>();
        int filledCount = 0;
        for (String hub : shard.replicas()) {
            if (kept.size() < Shard.REPLICA_COUNT || (filledCount < Shard.REPLICA_COUNT && !lostHubs.contains(hub))) {
                kept.add(hub);
                filledCount += isFilled(hub, shard) ? 1 : 0;
            } else {
                LOG.info("Withdrawing a temporary replica: shard_id={}, hub={}", shard.id(), hub);
            }
        }
        repairedShards.compute(
                shard.id(), (_, _) -> kept.size() > Shard.REPLICA_COUNT ? shard.withReplicas(kept) : null);
    }

    /** Returns the first live hub in the shard's order, which its sites dial next, preferably outside the zones of {@code remaining}. */
    private Optional<String> chooseReplica(Shard shard, List<String> remaining) {
        Map<String, String> zonesByHub = new HashMap<>();
        for (NodeAddress hub : hubs.getTopology().hubs()) {
            zonesByHub.put(hub.name(), hub.zone());
        }
        Set<String> usedZones = remaining.stream().map(zonesByHub::get).collect(Collectors.toSet());
        return hubs.getAssigner().getHubs(shard).stream()
                .filter(hub -> hubs.isLive(hub) && !shard.replicas().contains(hub))
                .min(Comparator.comparing(hub -> usedZones.contains(zonesByHub.get(hub))));
    }

    private boolean isFilled(String hub, Shard shard) {
        return hubs.findHub(hub)
                .filter(state -> state.isResponsive && state.filledSites.containsAll(shard.sites()))
                .isPresent();
    }

    private Shard getCurrent(Shard planned) {
        return repairedShards.getOrDefault(planned.id(), planned);
    }

    private void addReplica(Shard shard, String hub) {
        if (!shard.replicas().contains(hub)) {
            List<String> replicas = new ArrayList<>(shard.replicas());
            replicas.add(hub);
            repairedShards.put(shard.id(), shard.withReplicas(replicas));
        }
    }
}
