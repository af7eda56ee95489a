package dev.carpool.coordinator.schedule;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Topology;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.Placement;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.GetInventory;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ProbeSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the hubs for liveness, connected sites, statistics and retained slices. */
final class HubMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(HubMonitor.class);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);
    private static final Duration INVENTORY_INTERVAL = Duration.ofMillis(500);
    private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);
    /** How long a new leader waits for the slowest hub's inventory before it plans with the others. */
    private static final Duration STARTUP_WAIT = Duration.ofMillis(750);

    private final EventLoop loop;
    private final HubCalls calls;
    private Topology topology;
    private final SiteOutages outages = new SiteOutages();
    private final Duration hubTimeout;

    private final SlowHubDetector slowHubs;
    private final HubSelector selector;
    private final SiteStatistics statistics;
    private final ClusterClock clock;
    private final Listener listener;
    private final Map<String, HubState> hubs = new LinkedHashMap<>();
    private final TrafficMonitor traffic = new TrafficMonitor();
    private final RetainedSlices retained = new RetainedSlices(this::isLive);
    private boolean hasStartupWaitEnded;

    private volatile ClusterStatus status;

    /** The scheduler's side of the polling. */
    interface Listener {
        Heartbeat createHeartbeat(String hub);

        boolean isBurstRunning();

        boolean isReplacedInOpenWindow(String hub);

        void onHeartbeatReply(String hub, Heartbeat.Reply reply);

        void onSiteRecovered();

        void onHubFailure(String hub, Failure failure);
    }

    HubMonitor(EventLoop loop, HubCalls calls, Topology topology, SchedulerOptions options, Listener listener) {
        this.loop = loop;
        this.calls = calls;
        this.topology = topology;
        hubTimeout = options.hubTimeout();
        clock = new ClusterClock(loop, options.maxClockSkew(), options.maxSiteClockSkew());

        slowHubs = new SlowHubDetector();
        selector = new HubSelector(loop, slowHubs, listener);
        statistics = new SiteStatistics(loop, this::getConnectedSites);
        this.listener = listener;
        topology.hubs().forEach(address -> hubs.put(address.name(), new HubState(address.name())));
        status = createStatus();
    }

    void start() {
        loop.schedule(STARTUP_WAIT, () -> hasStartupWaitEnded = true);
        hubs.values().forEach(hub -> {
            sendHeartbeat(hub);
            requestInventory(hub);
        });
    }

    /** Starts to poll the added hubs, and treats the removed ones as failed. */
    void setTopology(Topology newTopology) {
        topology = newTopology;
        Set<String> names = Topology.getNames(topology.hubs());
        for (HubState hub : List.copyOf(hubs.values())) {
            if (!names.contains(hub.name)) {
                hubs.remove(hub.name);
                hub.isRemoved = true;
                clock.removeHub(hub.name);
                slowHubs.removeHub(hub.name);
                retained.applyReport(hub.name, new GetInventory.Retained(true, List.of()));
                markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "removed from the cluster");
            }
        }
        for (NodeAddress address : topology.hubs()) {
            HubState hub = new HubState(address.name());
            if (hubs.putIfAbsent(hub.name, hub) == null) {
                sendHeartbeat(hub);
                requestInventory(hub);
            }
        }
        status = createStatus();
    }

    /** Returns whether a window should wait for the statistics of a connected site, and starts that wait. */
    boolean awaitStatistics() {
        return statistics.awaitMissingSites().intersects(topology.getSiteIds());
    }

    /** Returns the sites that each live hub would read without some hubs; empty if no hub is left. */
    Map<String, IntRanges> assignSites(Set<String> excludedHubs) {
        Map<String, IntRanges> connectedSites = streamLiveHubs()
                .filter(hub -> !excludedHubs.contains(hub.name))
                .collect(Collectors.toMap(hub -> hub.name, hub -> hub.connectedSites));
        return connectedSites.isEmpty() ? Map.of() : Placement.assignSites(topology, connectedSites);
    }

    /** Returns no site while a new leader still waits for the first replies. */
    IntRanges getSitesOfOtherHubs(String hub) {
        return isReady()
                ? topology.getSiteIds().subtract(assignSites(Set.of()).getOrDefault(hub, IntRanges.EMPTY))
                : IntRanges.EMPTY;
    }

    boolean haveAllReached(long announcedVersion) {
        return streamLiveHubs().allMatch(hub -> hub.reachedVersion == announcedVersion);
    }

    ClusterClock getClock() {
        return clock;
    }

    /** Returns the sites whose latest commit is too far in the future for any snapshot. */
    IntRanges getSitesAhead() {
        return IntRanges.from(getImplausibleCommits().keySet().stream().mapToInt(Integer::intValue));
    }

    /** Such a hub is live only if no other could take its work. */
    List<String> getLiveStalledHubs() {
        return streamLiveHubs()
                .filter(hub -> hub.isDiskStalled)
                .map(hub -> hub.name)
                .toList();
    }

    SiteOutages getOutages() {
        return outages;
    }

    /** Returns whether a window can be planned. */
    boolean isReady() {
        return !getLiveHubs().isEmpty()
                && (hasStartupWaitEnded || hubs.values().stream().allMatch(hub -> hub.isLive && hub.retainedTag != 0));
    }

    List<String> getLiveHubs() {
        return streamLiveHubs().map(hub -> hub.name).toList();
    }

    boolean isLive(String hub) {
        HubState state = hubs.get(hub);
        return state != null && state.isLive;
    }

    /** Returns a number that changes when a hub restarts, or 0 if it is unknown. */
    long getProcessId(String hub) {
        HubState state = hubs.get(hub);
        return state == null ? 0 : state.processId;
    }

    /** Returns whether a process of a hub is known to have run after an instant. */
    boolean hasSurvived(String hub, long processId, long nanos) {
        HubState state = hubs.get(hub);
        return state != null && state.processId == processId && state.processSeenAtNanos - nanos > 0;
    }

    /** Returns why a hub that was lost at an instant had ended, once it has restarted. */
    Optional<ExitCause> findExitCause(String hub, long nanos) {
        return Optional.ofNullable(hubs.get(hub)).flatMap(state -> state.findExitCause(nanos));
    }

    boolean hasAnnouncedStop(String hub) {
        return calls.hasAnnouncedStop(hub);
    }

    boolean hasRepliedAfter(String hub, long nanos) {
        return calls.hasRepliedWithin(hub, Duration.ofNanos(loop.getNanos() - nanos));
    }

    /** Returns a live hub, preferably one to which the site is connected. */
    Optional<String> findHub(int siteId) {
        return streamLiveHubs()
                .min(Comparator.comparing(hub -> !hub.connectedSites.contains(siteId)))
                .map(hub -> hub.name);
    }

    IntRanges getConnectedSites() {
        return streamLiveHubs().map(hub -> hub.connectedSites).reduce(IntRanges.EMPTY, IntRanges::union);
    }

    ClusterView getView() {
        Map<String, IntRanges> connectedSites = new LinkedHashMap<>();
        streamLiveHubs().forEach(hub -> connectedSites.put(hub.name, hub.connectedSites));
        return new ClusterView(
                topology,
                connectedSites,
                statistics.getAll(),
                streamLiveHubs().flatMap(hub -> hub.heldColumns.stream()).toList());
    }

    /** Returns the slices that live hubs retain. The instance changes only when the slices do. */
    List<Slice> getRetained() {
        return retained.getSlices(loop.getNanos());
    }

    /** Returns the latest status. Any thread may call it. */
    ClusterStatus getStatus() {
        return status;
    }

    TrafficMonitor getTraffic() {
        return traffic;
    }

    private Stream<HubState> streamLiveHubs() {
        return hubs.values().stream().filter(hub -> hub.isLive);
    }

    private void sendHeartbeat(HubState hub) {
        if (hub.isRemoved) {
            return;
        }
        long sentAtNanos = loop.getNanos();
        EventLoop.Timer overdue = loop.schedule(SlowHubDetector.SLOW_ROUND_TRIP, () -> {
            slowHubs.observePending(hub.name, loop.getNanos() - sentAtNanos, loop.getNanos());
            updateLiveHubs();
        });
        calls.send(
                hub.name,
                HubMethods.HEARTBEAT,
                listener.createHeartbeat(hub.name),
                hubTimeout,
                reply -> {
                    overdue.cancel();
                    loop.schedule(HEARTBEAT_INTERVAL, () -> sendHeartbeat(hub));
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
                    clock.addReport(hub.name, reply, topology.sites().size());
                    // A busy hub's garbage collections and run queue delay a heartbeat before it is timed.
                    long roundTripNanos = loop.getNanos() - sentAtNanos;
                    slowHubs.addRoundTrip(
                            hub.name,
                            roundTripNanos,
                            reply.isBusy() ? roundTripNanos : reply.handlingNanos(),
                            loop.getNanos());
                    updateLiveHubs();
                    IntRanges lostSites = hub.connectedSites.subtract(reply.connectedSites());
                    hub.connectedSites =
                            hub.isLive ? reply.connectedSites().subtract(hub.probedSites) : IntRanges.EMPTY;
                    streamLiveHubs().forEach(other -> probeSites(other, other.connectedSites.intersect(lostSites)));
                    status = createStatus();
                    outages.setUnavailableSites(
                            topology.getSiteIds().subtract(getConnectedSites()).union(status.getStalledSites()),
                            loop.getNanos());
                    // Later replies only repeat this leader's own heartbeats.
                    if (!hub.hasReplied) {
                        hub.hasReplied = true;
                        outages.inheritOutages(reply.outageNanosBySite(), loop.getNanos());
                    }
                    listener.onHeartbeatReply(hub.name, reply);
                },
                failure -> {
                    overdue.cancel();
                    loop.schedule(HEARTBEAT_INTERVAL, () -> sendHeartbeat(hub));
                    // A hub that is late with a heartbeat but answers other calls is busy, and replanning would add
                    // load.
                    boolean isBusy = loop.getNanos() - sentAtNanos >= hubTimeout.toNanos()
                            && calls.hasRepliedWithin(hub.name, hubTimeout.dividedBy(2));
                    hub.isResponsive &= isBusy;
                    if (isBusy) {
                        slowHubs.addRoundTrip(hub.name, loop.getNanos() - sentAtNanos, 0, loop.getNanos());
                    } else if (hub.isLive) {
                        slowHubs.removeHub(hub.name);
                        markFailed(hub, ErrorCode.CONNECTION_FAILURE, failure.message());
                    }
                });
    }

    /**
     * A query needs its hubs to reach each other, so the live hubs are a fully connected subset of the responsive ones.
     */
    private void updateLiveHubs() {
        List<HubState> responsive =
                hubs.values().stream().filter(hub -> hub.isResponsive).toList();

        List<HubState> connected = new ArrayList<>();
        for (HubState hub : HubSelector.sortByPreference(responsive)) {
            if (connected.stream().noneMatch(hub::isCutOffFrom)) {
                connected.add(hub);
            } else if (hub.isLive) {
                markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "disconnected from other hubs");
            }
        }
        List<HubState> stalled = HubSelector.removeStalledHubs(connected);
        List<HubState> excluded = selector.removeAvoidedHubs(connected, topology);
        hubs.values().forEach(hub -> hub.isExcluded = excluded.contains(hub) || stalled.contains(hub));
        for (HubState hub : connected) {
            if (!hub.isLive) {
                LOG.info("Hub is live: hub={}", hub.name);
                hub.isLive = true;
                outages.recordHubReturn(loop.getNanos());
                retained.handleLivenessChange();
                hub.connectedSites = hub.reportedSites.subtract(hub.probedSites);
            }
        }
        stalled.stream()
                .filter(hub -> hub.isLive)
                .forEach(hub -> markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "its disk has stalled"));
        excluded.stream()
                .filter(hub -> hub.isLive)
                .forEach(hub -> markFailed(hub, ErrorCode.CANNOT_CONNECT_NOW, "slower than the other hubs"));
    }

    /**
     * An idle connection to a silent site stays open for a long time. So when one hub loses a site, the others count as
     * disconnected from it until they have checked. Otherwise a query would wait for each hub's timeout in turn.
     */
    private void probeSites(HubState hub, IntRanges sites) {
        hub.probedSites = hub.probedSites.union(sites);
        hub.connectedSites = hub.connectedSites.subtract(sites);
        sites.stream().forEach(siteId -> {
            Runnable endProbe = () -> hub.probedSites = hub.probedSites.subtract(IntRanges.of(siteId));
            calls.send(
                    hub.name,
                    HubMethods.PROBE_SITE,
                    new ProbeSite(siteId),
                    PROBE_TIMEOUT,
                    _ -> endProbe.run(),
                    _ -> endProbe.run());
        });
    }

    /** {@code code} is CONNECTION_FAILURE if the hub may have crashed. */
    private void markFailed(HubState hub, ErrorCode code, String reason) {
        LOG.warn("Hub is not live: hub={}, reason={}", hub.name, reason);
        hub.isLive = false;
        hub.hasFailed = true;
        hub.connectedSites = IntRanges.EMPTY;
        retained.handleLivenessChange();
        status = createStatus();
        Failure failure = Failure.of(code, "Hub is unreachable: hub=%s, reason=%s".formatted(hub.name, reason));
        listener.onHubFailure(hub.name, failure);
        calls.failCalls(hub.name, failure);
    }

    private void requestInventory(HubState hub) {
        if (hub.isRemoved) {
            return;
        }
        long sentAtNanos = loop.getNanos();
        Runnable scheduleNext = () -> loop.schedule(INVENTORY_INTERVAL, () -> requestInventory(hub));
        calls.send(
                hub.name,
                HubMethods.GET_INVENTORY,
                new GetInventory(hub.statisticsTag, hub.retainedTag),
                INVENTORY_TIMEOUT,
                reply -> {
                    scheduleNext.run();
                    hub.observeProcess(reply.traffic().counterId(), reply.previousExit(), loop.getNanos());
                    hub.processSeenAtNanos = sentAtNanos;
                    applyInventory(hub, reply);
                },
                _ -> scheduleNext.run());
    }

    private void applyInventory(HubState hub, GetInventory.Reply reply) {
        hub.statisticsTag = reply.statisticsTag();
        hub.retainedTag = reply.retainedTag();
        hub.confirmationAgesMs = reply.confirmationAgesMs();
        hub.sourceHealth = reply.sourceHealth();
        hub.heldColumns = reply.heldColumns();
        traffic.addReport(hub.name, reply.traffic(), loop.getNanos());
        if (reply.retained() != null) {
            retained.applyReport(hub.name, reply.retained());
        }
        if (reply.statistics() != null) {
            statistics.addReport(reply.statistics());
        }
    }

    private Map<Integer, Long> getImplausibleCommits() {
        Map<Integer, Long> versions = clock.getFutureCommitVersions();
        versions.values().removeIf(clock::isPlausible);
        return versions;
    }

    private Map<Integer, SourceHealth> addClockStalls(Map<Integer, SourceHealth> reports) {
        Map<Integer, SourceHealth> health = new HashMap<>(reports);
        getImplausibleCommits().forEach((siteId, version) -> {
            SourceHealth reported = reports.getOrDefault(siteId, SourceHealth.NORMAL);
            health.put(siteId, reported.withStallCause(clock.describeFutureCommit(version)));
        });
        return health;
    }

    private ClusterStatus createStatus() {
        return new ClusterStatus(
                topology,
                hubs.values().stream()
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
}
