package dev.carpool.planner;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.config.Topology;
import dev.carpool.core.statistics.TableStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the planner knows about the cluster when a window closes.
 *
 * @param connectedSites for each live hub, the sites that are connected to it. It has at least one entry.
 * @param siteAssignment for each live hub, the sites that it reads
 * @param statistics by site id, then by table name; site 0 has the reference tables. Any entry may be missing. The
 *     planner caches its estimates while it receives the same map instance.
 * @param heldColumns the columns that the live hubs hold
 */
public record ClusterView(
        Topology topology,
        Map<String, IntRanges> connectedSites,
        Map<String, IntRanges> siteAssignment,
        Map<Integer, Map<String, TableStatistics>> statistics,
        List<HeldColumns> heldColumns) {
    /** Creates the view of a cluster whose replicas are all filled. */
    public ClusterView(
            Topology topology,
            Map<String, IntRanges> connectedSites,
            Map<Integer, Map<String, TableStatistics>> statistics,
            List<HeldColumns> heldColumns) {
        this(
                topology,
                connectedSites,
                new SiteAssigner(topology)
                        .assignSites(
                                connectedSites.entrySet().stream()
                                        .collect(Collectors.toMap(
                                                Map.Entry::getKey,
                                                entry -> new SiteAssigner.HubSites(entry.getValue(), IntRanges.ALL))),
                                Map.of()),
                statistics,
                heldColumns);
    }

    public ClusterView(
            Topology topology,
            Map<String, IntRanges> connectedSites,
            Map<Integer, Map<String, TableStatistics>> statistics) {
        this(topology, connectedSites, statistics, List.of());
    }

    public ClusterView withoutHeldColumns() {
        return new ClusterView(topology, connectedSites, siteAssignment, statistics, List.of());
    }
}
