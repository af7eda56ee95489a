package dev.carpool.coordinator.cluster;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows about the hubs and sites at one moment.
 *
 * @param shards with their temporary replicas, and without that of site 0
 * @param sourceHealth by site id, the sources that are not normal
 */
public record ClusterStatus(
        Topology topology, List<HubSnapshot> hubs, List<Shard> shards, Map<Integer, SourceHealth> sourceHealth) {
    private static final int MAX_DESCRIBED_STALL_COUNT = 5;

    /** A hub's state. {@code filledSites} is empty while it is unreachable. It is probing its connections to {@code unconfirmedSites}. */
    public record HubSnapshot(
            String name,
            boolean isLive,
            boolean isExcluded,
            boolean isDiskStalled,
            boolean hasInventory,
            IntRanges connectedSites,
            IntRanges unconfirmedSites,
            IntRanges filledSites,
            int retainedSliceCount,
            Map<Integer, SourceHealth> sourceHealth) {}

    /** A shard's status. {@code filledReplicas} are the reachable replicas that have finished copying it. */
    public record ShardStatus(
            int shardId, long epoch, long siteCount, List<String> replicas, List<String> filledReplicas) {}

    /** A hub's status. An excluded hub is reachable but gets no work: it is slow, stalled, or has returned in a burst. */
    public record HubStatus(
            String name,
            String zone,
            boolean live,
            boolean excluded,
            long connectedSiteCount,
            int retainedSliceCount) {}

    /** A site's status. {@code lagMs} is the time since it last confirmed a version, and also grows without queries. */
    public record SiteStatus(
            int siteId,
            int shardId,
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
        Map<String, String> zonesByHub =
                topology.hubs().stream().collect(Collectors.toMap(NodeAddress::name, NodeAddress::zone));
        return hubs.stream()
                .map(hub -> new HubStatus(
                        hub.name,
                        zonesByHub.getOrDefault(hub.name, NodeAddress.DEFAULT_ZONE),
                        hub.isLive,
                        hub.isExcluded,
                        hub.connectedSites.getSize(),
                        hub.retainedSliceCount))
                .toList();
    }

    public List<ShardStatus> describeShards() {
        Map<String, IntRanges> filledSites =
                hubs.stream().collect(Collectors.toMap(HubSnapshot::name, HubSnapshot::filledSites));
        return shards.stream()
                .map(shard -> new ShardStatus(
                        shard.id(),
                        shard.epoch(),
                        shard.sites().getSize(),
                        shard.replicas(),
                        shard.replicas().stream()
                                .filter(hub -> filledSites
                                        .getOrDefault(hub, IntRanges.EMPTY)
                                        .containsAll(shard.sites()))
                                .toList()))
                .toList();
    }

    public List<SiteStatus> describeSites(TrafficMonitor traffic, SiteOutages outages, long nanos, long epochMs) {
        Map<Integer, Integer> shardIds = new HashMap<>();
        shards.forEach(shard -> shard.sites().stream().forEach(siteId -> shardIds.put(siteId, shard.id())));
        Map<Integer, List<String>> hubsBySite = new HashMap<>();
        hubs.forEach(hub -> hub.connectedSites.stream()
                .forEach(siteId -> hubsBySite
                        .computeIfAbsent(siteId, _ -> new ArrayList<>())
                        .add(hub.name)));
        Map<Integer, Long> lagsMs = traffic.getConfirmationAgesMs(
                hubs.stream().filter(HubSnapshot::isLive).map(HubSnapshot::name).toList());
        List<SiteStatus> sites = new ArrayList<>();
        for (SiteLink site : topology.sites()) {
            List<String> connectedHubs = hubsBySite.getOrDefault(site.siteId(), List.of());
            SourceHealth health = getSourceHealth(site.siteId());
            TrafficMonitor.SiteTraffic bytes = traffic.getSiteTraffic(site.siteId(), nanos);
            long outageMs = TimeUnit.NANOSECONDS.toMillis(outages.getUnavailableNanos(site.siteId(), nanos));
            sites.add(new SiteStatus(
                    site.siteId(),
                    shardIds.getOrDefault(site.siteId(), Shard.REFERENCE_ID),
                    site.region(),
                    site.bandwidthMbit(),
                    !connectedHubs.isEmpty(),
                    connectedHubs.isEmpty() || health.stallCause() != null ? epochMs - outageMs : null,
                    health.stallCause(),
                    health.absentTables(),
                    health.undeclaredAbsences(),
                    health.warnings(),
                    connectedHubs,
                    lagsMs.get(site.siteId()),
                    bytes.total().fromSite(),
                    bytes.total().toSite(),
                    bytes.perSecond().fromSite(),
                    bytes.perSecond().toSite(),
                    traffic.getCountedSinceMs()));
        }
        return sites;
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
        return IntRanges.from(sourceHealth.keySet().stream()
                        .mapToInt(Integer::intValue)
                        .filter(siteId -> getSourceHealth(siteId).stallCause() != null))
                .intersect(topology.getSiteIds());
    }

    /** Returns those of {@link #getStalledSites} that still follow their other tables. */
    public IntRanges getPartiallyStalledSites() {
        return IntRanges.from(getStalledSites().stream()
                .filter(siteId -> getSourceHealth(siteId).isPartialStall()));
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
        return sourceHealth.getOrDefault(siteId, SourceHealth.NORMAL);
    }
}
