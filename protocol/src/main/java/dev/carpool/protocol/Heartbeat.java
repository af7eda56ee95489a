package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import java.util.List;

/**
 * The leader's liveness probe. It also closes the windows whose release was lost: those with an id below
 * {@code nextWindowId} that are not in {@code openWindowIds}.
 *
 * @param announcedVersion the version that queries will use next, or 0. The hub advances {@code sites} to it.
 */
public record Heartbeat(
        long term, List<Long> openWindowIds, long nextWindowId, long announcedVersion, IntRanges sites) {
    /**
     * A hub's state.
     *
     * @param latestCommitVersion the highest commit version that any site has reported to the hub
     * @param reachedVersion the last announced version for which no site is still awaited
     * @param unreachableHubs the other hubs to which it has no connection
     * @param handlingNanos the time from the arrival of the request until this reply
     */
    public record Reply(
            IntRanges connectedSites,
            long latestCommitVersion,
            long reachedVersion,
            List<String> unreachableHubs,
            long handlingNanos) {}
}
