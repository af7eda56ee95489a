package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.log.Command;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubWitness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the sites that were added after the backup of the log and the hubs. The evidence is a signed version above the
 * log's: a running site's own topology, or any site's list of all sites. That of a removed site precedes its removal.
 * A list removes only a site that older evidence has added. Any list may be outdated, and answers would then omit a member.
 */
final class LostSites {
    private final Map<Integer, HubWitness.UnlistedSite> unlistedSites = new HashMap<>();

    /** Only the newest list counts, since a site of an older one may have been removed again. */
    private LiveTopology.Versioned uncountedSites =
            new LiveTopology.Versioned(0, new Topology(List.of(), List.of(), List.of(), 0));

    private IntRanges addedSites = IntRanges.EMPTY;

    synchronized void addHubReply(HubWitness.Reply reply) {
        reply.unlistedSites().forEach(site -> unlistedSites.put(site.link().siteId(), site));
        if (reply.uncountedSites() != null && reply.uncountedSites().version() >= uncountedSites.version()) {
            uncountedSites = reply.uncountedSites();
        }
    }

    synchronized long getNewestVersion() {
        return unlistedSites.values().stream()
                .mapToLong(HubWitness.UnlistedSite::topologyVersion)
                .reduce(uncountedSites.version(), Math::max);
    }

    /**
     * Returns the change that counts the lost sites and takes the newest list's version, unless both have been done. Older
     * evidence is then void, also after a restart, while later evidence that has not been reported yet still counts.
     */
    synchronized Optional<Command.ChangeMembership> findChange(Membership current) {
        IntRanges removedSites = addedSites.intersect(uncountedSites.removedSites());
        IntRanges keptSites = current.getSites().subtract(removedSites);
        List<HubWitness.UnlistedSite> lostSites = Stream.concat(
                        // A later list decides instead: the site may have been removed again, and still run.
                        unlistedSites.values().stream()
                                .filter(site -> site.topologyVersion() >= uncountedSites.version()),
                        uncountedSites.topology().sites().stream()
                                .map(link -> new HubWitness.UnlistedSite(
                                        uncountedSites.version(),
                                        link,
                                        uncountedSites.topology().minNotBeforeByName())))
                .filter(site -> site.topologyVersion() > current.version()
                        && !keptSites.contains(site.link().siteId()))
                .toList();
        if (lostSites.isEmpty() && uncountedSites.version() <= current.version()) {
            return Optional.empty();
        }
        Topology topology = current.topology();
        List<String> hubNames = topology.hubs().stream().map(NodeAddress::name).toList();
        Map<Integer, SiteLink> linksById = new TreeMap<>();
        topology.sites().forEach(link -> linksById.put(link.siteId(), link));
        linksById.keySet().removeIf(removedSites::contains);
        Map<String, Long> minNotBefore = new HashMap<>(topology.minNotBeforeByName());
        for (HubWitness.UnlistedSite site : lostSites) {
            SiteLink link = site.link();
            linksById.putIfAbsent(
                    link.siteId(),
                    link.withHubs(Stream.concat(link.hubs().stream().filter(hubNames::contains), hubNames.stream())
                            .distinct()
                            .toList()));
            site.minNotBeforeByName().forEach((name, seconds) -> minNotBefore.merge(name, seconds, Math::max));
        }
        IntRanges lostSiteIds =
                IntRanges.from(lostSites.stream().mapToInt(site -> site.link().siteId()));
        addedSites = addedSites.union(lostSiteIds.subtract(topology.getSiteIds()));
        return Optional.of(new Command.ChangeMembership(
                current.version(),
                uncountedSites.version(),
                topology.withMinNotBefore(minNotBefore).withSites(List.copyOf(linksById.values())),
                current.leavingCoordinators(),
                keptSites.union(lostSiteIds)));
    }
}
