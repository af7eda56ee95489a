package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.RestoreState;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.SiteRestore;
import dev.carpool.protocol.CommitIndexStore;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the changes that the hubs and their sites have stored with those of the query log. */
final class RestoreEvidence {
    private final String nodeName;
    private final LiveTopology topology;
    private final Map<String, CommitIndexStore.Reply> repliesByHub = new ConcurrentHashMap<>();
    private volatile boolean hasHubAwaitedSites;

    /** The arguments with which {@link #findLostChange} has found nothing in the present replies. Each outcome calls it. */
    private @Nullable Check passedCheck;

    private record Check(RestoreState state, long topologyVersion) {}

    RestoreEvidence(String nodeName, LiveTopology topology) {
        this.nodeName = nodeName;
        this.topology = topology;
    }

    synchronized void addHubReply(String hubName, CommitIndexStore.Reply reply) {
        CommitIndexStore.Reply previous = repliesByHub.put(hubName, reply);
        if (previous == null
                || !previous.change().equals(reply.change())
                || !previous.uncheckedChangesBySite().equals(reply.uncheckedChangesBySite())) {
            passedCheck = null;
        }
        if (!reply.isAwaitingSites()) {
            hasHubAwaitedSites = true;
        }
    }

    boolean hasHubReplied() {
        return !repliesByHub.isEmpty();
    }

    /** Returns whether a hub has run for long enough to have heard from its running sites. */
    boolean hasHubAwaitedSites() {
        return hasHubAwaitedSites;
    }

    /** Returns the report of a change that the log lacks, if a node has one. */
    synchronized Optional<Command.ReportChange> findLostChange(RestoreState state) {
        Check check = new Check(state, topology.getVersioned().version());
        Optional<Command.ReportChange> lost = check.equals(passedCheck)
                ? Optional.empty()
                : streamChanges().filter(report -> !state.coversReport(report)).findFirst();
        passedCheck = lost.isEmpty() ? check : null;
        return lost;
    }

    /** Returns the nodes whose reported change satisfies isAhead. */
    SortedSet<String> getNodesAhead(Predicate<Command.ReportChange> isAhead) {
        return streamChanges()
                .filter(isAhead)
                .map(Command.ReportChange::nodeName)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the unreported sites that have now stored a change of the current epoch. */
    IntRanges getReportedSites(RestoreState state) {
        return repliesByHub.values().stream()
                .filter(reply -> reply.change().equals(state.toLatestChange()))
                .map(CommitIndexStore.Reply::currentSites)
                .reduce(IntRanges.EMPTY, IntRanges::union)
                .intersect(state.unreportedSites());
    }

    IntRanges getConnectedSites() {
        return IntRanges.unionAll(repliesByHub.values().stream()
                .map(reply -> reply.siteReports().connectedSites())
                .toList());
    }

    /** Returns the restores that the connected sites have reported. */
    Set<SiteRestore> getSiteRestores() {
        return repliesByHub.values().stream()
                .flatMap(reply -> reply.siteReports().restores().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the newest membership version of a hub that was not restored, unless a site shows that it is outdated. */
    OptionalLong findIntactHubVersion(RestoreState state) {
        long newestVersion = getNewestVersion();
        boolean isLogCurrent = findLostChange(state).isEmpty();
        return repliesByHub.values().stream()
                .filter(reply -> !reply.isRestored())
                .map(CommitIndexStore.Reply::change)
                .filter(change -> change.version() > 0
                        && change.version() == newestVersion
                        && (isLogCurrent || !state.coversChange(change)))
                .mapToLong(ChangeId::version)
                .findFirst();
    }

    /** Returns the catalog that the log had at the newest change, if a node has stored it. */
    Optional<CatalogSnapshot.Id> findLastLoggedCatalog() {
        long newestVersion = getNewestVersion();
        return repliesByHub.values().stream()
                .flatMap(reply -> reply.loggedCatalogs().stream())
                .filter(logged -> logged.changeVersion() == newestVersion)
                .map(CommitIndexStore.LoggedCatalog::id)
                .min(Comparator.comparingLong(CatalogSnapshot.Id::version));
    }

    long getNewestVersion() {
        return streamChanges()
                .mapToLong(report -> report.change().version())
                .max()
                .orElseThrow();
    }

    CommitIndexStore.Publication createPublication(RestoreState state, CatalogSnapshot.@Nullable Id catalogId) {
        return new CommitIndexStore.Publication(
                state.toLatestChange(),
                catalogId,
                streamChanges()
                        .filter(state::coversReport)
                        .map(Command.ReportChange::change)
                        .collect(Collectors.toSet()),
                state.unreportedSites(),
                state.confirmedRestores());
    }

    private Stream<Command.ReportChange> streamChanges() {
        Stream<Map.Entry<String, ChangeId>> reported = repliesByHub.entrySet().stream()
                .flatMap(hub -> Stream.concat(
                        Stream.of(Map.entry(hub.getKey(), hub.getValue().change())),
                        hub.getValue().uncheckedChangesBySite().entrySet().stream()));
        ChangeId own = new ChangeId(topology.getVersioned().version(), 0);
        return Stream.concat(reported, Stream.of(Map.entry(nodeName, own)))
                .map(entry -> new Command.ReportChange(entry.getKey(), entry.getValue()));
    }
}
