package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the leader knows about the hubs and sites at one moment. */
public record ClusterStatus(Topology topology, List<HubSnapshot> hubs) {
    private static final int MAX_DESCRIBED_STALL_COUNT = 5;

    public record HubSnapshot(
            String name,
            boolean isLive,
            boolean isExcluded,
            IntRanges connectedSites,
            int retainedSliceCount,
            Map<Integer, Long> confirmationAgesMs,
            Map<Integer, SourceHealth> sourceHealth) {}

    /** A hub's status. An excluded hub is reachable but gets no work: it is slow, stalled, or has returned in a burst. */
    public record HubStatus(
            String name, boolean live, boolean excluded, long connectedSiteCount, int retainedSliceCount) {}

    /** A site's status. {@code lagMs} is the time since it last confirmed a version, and also grows without queries. */
    public record SiteStatus(
            int siteId,
            String region,
            double bandwidthMbit,
            boolean connected,
            @Nullable Long unavailableSinceMs,
            @Nullable String stallCause,
            List<String> absentTables,
            List<String> undeclaredAbsences,
            List<String> sourceWarnings,
            List<String> hubs,
            @Nullable Long lagMs,
            long bytesSent,
            long bytesReceived,
            long bytesSentPerSecond,
            long bytesReceivedPerSecond,
            @Nullable Long bytesCountedSinceMs) {}

    public List<HubStatus> describeHubs() {
        return hubs.stream()
                .map(hub -> new HubStatus(
                        hub.name, hub.isLive, hub.isExcluded, hub.connectedSites.getSize(), hub.retainedSliceCount))
                .toList();
    }

    public List<SiteStatus> describeSites(TrafficMonitor traffic, SiteOutages outages, long nanos, long epochMs) {
        return topology.sites().stream()
                .map(site -> describeSite(
                        site,
                        traffic.getSiteTraffic(site.siteId(), nanos),
                        traffic.getCountedSinceMs(),
                        epochMs
                                - TimeUnit.NANOSECONDS.toMillis(
                                        outages.getLongestNanos(IntRanges.of(site.siteId()), nanos))))
                .toList();
    }

    public long countLiveHubs() {
        return hubs.stream().filter(HubSnapshot::isLive).count();
    }

    public long countDisconnectedSites() {
        IntRanges connected = hubs.stream().map(HubSnapshot::connectedSites).reduce(IntRanges.EMPTY, IntRanges::union);
        return topology.sites().stream()
                .filter(site -> !connected.contains(site.siteId()))
                .count();
    }

    public IntRanges getStalledSites() {
        return IntRanges.from(hubs.stream()
                        .flatMap(hub -> hub.sourceHealth.keySet().stream())
                        .mapToInt(Integer::intValue)
                        .distinct()
                        .filter(siteId -> getSourceHealth(siteId).stallCause() != null))
                .intersect(topology.getSiteIds());
    }

    /** Names the stalled sources among siteIds with their causes; empty if there is none. */
    public Optional<String> describeStalls(IntRanges siteIds) {
        List<Integer> stalledIds =
                getStalledSites().intersect(siteIds).stream().boxed().toList();
        return stalledIds.stream()
                .limit(MAX_DESCRIBED_STALL_COUNT)
                .map(siteId ->
                        "site %d: %s".formatted(siteId, getSourceHealth(siteId).stallCause()))
                .reduce((left, right) -> left + "; " + right)
                .map(causes -> "Sources are stalled: site_ids=%s (%s)".formatted(stalledIds, causes));
    }

    private SourceHealth getSourceHealth(int siteId) {
        return hubs.stream()
                .filter(HubSnapshot::isLive)
                .flatMap(hub -> Stream.ofNullable(hub.sourceHealth.get(siteId)))
                .findFirst()
                .orElse(SourceHealth.NORMAL);
    }

    private SiteStatus describeSite(
            SiteLink site, TrafficMonitor.SiteTraffic traffic, @Nullable Long countedSinceMs, long outageStartMs) {
        List<String> connectedHubs = hubs.stream()
                .filter(hub -> hub.connectedSites.contains(site.siteId()))
                .map(HubSnapshot::name)
                .toList();
        Long lagMs = hubs.stream()
                .filter(HubSnapshot::isLive)
                .flatMap(hub -> Stream.ofNullable(hub.confirmationAgesMs.get(site.siteId())))
                .min(Comparator.naturalOrder())
                .orElse(null);
        SourceHealth health = getSourceHealth(site.siteId());
        return new SiteStatus(
                site.siteId(),
                site.region(),
                site.bandwidthMbit(),
                !connectedHubs.isEmpty(),
                connectedHubs.isEmpty() || health.stallCause() != null ? outageStartMs : null,
                health.stallCause(),
                health.absentTables(),
                health.undeclaredAbsences(),
                health.warnings(),
                connectedHubs,
                lagMs,
                traffic.total().fromSite(),
                traffic.total().toSite(),
                traffic.perSecond().fromSite(),
                traffic.perSecond().toSite(),
                countedSinceMs);
    }
}
