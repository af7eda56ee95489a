package dev.carpool.engine.selection;

import dev.carpool.core.IntRanges;
import dev.carpool.core.expression.Expression;
import dev.carpool.engine.aggregate.DecayingSum;
import dev.carpool.engine.aggregate.MaterializedAggregate;
import dev.carpool.engine.aggregate.Periods;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.aggregate.ShardRows;
import dev.carpool.engine.scan.Shape;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The costs of reads of one table at one shard, by shape and week, in scanned rows. It is not thread-safe. */
final class Demand {
    private static final int MAX_SHAPE_COUNT = 2000;
    private static final int MAX_FAILED_COUNT = 64;

    private final double firstReadWeight;
    private final Map<Shape, Map<Cell, Cost>> costsByShape = new HashMap<>();

    /** The expected cost at which no aggregate repaid its build for a shape. */
    private final Map<Shape, Double> rejectedCosts = new HashMap<>();

    /** Numbers the dimensions and the measures of the shapes, so that a search compares bits. */
    private final Map<Object, Integer> elementIndexes = new HashMap<>();

    private final IdentityHashMap<Shape, BitSet> elementsByShape = new IdentityHashMap<>();

    /** The dimensions and the measures of the reads so far. */
    private final Set<Object> seenElements = new HashSet<>();

    /** The widest dimensions of the builds that have failed, mostly because a sample hid how many groups they form. */
    private final Deque<Candidate> failedCandidates = new ArrayDeque<>();

    private long decayNanos = System.nanoTime();

    /**
     * Reads for which an aggregate is about equally good.
     *
     * @param firstDate the first of the dates that share a week and a month
     * @param acceptsWeek whether their week can stand for them
     */
    private record Cell(
            int firstDate, boolean acceptsWeek, boolean acceptsMonth, boolean needsSiteKey, int siteCountMagnitude) {
        boolean accepts(boolean hasSiteKey, int periodLength) {
            return (hasSiteKey || !needsSiteKey)
                    && (periodLength == Periods.DAY || (periodLength == Periods.WEEK ? acceptsWeek : acceptsMonth));
        }
    }

    private static final class Cost {
        /** With the best aggregate so far. */
        double current;

        /** With an aggregate that has as many rows as the table. */
        double unreduced;
    }

    /** The kind and the size of an aggregate. */
    record Candidate(Shape shape, boolean hasSiteKey, int periodLength, double rowsPerSourceRow) {
        static Candidate of(MaterializedAggregate aggregate) {
            return new Candidate(
                    aggregate.getShape(),
                    aggregate.hasSiteKey(),
                    aggregate.getFormat().getPeriodLength(),
                    aggregate.getRowsPerSourceRow());
        }

        /** Returns whether the sites and the periods suit the build of another aggregate. */
        boolean isFineEnough(boolean needsSiteKey, int maxPeriodLength) {
            return periodLength <= maxPeriodLength && (hasSiteKey || !needsSiteKey);
        }
    }

    Demand(SelectionLimits limits) {
        firstReadWeight = limits.getFirstReadWeight();
    }

    /**
     * Adds what a read costs at a shard, given its aggregates.
     *
     * @param shard the sites that have rows
     */
    void addRead(ObservedRead read, ShardRows shard, List<MaterializedAggregate> aggregates) {
        boolean hasNewElement = seenElements.addAll(streamElements(read.shape).toList());
        double rowCost = read.rowCost * (hasNewElement ? firstReadWeight : 1);
        for (ReadPlan.Region region : read.regions) {
            IntRanges siteIds = region.siteIds().intersect(shard.getSiteIds());
            IntRanges dates = region.dates().intersect(shard.getDates());
            if (!siteIds.isEmpty() && !dates.isEmpty()) {
                addRegion(
                        read,
                        rowCost,
                        shard,
                        siteIds,
                        dates,
                        region.dates(),
                        aggregates.stream()
                                .filter(aggregate -> aggregate.getSiteIds().containsAll(siteIds)
                                        && aggregate.getShape().covers(read.shape))
                                .toList());
            }
        }
    }

    /** Returns the shapes, the most expensive first. */
    List<Shape> listShapes() {
        IdentityHashMap<Shape, Double> costs = new IdentityHashMap<>();
        costsByShape.keySet().forEach(shape -> costs.put(shape, getCost(shape)));
        return costs.keySet().stream()
                .sorted(Comparator.comparingDouble(shape -> -costs.getOrDefault(shape, 0.0)))
                .toList();
    }

    double getCost(Shape shape) {
        return costsByShape.getOrDefault(shape, Map.of()).values().stream()
                .mapToDouble(cost -> cost.current)
                .sum();
    }

    /** Returns the week in which a shape costs most. */
    IntRanges findCostliestWeek(Shape shape) {
        int date = Collections.max(
                        Objects.requireNonNull(costsByShape.get(shape)).entrySet(),
                        Comparator.comparingDouble(entry -> entry.getValue().current))
                .getKey()
                .firstDate();
        return Periods.getPeriod(date, Periods.WEEK);
    }

    /** Returns whether a shape's expected cost has grown much since it was last rejected. */
    boolean isDue(Shape shape, double repeatCount) {
        return repeatCount * getCost(shape) > 1.5 * rejectedCosts.getOrDefault(shape, 0.0);
    }

    void reject(Shape shape, double repeatCount) {
        rejectedCosts.put(shape, repeatCount * getCost(shape));
    }

    void recordFailure(Candidate candidate) {
        failedCandidates.addLast(candidate);
        if (failedCandidates.size() > MAX_FAILED_COUNT) {
            failedCandidates.removeFirst();
        }
    }

    /** Returns whether a candidate has at least the rows of one whose build has failed. */
    boolean includesFailure(Candidate candidate) {
        return failedCandidates.stream()
                .anyMatch(failed -> candidate.isFineEnough(failed.hasSiteKey(), failed.periodLength())
                        && candidate.shape().covers(failed.shape()));
    }

    /** Returns the cost that a candidate would have avoided, by the first date of each part of a week within a month. */
    Map<Integer, Double> computeSavings(Candidate candidate) {
        Map<Integer, Double> savings = new HashMap<>();
        forEachImprovedCell(
                candidate,
                (cell, cost) -> savings.merge(
                        cell.firstDate(), cost.current - cost.unreduced * candidate.rowsPerSourceRow(), Double::sum));
        return savings;
    }

    /** Returns whether a candidate would lower some cost of a shape. */
    boolean isImproved(Shape shape, Candidate candidate) {
        return costsByShape.getOrDefault(shape, Map.of()).entrySet().stream()
                .anyMatch(entry -> isImproved(entry.getKey(), entry.getValue(), candidate));
    }

    /**
     * Lowers the costs of some dates, so that the same reads never pay for a second aggregate. Those that share their costs
     * with postponedDates keep them, so that a stopped build resumes.
     */
    void applyCandidate(Candidate candidate, IntRanges dates, IntRanges postponedDates) {
        IntRanges firstDates = IntRanges.from(dates.stream().map(Periods::getSharedStart))
                .subtract(IntRanges.from(postponedDates.stream().map(Periods::getSharedStart)));
        forEachImprovedCell(candidate, (cell, cost) -> {
            if (firstDates.contains(cell.firstDate())) {
                cost.current = cost.unreduced * candidate.rowsPerSourceRow();
            }
        });
    }

    /** Gives earlier reads less weight, and forgets the cheapest shapes if there are many. */
    void decayCosts() {
        long nowNanos = System.nanoTime();
        double weight = DecayingSum.getWeight(nowNanos - decayNanos);
        decayNanos = nowNanos;
        for (Map<Cell, Cost> costs : costsByShape.values()) {
            costs.values().forEach(cost -> {
                cost.current *= weight;
                cost.unreduced *= weight;
            });
            costs.values().removeIf(cost -> cost.current < 1);
        }
        costsByShape.values().removeIf(Map::isEmpty);
        if (costsByShape.size() > MAX_SHAPE_COUNT) {
            listShapes().stream().skip(MAX_SHAPE_COUNT / 2).forEach(costsByShape::remove);
        }
        seenElements.clear();
        costsByShape.keySet().stream().flatMap(Demand::streamElements).forEach(seenElements::add);
        elementIndexes.clear();
        elementsByShape.clear();
        rejectedCosts.keySet().retainAll(costsByShape.keySet());
        rejectedCosts.replaceAll((_, cost) -> cost * weight);
    }

    private void addRegion(
            ObservedRead read,
            double rowCost,
            ShardRows shard,
            IntRanges siteIds,
            IntRanges dates,
            IntRanges readDates,
            List<MaterializedAggregate> aggregates) {
        boolean needsSiteKey = read.readsSite || !siteIds.equals(shard.getSiteIds());
        double siteShare =
                (double) siteIds.getSize() / (double) shard.getSiteIds().getSize();
        double siteCost =
                ReadPlan.getSiteCost(siteIds.getSize(), shard.getSiteIds().getSize());
        IntRanges weeks = read.dateGroups.selectPeriods(
                Periods.widenDates(dates, Periods.WEEK).intersect(readDates), Periods.WEEK);
        IntRanges months = read.dateGroups.selectPeriods(
                Periods.widenDates(dates, Periods.MONTH).intersect(readDates), Periods.MONTH);
        Map<Cell, Cost> costs = costsByShape.computeIfAbsent(read.shape, _ -> new HashMap<>());
        dates.stream().forEach(date -> {
            Cell cell = new Cell(
                    Periods.getSharedStart(date),
                    weeks.contains(date),
                    months.contains(date),
                    needsSiteKey,
                    Long.numberOfLeadingZeros(siteIds.getSize()) / 2);
            double ratio = siteShare;
            for (MaterializedAggregate aggregate : aggregates) {
                if (aggregate.getRowsPerSourceRow() * siteCost < ratio
                        && cell.accepts(
                                aggregate.hasSiteKey(), aggregate.getFormat().getPeriodLength())
                        && aggregate.getDates().contains(date)) {
                    ratio = aggregate.getRowsPerSourceRow() * siteCost;
                }
            }
            Cost cost = costs.computeIfAbsent(cell, _ -> new Cost());
            double rowCount = rowCost * (double) shard.countRows(date);
            cost.current += rowCount * ratio;
            cost.unreduced += rowCount * siteCost;
        });
    }

    private void forEachImprovedCell(Candidate candidate, BiConsumer<Cell, Cost> action) {
        BitSet missing = new BitSet();
        costsByShape.keySet().forEach(shape -> elementsByShape.computeIfAbsent(shape, this::indexElements));
        elementIndexes.forEach((element, index) -> missing.set(
                index,
                !(element instanceof Expression dimension
                        ? candidate.shape().determines(dimension)
                        : candidate.shape().measures().contains(element))));
        costsByShape.forEach((shape, costs) -> {
            if (!missing.intersects(elementsByShape.get(shape))
                    && candidate.shape().covers(shape)) {
                costs.forEach((cell, cost) -> {
                    if (isImproved(cell, cost, candidate)) {
                        action.accept(cell, cost);
                    }
                });
            }
        });
    }

    private static boolean isImproved(Cell cell, Cost cost, Candidate candidate) {
        return cell.accepts(candidate.hasSiteKey(), candidate.periodLength())
                && cost.unreduced * candidate.rowsPerSourceRow() < cost.current;
    }

    private BitSet indexElements(Shape shape) {
        BitSet elements = new BitSet();
        streamElements(shape)
                .forEach(element -> elements.set(elementIndexes.computeIfAbsent(element, _ -> elementIndexes.size())));
        return elements;
    }

    private static Stream<Object> streamElements(Shape shape) {
        return Stream.concat(shape.dimensions().stream(), shape.measures().stream());
    }
}
