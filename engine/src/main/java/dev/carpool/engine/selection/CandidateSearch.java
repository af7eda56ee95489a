package dev.carpool.engine.selection;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.aggregate.GroupEstimator;
import dev.carpool.engine.aggregate.MaterializedAggregate;
import dev.carpool.engine.aggregate.Periods;
import dev.carpool.engine.aggregate.ShardRows;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the aggregate that best serves one expensive shape. It starts from the shape itself and from its raw keys, and
 * greedily adds other shapes while the savings grow faster than the cost of building. Costs are in scanned rows. It is not
 * thread-safe.
 */
final class CandidateSearch {
    /** A build reads an input row like a read does, and pays this for each of its keys' columns and of its measures. */
    private static final double BUILD_COST_PER_INPUT_VALUE = 0.6;

    /** An expression of one column is evaluated once for each value, but one of several takes this for each of its operations. */
    private static final double BUILD_COST_PER_OPERATION = 0.6;

    /** Packing and storing a row, and the cache misses of the input rows in a larger hash table. */
    private static final double BUILD_COST_PER_OUTPUT_ROW = 200;

    private static final double BUILD_COST_PER_PERIOD = 2000;

    /** Moving an aggregate of any size through the versions of half an hour. */
    private static final double COST_PER_AGGREGATE = 50_000_000;

    /** The same if it looks up a column that changes, so that it is compiled and corrected for each change. */
    private static final double COST_PER_CORRECTED_AGGREGATE = 400_000_000;

    /** For each row of the table, counting the values of all moved keys again during half an hour. */
    private static final double RECOUNT_COST_PER_ROW = 80;

    static final double MAX_ROWS_PER_SOURCE_ROW = 0.15;

    /** The engine merges rows whose keys fit 62 bits, of which the date and the values that a sample lacks take some. */
    private static final double MAX_KEY_COUNT = 0x1p54;

    /** A dimension that adds at most this share of rows is added without any saving, for the queries to come. */
    private static final double FREE_GROWTH = 1.4;

    /** So is any dimension up to this ratio, since reading the table dominates the build, and a coarser aggregate is cheap to derive. */
    private static final double FREE_ROWS_PER_SOURCE_ROW = 0.003;

    private static final int MAX_MERGED_SHAPE_COUNT = 48;
    private static final int MAX_WIDENED_START_COUNT = 2;
    private static final int MAX_DIMENSION_COUNT = 14;
    private static final int MAX_MEASURE_COUNT = 12;
    private static final int MAX_COMMON_SUM_COUNT = 5;

    /** A dimension or a sum is common once this many shapes have it. */
    private static final int MIN_COMMON_SHAPE_COUNT = 3;

    /** An element with more operations would slow every build and correction, so only its own savings add it. */
    private static final int MAX_COMMON_OPERATION_COUNT = 2;

    private final ScanSource.StoredRows table;
    private final ShardRows shard;
    private final Demand demand;
    private final List<Shape> shapes;
    private final GroupEstimator estimator;
    private final List<MaterializedAggregate> aggregates;
    private final CostModel costs;
    private final double maxPeriodRows;
    private final IntRanges seedDates;
    private final double rowsPerDate;
    private final long recentVersion;

    /**
     * An aggregate, and the dates on which it saves more than it costs.
     *
     * @param existing null for a new aggregate
     * @param savings the expected savings on the dates
     * @param gain the savings minus the costs of building and of maintaining
     */
    record Proposal(
            Demand.Candidate candidate,
            @Nullable MaterializedAggregate existing,
            IntRanges dates,
            double savings,
            double gain) {}

    /**
     * @param shard the sites that the aggregate will have
     * @param shapes those of the demand, the most expensive first
     * @param seedDates dates with rows, on which the aggregate's columns must be held
     * @param recentVersion a reference column that has changed since this version is expected to change again
     */
    CandidateSearch(
            ScanSource.StoredRows table,
            ShardRows shard,
            Demand demand,
            List<Shape> shapes,
            GroupEstimator estimator,
            List<MaterializedAggregate> aggregates,
            CostModel costs,
            double maxPeriodRows,
            IntRanges seedDates,
            long recentVersion) {
        this.table = table;
        this.shard = shard;
        this.demand = demand;
        this.shapes = shapes;
        this.estimator = estimator;
        this.aggregates = aggregates;
        this.costs = costs;
        this.maxPeriodRows = maxPeriodRows;
        this.seedDates = seedDates;
        this.recentVersion = recentVersion;
        rowsPerDate =
                Math.max(1, seedDates.stream().mapToLong(shard::countRows).max().orElse(1));
    }

    /** Returns the most gainful aggregate that covers a shape, if any gains. */
    Optional<Proposal> findProposal(Shape seed) {
        List<Proposal> starts = new ArrayList<>();
        for (Shape shape : listStartShapes(seed)) {
            for (int periodLength :
                    (table.date() == null || seed.countsDistinct()) ? List.of(Periods.DAY) : Periods.LENGTHS) {
                for (boolean hasSiteKey : shard.getSites().size() == 1 ? List.of(true) : List.of(true, false)) {
                    evaluateShape(shape, hasSiteKey, periodLength)
                            .filter(start -> demand.isImproved(seed, start.candidate()))
                            .ifPresent(starts::add);
                }
            }
        }
        // Merging shapes rarely turns a start that is far from repaying its cost into one that does.
        Stream<Proposal> widened = starts.stream()
                .filter(start -> start.gain() > 0 || start.savings() > -start.gain() / 2)
                .sorted(Comparator.comparingDouble(start -> -start.gain()))
                .limit(MAX_WIDENED_START_COUNT)
                .map(this::widenProposal);
        Stream<Proposal> extensions = aggregates.stream()
                .filter(aggregate -> aggregate.getSiteIds().equals(shard.getSiteIds())
                        && aggregate.getShape().covers(seed)
                        && isComputable(aggregate.getShape()))
                .map(aggregate -> evaluateCandidate(Demand.Candidate.of(aggregate), aggregate));
        // A further aggregate has its own maintenance, so it must be clearly better than an extension.
        return Stream.concat(extensions, widened)
                .filter(proposal -> !proposal.dates().isEmpty() && proposal.gain() > 0 && !isDuplicate(proposal))
                .max(Comparator.comparingDouble(proposal -> proposal.gain() * (proposal.existing() == null ? 1 : 1.5)))
                .map(proposal -> proposal.existing() == null ? addCommonElements(proposal) : proposal)
                .filter(proposal -> !isDuplicate(proposal));
    }

    private boolean isDuplicate(Proposal proposal) {
        Demand.Candidate candidate = proposal.candidate();
        return proposal.existing() == null
                && aggregates.stream()
                        .anyMatch(other -> hasSameGrain(other, candidate.hasSiteKey(), candidate.periodLength())
                                && other.getShape().equals(candidate.shape()));
    }

    /** Returns a candidate with only its two dimensions that have the most values. */
    Demand.Candidate selectWidestPart(Demand.Candidate candidate) {
        return new Demand.Candidate(
                new Shape(
                        estimator.selectWidest(
                                table,
                                candidate.shape().dimensions(),
                                new GroupEstimator.Grain(candidate.hasSiteKey(), candidate.periodLength())),
                        Set.of()),
                candidate.hasSiteKey(),
                candidate.periodLength(),
                candidate.rowsPerSourceRow());
    }

    /** Returns whether a shape looks up a column that has lately changed. */
    private boolean isCorrected(Shape shape) {
        return ReferenceVersions.of(shape.streamExpressions(), table.context().references())
                .hasChangeAfter(recentVersion);
    }

    private double getMaintenanceCost(Shape shape) {
        return isCorrected(shape) ? COST_PER_CORRECTED_AGGREGATE : COST_PER_AGGREGATE;
    }

    /** A moved key is likely to hold some minimum or maximum on every date, so those are stored without lookups. */
    private List<Shape> listStartShapes(Shape seed) {
        return seed.countsDistinct()
                ? List.of(seed)
                : Stream.concat(Stream.of(seed).filter(_ -> !seed.hasExtremes()), Stream.of(seed.withoutLookups()))
                        .distinct()
                        .toList();
    }

    private Proposal widenProposal(Proposal start) {
        Proposal best = start;
        Shape first = start.candidate().shape();
        for (Shape other : first.countsDistinct()
                ? List.<Shape>of()
                : shapes.subList(0, Math.min(shapes.size(), MAX_MERGED_SHAPE_COUNT))) {
            Demand.Candidate candidate = best.candidate();
            if (!other.countsDistinct()
                    && (first.hasExtremes() || !other.hasExtremes())
                    && !candidate.shape().covers(other)) {
                Shape union = candidate.shape().union(first.hasExtremes() ? other.withoutLookups() : other);
                double gain = best.gain();
                best = evaluateShape(union, candidate.hasSiteKey(), candidate.periodLength())
                        .filter(wider -> wider.gain() > gain)
                        .orElse(best);
            }
        }
        return best;
    }

    /** Adds the common sums, and the common dimensions that add few rows. */
    private Proposal addCommonElements(Proposal proposal) {
        Demand.Candidate candidate = proposal.candidate();
        if (candidate.shape().countsDistinct()) {
            return proposal;
        }
        List<Shape> additions = Stream.concat(
                        listCommonElements(shape -> shape.countsDistinct()
                                        ? Stream.<Measure>empty()
                                        : shape.measures().stream().filter(Measure::isAdditive))
                                .limit(MAX_COMMON_SUM_COUNT)
                                .map(sum -> new Shape(Set.of(), Set.of(sum))),
                        listCommonElements(shape -> shape.dimensions().stream())
                                .map(dimension -> new Shape(Set.of(dimension), Set.of())))
                .filter(addition -> countRowOperations(addition) <= MAX_COMMON_OPERATION_COUNT)
                .toList();
        List<MaterializedAggregate> ancestors = listAncestors(candidate);
        boolean readsTable = !hasDates(ancestors.stream(), proposal.dates());
        double maxRatio =
                Math.max(FREE_GROWTH * candidate.rowsPerSourceRow(), readsTable ? FREE_ROWS_PER_SOURCE_ROW : 0);
        Demand.Candidate best = candidate;
        for (Shape addition : additions) {
            Shape union = best.shape().union(addition);
            // An addition that no ancestor has would turn a cheap build into a scan of the table.
            boolean isDerivable = readsTable
                    || hasDates(
                            ancestors.stream()
                                    .filter(ancestor -> ancestor.getShape().covers(union)),
                            proposal.dates());
            if (isDerivable
                    && !best.shape().covers(addition)
                    && union.canLookUp(table.context())
                    && isCorrected(union) == isCorrected(candidate.shape())
                    && shard.getReadableDates(getColumnNames(union)).containsAll(proposal.dates())) {
                best = estimateCandidate(union, candidate.hasSiteKey(), candidate.periodLength())
                        .filter(wider -> wider.rowsPerSourceRow() <= maxRatio)
                        .orElse(best);
            }
        }
        // The ratio stays the one that the savings assume, or else the same reads would pay for this aggregate again.
        return new Proposal(
                new Demand.Candidate(
                        best.shape(), candidate.hasSiteKey(), candidate.periodLength(), candidate.rowsPerSourceRow()),
                null,
                proposal.dates(),
                proposal.savings(),
                proposal.gain());
    }

    /** Returns the elements that several shapes have, the most frequent first. */
    private <T> Stream<T> listCommonElements(Function<Shape, Stream<T>> getElements) {
        return shapes.stream()
                .flatMap(getElements)
                .collect(Collectors.groupingBy(element -> element, LinkedHashMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .filter(entry -> entry.getValue() >= MIN_COMMON_SHAPE_COUNT)
                .sorted(Comparator.comparingLong(entry -> -entry.getValue()))
                .map(Map.Entry::getKey);
    }

    private Optional<Proposal> evaluateShape(Shape shape, boolean hasSiteKey, int periodLength) {
        return estimateCandidate(shape, hasSiteKey, periodLength).map(candidate -> evaluateCandidate(candidate, null));
    }

    private Optional<Demand.Candidate> estimateCandidate(Shape shape, boolean hasSiteKey, int periodLength) {
        if (shape.dimensions().size() > MAX_DIMENSION_COUNT
                || shape.measures().size() > MAX_MEASURE_COUNT
                || (shape.hasExtremes() && shape.hasLookups())
                || !isComputable(shape)
                || !shape.dimensions().stream()
                        .flatMap(Expressions::streamColumns)
                        .allMatch(estimator.getColumns()::contains)) {
            return Optional.empty();
        }
        double rowCount =
                rowsPerDate * periodLength / (hasSiteKey ? shard.getSites().size() : 1);
        try {
            GroupEstimator.Grain grain = new GroupEstimator.Grain(hasSiteKey, periodLength);
            double ratio = estimator.estimateGroupsPerRow(table, shape.dimensions(), grain, rowCount);
            // An aggregate that exists shows that one with the same keys, or more, is no smaller.
            for (MaterializedAggregate other : aggregates) {
                if (hasSameGrain(other, hasSiteKey, periodLength)
                        && other.getRowsPerSourceRow() > ratio
                        && other.getShape().dimensions().stream().allMatch(shape::determines)) {
                    ratio = other.getRowsPerSourceRow();
                }
            }
            double keyCount = estimator.multiplyValueCounts(table, shape.dimensions(), grain)
                    * (hasSiteKey ? shard.getSites().size() : 1);
            return (keyCount <= MAX_KEY_COUNT && ratio <= MAX_ROWS_PER_SOURCE_ROW && ratio * rowCount <= maxPeriodRows)
                    ? Optional.of(new Demand.Candidate(shape, hasSiteKey, periodLength, ratio))
                            .filter(candidate -> !demand.includesFailure(candidate))
                    : Optional.empty();
        } catch (UnsupportedAggregationException e) {
            return Optional.empty();
        }
    }

    private boolean hasSameGrain(MaterializedAggregate other, boolean hasSiteKey, int periodLength) {
        return other.hasSiteKey() == hasSiteKey
                && other.getFormat().getPeriodLength() == periodLength
                && other.getSiteIds().equals(shard.getSiteIds());
    }

    private List<MaterializedAggregate> listAncestors(Demand.Candidate candidate) {
        return aggregates.stream()
                .filter(other -> other.getSiteIds().equals(shard.getSiteIds())
                        && Demand.Candidate.of(other).isFineEnough(candidate.hasSiteKey(), candidate.periodLength())
                        && other.getShape().covers(candidate.shape()))
                .toList();
    }

    private static boolean hasDates(Stream<MaterializedAggregate> aggregates, IntRanges dates) {
        return IntRanges.unionAll(
                        aggregates.map(MaterializedAggregate::getDates).toList())
                .containsAll(dates);
    }

    private boolean isComputable(Shape shape) {
        return shard.getReadableDates(getColumnNames(shape)).intersects(seedDates) && shape.canLookUp(table.context());
    }

    /** If no period gains, the savings and the gain are those of the best one, which lets a search continue from it. */
    private Proposal evaluateCandidate(Demand.Candidate candidate, @Nullable MaterializedAggregate existing) {
        int length = Math.max(Periods.WEEK, candidate.periodLength());
        Map<IntRanges, Double> savingsByPeriod = new HashMap<>();
        demand.computeSavings(candidate)
                .forEach((date, savings) ->
                        savingsByPeriod.merge(Periods.getPeriod(date, length), savings, Double::sum));
        IntRanges available = shard.getReadableDates(getColumnNames(candidate.shape()))
                .subtract(existing == null ? IntRanges.EMPTY : existing.getDates());
        Set<IntRanges> readPeriods = Set.copyOf(savingsByPeriod.keySet());
        double spreadSavings = addSpreadSavings(savingsByPeriod, length);
        List<MaterializedAggregate> ancestors = listAncestors(candidate);
        long keyColumnCount = candidate.shape().dimensions().stream()
                .flatMap(Expressions::streamColumns)
                .distinct()
                .count();
        double inputRowCost = 1
                + BUILD_COST_PER_INPUT_VALUE
                        * (double)
                                (keyColumnCount + candidate.shape().measures().size())
                + BUILD_COST_PER_OPERATION * countRowOperations(candidate.shape());
        double recountCost =
                (candidate.shape().countsDistinct() && isCorrected(candidate.shape())) ? RECOUNT_COST_PER_ROW : 0;
        double outputRowCost = BUILD_COST_PER_OUTPUT_ROW
                + costs.byteCost() * MaterializedAggregates.estimateRowBytes(candidate.shape());
        IntRanges dates = IntRanges.EMPTY;
        double totalSavings = 0;
        double totalGain = 0;
        double bestGain = -Double.MAX_VALUE;
        double bestSavings = 0;
        for (Map.Entry<IntRanges, Double> entry : savingsByPeriod.entrySet()) {
            IntRanges period = Periods.selectWhole(entry.getKey().intersect(available), candidate.periodLength());
            double inputRatio = ancestors.stream()
                    .filter(ancestor -> ancestor.getDates().containsAll(period))
                    .mapToDouble(MaterializedAggregate::getRowsPerSourceRow)
                    .min()
                    .orElse(1);
            double rowCount =
                    (double) period.stream().mapToLong(shard::countRows).sum();
            double savings = costs.repeatCount() * entry.getValue();
            double gain = savings
                    - BUILD_COST_PER_PERIOD
                    - rowCount
                            * (recountCost
                                    + inputRatio * inputRowCost * costs.scanWeight()
                                    + candidate.rowsPerSourceRow() * outputRowCost);
            if (rowCount > 0) {
                bestSavings = gain > bestGain ? savings : bestSavings;
                bestGain = Math.max(bestGain, gain);
                if (gain > 0) {
                    dates = dates.union(period);
                    totalSavings += savings;
                    totalGain += gain;
                }
            } else if (existing != null && existing.getDates().intersects(entry.getKey())) {
                // A new aggregate would claim the spread savings of these dates, which this one yields for nothing.
                totalGain += costs.repeatCount() * spreadSavings;
            }
        }
        // A build lowers the demand on its dates, even if it fails. Without such a date, the search would repeat it.
        if (readPeriods.stream().noneMatch(dates::intersects)) {
            dates = IntRanges.EMPTY;
        }
        return new Proposal(
                candidate,
                existing,
                dates,
                dates.isEmpty() ? bestSavings : totalSavings,
                (dates.isEmpty() ? bestGain : totalGain)
                        - (existing == null ? getMaintenanceCost(candidate.shape()) : 0));
    }

    /** Adds equal savings to each period with rows, and returns those of one. */
    private double addSpreadSavings(Map<IntRanges, Double> savingsByPeriod, int periodLength) {
        double savings = costs.spreadShare()
                * savingsByPeriod.values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum();
        List<IntRanges> periods = savings > 0 ? Periods.listPeriods(shard.getDates(), periodLength) : List.of();
        double periodSavings = savings / Math.max(1, periods.size());
        periods.forEach(period -> savingsByPeriod.merge(period, periodSavings, Double::sum));
        return periodSavings;
    }

    /** Counts the operations of a shape that read several columns, and so run for each row. */
    private static int countRowOperations(Shape shape) {
        return shape.streamExpressions()
                .mapToInt(CandidateSearch::countRowOperations)
                .sum();
    }

    private static int countRowOperations(Expression expression) {
        return Expressions.streamColumns(expression).distinct().count() <= 1
                ? 0
                : 1
                        + expression.getChildren().stream()
                                .mapToInt(CandidateSearch::countRowOperations)
                                .sum();
    }

    static Set<String> getColumnNames(Shape shape) {
        return shape.streamExpressions()
                .flatMap(Expressions::streamColumns)
                .filter(column -> !column.equals(AggregateRows.SITE))
                .map(Column::name)
                .collect(Collectors.toSet());
    }
}
