package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.cluster.ClusterStatus.HubSnapshot;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.LinkReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends the heartbeats, and turns the hubs' replies into {@link ClusterSnapshot}s. It runs on its own loop, so a busy
 * scheduler distorts no round trip. A reply that changes nothing costs constant time.
 */
final class ClusterController {
    private final EventLoop loop;
    private final HubCalls calls;
    private final Duration hubTimeout;
    private final Subscriber subscriber;
    private final HubRegistry hubs;
    private final SlowHubDetector slowHubs = new SlowHubDetector();
    private final HubSelector selector;
    private final HubLiveness liveness;
    private final SiteConnectivity connectivity;
    private final RetainedSlices retained;
    private final InventoryFetcher inventories;
    private final ReplicaRepairer repairer;
    private final TrafficMonitor traffic;
    private Map<Integer, String> clockStalls = Map.of();
    private ClusterSnapshot snapshot;

    /** Receives the controller's output on its loop. A snapshot precedes the reply or failure that has caused it. */
    interface Subscriber {
        void onSnapshot(ClusterSnapshot snapshot);

        void onReply(String hub, Heartbeat.Reply reply, long sentAtNanos);

        void onFailure(String hub, Failure failure);
    }

    /**
     * The scheduler's input to one round of heartbeats.
     *
     * @param replacedHubs the hubs whose work an open window has moved to other hubs
     * @param clockStalls by site id, why snapshots omit the site's latest commits
     */
    record Round(
            Map<String, Heartbeat> requestsByHub,
            boolean isBurstRunning,
            Set<String> replacedHubs,
            Map<Integer, String> clockStalls) {}

    ClusterController(
            EventLoop loop,
            HubCalls calls,
            Topology topology,
            ClusterMonitor.Options options,
            TrafficMonitor traffic,
            Subscriber subscriber) {
        this.loop = loop;
        this.calls = calls;
        this.traffic = traffic;
        this.subscriber = subscriber;
        hubTimeout = options.hubTimeout();
        hubs = new HubRegistry(topology, loop.getNanos());
        retained = new RetainedSlices(hubs::isLive);
        selector = new HubSelector(loop, slowHubs);
        liveness = new HubLiveness(loop, hubs, selector, retained::handleLivenessChange, this::handleHubFailure);
        connectivity = new SiteConnectivity(calls, hubs);
        inventories = new InventoryFetcher(calls, retained, this::publishSnapshot);
        repairer = new ReplicaRepairer(hubs, options.repairDelay());
        snapshot = new ClusterSnapshot(collectInputs(), hubs.getAssigner());
    }

    ClusterSnapshot getSnapshot() {
        return snapshot;
    }

    /** Applies what depends on time, and sends a heartbeat to each hub that has none outstanding. */
    void runRound(Round round) {
        clockStalls = round.clockStalls;
        selector.setLoad(round.isBurstRunning, round.replacedHubs);
        liveness.updateLiveHubs();
        repairer.updateReplicas(loop.getNanos());
        publishSnapshot();
        HubState probedHub =
                BandwidthProbes.findDueHub(hubs.getHubs(), loop.getNanos()).orElse(null);
        round.requestsByHub.forEach((name, request) -> hubs.findHub(name)
                .filter(hub -> !hub.isAwaitingReply)
                .ifPresent(hub -> sendHeartbeat(hub, request, hub.equals(probedHub) || hub.wasProbeSlow)));
    }

    /** Treats the removed hubs as failed. */
    void setTopology(Topology topology) {
        List<HubState> removedHubs = hubs.setTopology(topology, loop.getNanos());
        repairer.applyTopology();
        for (HubState hub : removedHubs) {
            slowHubs.removeHub(hub.name);
            inventories.removeHub(hub.name);
            liveness.markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "removed from the cluster");
        }
        publishSnapshot();
    }

    private void sendHeartbeat(HubState hub, Heartbeat request, boolean isProbe) {
        hub.isAwaitingReply = true;
        long sentAtNanos = loop.getNanos();
        hub.probedAtNanos = isProbe ? sentAtNanos : hub.probedAtNanos;
        hub.wasProbeSlow = false;
        long slowStartNanos = isProbe ? BandwidthProbes.getSlowStartNanos(hub) : 0;
        EventLoop.Timer overdue = loop.schedule(SlowHubDetector.SLOW_ROUND_TRIP.plusNanos(slowStartNanos), () -> {
            slowHubs.observePending(hub.name, loop.getNanos() - sentAtNanos - slowStartNanos, loop.getNanos());
            if (isLiveAndSlow(hub)) {
                liveness.updateLiveHubs();
            }
        });
        Runnable endCall = () -> {
            overdue.cancel();
            hub.isAwaitingReply = false;
        };
        calls.send(
                hub.name,
                HubMethods.HEARTBEAT,
                isProbe ? request.withPadding(BandwidthProbes.PADDING) : request,
                hubTimeout,
                reply -> {
                    endCall.run();
                    recordRoundTrip(hub, reply, loop.getNanos() - sentAtNanos, isProbe);
                    handleReply(hub, reply, sentAtNanos);
                },
                failure -> {
                    endCall.run();
                    handleMissingReply(hub, failure, sentAtNanos);
                });
    }

    private void recordRoundTrip(HubState hub, Heartbeat.Reply reply, long roundTripNanos, boolean isProbe) {
        // The garbage collections and the run queue of a busy hub delay a heartbeat before it is timed.
        long excusedNanos = reply.isBusy()
                ? roundTripNanos
                : reply.handlingNanos() + (isProbe ? BandwidthProbes.getSlowStartNanos(hub) : 0);
        slowHubs.addRoundTrip(hub.name, roundTripNanos, excusedNanos, loop.getNanos());
        hub.wasProbeSlow = isProbe && roundTripNanos - excusedNanos >= SlowHubDetector.SLOW_ROUND_TRIP.toNanos();
        hub.minRoundTripNanos = hub.hasReplied ? Math.min(hub.minRoundTripNanos, roundTripNanos) : roundTripNanos;
    }

    private void handleReply(HubState hub, Heartbeat.Reply reply, long sentAtNanos) {
        long nowNanos = loop.getNanos();
        boolean affectsLiveness = !hub.isResponsive
                || hub.isDiskStalled != reply.isDiskStalled()
                || !hub.unreachableHubs.equals(reply.unreachableHubs())
                || isLiveAndSlow(hub);
        boolean hasChanged =
                affectsLiveness || !hub.filledSites.equals(reply.store().filledSites());
        hub.setResponsive(true, nowNanos);
        hub.isDiskStalled = reply.isDiskStalled();
        hub.unreachableHubs = reply.unreachableHubs();
        hub.reportedSites = reply.connectedSites();
        hub.filledSites = reply.store().filledSites();
        if (!hub.hasReplied) {
            hub.hasReplied = true;
            repairer.adoptReplicas(hub.name, reply.store().temporaryShardIds());
        }
        LinkReport links = reply.links();
        if (links != null) {
            traffic.addReport(hub.name, links.traffic(), nowNanos);
            traffic.setConfirmationAges(hub.name, links.confirmationAgesMs());
            if (!hub.sourceHealth.equals(links.sourceHealth())) {
                hub.sourceHealth = links.sourceHealth();
                hasChanged = true;
            }
        }
        if (affectsLiveness) {
            liveness.updateLiveHubs();
        }
        if (connectivity.updateSites(hub, reply.headVersions().keySet()) || hasChanged) {
            publishSnapshot();
        }
        inventories.fetchIfChanged(hub.name, reply.store().inventoryTag());
        subscriber.onReply(hub.name, reply, sentAtNanos);
    }

    private void handleMissingReply(HubState hub, Failure failure, long sentAtNanos) {
        // A deposed leader must move no work, since the hubs that have yet to hear from its successor would obey.
        if (failure.code() == Heartbeat.NEWER_LEADER_CODE) {
            return;
        }
        // A hub that is late with a heartbeat but answers other calls is busy, and replanning would add load.
        long elapsedNanos = loop.getNanos() - sentAtNanos;
        if (elapsedNanos >= hubTimeout.toNanos() && calls.hasRepliedWithin(hub.name, hubTimeout.dividedBy(2))) {
            slowHubs.addRoundTrip(hub.name, elapsedNanos, 0, loop.getNanos());
            return;
        }
        hub.setResponsive(false, loop.getNanos());
        if (hub.isLive) {
            slowHubs.removeHub(hub.name);
            liveness.markFailed(hub, ErrorCode.CONNECTION_FAILURE, failure.message());
        }
    }

    private boolean isLiveAndSlow(HubState hub) {
        return hub.isLive && slowHubs.isSlow(hub.name, loop.getNanos());
    }

    private void handleHubFailure(String hub, Failure failure) {
        retained.handleLivenessChange();
        publishSnapshot();
        subscriber.onFailure(hub, failure);
        calls.failCalls(hub, failure);
    }

    private void publishSnapshot() {
        ClusterSnapshot.Inputs inputs = collectInputs();
        if (!inputs.equals(snapshot.inputs)) {
            snapshot = new ClusterSnapshot(inputs, hubs.getAssigner());
            subscriber.onSnapshot(snapshot);
        }
    }

    private ClusterSnapshot.Inputs collectInputs() {
        return new ClusterSnapshot.Inputs(
                hubs.getTopology(),
                hubs.getHubs().stream()
                        .map(hub -> new HubSnapshot(
                                hub.name,
                                hub.isLive,
                                hub.isExcluded,
                                hub.isDiskStalled,
                                inventories.hasInventory(hub.name),
                                hub.connectedSites,
                                hub.isLive ? hub.unconfirmedSites : IntRanges.EMPTY,
                                hub.isResponsive ? hub.filledSites : IntRanges.EMPTY,
                                retained.getSliceCount(hub.name),
                                hub.sourceHealth))
                        .toList(),
                repairer.getRepairedShards(),
                clockStalls,
                inventories.getStatistics(),
                inventories.getDescribedSites(),
                inventories.mergeHeldColumns(hubs.streamLiveHubs().map(hub -> hub.name)),
                retained.getSlices(loop.getNanos()));
    }
}
