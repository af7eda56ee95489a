package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.RestoreState;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.LiveCatalog;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.SiteSettings;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.PublishTopology;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
    private static final int MAX_ACTIVE_COUNT_FOR_BALANCING = 20;

    private final NodeConfig config;
    private final LiveTopology topology;
    private final QueryLog log;
    private final TopologyPublisher publisher;
    private final ResultCopies resultCopies;
    private final CopyMonitor copyMonitor;
    private final ShardRebalancer rebalancer;
    private final Predicate<Set<String>> holdsTableFiles;
    private final CatalogService catalog;
    private final HiddenDateConverter hiddenDates;

    private final Thread thread =
            Thread.ofPlatform().daemon().name("membership").unstarted(this::runSteps);
    private final RestoreEvidence evidence;
    private final RestoreService restores;
    private CompletableFuture<?> pendingChange = CompletableFuture.completedFuture(true);
    private CompletableFuture<?> pendingVoterChange = CompletableFuture.completedFuture(true);

    /**
     * Starts following the log.
     *
     * @param holdsTableFiles tells whether a majority of some coordinators hold each file of the saved tables. It may block.
     * @param refillReason tells what this coordinator has yet to copy from its peers
     */
    public MembershipService(
            NodeConfig config,
            LiveTopology topology,
            QueryLog log,
            CoordinatorPeers peers,
            HubCaller hubs,
            Predicate<Set<String>> holdsTableFiles,
            Supplier<Optional<String>> refillReason,
            InstantSource clock) {
        this.config = config;
        this.topology = topology;
        this.log = log;
        this.holdsTableFiles = holdsTableFiles;
        evidence = new RestoreEvidence(config.name(), topology);
        catalog = new CatalogService(LiveCatalog.from(config.catalog()), log, topology, hubs);
        restores = new RestoreService(log, topology, evidence, catalog, clock);
        hiddenDates = new HiddenDateConverter(log, catalog, config.settings().get(SiteSettings.SITE_HISTORY_RETENTION));
        resultCopies = new ResultCopies(hubs);
        copyMonitor = new CopyMonitor(config.name(), hubs, peers, refillReason);
        rebalancer = new ShardRebalancer(hubs, System::nanoTime);
        publisher = new TopologyPublisher(hubs, peers);
        PublishTopology.register(peers.getHandlers(), topology, () -> IntRanges.EMPTY, Map::of);
        thread.start();
    }

    public CatalogService getCatalogService() {
        return catalog;
    }

    public RestoreService getRestoreService() {
        return restores;
    }

    public ClusterCopies getCopies() {
        return copyMonitor.getCopies(
                log.getTable().findMembership().map(Membership::topology).orElseGet(topology::get));
    }

    public CommitIndexStore.Request createHubRequest(CommitIndexStore.Marks marks) {
        boolean isPublishing = log.findLeaderTerm().isPresent() && isLogCurrent();
        // A reply without the topology must not overtake the listener that adds this node's peers.
        return new CommitIndexStore.Request(
                marks,
                topology.getAppliedVersion(),
                catalog.getNewestVersion(),
                isPublishing
                        ? evidence.createPublication(log.getTable().getRestoreState(), catalog.getLoggedId())
                        : null);
    }

    /** Records a hub's newer topology and catalog, and the changes that it and its sites have stored. */
    public void addHubReply(String hubName, CommitIndexStore.Reply reply) {
        Optional.ofNullable(reply.newerTopology()).ifPresent(topology::update);
        Optional.ofNullable(reply.newerCatalog()).ifPresent(catalog::addHubCatalog);
        evidence.addHubReply(hubName, reply);
    }

    /** Returns whether a hub has heard from the running sites, and the log has every change that a node has reported. */
    public boolean isReconciled() {
        return evidence.hasHubAwaitedSites() && catalog.findLostCatalog().isEmpty() && isLogCurrent();
    }

    /** Returns a status that includes every change acknowledged before the call. */
    public MembershipStatus getStatus() {
        log.commit(new Command.Barrier());
        return createStatus(getMembership());
    }

    /**
     * Commits the nodes of a topology, and plans their shards. Removed sites leave the snapshots at once. It throws OBJECT_NOT_IN_PREREQUISITE_STATE unless
     * the membership is at expectedVersion or already has that topology.
     */
    public MembershipStatus changeTopology(long expectedVersion, Topology nodes) {
        Membership current = getStatus().membership();
        Topology requested = nodes.planShards(current.topology());
        log.checkNotRestored();
        if (current.version() == expectedVersion && !current.topology().equals(requested)) {
            TopologyChecks.checkChange(current.getConnectedTopology(), requested);
            resultCopies.checkRemoval(
                    log.getTable().getResults(),
                    Topology.getNames(current.topology().hubs()),
                    Topology.getNames(requested.hubs()));
            getCopies()
                    .checkRetainedData(
                            Topology.getNames(requested.hubs()),
                            current.getSites()
                                    .intersect(requested.getSiteIds())
                                    .subtract(publisher.getConnectedSites())
                                    .subtract(IntRanges.of(SiteLink.REFERENCE_SITE_ID)));
            List<NodeAddress> leaving = current.getCoordinatorsOutside(requested);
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

    private boolean isLogCurrent() {
        return log.hasCaughtUp()
                && log.findRestoreReason().isEmpty()
                && log.getTable().findMembership().isPresent()
                && evidence.findLostChange(log.getTable().getRestoreState()).isEmpty();
    }

    private Membership getMembership() {
        return log.getTable()
                .findMembership()
                .orElseThrow(() -> new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The cluster is starting"));
    }

    private MembershipStatus createStatus(Membership membership) {
        return new MembershipStatus(
                membership,
                new TreeSet<>(log.getVoters()),
                new TreeSet<>(getReachableNodes(membership)),
                getCopies().describeCopyingNodes());
    }

    private Set<String> getReachableNodes(Membership membership) {
        Set<String> names = new HashSet<>(publisher.getCurrentNodes(membership.version()));
        names.add(config.name());
        return names;
    }

    private static Command createChange(Membership current, Topology next, List<NodeAddress> leaving, IntRanges sites) {
        return new Command.ChangeMembership(current.version(), 0, next, leaving, sites);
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
        // A replica that replays old entries would otherwise disconnect from the current leader.
        if (!log.hasCaughtUp() || log.findRestoreReason().isPresent()) {
            return;
        }
        boolean isLeader = log.findLeaderTerm().isPresent();
        if (isLeader && pendingChange.isDone()) {
            findNextCommand().ifPresent(command -> pendingChange = log.append(command));
        }
        Membership current = log.getTable().findMembership().orElse(null);
        if (current == null) {
            return;
        }
        // Publishing sends the catalog too, so a hub that has this membership version also has its catalog.
        catalog.runStep(isLeader);
        hiddenDates.runStep(
                isLeader && isReconciled(),
                current.topology().getSiteIds().subtract(publisher.getReadySites()),
                publisher.getConnectedSites());
        LiveTopology.Versioned versioned = new LiveTopology.Versioned(
                current.version(), current.getConnectedTopology(), current.getJoiningSites());
        topology.update(versioned);
        publisher.publish(versioned);
        copyMonitor.pollNodes(current.topology());
        if (isLeader && pendingVoterChange.isDone()) {
            findNextVoters(current.topology().coordinators(), log.getVoters(), getReachableNodes(current))
                    .ifPresent(voters -> changeVoters(current, voters));
        }
    }

    /** Returns what the leader must log next: evidence of a restore, the first membership, or the progress of the sites and voters. */
    private Optional<? extends Command> findNextCommand() {
        // Read first, so that the evidence includes this reply.
        boolean hasHubReplied = evidence.hasHubReplied();
        RestoreState state = log.getTable().getRestoreState();
        Optional<Command.ReportChange> lostChange = evidence.findLostChange(state);
        if (lostChange.isPresent() || !hasHubReplied) {
            return lostChange;
        }
        Membership current = log.getTable().findMembership().orElse(null);
        if (current == null) {
            Topology configured = topology.get();
            return Optional.of(new Command.ChangeMembership(0, 0, configured, List.of(), configured.getSiteIds()));
        }
        IntRanges reportedSites = evidence.getReportedSites(state);
        return reportedSites.isEmpty()
                ? findCompletion(current)
                : Optional.of(new Command.ReportSites(state.epochVersion(), reportedSites));
    }

    private Optional<Command> findCompletion(Membership current) {
        IntRanges readySites = current.getJoiningSites().intersect(publisher.getConnectedSites());
        Set<String> voters = log.getVoters();
        List<NodeAddress> leaving = current.leavingCoordinators().stream()
                .filter(node -> voters.contains(node.name()) || !pendingVoterChange.isDone())
                .toList();
        // The hub lists of an earlier release give several small shards for each primary.
        Topology planned = current.topology().shards().stream().anyMatch(shard -> shard.epoch() == Shard.DERIVED_EPOCH)
                ? current.topology().planShards(current.topology())
                : balanceShards(current.topology());
        return readySites.isEmpty()
                        && leaving.equals(current.leavingCoordinators())
                        && planned.equals(current.topology())
                ? Optional.empty()
                : Optional.of(createChange(
                        current, planned, leaving, current.getSites().union(readySites)));
    }

    /** A change of the membership makes running queries start again, so it waits for the end of a burst. */
    private Topology balanceShards(Topology current) {
        return log.getTable().getActiveCount() > MAX_ACTIVE_COUNT_FOR_BALANCING
                ? current
                : rebalancer.balanceIfDue(current);
    }

    /** A voter is removed only once the others hold the saved tables, the history and the audit log, since its disk is then given up. */
    private void changeVoters(Membership current, Set<String> voters) {
        boolean isAddition = voters.containsAll(log.getVoters());
        pendingVoterChange = CompletableFuture.supplyAsync(
                        () -> isAddition || (getCopies().hasCompleteMajority(voters) && holdsTableFiles.test(voters)),
                        Thread::startVirtualThread)
                .thenCompose(isSafe -> {
                    if (!isSafe) {
                        return CompletableFuture.completedFuture(false);
                    }
                    LOG.info("Changing the Raft configuration: voters={}", voters);
                    return log.setVoters(current.getConnectedTopology().coordinators().stream()
                                    .filter(node -> voters.contains(node.name()))
                                    .toList())
                            .thenApply(_ -> true);
                })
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
