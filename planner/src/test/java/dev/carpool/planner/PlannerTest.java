package dev.carpool.planner;

import static dev.carpool.planner.TestingWarehouse.BRAND;
import static dev.carpool.planner.TestingWarehouse.CATALOG;
import static dev.carpool.planner.TestingWarehouse.CATEGORY;
import static dev.carpool.planner.TestingWarehouse.CHANNEL;
import static dev.carpool.planner.TestingWarehouse.DAY;
import static dev.carpool.planner.TestingWarehouse.FACTS;
import static dev.carpool.planner.TestingWarehouse.ITEM;
import static dev.carpool.planner.TestingWarehouse.OFFER;
import static dev.carpool.planner.TestingWarehouse.REGION;
import static dev.carpool.planner.TestingWarehouse.TICKET;
import static dev.carpool.planner.TestingWarehouse.createRandomFragment;
import static dev.carpool.planner.TestingWarehouse.createView;
import static dev.carpool.planner.TestingWarehouse.isEqual;
import static dev.carpool.planner.TestingWarehouse.sumBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.core.query.WindowPlan.QueryPlan;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.SizeEstimate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlannerTest {
    private static final Duration UNLIMITED = Duration.ofMinutes(1);
    private static final IntRanges SITES = IntRanges.range(1, 17);
    private static final ClusterView VIEW = createView(16, 2, 25_000, 20, 10_000);

    @ParameterizedTest
    @EnumSource
    void everySharedAggregateServesItsFragmentsAtAnyBudget(SharingMode mode) {
        Planner planner = new Planner(CATALOG, mode);
        Random random = new Random(1);
        for (int window = 0; window < 30; window++) {
            List<Slice> fragments = createFragments(random, 1 + random.nextInt(100));
            WindowPlan plan = planner.plan(toQueries(fragments), VIEW, window % 5 == 0 ? Duration.ZERO : UNLIMITED);
            for (QueryPlan query : plan.queries()) {
                Slice expected = fragments.get((int) query.queryId());
                IntRanges remainingDates = expected.dates();
                for (int fragmentIndex : query.inputs().getFirst()) {
                    FragmentPlan part = plan.fragments().get(fragmentIndex);
                    assertThat(part.slice().definition()).isEqualTo(expected.definition());
                    assertThat(part.slice().sites()).isEqualTo(expected.sites());
                    assertThat(remainingDates.containsAll(part.slice().dates())).isTrue();
                    remainingDates = remainingDates.subtract(part.slice().dates());
                    assertThat(plan.sharedAggregates()
                                    .get(part.sharedAggregateIndex())
                                    .queryIds())
                            .contains(query.queryId());
                    assertServes(
                            plan.sharedAggregates()
                                    .get(part.sharedAggregateIndex())
                                    .slice(),
                            part.slice());
                }
                assertThat(remainingDates.isEmpty()).isTrue();
                if (expected.definition().measures().stream()
                        .anyMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)) {
                    assertThat(query.inputs().getFirst()).hasSize(1);
                }
            }
        }
    }

    private static void assertServes(Slice sharedAggregate, Slice fragment) {
        assertThat(Rollup.fromAggregateRows(sharedAggregate.definition(), fragment.definition(), CATALOG))
                .isPresent();
        assertThat(fragment.sites().subtract(sharedAggregate.sites()).isEmpty()).isTrue();
        assertThat(fragment.dates().subtract(sharedAggregate.dates()).isEmpty()).isTrue();
        if (!sharedAggregate.definition().keys().contains(DAY)) {
            assertThat(sharedAggregate.dates()).isEqualTo(fragment.dates());
        }
    }

    @Test
    void fragmentTakesEachDateFromASharedAggregateThatHasIt() {
        Planner planner = new Planner(CATALOG, SharingMode.FULL);
        AggregateDefinition byOffer =
                sumBy(SITES, 1, List.of(), ITEM, OFFER, DAY).definition();
        planner.replaceRetained(
                List.of(sumBy(SITES, 28, List.of(), ITEM, DAY), new Slice(byOffer, SITES, IntRanges.range(309, 372))));

        WindowPlan held = plan(planner, VIEW, sumBy(SITES, 91, List.of(), BRAND));
        assertThat(getBytes(held)).isZero();
        assertThat(held.fragments())
                .extracting(part -> part.slice().dates())
                .containsExactlyInAnyOrder(IntRanges.range(309, 372), IntRanges.range(372, 400));

        WindowPlan partlyHeld = plan(planner, VIEW, sumBy(SITES, 98, List.of(), BRAND));
        assertThat(partlyHeld.sharedAggregates())
                .filteredOn(sharedAggregate -> sharedAggregate.estimatedBytes() > 0)
                .extracting(sharedAggregate -> sharedAggregate.slice().dates())
                .containsExactly(IntRanges.range(302, 309));
        assertThat(getBytes(plan(planner, VIEW, sumBy(SITES, 98, List.of(), BRAND))))
                .isZero();
    }

    @Test
    void sharedAggregateThatHoldsAnOfflineSiteIsExtendedAtAnyCost() {
        Planner planner = new Planner(CATALOG, SharingMode.FULL);
        planner.replaceRetained(List.of(sumBy(IntRanges.of(1), 28, List.of(), ITEM, DAY)));
        Slice total = sumBy(SITES, 28, List.of());
        ClusterView offline = new ClusterView(
                VIEW.topology(), Map.of("hub-1", IntRanges.range(0, 17).subtract(IntRanges.of(1))), VIEW.statistics());
        assertThat(getSharedAggregateKeys(planner.explain(toQueries(List.of(total)), VIEW, UNLIMITED)))
                .isEmpty();
        assertThat(getSharedAggregateKeys(plan(planner, offline, total))).containsExactlyInAnyOrder(ITEM, DAY);
        // The transfers of the other sites are now in flight.
        assertThat(getSharedAggregateKeys(plan(planner, offline, total))).containsExactlyInAnyOrder(ITEM, DAY);
    }

    @Test
    void coldBurstMakesNoSpeculativeTransfer() {
        List<QueryDemand> burst = toQueries(createFragments(new Random(4), 300));
        assertThat(getBytes(new Planner(CATALOG, SharingMode.FULL).plan(burst, VIEW, UNLIMITED)))
                .isLessThanOrEqualTo(
                        getBytes(new Planner(CATALOG, SharingMode.WINDOW).plan(burst, VIEW, UNLIMITED)) + 300);
    }

    @Test
    void repeatedBurstWithOneNewFragmentTransfersOnlyThatFragment() {
        List<Slice> fragments = new ArrayList<>(createFragments(new Random(4), 300));
        Planner planner = new Planner(CATALOG, SharingMode.FULL);
        planner.plan(toQueries(fragments), VIEW, UNLIMITED);

        Random random = new Random(5);
        for (int repetition = 0; repetition < 30; repetition++) {
            Slice added = createRandomFragment(random, 16);
            fragments.add(added);
            WindowPlan plan = planner.plan(toQueries(fragments), VIEW, UNLIMITED);
            assertThat(getBytes(plan))
                    .isLessThanOrEqualTo(plan.queries().getLast().unsharedBytes() * 2);
        }
    }

    @Test
    void repeatedObservationsOfOnePlanDoNotOvershoot() {
        Planner planner = new Planner(CATALOG, SharingMode.NONE);
        Slice[] fragments = IntStream.range(1, 50)
                .mapToObj(dayCount -> sumBy(SITES, dayCount, List.of(), ITEM))
                .toArray(Slice[]::new);
        WindowPlan first = plan(planner, VIEW, fragments);
        first.sharedAggregates()
                .forEach(sharedAggregate ->
                        planner.observeTransfer(sharedAggregate, 2 * sharedAggregate.estimatedBytes()));
        assertThat((double) getBytes(plan(planner, VIEW, fragments)) / getBytes(first))
                .isBetween(1.9, 2.1);
    }

    @Test
    void onlyTheLargestSitesStatisticsDropEstimates() {
        var statistics = TestingWarehouse.createView(3, 1, 1000, 100, 1000).statistics();
        Slice fragment = sumBy(IntRanges.range(1, 4), 28, List.of(), ITEM);
        CostModel model = new CostModel(CATALOG);
        model.updateStatistics(statistics);
        SizeEstimate estimate = model.getEstimate(fragment.definition());
        double initialBytes = model.getBytes(fragment);

        for (long dailyRowCount : new long[] {500, 2000}) {
            var changed = new HashMap<>(statistics);
            changed.put(
                    3,
                    TestingWarehouse.createView(3, 1, dailyRowCount, 100, 1000)
                            .statistics()
                            .get(3));
            boolean isLargest = dailyRowCount > 1000;

            assertThat(model.updateStatistics(changed)).isEqualTo(isLargest);
            assertThat(model.getEstimate(fragment.definition()).equals(estimate))
                    .isEqualTo(!isLargest);
            assertThat(Double.compare(model.getBytes(fragment), initialBytes)).isEqualTo(isLargest ? 1 : -1);
        }
    }

    @Test
    void warmUpCompilesAndPlansEveryQuery() {
        assertThat(WarmUp.run(CATALOG, SharingMode.FULL)).isEqualTo(2000);
    }

    @Test
    void identicalQueriesShareOnlyWhenSharingIsOn() {
        Slice fragment = sumBy(SITES, 7, List.of(), CHANNEL);
        assertThat(plan(new Planner(CATALOG, SharingMode.NONE), VIEW, fragment, fragment)
                        .sharedAggregates())
                .hasSize(2);
        assertThat(plan(new Planner(CATALOG, SharingMode.WINDOW), VIEW, fragment, fragment)
                        .sharedAggregates())
                .hasSize(1);
    }

    @Test
    void explainedAndAbandonedSharedAggregatesDoNotCountAsRetained() {
        Planner planner = new Planner(CATALOG, SharingMode.FULL);
        Slice fragment = sumBy(SITES, 7, List.of(), CHANNEL);
        planner.explain(toQueries(List.of(fragment)), VIEW, UNLIMITED);

        WindowPlan first = plan(planner, VIEW, fragment);
        assertThat(getBytes(first)).isPositive();
        assertThat(getBytes(plan(planner, VIEW, fragment))).isZero();

        first.sharedAggregates().forEach(planner::forgetSharedAggregate);
        assertThat(getBytes(plan(planner, VIEW, fragment))).isPositive();
    }

    @Test
    void differentGroupingsAndFiltersShareOneSharedAggregate() {
        WindowPlan plan = plan(
                new Planner(CATALOG, SharingMode.WINDOW),
                VIEW,
                sumBy(SITES, 7, List.of(), ITEM),
                sumBy(SITES, 7, List.of(), BRAND, REGION),
                sumBy(SITES, 7, List.of(isEqual(CATEGORY, 3)), BRAND));
        assertThat(plan.sharedAggregates())
                .singleElement()
                .satisfies(sharedAggregate ->
                        assertThat(sharedAggregate.slice().definition().keys()).containsExactly(ITEM));
    }

    @Test
    void siteAttributesNeverWidenATransfer() {
        WindowPlan plan = plan(
                new Planner(CATALOG, SharingMode.NONE), VIEW, sumBy(SITES, 7, List.of(), REGION, AggregateRows.SITE));
        assertThat(plan.sharedAggregates().getFirst().slice().definition().keys())
                .isEmpty();
    }

    @Test
    void joinPlacementFollowsSelectivity() {
        Slice selective = sumBy(SITES, 28, List.of(isEqual(TICKET, 1), isEqual(OFFER, 1)), CATEGORY);
        Slice unfiltered = sumBy(SITES, 28, List.of(), CATEGORY);
        assertThat(getSharedAggregateKeys(plan(new Planner(CATALOG, SharingMode.NONE), VIEW, selective)))
                .containsExactly(ITEM);
        assertThat(getSharedAggregateKeys(plan(new Planner(CATALOG, SharingMode.NONE), VIEW, unfiltered)))
                .containsExactly(CATEGORY);
    }

    @Test
    void smallQueryLeavesALargeSharedAggregateOnAThinLink() {
        Slice[] fragments = {sumBy(SITES, 364, List.of(), ITEM, DAY), sumBy(SITES, 300, List.of(), DAY)};
        assertThat(plan(new Planner(CATALOG, SharingMode.WINDOW), createView(16, 2, 25_000, 200, 10_000), fragments)
                        .sharedAggregates())
                .hasSize(1);
        assertThat(plan(new Planner(CATALOG, SharingMode.WINDOW), createView(16, 2, 25_000, 1, 10_000), fragments)
                        .sharedAggregates())
                .hasSize(2);
    }

    @Test
    void mergePlacementFollowsBackboneBandwidth() {
        Slice[] fragments = IntStream.range(0, 8)
                .mapToObj(index -> sumBy(IntRanges.of(2, 4, 6, 12), 28 + index, List.of(), ITEM))
                .toArray(Slice[]::new);
        Function<Double, Set<String>> getMergeHubs = backboneMbit -> plan(
                        new Planner(CATALOG, SharingMode.NONE), createView(16, 2, 25_000, 20, backboneMbit), fragments)
                .queries()
                .stream()
                .map(QueryPlan::mergeHub)
                .collect(Collectors.toSet());
        assertThat(getMergeHubs.apply(1.0)).containsExactly("hub-0");
        assertThat(getMergeHubs.apply(10_000.0)).containsExactlyInAnyOrder("hub-0", "hub-1");
    }

    @Test
    void sitesMoveToTheStandbyOfADeadHub() {
        ClusterView degraded = new ClusterView(VIEW.topology(), Map.of("hub-1", SITES), VIEW.statistics());
        assertThat(plan(new Planner(CATALOG, SharingMode.FULL), degraded, sumBy(SITES, 7, List.of()))
                        .siteAssignment())
                .isEqualTo(Map.of("hub-1", SITES));
    }

    @Test
    void retainedAggregateServesLaterWindows() {
        Planner planner = new Planner(CATALOG, SharingMode.FULL);
        long firstBytes = getBytes(plan(planner, VIEW, sumBy(SITES, 28, List.of(), ITEM, DAY)));
        assertThat(getBytes(plan(planner, VIEW, sumBy(SITES, 7, List.of(isEqual(CATEGORY, 1)), BRAND))))
                .isZero();

        // A transfer of one date costs more than 1/28 of one of 28 dates, since no earlier date predicts its measures.
        // So the expected cost is that of the missing date alone, not a fixed fraction of firstBytes.
        Slice widerSlice = sumBy(SITES, 29, List.of(), ITEM, DAY);
        Slice missingSlice = new Slice(widerSlice.definition(), SITES, IntRanges.range(371, 372));
        WindowPlan widerPlan = plan(planner, VIEW, widerSlice);
        assertThat(getBytes(widerPlan))
                .isEqualTo(getBytes(plan(new Planner(CATALOG, SharingMode.NONE), VIEW, missingSlice)))
                .isBetween(1L, firstBytes / 10);
    }

    @Test
    void fragmentWithoutLookupsAvoidsThemWhileSiteZeroIsOffline() {
        Planner planner = new Planner(CATALOG, SharingMode.FULL);
        plan(planner, VIEW, sumBy(SITES, 28, List.of(), CATEGORY));
        Slice total = sumBy(SITES, 28, List.of());
        assertThat(getSharedAggregateKeys(plan(planner, VIEW, total))).containsExactly(CATEGORY);
        ClusterView offline = new ClusterView(VIEW.topology(), Map.of("hub-1", SITES), VIEW.statistics());
        assertThat(getSharedAggregateKeys(plan(planner, offline, total))).isEmpty();
    }

    @Test
    void heldColumnsMakeAnyGroupingFreeOnTheirDates() {
        Planner planner = new Planner(CATALOG, SharingMode.FULL);
        Slice fragment = sumBy(SITES, 28, List.of(), ITEM, DAY);
        ColumnDemand.TableDemand demand =
                ColumnDemand.of(fragment.definition(), CATALOG).tables().getFirst();
        ClusterView view = new ClusterView(
                VIEW.topology(),
                VIEW.connectedSites(),
                VIEW.statistics(),
                List.of(
                        new HeldColumns(demand.table(), demand.columns(), IntRanges.range(1, 9), IntRanges.ALL),
                        new HeldColumns(demand.table(), demand.columns(), IntRanges.range(9, 17), fragment.dates())));

        WindowPlan held =
                plan(planner, view, fragment, fragment, sumBy(SITES, 7, List.of(isEqual(CATEGORY, 1)), BRAND));
        assertThat(getBytes(held)).isZero();
        assertThat(held.fragments()).extracting(FragmentPlan::queryCount).containsExactlyInAnyOrder(2, 1);
        assertThat(held.fragments()).allMatch(part -> part.unsharedBytesPerSite() > 0);
        assertThat(getBytes(plan(planner, view, sumBy(SITES, 7, List.of(), CHANNEL))))
                .isPositive();

        // Half of the sites lack half of the dates.
        WindowPlan halfHeld = plan(planner, view, sumBy(SITES, 56, List.of(), ITEM, DAY));
        assertThat((double) getBytes(halfHeld) / halfHeld.queries().getFirst().unsharedBytes())
                .isBetween(0.245, 0.255);
    }

    @Test
    void aRetainedAggregateServesTheOnlySiteThatIsNotHeld() {
        Planner planner = new Planner(CATALOG, SharingMode.FULL);
        IntRanges lastSite = IntRanges.of(16);
        Slice fragment = sumBy(SITES, 28, List.of(), CATEGORY);
        ClusterView view = new ClusterView(
                VIEW.topology(),
                VIEW.connectedSites(),
                VIEW.statistics(),
                List.of(new HeldColumns(
                        "facts", Set.of("day", "item", "amount"), SITES.subtract(lastSite), IntRanges.ALL)));
        planner.replaceRetained(List.of(sumBy(lastSite, 91, List.of(), ITEM, DAY)));

        assertThat(planner.getMissingBytes(fragment, view)).isZero();
        WindowPlan plan = plan(planner, view, fragment);
        assertThat(getBytes(plan)).isZero();
        assertThat(plan.fragments())
                .extracting(part -> part.slice().sites())
                .containsExactlyInAnyOrder(SITES.subtract(lastSite), lastSite);
    }

    @Test
    void distinctCountsStopSharingAfterAViolation() {
        Planner planner = new Planner(CATALOG, SharingMode.WINDOW);
        AggregateDefinition ticketCount = new AggregateDefinition(
                FACTS, List.of(), List.of(), List.of(Measure.of(Measure.Kind.COUNT_DISTINCT, TICKET)));
        Slice[] fragments = IntStream.range(1, 30)
                .mapToObj(dayCount -> new Slice(ticketCount, SITES, IntRanges.range(0, dayCount)))
                .toArray(Slice[]::new);
        AggregateDefinition sharedAggregate = plan(planner, VIEW, fragments)
                .sharedAggregates()
                .getFirst()
                .slice()
                .definition();
        assertThat(sharedAggregate.determinedKeys()).containsExactly(DAY);
        planner.rejectDeterminedKeys(sharedAggregate);
        assertThat(plan(planner, VIEW, fragments).sharedAggregates()).hasSize(fragments.length);
    }

    @Test
    void mergedAggregateAssumesNoDependencyOfAnotherDistinctCount() {
        Random random = new Random(1);
        List<List<Expression>> keySets = List.of(List.of(), List.of(DAY), List.of(CHANNEL), List.of(DAY, CHANNEL));
        List<AggregateDefinition> dependent = new ArrayList<>();
        for (int window = 0; window < 50; window++) {
            Slice[] fragments = IntStream.range(0, 20)
                    .mapToObj(index -> new Slice(
                            new AggregateDefinition(
                                    FACTS,
                                    List.of(),
                                    keySets.get(random.nextInt(keySets.size())),
                                    List.of(Measure.of(Measure.Kind.COUNT_DISTINCT, index < 17 ? TICKET : OFFER))),
                            SITES,
                            IntRanges.range(0, 1 + random.nextInt(4))))
                    .toArray(Slice[]::new);
            plan(new Planner(CATALOG, SharingMode.WINDOW), VIEW, fragments).sharedAggregates().stream()
                    .map(shared -> shared.slice().definition())
                    .filter(definition -> !definition.determinedKeys().isEmpty())
                    .forEach(dependent::add);
        }

        assertThat(dependent)
                .flatExtracting(AggregateDefinition::measures)
                .containsOnly(Measure.of(Measure.Kind.COUNT_DISTINCT, TICKET));
    }

    @Test
    void windowBehindABurstSharesMoreTransfers() {
        List<Slice> burst = IntStream.range(0, 300)
                .mapToObj(value -> sumBy(IntRanges.of(1), 1, List.of(isEqual(TICKET, value))))
                .toList();
        Planner busy = new Planner(CATALOG, SharingMode.FULL);
        burst.forEach(fragment -> plan(busy, VIEW, fragment));
        Slice[] fragments = createFragments(new Random(1), 100).toArray(Slice[]::new);

        WindowPlan idlePlan = plan(new Planner(CATALOG, SharingMode.FULL), VIEW, fragments);
        WindowPlan busyPlan = plan(busy, VIEW, fragments);

        assertThat(countSiteTransfers(busyPlan)).isLessThan(countSiteTransfers(idlePlan));
        assertThat(getBytes(busyPlan))
                .isLessThan(2 * getBytes(plan(new Planner(CATALOG, SharingMode.NONE), VIEW, fragments)));
    }

    private static long countSiteTransfers(WindowPlan plan) {
        return plan.sharedAggregates().stream()
                .mapToLong(sharedAggregate -> sharedAggregate.slice().sites().getSize())
                .sum();
    }

    private static List<Slice> createFragments(Random random, int count) {
        return Stream.generate(() -> createRandomFragment(random, 16))
                .limit(count)
                .toList();
    }

    private static WindowPlan plan(Planner planner, ClusterView view, Slice... fragments) {
        return planner.plan(toQueries(List.of(fragments)), view, UNLIMITED);
    }

    static List<QueryDemand> toQueries(List<Slice> fragments) {
        return IntStream.range(0, fragments.size())
                .mapToObj(index -> new QueryDemand(index, List.of(fragments.get(index))))
                .toList();
    }

    private static List<Expression> getSharedAggregateKeys(WindowPlan plan) {
        return plan.sharedAggregates().getFirst().slice().definition().keys();
    }

    private static long getBytes(WindowPlan plan) {
        return plan.sharedAggregates().stream()
                .mapToLong(SharedAggregate::estimatedBytes)
                .sum();
    }
}
