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

    /** Returns a site's hubs in its order of preference; none if the site is unknown. */
    public List<NodeAddress> getHubsOfSite(int siteId) {
        return sites.stream()
                .filter(site -> site.siteId() == siteId)
                .flatMap(site -> site.hubs().stream())
                .flatMap(name -> hubs.stream().filter(hub -> hub.name().equals(name)))
                .toList();
    }
}
