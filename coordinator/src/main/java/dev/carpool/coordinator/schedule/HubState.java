package dev.carpool.coordinator.schedule;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.aggregate.HeldColumns;
import java.util.List;
import java.util.Map;

/** What the leader knows of one hub. Only the scheduler's event loop uses it. */
final class HubState {
    final String name;
    boolean hasReplied;
    boolean isResponsive;
    long responsiveSinceNanos;
    boolean isLive;
    boolean isExcluded;
    boolean hasFailed;
    boolean isRemoved;
    boolean isDiskStalled;
    long reachedVersion;
    long recoveryCount;
    long processId;
    long processSeenAtNanos;
    List<String> unreachableHubs = List.of();
    IntRanges connectedSites = IntRanges.EMPTY;
    IntRanges probedSites = IntRanges.EMPTY;
    /** The sites in the last heartbeat, also while the hub is not live. */
    IntRanges reportedSites = IntRanges.EMPTY;

    long statisticsTag;
    long retainedTag;

    Map<Integer, Long> confirmationAgesMs = Map.of();
    Map<Integer, SourceHealth> sourceHealth = Map.of();
    List<HeldColumns> heldColumns = List.of();

    HubState(String name) {
        this.name = name;
    }

    boolean isCutOffFrom(HubState peer) {
        return unreachableHubs.contains(peer.name) || peer.unreachableHubs.contains(name);
    }
}
