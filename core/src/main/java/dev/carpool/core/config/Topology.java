package dev.carpool.core.config;

import java.util.List;

/**
 * The nodes of a cluster and the links between them.
 *
 * @param sites every site, including site 0
 * @param backboneMbit the bandwidth between two hubs
 */
public record Topology(
        List<NodeAddress> coordinators, List<NodeAddress> hubs, List<SiteLink> sites, double backboneMbit) {
    public Topology {
        coordinators = List.copyOf(coordinators);
        hubs = List.copyOf(hubs);
        sites = List.copyOf(sites);
    }
}
