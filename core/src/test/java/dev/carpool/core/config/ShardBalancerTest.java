package dev.carpool.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Balances 600 stores of log-normal sizes and 40 small warehouses over 20 hubs. */
class ShardBalancerTest {
    private static final int SITE_COUNT = 640;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void fewMovesBringEveryPrimaryNearTheMean(int seed) {
        Topology initial = createTopology(_ -> "");
        Map<Integer, Long> rowCounts = createRowCounts(seed, 12_000_000);

        Topology balanced = ShardBalancer.balanceShards(initial, rowCounts);

        assertThat(computePeakRatio(initial, rowCounts)).isGreaterThan(1.2);
        assertThat(computePeakRatio(balanced, rowCounts)).isLessThan(1.05);
        assertThat(streamMovedSites(initial, balanced).count()).isLessThan(SITE_COUNT / 10);
        ShardPlannerTest.checkInvariants(balanced);
        for (int index = 0; index < initial.shards().size(); index++) {
            Shard before = initial.shards().get(index);
            Shard after = balanced.shards().get(index);
            assertThat(after.epoch()).isEqualTo(before.epoch() + (after.sites().equals(before.sites()) ? 0 : 1));
        }
    }

    @Test
    void balancedShardsStayWhileTheSitesGrowUnevenly() {
        Map<Integer, Long> rowCounts = createRowCounts(1, 12_000_000);
        Topology balanced = ShardBalancer.balanceShards(createTopology(_ -> ""), rowCounts);
        Random random = new Random(1);
        rowCounts.replaceAll((_, rowCount) -> (long) (rowCount * random.nextDouble(1, 1.3)));

        assertThat(ShardBalancer.balanceShards(balanced, rowCounts)).isEqualTo(balanced);
    }

    @Test
    void smallSitesStay() {
        Topology initial = createTopology(_ -> "");
        assertThat(ShardBalancer.balanceShards(initial, createRowCounts(1, 100_000)))
                .isEqualTo(initial);
    }

    @Test
    void noSiteLeavesItsRegionOrMovesWithoutARowCount() {
        Topology initial = createTopology(siteId -> "region-" + siteId % 2);
        Map<Integer, Long> rowCounts = createRowCounts(1, 12_000_000);
        rowCounts.keySet().removeIf(siteId -> siteId % 21 == 0);

        Topology balanced = ShardBalancer.balanceShards(initial, rowCounts);

        assertThat(streamMovedSites(initial, balanced)).isNotEmpty().allMatch(rowCounts::containsKey);
        assertThat(balanced.shards())
                .allSatisfy(shard -> assertThat(
                                shard.sites().stream().map(siteId -> siteId % 2).distinct())
                        .hasSize(1));
    }

    private static Topology createTopology(IntFunction<String> getRegion) {
        return new Topology(
                List.of(),
                ShardPlannerTest.createHubs(20, index -> "zone-" + index % 2),
                ShardPlannerTest.createSites(SITE_COUNT, getRegion),
                1000);
    }

    private static Map<Integer, Long> createRowCounts(int seed, long storeRowCount) {
        Random random = new Random(seed);
        Map<Integer, Long> rowCounts = new HashMap<>();
        for (int siteId = 1; siteId <= SITE_COUNT; siteId++) {
            rowCounts.put(
                    siteId, (long) (storeRowCount * (siteId > 600 ? 0.2 : Math.exp(random.nextGaussian(0, 0.6)))));
        }
        return rowCounts;
    }

    private static IntStream streamMovedSites(Topology before, Topology after) {
        return IntStream.rangeClosed(0, SITE_COUNT)
                .filter(siteId -> !before.getHubsOfSite(siteId).equals(after.getHubsOfSite(siteId)));
    }

    private static double computePeakRatio(Topology topology, Map<Integer, Long> rowCounts) {
        var statistics = rowCounts.entrySet().stream()
                .collect(Collectors.groupingBy(
                        site -> topology.getHubsOfSite(site.getKey()).getFirst(),
                        Collectors.summingLong(Map.Entry::getValue)))
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .summaryStatistics();
        return statistics.getMax() / statistics.getAverage();
    }
}
