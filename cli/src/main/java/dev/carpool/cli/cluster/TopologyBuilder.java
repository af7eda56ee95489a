package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterSpec.Machine;
import dev.carpool.cli.cluster.ClusterSpec.Site;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names the nodes of a specification, and gives each site its order of hubs. */
final class TopologyBuilder {
    /** The sites of a failed hub move to this many others. With more, any two failures would lose both copies of some site's data. */
    private static final int STANDBY_HUB_COUNT = 4;

    private TopologyBuilder() {}

    static Topology build(ClusterSpec spec) {
        return rebuild(spec, new Topology(List.of(), List.of(), List.of(), 0));
    }

    /**
     * Builds the topology of a running cluster. A site keeps its hubs, which hold its aggregates, unless a new hub becomes
     * its primary. The old primary is then its standby, from which the new one copies.
     */
    static Topology rebuild(ClusterSpec spec, Topology current) {
        List<NodeAddress> hubs = toAddresses(spec.hubs(), Role.HUB);
        List<String> names = hubs.stream().map(NodeAddress::name).toList();
        Function<Site, List<String>> getKeptHubs = site -> current.getHubsOfSite(site.siteId()).stream()
                .map(NodeAddress::name)
                .filter(names::contains)
                .toList();
        Map<List<String>, List<Site>> sitesByCandidates = spec.sites().stream()
                .sorted(Comparator.comparing(Site::region).thenComparingInt(Site::siteId))
                .collect(Collectors.groupingBy(site -> findCandidateHubs(hubs, site.region())));
        List<SiteLink> links = new ArrayList<>();
        sitesByCandidates.forEach((candidates, sites) -> assignPrimaries(
                        sites, candidates, Topology.getNames(current.hubs()), getKeptHubs)
                .forEach((primary, ownSites) -> {
                    for (int index = 0; index < ownSites.size(); index++) {
                        Site site = ownSites.get(index);
                        List<String> order = Stream.of(
                                        List.of(primary),
                                        getKeptHubs.apply(site),
                                        orderStandbys(
                                                primary,
                                                candidates.size() > 1 ? candidates : names,
                                                (double) index / ownSites.size()),
                                        names)
                                .flatMap(List::stream)
                                .distinct()
                                .toList();
                        links.add(new SiteLink(
                                site.siteId(), site.region(), site.bandwidthMbit(), site.roundTripMs(), order));
                    }
                }));
        links.sort(Comparator.comparingInt(SiteLink::siteId));
        return new Topology(toAddresses(spec.coordinators(), Role.COORDINATOR), hubs, links, spec.backboneMbit());
    }

    /** Returns the hubs of a region, or all hubs if it has none. */
    private static List<String> findCandidateHubs(List<NodeAddress> hubs, String region) {
        List<NodeAddress> regional =
                hubs.stream().filter(hub -> hub.region().equals(region)).toList();
        return (regional.isEmpty() ? hubs : regional)
                .stream().map(NodeAddress::name).toList();
    }

    /** Gives each hub an equal number of consecutive sites, so that a query about one region or range of sites involves few hubs. */
    private static Map<String, List<Site>> assignPrimaries(
            List<Site> sites,
            List<String> candidates,
            Set<String> currentHubs,
            Function<Site, List<String>> getKeptHubs) {
        Map<String, List<Site>> sitesByHub = new LinkedHashMap<>();
        Function<String, List<Site>> getSites = hub -> sitesByHub.computeIfAbsent(hub, _ -> new ArrayList<>());
        List<String> newHubs =
                candidates.stream().filter(hub -> !currentHubs.contains(hub)).toList();
        Deque<Site> unassigned = new ArrayDeque<>();
        for (Site site : sites) {
            getKeptHubs.apply(site).stream()
                    .findFirst()
                    .filter(hub -> newHubs.isEmpty() || candidates.contains(hub))
                    .ifPresentOrElse(hub -> getSites.apply(hub).add(site), () -> unassigned.add(site));
        }
        Map<String, Integer> siteCounts = new LinkedHashMap<>();
        candidates.forEach(hub -> siteCounts.put(hub, getSites.apply(hub).size()));
        unassigned.forEach(_ -> siteCounts.merge(
                Collections.min(siteCounts.entrySet(), Map.Entry.comparingByValue())
                        .getKey(),
                1,
                Integer::sum));
        siteCounts.forEach((hub, siteCount) -> {
            while (getSites.apply(hub).size() < siteCount) {
                getSites.apply(hub).add(unassigned.removeFirst());
            }
        });
        while (!newHubs.isEmpty()) {
            List<Site> largest = candidates.stream()
                    .map(getSites)
                    .max(Comparator.comparingInt(List::size))
                    .orElseThrow();
            List<Site> smallest = newHubs.stream()
                    .map(getSites)
                    .min(Comparator.comparingInt(List::size))
                    .orElseThrow();
            if (largest.size() <= smallest.size() + 1) {
                break;
            }
            smallest.add(largest.removeLast());
        }
        return sitesByHub;
    }

    /** Divides a primary's sites among the hubs that follow it. {@code position}, from 0 to 1, is the site's among them. */
    private static List<String> orderStandbys(String primary, List<String> hubs, double position) {
        List<String> others = new ArrayList<>(hubs);
        Collections.rotate(others, -hubs.indexOf(primary));
        others.remove(primary);
        Collections.rotate(others, -(int) (position * Math.min(STANDBY_HUB_COUNT, others.size())));
        return others;
    }

    private static List<NodeAddress> toAddresses(List<Machine> machines, Role role) {
        List<NodeAddress> addresses = new ArrayList<>();
        for (Machine machine : machines) {
            String name = Objects.requireNonNull(machine.name());
            int raftPort = role == Role.COORDINATOR ? machine.port() + 2 : 0;
            addresses.add(new NodeAddress(name, machine.host(), machine.port() + 1, raftPort, machine.region()));
        }
        return addresses;
    }
}
