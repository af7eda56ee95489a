package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.CopyOrder;
import dev.carpool.protocol.CopyReport;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ProbeSite;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Maintains the {@link CopyOrder} for one leader: logs barriers for new copies and those that only a hub has, and asks the pending sites. */
final class CopyBarriers {
    /** Each barrier costs one request to every site, so copies within this interval share one. */
    private static final Duration BARRIER_INTERVAL = Duration.ofSeconds(1);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PROBE_RETRY_DELAY = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final HubCalls calls;
    private final ClusterState cluster;
    private final VersionSequence versions;
    private final CopyOrderLog log;
    private final CopyOrderReplicas replicas;
    private final Map<String, Map<Integer, Long>> reportedCopyIdsByHub = new TreeMap<>();
    private final Set<Integer> probedSites = new HashSet<>();
    private final Map<Integer, CopyOrder.LatestCommit> unloggedCommits = new TreeMap<>();
    private long nextBarrierNanos;
    private boolean isAppending;

    /** The lowest version of a barrier that may yet commit. It already applies to results. */
    private long unloggedBarrierVersion = Long.MAX_VALUE;

    CopyBarriers(EventLoop loop, HubCalls calls, ClusterState cluster, VersionSequence versions, CopyOrderLog log) {
        this.loop = loop;
        this.calls = calls;
        this.cluster = cluster;
        this.versions = versions;
        this.log = log;
        replicas = new CopyOrderReplicas(loop, calls, log);
        nextBarrierNanos = loop.getNanos();
    }

    /** Returns the revision for a hub's next heartbeat. */
    CopyOrder.Revision getExpectedRevision(String hub) {
        return replicas.getExpectedRevision(hub);
    }

    void handleReport(String hub, CopyReport report) {
        reportedCopyIdsByHub.put(hub, report.newCopyIds());
        if (report.storedOrder() != null) {
            replicas.setStoredOrder(hub, report.storedOrder());
        }
        replicas.updateHub(hub);
    }

    /** The owner calls it periodically, with the sites of the topology. */
    void runStep(IntRanges siteIds) {
        // It comes first, so that a copy gets no second barrier while a hub's order has one.
        if (!isAppending) {
            replicas.findUnloggedOrder().ifPresent(order -> awaitAppend(log.mergeOrder(order), () -> {}));
        }
        if (!cluster.isReady()) {
            return;
        }
        versions.requireVersion(log.getOrder().maxGapEnd());
        probePendingSites(siteIds);
        appendLatestCommits();
        appendBarrier(siteIds);
    }

    /** Returns why a result that has read {@code siteIds} at {@code version} must be discarded. */
    Optional<Failure> findFailure(IntRanges siteIds, long version) {
        CopyOrder order = log.getOrder();
        IntRanges pendingSites = version >= unloggedBarrierVersion
                        || replicas.findUnloggedOrder().isPresent()
                ? siteIds
                : order.getPendingSites(version).intersect(siteIds);
        IntRanges unreadableSites = pendingSites.isEmpty()
                ? order.selectSitesInGap(siteIds, version)
                : pendingSites.intersect(cluster.getClock().getSitesAhead());
        if (!unreadableSites.isEmpty()) {
            return Optional.of(Failure.of(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "Snapshot too old: a site has copied its source, so snapshot_version=%d may violate a min_version at site_ids=%s"
                            .formatted(version, unreadableSites.stream().boxed().toList())));
        }
        return pendingSites.isEmpty() ? Optional.empty() : Optional.of(Failure.ofUnavailableSites(pendingSites, 0));
    }

    /** Returns whether {@code version} precedes the end of a gap, and later windows take a version beyond all gaps. */
    boolean advancePastGaps(long version) {
        long gapEnd = log.getOrder().maxGapEnd();
        return version < gapEnd && versions.requireVersion(gapEnd);
    }

    private void appendBarrier(IntRanges siteIds) {
        if (isAppending || loop.getNanos() - nextBarrierNanos < 0) {
            return;
        }
        CopyOrder order = log.getOrder();
        Map<Integer, Long> newCopyIds = new TreeMap<>();
        reportedCopyIdsByHub.values().stream()
                .flatMap(copyIds -> copyIds.entrySet().stream())
                .filter(copy -> siteIds.contains(copy.getKey()) && !order.hasBarrier(copy.getKey(), copy.getValue()))
                .forEach(copy -> newCopyIds.put(copy.getKey(), copy.getValue()));
        // After a failed append, the next one settles whether that has committed, even if it adds no copy.
        if (!newCopyIds.isEmpty() || unloggedBarrierVersion != Long.MAX_VALUE) {
            nextBarrierNanos = loop.getNanos() + BARRIER_INTERVAL.toNanos();
            long version = versions.getUnusedVersion();
            unloggedBarrierVersion = Math.min(unloggedBarrierVersion, version);
            awaitAppend(log.addBarrier(newCopyIds, version, siteIds), () -> {
                unloggedBarrierVersion = Long.MAX_VALUE;
                probePendingSites(siteIds);
            });
        }
    }

    private void appendLatestCommits() {
        if (!isAppending && !unloggedCommits.isEmpty()) {
            List<CopyOrder.LatestCommit> commits = List.copyOf(unloggedCommits.values());
            awaitAppend(
                    log.addLatestCommits(commits),
                    () -> commits.forEach(commit -> unloggedCommits.remove(commit.siteId())));
        }
    }

    /** A later step repeats an append that has failed. */
    private void awaitAppend(CompletableFuture<?> append, Runnable onCommit) {
        isAppending = true;
        var _ = append.whenComplete((_, error) -> loop.execute(() -> {
            isAppending = false;
            if (error == null) {
                versions.requireVersion(log.getOrder().maxGapEnd());
                onCommit.run();
            }
        }));
    }

    private void probePendingSites(IntRanges siteIds) {
        CopyOrder order = log.getOrder();
        if (order.barriers().isEmpty()) {
            return;
        }
        IntRanges reachableSites = cluster.getConnectedSites().intersect(siteIds);
        order
                .getPendingSites(Long.MAX_VALUE)
                .intersect(reachableSites)
                .subtract(cluster.getClock().getSitesAhead())
                .stream()
                .filter(siteId -> !probedSites.contains(siteId) && !unloggedCommits.containsKey(siteId))
                .forEach(siteId ->
                        cluster.findHub(siteId).ifPresent(hub -> probeSite(hub, siteId, order.barrierCount())));
    }

    /** A site with an implausible commit stays pending, since a gap would outlast a recovery that removes the commit. */
    private void probeSite(String hub, int siteId, long barrierNumber) {
        probedSites.add(siteId);
        Runnable retryLater = () -> loop.schedule(PROBE_RETRY_DELAY, () -> probedSites.remove(siteId));
        calls.send(
                hub,
                HubMethods.PROBE_SITE,
                new ProbeSite(siteId),
                PROBE_TIMEOUT,
                reply -> {
                    if (versions.observeCommit(reply.latestCommitVersion())) {
                        probedSites.remove(siteId);
                        unloggedCommits.put(
                                siteId, new CopyOrder.LatestCommit(siteId, barrierNumber, reply.latestCommitVersion()));
                    } else {
                        retryLater.run();
                    }
                },
                _ -> retryLater.run());
    }
}
