package dev.carpool.hub.store.policy;

import static dev.carpool.hub.store.policy.TestingSite.DATES;
import static dev.carpool.hub.store.policy.TestingSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaterializationPolicyTest {
    private static final Set<String> AMOUNTS = Set.of("product", "amount");
    private static final Set<String> ALL_COLUMNS = Set.of("product", "amount", "receipt");

    private final MaterializationPolicy policy = new MaterializationPolicy(200_000, _ -> true);
    private final Random random = new Random(1);
    private List<TestingSite> sites = createSites(8_000, 25_000, 100_000);
    private long unsharedBytes;
    private long version;

    @Test
    void smallSitesHoldTheSameColumnsAtEveryStepAndConvergeAsSoonAsTheBoundAllows() {
        while (2 * unsharedBytes < getMissedBytes() + getCopyBytes()) {
            assertThat(sites).allMatch(site -> site.heldDates.equals(sites.getFirst().heldDates));
            assertThat(getSpentBytes()).isLessThanOrEqualTo(2 * unsharedBytes);
            readVersion(sites, 40, 1_000, 4);
        }

        assertThat(sites).allMatch(site -> site.getHeldDates(TABLE, ALL_COLUMNS).containsAll(DATES));
        assertThat(sites.getFirst().transferCount).isBetween(3, 12);
    }

    @Test
    void cheapColumnsAndRecentDatesComeFirst() {
        TestingSite site = sites.getFirst();
        while (!site.getHeldDates(TABLE, AMOUNTS).containsAll(DATES)) {
            readVersion(sites, 40, 1_000, 4);
        }

        IntRanges receiptDates = site.getHeldDates(TABLE, ALL_COLUMNS);
        assertThat(receiptDates.contains(399)).isTrue();
        assertThat(receiptDates.contains(0)).isFalse();
    }

    @Test
    void oneBurstCopiesNothing() {
        readVersion(sites, 2_000, 100, 50);

        assertThat(getSpentBytes()).isEqualTo(getMissedBytes());
    }

    @Test
    void hundredUnrelatedQueriesCostUnderOneTwentiethMoreThanWithoutSharing() {
        for (int query = 0; query < 100; query++) {
            readVersion(sites, 1, 200_000, 1);

            assertThat((double) getSpentBytes()).isLessThan(1.05 * (double) unsharedBytes);
        }
    }

    @Test
    void hundredUnrelatedQueriesWhoseOwnFragmentsShareTransfersAreNoBroadDemand() {
        sites = createSites(2_000, 2_000, 2_000);
        for (int query = 0; query < 100; query++) {
            readVersion(sites, 1, 100, 1);
            readVersion(sites, 1, 100, 2);
        }

        assertThat((double) getSpentBytes()).isLessThan(1.05 * (double) unsharedBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyPrefixCostsAtMostTwiceTheCheaperAlternative(int queryCount) {
        for (int step = 0; step < 400; step++) {
            readVersion(sites, 5, random.nextInt(100_000), queryCount);

            assertThat(getSpentBytes()).isLessThanOrEqualTo(2 * Math.min(unsharedBytes, getCopyBytes()));
        }
        assertThat(getSpentBytes()).isGreaterThan(getMissedBytes());
    }

    @Test
    void largeSitesCopyOnlyWhatRepaysItsBytes() {
        sites = createSites(3_000_000, 3_000_000);
        for (int step = 0; step < 100; step++) {
            readVersion(sites, 40, 100, 4);
        }
        assertThat(getSpentBytes()).isEqualTo(getMissedBytes());

        for (int step = 0; step < 10; step++) {
            sites.forEach(site ->
                    site.readRange(new ColumnRange(TABLE, ALL_COLUMNS, IntRanges.of(399)), 1_000_000, 1, version));
            selectColumns();
        }
        assertThat(sites)
                .allMatch(site ->
                        site.getHeldDates(TABLE, ALL_COLUMNS).intersect(DATES).equals(IntRanges.of(399)));
    }

    @Test
    void largeSitesSpendATenthOfTheUnsharedBytesOnTheColumnsOfFrequentReads() {
        sites = createSites(300_000, 300_000);
        for (int step = 0; step < 100; step++) {
            readVersion(sites, 40, 100, 2_000);
            assertThat(getSpentBytes()).isLessThanOrEqualTo(unsharedBytes / 10);
        }

        TestingSite site = sites.getFirst();
        assertThat(site.getHeldDates(TABLE, AMOUNTS).containsAll(DATES)).isTrue();
        assertThat(site.getHeldDates(TABLE, ALL_COLUMNS).contains(399)).isTrue();
        assertThat(site.getHeldDates(TABLE, ALL_COLUMNS).contains(0)).isFalse();
    }

    @Test
    void largeSiteLeavesOutAColumnThatAddsAThirdAndIsRarelyMissed() {
        sites = createSites(3_000_000);
        TestingSite site = sites.getFirst();
        Set<String> customers = Set.of("product", "amount", "customer");
        IntRanges latestDate = IntRanges.of(399);
        for (int step = 0; step < 10; step++) {
            site.readRange(new ColumnRange(TABLE, Set.of("product", "time"), latestDate), 100, 1, version);
            site.readRange(new ColumnRange(TABLE, customers, latestDate), 1_000_000, 4, version);
            readVersion(sites, 40, 100, 4);
        }
        assertThat(site.getHeldDates(TABLE, customers).containsAll(latestDate)).isTrue();
        assertThat(site.heldDates).doesNotContainKey("time");
    }

    @Test
    void broadDemandReplacesAnAggregateWithFewRowsOfTwiceItsSize() {
        readVersion(sites, 100, 1_000, 4);
        assertThat(shouldReplace(400_000, 800_000, 900_000)).as("narrow demand").isFalse();
        readVersion(sites, 100, 1_000, 4);
        assertThat(shouldReplace(400_000, 800_000, 900_000)).isTrue();
        assertThat(shouldReplace(400_000, 800_001, 900_000))
                .as("beyond the bound")
                .isFalse();
        assertThat(shouldReplace(400_000, 800_000, 2_000_000)).as("with a wait").isFalse();
    }

    @Test
    void queryWaitsForManyRowsOnlyIfTheyAreFarSmallerThanItsAggregate() {
        sites = createSites(300_000);
        readVersion(sites, 40, 100, 1);

        assertThat(shouldReplace(300_000, 250_000, 900_000)).isTrue();
        assertThat(shouldReplace(3_000_000, 2_500_000, 12_000_000)).isFalse();
        assertThat(shouldReplace(30_000_000, 2_500_000, 12_000_000)).isTrue();
    }

    @Test
    void columnsOfATableThatIsBeingCopiedReplaceASmallerAggregateWithinTheBound() {
        readVersion(sites, 2_000, 1_000, 4);
        assertThat(shouldReplace(400_000, 1_200_000, 900_000))
                .as("in the first burst")
                .isFalse();
        for (int step = 0; step < 4; step++) {
            readVersion(sites, 40, 1_000, 4);
        }
        long freeBytes = 2 * unsharedBytes - getSpentBytes();

        assertThat(shouldReplace(freeBytes, 3 * freeBytes, 900_000)).isTrue();
        assertThat(shouldReplace(freeBytes, 3 * freeBytes + 1, 900_000))
                .as("beyond the bound")
                .isFalse();
        assertThat(shouldReplace(freeBytes, 3 * freeBytes, 90_000_000))
                .as("with a long wait")
                .isFalse();
    }

    @Test
    void oneLargeSiteDoesNotKeepSmallOnesFromBeingCopied() {
        sites = createSites(25_000, 25_000, 25_000, 3_000_000);
        for (int step = 0; step < 30; step++) {
            readVersion(sites, 40, 100, 1_000);
        }

        assertThat(sites.getFirst().getHeldDates(TABLE, ALL_COLUMNS).containsAll(DATES))
                .isTrue();
        assertThat(sites.getLast().getHeldDates(TABLE, AMOUNTS).contains(0)).isFalse();
    }

    @Test
    void rarelyReadSiteIsNotCopiedWithABusyOne() {
        readVersion(sites, 1, 1_000, 1);
        for (int step = 0; step < 20; step++) {
            readVersion(sites.subList(0, 1), 100, 1_000, 10);
        }

        assertThat(sites.getFirst().getHeldDates(TABLE, ALL_COLUMNS).containsAll(DATES))
                .isTrue();
        assertThat(sites.getLast().heldDates).isEmpty();
    }

    /** Reads fragments that are mostly of recent dates and cheap columns, and then runs the policy. */
    private void readVersion(List<TestingSite> readSites, int fragmentCount, long byteCount, int queryCount) {
        version++;
        for (int fragment = 0; fragment < fragmentCount; fragment++) {
            ColumnRange range = new ColumnRange(
                    TABLE,
                    random.nextInt(5) == 0 ? ALL_COLUMNS : AMOUNTS,
                    IntRanges.range(random.nextInt(5) == 0 ? 0 : 399 - random.nextInt(30), 400));
            readSites.forEach(site -> site.readRange(range, byteCount, queryCount, version));
            unsharedBytes += byteCount * queryCount * readSites.size();
        }
        selectColumns();
    }

    private boolean shouldReplace(long aggregateBytes, long columnBytes, long rowCount) {
        return policy.shouldReplace(
                sites, aggregateBytes, List.of(new ColumnPartition(TABLE, "amount", DATES, columnBytes)), rowCount);
    }

    private void selectColumns() {
        Map<PolicySite, Set<String>> tablesBySite = new LinkedHashMap<>();
        sites.forEach(site -> tablesBySite.put(site, site.findMissedTables()));
        policy.selectColumns(sites, tablesBySite);
    }

    private long getMissedBytes() {
        return sites.stream().mapToLong(site -> site.account.missedBytes()).sum();
    }

    private long getSpentBytes() {
        return getMissedBytes()
                + sites.stream()
                        .mapToLong(site -> site.account.sumCopiedBytes())
                        .sum();
    }

    private long getCopyBytes() {
        return sites.stream().mapToLong(TestingSite::getCopyBytes).sum();
    }

    private static List<TestingSite> createSites(long... rowsPerDate) {
        return LongStream.of(rowsPerDate).mapToObj(TestingSite::new).toList();
    }
}
