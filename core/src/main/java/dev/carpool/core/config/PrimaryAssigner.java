package dev.carpool.core.config;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses each site's primary. The hubs get about equal numbers of sites that are consecutive by region and id, so that
 * a query about one region involves few hubs. A site keeps its primary unless an added hub takes it.
 */
final class PrimaryAssigner {
    static final Comparator<SiteLink> SITE_ORDER =
            Comparator.comparing(SiteLink::region).thenComparingInt(SiteLink::siteId);
    /** The relative deviation from the mean number of sites that a hub may have, so that it stays within one region. */
    private static final double MAX_IMBALANCE = 0.25;

    private final Set<String> addedHubs;
    private final Map<Integer, String> currentPrimaries;

    PrimaryAssigner(Set<String> addedHubs, Map<Integer, String> currentPrimaries) {
        this.addedHubs = addedHubs;
        this.currentPrimaries = currentPrimaries;
    }

    /** Returns each hub's sites in {@link #SITE_ORDER}, in the order of {@code hubs}. */
    Map<String, List<SiteLink>> assignSites(List<NodeAddress> hubs, List<SiteLink> sites) {
        Map<String, List<String>> candidatesByRegion = new HashMap<>();
        Map<String, List<SiteLink>> sitesByHub = new LinkedHashMap<>();
        hubs.forEach(hub -> sitesByHub.put(hub.name(), new ArrayList<>()));
        sites.stream()
                .sorted(SITE_ORDER)
                .collect(Collectors.groupingBy(site ->
                        candidatesByRegion.computeIfAbsent(site.region(), region -> findCandidates(hubs, region))))
                .forEach((candidates, group) -> assignGroup(candidates, group)
                        .forEach((hub, assigned) -> sitesByHub
                                .computeIfAbsent(hub, _ -> new ArrayList<>())
                                .addAll(assigned)));
        sitesByHub.values().forEach(assigned -> assigned.sort(SITE_ORDER));
        return sitesByHub;
    }

    /** Returns the hubs of a region, or all hubs if it has none. */
    private static List<String> findCandidates(List<NodeAddress> hubs, String region) {
        List<NodeAddress> regional =
                hubs.stream().filter(hub -> hub.region().equals(region)).toList();
        return (regional.isEmpty() ? hubs : regional)
                .stream().map(NodeAddress::name).toList();
    }

    private Map<String, List<SiteLink>> assignGroup(List<String> candidates, List<SiteLink> sites) {
        boolean hasAddedHub = candidates.stream().anyMatch(addedHubs::contains);
        Map<String, List<SiteLink>> sitesByHub = new HashMap<>();
        List<SiteLink> unassigned = new ArrayList<>();
        for (SiteLink site : sites) {
            String primary = currentPrimaries.get(site.siteId());
            if (primary == null || (hasAddedHub && !candidates.contains(primary))) {
                unassigned.add(site);
            } else {
                sitesByHub.computeIfAbsent(primary, _ -> new ArrayList<>()).add(site);
            }
        }
        List<List<SiteLink>> assigned = candidates.stream()
                .map(hub -> sitesByHub.computeIfAbsent(hub, _ -> new ArrayList<>()))
                .toList();
        List<Integer> siteCounts = unassigned.size() == sites.size()
                ? divideByRegion(sites, candidates.size(), (double) sites.size() / candidates.size())
                : balanceCounts(candidates, assigned, unassigned.size());
        for (int index = 0; index < candidates.size(); index++) {
            while (assigned.get(index).size() > siteCounts.get(index)) {
                unassigned.add(assigned.get(index).removeLast());
            }
        }
        unassigned.sort(SITE_ORDER.reversed());
        for (int index = 0; index < candidates.size(); index++) {
            while (assigned.get(index).size() < siteCounts.get(index)) {
                assigned.get(index).add(unassigned.removeLast());
            }
        }
        return sitesByHub;
    }

    /** Returns the site counts after the smallest hubs get the new sites, and the added hubs take from the largest. */
    private List<Integer> balanceCounts(List<String> candidates, List<List<SiteLink>> assigned, int newSiteCount) {
        List<Integer> counts = assigned.stream().map(List::size).collect(Collectors.toCollection(ArrayList::new));
        for (int remaining = newSiteCount; remaining > 0; remaining--) {
            int smallest = counts.indexOf(Collections.min(counts));
            counts.set(smallest, counts.get(smallest) + 1);
        }
        List<Integer> addedIndexes = IntStream.range(0, candidates.size())
                .filter(index -> addedHubs.contains(candidates.get(index)))
                .boxed()
                .toList();
        while (!addedIndexes.isEmpty()) {
            int largest = counts.indexOf(Collections.max(counts));
            int smallest = Collections.min(addedIndexes, Comparator.comparing(counts::get));
            if (counts.get(largest) <= counts.get(smallest) + 1) {
                break;
            }
            counts.set(largest, counts.get(largest) - 1);
            counts.set(smallest, counts.get(smallest) + 1);
        }
        return counts;
    }

    /** Returns hubCount lengths of consecutive runs of sites, which end at region boundaries where the balance allows. */
    private static List<Integer> divideByRegion(List<SiteLink> sites, int hubCount, double meanCount) {
        int bestIndex = 0;
        int bestHubCount = 0;
        double bestImbalance = MAX_IMBALANCE;
        for (int index = 1; hubCount > 1 && index < sites.size(); index++) {
            int leftHubCount = Math.clamp(Math.round((double) hubCount * index / sites.size()), 1, hubCount - 1);
            double imbalance = Math.max(
                    Math.abs(index / meanCount / leftHubCount - 1),
                    Math.abs((sites.size() - index) / meanCount / (hubCount - leftHubCount) - 1));
            if (!sites.get(index).region().equals(sites.get(index - 1).region()) && imbalance <= bestImbalance) {
                bestIndex = index;
                bestHubCount = leftHubCount;
                bestImbalance = imbalance;
            }
        }
        return bestIndex == 0
                ? divideEvenly(sites.size(), hubCount)
                : Stream.concat(
                                divideByRegion(sites.subList(0, bestIndex), bestHubCount, meanCount).stream(),
                                divideByRegion(
                                        sites.subList(bestIndex, sites.size()), hubCount - bestHubCount, meanCount)
                                        .stream())
                        .toList();
    }

    /** Returns partCount numbers that add up to total, the larger ones first. */
    static List<Integer> divideEvenly(int total, int partCount) {
        return IntStream.range(0, partCount)
                .mapToObj(index -> (total + partCount - 1 - index) / partCount)
                .toList();
    }
}
