package dev.carpool.coordinator.cluster;

import dev.carpool.core.SourceHealth;
import java.util.HashMap;
import java.util.Map;

/** Publishes snapshots of the hubs' state from the event loop to other threads. */
final class StatusPublisher {
    private final HubRegistry hubs;
    private final ClusterClock clock;
    private final RetainedSlices retained;
    private volatile ClusterStatus status;

    StatusPublisher(HubRegistry hubs, ClusterClock clock, RetainedSlices retained) {
        this.hubs = hubs;
        this.clock = clock;
        this.retained = retained;
        status = createStatus();
    }

    void publishStatus() {
        status = createStatus();
    }

    /** Returns the latest status. Any thread may call it. */
    ClusterStatus getStatus() {
        return status;
    }

    private ClusterStatus createStatus() {
        return new ClusterStatus(
                hubs.getTopology(),
                hubs.getHubs().stream()
                        .map(hub -> new ClusterStatus.HubSnapshot(
                                hub.name,
                                hub.isLive,
                                hub.isExcluded,
                                hub.connectedSites,
                                retained.getSliceCount(hub.name),
                                hub.confirmationAgesMs,
                                addClockStalls(hub.sourceHealth)))
                        .toList());
    }

    private Map<Integer, SourceHealth> addClockStalls(Map<Integer, SourceHealth> reports) {
        Map<Integer, SourceHealth> health = new HashMap<>(reports);
        clock.getImplausibleCommits().forEach((siteId, version) -> {
            SourceHealth reported = reports.getOrDefault(siteId, SourceHealth.NORMAL);
            health.put(siteId, reported.withStallCause(clock.describeFutureCommit(version)));
        });
        return health;
    }
}
