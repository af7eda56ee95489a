package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterSpec.Machine;
import dev.carpool.cli.cluster.ClusterSpec.Site;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Names the nodes of a specification, and gives each site its order of hubs. */
final class TopologyBuilder {
    private TopologyBuilder() {}

    static Topology build(ClusterSpec spec) {
        List<NodeAddress> hubs = toAddresses(spec.hubs(), Role.HUB);
        List<SiteLink> links = new ArrayList<>();
        Map<String, Integer> regionSiteCounts = new HashMap<>();
        for (Site site : spec.sites().stream()
                .sorted(Comparator.comparingInt(Site::siteId))
                .toList()) {
            boolean hasRegionalHub = hubs.stream().anyMatch(hub -> hub.region().equals(site.region()));
            int ordinal = regionSiteCounts.merge(hasRegionalHub ? site.region() : "", 1, Integer::sum) - 1;
            links.add(new SiteLink(
                    site.siteId(),
                    site.region(),
                    site.bandwidthMbit(),
                    site.roundTripMs(),
                    orderHubs(hubs, site.region(), ordinal)));
        }
        return new Topology(toAddresses(spec.coordinators(), Role.COORDINATOR), hubs, links, spec.backboneMbit());
    }

    /**
     * Builds the topology of a running cluster. A site keeps its hubs, which hold its aggregates, unless a new hub becomes
     * its primary. The old primary is then its standby, from which the new one copies.
     */
    static Topology rebuild(ClusterSpec spec, Topology current) {
        Topology fresh = build(spec);
        Set<String> currentHubs = Topology.getNames(current.hubs());
        return fresh.withSites(fresh.sites().stream()
                .map(site -> site.withHubs(Stream.of(
                                site.hubs().stream().limit(1).filter(hub -> !currentHubs.contains(hub)),
                                current.getHubsOfSite(site.siteId()).stream()
                                        .map(NodeAddress::name)
                                        .filter(site.hubs()::contains),
                                site.hubs().stream())
                        .flatMap(Function.identity())
                        .distinct()
                        .toList()))
                .toList());
    }

    /** Primaries rotate over the hubs of the site's region. Standbys rotate too, so a failed hub's load spreads out. */
    private static List<String> orderHubs(List<NodeAddress> hubs, String region, int ordinal) {
        List<NodeAddress> regional =
                hubs.stream().filter(hub -> hub.region().equals(region)).toList();
        List<NodeAddress> primaries = regional.isEmpty() ? hubs : regional;
        NodeAddress primary = primaries.get(ordinal % primaries.size());
        List<NodeAddress> others = new ArrayList<>(hubs);
        Collections.rotate(others, -hubs.indexOf(primary));
        others.removeFirst();
        Collections.rotate(others, -(ordinal / primaries.size()));
        others.sort(Comparator.comparing(hub -> !hub.region().equals(region)));
        return Stream.concat(Stream.of(primary), others.stream())
                .map(NodeAddress::name)
                .toList();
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
