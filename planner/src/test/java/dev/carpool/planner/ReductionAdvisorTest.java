package dev.carpool.planner;

import static dev.carpool.planner.TestingWarehouse.CATALOG;
import static dev.carpool.planner.TestingWarehouse.DAY;
import static dev.carpool.planner.TestingWarehouse.ITEM;
import static dev.carpool.planner.TestingWarehouse.sumBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.KeySet;
import dev.carpool.core.query.Reduction;
import dev.carpool.planner.ReductionAdvisor.Choice;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReductionAdvisorTest {
    private static final IntRanges SITES = IntRanges.range(1, 641);
    private static final ClusterView VIEW = TestingWarehouse.createView(640, 20, 25_000, 100, 1000);
    private static final Slice TARGET = sumBy(SITES, 364, List.of(), ITEM);
    private static final Set<String> COLUMNS = Set.of("day", "item", "amount");

    @Test
    void ranksAllSitesIfTheHubsHoldNone() {
        assertThat(findChoice(createTopN()).map(Choice::rankedSites)).contains(IntRanges.ALL);
    }

    @Test
    void runsNoKeyQueryForOneSiteThatIsNotHeld() {
        HeldColumns held = new HeldColumns("facts", COLUMNS, SITES.subtract(IntRanges.of(17)), IntRanges.ALL);

        assertThat(findChoice(createTopN(), held)).isEmpty();
    }

    @Test
    void runsNoKeyQueryForOneSiteThatLacksOldDates() {
        assertThat(findChoice(
                        createTopN(),
                        new HeldColumns("facts", COLUMNS, IntRanges.range(2, 641), IntRanges.ALL),
                        new HeldColumns("facts", COLUMNS, IntRanges.of(1), IntRanges.range(200, 400))))
                .isEmpty();
    }

    @Test
    void ranksOnlyTheSitesThatAreNotHeld() {
        HeldColumns held = new HeldColumns("facts", COLUMNS, IntRanges.range(33, 641), IntRanges.ALL);

        assertThat(findChoice(createTopN(), held).map(Choice::rankedSites)).contains(IntRanges.range(1, 33));
    }

    @Test
    void creditsASemiJoinOnlyWithTheBytesOfSitesThatAreNotHeld() {
        HeldColumns held = new HeldColumns("facts", COLUMNS, IntRanges.range(33, 641), IntRanges.ALL);

        assertThat(findChoice(createSemiJoin(), held).orElseThrow().unreducedBytes())
                .isCloseTo(findChoice(createSemiJoin()).orElseThrow().unreducedBytes() / 20, within(1L));
    }

    @Test
    void appliesOnlyAListOfKeysToHeldColumns() {
        Reduction other = new Reduction(new Reduction.SemiJoin(false, true), List.of(0), DAY, true, createQuery());
        CompiledQuery plain = createQuery(TARGET.definition());
        CompiledQuery query = plain.withFragments(plain.fragments(), List.of(createSemiJoin(), other));
        Choice held = findChoice(createSemiJoin(), new HeldColumns("facts", COLUMNS, SITES, IntRanges.ALL))
                .orElseThrow();
        KeySet scattered = new KeySet(List.of(new KeySet.Range(1, 40_000, 9000)), List.of(), false, true);
        KeySet few = new KeySet(List.of(new KeySet.Range(7, 8, 2)), List.of(), false, true);

        assertThat(held.restrictQuery(query, scattered))
                .isEqualTo(plain.withFragments(plain.fragments(), List.of(other)));
        assertThat(held.restrictQuery(query, few).fragments()).isNotEqualTo(plain.fragments());
        assertThat(findChoice(createSemiJoin())
                        .orElseThrow()
                        .restrictQuery(query, scattered)
                        .fragments())
                .isNotEqualTo(plain.fragments());
    }

    private static Optional<Choice> findChoice(Reduction reduction, HeldColumns... heldColumns) {
        CompiledQuery query = createQuery(TARGET.definition());
        return new ReductionAdvisor(new Planner(CATALOG, SharingMode.FULL), 4096)
                .findChoice(
                        query.withFragments(query.fragments(), List.of(reduction)),
                        List.of(TARGET),
                        new ClusterView(
                                VIEW.topology(), VIEW.connectedSites(), VIEW.statistics(), List.of(heldColumns)));
    }

    private static Reduction createTopN() {
        Source ranking = new Source.Derived(
                "SELECT ranking",
                List.of(ITEM),
                Map.of("facts", List.copyOf(COLUMNS)),
                new Source.DatedInput("facts", List.of(), List.of("amount")),
                108,
                new Source.Structure(null, List.of(), null));
        return new Reduction(
                new Reduction.TopN(25, 107, true),
                List.of(0),
                ITEM,
                false,
                createQuery(new AggregateDefinition(ranking, List.of(), List.of(ITEM), List.of())));
    }

    /** The keys come from a reference table. */
    private static Reduction createSemiJoin() {
        return new Reduction(new Reduction.SemiJoin(true, false), List.of(0), ITEM, false, createQuery());
    }

    private static CompiledQuery createQuery(AggregateDefinition... definitions) {
        return new CompiledQuery(
                List.of(definitions).stream()
                        .map(definition -> new Fragment(definition, List.of(), TARGET.dates(), List.of()))
                        .toList(),
                "SELECT 1",
                Map.of(),
                List.of());
    }
}
