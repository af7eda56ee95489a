package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import java.util.List;
import java.util.Map;

/** What the {@link ClusterController} knows of one hub. Only its loop uses it. */
final class HubState {
    final String name;
    boolean isAwaitingReply;
    boolean hasReplied;
    boolean isResponsive;
    /** When {@link #isResponsive} last changed, or when the controller learned of the hub. */
    long responsivenessChangedAtNanos;

    /** When it last became live, and when it last stopped being live. */
    long liveSinceNanos;

    long failedAtNanos;

    boolean isLive;
    boolean isExcluded;
    boolean hasFailed;
    boolean isDiskStalled;

    /** When its last padded heartbeat was sent, and whether that was slow. */
    long probedAtNanos;

    boolean wasProbeSlow;

    /** The shortest round trip of a heartbeat. */
    long minRoundTripNanos;

    List<String> unreachableHubs = List.of();
    IntRanges connectedSites = IntRanges.EMPTY;
    IntRanges probedSites = IntRanges.EMPTY;

    /** The probed sites whose connection to another hub was closed, and not silent. They are probably healthy. */
    IntRanges unconfirmedSites = IntRanges.EMPTY;
    /** The sites in the last heartbeat, also while the hub is not live. */
    IntRanges reportedSites = IntRanges.EMPTY;

    IntRanges filledSites = IntRanges.EMPTY;
    Map<Integer, SourceHealth> sourceHealth = Map.of();

    HubState(String name, long nowNanos) {
        this.name = name;
        probedAtNanos = nowNanos;
        responsivenessChangedAtNanos = nowNanos;
    }

    void setResponsive(boolean isNowResponsive, long nowNanos) {
        if (isResponsive != isNowResponsive) {
            isResponsive = isNowResponsive;
            responsivenessChangedAtNanos = nowNanos;
        }
    }
}
