package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.IntRanges;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The nodes of a cluster and the links between them.
 *
 * @param sites every site, including site 0
 * @param backboneMbit the bandwidth between two hubs
 * @param minNotBeforeByName for each node that was added to a running cluster, the notBefore of its certificate in Unix
 *     seconds. An earlier certificate is that of a removed machine with the same name.
 */
public record Topology(
        List<NodeAddress> coordinators,
        List<NodeAddress> hubs,
        List<SiteLink> sites,
        double backboneMbit,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Long> minNotBeforeByName) {
    public Topology {
        coordinators = List.copyOf(coordinators);
        hubs = List.copyOf(hubs);
        sites = List.copyOf(sites);
        minNotBeforeByName = Map.copyOf(minNotBeforeByName);
    }

    public Topology(List<NodeAddress> coordinators, List<NodeAddress> hubs, List<SiteLink> sites, double backboneMbit) {
        this(coordinators, hubs, sites, backboneMbit, Map.of());
    }

    public Topology withMinNotBefore(Map<String, Long> secondsByName) {
        return new Topology(coordinators, hubs, sites, backboneMbit, secondsByName);
    }

    public static Set<String> getNames(List<NodeAddress> nodes) {
        return nodes.stream().map(NodeAddress::name).collect(Collectors.toSet());
    }

    public Set<String> getNodeNames() {
        return Stream.concat(
                        Stream.concat(coordinators.stream(), hubs.stream()).map(NodeAddress::name),
                        sites.stream().map(site -> SiteLink.getNodeName(site.siteId())))
                .collect(Collectors.toSet());
    }

    public IntRanges getSiteIds() {
        return IntRanges.from(sites.stream().mapToInt(SiteLink::siteId));
    }

    public Topology withCoordinators(List<NodeAddress> newCoordinators) {
        return new Topology(newCoordinators, hubs, sites, backboneMbit, minNotBeforeByName);
    }

    public Topology withSites(List<SiteLink> newSites) {
        return new Topology(coordinators, hubs, newSites, backboneMbit, minNotBeforeByName);
    }

    /** Returns this topology, and after its nodes those that only the other has. */
    public Topology union(Topology other) {
        List<NodeAddress> allHubs = mergeByKey(hubs, other.hubs, NodeAddress::name);
        Map<String, Long> allMinNotBefore = new HashMap<>(minNotBeforeByName);
        other.minNotBeforeByName.forEach((name, seconds) -> allMinNotBefore.merge(name, seconds, Math::max));
        List<SiteLink> allSites = mergeByKey(sites, other.sites, SiteLink::siteId).stream()
                .map(site -> site.withHubs(mergeByKey(
                        site.hubs(), allHubs.stream().map(NodeAddress::name).toList(), name -> name)))
                .toList();
        return new Topology(
                mergeByKey(coordinators, other.coordinators, NodeAddress::name),
                allHubs,
                allSites,
                backboneMbit,
                allMinNotBefore);
    }

    private static <T> List<T> mergeByKey(List<T> first, List<T> second, Function<T, Object> getKey) {
        Map<Object, T> merged = new LinkedHashMap<>();
        Stream.concat(first.stream(), second.stream()).forEach(value -> merged.putIfAbsent(getKey.apply(value), value));
        return List.copyOf(merged.values());
    }

    /** Returns the part that a site needs: the hubs, and its own link. */
    public Topology getSiteView(int siteId) {
        return new Topology(
                List.of(),
                hubs,
                sites.stream().filter(site -> site.siteId() == siteId).toList(),
                backboneMbit,
                minNotBeforeByName.entrySet().stream()
                        .filter(entry -> entry.getKey().equals(SiteLink.getNodeName(siteId)))
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** Returns the shards in order of id: the sites with the same primary and standby. */
    public List<Shard> shards() {
        Map<Object, Shard> shards = new LinkedHashMap<>();
        for (SiteLink site : sites) {
            boolean isReference = site.siteId() == SiteLink.REFERENCE_SITE_ID;
            shards.merge(
                    isReference ? Shard.REFERENCE_ID : site.findRetainingHubs(),
                    new Shard(site.siteId(), 1, IntRanges.of(site.siteId()), site.findRetainingHubs()),
                    (first, next) -> new Shard(first.id(), 1, first.sites().union(next.sites()), first.replicas()));
        }
        return List.copyOf(shards.values());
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
