package dev.carpool.planner;

import static dev.carpool.planner.TestingWarehouse.CATALOG;
import static dev.carpool.planner.TestingWarehouse.createRandomFragment;
import static dev.carpool.planner.TestingWarehouse.createView;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.planner.cost.CostModel;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares the window search with an exhaustive one: every partition of the fragments, with each part on its cheapest
 * shared aggregate over every subset of the attributes, or alone.
 */
class OptimalityTest {
    private static final int FRAGMENT_COUNT = 8;
    private static final ClusterView VIEW = createView(16, 2, 25_000, 100_000, 10_000);
    private static final List<Expression> ATTRIBUTES = List.of(
            TestingWarehouse.DAY,
            TestingWarehouse.ITEM,
            TestingWarehouse.CHANNEL,
            TestingWarehouse.OFFER,
            TestingWarehouse.CATEGORY,
            TestingWarehouse.BRAND);

    private final CostModel costModel = new CostModel(CATALOG);

    @Test
    void windowSearchIsCloseToTheOptimum() {
        costModel.updateStatistics(VIEW.statistics());
        Random random = new Random(3);
        double totalPlanned = 0;
        double totalOptimal = 0;
        double worstRatio = 0;
        for (int round = 0; round < 60; round++) {
            List<Slice> fragments = Stream.generate(() -> createRandomFragment(random, 16))
                    .filter(fragment -> fragment.definition().isAdditive())
                    .limit(FRAGMENT_COUNT)
                    .toList();
            WindowPlan plan = createPlanner().plan(PlannerTest.toQueries(fragments), VIEW, Duration.ofMinutes(1));
            double planned = plan.sharedAggregates().stream()
                    .mapToDouble(WindowPlan.SharedAggregate::estimatedBytes)
                    .sum();
            double optimal = findOptimalBytes(fragments, plan);
            totalPlanned += planned;
            totalOptimal += optimal;
            worstRatio = Math.max(worstRatio, planned / optimal);
        }
        System.out.printf(
                "planned over optimal bytes: total=%.3f, worst=%.3f%n", totalPlanned / totalOptimal, worstRatio);
        assertThat(totalPlanned).isGreaterThan(totalOptimal * 0.99);
        assertThat(worstRatio).isLessThan(1.1);
    }

    /** The optimum counts no reference columns, so the sites must have them already. */
    private static Planner createPlanner() {
        Planner planner = new Planner(CATALOG, SharingMode.WINDOW);
        for (Expression attribute : List.of(TestingWarehouse.CATEGORY, TestingWarehouse.BRAND)) {
            Slice wholeTable =
                    TestingWarehouse.sumBy(IntRanges.range(1, 17), 400, List.of(), attribute, TestingWarehouse.DAY);
            planner.plan(PlannerTest.toQueries(List.of(wholeTable)), VIEW, Duration.ZERO);
        }
        return planner;
    }

    private double findOptimalBytes(List<Slice> fragments, WindowPlan plan) {
        int setCount = 1 << FRAGMENT_COUNT;
        double[] partBytes = new double[setCount];
        double[] bestBytes = new double[setCount];
        for (int set = 1; set < setCount; set++) {
            partBytes[set] = Integer.bitCount(set) == 1
                    ? (double) plan.queries()
                            .get(Integer.numberOfTrailingZeros(set))
                            .unsharedBytes()
                    : findCheapestSharedAggregateBytes(select(fragments, set));
            bestBytes[set] = partBytes[set];
            for (int part = (set - 1) & set; part > 0; part = (part - 1) & set) {
                bestBytes[set] = Math.min(bestBytes[set], partBytes[part] + bestBytes[set ^ part]);
            }
        }
        return bestBytes[setCount - 1];
    }

    private double findCheapestSharedAggregateBytes(List<Slice> part) {
        IntRanges sites = part.stream().map(Slice::sites).reduce(IntRanges.EMPTY, IntRanges::union);
        IntRanges dates = part.stream().map(Slice::dates).reduce(IntRanges.EMPTY, IntRanges::union);
        boolean needsDate = part.stream().anyMatch(fragment -> !fragment.dates().equals(dates));
        List<Expression> predicate = part.getFirst().definition().predicate().stream()
                .filter(conjunct -> part.stream()
                        .allMatch(fragment -> fragment.definition().predicate().contains(conjunct)))
                .toList();
        List<Measure> measures = part.stream()
                .flatMap(fragment -> fragment.definition().measures().stream())
                .map(measure -> new Measure(measure.kind(), measure.arguments(), List.of()))
                .toList();
        return IntStream.range(0, 1 << ATTRIBUTES.size())
                .mapToObj(set -> select(ATTRIBUTES, set))
                .filter(keys -> !needsDate || keys.contains(TestingWarehouse.DAY))
                .map(keys -> new AggregateDefinition(TestingWarehouse.FACTS, predicate, keys, measures))
                .filter(sharedAggregate -> part.stream()
                        .allMatch(fragment -> Rollup.fromAggregateRows(sharedAggregate, fragment.definition(), CATALOG)
                                .isPresent()))
                .mapToDouble(sharedAggregate -> costModel.getBytes(new Slice(sharedAggregate, sites, dates)))
                .min()
                .orElseThrow();
    }

    private static <T> List<T> select(List<T> items, int set) {
        return IntStream.range(0, items.size())
                .filter(index -> (set >> index & 1) != 0)
                .mapToObj(items::get)
                .toList();
    }
}
