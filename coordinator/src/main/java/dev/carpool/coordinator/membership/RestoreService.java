package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.RestoreState;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** Ends the suspension of a restored cluster, by starting a new epoch with the nodes that an operator confirms. */
public final class RestoreService {
    private final QueryLog log;
    private final LiveTopology topology;
    private final RestoreEvidence evidence;
    private final CatalogService catalog;
    private final InstantSource clock;

    /**
     * What the cluster knows before a confirmation.
     *
     * @param reason why it does not serve; null if it has detected no restore
     * @param topology the newest nodes that a coordinator or hub has
     * @param joiningSites those of its sites that snapshots do not cover
     * @param connectedSites the sites whose restores a confirmation would cover
     * @param nodesAhead the nodes that have a change which the log lacks
     * @param droppedNames the tables and columns of the log that a hub's later catalog drops
     */
    public record Status(
            @Nullable String reason,
            Topology topology,
            IntRanges joiningSites,
            IntRanges connectedSites,
            SortedSet<String> nodesAhead,
            List<String> droppedNames) {
        /** Returns the sites of the topology and of nodesAhead. */
        IntRanges listKnownSites() {
            return topology.getSiteIds()
                    .union(IntRanges.from(
                            nodesAhead.stream().flatMapToInt(name -> SiteLink.findSiteId(name).stream())));
        }
    }

    RestoreService(
            QueryLog log,
            LiveTopology topology,
            RestoreEvidence evidence,
            CatalogService catalog,
            InstantSource clock) {
        this.catalog = catalog;
        this.log = log;
        this.topology = topology;
        this.evidence = evidence;
        this.clock = clock;
    }

    /** Throws CANNOT_CONNECT_NOW until the other coordinators, a hub and its running sites have reported. */
    public Status getStatus() {
        if (!evidence.hasHubAwaitedSites()) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW, "Waiting for a hub to hear from the running sites");
        }
        SortedSet<String> nodesAhead;
        if (log.isLost()) {
            long topologyVersion = topology.getVersioned().version();
            nodesAhead = evidence.getNodesAhead(report -> report.change().version() > topologyVersion);
        } else {
            log.awaitCatchUp();
            RestoreState state = log.getTable().getRestoreState();
            nodesAhead = evidence.getNodesAhead(report -> !state.coversReport(report));
        }
        LiveTopology.Versioned newest = getNewestTopology();
        return new Status(
                log.findRestoreReason().orElse(null),
                newest.topology(),
                newest.joiningSites(),
                evidence.getConnectedSites(),
                nodesAhead,
                catalog.listLostDrops());
    }

    /**
     * Starts an epoch with the requested nodes. Snapshots cover all its sites at once, since any of them may have joined
     * after the backup. commitUsers runs before the cluster serves again.
     */
    public void confirmRestore(Topology requested, Runnable commitUsers) {
        Status status = getStatus();
        TopologyChecks.checkChange(status.topology(), requested);
        log.acceptLoss();
        commitUsers.run();
        // The clock lets the epoch supersede the changes that only offline nodes have. If it is behind, such a node
        // suspends the cluster again.
        long version =
                Math.max(ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant()), evidence.getNewestVersion() + 1);
        startEpoch(
                version,
                requested.planShards(status.topology()),
                requested.getSiteIds(),
                true,
                status.listKnownSites().subtract(requested.getSiteIds()));
    }

    /** Starts an epoch with the nodes that an intact hub has, or throws OBJECT_NOT_IN_PREREQUISITE_STATE. */
    public void acceptHubConfiguration() {
        if (!log.isLost() && (log.isAwaitingReports() || log.findRestoreReason().isEmpty())) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    log.findUnavailableReason().orElse("The query log needs no recovery"));
        }
        // The first check keeps a refused request from giving up entries. The second one sees the loaded log.
        var _ = getIntactHubVersion();
        log.acceptLoss();
        long version = getIntactHubVersion() + 1;
        LiveTopology.Versioned newest = getNewestTopology();
        startEpoch(
                version,
                newest.topology(),
                newest.topology().getSiteIds().subtract(newest.joiningSites()),
                false,
                IntRanges.EMPTY);
    }

    private long getIntactHubVersion() {
        if (catalog.hasUnconfirmedDrop()) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "A hub has a later schema that drops %s, which an earlier restore may have undone. %s"
                            .formatted(String.join(", ", catalog.listLostDrops()), QueryLog.RESTORE_ADVICE));
        }
        return evidence.findIntactHubVersion(log.getTable().getRestoreState())
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "No intact hub has the cluster's latest nodes and schema. " + QueryLog.RESTORE_ADVICE));
    }

    private LiveTopology.Versioned getNewestTopology() {
        LiveTopology.Versioned received = topology.getVersioned();
        return log.getTable()
                .findMembership()
                .filter(logged -> logged.version() >= received.version())
                .map(logged ->
                        new LiveTopology.Versioned(logged.version(), logged.topology(), logged.getJoiningSites()))
                .orElse(received);
    }

    private void startEpoch(
            long minVersion, Topology requested, IntRanges sites, boolean confirmsSites, IntRanges removedSites) {
        Optional<Membership> current = log.getTable().findMembership();
        List<NodeAddress> leaving =
                current.map(logged -> logged.getCoordinatorsOutside(requested)).orElse(List.of());
        Command.ChangeMembership change = new Command.ChangeMembership(
                current.map(Membership::version).orElse(0L), minVersion, requested, leaving, sites);
        log.commit(new Command.ConfirmRestore(
                change,
                confirmsSites,
                removedSites,
                clock.millis() * 1000,
                confirmsSites ? evidence.getSiteRestores() : Set.of(),
                catalog.getNewestVersion()));
        RestoreState result = log.getTable().getRestoreState();
        if (result.nonces().getFirst() != change.nonce()) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW, "The membership has changed meanwhile; repeat the request");
        }
    }
}
