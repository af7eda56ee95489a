package dev.carpool.core.config;

import dev.carpool.core.IntRanges;
import java.util.List;

/**
 * A stable group of sites whose retained data the same hubs hold. Site 0 is alone in the shard {@link #REFERENCE_ID}.
 *
 * @param epoch grows with each change of sites or replicas
 * @param replicas hub names in order of preference: the primary, the standby, then any temporary replicas
 */
public record Shard(int id, long epoch, IntRanges sites, List<String> replicas) {
    public static final int REFERENCE_ID = 0;

    public Shard {
        replicas = List.copyOf(replicas);
    }

    public boolean hasPrimary(String hubName) {
        return replicas.getFirst().equals(hubName);
    }
}
