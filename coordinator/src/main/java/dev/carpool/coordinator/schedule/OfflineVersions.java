package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.cluster.SiteOutages;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.SiteLink;
import dev.carpool.protocol.Failure;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The last versions of the disconnected sites, from the heartbeats. A query that reads such a site is not run at a later one. */
final class OfflineVersions {
    /** The heartbeats of one round share a list of held versions. */
    private static final Duration HELD_VERSIONS_EXPIRY = Duration.ofMillis(100);

    private final ClusterState cluster;
    private final Duration siteHistory;
    private final Map<String, Map<Integer, Long>> headVersionsByHub = new HashMap<>();
    private List<Long> heldVersions = List.of();
    private OptionalLong heldAtNanos = OptionalLong.empty();

    OfflineVersions(ClusterState cluster, Duration siteHistory) {
        this.siteHistory = siteHistory;
        this.cluster = cluster;
    }

    void setHeadVersions(String hub, Map<Integer, Long> headVersions) {
        headVersionsByHub.compute(hub, (_, _) -> headVersions.isEmpty() ? null : headVersions);
    }

    /**
     * Returns the failure with which a read of {@code sites} at {@code version} would end. A site of which its hub has reported
     * no version is left to the hub.
     */
    Optional<Failure> findFailure(IntRanges sites, long version) {
        if (headVersionsByHub.isEmpty()) {
            return Optional.empty();
        }
        IntRanges offlineSites = sites.intersect(cluster.getOutages().getUnavailableSites());
        Map<Integer, Long> headVersions = new HashMap<>();
        if (!offlineSites.isEmpty()) {
            offlineSites.subtract(cluster.getConnectedSites()).stream().forEach(siteId -> {
                long headVersion = getHeadVersion(siteId);
                if (headVersion != 0 && headVersion < version) {
                    headVersions.put(siteId, headVersion);
                }
            });
        }
        return headVersions.values().stream()
                .min(Comparator.naturalOrder())
                .map(readableVersion -> Failure.ofUnavailableSites(
                        IntRanges.from(headVersions.keySet().stream().mapToInt(Integer::intValue)), readableVersion));
    }

    /** Returns whether a site has stopped responding, but queries can neither exclude it nor take its last version yet. */
    boolean isOutageStarting(long nowNanos) {
        SiteOutages outages = cluster.getOutages();
        IntRanges knownSites = outages.getUnavailableSites().subtract(outages.getReconnectingSites(nowNanos));
        return headVersionsByHub.entrySet().stream()
                .filter(report -> cluster.isLive(report.getKey()))
                .anyMatch(report -> !report.getValue().keySet().stream().allMatch(knownSites::contains));
    }

    /** Returns the versions at which hubs keep all sites readable: those of the outages that are shorter than the sites' history. */
    List<Long> getHeldVersions(long nowNanos) {
        if (heldAtNanos.isEmpty() || nowNanos - heldAtNanos.getAsLong() >= HELD_VERSIONS_EXPIRY.toNanos()) {
            long minVersion =
                    Math.max(1, cluster.getClock().getEarliestMicros() - TimeUnit.MICROSECONDS.convert(siteHistory));
            heldVersions = cluster.getOutages().getUnavailableSites().stream()
                    .mapToLong(this::getHeadVersion)
                    .filter(version -> version >= minVersion)
                    .distinct()
                    .boxed()
                    .toList();
            heldAtNanos = OptionalLong.of(nowNanos);
        }
        return heldVersions;
    }

    /** Only a site's own hub reads it, but any hub passes its reference tables on to the others. */
    private long getHeadVersion(int siteId) {
        long headVersion = 0;
        for (Map.Entry<String, Map<Integer, Long>> report : headVersionsByHub.entrySet()) {
            Long version = report.getValue().get(siteId);
            if (version != null
                    && (siteId == SiteLink.REFERENCE_SITE_ID
                            ? cluster.isLive(report.getKey())
                            : cluster.getShardAssignment()
                                    .getSites(report.getKey())
                                    .contains(siteId))) {
                headVersion = Math.max(headVersion, version);
            }
        }
        return headVersion;
    }
}
