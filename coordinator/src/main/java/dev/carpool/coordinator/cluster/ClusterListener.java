package dev.carpool.coordinator.cluster;

import dev.carpool.protocol.Failure;
import dev.carpool.protocol.Heartbeat;

/** The scheduler's callbacks for a {@link ClusterMonitor}. They run on the event loop, and must not block. */
public interface ClusterListener {
    /** Returns the next heartbeat request for a hub. */
    Heartbeat createHeartbeat(String hub, Heartbeat.Control control);

    /** Returns whether a burst of queries is running, during which the return of a failed hub is delayed. */
    boolean isBurstRunning();

    /** Returns whether an open window has moved a hub's work to other hubs. */
    boolean isReplacedInOpenWindow(String hub);

    /** Handles a heartbeat reply, which {@link ClusterState} already reflects. */
    void onHeartbeatReply(String hub, Heartbeat.Reply reply);

    /** Handles an increase in a hub's count of site recoveries. */
    void onSiteRecovered();

    /** Handles a hub that is no longer live or was removed. Its outstanding calls fail after this method returns. */
    void onHubFailure(String hub, Failure failure);
}
