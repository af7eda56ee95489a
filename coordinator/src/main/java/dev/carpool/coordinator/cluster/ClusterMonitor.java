package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.ClusterStateSettings;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.Topology;
import dev.carpool.planner.ClusterView;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.GetInventory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Maintains the {@link ClusterState} of one leader term. It creates the pollers, and answers from their results. */
public final class ClusterMonitor implements ClusterState {
    /** How long a new leader waits for the slowest hub's inventory before it plans with the others. */
    private static final Duration STARTUP_WAIT = Duration.ofMillis(750);

    private final EventLoop loop;
    private final HubCalls calls;
    private final HubRegistry hubs;
    private final ClusterClock clock;
    private final RetainedSlices retained;
    private final SiteStatistics statistics;
    private final SiteOutages outages = new SiteOutages();
    private final TrafficMonitor traffic = new TrafficMonitor();
    private final SlowHubDetector slowHubs = new SlowHubDetector();
    private final StatusPublisher statusPublisher;
    private final HubLiveness liveness;
    private final HeartbeatPoller heartbeats;
    private final InventoryPoller inventories;
    private boolean hasStartupWaitEnded;

    /** The monitor's settings; docs/configuration.md describes them. */
    public record Options(Duration hubTimeout, Duration maxClockSkew, Duration maxSiteClockSkew) {
        public static Options from(Settings settings) {
            return new Options(
                    settings.get(ClusterStateSettings.SCHEDULER_HUB_TIMEOUT),
                    settings.get(ClusterStateSettings.QUERY_MAX_CLOCK_SKEW),
                    settings.get(ClusterStateSettings.SITE_MAX_CLOCK_SKEW));
        }
    }

    public ClusterMonitor(
            EventLoop loop, HubCalls calls, Topology topology, Options options, ClusterListener listener) {
        this.loop = loop;
        this.calls = calls;
        hubs = new HubRegistry(topology);
        clock = new ClusterClock(loop, options.maxClockSkew(), options.maxSiteClockSkew());
        retained = new RetainedSlices(hubs::isLive);
        statistics = new SiteStatistics(loop, hubs::getConnectedSites);
        statusPublisher = new StatusPublisher(hubs, clock, retained);
        liveness = new HubLiveness(
                loop,
                calls,
                hubs,
                new HubSelector(loop, slowHubs, listener),
                outages,
                retained,
                statusPublisher,
                listener);
        heartbeats = new HeartbeatPoller(
                loop,
                calls,
                options.hubTimeout(),
                hubs,
                liveness,
                slowHubs,
                clock,
                new SiteConnectivity(loop, calls, hubs, outages, statusPublisher),
                listener);
        inventories = new InventoryPoller(loop, calls, retained, statistics, traffic);
    }

    /** Starts to poll the hubs. Call it once, on the event loop. */
    public void start() {
        loop.schedule(STARTUP_WAIT, () -> hasStartupWaitEnded = true);
        hubs.getHubs().forEach(this::startPolling);
    }

    /** Starts to poll the added hubs, and treats the removed ones as failed. Call it on the event loop. */
    public void setTopology(Topology topology) {
        hubs.setTopology(topology, this::handleHubRemoval, this::startPolling);
        statusPublisher.publishStatus();
    }

    @Override
    public boolean isReady() {
        return !getLiveHubs().isEmpty()
                && (hasStartupWaitEnded || hubs.getHubs().stream().allMatch(hub -> hub.isLive && hub.retainedTag != 0));
    }

    @Override
    public List<String> getLiveHubs() {
        return hubs.streamLiveHubs().map(hub -> hub.name).toList();
    }

    @Override
    public boolean isLive(String hub) {
        return hubs.isLive(hub);
    }

    @Override
    public List<String> getLiveStalledHubs() {
        return hubs.streamLiveHubs()
                .filter(hub -> hub.isDiskStalled)
                .map(hub -> hub.name)
                .toList();
    }

    @Override
    public boolean haveAllReached(long announcedVersion) {
        return hubs.streamLiveHubs().allMatch(hub -> hub.reachedVersion == announcedVersion);
    }

    @Override
    public IntRanges getConnectedSites() {
        return hubs.getConnectedSites();
    }

    @Override
    public Optional<String> findHub(int siteId) {
        return hubs.streamLiveHubs()
                .min(Comparator.comparing(hub -> !hub.connectedSites.contains(siteId)))
                .map(hub -> hub.name);
    }

    @Override
    public List<String> getResultReplicas(String mergeHub, RandomGenerator random) {
        List<NodeAddress> candidates = new ArrayList<>(hubs.getTopology().hubs());
        candidates.removeIf(hub -> !hub.name().equals(mergeHub) && !isLive(hub.name()));
        Collections.shuffle(candidates, random);
        return NodeAddress.sortOtherZonesFirst(candidates, mergeHub);
    }

    @Override
    public ShardAssignment getShardAssignment() {
        return new PreferredHubAssignment(hubs.getTopology(), hubs.getConnectedSitesByHub());
    }

    @Override
    public ClusterView getView() {
        return new ClusterView(
                hubs.getTopology(),
                hubs.getConnectedSitesByHub(),
                statistics.getAll(),
                hubs.streamLiveHubs().flatMap(hub -> hub.heldColumns.stream()).toList());
    }

    @Override
    public List<Slice> getRetained() {
        return retained.getSlices(loop.getNanos());
    }

    @Override
    public boolean awaitStatistics() {
        return statistics.awaitMissingSites().intersects(hubs.getTopology().getSiteIds());
    }

    @Override
    public long getProcessId(String hub) {
        return hubs.findHub(hub).map(state -> state.processId).orElse(0L);
    }

    @Override
    public boolean hasSurvived(String hub, long processId, long nanos) {
        return hubs.findHub(hub)
                .filter(state -> state.processId == processId && state.processSeenAtNanos - nanos > 0)
                .isPresent();
    }

    @Override
    public Optional<ExitCause> findExitCause(String hub, long nanos) {
        return hubs.findHub(hub).flatMap(state -> state.findExitCause(nanos));
    }

    @Override
    public boolean hasAnnouncedStop(String hub) {
        return calls.hasAnnouncedStop(hub);
    }

    @Override
    public boolean hasRepliedAfter(String hub, long nanos) {
        return calls.hasRepliedWithin(hub, Duration.ofNanos(loop.getNanos() - nanos));
    }

    @Override
    public ClusterClock getClock() {
        return clock;
    }

    @Override
    public SiteOutages getOutages() {
        return outages;
    }

    @Override
    public TrafficMonitor getTraffic() {
        return traffic;
    }

    @Override
    public ClusterStatus getStatus() {
        return statusPublisher.getStatus();
    }

    private void startPolling(HubState hub) {
        heartbeats.sendHeartbeat(hub);
        inventories.requestInventory(hub);
    }

    private void handleHubRemoval(HubState hub) {
        clock.removeHub(hub.name);
        slowHubs.removeHub(hub.name);
        retained.applyReport(hub.name, new GetInventory.Retained(true, List.of()));
        liveness.markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "removed from the cluster");
    }
}
