package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Decides which of the responsive hubs the leader prefers, and which it avoids. */
final class HubSelector {
    private static final int RESULT_COPY_COUNT = 2;
    private static final Duration MAX_RETURN_DELAY = Duration.ofSeconds(60);

    private final EventLoop loop;
    private final SlowHubDetector slowHubs;
    private boolean isBurstRunning;
    private Set<String> replacedHubs = Set.of();

    HubSelector(EventLoop loop, SlowHubDetector slowHubs) {
        this.loop = loop;
        this.slowHubs = slowHubs;
    }

    /** Sets whether a burst is running, and the hubs whose work an open window has moved to other hubs. */
    void setLoad(boolean isBurstRunning, Set<String> replacedHubs) {
        this.isBurstRunning = isBurstRunning;
        this.replacedHubs = replacedHubs;
    }

    /** Removes and returns the hubs whose disks have stalled, unless all have. They can store no result. */
    static List<HubState> removeStalledHubs(List<HubState> candidates) {
        List<HubState> stalled =
                candidates.stream().filter(hub -> hub.isDiskStalled).toList();
        if (stalled.size() == candidates.size()) {
            return List.of();
        }
        candidates.removeAll(stalled);
        return stalled;
    }

    /**
     * Removes and returns the slow and the returning hubs whose work can move without a second transfer of retained data,
     * while enough remain to store each result twice. Live hubs come last, so that no hub returns only to displace another.
     */
    List<HubState> removeAvoidedHubs(List<HubState> candidates, Topology topology) {
        List<HubState> removed = new ArrayList<>();
        for (HubState hub : candidates.stream()
                .sorted(Comparator.comparing(each -> each.isLive))
                .toList()) {
            boolean isSlow = slowHubs.isSlow(hub.name, loop.getNanos());
            if ((isSlow || isReturningInBurst(hub))
                    && candidates.size() > RESULT_COPY_COUNT
                    && canMoveSites(hub, isSlow ? candidates : selectSurvivors(hub, candidates), topology)) {
                candidates.remove(hub);
                removed.add(hub);
            }
        }
        return removed;
    }

    /**
     * Returns whether each of a hub's sites is connected to another candidate that retains its data. A window never returns to
     * a hub that it has replaced, so such a hub cannot take over from a live one.
     */
    private boolean canMoveSites(HubState hub, List<HubState> candidates, Topology topology) {
        List<HubState> others = candidates.stream()
                .filter(other -> !other.equals(hub) && !(hub.isLive && replacedHubs.contains(other.name)))
                .toList();
        return topology.shards().stream()
                .filter(shard -> shard.sites().intersects(hub.reportedSites))
                .allMatch(shard -> others.stream()
                        .filter(other -> shard.id() == Shard.REFERENCE_ID
                                || shard.replicas().contains(other.name))
                        .map(other -> other.reportedSites)
                        .reduce(IntRanges.EMPTY, IntRanges::union)
                        .containsAll(shard.sites().intersect(hub.reportedSites)));
    }

    /** Returns the candidates that have been live since before {@code hub} failed. The caches of the others are as cold as its own. */
    private static List<HubState> selectSurvivors(HubState hub, List<HubState> candidates) {
        return candidates.stream()
                .filter(other -> other.isLive && other.liveSinceNanos - hub.failedAtNanos < 0)
                .toList();
    }

    /**
     * Returns whether a failed hub has just become responsive while a burst is running. It is avoided because its caches
     * are cold, and it would fetch again what is in flight to its sites' standbys.
     */
    private boolean isReturningInBurst(HubState hub) {
        return hub.hasFailed
                && !hub.isLive
                && loop.getNanos() - hub.responsivenessChangedAtNanos < MAX_RETURN_DELAY.toNanos()
                && isBurstRunning;
    }
}
