package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubMethods;
import java.time.Duration;

/** Sends heartbeats to the hubs, and records which hubs respond and what they report. */
final class HeartbeatPoller {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

    private final EventLoop loop;
    private final HubCalls calls;
    private final Duration hubTimeout;
    private final HubRegistry hubs;
    private final HubLiveness liveness;
    private final SlowHubDetector slowHubs;
    private final ClusterClock clock;
    private final SiteConnectivity connectivity;
    private final ClusterListener listener;

    HeartbeatPoller(
            EventLoop loop,
            HubCalls calls,
            Duration hubTimeout,
            HubRegistry hubs,
            HubLiveness liveness,
            SlowHubDetector slowHubs,
            ClusterClock clock,
            SiteConnectivity connectivity,
            ClusterListener listener) {
        this.loop = loop;
        this.calls = calls;
        this.hubTimeout = hubTimeout;
        this.hubs = hubs;
        this.liveness = liveness;
        this.slowHubs = slowHubs;
        this.clock = clock;
        this.connectivity = connectivity;
        this.listener = listener;
    }

    /** Sends a heartbeat, and schedules the next one after its outcome, until the hub is removed. */
    void sendHeartbeat(HubState hub) {
        if (hub.isRemoved) {
            return;
        }
        long sentAtNanos = loop.getNanos();
        EventLoop.Timer overdue = loop.schedule(SlowHubDetector.SLOW_ROUND_TRIP, () -> {
            slowHubs.observePending(hub.name, loop.getNanos() - sentAtNanos, loop.getNanos());
            liveness.updateLiveHubs();
        });
        calls.send(
                hub.name,
                HubMethods.HEARTBEAT,
                listener.createHeartbeat(hub.name),
                hubTimeout,
                reply -> {
                    overdue.cancel();
                    loop.schedule(HEARTBEAT_INTERVAL, () -> sendHeartbeat(hub));
                    handleReply(hub, reply, sentAtNanos);
                },
                failure -> {
                    overdue.cancel();
                    loop.schedule(HEARTBEAT_INTERVAL, () -> sendHeartbeat(hub));
                    handleFailure(hub, failure, sentAtNanos);
                });
    }

    private void handleReply(HubState hub, Heartbeat.Reply reply, long sentAtNanos) {
        if (!hub.isResponsive) {
            hub.responsiveSinceNanos = loop.getNanos();
        }
        hub.isResponsive = true;
        hub.unreachableHubs = reply.unreachableHubs();
        hub.reportedSites = reply.connectedSites();
        hub.reachedVersion = reply.reachedVersion();
        hub.isDiskStalled = reply.isDiskStalled();
        if (hub.hasReplied && reply.recoveryCount() > hub.recoveryCount) {
            listener.onSiteRecovered();
        }
        hub.recoveryCount = reply.recoveryCount();
        clock.addReport(hub.name, reply, hubs.getTopology().sites().size());
        // A busy hub's garbage collections and run queue delay a heartbeat before it is timed.
        long roundTripNanos = loop.getNanos() - sentAtNanos;
        slowHubs.addRoundTrip(
                hub.name, roundTripNanos, reply.isBusy() ? roundTripNanos : reply.handlingNanos(), loop.getNanos());
        liveness.updateLiveHubs();
        connectivity.applyHeartbeatReply(hub, reply);
        listener.onHeartbeatReply(hub.name, reply);
    }

    private void handleFailure(HubState hub, Failure failure, long sentAtNanos) {
        // A hub that is late with a heartbeat but answers other calls is busy, and replanning would add load.
        boolean isBusy = loop.getNanos() - sentAtNanos >= hubTimeout.toNanos()
                && calls.hasRepliedWithin(hub.name, hubTimeout.dividedBy(2));
        hub.isResponsive &= isBusy;
        if (isBusy) {
            slowHubs.addRoundTrip(hub.name, loop.getNanos() - sentAtNanos, 0, loop.getNanos());
        } else if (hub.isLive) {
            slowHubs.removeHub(hub.name);
            liveness.markFailed(hub, ErrorCode.CONNECTION_FAILURE, failure.message());
        }
    }
}
