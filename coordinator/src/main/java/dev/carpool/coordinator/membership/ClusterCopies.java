package dev.carpool.coordinator.membership;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Node;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubCopies;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The latest reports of the nodes that answer, and what the loss or the removal of some nodes would destroy. */
public record ClusterCopies(
        Topology topology, Map<String, HubCopies> reportsByHub, Map<String, Coordinator> reportsByCoordinator) {

    /** {@code refillReason} is null if the coordinator has the log, and every file and record of its reachable peers. */
    public record Coordinator(@Nullable String refillReason) {}

    /** Returns what only the nodes of a zone hold. */
    public List<String> describeLoss(String zone) {
        List<String> effects = new ArrayList<>();
        Set<String> lostHubs = selectNames(topology.hubs(), node -> node.zone().equals(zone));
        long pageCount = lostHubs.stream()
                .mapToLong(hub -> countPagesWithoutCopy(hub, lostHubs))
                .sum();
        if (pageCount > 0) {
            effects.add("up to %d result pages would have no copy".formatted(pageCount));
        }
        long siteCount = selectSites(hub -> !lostHubs.contains(hub), HubCopies::skippedSites)
                .intersect(selectSites(lostHubs::contains, HubCopies::filledSites))
                .getSize();
        if (siteCount > 0) {
            effects.add("%d sites have retained data that does not fit the disk of their other replica"
                    .formatted(siteCount));
        }
        long completeCount = topology.coordinators().stream()
                .filter(node -> !node.zone().equals(zone) && isComplete(node.name()))
                .count();
        if (2 * completeCount <= topology.coordinators().size()) {
            effects.add("%d of %d coordinators would remain with the whole log, history and saved tables"
                    .formatted(completeCount, topology.coordinators().size()));
        }
        return effects;
    }

    /** Returns, by name, the nodes that lack data or hold its only copy, with the reason. */
    SortedMap<String, String> describeCopyingNodes() {
        SortedMap<String, String> reasons = new TreeMap<>();
        reportsByHub.forEach((hub, report) -> {
            long pageCount = reportsByHub.size() > 1 ? countPagesWithoutCopy(hub, Set.of(hub)) : 0;
            long unfilledCount = Shard.getSites(topology.shards().stream()
                            .filter(shard -> shard.id() != Shard.REFERENCE_ID
                                    && shard.replicas().contains(hub)))
                    .subtract(report.filledSites())
                    .getSize();
            if (report.refillReason() != null) {
                reasons.put(hub, report.refillReason());
            } else if (unfilledCount > 0) {
                reasons.put(hub, "%s the retained data: site_count=%d".formatted(Node.REFILL_REASON, unfilledCount));
            } else if (pageCount > 0) {
                reasons.put(hub, "has the only known copy of %d result pages".formatted(pageCount));
            }
        });
        for (NodeAddress node : topology.coordinators()) {
            Optional.ofNullable(reportsByCoordinator.get(node.name()))
                    .map(Coordinator::refillReason)
                    .ifPresent(reason -> reasons.put(node.name(), reason));
        }
        return reasons;
    }

    /** Returns whether a majority of {@code coordinatorNames} has what its reachable peers have. */
    boolean hasCompleteMajority(Set<String> coordinatorNames) {
        return 2 * coordinatorNames.stream().filter(this::isComplete).count() > coordinatorNames.size();
    }

    /** Throws OBJECT_NOT_IN_PREREQUISITE_STATE if only running hubs outside remainingHubs hold an offline site's data. */
    void checkRetainedData(Set<String> remainingHubs, IntRanges offlineSites) {
        IntRanges endangeredSites = selectSites(hub -> !remainingHubs.contains(hub), HubCopies::filledSites)
                .intersect(offlineSites)
                .subtract(selectSites(
                        remainingHubs::contains, report -> report.filledSites().subtract(report.skippedSites())));
        if (!endangeredSites.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "site_ids=%s are offline, and no remaining hub has their retained data. Remove one hub at a time, once the others have copied it, or stop the hubs first to discard it"
                            .formatted(endangeredSites.stream().boxed().toList()));
        }
    }

    private IntRanges selectSites(Predicate<String> isSelected, Function<HubCopies, IntRanges> getSites) {
        return reportsByHub.entrySet().stream()
                .filter(entry -> isSelected.test(entry.getKey()))
                .map(entry -> getSites.apply(entry.getValue()))
                .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    private boolean isComplete(String coordinatorName) {
        Coordinator report = reportsByCoordinator.get(coordinatorName);
        return report != null && report.refillReason() == null;
    }

    /** A copy counts only if its hub has not restarted since it was verified. */
    private long countPagesWithoutCopy(String hub, Set<String> lostHubs) {
        HubCopies report = reportsByHub.get(hub);
        if (report == null) {
            return 0;
        }
        long pageCount = report.results().unverifiedPageCount();
        for (HubCopies.PeerPages pages : report.results().peers()) {
            HubCopies holder = lostHubs.contains(pages.hubName()) ? null : reportsByHub.get(pages.hubName());
            pageCount += holder != null && holder.results().epoch() == pages.epoch() ? 0 : pages.pageCount();
        }
        return pageCount;
    }

    private static Set<String> selectNames(List<NodeAddress> nodes, Predicate<NodeAddress> isSelected) {
        return nodes.stream().filter(isSelected).map(NodeAddress::name).collect(Collectors.toSet());
    }
}
