package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.LiveCatalog;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubWitness;
import dev.carpool.protocol.PublishTopology;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records requested topologies in the query log and publishes them. While this node leads, it also completes them: it
 * counts a joining site once a hub can read it, and moves the Raft configuration towards the topology.
 */
public final class MembershipService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipService.class);
    private static final Duration STEP_INTERVAL = Duration.ofMillis(250);

    private final NodeConfig config;
    private final LiveTopology topology;
    private final QueryLog log;
    private final TopologyPublisher publisher;
    private final ResultCopies resultCopies;
    private final CatalogService catalog;
    private final InstantSource clock;
    private final Thread thread =
            Thread.ofPlatform().daemon().name("membership").unstarted(this::runSteps);
    private final LostSites lostSites = new LostSites();
    private volatile boolean hasHubReplied;
    private volatile boolean hasHubAwaitedSites;
    private CompletableFuture<?> pendingChange = CompletableFuture.completedFuture(true);
    private CompletableFuture<?> pendingVoterChange = CompletableFuture.completedFuture(true);

    public MembershipService(
            NodeConfig config,
            LiveTopology topology,
            QueryLog log,
            CoordinatorPeers peers,
            HubCaller hubs,
            InstantSource clock) {
        this.config = config;
        this.topology = topology;
        this.log = log;
        this.clock = clock;
        catalog = new CatalogService(LiveCatalog.from(config.catalog()), log, topology, hubs);
        resultCopies = new ResultCopies(hubs);
        publisher = new TopologyPublisher(hubs, peers);
        PublishTopology.register(peers.getHandlers(), topology, () -> IntRanges.EMPTY);
        thread.start();
    }

    public CatalogService getCatalogService() {
        return catalog;
    }

    public HubWitness.Request createHubRequest(HubWitness.Marks marks) {
        long version = topology.getVersioned().version();
        IntRanges countedSites = log.getTable()
                .findMembership()
                .filter(logged -> logged.version() == version)
                .map(Membership::getSites)
                .orElse(IntRanges.EMPTY);
        return new HubWitness.Request(marks, version, catalog.getNewestVersion(), countedSites);
    }

    /** Records a hub's newer topology and catalog. If the log lacks them, it was lost or restored, and the leader adds them. */
    public void addHubReply(HubWitness.Reply reply) {
        Optional.ofNullable(reply.newerTopology()).ifPresent(topology::update);
        Optional.ofNullable(reply.newerCatalog()).ifPresent(catalog::addHubCatalog);
        lostSites.addHubReply(reply);
        hasHubReplied = true;
        if (!reply.isAwaitingSites()) {
            hasHubAwaitedSites = true;
        }
    }

    /** Returns whether a hub has heard from the running sites, and the log has every topology and catalog that the hubs have reported. */
    public boolean isReconciled() {
        return hasHubAwaitedSites
                && catalog.findLostCatalog().isEmpty()
                && log.getTable()
                        .findMembership()
                        .filter(logged ->
                                logged.version() >= topology.getVersioned().version())
                        .filter(logged -> lostSites.findChange(logged).isEmpty())
                        .isPresent();
    }

    /** Returns a status that includes every change acknowledged before the call. */
    public MembershipStatus getStatus() {
        log.commit(new Command.Barrier());
        return createStatus(getMembership());
    }

    /**
     * Commits a topology. Removed sites leave the snapshots at once. It throws OBJECT_NOT_IN_PREREQUISITE_STATE unless
     * the membership is at expectedVersion or already has that topology.
     */
    public MembershipStatus changeTopology(long expectedVersion, Topology requested) {
        Membership current = getStatus().membership();
        if (current.version() == expectedVersion && !current.topology().equals(requested)) {
            TopologyChecks.checkChange(current.getConnectedTopology(), requested);
            resultCopies.checkRemoval(
                    log.getTable().getResults(),
                    Topology.getNames(current.topology().hubs()),
                    Topology.getNames(requested.hubs()));
            Set<String> names = Topology.getNames(requested.coordinators());
            List<NodeAddress> leaving = current.getConnectedTopology().coordinators().stream()
                    .filter(node -> !names.contains(node.name()))
                    .toList();
            log.commit(
                    createChange(current, requested, leaving, current.getSites().intersect(requested.getSiteIds())));
        }
        Membership result = getMembership();
        if (!result.topology().equals(requested)) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "The membership has changed meanwhile: expected_version=%d, version=%d"
                            .formatted(expectedVersion, result.version()));
        }
        return createStatus(result);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private Membership getMembership() {
        return log.getTable()
                .findMembership()
                .orElseThrow(() -> new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The cluster is starting"));
    }

    private MembershipStatus createStatus(Membership membership) {
        return new MembershipStatus(
                membership, new TreeSet<>(log.getVoters()), new TreeSet<>(getReachableNodes(membership)));
    }

    private Set<String> getReachableNodes(Membership membership) {
        Set<String> names = new HashSet<>(publisher.getCurrentNodes(membership.version()));
        names.add(config.name());
        return names;
    }

    private Command createChange(Membership current, Topology next, List<NodeAddress> leaving, IntRanges sites) {
        // The change must rank above the sites' signed versions even if the clock is behind them.
        long minVersion = Math.max(getNowMicros(), lostSites.getNewestVersion() + 1);
        return new Command.ChangeMembership(current.version(), minVersion, next, leaving, sites);
    }

    private long getNowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
    }

    private void runSteps() {
        try {
            while (true) {
                try {
                    runStep();
                } catch (RuntimeException e) {
                    LOG.warn("Cannot update the membership; retrying", e);
                }
                Thread.sleep(STEP_INTERVAL);
            }
        } catch (InterruptedException e) {
            LOG.debug("Stopped following the membership");
        }
    }

    private void runStep() {
        boolean isLeader = log.findLeaderTerm().isPresent();
        Membership current = log.getTable().findMembership().orElse(null);
        LiveTopology.Versioned newest = topology.getVersioned();
        if (current == null || newest.version() > current.version()) {
            // The first version could replace a topology that only the hubs have.
            if (isLeader && pendingChange.isDone() && hasHubReplied) {
                pendingChange = log.append(new Command.ChangeMembership(
                        current == null ? 0 : current.version(),
                        // The log and the hubs may be restored or new, so this must stay below the sites' signed
                        // versions.
                        newest.version() + 1,
                        newest.topology(),
                        List.of(),
                        newest.topology().getSiteIds().subtract(newest.joiningSites())));
            }
            return;
        }
        // A replica that replays old entries would otherwise disconnect from the current leader.
        if (!log.hasCaughtUp()) {
            return;
        }
        // Publishing sends the catalog too, so a hub that has this membership version also has its catalog.
        catalog.runStep(isLeader);
        LiveTopology.Versioned versioned = new LiveTopology.Versioned(
                current.version(),
                current.getConnectedTopology(),
                current.getJoiningSites(),
                current.getRemovedSites());
        topology.update(versioned);
        publisher.publish(versioned);
        // A completed change outranks every signed version, so the sites must have reported theirs before it.
        if (isLeader && pendingChange.isDone() && hasHubAwaitedSites) {
            lostSites
                    .findChange(current)
                    .ifPresentOrElse(change -> addLostSites(current, change), () -> completeChange(current));
        }
        if (isLeader && pendingVoterChange.isDone()) {
            findNextVoters(current.topology().coordinators(), log.getVoters(), getReachableNodes(current))
                    .ifPresent(voters -> changeVoters(current, voters));
        }
    }

    private void addLostSites(Membership current, Command.ChangeMembership change) {
        LOG.warn(
                "The sites know a later membership than the restored query log: added_site_ids={}, removed_site_ids={}",
                change.sites().subtract(current.getSites()).stream().boxed().toList(),
                current.getSites().subtract(change.sites()).stream().boxed().toList());
        pendingChange = log.append(change);
    }

    private void completeChange(Membership current) {
        IntRanges readySites = current.getJoiningSites().intersect(publisher.getConnectedSites());
        Set<String> voters = log.getVoters();
        List<NodeAddress> leaving = current.leavingCoordinators().stream()
                .filter(node -> voters.contains(node.name()) || !pendingVoterChange.isDone())
                .toList();
        if (!readySites.isEmpty() || !leaving.equals(current.leavingCoordinators())) {
            pendingChange = log.append(createChange(
                    current, current.topology(), leaving, current.getSites().union(readySites)));
        }
    }

    private void changeVoters(Membership current, Set<String> voters) {
        LOG.info("Changing the Raft configuration: voters={}", voters);
        pendingVoterChange = log.setVoters(current.getConnectedTopology().coordinators().stream()
                        .filter(node -> voters.contains(node.name()))
                        .toList())
                .exceptionally(error -> {
                    LOG.warn("Cannot change the Raft configuration; retrying: {}", error.toString());
                    return null;
                });
    }

    /**
     * Returns the voters after one more addition or removal, if one is safe. Additions come first, and a removal must
     * leave a reachable majority. An unreachable voter may be removed before its replacement has started.
     */
    static Optional<Set<String>> findNextVoters(
            List<NodeAddress> requested, Set<String> voters, Set<String> reachable) {
        Set<String> names = Topology.getNames(requested);
        Stream<String> additions = names.stream().filter(name -> !voters.contains(name) && reachable.contains(name));
        Stream<String> removals = voters.stream()
                .filter(name -> !names.contains(name) && (voters.containsAll(names) || !reachable.contains(name)));
        return Stream.concat(additions.sorted(), removals.sorted())
                .map(name -> {
                    Set<String> next = new TreeSet<>(voters);
                    if (!next.remove(name)) {
                        next.add(name);
                    }
                    return next;
                })
                .filter(next -> 2 * next.stream().filter(reachable::contains).count() > next.size())
                .findFirst();
    }
}
