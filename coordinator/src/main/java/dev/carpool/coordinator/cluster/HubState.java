package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.protocol.ExitCause;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the leader knows of one hub. Only the scheduler's event loop uses it. */
final class HubState {
    private static final int MAX_RESTART_COUNT = 64;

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

    private final Deque<Restart> restarts = new ArrayDeque<>();

    private record Restart(long observedAtNanos, ExitCause cause) {}

    HubState(String name) {
        this.name = name;
    }

    void observeProcess(long newProcessId, ExitCause previousExit, long nowNanos) {
        if (processId != 0 && processId != newProcessId) {
            restarts.addLast(new Restart(nowNanos, previousExit));
            if (restarts.size() > MAX_RESTART_COUNT) {
                restarts.removeFirst();
            }
        }
        processId = newProcessId;
    }

    /** Returns the cause that the first process which was observed after an instant has reported. */
    Optional<ExitCause> findExitCause(long nanos) {
        return restarts.stream()
                .filter(restart -> restart.observedAtNanos - nanos > 0)
                .findFirst()
                .map(Restart::cause);
    }

    boolean isCutOffFrom(HubState peer) {
        return unreachableHubs.contains(peer.name) || peer.unreachableHubs.contains(name);
    }
}
