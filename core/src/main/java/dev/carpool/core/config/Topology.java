package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a cluster and the links between them.
 *
 * @param sites every site, including site 0
 * @param shards a partition of the sites, in order of id; empty without a hub
 * @param backboneMbit the bandwidth between two hubs
 * @param minNotBeforeByName for each node that was added to a running cluster, the notBefore of its certificate in Unix
 *     seconds. An earlier certificate is that of a removed machine with the same name.
 */
public record Topology(
        List<NodeAddress> coordinators,
        List<NodeAddress> hubs,
        List<SiteLink> sites,
        List<Shard> shards,
        double backboneMbit,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> minNotBeforeByName) {
    public Topology {
        coordinators = List.copyOf(coordinators);
        hubs = List.copyOf(hubs);
        sites = List.copyOf(sites);
        shards = List.copyOf(shards);
        minNotBeforeByName = Map.copyOf(minNotBeforeByName);
    }

    /** Creates the topology of a new cluster, and plans its shards. */
    public Topology(List<NodeAddress> coordinators, List<NodeAddress> hubs, List<SiteLink> sites, double backboneMbit) {
        this(
                coordinators,
                hubs,
                sites,
                ShardPlanner.planShards(hubs, sites, Set.of(), List.of()),
                backboneMbit,
                Map.of());
    }

    /** Reads a stored topology. One of an earlier release has no shards, and lists the hubs of each site instead. */
    @JsonCreator
    static Topology decode(
            @JsonProperty("coordinators") List<NodeAddress> coordinators,
            @JsonProperty("hubs") List<NodeAddress> hubs,
            @JsonProperty("sites") List<StoredSite> sites,
            @JsonProperty("shards") @Nullable List<Shard> shards,
            @JsonProperty("backbone_mbit") double backboneMbit,
            @JsonProperty("min_not_before_by_name") @Nullable Map<String, Long> minNotBeforeByName) {
        return new Topology(
                coordinators,
                hubs,
                sites.stream().map(StoredSite::toLink).toList(),
                shards == null ? StoredSite.deriveShards(sites) : shards,
                backboneMbit,
                Objects.requireNonNullElse(minNotBeforeByName, Map.of()));
    }

    /** Returns this topology with the shards that differ least from those of {@code current}, in place of its own. */
    public Topology planShards(Topology current) {
        return withShards(ShardPlanner.planShards(hubs, sites, getNames(current.hubs), current.shards));
    }

    public Topology withShards(List<Shard> newShards) {
        return new Topology(coordinators, hubs, sites, newShards, backboneMbit, minNotBeforeByName);
    }

    /** Returns this topology with the link limits of some settings. */
    public Topology withLinkLimits(Settings settings) {
        return new Topology(
                coordinators,
                hubs,
                sites.stream()
                        .map(site ->
                                site.withLimit(settings.findQualified(TransportSettings.LINK_MAX_MBIT, site.siteId())
                                        .orElseThrow()))
                        .toList(),
                shards,
                backboneMbit,
                minNotBeforeByName);
    }

    public Topology withMinNotBefore(Map<String, Long> secondsByName) {
        return new Topology(coordinators, hubs, sites, shards, backboneMbit, secondsByName);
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
        return new Topology(newCoordinators, hubs, sites, shards, backboneMbit, minNotBeforeByName);
    }

    /** Returns this topology with only some of its sites, also in its shards. */
    public Topology selectSites(IntRanges siteIds) {
        return new Topology(
                coordinators,
                hubs,
                sites.stream().filter(site -> siteIds.contains(site.siteId())).toList(),
                shards.stream()
                        .filter(shard -> shard.sites().intersects(siteIds))
                        .map(shard -> shard.withSites(shard.sites().intersect(siteIds)))
                        .toList(),
                backboneMbit,
                minNotBeforeByName);
    }

    /**
     * Returns this topology, and after its nodes those that only {@code received} has. The received shards stay, since
     * their hubs hold the retained data.
     */
    public Topology union(Topology received) {
        Map<String, Long> allMinNotBefore = new HashMap<>(minNotBeforeByName);
        received.minNotBeforeByName.forEach((name, seconds) -> allMinNotBefore.merge(name, seconds, Math::max));
        List<Shard> allShards = new ArrayList<>(received.shards);
        int id = allShards.stream().mapToInt(Shard::id).max().orElse(Shard.REFERENCE_ID);
        for (Shard shard : selectSites(IntRanges.ALL.subtract(received.getSiteIds())).shards) {
            allShards.add(new Shard(++id, shard.epoch(), shard.sites(), shard.replicas()));
        }
        return new Topology(
                mergeByKey(coordinators, received.coordinators, NodeAddress::name),
                mergeByKey(hubs, received.hubs, NodeAddress::name),
                mergeByKey(sites, received.sites, SiteLink::siteId),
                allShards,
                backboneMbit,
                allMinNotBefore);
    }

    private static <T> List<T> mergeByKey(List<T> first, List<T> second, Function<T, Object> getKey) {
        Map<Object, T> merged = new LinkedHashMap<>();
        Stream.concat(first.stream(), second.stream()).forEach(value -> merged.putIfAbsent(getKey.apply(value), value));
        return List.copyOf(merged.values());
    }

    /** Returns the part that a site needs: the hubs, its own link and its shard's replicas. */
    public Topology getSiteView(int siteId) {
        return selectSites(IntRanges.of(siteId))
                .withCoordinators(List.of())
                .withMinNotBefore(minNotBeforeByName.entrySet().stream()
                        .filter(entry -> entry.getKey().equals(SiteLink.getNodeName(siteId))
                                || getNames(hubs).contains(entry.getKey()))
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** Returns a site's hubs in its shard's order of preference; none if the site is unknown. */
    public List<NodeAddress> getHubsOfSite(int siteId) {
        return shards.stream()
                .filter(shard -> shard.sites().contains(siteId))
                .findFirst()
                .map(this::getHubsOfShard)
                .orElse(List.of());
    }

    /**
     * Returns all hubs in a shard's order of preference: its replicas, then the others from the standby on. The zones
     * alternate, so that the loss of one leaves an early hub, and in each zone the primary's region comes first.
     */
    public List<NodeAddress> getHubsOfShard(Shard shard) {
        List<NodeAddress> order = shard.replicas().stream()
                .flatMap(name -> hubs.stream().filter(hub -> hub.name().equals(name)))
                .collect(Collectors.toCollection(ArrayList::new));
        List<NodeAddress> others = new ArrayList<>(hubs);
        if (!order.isEmpty()) {
            Collections.rotate(others, -hubs.indexOf(order.getLast()));
            others.removeAll(order);
            String region = order.getFirst().region();
            others.sort(Comparator.comparing(hub -> !hub.region().equals(region)));
        }
        order.addAll(others);
        Map<String, Integer> countsByZone = new HashMap<>();
        Map<String, Integer> ranksInZone = new HashMap<>();
        order.forEach(hub -> ranksInZone.put(hub.name(), countsByZone.merge(hub.zone(), 1, Integer::sum)));
        order.subList(order.size() - others.size(), order.size())
                .sort(Comparator.comparing(hub -> ranksInZone.getOrDefault(hub.name(), 0)));
        return List.copyOf(order);
    }
}
