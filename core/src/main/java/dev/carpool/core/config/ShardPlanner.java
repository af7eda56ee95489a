package dev.carpool.core.config;

import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Divides the sites into shards, and gives each shard a primary and a standby in another zone. It changes the current
 * shards only as far as the nodes require, so planning its own result again changes nothing.
 */
final class ShardPlanner {
    private static final int TARGET_SITE_COUNT = 32;
    static final int MAX_SITE_COUNT = 48;
    /** A region with fewer sites at one hub shares a shard with the next region. */
    private static final int MIN_SITE_COUNT = 16;

    private final List<NodeAddress> hubs;
    private final Map<String, NodeAddress> hubsByName = new HashMap<>();
    private final Map<Integer, Shard> currentShardsBySite = new HashMap<>();
    private final Map<Integer, Shard> currentShardsById = new HashMap<>();
    private final Map<String, Integer> standbySiteCounts = new HashMap<>();
    private int nextId = Shard.REFERENCE_ID + 1;

    /** A shard whose sites may still grow, and which has no standby yet. */
    private record Draft(int id, NodeAddress primary, List<SiteLink> sites) {}

    private ShardPlanner(List<NodeAddress> hubs, List<Shard> currentShards) {
        this.hubs = hubs;
        hubs.forEach(hub -> hubsByName.put(hub.name(), hub));
        for (Shard shard : currentShards) {
            shard.sites().stream().forEach(siteId -> currentShardsBySite.put(siteId, shard));
            if (shard.epoch() != Shard.DERIVED_EPOCH) {
                currentShardsById.put(shard.id(), shard);
                nextId = Math.max(nextId, shard.id() + 1);
            }
        }
    }

    /** Returns the shards in order of id; none if there is no hub. */
    static List<Shard> planShards(
            List<NodeAddress> hubs, List<SiteLink> sites, Set<String> currentHubs, List<Shard> currentShards) {
        return hubs.isEmpty() ? List.of() : new ShardPlanner(hubs, currentShards).planShards(sites, currentHubs);
    }

    private List<Shard> planShards(List<SiteLink> sites, Set<String> currentHubs) {
        Set<String> addedHubs = new HashSet<>(hubsByName.keySet());
        addedHubs.removeAll(currentHubs);
        Map<Integer, String> currentPrimaries = new HashMap<>();
        currentShardsBySite.forEach((siteId, shard) ->
                streamRemainingReplicas(shard).findFirst().ifPresent(hub -> currentPrimaries.put(siteId, hub.name())));
        Map<String, List<SiteLink>> sitesByHub =
                new PrimaryAssigner(addedHubs, currentPrimaries).assignSites(hubs, sites);
        List<Draft> drafts = hubs.stream()
                .flatMap(hub -> groupSites(hub, sitesByHub.getOrDefault(hub.name(), List.of())).stream())
                .toList();
        // The standbys that stay are counted first, so that the others go to the least loaded hubs.
        Map<Integer, Shard> shards = new TreeMap<>();
        for (Draft draft : drafts) {
            findCurrentStandby(draft).ifPresent(hub -> shards.put(draft.id(), createShard(draft, Optional.of(hub))));
        }
        drafts.forEach(draft -> shards.computeIfAbsent(draft.id(), _ -> createShard(draft, chooseStandby(draft))));
        return List.copyOf(shards.values());
    }

    /** Keeps a hub's sites in their current shards, and adds each other site to a shard that has room, or to a new one. */
    private List<Draft> groupSites(NodeAddress primary, List<SiteLink> sites) {
        List<Draft> drafts = new ArrayList<>();
        Map<Integer, Draft> keptDrafts = new TreeMap<>();
        List<SiteLink> movedSites = new ArrayList<>();
        for (SiteLink site : sites) {
            Shard current = currentShardsBySite.get(site.siteId());
            if (site.siteId() == SiteLink.REFERENCE_SITE_ID) {
                drafts.add(new Draft(Shard.REFERENCE_ID, primary, List.of(site)));
            } else if (current != null
                    && current.epoch() != Shard.DERIVED_EPOCH
                    && streamRemainingReplicas(current).limit(1).anyMatch(primary::equals)) {
                keptDrafts
                        .computeIfAbsent(current.id(), id -> new Draft(id, primary, new ArrayList<>()))
                        .sites()
                        .add(site);
            } else {
                movedSites.add(site);
            }
        }
        Map<String, List<SiteLink>> remainingByRegion = new LinkedHashMap<>();
        for (SiteLink site : movedSites) {
            keptDrafts.values().stream()
                    .filter(draft -> draft.sites().size() < MAX_SITE_COUNT)
                    .min(Comparator.comparing((Draft draft) ->
                                    !draft.sites().getFirst().region().equals(site.region()))
                            .thenComparingInt(draft -> draft.sites().size()))
                    .map(Draft::sites)
                    .orElseGet(() -> remainingByRegion.computeIfAbsent(site.region(), _ -> new ArrayList<>()))
                    .add(site);
        }
        drafts.addAll(keptDrafts.values());
        drafts.addAll(createDrafts(primary, List.copyOf(remainingByRegion.values())));
        return drafts;
    }

    /** Splits the large regions, and joins the small ones. */
    private List<Draft> createDrafts(NodeAddress primary, List<List<SiteLink>> regions) {
        List<Draft> drafts = new ArrayList<>();
        for (List<SiteLink> region : regions) {
            int partCount = region.size() <= MAX_SITE_COUNT ? 1 : Math.round((float) region.size() / TARGET_SITE_COUNT);
            int start = 0;
            for (int siteCount : PrimaryAssigner.divideEvenly(region.size(), partCount)) {
                int lastCount = drafts.isEmpty()
                        ? MAX_SITE_COUNT
                        : drafts.getLast().sites().size();
                if (lastCount + siteCount > MAX_SITE_COUNT || Math.min(lastCount, siteCount) >= MIN_SITE_COUNT) {
                    drafts.add(new Draft(nextId++, primary, new ArrayList<>()));
                }
                drafts.getLast().sites().addAll(region.subList(start, start + siteCount));
                start += siteCount;
            }
        }
        return drafts;
    }

    /** Returns a shard's other current replica, unless it is in the primary's zone and some hub is not. */
    private Optional<NodeAddress> findCurrentStandby(Draft draft) {
        String zone = draft.primary().zone();
        boolean hasOneZone = hubs.stream().allMatch(hub -> hub.zone().equals(zone));
        return Stream.ofNullable(currentShardsById.get(draft.id()))
                .flatMap(this::streamRemainingReplicas)
                .filter(hub -> !hub.equals(draft.primary())
                        && (hasOneZone || !hub.zone().equals(zone)))
                .findFirst();
    }

    /** Prefers another zone, then the primary's region, then the least load, then a hub that holds some of the sites. */
    private Optional<NodeAddress> chooseStandby(Draft draft) {
        NodeAddress primary = draft.primary();
        Set<String> holders = draft.sites().stream()
                .flatMap(site -> Stream.ofNullable(currentShardsBySite.get(site.siteId())))
                .flatMap(shard -> shard.replicas().stream())
                .collect(Collectors.toSet());
        List<NodeAddress> followers = new ArrayList<>(hubs);
        Collections.rotate(followers, -hubs.indexOf(primary));
        return followers.stream()
                .skip(1)
                .min(Comparator.comparing((NodeAddress hub) -> hub.zone().equals(primary.zone()))
                        .thenComparing(hub -> !hub.region().equals(primary.region()))
                        .thenComparing(hub -> standbySiteCounts.getOrDefault(hub.name(), 0))
                        .thenComparing(hub -> !holders.contains(hub.name())));
    }

    private Shard createShard(Draft draft, Optional<NodeAddress> standby) {
        if (draft.id() != Shard.REFERENCE_ID) {
            standby.ifPresent(
                    hub -> standbySiteCounts.merge(hub.name(), draft.sites().size(), Integer::sum));
        }
        IntRanges sites = IntRanges.from(draft.sites().stream().mapToInt(SiteLink::siteId));
        List<String> replicas = Stream.concat(Stream.of(draft.primary()), standby.stream())
                .map(NodeAddress::name)
                .toList();
        Shard current = currentShardsById.get(draft.id());
        return current != null
                        && current.sites().equals(sites)
                        && current.replicas().equals(replicas)
                ? current
                : new Shard(draft.id(), current == null ? 1 : current.epoch() + 1, sites, replicas);
    }

    private Stream<NodeAddress> streamRemainingReplicas(Shard shard) {
        return shard.replicas().stream().flatMap(name -> Stream.ofNullable(hubsByName.get(name)));
    }
}
