package dev.carpool.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardPlannerTest {
    @Test
    void oneHubWithThirtySixSitesHasOneShard() {
        assertThat(createTopology(createHubs(1, _ -> "a"), createSites(36, _ -> "north"))
                        .shards())
                .containsExactly(
                        new Shard(0, 1, IntRanges.of(0), List.of("hub-0")),
                        new Shard(1, 1, IntRanges.range(1, 37), List.of("hub-0")));
    }

    @Test
    void shardsLieWithinRegionsAndLoadTheHubsEvenly() {
        List<SiteLink> sites = createSites(639, siteId -> "region-" + siteId % 8);
        Topology topology = createTopology(createHubs(20, index -> index < 10 ? "a" : "b"), sites);

        List<Shard> shards = topology.shards().subList(1, topology.shards().size());
        assertThat(shards).hasSize(20).allSatisfy(shard -> {
            assertThat(shard.sites().getSize()).isBetween(24L, 40L);
            assertThat(shard.sites().stream().map(siteId -> siteId % 8).distinct())
                    .hasSize(1);
        });
        assertThat(shards).extracting(shard -> shard.replicas().getFirst()).doesNotHaveDuplicates();
        assertThat(shards).extracting(shard -> shard.replicas().getLast()).doesNotHaveDuplicates();
        checkInvariants(topology);
    }

    @Test
    void standbyLeavesThePrimarysZoneEvenIfThatIsItsRegion() {
        List<NodeAddress> hubs = IntStream.range(0, 4)
                .mapToObj(index -> new NodeAddress("hub-" + index, "", 0, 0, "dc-" + index / 2, "dc-" + index / 2))
                .toList();

        Topology topology = createTopology(hubs, createSites(11, siteId -> "dc-" + siteId % 2));

        IntStream.rangeClosed(0, 11)
                .forEach(siteId -> assertThat(topology.getHubsOfSite(siteId))
                        .extracting(NodeAddress::zone)
                        .containsExactly(
                                "dc-" + siteId % 2,
                                "dc-" + (1 - siteId % 2),
                                "dc-" + siteId % 2,
                                "dc-" + (1 - siteId % 2)));
    }

    @Test
    void addedHubTakesItsShareAndNoOtherSiteMoves() {
        List<SiteLink> sites = createSites(19, _ -> "north");
        Topology initial = createTopology(createHubs(4, _ -> "a"), sites);

        Topology grown = createTopology(createHubs(5, _ -> "a"), sites).planShards(initial);

        assertThat(sites.stream()
                        .map(SiteLink::siteId)
                        .filter(siteId -> !grown.getHubsOfSite(siteId)
                                .subList(0, 2)
                                .equals(initial.getHubsOfSite(siteId).subList(0, 2))))
                .hasSize(4)
                .allMatch(
                        siteId -> grown.getHubsOfSite(siteId).getFirst().name().equals("hub-4"));
    }

    @Test
    void randomChangesKeepTheInvariantsAndAHolderOfEachSite() {
        Random random = new Random(1);
        List<NodeAddress> hubs = new ArrayList<>(createHubs(4, _ -> "a"));
        List<SiteLink> sites = new ArrayList<>(createSites(150, siteId -> "region-" + siteId % 3));
        Topology current = createTopology(hubs, sites);
        for (int step = 0; step < 300; step++) {
            int index = random.nextInt(hubs.size());
            String zone = "zone-" + random.nextInt(3);
            int kind = random.nextInt(5);
            switch (kind) {
                case 0 -> hubs.add(new NodeAddress("hub-added-" + step, "", 0, 0, "", zone));
                case 1 ->
                    hubs.subList(index, hubs.size() > 2 ? index + 1 : index).clear();
                case 2 -> hubs.set(index, new NodeAddress(hubs.get(index).name(), "", 0, 0, "", zone));
                case 3 -> sites.add(new SiteLink(1000 + step, "region-" + step % 4, 20, 10));
                default -> sites.remove(1 + random.nextInt(sites.size() - 1));
            }
            Topology next = createTopology(hubs, sites).planShards(current);

            checkInvariants(next);
            Map<Integer, Shard> previousById =
                    current.shards().stream().collect(Collectors.toMap(Shard::id, shard -> shard));
            for (Shard shard : next.shards()) {
                Shard previous = previousById.getOrDefault(shard.id(), shard);
                assertThat(shard.epoch()).isEqualTo(previous.epoch() + (shard.equals(previous) ? 0 : 1));
            }
            for (Shard shard : kind == 0 ? List.<Shard>of() : current.shards()) {
                shard.sites().intersect(next.getSiteIds()).stream()
                        .forEach(siteId -> assertThat(shard.replicas())
                                .contains(next.getHubsOfSite(siteId).getFirst().name()));
            }
            current = next;
        }
    }

    @Test
    void hubListsOfAnEarlierReleaseKeepTheirPrimaries() {
        List<List<String>> lists = List.of(
                List.of("hub-1", "hub-2", "hub-3"),
                List.of("hub-1", "hub-2", "hub-3"),
                List.of("hub-1", "hub-3", "hub-2"),
                List.of("hub-3", "hub-2", "hub-1"));
        Topology stored = Json.fromText(
                "{\"coordinators\": [], \"hubs\": [%s], \"sites\": [%s], \"backbone_mbit\": 1}"
                        .formatted(
                                lists.getFirst().stream()
                                        .map("{\"name\": \"%s\", \"host\": \"h\", \"region\": \"r\"}"::formatted)
                                        .collect(Collectors.joining(",")),
                                IntStream.range(0, 4)
                                        .mapToObj(siteId ->
                                                "{\"site_id\": %d, \"region\": \"r\", \"bandwidth_mbit\": 20, \"round_trip_ms\": 1, \"hubs\": %s}"
                                                        .formatted(siteId, Json.toText(lists.get(siteId))))
                                        .collect(Collectors.joining(","))),
                Topology.class);

        IntStream.range(0, 4)
                .forEach(siteId -> assertThat(stored.getHubsOfSite(siteId))
                        .extracting(NodeAddress::name)
                        .isEqualTo(lists.get(siteId)));
        assertThat(stored.planShards(stored).shards())
                .containsExactly(
                        new Shard(0, 1, IntRanges.of(0), List.of("hub-1", "hub-2")),
                        new Shard(1, 1, IntRanges.of(1, 2), List.of("hub-1", "hub-2")),
                        new Shard(2, 1, IntRanges.of(3), List.of("hub-3", "hub-1")));
    }

    @Test
    void requestWithoutRegionsGetsShards() {
        Topology requested = Json.fromText("""
                {"coordinators": [], "hubs": [{"name": "hub-1"}, {"name": "hub-2"}], "sites": [{"site_id": 0}, {"site_id": 1}]}
                """, Topology.class);

        checkInvariants(requested.planShards(requested));
    }

    @Test
    void topologyOfThreeThousandSitesFitsInACommand() {
        Topology topology = createTopology(
                createHubs(100, index -> "zone-" + index % 3), createSites(3000, siteId -> "region-" + siteId % 12));

        String text = Json.toText(topology);

        // A command has at most 3 MiB, which must hold several times this cluster.
        assertThat(text.length()).isLessThan((3 << 20) / 8);
        assertThat(Json.fromText(text, Topology.class)).isEqualTo(topology);
    }

    static void checkInvariants(Topology topology) {
        assertThat(Shard.getSites(topology.shards().stream())).isEqualTo(topology.getSiteIds());
        assertThat(topology.shards().stream()
                        .mapToLong(shard -> shard.sites().getSize())
                        .sum())
                .isEqualTo(topology.sites().size());
        assertThat(topology.shards()).extracting(Shard::id).isSorted().doesNotHaveDuplicates();
        assertThat(topology.planShards(topology)).isEqualTo(topology);
        long zoneCount =
                topology.hubs().stream().map(NodeAddress::zone).distinct().count();
        for (Shard shard : topology.shards()) {
            List<NodeAddress> order = topology.getHubsOfShard(shard);
            int siteId = shard.sites().getStart(0);
            assertThat(shard.sites().getSize()).isLessThanOrEqualTo(48);
            assertThat(shard.replicas()).hasSize(2).doesNotHaveDuplicates();
            assertThat(order).containsExactlyInAnyOrderElementsOf(topology.hubs());
            assertThat(order.stream().limit(2).map(NodeAddress::zone).distinct())
                    .hasSize(zoneCount > 1 ? 2 : 1);
            assertThat(topology.getSiteView(siteId).getHubsOfSite(siteId)).isEqualTo(order);
        }
    }

    private static Topology createTopology(List<NodeAddress> hubs, List<SiteLink> sites) {
        return new Topology(List.of(), hubs, sites, 1000);
    }

    static List<NodeAddress> createHubs(int hubCount, IntFunction<String> getZone) {
        return IntStream.range(0, hubCount)
                .mapToObj(index -> new NodeAddress("hub-" + index, "", 0, 0, "", getZone.apply(index)))
                .toList();
    }

    static List<SiteLink> createSites(int lastSiteId, IntFunction<String> getRegion) {
        return IntStream.rangeClosed(0, lastSiteId)
                .mapToObj(siteId -> new SiteLink(siteId, getRegion.apply(siteId), 20, 10))
                .toList();
    }
}
