package dev.carpool.coordinator.membership;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Refuses a requested topology that the running cluster could not reach safely. */
final class TopologyChecks {
    private TopologyChecks() {}

    /** Throws INVALID_PARAMETER_VALUE with the first problem. */
    static void checkChange(Topology current, Topology requested) {
        require(
                requested.getSiteIds().contains(SiteLink.REFERENCE_SITE_ID),
                "site_id=0 holds the reference tables and cannot be removed");
        require(requested.getSiteIds().getSize() == requested.sites().size(), "A site_id occurs twice");
        checkNodes("coordinator", current.coordinators(), requested.coordinators());
        checkNodes("hub", current.hubs(), requested.hubs());
        requested.sites().forEach(site -> require(site.siteId() >= 0, "site_id=" + site.siteId() + " is negative"));
    }

    private static void checkNodes(String role, List<NodeAddress> current, List<NodeAddress> requested) {
        Set<String> names = Topology.getNames(requested);
        require(names.size() == requested.size(), "A %s name occurs twice".formatted(role));
        // The other nodes learn of a change only from a node that they know.
        require(
                current.isEmpty() || !Collections.disjoint(names, Topology.getNames(current)),
                "At least one current %s must stay; add the new ones first".formatted(role));
        for (NodeAddress node : requested) {
            require(node.name().startsWith(role + "-"), "name=%s does not start with %s-".formatted(node.name(), role));
            require(
                    current.stream()
                            .filter(old -> old.name().equals(node.name()))
                            .allMatch(old -> old.host().equals(node.host())
                                    && old.rpcPort() == node.rpcPort()
                                    && old.raftPort() == node.raftPort()),
                    "%s cannot move to host=%s, rpc_port=%d. Give each %s an explicit name, and a new address a new name"
                            .formatted(node.name(), node.host(), node.rpcPort(), role));
        }
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, message);
        }
    }
}
