package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterSpec.Machine;
import dev.carpool.cli.cluster.ClusterSpec.Site;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Derives the topology of a new cluster from a specification. A running cluster replaces its shards. */
final class TopologyBuilder {
    private TopologyBuilder() {}

    static Topology build(ClusterSpec spec) {
        return new Topology(
                        toAddresses(spec.coordinators(), Role.COORDINATOR),
                        toAddresses(spec.hubs(), Role.HUB),
                        spec.sites().stream()
                                .sorted(Comparator.comparingInt(Site::siteId))
                                .map(site -> new SiteLink(
                                        site.siteId(), site.region(), site.bandwidthMbit(), site.roundTripMs()))
                                .toList(),
                        spec.backboneMbit())
                .withLinkLimits(new Settings(spec.settings()));
    }

    private static List<NodeAddress> toAddresses(List<Machine> machines, Role role) {
        List<NodeAddress> addresses = new ArrayList<>();
        for (Machine machine : machines) {
            String name = Objects.requireNonNull(machine.name());
            int raftPort = role == Role.COORDINATOR ? machine.port() + 2 : 0;
            addresses.add(new NodeAddress(
                    name, machine.host(), machine.port() + 1, raftPort, machine.region(), machine.zone()));
        }
        return addresses;
    }
}
