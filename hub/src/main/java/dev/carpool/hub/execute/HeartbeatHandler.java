package dev.carpool.hub.execute;

import com.sun.management.OperatingSystemMXBean;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveShards;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.store.AggregateStore;
import dev.carpool.protocol.ClockHistory;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.LinkReport;
import dev.carpool.protocol.ProbeSite;
import dev.carpool.protocol.SiteRowCounts;
import dev.carpool.transport.rpc.RpcCall;
import dev.carpool.transport.rpc.RpcHandlers;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies the leader's heartbeats, and answers them with the state of the hub and its sites. It is thread-safe. */
final class HeartbeatHandler {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final SiteTrafficCounter traffic = new SiteTrafficCounter();

    private final CpuLoadMonitor cpuLoad = new CpuLoadMonitor(SYSTEM.getAvailableProcessors());
    private final ClockHistoryRecorder clocks = new ClockHistoryRecorder();
    private final HubInventory inventory;

    private final VersionAdvancer versions;

    private volatile @Nullable ReceivedHeartbeat lastHeartbeat;

    private final WindowRegistry windows;
    private final ObservedSiteGateway gateway;
    private final ReferenceStore references;
    private final AggregateStore store;
    private final LiveShards shards;
    private final HubCaller peers;
    private final BooleanSupplier isDiskStalled;
    private final LongSupplier nanoClock;

    HeartbeatHandler(
            WindowRegistry windows,
            ObservedSiteGateway gateway,
            ReferenceStore references,
            AggregateStore store,
            LiveShards shards,
            HubCaller peers,
            BooleanSupplier isDiskStalled,
            LongSupplier nanoClock) {
        this.windows = windows;
        this.gateway = gateway;
        this.references = references;
        this.store = store;
        this.shards = shards;
        this.peers = peers;
        this.isDiskStalled = isDiskStalled;
        this.nanoClock = nanoClock;
        versions = new VersionAdvancer(store, references);
        inventory = new HubInventory(
                gateway::getStatistics,
                store::getRetained,
                store::getHeldColumns,
                nanoClock,
                Thread::startVirtualThread);
    }

    void registerMethods(RpcHandlers handlers, LiveTopology topology, ExitCause previousExit) {
        handlers.addListener(traffic);
        RpcHandlers forCoordinators = handlers.restrictTo(topology::isCoordinator);
        forCoordinators.register(HubMethods.HEARTBEAT, (request, call) -> handleHeartbeat(request, call, previousExit));
        forCoordinators.register(HubMethods.GET_INVENTORY, (request, _) -> inventory.getChanges(request));
        forCoordinators.register(SiteRowCounts.METHOD, (_, _) -> countSiteRows());
        forCoordinators.registerAsync(
                HubMethods.PROBE_SITE,
                (request, _) -> gateway.probeSite(request.siteId())
                        .thenApply(advance -> new ProbeSite.Reply(advance.latestCommitVersion())));
    }

    private Heartbeat.Reply handleHeartbeat(Heartbeat request, RpcCall call, ExitCause previousExit) {
        windows.applyHeartbeat(request);
        Heartbeat.Control control = request.control();
        Optional.ofNullable(control.repairedShards()).ifPresent(shards::setRepairedShards);
        store.setSitesOfOtherHubs(control.sitesOfOtherHubs());
        store.setBurstRunning(windows.getWindows().stream().anyMatch(window -> window.request.isBurst()));
        store.holdVersions(control.heldVersions(), request.announcedVersion());
        versions.announceVersion(request.announcedVersion(), request.sites());
        long nowNanos = nanoClock.getAsLong();
        ReceivedHeartbeat previous = lastHeartbeat;
        ReceivedHeartbeat current =
                new ReceivedHeartbeat(request, nowNanos, previous == null ? nowNanos : previous.firstReceivedAtNanos());
        lastHeartbeat = current;
        IntRanges unavailableSites =
                IntRanges.from(control.outageNanosBySite().keySet().stream().mapToInt(Integer::intValue));
        IntRanges silentSites =
                gateway.getSilentSites().intersect(request.sites().union(IntRanges.of(SiteLink.REFERENCE_SITE_ID)));
        long latestCommitVersion = gateway.getLatestCommitVersion();
        long siteClockMicros = gateway.getSiteClockMicros(unavailableSites);
        ClockHistory clockHistory = clocks.addSample(nanoClock.getAsLong(), siteClockMicros, latestCommitVersion);
        return new Heartbeat.Reply(
                gateway.getConnectedSites().subtract(store.getUnfilledSites()),
                // A new leader must not take a version below those at which the hubs hold an offline site's data.
                Math.max(latestCommitVersion, gateway.getLatestClosedVersion()),
                gateway.getReferenceCommitVersion(),
                gateway.getFutureCommitVersions(),
                gateway.countRecoveries(),
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                siteClockMicros,
                gateway.getSitesConfirmingClock(),
                windows.readClock(),
                getHeadVersions(unavailableSites.union(silentSites)),
                versions.getReachedVersion(),
                peers.getUnreachableHubs(),
                call.getElapsedNanos(),
                cpuLoad.addSample(nowNanos, SYSTEM.getProcessCpuTime()) || CpuStarvation.getFactor() > 1,
                isDiskStalled.getAsBoolean(),
                previous == null ? Map.of() : previous.heartbeat().extendOutages(nowNanos - previous.receivedAtNanos()),
                gateway.reportCopies(request.copyOrderRevision()),
                new Heartbeat.StoreReport(
                        store.getFilledSites(),
                        shards.get().stream()
                                .filter(shards::isTemporary)
                                .map(Shard::id)
                                .toList(),
                        inventory.pollTag()),
                windows.getWindows().stream()
                        .flatMap(window -> window.meters.takeReport(window.request.windowId()).stream())
                        .toList(),
                control.needsLinkReport()
                        ? new LinkReport(
                                gateway.getConfirmationAgesMs(),
                                gateway.getSourceHealth(),
                                traffic.getTraffic(),
                                previousExit,
                                nowNanos - current.firstReceivedAtNanos(),
                                clockHistory)
                        : null);
    }

    private SiteRowCounts countSiteRows() {
        IntRanges connectedSites = gateway.getConnectedSites();
        return new SiteRowCounts(gateway.getStatistics().entrySet().stream()
                .filter(site -> connectedSites.contains(site.getKey()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        site -> site.getValue().values().stream()
                                .mapToLong(TableStatistics::rowCount)
                                .sum())));
    }

    private Map<Integer, Long> getHeadVersions(IntRanges siteIds) {
        Map<Integer, Long> headVersions = new HashMap<>();
        for (int siteId : siteIds.stream().toArray()) {
            long version =
                    siteId == SiteLink.REFERENCE_SITE_ID ? references.getHeadVersion() : store.getHeadVersion(siteId);
            if (version != 0) {
                headVersions.put(siteId, version);
            }
        }
        return headVersions;
    }

    private record ReceivedHeartbeat(Heartbeat heartbeat, long receivedAtNanos, long firstReceivedAtNanos) {}
}
