package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.coordinator.loop.IndependentSteps;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.ClusterStateSettings;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.planner.ClusterView;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.LinkReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The scheduler's end of a {@link ClusterController}, for one leader term. It answers from the controller's latest snapshot,
 * and supplies the content of the heartbeats.
 */
public final class ClusterMonitor implements ClusterState {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);
    /** Every second heartbeat asks for a link report. */
    private static final Duration MAX_LINK_REPORT_AGE = Duration.ofMillis(300);
    /** How long a new leader waits for the slowest hub's inventory before it plans with the others. */
    private static final Duration STARTUP_WAIT = Duration.ofMillis(750);

    private final EventLoop loop;
    private final EventLoop controlLoop;
    private final HubCalls calls;

    private final ClusterListener listener;
    private final ClusterController controller;
    private final ClusterClock clock;
    private final StatisticsWait statisticsWait;
    private final SiteOutages outages = new SiteOutages();
    private final TrafficMonitor traffic = new TrafficMonitor();
    private final Map<String, HubProcess> processes = new LinkedHashMap<>();
    private volatile ClusterSnapshot snapshot;
    private boolean areOutagesCurrent;
    private boolean hasStartupWaitEnded;
    private boolean isClosed;

    /** The monitor's settings; docs/configuration.md describes them. */
    public record Options(Duration hubTimeout, Duration repairDelay, Duration maxClockSkew, Duration maxSiteClockSkew) {
        public static Options from(Settings settings) {
            return new Options(
                    settings.get(ClusterStateSettings.SCHEDULER_HUB_TIMEOUT),
                    settings.get(ClusterStateSettings.RETENTION_REPAIR_DELAY),
                    settings.get(ClusterStateSettings.QUERY_MAX_CLOCK_SKEW),
                    settings.get(ClusterStateSettings.SITE_MAX_CLOCK_SKEW));
        }
    }

    /** {@code loop} and {@code calls} are the scheduler's. The controller runs on {@code controlLoop}. */
    public ClusterMonitor(
            EventLoop loop,
            EventLoop controlLoop,
            HubCalls calls,
            Topology topology,
            Options options,
            ClusterListener listener) {
        this.loop = loop;
        this.controlLoop = controlLoop;
        this.calls = calls;
        this.listener = listener;

        controller = new ClusterController(
                controlLoop, calls.createForLoop(controlLoop), topology, options, traffic, new Subscriber());
        snapshot = controller.getSnapshot();
        clock = new ClusterClock(loop, options.maxClockSkew(), options.maxSiteClockSkew());
        statisticsWait = new StatisticsWait(loop, () -> snapshot);
        addProcesses(topology);
    }

    /** Starts the heartbeats. Call it once, on the scheduler's loop. */
    public void start() {
        loop.schedule(STARTUP_WAIT, () -> hasStartupWaitEnded = true);
        runRound();
    }

    /** Stops the heartbeats, and ignores the controller's further output. Call it on the scheduler's loop. */
    public void close() {
        isClosed = true;
    }

    /** Applies a topology at once. The failures of its removed hubs follow. Call it on the scheduler's loop. */
    public void setTopology(Topology topology) {
        Set<String> names = Topology.getNames(topology.hubs());
        processes.keySet().stream().filter(hub -> !names.contains(hub)).forEach(clock::removeHub);
        processes.keySet().retainAll(names);
        addProcesses(topology);
        setSnapshot(snapshot.withTopology(topology));
        controlLoop.execute(() -> controller.setTopology(topology));
    }

    @Override
    public boolean isReady() {
        return !getLiveHubs().isEmpty()
                && (hasStartupWaitEnded
                        || snapshot.inputs.hubs().stream().allMatch(hub -> hub.isLive() && hub.hasInventory()));
    }

    @Override
    public List<String> getLiveHubs() {
        return snapshot.liveHubs;
    }

    @Override
    public boolean isLive(String hub) {
        return snapshot.isLive(hub);
    }

    @Override
    public List<String> getLiveStalledHubs() {
        return snapshot.inputs.hubs().stream()
                .filter(hub -> hub.isLive() && hub.isDiskStalled())
                .map(ClusterStatus.HubSnapshot::name)
                .toList();
    }

    @Override
    public boolean haveAllReached(long announcedVersion) {
        return processes.entrySet().stream()
                .allMatch(entry -> entry.getValue().reachedVersion == announcedVersion || !isLive(entry.getKey()));
    }

    @Override
    public IntRanges getConnectedSites() {
        return snapshot.connectedSites;
    }

    @Override
    public Optional<String> findHub(int siteId) {
        return snapshot.connectedSitesByHub.entrySet().stream()
                .min(Comparator.comparing(hub -> !hub.getValue().contains(siteId)))
                .map(Map.Entry::getKey);
    }

    @Override
    public List<String> getResultReplicas(String mergeHub, RandomGenerator random) {
        List<NodeAddress> candidates =
                new ArrayList<>(snapshot.inputs.topology().hubs());
        candidates.removeIf(hub -> !hub.name().equals(mergeHub) && !isLive(hub.name()));
        // random may be a SecureRandom, which is slow.
        Collections.shuffle(candidates, new SplittableRandom(random.nextLong()));
        return NodeAddress.sortOtherZonesFirst(candidates, mergeHub);
    }

    @Override
    public ShardAssignment getShardAssignment() {
        return snapshot.assignment;
    }

    @Override
    public ClusterView getView() {
        return snapshot.view;
    }

    @Override
    public List<Slice> getRetained() {
        return snapshot.inputs.retained();
    }

    @Override
    public boolean awaitStatistics() {
        return statisticsWait.awaitStatistics();
    }

    @Override
    public long getProcessId(String hub) {
        return findProcess(hub).map(process -> process.processId).orElse(0L);
    }

    @Override
    public boolean hasSurvived(String hub, long processId, long nanos) {
        return findProcess(hub)
                .filter(process -> process.processId == processId && process.seenAtNanos - nanos > 0)
                .isPresent();
    }

    @Override
    public Optional<ExitCause> findExitCause(String hub, long nanos) {
        return findProcess(hub).flatMap(process -> process.findExitCause(nanos));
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
        return snapshot.status;
    }

    private Optional<HubProcess> findProcess(String hub) {
        return Optional.ofNullable(processes.get(hub));
    }

    private void addProcesses(Topology topology) {
        topology.hubs().forEach(hub -> processes.computeIfAbsent(hub.name(), _ -> new HubProcess()));
    }

    private void runRound() {
        if (isClosed) {
            return;
        }
        loop.schedule(HEARTBEAT_INTERVAL, this::runRound);
        Map<String, Heartbeat> requests = new LinkedHashMap<>();
        processes.forEach(
                (hub, process) -> requests.put(hub, listener.createHeartbeat(hub, createControl(hub, process))));
        ClusterController.Round round = new ClusterController.Round(
                requests,
                listener.isBurstRunning(),
                processes.keySet().stream()
                        .filter(listener::isReplacedInOpenWindow)
                        .collect(Collectors.toSet()),
                clock.describeStalls());
        controlLoop.execute(() -> controller.runRound(round));
    }

    private Heartbeat.Control createControl(String hub, HubProcess process) {
        List<Shard> shards = snapshot.getShards(hub);
        IntRanges readSites = snapshot.assignment.getSites(hub);
        return new Heartbeat.Control(
                // A new leader's assignment is incomplete until the hubs have replied.
                isReady() ? snapshot.allSites.subtract(readSites) : IntRanges.EMPTY,
                outages.getNanosBySite(
                        Shard.getSites(shards.stream())
                                .union(readSites)
                                .union(IntRanges.of(SiteLink.REFERENCE_SITE_ID)),
                        loop.getNanos()),
                process.hasReplied
                        ? shards.stream()
                                .filter(shard -> !shard.getTemporaryReplicas().isEmpty())
                                .toList()
                        : null,
                process.processId == 0 || loop.getNanos() - process.seenAtNanos > MAX_LINK_REPORT_AGE.toNanos());
    }

    private void setSnapshot(ClusterSnapshot next) {
        // A hub that is only new to this leader has not returned. Its first reply says since when it has served.
        if (next.liveHubs.stream()
                .anyMatch(hub -> !snapshot.isLive(hub)
                        && findProcess(hub)
                                .filter(process -> process.hasReplied)
                                .isPresent())) {
            outages.recordHubReturn(loop.getNanos());
        }
        outages.updateReconnection(snapshot, next, loop.getNanos());
        snapshot = next;
        areOutagesCurrent = false;
    }

    private void handleReply(String hub, HubProcess process, Heartbeat.Reply reply, long sentAtNanos) {
        process.reachedVersion = reply.reachedVersion();
        if (process.hasReplied && reply.recoveryCount() > process.recoveryCount) {
            listener.onSiteRecovered();
        }
        process.recoveryCount = reply.recoveryCount();
        LinkReport links = reply.links();
        if (links != null) {
            if (!process.hasReplied) {
                outages.recordHubReturn(loop.getNanos() - links.servingNanos());
            }
            process.observeProcess(links.traffic().counterId(), links.previousExit(), sentAtNanos, loop.getNanos());
        }
        clock.addReport(hub, reply, snapshot.inputs.topology().sites().size());
        if (!areOutagesCurrent) {
            areOutagesCurrent = true;
            IntRanges partialStalls = snapshot.status.getPartiallyStalledSites();
            outages.setPartiallyStalledSites(partialStalls, loop.getNanos());
            outages.setUnavailableSites(
                    snapshot.allSites
                            .subtract(snapshot.connectedSites)
                            .union(snapshot.status.getStalledSites().subtract(partialStalls)),
                    loop.getNanos());
        }
        // Only the first reply has an earlier leader's outages; later ones repeat this leader's heartbeats.
        if (!process.hasReplied) {
            process.hasReplied = true;
            outages.inheritOutages(reply.outageNanosBySite(), loop.getNanos());
        }
        listener.onHeartbeatReply(hub, reply);
    }

    /**
     * Moves the controller's output to the scheduler's loop, in order. That of one event runs as one task, so a hub that has
     * become live gets no work before its reply is handled.
     */
    private final class Subscriber implements ClusterController.Subscriber {
        private final List<Runnable> pendingTasks = new ArrayList<>();

        @Override
        public void onSnapshot(ClusterSnapshot published) {
            addTask(() -> setSnapshot(published.withTopology(snapshot.inputs.topology())));
        }

        @Override
        public void onReply(String hub, Heartbeat.Reply reply, long sentAtNanos) {
            addTask(() -> findProcess(hub).ifPresent(process -> handleReply(hub, process, reply, sentAtNanos)));
        }

        @Override
        public void onFailure(String hub, Failure failure) {
            addTask(() -> listener.onHubFailure(hub, failure));
            addTask(() -> calls.failCalls(hub, failure));
        }

        private void addTask(Runnable task) {
            if (pendingTasks.isEmpty()) {
                controlLoop.execute(this::flushTasks);
            }
            pendingTasks.add(task);
        }

        private void flushTasks() {
            List<Runnable> tasks = List.copyOf(pendingTasks);
            pendingTasks.clear();
            loop.execute(() -> {
                if (!isClosed) {
                    IndependentSteps.runForEach(tasks, Runnable::run);
                }
            });
        }
    }
}
