package dev.carpool.coordinator.log;

import dev.carpool.protocol.CommitMark;
import java.util.HashMap;
import java.util.Map;

/** The hubs' evidence that a replica has every change, for a coordinator that reaches no leader. */
final class HubConfirmations {
    private final Map<String, Long> replyNanosByHub = new HashMap<>();
    private CommitMark lastChange = CommitMark.NONE;
    private int hubCount;

    synchronized void addReply(String hubName, int currentHubCount, CommitMark change, long nowNanos) {
        replyNanosByHub.put(hubName, nowNanos);
        hubCount = currentHubCount;
        lastChange = lastChange.max(change);
    }

    /**
     * Returns whether most hubs have replied since sinceNanos, and none knows of a change after applied. Fewer hubs may be
     * cut off from a leader together with this node.
     */
    synchronized boolean isCurrent(CommitMark applied, long sinceNanos) {
        return applied.compareTo(lastChange) >= 0
                && 2
                                * replyNanosByHub.values().stream()
                                        .filter(nanos -> nanos - sinceNanos > 0)
                                        .count()
                        > hubCount;
    }
}
