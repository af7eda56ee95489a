package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.cluster.ShardAssignment;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import java.time.Duration;

/**
 * Takes the sites out of a warm query's wait. While there is demand, it announces each next version in the heartbeats,
 * and lets queries use it once every live hub has reached it and the recent filters are resolved at it. If that takes too
 * long, {@link VersionSequence} moves on regardless, so a slow site delays only the queries that read it.
 */
final class VersionAnnouncer {
    /** After this long without a query, nothing is announced and the site links fall silent. */
    private static final Duration DEMAND_TIMEOUT = Duration.ofMinutes(2);

    /** An announcement takes two heartbeats, so a shorter interval leaves no time for it. */
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final VersionSequence versions;
    private final ClusterState cluster;
    private final SliceResolver resolver;
    private final OfflineVersions offlineVersions;
    private final boolean isEnabled;
    private ShardAssignment assignment;
    private long demandEndNanos;
    private long resolvedVersion;

    VersionAnnouncer(
            EventLoop loop,
            SchedulerOptions options,
            VersionSequence versions,
            ClusterState cluster,
            SliceResolver resolver,
            OfflineVersions offlineVersions) {
        this.offlineVersions = offlineVersions;
        this.loop = loop;
        this.versions = versions;
        this.cluster = cluster;
        this.resolver = resolver;
        isEnabled = options.sharing() == SharingMode.FULL
                && options.versionInterval().compareTo(MIN_INTERVAL) >= 0;
        assignment = cluster.getShardAssignment();
        demandEndNanos = loop.getNanos();
    }

    void recordDemand() {
        demandEndNanos = loop.getNanos() + DEMAND_TIMEOUT.toNanos();
    }

    /** The owner calls it periodically, and before it chooses a window's version. */
    void runStep() {
        if (hasDemand() && !cluster.getLiveHubs().isEmpty() && versions.announceIfDue()) {
            long version = versions.getAnnouncedVersion();
            assignment = cluster.getShardAssignment();
            resolver.resolveAhead(version, () -> resolvedVersion = version);
        }
        versions.setOutageStarting(versions.isAnnouncing() && offlineVersions.isOutageStarting(loop.getNanos()));
        if (resolvedVersion == versions.getAnnouncedVersion()
                && !versions.isAwaitingOutage()
                && cluster.haveAllReached(resolvedVersion)) {
            versions.useAnnouncedVersion();
        }
    }

    /** Returns the version for the heartbeats, or 0. */
    long getAnnouncedVersion() {
        return hasDemand() ? versions.getAnnouncedVersion() : 0;
    }

    IntRanges getSites(String hub) {
        return assignment.getSites(hub);
    }

    private boolean hasDemand() {
        return isEnabled && loop.getNanos() - demandEndNanos < 0;
    }
}
