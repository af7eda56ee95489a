package dev.carpool.core.config;

import dev.carpool.core.IntRanges;
import java.util.List;
import java.util.stream.Stream;

/**
 * A stable group of sites whose retained data the same hubs hold. Site 0 is alone in the shard {@link #REFERENCE_ID}.
 *
 * @param epoch grows with each change of sites or replicas
 * @param replicas hub names in order of preference: the primary, then the standby if the cluster has a second hub.
 *     Outside a topology, the temporary replicas follow, with which the leader replaces unreachable ones.
 */
public record Shard(int id, long epoch, IntRanges sites, List<String> replicas) {
    public static final int REFERENCE_ID = 0;
    public static final int REPLICA_COUNT = 2;
    /** Marks a shard that was derived from the hub lists of an earlier release. The leader regroups such shards. */
    public static final long DERIVED_EPOCH = 0;

    public Shard {
        replicas = List.copyOf(replicas);
    }

    public static IntRanges getSites(Stream<Shard> shards) {
        return shards.map(Shard::sites).reduce(IntRanges.EMPTY, IntRanges::union);
    }

    public boolean hasPrimary(String hubName) {
        return replicas.getFirst().equals(hubName);
    }

    public List<String> getTemporaryReplicas() {
        return replicas.subList(Math.min(REPLICA_COUNT, replicas.size()), replicas.size());
    }

    public Shard withReplicas(List<String> newReplicas) {
        return new Shard(id, epoch, sites, newReplicas);
    }

    Shard withSites(IntRanges newSites) {
        return new Shard(id, epoch, newSites, replicas);
    }
}
