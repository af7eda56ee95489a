package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the shared aggregate, if any, that saves the most rows for one scan and those queued behind it. */
final class SharedScanPlanner {
    /** A shared aggregate has more groups than a single scan, so its hash table makes a row this much slower. */
    private static final int BUILD_COST_IN_SCANS = 2;

    private static final int MAX_MEASURES = 16;
    private static final int MAX_WIDENING_TRIALS = 10;
    private static final double MAX_SIZE_RATIO = 1.0 / 5;
    private static final double NEGLIGIBLE_SIZE_RATIO = 1.0 / 30;

    private record Choice(ScanDemand aggregate, long gain) {}

    private SharedScanPlanner() {}

    /**
     * Returns a demand that includes {@code first}, or nothing if separate scans are cheaper.
     *
     * @param queued the other scans with the same join conditions that no shared aggregate serves yet
     * @param sizeRatio estimates the cells for each source row, given the keys and the dates
     */
    static Optional<ScanDemand> chooseAggregate(
            ScanDemand first, List<ScanDemand> queued, ToDoubleBiFunction<Set<Expression>, IntRanges> sizeRatio) {
        Map<Set<Expression>, Long> costsByKeys = new HashMap<>();
        IntRanges allDates = first.dates();
        for (ScanDemand demand : queued) {
            costsByKeys.merge(demand.keys(), demand.estimateCost(), Long::sum);
            allDates = allDates.union(demand.dates());
        }
        List<ScanDemand> shortestFirst = queued.stream()
                .sorted(Comparator.comparingLong(demand -> demand.dates().getSize()))
                .toList();
        List<Set<Expression>> candidates = costsByKeys.entrySet().stream()
                .sorted(Map.Entry.<Set<Expression>, Long>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .limit(MAX_WIDENING_TRIALS)
                .collect(Collectors.toCollection(ArrayList::new));
        candidates.addFirst(first.keys());
        Choice best = new Choice(first, 0);
        for (Set<Expression> candidate : candidates) {
            Choice choice =
                    chooseScans(first, shortestFirst, unite(best.aggregate().keys(), candidate));
            if (choice.gain() > best.gain()) {
                double maxRatio = Math.clamp(
                        2 * sizeRatio.applyAsDouble(best.aggregate().keys(), allDates),
                        NEGLIGIBLE_SIZE_RATIO,
                        MAX_SIZE_RATIO);
                if (sizeRatio.applyAsDouble(choice.aggregate().keys(), allDates) <= maxRatio) {
                    best = choice;
                }
            }
        }
        return best.gain() > 0 ? Optional.of(best.aggregate()) : Optional.empty();
    }

    /** Adds the scans that {@code keys} can serve in their order, and stops where the gain is highest. */
    private static Choice chooseScans(ScanDemand first, List<ScanDemand> queued, Set<Expression> keys) {
        Choice best = new Choice(first, 0);
        ScanDemand merged = first;
        long savedCost = first.estimateCost();
        for (ScanDemand demand : queued) {
            if (!keys.containsAll(demand.keys())) {
                continue;
            }
            Set<Measure> measures = unite(merged.measures(), demand.measures());
            if (measures.size() <= MAX_MEASURES) {
                merged = new ScanDemand(
                        first.joinConditions(),
                        unite(merged.keys(), demand.keys()),
                        measures,
                        merged.dates().union(demand.dates()));
                savedCost += demand.estimateCost();
                long gain = savedCost - BUILD_COST_IN_SCANS * merged.estimateCost();
                best = gain > best.gain() ? new Choice(merged, gain) : best;
            }
        }
        return best;
    }

    private static <T> Set<T> unite(Set<T> first, Set<T> second) {
        return first.containsAll(second)
                ? first
                : Stream.concat(first.stream(), second.stream()).collect(Collectors.toSet());
    }
}
