package dev.carpool.planner.protocol;

import dev.carpool.core.IntRanges;
import java.util.List;

/**
 * The leader's liveness probe. It also closes the windows whose release was lost: those with an id below
 * {@code nextWindowId} that are not in {@code openWindowIds}.
 */
public record Heartbeat(long term, List<Long> openWindowIds, long nextWindowId) {
    /** {@code latestCommitVersion} is the highest commit version that any site has reported to the hub. */
    public record Reply(IntRanges connectedSites, long latestCommitVersion) {}
}
