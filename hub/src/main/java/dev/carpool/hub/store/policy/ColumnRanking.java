package dev.carpool.hub.store.policy;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.hub.store.policy.MissHistory.Cost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Orders the missing columns of one table at some sites by the cost of misses that each copied byte avoids.
 *
 * <p>The columns form a few nested <em>tiers</em>. The first ones are base aggregates, since rows that are equal in a
 * tier's columns cross the link as a count. The last one has every missed column. A <em>step</em> raises one range of
 * dates to a tier, at all of the sites.
 */
final class ColumnRanking {
    /** A tier ends where more columns would add this share to its size, so that there are few transfers. */
    private static final double MIN_TIER_GROWTH = 0.5;

    private static final double MAX_CHEAP_COLUMN_SHARE = 0.4;
    private static final double MIN_TIER_BITS = 2;

    /** A further tier rewrites its segments, which is worth postponing columns of this many bits for each row. */
    private static final double REWRITE_BITS = 2;

    /** A range has at least this share of the newer rows, so that a long history has few ranges. */
    private static final int NEWER_ROWS_PER_ROW = 8;

    private static final int MIN_RANGE_COUNT = 32;

    private final List<? extends PolicySite> sites;
    private final ColumnRange missedRange;
    private final DateHistogram histogram;
    private final List<IntRanges> ranges;
    private final Map<Set<String>, Double> bitsByColumns = new HashMap<>();

    /**
     * One step.
     *
     * @param partitions for each site, all that it lacks of the tier in the range
     * @param byteCount their size, less that of the range's earlier steps
     * @param gain the cost of the misses that those bytes avoid
     */
    record Step(IntRanges dates, List<List<ColumnPartition>> partitions, long byteCount, double gain) {
        double getGainPerByte() {
            return gain / (double) Math.max(1, byteCount);
        }
    }

    ColumnRanking(List<? extends PolicySite> sites, ColumnRange missedRange, int segmentRowCount) {
        this.sites = sites;
        this.missedRange = missedRange;
        this.histogram = DateHistogram.sum(sites.stream()
                .map(site -> site.getHistogram(missedRange.table()))
                .toList());
        long minRowCount =
                Math.min((long) segmentRowCount * sites.size(), histogram.countRows(IntRanges.ALL) / MIN_RANGE_COUNT);
        this.ranges =
                histogram
                        .splitFromLatest(newerRowCount -> Math.max(minRowCount, newerRowCount / NEWER_ROWS_PER_ROW))
                        .stream()
                        .filter(missedRange.dates()::intersects)
                        .toList();
    }

    /** Returns the size of all missed columns on all missed dates, where the hub lacks them. */
    long sumMissingBytes() {
        return findPartitions(missedRange.columnNames()).stream()
                .mapToLong(ColumnRanking::sumBytes)
                .sum();
    }

    /**
     * Returns steps that add up to {@link #sumMissingBytes}, best first. Those of one range are in the order of their
     * tiers.
     *
     * @param countsPenalties whether a miss costs more than its bytes
     */
    List<Step> rankSteps(boolean countsPenalties) {
        Map<Set<String>, double[]> gainsByColumns = spreadCosts(countsPenalties);
        List<Set<String>> tiers = chooseTiers(gainsByColumns);
        List<List<Step>> stepsByRange =
                ranges.stream().<List<Step>>map(_ -> new ArrayList<>()).toList();
        for (Set<String> tier : tiers) {
            List<List<List<ColumnPartition>>> partitions = findPartitions(tier);
            List<double[]> servedGains = gainsByColumns.entrySet().stream()
                    .filter(entry -> tier.containsAll(entry.getKey()))
                    .map(Map.Entry::getValue)
                    .toList();
            for (int index = 0; index < ranges.size(); index++) {
                int rangeIndex = index;
                appendStep(
                        stepsByRange.get(index),
                        ranges.get(index),
                        partitions.get(index),
                        servedGains.stream()
                                .mapToDouble(gains -> gains[rangeIndex])
                                .sum());
            }
        }
        // The sort is stable, so ranges without a gain stay newest first.
        return stepsByRange.stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingDouble(Step::getGainPerByte).reversed())
                .toList();
    }

    /** Merges the new step with the earlier ones that gain less for each byte, so that the gains fall. */
    private static void appendStep(
            List<Step> steps, IntRanges dates, List<List<ColumnPartition>> partitions, double totalGain) {
        if (partitions.stream().allMatch(List::isEmpty)) {
            return;
        }
        while (true) {
            Step step = new Step(
                    dates,
                    partitions,
                    Math.max(
                            0,
                            sumBytes(partitions)
                                    - steps.stream().mapToLong(Step::byteCount).sum()),
                    totalGain - steps.stream().mapToDouble(Step::gain).sum());
            if (steps.isEmpty() || steps.getLast().getGainPerByte() > step.getGainPerByte()) {
                steps.add(step);
                return;
            }
            steps.removeLast();
        }
    }

    /** Returns for each missed set of columns what holding it in each range would have saved. */
    private Map<Set<String>, double[]> spreadCosts(boolean countsPenalties) {
        Map<ColumnRange, Cost> costs = new HashMap<>();
        sites.forEach(site -> site.getMisses().getCostsByRange().forEach((range, cost) -> {
            if (range.table().equals(missedRange.table())) {
                costs.merge(range, cost, Cost::add);
            }
        }));
        Map<Set<String>, IntRanges> heldDates = new HashMap<>();
        Map<Set<String>, double[]> gainsByColumns = new HashMap<>();
        costs.forEach((missed, cost) -> {
            IntRanges missingDates =
                    missed.dates().subtract(heldDates.computeIfAbsent(missed.columnNames(), this::getHeldDates));
            // Each copied date saves its share of the bytes. The penalty ends only with the last missing one.
            double gainPerRow = cost.byteCount() / countRows(missed.dates())
                    + (countsPenalties ? cost.getPenaltyBytes() / countRows(missingDates) : 0);
            double[] gains = gainsByColumns.computeIfAbsent(missed.columnNames(), _ -> new double[ranges.size()]);
            for (int index = 0; index < gains.length; index++) {
                if (ranges.get(index).intersects(missingDates)) {
                    gains[index] += gainPerRow * countRows(ranges.get(index).intersect(missingDates));
                }
            }
        });
        return gainsByColumns;
    }

    /** Adds, in turn, the missed set of columns that gains most for each added bit. */
    private List<Set<String>> chooseTiers(Map<Set<String>, double[]> gainsByColumns) {
        Map<Set<String>, Double> remainingGains = gainsByColumns.entrySet().stream()
                .sorted(Comparator.comparing(
                        entry -> entry.getKey().stream().sorted().collect(Collectors.joining(","))))
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        entry -> Arrays.stream(entry.getValue()).sum(),
                        Double::sum,
                        LinkedHashMap::new));
        List<Set<String>> tiers = new ArrayList<>();
        Set<String> tier = Set.of();
        while (!remainingGains.isEmpty()) {
            Set<String> current = tier;
            double bits = estimateRowBits(current);
            ToDoubleFunction<Set<String>> getGainPerBit = names -> remainingGains.entrySet().stream()
                            .filter(entry -> names.containsAll(entry.getKey()))
                            .mapToDouble(Map.Entry::getValue)
                            .sum()
                    / Math.max(Double.MIN_NORMAL, estimateRowBits(names) - bits);
            Map<Set<String>, Double> candidates = new LinkedHashMap<>();
            remainingGains
                    .keySet()
                    .forEach(names -> candidates.computeIfAbsent(unite(current, names), getGainPerBit::applyAsDouble));
            tier = candidates.entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .orElseThrow()
                    .getKey();
            if (bits >= MIN_TIER_BITS
                    && estimateRowBits(tier) > bits + Math.min(REWRITE_BITS, MIN_TIER_GROWTH * bits)) {
                tiers.add(addCheapColumns(current));
                tier = unite(tier, tiers.getLast());
            }
            remainingGains.keySet().removeIf(tier::containsAll);
        }
        tiers.add(missedRange.columnNames());
        return tiers;
    }

    /** Adding a column later rewrites its segments, so a tier includes the missed columns that cost little beside it. */
    private Set<String> addCheapColumns(Set<String> tier) {
        double bits = estimateRowBits(tier);
        return unite(
                tier,
                missedRange.columnNames().stream()
                        .filter(name -> estimateRowBits(unite(tier, Set.of(name)))
                                <= bits + Math.min(REWRITE_BITS, MAX_CHEAP_COLUMN_SHARE * bits))
                        .collect(Collectors.toSet()));
    }

    /** Returns the missing partitions by range, and then by site. */
    private List<List<List<ColumnPartition>>> findPartitions(Set<String> columnNames) {
        List<List<List<ColumnPartition>>> partitionsBySite = sites.stream()
                .map(site -> site.findMissingPartitions(missedRange.table(), columnNames, ranges))
                .toList();
        return IntStream.range(0, ranges.size())
                .mapToObj(index -> partitionsBySite.stream()
                        .map(partitions -> partitions.get(index))
                        .toList())
                .toList();
    }

    private IntRanges getHeldDates(Set<String> columnNames) {
        return sites.stream()
                .map(site -> site.getHeldDates(missedRange.table(), columnNames))
                .reduce(IntRanges.ALL, IntRanges::intersect);
    }

    private double estimateRowBits(Set<String> columnNames) {
        return bitsByColumns.computeIfAbsent(
                columnNames,
                _ -> sites.stream()
                        .max(Comparator.comparingLong(
                                site -> site.getHistogram(missedRange.table()).countRows(IntRanges.ALL)))
                        .orElseThrow()
                        .estimateRowBits(missedRange.table(), columnNames));
    }

    /** Counts one row more, since dates without rows are missed too. */
    private double countRows(IntRanges dates) {
        return 1.0 + (double) histogram.countRows(dates);
    }

    private static long sumBytes(List<List<ColumnPartition>> partitions) {
        return partitions.stream().mapToLong(ColumnPartition::sumBytes).sum();
    }

    private static Set<String> unite(Set<String> first, Set<String> second) {
        Set<String> names = new HashSet<>(first);
        names.addAll(second);
        return names;
    }
}
