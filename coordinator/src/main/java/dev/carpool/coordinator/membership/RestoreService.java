package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.RestoreState;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SchemaDrops;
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
import java.util.stream.Stream;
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
     * @param droppedNames the tables and columns that the confirmation would drop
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
                listRepeatedDrops(getNewestCatalog()));
    }

    /**
     * Starts an epoch with the requested nodes. Snapshots cover all its sites at once, since any of them may have joined
     * after the backup. commitUsers runs before the cluster serves again. It throws OBJECT_NOT_IN_PREREQUISITE_STATE
     * if the epoch would drop one of declaredNames, which have the form of {@link SchemaDrops#listNames}.
     */
    public void confirmRestore(Topology requested, Set<String> declaredNames, Runnable commitUsers) {
        Status status = getStatus();
        TopologyChecks.checkChange(status.topology(), requested);
        log.acceptLoss();
        long catalogVersion = getConfirmedCatalog(declaredNames).version();
        commitUsers.run();
        // The clock lets the epoch supersede the changes that only offline nodes have. If it is behind, such a node
        // suspends the cluster again.
        long version =
                Math.max(ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant()), evidence.getNewestVersion() + 1);
        startEpoch(
                version,
                catalogVersion,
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
        var _ = getAcceptedCatalog();
        var _ = getIntactHubVersion();
        log.acceptLoss();
        long catalogVersion = getAcceptedCatalog().version();
        long version = getIntactHubVersion() + 1;
        LiveTopology.Versioned newest = getNewestTopology();
        startEpoch(
                version,
                catalogVersion,
                newest.topology(),
                newest.topology().getSiteIds().subtract(newest.joiningSites()),
                false,
                IntRanges.EMPTY);
    }

    /** Returns the catalog with which a new epoch continues. */
    private CatalogSnapshot getNewestCatalog() {
        return catalog.findLostCatalog().orElseGet(catalog::getOwnCatalog);
    }

    /**
     * Names the drops of newest that the log did not have at the cluster's latest change. They come from a node that has
     * missed a restore. If that change's catalog is unknown, every drop that this coordinator lacks may do so.
     */
    private List<String> listUndoneDrops(CatalogSnapshot newest) {
        return evidence.findLastLoggedCatalog()
                .filter(newest::descendsFrom)
                .map(id -> SchemaDrops.listDropsAfter(id.version(), newest))
                .orElseGet(() -> listLostDrops(newest));
    }

    private List<String> listLostDrops(CatalogSnapshot newest) {
        return SchemaDrops.listDrops(catalog.getOwnCatalog().tables(), newest);
    }

    /** Names the drops that a confirmation repeats, even if newest has added their names again. */
    private List<String> listRepeatedDrops(CatalogSnapshot newest) {
        return Stream.concat(listLostDrops(newest).stream(), listUndoneDrops(newest).stream())
                .distinct()
                .toList();
    }

    private CatalogSnapshot getConfirmedCatalog(Set<String> declaredNames) {
        CatalogSnapshot newest = getNewestCatalog();
        checkNoDrops(listRepeatedDrops(newest).stream()
                .filter(declaredNames::contains)
                .toList());
        return newest;
    }

    private CatalogSnapshot getAcceptedCatalog() {
        CatalogSnapshot newest = getNewestCatalog();
        checkNoDrops(listUndoneDrops(newest));
        return newest;
    }

    private static void checkNoDrops(List<String> droppedNames) {
        if (!droppedNames.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "A node has a later schema that drops %s, which a restore may have undone. %s"
                            .formatted(String.join(", ", droppedNames), QueryLog.RESTORE_ADVICE));
        }
    }

    private long getIntactHubVersion() {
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
            long minVersion,
            long catalogVersion,
            Topology requested,
            IntRanges sites,
            boolean confirmsSites,
            IntRanges removedSites) {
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
                catalogVersion));
        RestoreState result = log.getTable().getRestoreState();
        if (result.nonces().getFirst() != change.nonce()) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW, "The membership has changed meanwhile; repeat the request");
        }
    }
}
